"""Has each cell's auditor go over its open findings, and adds up what they say. No cell waits for another's stores."""

import asyncio
import contextlib
from collections import Counter
from collections.abc import Awaitable, Callable, Collection, Iterable
from functools import partial
from typing import TypeVar

from siteswitch.operations.run import Ended, Run
from siteswitch.protocol.cases import LOST
from siteswitch.protocol.findings import UNSETTLED
from siteswitch.protocol.messages.recovery import Repair, Share, Tally
from siteswitch.protocol.operations import REPAIR
from siteswitch.protocol.versions import Version
from siteswitch.recovery.losses.accounts import expect_whole, list_losses
from siteswitch.recovery.repair.listing import SILENT_S
from siteswitch.recovery.worker import Workers
from siteswitch.runtime.faults import FAULTS, in_plain_words
from siteswitch.runtime.retry import Headway, persist
from siteswitch.runtime.tasks import together
from siteswitch.stores.base import Casebook
from siteswitch.stores.cell import Cell

T = TypeVar("T")
_ATTEMPTS = 4
"""For each share of a pass: one for each auditor that may fail, and one for the controller itself."""
_ADMISSION_S, _REFILL_S = 2.0, 15.0


async def count_open(casebook: Casebook) -> int:
    """The findings of all operations."""
    return sum(lines for (_, state), lines in (await casebook.counts()).items() if state == "open")


class Repairs:
    """Those of one operation."""

    def __init__(self, run: Run, unreported: Collection[int]) -> None:
        self._run, self._site, self._workers = run, run.site, Workers(run.site, takes_a_share=True)
        self.operations: set[str] = set()
        """Those whose findings it has worked on."""
        self.written_through: Version = 0
        """The other site can serve the repaired keys once it holds every write up to here."""
        self.owed = False
        """The other site must hold every repair, even if another order makes it or that site has fallen silent."""
        self.all_ended_by: Version = 0
        """No finding was open when the journal had come this far, and none has been seen since."""
        self.passed_over = dict.fromkeys(unreported, "its part of the failover's report is not finished")
        """This site's cells that cannot be repaired now, and why."""
        self._unreported = dict(self.passed_over)
        self.peer_cells: set[int] = set()
        """The cells for which the other site can be asked."""
        self.unlisted: dict[int, str] = {}
        """The cells that may have losses with no finding, and why."""
        self.failure = ""
        """The last that left a finding open."""
        self.lost_by_cell: dict[int, int] = {}
        """How many of the open lines that were last counted are of lost writes."""
        self._to_list: set[int] = set()
        self._silent: set[int] = set()
        """The cells that have been waited for in vain, and have not answered since."""
        self._done: dict[Share, int] = {}
        self._total = self._done_before = 0

    @property
    def has_left_out_a_cell(self) -> bool:
        """In the last `repair_all`, for a fault at either site."""
        return bool(self.passed_over) or len(self.peer_cells) < len(self._site.stores.cells)

    async def count(self, operations: Iterable[str | None] = (None,)) -> Counter[str]:
        """Lines by state, in the cells that answer. With no operations named, conflicts count as they are listed."""
        cells = [cell.index for cell in self._site.stores.cells]
        return sum(await together(self._count(cell, id_) for id_ in operations for cell in cells), Counter[str]())

    async def any_open(self) -> bool:
        """It waits for no cell once another has said so."""
        counting = [asyncio.create_task(self._count(cell.index)) for cell in self._site.stores.cells]
        try:
            while not any(task.done() and task.result()["open"] for task in counting):
                if not (pending := [task for task in counting if not task.done()]):
                    return False
                await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
            return True
        finally:
            for task in counting:
                task.cancel()

    async def note_if_all_ended(self) -> None:
        """Whoever ended a finding had made its repair first, so the journal is asked after the findings."""
        if not await self.any_open() and not self.passed_over:
            journal = self._site.journal
            self.all_ended_by = journal.tip.last if journal.decisive(await journal.survey()) else 0

    async def _count(self, cell: int, operation: str | None = None) -> Counter[str]:
        if cell not in self.passed_over:
            try:
                return await self._ask(cell, partial(self._read_counts, cell, operation))
            except FAULTS as error:
                self.passed_over[cell] = in_plain_words(error)
        return Counter()

    async def _read_counts(self, cell: int, operation: str | None) -> Counter[str]:
        findings, states = self._site.stores.cells[cell].findings, Counter[str]()
        counts = await findings.counts(operation)
        self.lost_by_cell[cell] = sum(counts.get((finding, "open"), 0) for finding in LOST)
        for (_, state), lines in counts.items():
            states[state] += lines
        if operation is None and states.keys() & UNSETTLED:
            states["conflict"] = await findings.conflicts()
        return states

    async def _ask(self, cell: int, work: Callable[[], Awaitable[T]]) -> T:
        """One call that times out does not make a cell dead. A dead one is waited for only once."""
        try:
            answer = await persist(work, 0 if cell in self._silent else SILENT_S)
        except FAULTS:
            self._silent.add(cell)
            raise
        self._silent.discard(cell)
        return answer

    async def has_any_come_back(self) -> bool:
        """Of the cells that were passed over for a fault. It waits a little for them."""

        async def answers(cell: int) -> bool:
            with contextlib.suppress(*FAULTS):
                await Headway().step(self._site.stores.cells[cell].findings.counts)
                return True
            return False

        return any(await together(map(answers, sorted(self.passed_over.keys() - self._unreported.keys()))))

    async def repair_all(self, *, give_up: bool = False, only_with_peer: bool = False) -> None:
        """Go on until a pass ends no finding, since one key may wait for another that it lists."""
        self.passed_over = dict(self._unreported)  # A fault says nothing of how a cell is now.
        self._to_list = set(range(len(self._site.stores.cells))) - self.passed_over.keys()
        if give_up:  # Any row may list a key whose loss another cell has yet to list.
            await together(map(self._list, self._site.stores.cells))
        while True:
            asked = set(self.peer_cells)
            before, left = await self._pass(give_up=give_up, only_with_peer=only_with_peer)
            if not left or (left == before and (only_with_peer or asked == self.peer_cells)):
                break
        if left and not only_with_peer:
            await self._pass(give_up=give_up, unlink=True)

    async def _list(self, cell: Cell) -> None:
        if cell.index not in self._to_list:
            return
        self._to_list.remove(cell.index)
        self.unlisted.pop(cell.index, None)
        try:
            await self._await_whole(cell)
            listing = partial(list_losses, self._site, cell, cell.rows, with_peer=cell.index in self.peer_cells)
            await self._ask(cell.index, listing)
        except FAULTS as error:
            self.unlisted[cell.index] = in_plain_words(error)

    async def _await_whole(self, cell: Cell) -> None:
        """Until then it cannot say what is lost. A full copy begins only once the other site is a member."""
        site = self._site
        await self._ask(cell.index, cell.rows.marks)  # One that does not answer is not being refilled.
        refilled = site.journal.state.sites[site.peer_name].standing == "member"
        await persist(partial(expect_whole, site, cell), _REFILL_S if refilled else _ADMISSION_S)

    async def _pass(self, *, give_up: bool, only_with_peer: bool = False, unlink: bool = False) -> tuple[int, int]:
        """Returns how many findings were open before it, and how many are now."""
        run, site, seen = self._run, self._site, self._site.journal.tip.last
        self._done, self._total = {}, self._done_before
        abandoned = site.journal.state.sites[site.peer_name].standing == "abandoned"

        unfinished: set[int] = set()

        async def go_over(cell: int) -> int:
            # A site that could not be asked may have the data.
            task = Repair(cell in self.peer_cells, give_up and (abandoned or cell in self.peer_cells), seen, unlink)
            await together(self._work(share, task) for share in self._workers.shares(cell))
            return (await self._count(cell))["open"]

        async def in_cell(cell: int) -> tuple[int, int]:
            """A cell that has made headway goes on, rather than wait for one that may be stuck."""
            unfinished.add(cell)
            await self._list(site.stores.cells[cell])
            if not (before := (await self._count(cell))["open"]):
                unfinished.remove(cell)
                return 0, 0
            run.step(REPAIR)
            self.all_ended_by = 0
            self._total += before
            last, left = before, await go_over(cell)
            unfinished.remove(cell)
            while unfinished and 0 < left < last and (cell in self.peer_cells or not only_with_peer):
                last, left = left, await go_over(cell)
            return before, left

        counts = await together(
            map(in_cell, sorted(self.peer_cells) if only_with_peer else range(len(site.stores.cells)))
        )
        before, left = sum(before for before, _ in counts), sum(left for _, left in counts)
        self._done_before += max(before - left, 0)
        if before:
            run.advance(self._done_before, self._total)
            run.wait_for("")
        if before and (await run.state()).writer != site.name:
            raise Ended("needs_attention", "Writes moved during the repair.", "Run `reconcile` again.")
        return before, left

    async def _work(self, share: Share, task: Repair) -> None:
        for _ in range(_ATTEMPTS):
            try:
                tally = await self._workers.do(share, task, partial(self._hear, share))
            except FAULTS as error:
                self.failure = in_plain_words(error)
                await self._site.journal.refresh_nearest()  # It may have written anything so far.
                self.written_through = max(self.written_through, self._site.journal.tip.last)
                if not (await self._count(share.cell))["open"]:
                    return
            else:
                self.written_through = max(self.written_through, tally.written_through)
                self.failure = tally.note or self.failure
                if tally.peer_behind:
                    self.peer_cells.discard(share.cell)
                return

    def _hear(self, share: Share, tally: Tally) -> None:
        self.operations |= tally.operations
        if tally.note:
            self._run.wait_for(f"an end to this failure: {tally.note}")
        self._done[share] = max(tally.ended, self._done.get(share, 0))
        self._run.advance(min(self._done_before + sum(self._done.values()), self._total), self._total)
