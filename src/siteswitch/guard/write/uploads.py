"""Gives the standby each body that is too large to carry, so that a put commits only once the standby has it.

The pieces go to one of the standby's auditors as they arrive, before the put has a version. Once its intent is safe,
both sites store the body side by side. journal/uploads.md has the reasons.

Each process judges each lane, which is one store of one cell, by its own calls. Once a lane is late, its puts go bare
and wait for nothing, until trial calls have been prompt for a while.
"""

import asyncio
import math
import secrets
from collections.abc import AsyncIterable, AsyncIterator, Callable, Iterator
from contextlib import contextmanager, suppress
from functools import partial

import zstandard
from prometheus_client import Counter

from siteswitch.network.calls import Failed, Unreachable
from siteswitch.payload import Payload
from siteswitch.protocol.journal import Intent, State
from siteswitch.protocol.keys import SLOWEST_BYTES_PER_S, Key
from siteswitch.protocol.leases import Holder
from siteswitch.protocol.messages import Call, Reply
from siteswitch.protocol.messages.transfers import Copied
from siteswitch.protocol.messages.uploads import PIECE_BYTES, Abandon, Deposit, Forward, TryLane
from siteswitch.protocol.quorum import is_shared
from siteswitch.protocol.versions import Version
from siteswitch.replication.pace import Pace
from siteswitch.runtime import clock
from siteswitch.runtime.faults import FAULTS
from siteswitch.runtime.tasks import Signal, Tasks
from siteswitch.site import Site

LATE_S = 1.5
"""A lane trails once a piece has had no answer for this long. It is all that a stall costs the first puts."""
_PROMPT_S = 1.0
_FIRST_BYTES, _QUEUED_S = 1 << 20, 0.4
"""A lane has so much in flight, and what it carries in that time. So a full link makes puts wait, and no piece late."""
_MOST_BYTES = 16 << 20
"""Each byte in flight is held several times over, in the application's process. This fills 1,600 Mbit/s at 80 ms."""
_SENDING_S = 5.0
"""A put waits for its pieces to leave for this long, and for their time at the slowest rate."""
_CALL_S, _TRIAL_S = 600.0, 10.0
_FIRST_REST_S, _MOST_REST_S = 1.0, 8.0
_APART_S = 0.25
_RELAPSE_S = 10.0
_UNUSED_S = 60.0
_MOST_AHEAD = 32
"""Uploads that are sent on as they arrive, each with a piece in memory. The others leave once they are whole."""

_TRAILED = Counter(
    "siteswitch_lane_trailed", "How often a lane was too late for large puts, which went bare.", ["store"]
)


class _Lane:
    def __init__(self, site: Site, cell: int, store: Copied) -> None:
        self._site, self.cell, self.store = site, cell, store
        self.window, self.changed = Pace(_FIRST_BYTES, _QUEUED_S, _MOST_BYTES), Signal()
        self.trails, self.wanted_at = False, -math.inf
        self._failed_at, self._recovered_at, self._rest_s = math.inf, -math.inf, _FIRST_REST_S

    def succeeded(self) -> None:
        self._failed_at = math.inf

    def failed(self, began_at: float) -> None:
        """An auditor's restart fails every upload that it had begun to take, and none that begins afterwards."""
        if began_at > self._failed_at:
            self.fall_behind()
        self._failed_at = min(self._failed_at, clock.now())

    def fall_behind(self) -> None:
        if not self.trails:
            self.trails = True
            _TRAILED.labels(self.store).inc()
            self.changed.notify()
            self._site.tasks.spawn(self._await_recovery())

    async def _await_recovery(self) -> None:
        """Every trial of a whole rest must be prompt, since a lane that lags lets a burst through now and then.

        A thin link passes each trial and fails each upload, so each relapse doubles the rest.
        """
        has_relapsed, prompt_since = clock.now() - self._recovered_at < _RELAPSE_S, math.inf
        self._rest_s = min(2 * self._rest_s, _MOST_REST_S) if has_relapsed else _FIRST_REST_S
        try:
            while clock.now() < min(prompt_since + self._rest_s, self.wanted_at + _UNUSED_S):
                await asyncio.sleep(_APART_S)
                prompt_since = min(clock.now(), prompt_since) if await self._is_prompt() else math.inf
        finally:
            self.window.narrow()
            self.trails, self._failed_at, self._recovered_at = False, math.inf, clock.now()

    async def _is_prompt(self) -> bool:
        site, began = self._site, clock.now()
        with suppress(Unreachable):
            await site.auditors[site.peer_name].ask(self.cell, TryLane(self.store, self.cell), _TRIAL_S, (Failed,))
            return clock.now() - began < _PROMPT_S
        return False


class Upload:
    """One body on its way to the standby. It is good for one try of one put."""

    def __init__(self, site: Site, lane: _Lane, keeps_seat: Callable[[], bool] = lambda: True) -> None:
        self._keeps_seat = keeps_seat
        self._site, self._lane, self._auditors = site, lane, site.auditors[site.peer_name]
        self._name, self._auditor = secrets.token_hex(12), ""
        self._calls, self._began_at = Tasks(), clock.now()
        self._sent = self._unanswered = 0
        self._waited_s = 0.0
        self._depositing: asyncio.Task[bool] | None = None
        self._has_ended = False

    @property
    def is_alive(self) -> bool:
        return not (self._has_ended or self._lane.trails)

    def is_for(self, lane: _Lane) -> bool:
        return lane is self._lane and self.is_alive and not self._depositing and self._keeps_seat()

    async def add(self, piece: bytes, body_bytes: int = 0) -> None:
        """Returns once it has left, or the put has gone bare. `body_bytes` is the whole body's size, if known."""
        window = self._lane.window
        if self.is_alive and await self._await_room(len(piece), max(body_bytes, self._sent + len(piece))):
            if not self.is_alive:
                window.release(len(piece))
                self.close()
                return
            call = Forward(self._lane.store, self._name, self._sent, zstandard.compress(piece, 1))
            self._sent, self._unanswered = self._sent + len(piece), self._unanswered + 1
            self._calls.spawn(self._forward(call, len(piece))).add_done_callback(lambda _: window.release(len(piece)))

    async def _await_room(self, size: int, body_bytes: int) -> bool:
        """The window keeps each piece prompt however full the link is, so a put's waits are added up."""
        began = clock.now()
        try:
            async with asyncio.timeout(_SENDING_S + body_bytes / SLOWEST_BYTES_PER_S - self._waited_s):
                await self._lane.window.acquire(size)
        except TimeoutError:
            self._lane.fall_behind()
            return False
        self._waited_s += clock.now() - began
        return True

    async def add_the_rest(self, body: Payload) -> None:
        while self.is_alive and self._sent < body.size:
            await self.add(body.piece(self._sent, PIECE_BYTES), body.size)
            await asyncio.sleep(0)  # Leases must keep renewing.

    async def _forward(self, call: Forward, size: int) -> None:
        lane = self._lane
        try:
            async with asyncio.timeout(LATE_S):
                await lane.window.timed(self._call(call))
        except FAULTS as error:
            if isinstance(error, TimeoutError):
                lane.fall_behind()
            else:
                lane.failed(self._began_at)
            self.close()
        else:
            lane.window.widen(size)
            self._unanswered -= 1
            lane.changed.notify()

    async def _call(self, call: Call[Reply]) -> Reply:
        self._auditor = self._auditor or next(iter(self._auditors.able(self._lane.cell)), "")
        if not self._auditor:
            raise Unreachable("no auditor at the standby answers")
        return await self._auditors.call(self._auditor, call, _CALL_S, (Failed,))

    def deposit(self, put: Intent, version: Version) -> None:
        """Only once the intent is safe."""
        assert put.body
        self._depositing = self._calls.spawn(self._call(Deposit(self._name, put.key, version, put.body)))
        self._depositing.add_done_callback(lambda _: self._lane.changed.notify())

    async def is_deposited(self, storing_s: float) -> bool:
        """Whether the body is durable at the standby, whose store may take longer than this site's has."""
        lane, depositing = self._lane, self._depositing
        assert depositing
        await lane.changed.until(lambda: not (self._unanswered and self.is_alive), LATE_S)
        if not await lane.changed.until(lambda: depositing.done() or not self.is_alive, LATE_S + 2 * storing_s):
            lane.fall_behind()
        if not depositing.done() or depositing.cancelled():
            return False
        if depositing.exception():
            lane.failed(self._began_at)
            return False
        lane.succeeded()
        return depositing.result() and self._keeps_seat()

    def note_late_parcel(self) -> None:
        self._lane.fall_behind()

    def close(self) -> None:
        if not self._has_ended:
            self._has_ended = True
            self._calls.cancel()
            self._lane.changed.notify()
            if self._auditor and not self._depositing:
                abandon = Abandon(self._lane.store, self._name)
                self._site.tasks.spawn(self._site.network.call(self._auditor, abandon, _TRIAL_S))


class Arrival:
    """A body that a client is still sending. Give it to the put, which then has less to wait for."""

    def __init__(self, begin: Callable[[], Upload | None], above_bytes: int) -> None:
        self._begin, self._above_bytes = begin, above_bytes
        self.upload: Upload | None = None

    async def of(self, chunks: AsyncIterable[bytes], *, skip: int = 0) -> AsyncIterator[bytes]:
        """The same chunks. All but the first `skip` bytes are the body."""
        held, is_wanted = bytearray(), self._above_bytes >= 0
        async for chunk in chunks:
            if is_wanted:
                held += chunk[skip:]
                skip = max(0, skip - len(chunk))
                is_wanted = await self._send(held)
            yield chunk
            del chunk  # The next may be long in coming.

    async def _send(self, held: bytearray) -> bool:
        if not self.upload and len(held) <= self._above_bytes:
            return True
        upload = self.upload = self.upload or self._begin()
        while upload and upload.is_alive and len(held) >= PIECE_BYTES:
            await upload.add(bytes(held[:PIECE_BYTES]))
            del held[:PIECE_BYTES]
        if not (goes_on := bool(upload and upload.is_alive)):
            held.clear()
        return goes_on


class Uploads:
    def __init__(self, site: Site, holder: Holder) -> None:
        self._site, self._holder = site, holder
        self._lanes: dict[tuple[int, Copied], _Lane] = {}
        self._arriving = 0

    def begin(self, key: Key, store: Copied, ahead: Upload | None = None) -> Upload | None:
        """None while the standby is away, or that lane trails. One that was begun `ahead` is used if it can be."""
        site, state = self._site, self._holder.state
        if not state or state.alone or state.sites[site.peer_name].standing != "member":
            return None
        if is_shared(state.voters):
            return None
        if (name := (site.stores.shard_index(key), store)) not in self._lanes:
            self._lanes[name] = _Lane(site, *name)
        (lane := self._lanes[name]).wanted_at = clock.now()
        if lane.trails:
            return None
        return ahead if ahead and ahead.is_for(lane) else Upload(site, lane, partial(self._keeps_seat, state))

    def _keeps_seat(self, since: State) -> bool:
        """A seat is handed over only once the newcomer has every put from before all who hold leases knew of that."""
        holder = self._holder
        is_informed = len(self._site.config.whole.sites) == 2 or clock.now() < holder.serves_until
        return bool(is_informed and holder.state and holder.state.seats.changed_at == since.seats.changed_at)

    @contextmanager
    def arrival(self, key: Key, size: int | None) -> Iterator[Arrival]:
        config = self._site.config
        kind = config.kinds[key[0]]

        def begin() -> Upload | None:
            state = self._holder.state  # A switch that holds large writes back needs the link for itself.
            is_free = state and state.writer == self._site.name and not state.hold
            return self.begin(key, kind.body) if is_free and kind.body else None

        is_large = size is None or size > max(config.carry_bytes, PIECE_BYTES)
        is_wanted = config.has_parcels and is_large and bool(kind.body) and self._arriving < _MOST_AHEAD
        arrival = Arrival(begin, (config.carry_bytes if size is None else 0) if is_wanted else -1)
        self._arriving += is_wanted
        try:
            yield arrival
        finally:
            self._arriving -= is_wanted
            if arrival.upload:
                arrival.upload.close()
