"""After an incomplete report, a write with an idempotency key may be the resend of one that only the other site knows.

Until that site has rejoined, this one does nothing with such a write that the rejoin could not take back. A put commits
if its key is unchanged since the two histories forked, and the rejoin gives it its first try's place. A delete and a
refusal are final, so each needs proof that no try has committed unseen. With no proof, the answer is "unknown".

A site that is given up, or that rejoins without its journal, tells nothing. The rule then lasts as long as the keys do.
"""

from msgspec.structs import replace

from siteswitch.guard.errors import OutcomeUnknown
from siteswitch.protocol.journal import State
from siteswitch.protocol.keys import TRIAL, Condition, Result, Verdict, Write
from siteswitch.protocol.versions import Version
from siteswitch.protocol.writing import is_repair
from siteswitch.stores.sharded import Stores


def fork_for(write: Write, state: State | None) -> tuple[Version, Version] | None:
    """If an earlier try of this write may be unknown here: the last version that both sites know, and the one from
    which this site has gone on."""
    if write.request in (None, TRIAL) or write.first_try or is_repair(write):
        return None
    if not (voids := state and state.unseen_tries):
        return None
    return min(above for above, _ in voids), max(below for _, below in voids)


def _named(write: Write) -> Version:
    """The newest version that its condition names, or 0. No try of the write is older than that version."""
    return max(write.condition.one_of or (), default=0) if write.condition else 0


async def safe_condition(stores: Stores, write: Write, state: State | None) -> Condition | None:
    """The condition that a write must meet in place of the one that its client sent, if it needs another."""
    if not (state and (unseen := fork_for(write, state))):
        return None
    (fork, opened), condition, key = unseen, write.condition or Condition(), write.revision.key
    if _named(write) >= opened or (condition.one_of is not None and not write.revision.deleted):
        return None
    losses = [loss.intent for loss in await stores.shard(key).losses_above([(key, 0)])]
    first_opened = min(below for _, below in state.unseen_tries)
    if any(lost.request == write.request and lost.version < first_opened for lost in losses):
        return None  # Its first try is known, and the database judges it by that.
    if write.revision.deleted or any(lost.request != write.request and lost.version > fork for lost in losses):
        return Condition(one_of=())
    return replace(condition, below=fork + 1)


def expect_no_unseen_try(write: Write, verdict: Verdict, state: State | None) -> None:
    """Before a client hears that its write was refused. That is sure only if the version that it names has been
    replaced, either before the fork or wholly within this site's own history."""
    refused = verdict.result in (Result.CONDITION_FAILED, Result.OVERTAKEN, Result.NOT_FOUND)
    if refused and (unseen := fork_for(write, state)):
        (fork, opened), named = unseen, _named(write)
        if not (0 < named < verdict.version <= fork or opened <= named <= verdict.version):
            raise OutcomeUnknown(
                "The other site may have taken an earlier try of this write, and has not said so. "
                "To write anyway, leave out the idempotency key, or have a put name the version to replace."
            )
