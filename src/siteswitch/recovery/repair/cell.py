"""One pass over a cell's open findings, a page at a time."""

import contextlib
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable
from functools import partial

from siteswitch.network.calls import Unreachable
from siteswitch.protocol.cases import Finding
from siteswitch.protocol.messages.recovery import Repair, Share, Tally
from siteswitch.protocol.transactions import is_row
from siteswitch.recovery.repair.links import unlink
from siteswitch.recovery.repair.means import Means, repair_writer
from siteswitch.recovery.repair.page import repair_keys
from siteswitch.recovery.repair.rows import repair_rows
from siteswitch.runtime.faults import FAULTS
from siteswitch.runtime.retry import persist
from siteswitch.runtime.tasks import each_streamed, together
from siteswitch.site import Site
from siteswitch.stores.base import Casebook

_PAGE, _PAGES_AT_ONCE = 600, 4
_FILES_PAGE, _FILES_PAGES_AT_ONCE = 50, 6
"""For the whole cell. A blob store takes far fewer writes than the others, and is soon jammed."""
_CATCH_UP_S = 2.0

_Repair = Callable[[Means, list[Finding]], Awaitable[list[Finding]]]


async def repair_share(site: Site, share: Share, task: Repair, tally: Tally) -> None:
    journal, casebook = site.journal, site.stores.cells[share.cell].findings
    # What the controller has learned of the other site's losses decides which writes never committed.
    if journal.tip.last < task.seen:
        await journal.refresh_nearest()
        if not await journal.changed.until(lambda: journal.tip.last >= task.seen, _CATCH_UP_S):
            raise Unreachable("this process is behind the journal")

    async def work(means: Means, repair: _Repair, page: list[Finding]) -> None:
        tally.operations.update(finding.operation for finding in page)
        with contextlib.suppress(*FAULTS):
            await casebook.record(await persist(partial(repair, means, page), 10))
        tally.done += len(page)

    kinds = await _open_kinds(casebook)
    tables = [] if task.unlink else [kind for kind in kinds if is_row((kind, ""))]
    files = [kind for kind in kinds if kind in site.config.kinds and site.config.kinds[kind].body == "blobs"]
    others = [kind for kind in kinds if kind not in files and not is_row((kind, ""))]
    of_keys = unlink if task.unlink else repair_keys
    streams: list[tuple[list[str], _Repair, int, int]] = [
        (files, of_keys, _FILES_PAGE, max(1, _FILES_PAGES_AT_ONCE // share.parts)),
        (others, of_keys, _PAGE, _PAGES_AT_ONCE),
        (tables, repair_rows, _PAGE, _PAGES_AT_ONCE),
    ]
    with repair_writer(site) as writer:
        means = Means(site, writer, site.peer if task.with_peer else None, task.give_up)
        await together(
            each_streamed(_open_pages(casebook, share, some, size), partial(work, means, repair), at_once)
            for some, repair, size, at_once in streams
        )


async def _open_kinds(casebook: Casebook) -> list[str]:
    kinds: list[str] = []
    after = None
    while first := await casebook.findings(None, ["open"], after=after, limit=1):
        kinds.append(first[0].key[0])
        after = (f"{kinds[-1]}\x01", ""), ""  # Just behind that kind's last key.
    return kinds


async def _open_pages(
    casebook: Casebook, share: Share, kinds: Iterable[str], size: int
) -> AsyncIterator[list[Finding]]:
    for kind in kinds:
        after = (kind, ""), ""
        while found := await casebook.findings(None, ["open"], after=after, limit=size * share.parts):
            if page := [finding for finding in found if finding.key[0] == kind and share.has(finding.key)]:
                yield page
            if len(found) < size * share.parts or found[-1].key[0] != kind:
                break
            after = found[-1].key, found[-1].operation
