"""Carries a transaction of adopted tables through the journal, around its commit in the database.

Its rows are made safe while it holds their locks. Its outcome is made safe after the commit, with no lock held.
"""

import asyncio
import contextlib
import math
from collections.abc import Awaitable, Callable, Sequence
from functools import partial
from typing import Any, Protocol

from siteswitch.adoption.connections.proofs import Proofs
from siteswitch.adoption.connections.seen import Seen
from siteswitch.guard.errors import OutcomeUnknown, Refused, Unavailable, WrongSite, asking_the_database
from siteswitch.guard.write.writes import FENCED_S, Writer
from siteswitch.network.calls import Unreachable
from siteswitch.protocol.adoptions import Numbers
from siteswitch.protocol.journal import Fate, Intent
from siteswitch.protocol.messages.scribes import Amend, AwaitEarlier, Carry, Conclude, Extend, NoteTables
from siteswitch.protocol.messages.sequels import BeginSequel, EndSequel, KeepSequel
from siteswitch.protocol.transactions import DELETED_SINCE, MAX_BYTES, intent_for
from siteswitch.protocol.versions import Version
from siteswitch.runtime import clock, sealing
from siteswitch.runtime.retry import persist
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
_KEY_KEPT_S = 1.0
_SEQUEL_BEAT_S = 1.0
_NO_WRITES = "This site's database takes no writes just now."


class Pending(Protocol):
    """The database's side of a transaction that is ready to commit. Its rows get the versions from `first` on."""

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
    first: Version = 0
    try:
        key = await on_loop(Transactions.prepare)
        intent = intent_for([(kind, name, not data) for kind, name, data in rows], sealing.seal_actor(key, actor))
        size, retry_until = sum(len(data) for _, _, data in rows), None
        seal = partial(sealing.seal, key, intent.names, [data for _, _, data in rows])
        sealed = seal() if size <= _SMALL_BYTES else await on_loop(lambda _: asyncio.to_thread(seal))
        small = len(rows) <= SMALL_ROWS and size <= _SMALL_BYTES and len(sealed) <= PIECE_BYTES
        while True:
            first, floors = await on_loop(partial(Transactions.intend, intent=intent, sealed=sealed, small=small))
            placed = small or (await pending.add(first) and await on_loop(partial(Transactions.place, version=first)))
            if placed and await pending.seal(first, floors, added=not small):
                break
            retry_until = retry_until or clock.now() + FENCED_S
            if not small or clock.now() > retry_until:
                await on_loop(Transactions.refuse)
            await on_loop(partial(Transactions.abandon, version=first))
    except BaseException:
        undone = False
        try:
            undone = await pending.roll_back()
        finally:  # The rollback may be cancelled too. Neither step suspends, so no further cancel can stop it.
            if first:
                await on_loop(partial(Transactions.abandon if undone else Transactions.fall_silent, version=first))
        raise
    await pending.commit()
    try:
        await on_loop(partial(Transactions.conclude, version=first, deletes=deletes or intent.deleted))
    except Refused as error:
        raise OutcomeUnknown("The transaction was committed, but a failover may still lose it.") from error
    return int(first) + len(rows) - 1


class Transactions:
    """The journal's side. A refusal need not be safe before it is told, since nothing applies an undecided one."""

    def __init__(self, site: Site, writer: Writer) -> None:
        self._site, self._writer, self._lease = site, writer, writer.lease
        self._refused = False
        self._at_work: dict[Version, contextlib.ExitStack] = {}
        """The scribe hears that these large ones live, until they take their places."""
        self._sequels: dict[str, asyncio.Task[None]] = {}
        """And that these live, until they end."""
        self._key, self._key_read_at = b"", -math.inf
        self._known_to_readers: Version = 0
        self._seen = Seen(site, self._lease)

    async def proofs(self, challenge: str) -> Proofs:
        proofs, tables = Proofs(challenge), self._site.stores.tables()
        with asking_the_database():
            if tables and await tables.call("expect_proofs", challenge, proofs.digests):
                return proofs
        await self._writer.admission.expect()
        raise Unavailable("The connection does not lead to this site's database.")

    async def prepare(self) -> bytes:
        """Returns the sealing key."""
        await self._floors()
        if self._refused:
            await self.expect_whole(gaps_too=True)
            self._refused = False
        deadline = clock.now() + 2 * FENCED_S
        while not self._key or clock.now() - self._key_read_at > _KEY_KEPT_S:
            with asking_the_database():
                self._key = sealing.agreed(await carrying(self._site.stores).sealing_keys())
            self._key_read_at = clock.now()
            if not self._key:
                await self._writer.admission.expect()
                if clock.now() > deadline:
                    raise Unavailable("This site's auditors have not made a key to seal transactions with yet.")
                await asyncio.sleep(0.1)
        return self._key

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

    async def expect_delete(self) -> None:
        """A transaction that has run a DELETE is refused, rather than committed, if it could not be acknowledged."""
        await self._floors()
        if (state := self._lease.holder.state) and state.alone and state.writer == self._site.name:
            raise Unavailable("This site writes alone, and takes no deletes until a second place is back.")
        void = max((below for _, below in state.voids), default=0) if state and state.writer == self._site.name else 0
        if void:
            with asking_the_database():
                await self._site.stores.rows[0].set_bookmark(DELETED_SINCE.format(void), "yes")

    async def await_earlier(self, *, deletes: bool = False) -> None:
        """For a transaction whose writes matched no row. Another may have done its work, and not be acknowledged yet.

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

    async def await_seen(self) -> None:
        """After a read, and before anybody is shown its result."""
        await self._seen.await_safe()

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

    async def intend(self, intent: Intent, sealed: bytes, *, small: bool) -> tuple[Version, Floors]:
        """Returns once its values are safe. A small one has taken its place."""
        admitting = self._site.tasks.spawn(self._intend(intent, sealed, small=small))
        try:
            answer = await asyncio.shield(admitting)
        except asyncio.CancelledError:
            admitting.add_done_callback(self._abandon_unheard)
            raise
        if isinstance(answer, Refused):
            raise answer
        return answer

    async def _intend(self, intent: Intent, sealed: bytes, *, small: bool) -> tuple[Version, Floors] | Refused:
        """The guard's own task, which outlives a cancelled caller. A refusal is its result, and not its failure."""
        try:
            return await self._make_safe(intent, sealed, small=small)
        except Refused as refusal:
            return refusal

    def _abandon_unheard(self, admitting: asyncio.Task[tuple[Version, Floors] | Refused]) -> None:
        """Nobody has been told this version, so it can never commit."""
        if not (admitting.cancelled() or admitting.exception() or isinstance(answer := admitting.result(), Refused)):
            self._site.tasks.spawn(self.abandon(answer[0]))

    async def _make_safe(self, intent: Intent, sealed: bytes, *, small: bool) -> tuple[Version, Floors]:
        try:
            [version] = await self._writer.admission.admit([intent], partial(Carry, sealed=sealed if small else None))
        except OutcomeUnknown as error:  # Unlike a lone delete, it can take effect only by committing.
            raise Unavailable("The journal did not confirm the transaction.") from error
        if not small:
            with contextlib.ExitStack() as at_work:
                at_work.enter_context(self._writer.admission.storing(version, MAX_BYTES))
                for index, start in enumerate(range(0, len(sealed), PIECE_BYTES)):
                    if not await self._extend(version, index, sealed[start : start + PIECE_BYTES]):
                        await self.abandon(version)
                        await self.refuse()
                self._at_work[version] = at_work.pop_all()
        return version, self._writer.floors()

    async def place(self, version: Version) -> bool:
        try:
            return await self._extend(version, 0, b"")
        finally:
            await self.fall_silent(version)

    async def fall_silent(self, version: Version) -> None:
        if at_work := self._at_work.pop(version, None):
            at_work.close()

    async def _extend(self, version: Version, index: int, sealed: bytes) -> bool:
        with contextlib.suppress(Unreachable):
            return bool(await self._amend(Extend(self._site.name, version, index, sealed, last=not sealed)))
        return False

    async def _amend(self, call: Amend) -> Version:
        return await self._site.journal.amend(call, lambda: self._lease.holder.state)

    async def abandon(self, version: Version) -> None:
        await self.fall_silent(version)
        self._writer.admission.settle(version, Fate.REFUSED)

    async def refuse(self) -> None:
        """Later transactions fail at once for as long as rows are lacking. Their locks would keep those rows out."""
        await self._writer.admission.expect()
        self._refused = True
        raise Unavailable(_NO_WRITES)

    async def conclude(self, version: Version, *, deletes: bool) -> None:
        """Return once the journal safely says that it committed, and every reader has heard of its deletes."""
        try:
            async with asyncio.timeout(_CONFIRM_S):
                entry = 0
                with contextlib.suppress(Unreachable):
                    entry = await self._amend(Conclude(self._site.name, version))
                if not (entry := entry or await persist(partial(self._committed_in, version), _CONFIRM_S)):
                    raise OutcomeUnknown("The transaction was committed here, but a failover has left it out.")
                if deletes:
                    await self._writer.acknowledge_delete(entry, _CONFIRM_S)
                else:
                    await self._lease.outlast_old_writer(entry)
        except (Unreachable, TimeoutError) as error:
            raise OutcomeUnknown("The transaction was committed, but a failover may still lose it.") from error

    async def _committed_in(self, version: Version) -> Version:
        """The safe entry that says so, or 0 if it has another fate."""
        while not (found := await self._site.journal.outcomes([version])):
            pass
        fate, entry = found[version]
        return entry if fate == Fate.COMMITTED else 0
