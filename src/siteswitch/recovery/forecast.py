"""Counts what a failover would lose of one cell, once promises have fixed the journal's end. It changes nothing.

The count is an upper bound: whatever it cannot know becomes a doubt, and an armed failover declines on any doubt.
"""

from collections.abc import Sequence

from siteswitch.network.calls import Unreachable
from siteswitch.protocol.arming import count_lost
from siteswitch.protocol.early import may_apply
from siteswitch.protocol.journal import Intent, State, Store
from siteswitch.protocol.ledger import BrokenChain, Ledger
from siteswitch.protocol.messages.keepers import Read
from siteswitch.protocol.messages.recovery import Forecast, Share, Tally
from siteswitch.protocol.naming import shard_name
from siteswitch.protocol.trust import Trust, Verified
from siteswitch.protocol.versions import Version
from siteswitch.recovery.report.cell import doubt_of_tables
from siteswitch.replication.parcels import at_hand
from siteswitch.replication.tombstones import objects_of
from siteswitch.replication.trust import watch
from siteswitch.runtime.batcher import batches
from siteswitch.runtime.tasks import together
from siteswitch.site import Site
from siteswitch.site.wholeness import flaws
from siteswitch.stores.cell import Cell

_READ_S = 2.0
_PAGE = 2_000


async def forecast(site: Site, share: Share, task: Forecast, tally: Tally) -> None:
    cell, state = site.stores.cells[share.cell], task.state
    before = await watch.look(site, cell)
    tally.doubt = _doubt(site, cell, task, before) or ("" if cell.index else await _doubt_of_tables(site, state))
    if tally.doubt:
        return
    marks = {store: trust.through or 0 for store, trust in before.items()}
    # An intent that is still open may lie below a straggler's marks.
    committed, undecided = await _read(site, share, task, min(state.settled, *marks.values()))
    rowless, bodiless = await _absent(site, cell, [write for write in committed if not write.deleted], marks)
    # An early put may have been acknowledged with no outcome, but only once its parcel was safe.
    early = [put for put in undecided if may_apply(put, state)]
    unconfirmed = set[Version]().union(*await _absent(site, cell, early, dict.fromkeys(marks, 0)))
    absent = rowless | bodiless | unconfirmed
    wanted = [put for put in (*committed, *early) if put.carriage and put.version in absent]
    parcels, unsure = await at_hand(site, cell, state, wanted)
    # A forwarded put's parcel makes up only for its row.
    lacking = (rowless - parcels.keys()) | {version for version in bodiless if not parcels.get(version)}
    tally.total = count_lost(committed, lacking) + len(unconfirmed & unsure)
    after = await watch.look(site, cell)
    if changed := [store for store in before if not after[store].continues(before[store])]:
        tally.doubt = f"{site.name}'s store for {changed[0]} fell silent or went back while it was checked"


def _doubt(site: Site, cell: Cell, task: Forecast, looks: dict[Store, Trust]) -> str:
    here = task.state.sites[site.name]
    for store, trust in looks.items():
        name = f"{site.name}'s store for {store} in {shard_name(cell.index)}"
        if trust.through is None:
            return f"{name} does not answer, or has restarted and has not been checked"
        owed = here.owed(cell.index) if store == "rows" else here.required.get(store, 0)
        if not isinstance(trust.state, Verified) or trust.through < max(owed, site.journal.tip.start):
            return f"{name} may lack writes that the journal cannot name"
    return ""


async def _doubt_of_tables(site: Site, state: State) -> str:
    due, tables = state.adoptions.generation, site.stores.tables()
    if tables and due and await tables.generation() < due:
        return f"{site.name} has not followed the latest `adopt`"
    flaw = await site.stores.flaw()
    return f"at {site.name}, {flaw}" if flaw else await doubt_of_tables(site, state)


async def _read(site: Site, share: Share, task: Forecast, since: Version) -> tuple[list[Intent], list[Intent]]:
    """The lone writes that committed, and those with no outcome. A transaction is whole in the journal."""
    ledger, committed, lost = Ledger(since, share.whole_cell), list[Intent](), set[Version]()
    holders = [keeper for keeper in site.journal.likeliest() if keeper in task.holders]
    while ledger.read < task.end:
        call = Read(ledger.read, toward=task.end, cells=ledger.cells)
        page = await site.network.call(holders[0], call, _READ_S)
        if not (page and page.entries and page.start <= ledger.read and all(one.intact for one in page.entries)):
            raise Unreachable(f"{holders[0]} cannot give the end of the journal")
        try:
            batch = ledger.feed(page.entries)
        except BrokenChain as error:
            raise Unreachable("a later epoch has replaced the end of the journal") from error
        committed += (write for write in batch.committed if share.has(write.key))
        lost.update(loss.intent.version for loss in batch.losses)  # These were lost before, and have their findings.
    undecided = [write for write in ledger.open.values() if share.has(write.key) and not write.names]
    return [write for write in committed if write.version not in lost], undecided


async def _absent(
    site: Site, cell: Cell, puts: Sequence[Intent], marks: dict[Store, Version]
) -> tuple[set[Version], set[Version]]:
    """Those that lack their row, and those that lack their body."""
    rowless, bodiless = set[Version](), set[Version]()
    for page in batches(list(puts), _PAGE):
        rows = [put for put in page if put.version > marks["rows"]]
        rowless |= {put.version for put in rows}.difference(await site.stores.holds(objects_of(rows)))
        bodies = {
            store: [put for put in page if put.body and put.body.store == store and put.version > marks[store]]
            for store in cell.bodies
        }
        bodiless.update(*await together(flaws(cell.bodies[store], some) for store, some in bodies.items()))
    return rowless, bodiless
