"""Keeps a database's adoptions in step with the journal's record of them, and with the other site's database."""

import contextlib
import json
import logging
from collections.abc import Sequence

from siteswitch.adoption.tables.database import Tables
from siteswitch.protocol.journal import Intent, State
from siteswitch.protocol.layouts import Layout, differences, sequence_obstacles
from siteswitch.protocol.messages.moves import Handoff
from siteswitch.protocol.messages.scribes import NoteTables
from siteswitch.protocol.transactions import TABLE, is_row
from siteswitch.protocol.versions import Version, epoch_of
from siteswitch.runtime.faults import FAULTS
from siteswitch.runtime.retry import persist
from siteswitch.site import Site
from siteswitch.stores.base import StoreError
from siteswitch.stores.sharded import Stores

log = logging.getLogger(__name__)
_WHOLE_S = 30.0


async def expect_generation(stores: Stores, state: State) -> None:
    """Call it before a database may serve that has restarted, or whose site has been away."""
    if state.adoptions.generation and (tables := stores.tables()):
        await tables.expect_generation(state.adoptions.generation)


async def note_writing(site: Site) -> None:
    """Tells the writer's database for how long its site has been the writer, which a new scribe does not change."""
    state = site.journal.state
    if state.writer == site.name and state.adoptions.generation and (tables := site.stores.tables()):
        await tables.note_writing(epoch_of(state.sites[site.peer_name].wrote_until) + 1, state.epoch)


async def distrust_migrated(site: Site, state: State) -> None:
    """Call it before a failover promotes the standby, which must serve nothing that no writer has committed."""
    if (tables := site.stores.tables()) and await tables.is_upgraded():
        changed = state.adoptions.changed
        await tables.call("distrust_rekeyed", [kind for kind, rekeyed in changed.items() if rekeyed])
        await tables.distrust_drafts(list(changed), site.config.adopt.patterns)
        await tables.drop_drafts()
        await tables.distrust_misplaced()  # Only now, since a draft is put back by its columns' names.
        await tables.call("take_numbers", json.dumps(state.adoptions.numbers))


async def announce(site: Site, tables: Tables) -> None:
    """Makes the journal say what the writer's database does. A failover's report still needs what it said before."""
    state = site.journal.state
    known = state.adoptions
    # A commit announces its change before any other session can see it, so a table's change is not withdrawn while
    # its definition may be under way. The locks are read first, since they outlast the commit.
    undecided = await tables.being_defined() if known.changed else set()
    changed, generation = await tables.changed(), await tables.generation()
    if state.promoted and (rekeyed := [kind for kind, new in changed.items() if new]):
        await tables.call("note_lead", rekeyed)
    verified = [] if state.failover else [kind for kind in known.changed if kind not in {*changed, *undecided}]
    if generation > known.generation or verified or known.news(changed):
        await site.journal.amend(NoteTables(site.name, generation, changed, verified))


def _peer_tables(site: Site) -> Tables | None:
    return site.peer.tables() if site.journal.state.sites[site.peer_name].standing in ("member", "rejoining") else None


async def take_numbers(site: Site) -> None:
    """A database that has gone backwards gets no row back that has since been deleted, and so not its number."""
    if (own := site.stores.tables()) and (theirs := _peer_tables(site)) and await own.installed():
        await own.take_numbers(theirs)


async def pass_forgotten_draws(site: Site) -> None:
    """A restart, a takeover or a restore may have taken a sequence back to before numbers that clients were given."""
    adoptions = site.journal.state.adoptions
    if adoptions.generation and (tables := site.stores.tables()):
        await tables.pass_forgotten_draws(adoptions.numbers)


async def follow_numbers(site: Site, tables: Tables) -> None:
    """The journal keeps a sequence's number until the standby has it."""
    state = site.journal.state
    if (numbers := state.adoptions.numbers) and state.writer != site.name and await tables.is_upgraded():
        await tables.call("take_numbers", json.dumps(numbers))
        if site.name in state.sites:
            await site.journal.amend(NoteTables(site.name, taken=numbers))
    await take_numbers(site)


async def final_numbers(site: Site, state: State) -> str | None:
    """For the heir, which would otherwise connect across the link while writes are paused."""
    with contextlib.suppress(*FAULTS):
        if state.adoptions.generation and (tables := site.stores.tables()):
            return await tables.call("all_numbers") or "{}"
    return None


async def take_final_numbers(site: Site, handoff: Handoff) -> None:
    """For a switch, once the old writer is fenced. A sequence can move with no change to its table, as by `setval`.

    Such a move is acknowledged once the journal has it, so its transaction may commit after the database was asked.
    """
    if (own := site.stores.tables()) and (theirs := _peer_tables(site)) and await own.is_upgraded():
        await own.call("take_numbers", handoff.numbers or await theirs.call("all_numbers"))
        if (state := handoff.final.state) and state.adoptions.numbers:
            await own.call("take_numbers", json.dumps(state.adoptions.numbers))


async def unreleased(sites: Sequence[Stores], intents: Sequence[Intent]) -> Sequence[Intent]:
    """Less the rows of adoptions that have ended. They were forgotten on purpose, and are not lost."""
    for stores in sites if any(is_row(intent.key) for intent in intents) else ():
        releases = await tables.releases() if (tables := stores.tables()) else {}
        intents = [one for one in intents if not is_row(one.key) or one.version > releases.get(one.key[0], 0)]
    return intents


async def catch_up(site: Site, own: Tables) -> None:
    """Gives a restored database the other site's adoptions. What would take a guess is left for `adopt`."""
    due, theirs = site.journal.state.adoptions.generation, _peer_tables(site)
    if not due or await own.generation() >= due:
        return
    await own.expect_generation(due)
    if site.name in site.journal.state.sites and theirs and await theirs.generation() >= due:
        async with own.turn(alone=True):
            if await own.generation() < due:
                await _follow(site, own, theirs)


async def _follow(site: Site, own: Tables, theirs: Tables) -> None:
    generation = await theirs.generation()
    wanted = await theirs.layout()
    if wanted.protected and not any(one.whole for one in (await own.adopted()).values()):
        return  # It was lost, or is from before any adoption. The operator is to create its tables, or has filled them.
    await site.journal.survey()
    await await_rows(site, own, site.journal.tip.last, _WHOLE_S)
    log.warning("the database was restored to before a table was adopted or let go, and is catching up with that")
    await follow_releases(own, theirs)
    if await own.installed():
        await own.set_patterns(wanted.patterns)
        await keep_sequences(site, own, wanted)
        for name in sorted(wanted.protected):
            await adopt_again(site, own, name, wanted)
        if not await own.adopted() and not await theirs.installed():
            await own.uninstall()
    await own.set_generation(generation)


async def await_rows(site: Site, tables: Tables, version: Version, patience_s: float) -> None:
    """Until the database has been checked since it last started, and holds every row up to that version."""

    async def look() -> None:
        marks, floors = await site.stores.marks(), (await tables.standing()).floors
        if min(floors.tombstones, floors.rows, marks["rows"]) < version:
            raise StoreError(f"{site.name}'s database is still catching up")

    await persist(look, patience_s)


async def follow_releases(own: Tables, theirs: Tables) -> None:
    """Ends the adoptions that the other site has ended, and forgets their revisions."""
    releases, adopted = await theirs.releases(), await theirs.adopted()
    if not await own.installed():
        await own.note_releases(releases)
        return
    for kind, version in releases.items():
        replaced = kind in adopted and adopted[kind].is_complete
        if replaced and not kind.startswith(TABLE):  # A bucket's keys are kept from one adoption to the next.
            await own.note_releases({kind: version})
        await own.call("catch_up_release", kind, version, replaced, timeout_s=3600)
        after = ""
        while after := await own.call("forget_through", kind, version, after, 1_000):
            pass


def fits(site: Site, name: str, layout: Layout, wanted: Layout) -> bool:
    """Whether this site has the table as the other does, and each sequence that is kept there and no column owns."""
    layouts = {site.name: layout, site.peer_name: wanted}
    problems = (*differences(name, layouts), *sequence_obstacles(wanted.kept_sequences, layouts))
    return name in layout.tables and not problems


async def keep_sequences(site: Site, own: Tables, wanted: Layout) -> None:
    """One that no column owns may have been adopted after every table. A site that missed that would repeat numbers."""
    if wanted.kept_sequences:
        layout = await own.layout()
        layouts = {site.name: layout, site.peer_name: wanted}
        fitting = (name for name in wanted.kept_sequences if not any(sequence_obstacles([name], layouts)))
        await own.keep_sequences(
            {name: layout.sequences[name].oid for name in fitting}, site.config.parity_of(site.name)
        )
        await take_numbers(site)


async def adopt_again(site: Site, own: Tables, name: str, wanted: Layout) -> None:
    kind = TABLE + name
    if (mine := (await own.adopted()).get(kind)) and mine.enforced and mine.whole:
        return
    await own.expect_copy(kind, observed_too=True)
    layout = await own.layout()
    if not (wanted.adopted[kind].is_complete and name not in wanted.changed and fits(site, name, layout, wanted)):
        return
    parity = site.config.parity_of(site.name)
    await keep_sequences(
        site, own, wanted
    )  # Any table's rows may hold their numbers, so no copy is whole without them.
    if await own.call("take_if_empty", str(layout.tables[name].oid), kind, parity, timeout_s=3600):
        await own.fill(kind)
        await take_numbers(site)
        await own.mark_whole(kind)
