"""What the write path asks a database, and whether that database may be believed just now."""

import asyncio
from collections.abc import Sequence
from functools import partial

from msgspec.structs import replace

from siteswitch.guard.errors import ConditionFailed, Missing, NotFound, OutcomeUnknown, Overtaken, Refused, Unavailable
from siteswitch.guard.lease import Lease
from siteswitch.guard.read.collected import expect_known
from siteswitch.guard.read.lost import LOST, is_resend
from siteswitch.guard.write.bars import expect_no_bar
from siteswitch.guard.write.unseen import expect_no_unseen_try, safe_condition
from siteswitch.protocol.journal import Intent, State
from siteswitch.protocol.keys import Head, Key, Result, Verdict, Write, no_head
from siteswitch.protocol.versions import Version, epoch_of
from siteswitch.protocol.writing import is_repair, minds_losses
from siteswitch.runtime.batcher import Batcher
from siteswitch.site import Site
from siteswitch.site.lost_keys import Current, read_current
from siteswitch.stores.base import Floors, Rows, StoreError
from siteswitch.stores.sharded import Stores

Look = tuple[Floors, Head | None]

FENCED_S = 2.0
_REFUSALS: dict[Result, tuple[type[Refused], str]] = {
    Result.CONDITION_FAILED: (ConditionFailed, "The condition does not hold."),
    Result.NOT_FOUND: (NotFound, "There is nothing to delete."),
    Result.OVERTAKEN: (Overtaken, "Another write to this key came first. Try again."),
    Result.FENCED: (Unavailable, "This site's database takes no writes just now."),
}


class Again(Exception):
    """This try cannot go on, but another soon may."""

    def __init__(self, why: str = "", *, not_before: int = 0) -> None:
        super().__init__(why)
        self.not_before = not_before
        """The least date that the next one needs."""

    def at_last(self) -> Exception:
        """The answer if none can."""
        return refusal(Result.FENCED)


class Shadowed(Again):
    def at_last(self) -> Exception:
        return OutcomeUnknown("The condition does not hold now, but an earlier try may yet take effect. Send it again.")


def refusal(result: Result) -> Refused:
    kind, message = _REFUSALS[result]
    return kind(message)


def _rests_on_the_head(delete: Write, verdict: Verdict) -> bool:
    """Whether a lost write of the key could change the verdict. None can make a key that exists absent."""
    if not (delete.revision.deleted and delete.condition) or verdict.result in (Result.DUPLICATE, Result.FENCED):
        return False
    return not is_repair(delete) and (bool(delete.condition.one_of) or not verdict.committed)


async def _current(stores: Stores, shard: int, keys: list[Key]) -> list[Current]:
    return [await read_current(stores, shard, keys)] * len(keys)


async def _heads(rows: Rows, keys: list[Key]) -> list[Look]:
    floors, heads = await rows.heads(list(dict.fromkeys(keys)))
    return [(floors, heads.get(key)) for key in keys]


class Checks:
    def __init__(self, site: Site, lease: Lease) -> None:
        self._stores, self._lease, self._holder = site.stores, lease, lease.holder
        self._looks = [Batcher(site.tasks, partial(_heads, rows), at_once=2) for rows in site.stores.rows]
        self._currents = [
            Batcher(site.tasks, partial(_current, site.stores, cell.index), at_once=2) for cell in site.stores.cells
        ]

    def floors(self, shard: int) -> Floors:
        return Floors(self._holder.floor, self._holder.rows_floor(shard))

    def head(self, key: Key) -> asyncio.Future[Look]:
        return self._looks[self._stores.shard_index(key)].submit(key)

    async def commit(self, shard: int, writes: list[Write], *, patient: bool) -> list[Verdict]:
        if self._holder.state is None:  # Without the floors, a database that has gone backwards would pass.
            return [Verdict(Result.FENCED)] * len(writes)
        return await self._stores.rows[shard].commit(writes, self.floors(shard), patient=patient)

    async def preview(self, write: Write) -> Verdict:
        """Raises the refusal that the write would get now, if any."""
        try:
            cell, state, key = self._stores.cell(write.revision.key), self._holder.state, write.revision.key
            await self.expect_known(write)
            verdict = await cell.rows.preview(write, self.floors(cell.index))
            if verdict.committed and (safe := await safe_condition(self._stores, write, state)):
                verdict = await cell.rows.preview(replace(write, condition=safe), self.floors(cell.index))
            if _rests_on_the_head(write, verdict):
                current = await self._currents[cell.index].submit(key)
                if minds_losses(write) and (lost := current.lost.get(key)):
                    await self.expect_resend(write, lost)
        except StoreError as error:
            raise refusal(Result.FENCED) from error
        expect_no_bar(verdict)
        expect_no_unseen_try(write, verdict, state)
        if verdict.result in _REFUSALS:
            raise refusal(verdict.result)
        return verdict

    async def with_basis(self, delete: Write, head: Version) -> Write:
        """A client's delete that names the head removes that version, and any write that is lost already."""
        if delete.basis or not (delete.condition and delete.condition.one_of):
            return delete
        try:
            lost = await self._stores.shard(delete.revision.key).losses_above([(delete.revision.key, head)])
        except StoreError as error:
            raise refusal(Result.FENCED) from error
        return replace(delete, basis=head, waived=tuple(loss.intent.version for loss in lost))

    async def state_at(self, version: Version) -> State:
        holder, epoch = self._holder, epoch_of(version)
        if not await self._lease.changed.until(lambda: holder.state and holder.state.epoch >= epoch, FENCED_S):
            raise Unavailable("This process has not heard from the journal's keepers.")
        assert holder.state
        return holder.state

    async def expect_known(self, write: Write) -> None:
        """A client's condition is not judged on a key that may only look absent. See `collected.py`."""
        if self._holder.may_lack_revisions and write.condition and not is_repair(write):
            key = write.revision.key
            await expect_known(self._stores, self._holder, (await self.head(key))[1] or no_head(key))

    async def expect_resend(self, sent: Write, lost: Sequence[Intent]) -> None:
        """A lost key's head settles no condition of a client's."""
        if not await is_resend(self._stores.shard(sent.revision.key), sent, lost):
            expect_no_unseen_try(sent, Verdict(Result.CONDITION_FAILED), self._holder.state)
            raise Missing(LOST)
