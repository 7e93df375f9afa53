"""The one state that each lost write is in. Whatever asks if its key or its resend may be believed goes by this.

| State | The write | Its key, if the head is older |
| --- | --- | --- |
| untold | was acknowledged to nobody, or is a delete | is served |
| unlisted, open | awaits its finding, or its repair | is unavailable |
| conflict | awaits an operator | is unavailable |
| missed | awaits an operator, but its author had not seen the head | is served |
| replaced | was replaced by a later write that arrived | is served |
| superseded | was replaced by a later lost write, which may be a rollback | goes by that write |
| uncommitted | is in neither site, and is known to have been acknowledged to nobody | is served |
| restored, discarded, given_up, removed | has ended as its finding says | is served |

`findings.TRANSITIONS` has the moves between those that are stored.
"""

from collections.abc import Sequence
from typing import Literal

from siteswitch.protocol.cases import DAMAGE, Finding, FindingState, Reason
from siteswitch.protocol.findings import WITHOUT_ITS_ROW, End
from siteswitch.protocol.journal import Intent, Loss, State
from siteswitch.protocol.keys import Head
from siteswitch.protocol.lost_writes import Case, Dossier, missed_a_delete
from siteswitch.protocol.versions import Version, epoch_of

LossState = FindingState | Reason | Literal["untold", "unlisted", "missed"]
WITHHOLDING: tuple[LossState, ...] = ("unlisted", "open", "conflict")
"""What lies beneath a put in one of these states is no answer."""

Voids = Sequence[tuple[Version, Version]]


def state_of(loss: Loss, head: Head, known: Dossier, end: End | None, voids: Voids, state: State | None) -> LossState:
    """`end` is the shard's record, and `state` the journal's, if this process has heard it."""
    put, lines = loss.intent, known.of_write(loss.intent.version)
    # One that was in flight as its database restarted was settled then, so no failover has voided its outcome.
    settled = not (loss.certain or _needed_no_outcome(put, state)) and any(one.operation == DAMAGE for one in lines)
    if settled or not may_be_acknowledged(loss, head, voids, state):
        return "untold"
    if end := end or known.end_of(put.version):
        return end.outcome
    if not lines:  # One that its own site replaced gets no finding.
        same_epoch = epoch_of(put.version) == epoch_of(head.version)
        return "replaced" if same_epoch and put.version < head.version else "unlisted"
    if conflicts := [line for line in lines if line.state == "conflict"]:
        return "missed" if any(_missed_the_head(put, line, head, voids) for line in conflicts) else "conflict"
    return "open"


def may_be_acknowledged(loss: Loss, head: Head, voids: Voids, state: State | None) -> bool:
    """Otherwise it is `untold`, whatever its findings say. A put that awaited its outcome in vain was acknowledged to
    nobody, unless a failover has voided that."""
    put = loss.intent
    overtaken = 0 < put.basis < head.version
    in_doubt = _needed_no_outcome(put, state) or any(put.version < below for _, below in voids)
    return not put.deleted and (loss.certain or (in_doubt and not overtaken))


def _needed_no_outcome(put: Intent, state: State | None) -> bool:
    """Releases up to 0.5.0 acknowledged a client's put as it committed."""
    return bool(state and not 0 < state.confirms_from < put.version and not (put.origin or put.part))


def _missed_the_head(put: Intent, conflict: Finding, head: Head, voids: Voids) -> bool:
    """That is a delete, or a write that a repair's copy has overtaken."""
    if conflict.note.endswith(WITHOUT_ITS_ROW):
        return False
    is_older = put.basis and (not put.origin or put.first_version < head.version)
    # Only a delete contests a known commit above the head, and its void may be on record at the other site.
    is_contested = conflict.finding == "lost" and head.last_delete
    unseen = is_older or is_contested or missed_a_delete(Case(conflict, None, None, head, None), voids)
    return put.version > head.version and bool(unseen)
