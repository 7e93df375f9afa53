"""One cell's part of a failover's report: each key whose newest write is lost, dangling or was put right in time.

The journal names every write that the old site can have made, and the promotion has recorded which rows were absent.
So the cost follows the lag, not the size of the stores, and doing it again gives the same lines.
"""

import asyncio
import logging
from collections.abc import Awaitable, Callable
from functools import partial
from typing import TypeVar

from siteswitch.protocol.cases import Finding
from siteswitch.protocol.journal import PendingFailover, State, Store
from siteswitch.protocol.keys import Key
from siteswitch.protocol.messages.recovery import Report, Share, Tally, Vouch
from siteswitch.protocol.transactions import table_of
from siteswitch.protocol.trust import Copying, Empty, Trust
from siteswitch.protocol.versions import Version
from siteswitch.recovery.report.carried import HeadStart
from siteswitch.recovery.report.examine import examine
from siteswitch.recovery.report.window import PAGE, PAGES_AT_ONCE, Window, await_late_cells, passes, read_window
from siteswitch.replication.losses import declare_moot
from siteswitch.replication.trust import watch
from siteswitch.runtime import clock
from siteswitch.runtime.batcher import batches
from siteswitch.runtime.faults import FAULTS, in_plain_words
from siteswitch.runtime.retry import persist
from siteswitch.runtime.tasks import each, together
from siteswitch.site import Site
from siteswitch.site.notices import doubt_keys
from siteswitch.stores.base import StoreError
from siteswitch.stores.cell import Cell

log = logging.getLogger(__name__)
T = TypeVar("T")
ANSWER_S = 10.0
"""How long a report waits for a store's watermark. To give up costs the cell's whole report."""


async def report_share(site: Site, share: Share, task: Report, tally: Tally) -> None:
    """It goes on through faults, for as long as it is asked for."""
    assert task.state.failover
    cell, failover = site.stores.cells[share.cell], task.state.failover

    async def insist(work: Callable[[], Awaitable[T]]) -> T:
        obstacle = ""
        while True:
            try:
                result = await work()
            except FAULTS as error:
                tally.obstacle = obstacle = in_plain_words(error)
                await asyncio.sleep(0.1)
            else:
                tally.obstacle = "" if tally.obstacle == obstacle else tally.obstacle
                return result

    async def check(window: Window, keys: list[Key]) -> None:
        findings = await insist(partial(examine, site, failover.operation, window, keys))
        # A row that was read at the standby may be held, and list a key whose newest body was on its way then.
        await doubt_keys(site, [one.key for one in findings if one.finding == "dangling" and one.stores != ("rows",)])
        await insist(partial(site.stores.casebook.record, findings))
        tally.done += len(keys)

    began = clock.now()
    before = await insist(partial(look_at_stores, site, cell))
    start = site.journal.tip.start
    verified = {store: before[store].through or 0 for store in cell.bodies}
    since = min([failover.since, *(max(start, mark) for mark in verified.values())])
    parts = share.split(passes(since, failover.opened, share))
    for left, part in zip(range(len(parts), 0, -1), parts, strict=True):
        bodies = HeadStart(site, cell, verified)
        window = await bodies.during(insist(partial(read_window, site, part, failover, since, bodies.add)))
        window.whole, window.verified = bodies.whole, verified
        tally.total = tally.done + left * len(window.written.keys() | window.lost.keys())
        read_s = clock.now() - began
        work: list[Awaitable[object]] = [each(window.pages(), partial(check, window), PAGES_AT_ONCE)]
        if window.waiting and not tally.passed_over:
            work.append(await_late_cells(site, share, failover, window))
        else:
            window.waited.set()
        await together(work)
        tally.passed_over |= bool(window.waiting)
        story = "cell %d had read its window after %.2f s, and examined %d keys after %.2f"
        log.info(story, cell.index, read_s, tally.done, clock.now() - began)
        # A later failover could not tell, once a delete has removed the write that replaced them.
        for moot in batches(list(window.moot.values()), PAGE):
            await insist(partial(declare_moot, site, moot))
    unfilled = "" if share.cell or share.part else await insist(partial(_check_tables, site, failover.operation))
    after = await insist(partial(look_at_stores, site, cell))
    if changed := [store for store in cell.bodies if not after[store].continues(before[store])]:
        raise gone_backwards(changed[0])
    whole = [store for store in cell.bodies if (after[store].through or 0) >= since]
    tally.checked = {store: (after[store].state.incarnation, since) for store in whole}
    tally.doubt = _doubt(site, failover, after) or unfilled


async def vouch(site: Site, share: Share, task: Vouch) -> None:
    cell = site.stores.cells[share.cell]
    stores = [store for store in cell.bodies if store in task.checked]
    moves = (partial(watch.vouch, cell, store, *task.checked[store], task.opened) for store in stores)
    moved = await together(persist(move, ANSWER_S) for move in moves)
    if not all(moved):
        raise gone_backwards(stores[moved.index(False)])


def gone_backwards(store: Store) -> StoreError:
    return StoreError(f"its store for {store} may have gone backwards while it was checked")


async def look_at_stores(site: Site, cell: Cell) -> dict[Store, Trust]:
    """A silent store may have lost anything, so the report waits for it."""
    looks = await watch.look(site, cell, ANSWER_S)
    if silent := [store for store, trust in looks.items() if trust.through is None]:
        raise StoreError(f"its store for {' and '.join(silent)} does not answer")
    return looks


def _doubt(site: Site, failover: PendingFailover, looks: dict[Store, Trust]) -> str:
    if any(isinstance(trust.state, Empty | Copying) for trust in looks.values()):
        return f"{site.name} lacks writes that are older than the journal, until it has been copied in full"
    start = site.journal.tip.start
    if gone_back := [store for store, trust in looks.items() if (trust.through or 0) < start and store != "rows"]:
        return f"{site.name}'s store for {gone_back[0]} has gone backwards, and may lack older writes too"
    # The report takes the promotion's word for which rows are here, and the promotion moved their mark.
    rows: Version = looks["rows"].through or 0
    return f"{site.name}'s database has gone backwards, and may lack more" if rows < failover.opened else ""


async def _check_tables(site: Site, operation: str) -> str:
    """Lists the rows that are here but that their adopted tables cannot take. Returns what was never copied
    or compared."""
    if not (tables := site.stores.tables()):
        return ""
    await site.stores.casebook.record(
        [
            Finding(operation, key, version, "dangling", ("rows",), note=problem)
            for key, (version, problem) in (await tables.unplaced()).items()
        ]
    )
    return await doubt_of_tables(site, site.journal.state)


async def doubt_of_tables(site: Site, state: State) -> str:
    if not (tables := site.stores.tables()):
        return ""
    unfinished, adopt = (await tables.standing()).unfinished, site.config.adopt
    if not unfinished and (adopt.tables or await tables.installed()):
        forgotten = sorted((await tables.layout()).forgotten(adopt.patterns))
        unfinished = f"`adopt` was never run for {', '.join(forgotten)}" if forgotten else ""
    doubts = [f"{site.name} may lack older data, since {unfinished}"] if unfinished else []
    if changed := sorted(map(table_of, state.adoptions.changed.keys() | await tables.changed())):
        doubts.append(f"any row of {', '.join(changed)} may differ, since it has changed and `adopt` was not run again")
    return "; ".join(doubts)
