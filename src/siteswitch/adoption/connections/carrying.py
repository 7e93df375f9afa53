"""Carries a transaction of adopted tables through the journal, around its commit in the database.

Its rows and its place are made safe while it holds their locks, and that decides it. See `protocol/transactions.py`.
"""

import asyncio
import contextlib
import math
from collections.abc import Awaitable, Callable, Sequence
from functools import partial
from typing import Any, Protocol

from siteswitch.adoption.connections.proofs import Proofs
from siteswitch.adoption.connections.withdrawing import Tries, withdraw
from siteswitch.guard.errors import OutcomeUnknown, Refused, Unavailable, WrongSite, asking_the_database
from siteswitch.guard.write.writes import FENCED_S, Writer
from siteswitch.network.calls import Unreachable
from siteswitch.protocol.adoptions import Numbers
from siteswitch.protocol.journal import Fate, Intent, Placement
from siteswitch.protocol.messages.scribes import Amend, AwaitEarlier, Carry, Conclude, Extend, NoteTables
from siteswitch.protocol.messages.sequels import BeginSequel, EndSequel, KeepSequel
from siteswitch.protocol.transactions import DELETED_SINCE, MAX_BYTES, intent_for, is_anew
from siteswitch.protocol.versions import Version, epoch_of
from siteswitch.runtime import clock, sealing
from siteswitch.runtime.retry import persist
from siteswitch.runtime.tasks import together
from siteswitch.site import Site
from siteswitch.stores.base import Floors
from siteswitch.stores.carrying import carrying

OnLoop = Callable[[Callable[["Transactions"], Awaitable[Any]]], Awaitable[Any]]
"""Runs a step on the guard's event loop."""
Row = tuple[str, str, bytes]
"""A kind, a name, and the revision's data, which is empty for a delete."""

SMALL_ROWS = 500
PIECE_BYTES = 512 << 10
_SMALL_BYTES = 4 << 20
"""Beyond any of these, a transaction does its slow work before it takes its place, so that no other waits for it."""
_CONFIRM_S = 15.0
_RESEND_S = 3.5
"""A call that got no answer is repeated for this long, in which a spare scribe takes over."""
_AGAIN_S = 0.05
_KEY_KEPT_S = 1.0
_SEQUEL_BEAT_S = 1.0
_UNCONFIRMED = "The transaction was committed, but the journal has not confirmed that to every site."
_NO_WRITES = "This site's database takes no writes just now."


class Pending(Protocol):
    """The database's side of a transaction that is ready to commit. Its rows get the versions from `first` on."""

    async def vet(self) -> Placement | None:
        """None if it is not fit to commit. From here on no error can free its locks, except by ending it."""

    async def expect_in_time(self) -> None:
        """Raises if it will never be fit."""

    async def add(self, first: Version) -> bool:
        """Add the revisions, and hold up nobody. False if a row has a higher version already."""

    async def seal(self, first: Version, floors: Floors, *, added: bool) -> bool:
        """Add them unless they are `added`, and pass the fence. If it is False, this call has changed nothing."""

    async def commit(self) -> None:
        """Raises only `OutcomeUnknown`."""

    async def roll_back(self) -> bool:
        """False if the connection has failed."""


async def carry(
    pending: Pending, rows: Sequence[Row], on_loop: OnLoop, actor: str = "", *, deletes: bool = False
) -> Version:
    """Ends the transaction, and returns its highest version. Deleted rows come first.

    With `deletes` it has run a DELETE, which may have matched nothing, or whose key it may have used again.
    """
    tries = Tries()
    try:
        key = await on_loop(Transactions.prepare)
        reuses = any(is_anew(data) for _, _, data in rows) and await on_loop(Transactions.readers_await_reuse)
        names = [(kind, name, not data) for kind, name, data in rows]
        intent = intent_for(names, sealing.seal_actor(key, actor), reuses=reuses)
        size = sum(len(data) for _, _, data in rows)
        seal = partial(sealing.seal, key, intent.names, [data for _, _, data in rows])
        sealed = seal() if size <= _SMALL_BYTES else await on_loop(lambda _: asyncio.to_thread(seal))
        small = len(rows) <= SMALL_ROWS and size <= _SMALL_BYTES and len(sealed) <= PIECE_BYTES
        placement = await _seal(pending, on_loop, tries, intent, sealed, small=small)
    except BaseException as error:
        try:
            tries.ended = await pending.roll_back()
        finally:  # The rollback may be cancelled too. This step does not suspend, so no further cancel can stop it.
            if tries.version:
                await on_loop(partial(Transactions.abandon, version=tries.version))
        if tries.backend and isinstance(error, Exception):
            await on_loop(partial(Transactions.expect_withdrawn, tries=tries, cause=error))
        raise
    first = tries.version
    try:
        await pending.commit()
    except BaseException:
        await on_loop(partial(Transactions.lose_track, version=first))
        raise
    try:
        concluding = partial(Transactions.conclude, deletes=deletes or intent.deleted, is_partial=placement.partial)
        await on_loop(partial(concluding, version=first))
    except Refused as error:
        raise OutcomeUnknown(_UNCONFIRMED) from error
    return first + len(rows) - 1


async def _seal(
    pending: Pending, on_loop: OnLoop, tries: Tries, intent: Intent, sealed: bytes, *, small: bool
) -> Placement:
    """Returns once its place is safe, and only the commit is left."""
    retry_until = None
    while True:
        if placement := await pending.vet():
            place = placement if small else None
            floors = await on_loop(partial(Transactions.intend, tries=tries, intent=intent, sealed=sealed, place=place))
            if tries.version and not small and await pending.add(tries.version):
                place = await on_loop(partial(Transactions.place, tries=tries, placement=placement))
            if tries.version and place and await pending.seal(tries.version, floors, added=not small):
                return placement
        # A large one's revisions cannot be added again under other versions.
        hopeless = bool(tries.version and not small) or clock.now() > (retry_until or math.inf)
        await on_loop(partial(Transactions.pause, tries=tries))
        await pending.expect_in_time()
        if hopeless:
            await on_loop(Transactions.refuse)
        retry_until = retry_until or clock.now() + FENCED_S


class Transactions:
    """The journal's side."""

    def __init__(self, site: Site, writer: Writer) -> None:
        self._site, self._writer, self._lease = site, writer, writer.lease
        self._refused = False
        self._at_work: dict[Version, contextlib.ExitStack] = {}
        """The scribe hears that these large ones live, until they take their places."""
        self._sequels: dict[str, asyncio.Task[None]] = {}
        """And that these live, until they end."""
        self._key, self._key_read_at, self._generation = b"", -math.inf, 0
        self._known_to_readers: Version = 0

    async def proofs(self, challenge: str) -> Proofs:
        proofs, tables = Proofs(challenge), self._site.stores.tables()
        with asking_the_database():
            if tables and await tables.call("expect_proofs", challenge, proofs.digests):
                return proofs
        await self._writer.admission.expect()
        raise Unavailable("The connection does not lead to this site's database.")

    async def codeless(self, oids: list[int], challenge: str) -> list[int]:
        """Those of these tables whose rows can be read without running their owners' code. See sql/codeless.sql."""
        with asking_the_database():
            tables = self._site.stores.tables()
            return list(await tables.call("codeless_among", oids, challenge)) if tables and oids else []

    async def prepare(self) -> bytes:
        """Returns the sealing key."""
        await self._floors()
        if self._refused:
            await self.expect_whole(gaps_too=True)
            self._refused = False
        deadline = clock.now() + 2 * FENCED_S
        if (state := self._site.stores.known_state()) and state.keys > self._generation:
            self._key = b""  # It has been replaced.
        while not self._key or clock.now() - self._key_read_at > _KEY_KEPT_S:
            with asking_the_database():
                keys = await carrying(self._site.stores).sealing_keys()
            self._key, self._generation = sealing.agreed(keys), sealing.generation(keys)
            self._key_read_at = clock.now()
            if not self._key:
                await self._writer.admission.expect()
                if clock.now() > deadline:
                    raise Unavailable("This site's auditors have not made a key to seal transactions with yet.")
                await asyncio.sleep(0.1)
        return self._key

    async def readers_await_reuse(self) -> bool:
        """The SQL of release 0.7.0 would wait for a tombstone, which a key that is used again never gets."""
        return bool((state := self._lease.holder.state) and state.level >= 2)

    async def _floors(self) -> Floors:
        """Without them, a database that has gone backwards would pass."""
        if not await self._lease.changed.until(lambda: self._lease.holder.state, FENCED_S):
            raise Unavailable("This process has not heard from the keepers yet.")
        return self._writer.floors()

    async def expect_whole(self, *, gaps_too: bool = False) -> None:
        """Raises while the database lacks rows, or whole tables and their triggers."""
        if tables := self._site.stores.tables():
            with asking_the_database():
                standing = await tables.standing()
            if problem := standing.shortfall(self._writer.floors(), flawed=gaps_too and standing.gaps):
                raise Unavailable(problem)

    async def expect_writer(self) -> None:
        """It asks the scribe only if this process has not heard that its site writes."""
        if not ((state := self._lease.holder.state) and state.writer == self._site.name):
            await self._writer.admission.expect()

    async def expect_delete(self) -> None:
        """A transaction that has run a DELETE is refused, rather than committed, if it could not be acknowledged."""
        await self._floors()
        if (state := self._lease.holder.state) and state.alone and state.writer == self._site.name:
            raise Unavailable("This site writes alone, and takes no deletes until a second place is back.")
        void = max((below for _, below in state.voids), default=0) if state and state.writer == self._site.name else 0
        if void:
            with asking_the_database():
                await self._site.stores.rows[0].set_bookmark(DELETED_SINCE.format(void), "yes")

    async def expect_seen(self, truncated: str) -> None:
        """Of a transaction that has truncated tables under a snapshot. See sql/truncating.sql."""
        with asking_the_database():
            tables = self._site.stores.tables()
            name = tables and await tables.call("first_outdated", truncated, timeout_s=_CONFIRM_S)
        if name:
            raise Unavailable(f"{name} had changed since the snapshot in which it was truncated. Run it again.")

    async def await_earlier(self, *, deletes: bool = False) -> None:
        """For a transaction whose writes matched no row. It has no intent to show that this site is still the writer.
        And another may have deleted its rows, and not be acknowledged yet.

        Returns once all that it can have seen could be acknowledged too.
        """

        async def ask() -> Version:
            await self._writer.admission.expect()
            return await self._amend(AwaitEarlier(self._site.name, deletes))

        with contextlib.suppress(Unreachable):
            if deleted := await persist(ask, _CONFIRM_S):
                if deleted != self._known_to_readers:
                    await self._lease.await_readers(deleted, _CONFIRM_S)
                    self._known_to_readers = deleted
                return
        await self._writer.admission.expect()
        raise Unavailable("The journal did not confirm the transactions that this one may have seen. Run it again.")

    async def announce(self, changed: dict[str, bool]) -> None:
        """The journal must know that these tables have changed before it holds anything that builds on that."""
        await self._floors()
        state = self._lease.holder.state
        if state and state.writer == self._site.name and state.adoptions.news(changed):
            try:
                await self._amend(NoteTables(self._site.name, changed=changed))
            except Unreachable as error:
                raise Unavailable("The journal did not confirm that a table has changed.") from error

    async def announce_numbers(self, moved: Numbers | None) -> None:
        """Of sequences that a transaction has moved, as by `setval`, and whose numbers none of its rows carries.

        None stands for all, after a routine that may have committed by itself.
        """
        await self._floors()
        state, tables = self._lease.holder.state, self._site.stores.tables()
        if state and state.writer == self._site.name and tables:
            with asking_the_database():
                numbers = await tables.present_numbers(moved)
            try:
                if numbers:
                    await self._amend(NoteTables(self._site.name, moved=numbers))
            except Unreachable as error:
                await self._writer.admission.expect()
                raise Unavailable("The journal did not confirm that a sequence has moved.") from error
        elif moved is None:
            await self._writer.admission.expect()

    async def begin_sequel(self, name: str) -> None:
        """Asks a planned switch to wait for the writes that follow the next commit. Raises if it is too late."""
        site, state = self._site, self._lease.holder.state
        with contextlib.suppress(Unreachable):
            if state and state.writer == site.name and not await site.network.call(state.scribe, BeginSequel(name), 1):
                raise WrongSite(site.peer_name, site.config.places[site.peer_name].url)
        if name not in self._sequels:
            self._sequels[name] = site.tasks.spawn(self._keep_sequel(name))

    async def _keep_sequel(self, name: str) -> None:
        while True:
            await asyncio.sleep(_SEQUEL_BEAT_S)
            self._tell_scribes(KeepSequel(name))

    async def end_sequel(self, name: str) -> None:
        if keeping := self._sequels.pop(name, None):
            keeping.cancel()
        self._tell_scribes(EndSequel(name))

    def _tell_scribes(self, call: KeepSequel | EndSequel) -> None:
        """The spares too, since one may take over."""
        for scribe in self._site.config.places[self._site.name].scribes:
            self._site.tasks.spawn(self._site.network.call(scribe, call, 1))

    async def intend_copies(self, intents: list[Intent]) -> tuple[Version, Floors]:
        """For rows that `adopt` copies as they stand. Each is a write of its own. Returns the first version."""
        await self._floors()
        return (await self._writer.admission.admit(intents))[0], self._writer.floors()

    async def intend(self, tries: Tries, intent: Intent, sealed: bytes, place: Placement | None) -> Floors:
        """Returns once its values are safe, and the `place` of a small one. `tries` then has its version, if any."""
        admitting = self._site.tasks.spawn(self._intend(tries, intent, sealed, place))
        try:
            refusal = await asyncio.shield(admitting)
        except asyncio.CancelledError:  # Nobody will be told the version, so it can never commit.
            admitting.add_done_callback(lambda _: self._site.tasks.spawn(self.abandon(tries.version)))
            raise
        if refusal:
            raise refusal
        return self._writer.floors()

    async def _intend(self, tries: Tries, intent: Intent, sealed: bytes, place: Placement | None) -> Refused | None:
        """The guard's own task, which outlives a cancelled caller. A refusal is its result, and not its failure."""
        tries.since = tries.since or self._lease.holder.safe
        try:
            await self._admit(tries, intent, partial(Carry, sealed=sealed if place else b"", placement=place), place)
            if tries.version and not place:
                await self._send_pieces(tries.version, sealed)
        except Refused as refusal:
            return refusal
        return None

    async def _admit(self, tries: Tries, intent: Intent, call: Callable[..., Carry], place: Placement | None) -> None:
        deadline = clock.now() + _RESEND_S
        while True:
            try:
                tries.version = next(iter(await self._writer.admission.admit([intent], call)), 0)
            except OutcomeUnknown as error:
                # A second intent of one transaction has the same values, so a failover may apply both.
                tries.note(place, heard=False)
                if clock.now() > deadline:
                    raise Unavailable("The journal did not confirm the transaction.") from error
                await asyncio.sleep(_AGAIN_S)
            else:
                return tries.note(place if tries.version else None, heard=True)

    async def _send_pieces(self, version: Version, sealed: bytes) -> None:
        with contextlib.ExitStack() as at_work:
            at_work.enter_context(self._writer.admission.storing(version, MAX_BYTES))
            for index, start in enumerate(range(0, len(sealed), PIECE_BYTES)):
                if not await self._extend(Extend(self._site.name, version, index, sealed[start : start + PIECE_BYTES])):
                    await self.abandon(version)
                    await self.refuse()
            self._at_work[version] = at_work.pop_all()

    async def place(self, tries: Tries, placement: Placement) -> Placement | None:
        """For a large one. Returns the placement once that is safe."""
        placed = False
        try:
            placed = await self._extend(Extend(self._site.name, tries.version, placement=placement))
        finally:
            tries.note(placement, heard=placed)
            self._fall_silent(tries.version)
        return placement if placed else None

    def _fall_silent(self, version: Version) -> None:
        if at_work := self._at_work.pop(version, None):
            at_work.close()

    async def _extend(self, call: Extend) -> bool:
        with contextlib.suppress(Unreachable):
            return bool(await self._amend(call))
        return False

    async def _amend(self, call: Amend) -> Version:
        return await self._site.journal.amend(call, lambda: self._lease.holder.state)

    async def abandon(self, version: Version) -> None:
        if version:
            self._fall_silent(version)
            self._writer.admission.settle(version, Fate.REFUSED)

    async def pause(self, tries: Tries) -> None:
        """Between two tries. It raises unless this site takes writes."""
        version, tries.version = tries.version, 0
        await self.abandon(version)
        await self._writer.admission.expect()
        if not version:
            await asyncio.sleep(_AGAIN_S)

    async def expect_withdrawn(self, tries: Tries, cause: Exception) -> None:
        """Before the client is told of an error, which it will take to mean that nothing has changed."""
        if not await withdraw(self._site, self._lease, tries):
            raise OutcomeUnknown("The transaction was rolled back, but a failover may still apply it.") from cause

    async def lose_track(self, version: Version) -> None:
        """Its COMMIT got no answer, so the scribe is to ask the database."""
        self._writer.admission.settle(version, Fate.UNKNOWN)

    async def refuse(self) -> None:
        """Later transactions fail at once for as long as rows are lacking. Their locks would keep those rows out."""
        await self._writer.admission.expect()
        self._refused = True
        raise Unavailable(_NO_WRITES)

    async def conclude(self, version: Version, *, deletes: bool, is_partial: bool) -> None:
        """After its commit. Only one that `deletes` or `is_partial` waits for its outcome to be safe."""
        try:
            async with asyncio.timeout(_CONFIRM_S):
                if deletes:
                    return await self._conclude_delete(version)
                if is_partial:
                    await self._safe_outcome(version)
                else:
                    self._writer.admission.settle(version, Fate.COMMITTED)
                return self._lease.note_acknowledged(version)
        except (Unreachable, TimeoutError) as error:
            raise OutcomeUnknown(_UNCONFIRMED) from error

    async def _conclude_delete(self, version: Version) -> None:
        """The readers hear of its outcome while that is being made safe."""

        async def tell_readers() -> Version:
            told = 0
            with contextlib.suppress(Unreachable):
                told = await self._amend(Conclude(self._site.name, version, safe=False))
            if told:
                await self._writer.acknowledge_delete(told, _CONFIRM_S)
            return told

        entry, told = await together([self._safe_outcome(version), tell_readers()])
        if epoch_of(entry) != epoch_of(told):  # A later scribe may have recorded it anew.
            await self._writer.acknowledge_delete(entry, _CONFIRM_S)

    async def _safe_outcome(self, version: Version) -> Version:
        """A safe entry by which the journal says that it committed."""
        entry = 0
        with contextlib.suppress(Unreachable):
            entry = await self._amend(Conclude(self._site.name, version, safe=True))
        if not (entry := entry or await persist(partial(self._committed_in, version), _CONFIRM_S)):
            raise OutcomeUnknown("The transaction was committed here, but a failover or a restore has left it out.")
        return entry

    async def _committed_in(self, version: Version) -> Version:
        """The safe entry that says so, or 0 if it has another fate."""
        while not (found := await self._site.journal.outcomes([version])):
            pass
        fate, entry = found[version]
        return entry if fate == Fate.COMMITTED else 0
