"""Which of the puts that have no outcome in the journal were acknowledged to nobody.

A put is acknowledged only once its outcome is safe, so that is all of them, with three exceptions. Releases up to 0.5.0
acknowledged a put at its commit. A failover that too few places answered may have voided a safe outcome. A rejoin
finds such an outcome among the entries that the old site's keepers dropped, unless those keepers have lost their disks.
If they have only rebooted, their disks may be old, but then a second place has that outcome.
And such a failover applies no early put, though that may have been acknowledged with no outcome at all.
"""

from collections.abc import Container, Iterable, Sequence

from siteswitch.journal.client import Collected
from siteswitch.protocol import quorum
from siteswitch.protocol.journal import Carriage, State
from siteswitch.protocol.lost_writes import makers_of
from siteswitch.protocol.messages.keepers import Peek, Read
from siteswitch.protocol.tips import voting
from siteswitch.protocol.versions import Version
from siteswitch.site import Site
from siteswitch.stores.base import Rows

_ANSWER_S = 3.0
_RECALLED = "voids that every place has told of"


async def note_recalled(rows: Rows, below: Version) -> None:
    """Every place has given the entries that it dropped for the void that ends here, and their commits are recorded.
    The keepers forget those entries as the rejoin ends, which is before its repair."""
    await rows.set_bookmark(_RECALLED, " ".join(map(str, sorted({below, *await recalled(rows)}))))


async def recalled(rows: Rows) -> set[Version]:
    return set(map(int, (await rows.bookmarks()).get(_RECALLED, "").split()))


async def unacknowledged(
    site: Site,
    state: State,
    voids: Sequence[tuple[Version, Version]],
    puts: Iterable[Version],
    *,
    recalled_voids: Container[Version],
    not_early: Container[Version],
) -> set[Version]:
    untold, places = {put for put in puts if 0 < state.confirms_from < put}, site.journal.places
    voidable = [put for put in untold if any(put < below for _, below in voids)]
    tips = voting(await site.journal.ask(Peek(), _ANSWER_S)) if voidable else {}

    def would_be_found(put: Version) -> bool:
        unharmed = {keeper for keeper, tip in tips.items() if tip.emptied_through < put}
        sure = {keeper for keeper in unharmed if tips[keeper].forgot_through < put}
        if set(makers_of(put, state)) <= set(quorum.holding(places, sure)):
            return True
        all_told = all(below in recalled_voids for _, below in voids if put < below)
        return all_told and quorum.is_every_place(places, unharmed)

    for put in voidable:
        if not would_be_found(put) or (put not in not_early and await _may_be_early(site, put)):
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
