"""One pass over a cell's open findings.

Files, pages and lost writes each go at their own pace, since they wait for different things. Nothing here needs another
cell, but for the keys that a row lists.
"""

import asyncio
import contextlib
import math
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Sequence
from functools import partial

from siteswitch.network.calls import Unreachable
from siteswitch.protocol.cases import Finding
from siteswitch.protocol.findings import Ending, by_key, end
from siteswitch.protocol.keys import Key
from siteswitch.protocol.messages.recovery import Repair, Share, Tally
from siteswitch.protocol.transactions import is_row
from siteswitch.protocol.versions import Version
from siteswitch.recovery.repair.bulk import put_back, source_for
from siteswitch.recovery.repair.early import is_awaiting_rejoin
from siteswitch.recovery.repair.links import unlink
from siteswitch.recovery.repair.listing import Listing, WaitingRoom
from siteswitch.recovery.repair.means import Means, repair_writer
from siteswitch.recovery.repair.page import Repaired, found_elsewhere, restore_keys
from siteswitch.recovery.repair.rows import repair_rows
from siteswitch.replication.pace import Pace
from siteswitch.replication.trust.watermarks import has_set_aside
from siteswitch.runtime import clock
from siteswitch.runtime.faults import FAULTS, Fault, in_plain_words
from siteswitch.runtime.retry import persist
from siteswitch.runtime.tasks import each, each_streamed, first_to_end, together
from siteswitch.site import Site
from siteswitch.stores.base import Casebook

_PAGE, _PAGES_AT_ONCE = 600, 4
_FILES_PAGE, _FILES_PAGES_AT_ONCE = 25, 12
"""Files are slow to store, and pages wait for them, so their findings end in small steps."""
_BULK_TIMES = 2
"""A page of missing bodies has so many times the findings, since it holds none of them in memory."""
_READ_AHEAD = 5_000
_CATCH_UP_S = 2.0
_FAULTS_S = 10.0
_LEAST_PATIENCE_S = 0.5
_RESTORED = Ending("restored")

_Place = tuple[Key, str]
_Repair = Callable[[Means, list[Finding]], Awaitable[Repaired]]


async def repair_share(site: Site, share: Share, task: Repair, tally: Tally) -> None:
    journal = site.journal
    # What the controller has learned of the other site's losses decides which writes never committed.
    if journal.tip.last < task.seen:
        await journal.refresh_nearest()
        if not await journal.changed.until(lambda: journal.tip.last >= task.seen, _CATCH_UP_S):
            raise Unreachable("this process is behind the journal")
    with repair_writer(site) as writer:
        means = Means(site, writer, site.peer if task.with_peer else None, task.give_up, task.early_from)
        work: list[Awaitable[object]] = [_Pass(means, share, task, tally).run()]
        if task.early_from is not None:  # A rejoin makes passes of its own.
            work.append(journal.changed.until(lambda: not is_awaiting_rejoin(site), math.inf))
        await first_to_end(work)


class _Pass:
    def __init__(self, means: Means, share: Share, task: Repair, tally: Tally) -> None:
        self._means, self._site, self._share, self._task, self._tally = means, means.site, share, task, tally
        self._cell = cell = means.site.stores.cells[share.cell]
        self._source = source_for(means.site, cell, means.peer_stores)
        self._room = WaitingRoom(means.site.stores, self._conclude)
        self._asking = asyncio.Lock()
        self._vetted = not task.with_peer
        self._files_s = 0.0

    async def run(self) -> None:
        await together([self._repair_all(), self._room.run()])
        self._tally.written_through = max(self._tally.written_through, *self._means.written, 0)
        self._tally.note = self._tally.note or "".join(self._means.failures)

    async def _repair_all(self) -> None:
        kinds, known = await _open_kinds(self._cell.findings), self._site.config.kinds
        tables = [] if self._task.unlink else [kind for kind in kinds if is_row((kind, ""))]
        files = [kind for kind in kinds if kind in known and known[kind].body == "blobs"]
        others = [kind for kind in kinds if kind not in files and not is_row((kind, ""))]

        async def timed_files() -> None:
            began = clock.now()
            await self._repair_kinds(files, _FILES_PAGE, _FILES_PAGES_AT_ONCE)
            self._files_s = clock.now() - began

        of_tables = self._stream(tables, _PAGE, _PAGES_AT_ONCE, partial(self._by_key, repair_rows))
        await together([timed_files(), self._repair_kinds(others, _PAGE, _PAGES_AT_ONCE), of_tables])
        # Other auditors' files take about as long as these did.
        self._room.close(max(self._files_s / 2, _LEAST_PATIENCE_S))

    async def _repair_kinds(self, kinds: list[str], size: int, at_once: int) -> None:
        if self._task.unlink:
            await self._stream(kinds, size, at_once, partial(self._by_key, unlink))
            return
        lost = self._stream(kinds, size, at_once, partial(self._by_key, restore_keys), lambda f: f.is_loss)
        others = self._stream(
            kinds, _BULK_TIMES * size, at_once, partial(self._in_bulk, Pace()), lambda f: not f.is_loss
        )
        await together([lost, others])

    async def _stream(
        self,
        kinds: list[str],
        size: int,
        at_once: int,
        work: Callable[[list[Finding]], Awaitable[None]],
        wanted: Callable[[Finding], bool] = lambda _: True,
    ) -> None:
        def ours(finding: Finding) -> bool:
            return wanted(finding) and self._share.has(finding.key)

        await each_streamed(_open_pages(self._read_open, kinds, ours, size), work, at_once)

    async def _read_open(self, after: _Place) -> list[Finding]:
        """The findings of a later failover reach this site too. Its stores still hold what they call lost, so it must
        not judge them. Only a look at the journal that follows the read shows that none is among these."""
        site, journal = self._site, self._site.journal

        async def survey() -> None:
            if not journal.decisive(await journal.survey()):
                raise Unreachable("fewer than two places answer")

        if found := await self._cell.findings.findings(None, ["open"], after=after, limit=_READ_AHEAD, each=True):
            await persist(survey, _FAULTS_S)
            if journal.state.writer != site.name or journal.state.sites[site.peer_name].wrote_until > self._task.seen:
                raise Fault("the writer has changed")
        return found

    async def _in_bulk(self, pace: Pace, page: list[Finding]) -> None:
        site, whole = self._site, []
        self._tally.operations.update(finding.operation for finding in page)
        with contextlib.suppress(*FAULTS):
            theirs = await found_elsewhere(site, page)  # Those end only once the other site has been looked at too.
            whole = [
                case
                for case in await put_back(site, self._cell, self._source, pace, page)
                if case[0].operation not in theirs
            ]
        ended = [end(finding, _RESTORED) for finding, head in whole if not head.links]
        self._room.add(Listing(end(finding, _RESTORED), head.links) for finding, head in whole if head.links)
        await self._conclude(ended, len(ended))
        if len(whole) < len(page):
            done = {finding for finding, _ in whole}
            rest = [finding for finding in page if finding not in done]
            await each(_whole_keys(rest, _PAGE), partial(self._by_key, restore_keys), 1)

    async def _by_key(self, repair: _Repair, page: list[Finding]) -> None:
        self._tally.operations.update(finding.operation for finding in page)
        if not await self._may_ask_peer():
            return
        repaired = Repaired()
        try:
            repaired = await persist(partial(repair, self._means, page), _FAULTS_S)
        except FAULTS as error:
            self._tally.note = in_plain_words(error)
        if any(finding.is_loss for finding in page):  # A client's own write may have taken a lost one's place.
            await self._site.journal.refresh_nearest()
            self._tally.written_through = max(self._tally.written_through, self._site.journal.tip.last)
        self._room.add(repaired.listing)
        await self._conclude(repaired.ended, len(page) - len(repaired.listing))

    async def _may_ask_peer(self) -> bool:
        """The other site must have set aside every write that is known lost, or one would pass for never committed."""
        async with self._asking:
            if not self._vetted:
                through = _end_of_losses(self._site, self._task.seen)
                self._tally.peer_behind = not await has_set_aside(self._site, self._cell.index, through)
                self._vetted = True
        return not self._tally.peer_behind

    async def _conclude(self, ended: Sequence[Finding], dealt_with: int) -> None:
        with contextlib.suppress(*FAULTS):
            await persist(partial(self._cell.findings.record, ended), _FAULTS_S)
            self._tally.ended += sum(finding.state != "open" for finding in ended)
        self._tally.done += dealt_with


def _end_of_losses(site: Site, seen: Version) -> Version:
    """Between here and `seen`, the journal has no loss. That is most of it, after a long outage.

    No entry names the losses in a void range, nor the rows of a transaction that was left out.
    """
    state = site.journal.state
    if state.voids or site.config.adopt.tables:
        return seen
    return min(seen, max(state.opened, state.last_loss, *(one.rolled_back for one in state.sites.values())))


async def _open_kinds(casebook: Casebook) -> list[str]:
    kinds: list[str] = []
    after = None
    while first := await casebook.findings(None, ["open"], after=after, limit=1):
        kinds.append(first[0].key[0])
        after = (f"{kinds[-1]}\x01", ""), ""  # Just behind that kind's last key.
    return kinds


async def _open_pages(
    read: Callable[[_Place], Awaitable[list[Finding]]],
    kinds: Iterable[str],
    wanted: Callable[[Finding], bool],
    size: int,
) -> AsyncIterator[list[Finding]]:
    for kind in kinds:
        after, held, more = ((kind, ""), ""), list[Finding](), True
        while more and (found := await read(after)):
            held += [finding for finding in found if finding.key[0] == kind and wanted(finding)]
            after = found[-1].key, found[-1].operation
            more = len(found) >= _READ_AHEAD and found[-1].key[0] == kind
            *pages, held = _whole_keys(held, size)
            for page in pages:
                yield page
        if held:
            yield held


def _whole_keys(findings: list[Finding], size: int) -> list[list[Finding]]:
    """Pages of about that size, and at least one. A key's findings stay together."""
    pages: list[list[Finding]] = [[]]
    for of_key in by_key(findings).values():
        if len(pages[-1]) >= size:
            pages.append([])
        pages[-1] += of_key
    return pages
