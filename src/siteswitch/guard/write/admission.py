"""Gets intents and their outcomes into the journal through whichever of this site's scribes is in office."""

import asyncio
import itertools
import math
import secrets
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from typing import NamedTuple

from siteswitch.guard.errors import OutcomeUnknown, Unavailable, WrongSite
from siteswitch.guard.lease import Lease
from siteswitch.network.calls import NotDelivered, Restarting, Unreachable
from siteswitch.protocol.basis import follows_puts
from siteswitch.protocol.journal import Carriage, Fate, Intent, is_held
from siteswitch.protocol.keys import SLOWEST_BYTES_PER_S
from siteswitch.protocol.messages import Call, Reply
from siteswitch.protocol.messages.parcels import Ship, as_one
from siteswitch.protocol.messages.scribes import Admitted, Carry, Confirm, Intend, Settle
from siteswitch.protocol.versions import Version, epoch_of
from siteswitch.runtime import clock
from siteswitch.runtime.batcher import ANY_NUMBER, Batcher
from siteswitch.runtime.breaker import Breaker
from siteswitch.runtime.tasks import together
from siteswitch.site import Site

_APART_S = 0.003
_CALL_S = 3.2
_SLOW_S = 0.4
_RELAY_S = 0.2
_STORING_S = 0.5
_NO_SCRIBE_S = 3.5
_HELD_S = 10.0
"""A write that a switch holds back is refused after this, before its client would give up without an answer."""
_HOLD_S = 15.0
"""How long a site that is about to open, or whose scribe is being restarted, keeps a write waiting."""
_CONFIRMED_S = 10.0
"""Long enough for a site's only scribe to be restarted."""
_AGAIN_S = 0.05
_SAFE_REFUSAL_S = 4.0
_MOST_OUTRUNS = 3
"""After these, the deletes of busy keys no longer hold up the others of their call."""


class Numbered(NamedTuple):
    """What the scribe has given an intent."""

    version: Version
    at: int
    shadow: Version


def _numbered(reply: Admitted) -> list[Numbered]:
    return [Numbered(version, at, reply.shadows.get(version, 0)) for version, at in enumerate(reply.dates, reply.first)]


class _Contended(Exception):
    def __init__(self, reply: Admitted) -> None:
        self.keys, self.is_outrun = set(reply.contended), bool(reply.newest_put)
        """Otherwise only conditional deletes are concerned."""


class _HungUp(Exception):
    """One of the call's clients has, and the call has not been sent."""


class Admission:
    def __init__(self, site: Site, lease: Lease, *, repairs: bool = False) -> None:
        self._repairs = repairs
        self._site, self._lease, self._holder = site, lease, lease.holder
        self._name, self._attempts = secrets.token_hex(8), itertools.count()
        self._scribes = list(site.config.places[site.name].scribes)
        self._fates = Batcher(site.tasks, self.settle_together, at_once=50, size=5_000, apart_s=_APART_S)
        self._confirmations = Batcher(site.tasks, self._confirm, at_once=500, size=5_000, apart_s=_APART_S)
        self._expectations = Batcher(site.tasks, self._expect, at_once=8, size=ANY_NUMBER)
        self._storing: set[Version] = set()
        self._telling: asyncio.Task[None] | None = None
        self._relaying = Breaker(1.0, 10.0)
        self._newest_put: Version = 0

    async def pass_hold(self, intent: Intent) -> None:
        if self._is_held(intent) and not await self._lease.changed.until(lambda: not self._is_held(intent), _HELD_S):
            raise Unavailable("A planned switch is holding back the largest writes until the other site has caught up.")

    async def intend(
        self, intents: list[Intent], has_hung_up: Callable[[int], bool] = lambda _: False, seen: Version | None = None
    ) -> Sequence[Numbered | None]:
        """Returns once they are safe. They are all deletes, all bare puts, or all carried, for which `ship` waits.

        None for one whose client has hung up, which is asked by its index before each attempt. None too for a delete
        that a put stands in the way of: see `follows_puts` and `recent_puts`. With `seen`, None for any whose key
        may have been written since.
        """
        left, outruns = list(range(len(intents))), 0

        def call(wanted: list[Intent], attempt: str = "") -> Intend:
            newest = self._newest_put  # Before the look, or a put that follows the hang-up could be among those seen.
            if any(map(has_hung_up, left)):
                raise _HungUp
            return Intend(wanted, attempt, newest if seen is None and wanted[0].deleted else seen)

        while left:
            try:
                # A relay merges its guards' calls, and would leave `seen` out.
                admit = self._admit if intents[0].deleted or seen is not None else self._admit_puts
                numbered = dict(zip(left, _numbered(await admit([intents[n] for n in left], call)), strict=True))
                return [numbered.get(n) for n in range(len(intents))]
            except _HungUp:
                left = [n for n in left if not has_hung_up(n)]
            except _Contended as contended:
                outruns += contended.is_outrun
                if not contended.is_outrun:
                    left = [n for n in left if not (intents[n].key in contended.keys and follows_puts(intents[n]))]
                elif outruns > _MOST_OUTRUNS or seen is not None:
                    left = [n for n in left if intents[n].key not in contended.keys]
        return [None] * len(intents)

    async def ship(self, calls: list[Ship]) -> Sequence[Carriage | None]:
        """How each put is carried, once its intent is safe. None if that is not known to be."""
        shipped = next(iter(await self._through_relay(call := as_one(calls))), None)
        for scribe in () if shipped else self._candidates():
            with suppress(Unreachable):
                if shipped := await self._ask(scribe, call, max(version for version, _ in call.parcels)):
                    break
        return shipped or [None] * len(calls)

    async def revoke(self, version: Version) -> bool:
        """Refuses an early put. The result is whether no recovery can apply it any more."""
        refused, state = await self.confirm(version, Fate.REFUSED), self._holder.state
        if not state or state.alone or any(version < below for _, below in state.voids):
            return False  # The other two places may have gone on without this one.
        if not refused and (outcome := await self._outcome(version)):
            fate, entry = outcome
            return fate == Fate.UNKNOWN and bool(entry)  # It was left out, or its intent never became safe.
        return refused

    async def refuse_delete(self, version: Version) -> bool:
        """The result is whether no failover can apply it any more."""
        self.settle(version, Fate.REFUSED)
        await self._lease.changed.until(lambda: version in self._holder.fates, _SAFE_REFUSAL_S)
        state = self._holder.state
        # What a site has recorded alone, the other two places do not know.
        shared = state and not state.alone and self._holder.safe >= state.opened
        return bool(shared) and self._holder.fates.get(version) == Fate.REFUSED

    def _is_held(self, intent: Intent) -> bool:
        state = self._holder.state
        return state is not None and state.writer == self._site.name and is_held(intent, state.hold)

    async def expect(self) -> None:
        """Returns if this site takes writes now."""
        await self._expectations.submit(None)

    async def _expect(self, waiting: list[None]) -> list[None]:
        await self.admit([])
        return waiting

    def settle(self, version: Version, fate: Fate) -> None:
        """If this never arrives, or says `UNKNOWN`, the scribe asks the database."""
        self._fates.submit((version, fate))

    def confirm(self, version: Version, fate: Fate) -> asyncio.Future[bool]:
        """Reports an outcome. The result is whether the journal safely has that one, whoever recorded it. But the
        site that a failover has deposed is not told of a commit which that failover recorded."""
        return self._confirmations.submit((version, fate))

    async def _confirm(self, fates: list[tuple[Version, Fate]]) -> Sequence[bool]:
        deadline, call = clock.now() + _CONFIRMED_S, Confirm(fates)
        recorded = next(iter(await self._through_relay(call)), None)
        # Once the writes have moved, the switch or the failover has decided every outcome.
        while not recorded and clock.now() < deadline and not self._has_moved(fates[0][0]):
            recorded = await self._record(call)

        async def agrees(version: Version, fate: Fate) -> bool:
            while (safe := await self._outcome(version)) is None and clock.now() < deadline:
                await asyncio.sleep(_AGAIN_S)
            if safe is None or safe[0] != fate:
                return False
            return fate != Fate.COMMITTED or await self._may_acknowledge(version, safe[1], deadline)

        others = [one for one, done in zip(fates, recorded, strict=True) if not done] if recorded else fates
        read = dict(zip(others, await together(itertools.starmap(agrees, others)), strict=True)) if others else {}
        return [read.get(one, True) for one in fates]

    async def _may_acknowledge(self, version: Version, entry: Version, deadline: float) -> bool:
        """The old site acknowledges nothing on a failover's word. A failover takes a row for a commit though the body
        may be missing, and an armed one has counted such a put as never acknowledged."""
        if epoch_of(entry) == epoch_of(version):
            return True

        def knows_the_epoch() -> bool:
            return self._holder.state is not None and self._holder.state.epoch >= epoch_of(entry)

        await self._lease.changed.until(knows_the_epoch, max(0, deadline - clock.now()))
        if not (state := self._holder.state) or not knows_the_epoch():
            return False
        return state.writer == self._site.name or not any(version < opened <= entry for opened in state.failovers)

    def _has_moved(self, since: Version) -> bool:
        state = self._holder.state
        return state is not None and state.writer != self._site.name and state.opened > since

    async def _record(self, call: Confirm) -> list[bool] | None:
        for scribe in self._candidates():
            with suppress(Unreachable):
                if recorded := await self._ask(scribe, call, max(version for version, _ in call.fates)):
                    return recorded
        await asyncio.sleep(_AGAIN_S)
        return None

    async def _outcome(self, version: Version) -> tuple[Fate, Version] | None:
        with suppress(Unreachable):
            return (await self._site.journal.outcomes([version])).get(version)
        return None

    @contextmanager
    def storing(self, version: Version, size: int) -> Iterator[None]:
        """A large body is allowed minutes, for which its intent holds up every watermark. So the scribe hears
        throughout that its writer lives, and gives the write up within seconds if that ends."""
        if size > SLOWEST_BYTES_PER_S:
            self._storing.add(version)
            if not self._telling or self._telling.done():
                self._telling = self._site.tasks.spawn(self._tell_of_storing())
        try:
            yield
        finally:
            self._storing.discard(version)

    async def _tell_of_storing(self) -> None:
        while self._storing:
            self._tell_scribes(Settle([], tuple(sorted(self._storing))))
            await asyncio.sleep(_STORING_S)

    def _candidates(self) -> list[str]:
        state = self._holder.state
        return sorted(self._scribes, key=lambda name: not state or name != state.scribe)

    async def settle_together(self, fates: list[tuple[Version, Fate]]) -> Sequence[None]:
        unanswered = tuple(version for version, fate in fates if fate == Fate.UNKNOWN)
        call = Settle([known for known in fates if known[1] != Fate.UNKNOWN], unanswered=unanswered)
        if unanswered or not await self._through_relay(call):
            self._tell_scribes(call)
        return [None] * len(fates)

    async def _admit_puts(self, intents: list[Intent], call: Callable[..., Intend]) -> Admitted:
        for reply in await self._through_relay(call(intents)) if self._lease.relay else ():
            if reply.answer == "yes":
                return reply
            if reply.answer == "elsewhere":  # The scribe is fencing, and must not be asked again by every guard.
                raise self._redirect()
        return await self._admit(intents, call)

    async def _through_relay(self, call: Call[Reply]) -> list[Reply]:
        """The reply, if there is one. It is not waited for once the relay or the scribe has been replaced."""
        if (relay := self._lease.relay) and self._relaying.allows():
            scribe = self._candidates()[0]
            with suppress(Unreachable):
                asking = self._site.tasks.spawn(self._site.network.call(relay, call, _CALL_S))
                while not (await asyncio.wait([asking], timeout=_RELAY_S))[0]:
                    if (relay, scribe) != (self._lease.relay, self._candidates()[0]):
                        return []
                reply = asking.result()
                self._relaying.succeeded()
                return [reply]
            self._relaying.failed()
        return []

    def _tell_scribes(self, call: Settle) -> None:
        for scribe in self._scribes:
            self._site.tasks.spawn(self._site.network.call(scribe, call, 1.0))

    async def admit(self, intents: list[Intent], call: Callable[..., Intend | Carry] = Intend) -> Sequence[Version]:
        """Empty for a transaction that can take no place just now."""
        reply = await self._admit(intents, call)
        return range(reply.first, reply.first + len(intents)) if reply.answer == "yes" else ()

    async def _admit(self, intents: list[Intent], call: Callable[..., Intend | Carry] = Intend) -> Admitted:
        site, started = self._site, clock.now()
        decisive = bool(intents and (intents[0].deleted or intents[0].names))  # A failover would apply a stray copy.
        patience_s = _NO_SCRIBE_S
        while clock.now() - started < patience_s:
            held = False
            for scribe in self._candidates():
                attempt = f"{self._name} {next(self._attempts)}" if decisive else ""
                try:
                    asked = call(intents, attempt)
                    asked.repairs = self._repairs
                    reply = await self._ask(scribe, asked)
                    answer, self._newest_put = reply.answer, max(self._newest_put, reply.newest_put)
                except Unreachable as error:
                    answer = "not_me" if isinstance(error, NotDelivered) else "unknown"
                    if isinstance(error, Restarting):
                        patience_s = _HOLD_S
                if answer in ("yes", "unfit"):
                    return reply
                if answer == "unknown" and decisive:
                    raise OutcomeUnknown("The journal did not confirm the delete. A failover may still apply it.")
                if answer == "elsewhere":
                    raise self._redirect()
                if answer == "contended":
                    raise _Contended(reply)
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

    async def _ask(self, scribe: str, call: Call[Reply], about: Version = 0) -> Reply:
        """A scribe is not waited for once a spare has taken office, since that version or else since now. Nor is one
        that is slow to answer `about` a version which the scribe in office gave."""
        before = self._holder.state
        since = epoch_of(about) if about else before.epoch if before else math.inf

        def expect_no_heir(after: float) -> None:
            if (state := self._holder.state) and state.epoch > after and state.scribe in set(self._scribes) - {scribe}:
                raise Unreachable(f"{state.scribe} has taken over from {scribe}")

        expect_no_heir(since)
        asking = self._site.tasks.spawn(self._site.network.call(scribe, call, _CALL_S))
        await asyncio.wait([asking], timeout=_SLOW_S)
        while not asking.done():
            expect_no_heir(since - bool(about))
            await asyncio.wait([asking], timeout=0.05)
        return asking.result()

    def _redirect(self) -> WrongSite | Unavailable:
        peer, state, silent_s = self._site.peer_name, self._holder.state, self._lease.writer_silent_s
        if state and state.writer == peer and silent_s > _NO_SCRIBE_S:
            return Unavailable(f"No site takes writes: {peer} is the writer, and has been silent for {silent_s:.0f} s.")
        return WrongSite(peer, self._site.config.places[peer].url)
