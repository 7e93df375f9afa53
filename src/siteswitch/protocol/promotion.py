"""What a failover makes of the writes whose outcome the old site never told. It is given what the database says."""

from collections import defaultdict
from collections.abc import Collection, Iterable, Sequence

from siteswitch.protocol.journal import Fate, Intent
from siteswitch.protocol.keys import Key
from siteswitch.protocol.versions import Version


def decide_outcomes(
    undecided: Sequence[Intent],
    here: Collection[Version],
    refused: Collection[Version],
    decided: Iterable[Intent],
    answered: Collection[bytes],
) -> dict[Version, Fate]:
    """A placed transaction is applied, and so is a delete unless it is known to be refused. A put counts only if its
    row is `here`.

    `decided` has the other writes to the deletes' keys, and `answered` the requests of commits that were lost.
    """
    outcomes = {intent.version: _outcome(intent, here, refused) for intent in undecided}
    single = [intent for intent in undecided if not intent.names]
    possible = (i for i in single if outcomes[i.version] != Fate.REFUSED and i.request not in answered)
    rivals: dict[Key, list[Intent]] = defaultdict(list)
    for write in (*decided, *possible):
        rivals[write.key].append(write)
    for intent in single:
        # Either it or its rival may have been acknowledged. So it is applied, but no resend is told of a success.
        guessed = outcomes[intent.version] == Fate.COMMITTED and intent.version not in here
        if guessed and any(_excludes(intent, other) for other in rivals[intent.key]):
            outcomes[intent.version] = Fate.PRESUMED
    return outcomes


def _outcome(intent: Intent, here: Collection[Version], refused: Collection[Version]) -> Fate:
    if intent.names:
        return Fate.COMMITTED if intent.placement else Fate.UNKNOWN
    if intent.version in here:
        return Fate.COMMITTED
    if intent.part:
        return Fate.UNKNOWN
    if intent.version in refused:
        return Fate.REFUSED
    return Fate.COMMITTED if intent.deleted else Fate.UNKNOWN


def _excludes(delete: Intent, other: Intent) -> bool:
    """Whether a condition may have kept the two from both committing. A put's intent does not say if it had one."""
    if other.version == delete.version or (other.request and other.request == delete.request):
        return False
    if other.version < delete.version:
        return other.deleted and delete.covers < other.version
    return not other.deleted or other.covers < delete.version
