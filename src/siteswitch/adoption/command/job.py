"""What the steps of `siteswitch adopt` share. It runs in the command's own process, as the writing site."""

from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import AsyncExitStack, asynccontextmanager
from dataclasses import dataclass, field
from functools import partial
from itertools import permutations
from typing import Any, TypeVar

from siteswitch.adoption.following.adoptions import announce, await_rows, follow_releases
from siteswitch.adoption.tables.database import Tables
from siteswitch.guard.errors import InvalidRequest, OutcomeUnknown, Unavailable
from siteswitch.guard.write.writes import Writer
from siteswitch.network.calls import Unreachable
from siteswitch.operations.peer import await_marks
from siteswitch.protocol.journal import Lane
from siteswitch.protocol.keys import Key
from siteswitch.protocol.versions import Version
from siteswitch.runtime import clock
from siteswitch.runtime.retry import persist
from siteswitch.site import Site
from siteswitch.site.snapshot import Snapshot
from siteswitch.stores.base import NotSent, StoreError

T = TypeVar("T")

_RETRY_S = 60.0
LOCK_S = 3600.0
"""For a call that waits for a table's lock, or works through the whole table."""


class Refusal(Exception):
    """A check has failed. Its arguments are the problems, each with its fix."""


@dataclass
class Job:
    site: Site
    writer: Writer
    tell: Callable[[str], None]
    tables: dict[str, dict[str, int]] = field(default_factory=dict)
    buckets: dict[str, dict[str, Any]] = field(default_factory=dict)
    bypasses: list[dict[str, Any]] = field(default_factory=list)
    problems: list[str] = field(default_factory=list)
    """What it could not put right."""
    changes: list[str] = field(default_factory=list)
    """A sentence for each change that it has begun, added beforehand. A run that has any does not end `refused`."""
    _told_at: float = 0

    def at(self, site: str, key: Key | None = None) -> Tables:
        if tables := self.site.stores_of(site).tables(key):
            return tables
        raise Refusal("Only PostgreSQL's adapter can adopt tables and buckets.")

    @property
    def here(self) -> Tables:
        return self.at(self.site.name)

    @property
    def there(self) -> Tables:
        return self.at(self.site.peer_name)

    @property
    def sites(self) -> dict[str, Tables]:
        """The standby first. One that has been given up on is left out."""
        gone = self.site.journal.state.sites[self.site.peer_name].standing == "abandoned"
        return {name: self.at(name) for name in (self.site.peer_name, self.site.name)[gone:]}

    @asynccontextmanager
    async def turn(self) -> AsyncIterator[None]:
        """Keeps out an auditor that is bringing a restored database's adoptions up to date."""
        async with AsyncExitStack() as turns:

            async def take(tables: Tables) -> None:
                await turns.enter_async_context(tables.turn(alone=False))

            for tables in self.sites.values():
                await patiently(partial(take, tables))
            yield

    def progress(self, text: str) -> None:
        if clock.now() > self._told_at + 2:
            self._told_at = clock.now()
            self.tell(text)

    async def await_standby(self) -> None:
        """Until it has verified every write so far."""
        await self.site.journal.survey()
        await await_marks(self.site, self.site.journal.tip.last, _RETRY_S)

    async def await_readers(self) -> None:
        """Until every guard has heard what the journal says now, or has lost its lease."""
        journal = self.site.journal
        await journal.survey()
        await journal.await_cleared(journal.tip.last, journal.state.voters, _RETRY_S)

    async def await_writer(self) -> Version:
        """Until its own database is seen to hold every write so far. Returns the version that it waited for."""
        await self.site.journal.survey()
        version = self.site.journal.tip.last
        if tables := self.site.stores.tables():
            await await_rows(self.site, tables, version, _RETRY_S)
        return version

    async def await_whole(self) -> None:
        """What a database lacks while it is being refilled would be taken for deleted, or be lost with the adoption."""
        try:
            await self.await_writer()
        except StoreError as error:
            raise Refusal(f"{self.site.name}'s database is not whole yet: {error}. See `status`.") from error

    async def while_whole(self, work: Callable[[], Awaitable[T]]) -> T:
        """For a walk over the writer's heads. It is repeated if a database may have gone backwards beneath it."""
        while True:
            snapshot = await Snapshot.take(partial(patiently, rows.record) for rows in self.site.stores.rows)
            problems = len(self.problems)
            await self.await_writer()
            result = await work()
            if await snapshot.holds():
                return result
            del self.problems[problems:]
            self.tell(f"{self.site.name}'s database has restarted, so the files are compared again")

    async def behind(self) -> Tables | None:
        """The database that was restored to before an adoption or a removal that the other has, if any."""
        generations = {tables: await patiently(tables.generation) for tables in self.sites.values()}
        return next((tables for tables, held in generations.items() if held < max(generations.values())), None)

    async def follow_releases(self) -> None:
        if behind := await self.behind():
            await self.await_standby()
            await patiently(partial(follow_releases, behind, self.there if behind is self.here else self.here))

    async def share_numbers(self) -> None:
        for own, other in permutations(self.sites.values(), 2):
            await patiently(partial(own.take_numbers, other))

    async def publish(self, *, raised: bool) -> None:
        """Tells the journal how the tables stand, once both databases do. `raised` begins a generation of adoptions."""
        journal = self.site.journal
        await journal.survey()
        held = [await patiently(tables.generation) for tables in self.sites.values()]
        generation = max(journal.state.adoptions.generation, *held, journal.tip.last * raised)
        for tables in self.sites.values():
            await patiently(partial(tables.set_generation, generation))
        await patiently(partial(announce, self.site, self.here))

    async def pace(self, lane: Lane, sent: Version) -> None:
        """Keeps a copy from running far ahead of the standby."""
        await await_marks(self.site, sent, _RETRY_S, (lane,))


async def patiently(work: Callable[[], Awaitable[T]]) -> T:
    """Every step is safe to repeat. Those that need a table's lock give way to the application, and fail."""

    async def attempt() -> T:
        try:
            return await work()
        except (Unavailable, OutcomeUnknown) as error:
            raise Unreachable(str(error)) from error
        except NotSent as error:
            # Class 42 is a mistake in a statement or a missing right, and 22 is bad data. Neither passes with time.
            if getattr(error.__cause__, "sqlstate", "")[:2] in ("42", "22"):
                raise InvalidRequest(str(error)) from error
            raise

    return await persist(attempt, _RETRY_S)
