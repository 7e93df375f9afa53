"""Refusing a write for good, though another of its tries may still be under way in another process.

A *bar* is remembered under the write's idempotency key, as a commit would be. The database takes it under the key's
lock, and only if no try has committed, so the two have one order. The journal then upholds it, for the other site and
for a restore. The refusal is given only if the database has no commit after that too. model/bars.pml checks this.
"""

from collections.abc import Sequence

from siteswitch.guard.errors import ConditionFailed, OutcomeUnknown
from siteswitch.network.calls import Unreachable
from siteswitch.protocol.journal import Intent
from siteswitch.protocol.keys import BARRED, Condition, Key, Result, Revision, Verdict, Write
from siteswitch.protocol.leases import Holder
from siteswitch.protocol.messages.scribes import Uphold
from siteswitch.protocol.versions import Version, epoch_of, pack
from siteswitch.runtime.batcher import Batcher
from siteswitch.site import Site
from siteswitch.stores.base import StoreError

_UNSURE = "This try was refused, but an earlier one may take effect. Send it again."


def expect_no_bar(verdict: Verdict) -> None:
    if verdict.result == Result.DUPLICATE and verdict.version == BARRED:
        raise ConditionFailed("Another try of this write has been refused for good.")


class Bars:
    def __init__(self, site: Site, holder: Holder, commits: Sequence[Batcher[Write, Verdict]]) -> None:
        """`commits` has the way to each shard's commit point."""
        self._site, self._holder, self._commits = site, holder, commits
        self._upheld = Batcher(site.tasks, self._uphold, at_once=8)

    async def bar(self, key: Key, request: bytes) -> None:
        """Once this returns, no try that is under way or has yet to begin takes effect. Else it is `OutcomeUnknown`.

        A request that has a lost try is not barred, since its repair decides what becomes of it.
        """
        if not (state := self._holder.state):
            raise OutcomeUnknown(_UNSURE)
        try:
            if await self._place(key, request, state.epoch):
                # In a later epoch, another database may have committed a try.
                upheld_in = epoch_of(await self._upheld.submit(Intent(key, BARRED, request=request)))
                if upheld_in != state.epoch or not await self._place(key, request, state.epoch):
                    raise OutcomeUnknown(_UNSURE)
        except (StoreError, Unreachable) as error:
            raise OutcomeUnknown(_UNSURE) from error

    async def _place(self, key: Key, request: bytes, epoch: int) -> bool:
        """By a write that cannot commit. It needs no intent, and its version only names the epoch to the fence."""
        nothing = Write(Revision(key, pack(epoch + 1, 0) - 1), Condition(one_of=()), request, origin=BARRED)
        verdict = await self._commits[self._site.stores.shard_index(key)].submit(nothing)
        if verdict.result != Result.CONDITION_FAILED and verdict != Verdict(Result.DUPLICATE, BARRED):
            raise OutcomeUnknown(_UNSURE)
        return verdict.result == Result.DUPLICATE

    async def _uphold(self, bars: list[Intent]) -> list[Version]:
        entry = await self._site.journal.amend(Uphold(self._site.name, bars), lambda: self._holder.state)
        return [entry] * len(bars)
