"""A guest's own comparison: its rows with the writer's, and then its bodies with its rows. See `site/guest.py`."""

import asyncio
import math

from msgspec.structs import replace

from siteswitch.protocol.cases import DAMAGE
from siteswitch.protocol.journal import DURABLE
from siteswitch.protocol.trust import recorded_through
from siteswitch.runtime import clock
from siteswitch.runtime.limiter import Priority
from siteswitch.scrub.bodies import compare_names, read_unstamped
from siteswitch.scrub.mend import mend
from siteswitch.scrub.rows import compare_rows
from siteswitch.scrub.walk import Job, may_scrub
from siteswitch.site import Site
from siteswitch.site.guest import Comparison, evidence, is_guest, note_comparison
from siteswitch.stores.cell import Cell

_HEAD_BITS = 1_200
"""About what one key's head takes of the link."""


async def compare_as_guest(site: Site, cell: Cell) -> None:
    """An auditor's duty. A comparison goes on to its end, so that it fetches all that can be had."""
    if not (site.journal.state_if_known() and is_guest(site) and may_scrub(site, cell.index)):
        return
    known, started = await evidence(site, cell), clock.now()
    if known.is_whole:
        return
    comparison = known.comparison
    if not comparison.began:
        record, start = await cell.rows.record(), site.journal.tip.start
        whole = (recorded_through(record.state(store, start)) for store in DURABLE if store in ("rows", *cell.bodies))
        if (mark := min(*record.marks["tombstones"], *whole)) <= known.doubt.at:
            return
        comparison = replace(comparison, began=mark)
    while comparison.began:
        await note_comparison(site, cell, comparison := await _step(site, cell, comparison))
    if (await evidence(site, cell)).doubt.lacking:
        await asyncio.sleep(clock.now() - started)  # What nobody has must not keep the stores busy.


async def _step(site: Site, cell: Cell, now: Comparison) -> Comparison:
    job = Job(site, cell.at(Priority.SCRUB), DAMAGE, now.began, listed_after=now.began)
    # A body that came in a bulk copy has no stamp, and only a read shows its bytes.
    walks = [(walk, store) for walk in (compare_names, read_unstamped) for store in cell.bodies]
    await job.confirm(cell)
    if now.walk:
        walk, store = walks[now.walk - 1]
        coverage = await job.step(walk(job, store, now.cursor, mend))
    else:
        mbit = guest.mbit if (guest := site.journal.state.filling) else 0
        job.keys_per_s = mbit * 1e6 / _HEAD_BITS / len(site.stores.cells) or math.inf
        coverage = await job.step(compare_rows(job, now.cursor))
    await job.confirm(cell)
    if coverage.cursor is not None:
        return replace(now, cursor=coverage.cursor)
    return replace(now, walk=now.walk + 1, cursor="") if now.walk < len(walks) else Comparison(now.began)
