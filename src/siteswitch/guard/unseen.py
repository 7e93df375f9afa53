"""After an incomplete report, a write with an idempotency key may be the resend of one that only the other site knows.

Until that site has rejoined, nothing here tells a resend from a first try. On a key that is unchanged since the two
histories forked, both may commit. On any other, a resend would undo what came after it, so the answer is "unknown".
So it is for a delete that names no version, whatever has happened to its key here.
"""

from msgspec.structs import replace

from siteswitch.guard.errors import OutcomeUnknown
from siteswitch.guard.resends import is_repair
from siteswitch.protocol.journal import State
from siteswitch.protocol.keys import TRIAL, Condition, Result, Verdict, Write
from siteswitch.protocol.versions import Version
from siteswitch.stores.sharded import Stores


def fork_for(write: Write, state: State | None) -> Version:
    """The last version that both sites know, if an earlier try of this write may lie beyond it. Otherwise 0."""
    if write.request in (None, TRIAL) or is_repair(write) or not (state and state.voids):
        return 0
    return min((above for above, _ in state.unheard_voids), default=0)


async def if_unchanged(stores: Stores, write: Write, state: State | None) -> Write:
    """The write, with the further condition that its key is unchanged since the fork, if it needs that."""
    condition, key = write.condition or Condition(), write.revision.key
    if not (state and (fork := fork_for(write, state))) or condition.one_of is not None:
        return write  # One that names the version to replace can overwrite no other.
    losses = [loss.intent for loss in await stores.shard(key).losses_above([(key, 0)])]
    opened = min(below for _, below in state.unheard_voids)
    if any(lost.request == write.request and lost.version < opened for lost in losses):
        return write  # Its first try is known, and the database judges it by that.
    # A resent delete's tombstone would also cover whatever the other site wrote after its first try.
    if write.revision.deleted or any(lost.request != write.request and lost.version > fork for lost in losses):
        return replace(write, condition=Condition(one_of=()))
    return replace(write, condition=replace(condition, below=fork + 1))


def expect_no_unseen_try(write: Write, verdict: Verdict, state: State | None) -> None:
    """Before a client hears that its write was refused. An earlier try may have committed, and be replayed."""
    if verdict.result in (Result.CONDITION_FAILED, Result.OVERTAKEN) and (fork := fork_for(write, state)):
        named = write.condition.one_of if write.condition else None
        if named is None or verdict.version < min(fork + 1, max(named, default=0)):
            raise OutcomeUnknown(
                "The other site may have taken an earlier try of this write, and has not rejoined. "
                "To write anyway, name the version to replace, or leave out the idempotency key."
            )
