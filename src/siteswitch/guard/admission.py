"""Gets intents into the journal through whichever of this site's scribes is in office."""

import asyncio
import itertools
import secrets
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager

from siteswitch.guard.errors import OutcomeUnknown, Unavailable, WrongSite
from siteswitch.guard.lease import Lease
from siteswitch.network.calls import NotDelivered, Restarting, Unreachable
from siteswitch.protocol.journal import Fate, Intent
from siteswitch.protocol.keys import SLOWEST_BYTES_PER_S
from siteswitch.protocol.messages.scribes import Admitted, Carry, Intend, Settle
from siteswitch.protocol.versions import Version
from siteswitch.runtime import clock
from siteswitch.runtime.batcher import Batcher
from siteswitch.runtime.retry import repeat
from siteswitch.site import Site

_CALL_S = 3.2
_SLOW_S = 1.0
_STORING_S = 0.5
_NO_SCRIBE_S = 3.5
_HOLD_S = 15.0
"""How long a site that is about to open, or whose scribe is being restarted, keeps a write waiting."""


class Admission:
    def __init__(self, site: Site, lease: Lease) -> None:
        self._site, self._holder = site, lease.holder
        self._name, self._attempts = secrets.token_hex(8), itertools.count()
        self._scribes = list(site.config.places[site.name].scribes)
        # Apart, since a delete that may have reached the journal must not be sent again, and a put may.
        self._puts = Batcher(site.tasks, self.admit, at_once=500, linger_s=0.002)
        self._deletes = Batcher(site.tasks, self.admit, at_once=500)
        self._fates = Batcher(site.tasks, self.settle_together, at_once=50, size=5_000, linger_s=0.002)

    async def intend(self, intent: Intent) -> Version:
        """Returns the intent's version once it is safe."""
        return await (self._deletes if intent.deleted else self._puts).submit(intent)

    async def expect(self) -> None:
        """Returns if this site takes writes now."""
        await self.admit([])

    def settle(self, version: Version, fate: Fate) -> None:
        """If this never arrives, or says `UNKNOWN`, the scribe asks the database."""
        self._fates.submit((version, fate))

    @contextmanager
    def storing(self, version: Version, size: int) -> Iterator[None]:
        """A large body is allowed minutes, for which its intent holds up every watermark. So the scribe hears
        throughout that its writer lives, and gives the write up within seconds if that ends."""

        async def tell() -> None:
            self._tell_scribes(Settle([], (version,)))

        telling = self._site.tasks.spawn(repeat("storing", tell, _STORING_S)) if size > SLOWEST_BYTES_PER_S else None
        try:
            yield
        finally:
            if telling:
                telling.cancel()

    def _candidates(self) -> list[str]:
        state = self._holder.state
        return sorted(self._scribes, key=lambda name: not state or name != state.scribe)

    async def settle_together(self, fates: list[tuple[Version, Fate]]) -> Sequence[None]:
        unanswered = tuple(version for version, fate in fates if fate == Fate.UNKNOWN)
        self._tell_scribes(Settle([known for known in fates if known[1] != Fate.UNKNOWN], unanswered=unanswered))
        return [None] * len(fates)

    def _tell_scribes(self, call: Settle) -> None:
        for scribe in self._scribes:
            self._site.tasks.spawn(self._site.network.call(scribe, call, 1.0))

    async def admit(self, intents: list[Intent], call: Callable[..., Intend | Carry] = Intend) -> Sequence[Version]:
        site, started = self._site, clock.now()
        patience_s = _NO_SCRIBE_S
        while clock.now() - started < patience_s:
            held = False
            for scribe in self._candidates():
                attempt = f"{self._name} {next(self._attempts)}" if intents and intents[0].deleted else ""
                try:
                    reply = await self._ask(scribe, call(intents, attempt))
                    answer = reply.answer
                except Unreachable as error:
                    answer = "not_me" if isinstance(error, NotDelivered) else "unknown"
                    if isinstance(error, Restarting):
                        patience_s = _HOLD_S
                if answer == "yes":
                    return range(reply.first, reply.first + len(intents))
                if answer == "unknown" and intents and intents[0].deleted:
                    raise OutcomeUnknown("The journal did not confirm the delete. A failover may still apply it.")
                if answer == "elsewhere":
                    raise self._redirect()
                if answer == "overloaded":
                    raise Unavailable("This site cannot record writes just now: it is cut off or overloaded.")
                if answer == "alone":
                    raise Unavailable("This site writes alone, and takes no deletes until a second place is back.")
                if held := answer == "soon":
                    patience_s = _HOLD_S
                    break
            if not held and (state := self._holder.state) and state.writer != site.name:
                raise self._redirect()
            await asyncio.sleep(0.02)
        raise Unavailable("No scribe at this site is in office.")

    async def _ask(self, scribe: str, call: Intend | Carry) -> Admitted:
        """A frozen scribe is not waited for once a spare has taken its place."""
        before = self._holder.state
        asking = self._site.tasks.spawn(self._site.network.call(scribe, call, _CALL_S))
        await asyncio.wait([asking], timeout=_SLOW_S)
        while not asking.done():
            state = self._holder.state
            if before and state and state.epoch > before.epoch and state.scribe in set(self._scribes) - {scribe}:
                raise Unreachable(f"{state.scribe} has taken over from {scribe}")
            await asyncio.wait([asking], timeout=0.05)
        return asking.result()

    def _redirect(self) -> WrongSite:
        peer = self._site.peer_name
        return WrongSite(peer, self._site.config.places[peer].url)
