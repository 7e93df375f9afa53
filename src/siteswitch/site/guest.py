"""Whether a guest's stores are whole, by the bookmarks in each cell's database.

A guest is whole only by a comparison of its own, which began after the last event that may have left it short: a
failover, a lost write, a restored database, a row that an audit has mended, or a body that it could not fetch. Findings
cannot show that, since the writer's lines replace its own. So a guest records none of the bodies that it lacks.
"""

from collections.abc import Iterable, Sequence

from msgspec import Struct, json

from siteswitch.protocol.keys import Key
from siteswitch.protocol.messages.scrubbing import Suspect
from siteswitch.protocol.versions import Version
from siteswitch.runtime.tasks import together
from siteswitch.site import Site
from siteswitch.site.auditors import ask_auditor
from siteswitch.stores.base import Rows
from siteswitch.stores.cell import Cell

COMPARING = "It has yet to compare its stores with the writer's rows."
_MENDED, _LACKING = "rows mended", "guest lacks"
_SUSPECT_S = 3.0


class Comparison(Struct, frozen=True):
    proved: Version = 0
    """The guest's watermark as the last one that has ended began."""
    began: Version = 0
    """The same for the one that is under way, if any is."""
    walk: int = 0
    cursor: str = ""


class _Doubt(Struct, frozen=True, order=True):
    at: Version = 0
    lacking: str = ""


class Evidence(Struct, frozen=True):
    comparison: Comparison
    doubt: _Doubt

    @property
    def is_whole(self) -> bool:
        return self.comparison.proved > self.doubt.at


def is_guest(site: Site) -> bool:
    return bool((guest := site.journal.state.filling) and guest.name == site.name)


def lists_damage(site: Site) -> bool:
    """A controller of release 0.7.0 judges a guest by its findings, so it records them until the upgrade has ended."""
    return not is_guest(site) or site.journal.state.level < 2


def _comparison_of(site: Site) -> str:
    """Its database may have begun as a copy of another site's."""
    return f"comparison of {site.name}"


async def evidence(site: Site, cell: Cell) -> Evidence:
    own, writers = await together([cell.rows.bookmarks(), site.peer.rows[cell.index].bookmarks()])
    state = site.journal.state
    sites = [*state.sites.values(), state.sites[site.name]]
    events = [*state.failovers, state.last_loss, *(max(one.rolled_back, one.given_up_at) for one in sites)]
    noted = [json.decode(text, type=_Doubt) for text in (own.get(_LACKING), writers.get(_MENDED)) if text]
    comparison = json.decode(own.get(_comparison_of(site), "{}"), type=Comparison)
    return Evidence(comparison, max([_Doubt(max(events)), *noted]))


async def note_comparison(site: Site, cell: Cell, comparison: Comparison) -> None:
    await cell.rows.set_bookmark(_comparison_of(site), json.encode(comparison).decode())


async def _note_doubt(site: Site, shards: Iterable[Rows], bookmark: str, lacking: str = "") -> None:
    await site.journal.survey()
    doubt = json.encode(_Doubt(site.journal.tip.last, lacking)).decode()
    await together(rows.set_bookmark(bookmark, doubt) for rows in shards)


async def note_mended(site: Site, shards: Iterable[Rows]) -> None:
    """No entry of the journal tells of a mended row. Either site may be the writer by the time that a guest looks."""
    await _note_doubt(site, shards, _MENDED)


async def note_lacking(site: Site, cell: Cell, keys: Sequence[Key]) -> None:
    """The guest could not fetch these bodies. The writer may have lost them too, and can ask the standby."""
    if keys:
        await _note_doubt(site, [cell.rows], _LACKING, keys[0][1])
        # Should it take a seat just now, its scrubber then lists them.
        await together(cell.rows.set_bookmark(f"alarm {store}", "due") for store in cell.bodies)
        site.tasks.spawn(ask_auditor(site, site.peer_name, cell.index, Suspect(list(keys)), _SUSPECT_S))


async def why_not_whole(site: Site) -> str:
    unproved = [one for one in await together(evidence(site, cell) for cell in site.stores.cells) if not one.is_whole]
    if lacking := next((one.doubt.lacking for one in unproved if one.doubt.lacking), ""):
        return f"It had no good copy of {lacking!r}, and has yet to find that it lacks nothing."
    return COMPARING if unproved else ""
