"""Which of the puts that have no outcome in the journal were acknowledged to nobody.

A put is acknowledged only once its outcome is safe, so that is all of them, with three exceptions. Releases up to 0.5.0
acknowledged a put at its commit. A failover that too few places answered may have voided a safe outcome. A rejoin
finds such an outcome among the entries that the old site's keepers dropped, unless those keepers have lost their disks.
And such a failover applies no early put, though that may have been acknowledged with no outcome at all.
"""

from collections.abc import Iterable, Sequence

from siteswitch.journal.client import Collected
from siteswitch.protocol import quorum
from siteswitch.protocol.journal import Carriage, State
from siteswitch.protocol.lost_writes import makers_of
from siteswitch.protocol.messages.keepers import Peek, Read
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
        forgotten = not set(makers_of(put, state)) <= set(quorum.holding(site.journal.places, remembering))
        if forgotten or await _may_be_early(site, put):
            untold.remove(put)
    return untold


async def _may_be_early(site: Site, put: Version) -> bool:
    if len(site.journal.places) < 3:
        return False
    try:
        entries = (await site.journal.read(Read(put, limit=1))).entries
    except Collected:
        return bool(site.config.carry_bytes)
    return any(i.version == put and i.carriage == Carriage.EARLY for entry in entries for i in entry.records().intents)
