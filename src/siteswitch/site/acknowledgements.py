"""Which of the puts that have no outcome in the journal were acknowledged to nobody.

A put is acknowledged only once its outcome is safe, so that is all of them, with two exceptions. Releases up to 0.5.0
acknowledged a put at its commit. And a failover that too few places answered may have voided a safe outcome. A rejoin
finds such an outcome among the entries that the old site's keepers dropped, unless those keepers have lost their disks.
"""

from collections.abc import Iterable, Sequence

from siteswitch.protocol import quorum
from siteswitch.protocol.journal import State
from siteswitch.protocol.lost_writes import makers_of
from siteswitch.protocol.messages.keepers import Peek
from siteswitch.protocol.versions import Version
from siteswitch.site import Site

_ANSWER_S = 3.0


async def unacknowledged(
    site: Site, state: State, voids: Sequence[tuple[Version, Version]], puts: Iterable[Version]
) -> set[Version]:
    untold = {put for put in puts if 0 < state.confirms_from < put}
    voidable = [put for put in untold if any(put < below for _, below in voids)]
    tips = await site.journal.ask(Peek(), _ANSWER_S) if voidable else {}
    for put in voidable:
        remembering = {keeper for keeper, tip in tips.items() if tip.health == "voting" and tip.forgot_through < put}
        if not set(makers_of(put, state)) <= set(quorum.holding(site.journal.places, remembering)):
            untold.remove(put)
    return untold
