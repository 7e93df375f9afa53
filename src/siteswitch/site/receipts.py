"""Leaving receipts with a site's own keepers, and asking for them. See `protocol/receipts.py`."""

from collections import Counter
from collections.abc import Sequence

from siteswitch.protocol.messages.keepers import TakeReceipts, Unacknowledged
from siteswitch.protocol.versions import Version
from siteswitch.runtime.breaker import Breaker
from siteswitch.site import Site

_TAKEN_S = 0.5
_ANSWER_S = 3.0


class ReceiptSender:
    def __init__(self, site: Site) -> None:
        self._journal, self._keepers = site.journal, list(site.config.places[site.name].keepers)
        self._breaker = Breaker(1.0, 5.0)

    async def send(self, versions: list[Version]) -> bool:
        """Whether most of the site's keepers have them on disk."""

        def enough(replies: dict[str, bool]) -> bool:
            return 2 * len(replies) > len(self._keepers)

        if not self._breaker.allows():
            return False
        taken = enough(await self._journal.ask(TakeReceipts(versions), _TAKEN_S, enough, self._keepers))
        (self._breaker.succeeded if taken else self._breaker.failed)()
        return taken


async def unacknowledged(site: Site, place: str, versions: Sequence[Version]) -> set[Version]:
    """Those of these puts that this place cannot have acknowledged while their outcome was not safe."""
    keepers = list(site.config.places[place].keepers)

    def vouched(replies: dict[str, list[Version]]) -> set[Version]:
        votes = Counter(version for reply in replies.values() for version in reply)
        return {version for version, count in votes.items() if 2 * count > len(keepers)}

    if not versions:
        return set()
    call = Unacknowledged(list(versions))
    return vouched(
        await site.journal.ask(call, _ANSWER_S, lambda replies: len(vouched(replies)) == len(versions), keepers)
    )
