"""Runs a migration tool at each site in turn, through a gateway that lasts only as long as the tool."""

import asyncio
import hashlib
import os
import secrets
import socket
import sys
from collections.abc import AsyncIterator, Callable, Sequence
from contextlib import aclosing, asynccontextmanager

from siteswitch.adoption.tables.database import Tables
from siteswitch.config import Config, ConfigError
from siteswitch.frontends.gateway.connection import End
from siteswitch.frontends.gateway.guarded import Guarded
from siteswitch.frontends.gateway.listener import Listener
from siteswitch.frontends.gateway.migrations import Drafting
from siteswitch.guard import Guard
from siteswitch.guard.errors import GuardError
from siteswitch.site.wiring import open_site

_HOST = "127.0.0.1"
_LEASE_S = 10.0
_AGAIN = "Mend the cause, and run the same command again."


class Stopped(Exception):
    """The migration has begun and not ended. The message says where it stands."""


class _Way:
    """One site's gateway."""

    def __init__(self, name: str, guard: Guard, tables: Tables, host: type[Guarded], listening: socket.socket) -> None:
        self.name, self.guard, self.tables = name, guard, tables
        self._port, self._connections = listening.getsockname()[1], 0

        def connect(listener: Listener, end: End) -> Guarded:
            self._connections += 1
            return host(guard, tables.database, listener, end)

        self._listener = Listener(listening, None, connect)

    async def aclose(self) -> None:
        await self._listener.close()

    async def run(self, command: Sequence[str], so_far: str) -> None:
        words = [word.replace("{host}", _HOST).replace("{port}", str(self._port)) for word in command]
        environment = {name: value for name, value in os.environ.items() if name != "PGHOSTADDR"}
        environment |= {"PGHOST": _HOST, "PGPORT": str(self._port), "PGSSLMODE": "disable"}
        try:
            tool = await asyncio.create_subprocess_exec(*words, env=environment, stdout=sys.stderr)
        except OSError as error:
            raise Stopped(f"The tool did not start at {self.name}: {error.strerror}. {so_far} {_AGAIN}") from error
        try:
            code = await tool.wait()
        finally:
            if tool.returncode is None:
                tool.terminate()
                await tool.wait()
        if not self._connections:
            raise Stopped(
                f"The tool ended with {code}, and never connected to {self.name}. If it has used another address, "
                "see what it changed there. Make it connect to $PGHOST and $PGPORT, or give it {host} and {port}."
            )
        if code:
            raise Stopped(f"The tool ended with {code} at {self.name}. {so_far} {_AGAIN}")


@asynccontextmanager
async def _way_into(config: Config, name: str, host: type[Guarded]) -> AsyncIterator[_Way]:
    async with open_site(config, name) as site:
        if len(config.places[name].rows) != 1 or not isinstance(tables := site.stores.tables(), Tables):
            raise ConfigError("`rows` must name the application's PostgreSQL database, as one shard.")
        guard = Guard(site, secrets.token_hex(8))
        try:
            await guard.wait_readable(_LEASE_S if host is Guarded else 0)
            with socket.create_server((_HOST, 0)) as listening:
                async with aclosing(_Way(name, guard, tables, host, listening)) as way:
                    yield way
        finally:
            await guard.stop_reading()


async def at_both_sites(
    config: Config, standby: str, writer: str, command: Sequence[str], tell: Callable[[str], None]
) -> None:
    """The writer must not change a table before the standby has, so it is left alone unless that run has succeeded.

    Once it has, it is not repeated. The writer's run may have replaced the drafts of the tool's own record by then, and
    the tool would take the standby for less far than it is.
    """
    digest = hashlib.sha256(repr(list(command)).encode()).hexdigest()  # Its words may hold a password.
    async with _way_into(config, writer, Guarded) as second, _way_into(config, standby, Drafting) as first:
        await second.guard.expect_write()
        if await first.tables.half_migrated() == digest:
            tell(f"It has already run at {standby}, the standby.")
        else:
            tell(f"Running it at {standby}, the standby.")
            await first.run(command, f"It has not run at {writer}. A switch is refused while {standby} has its drafts.")
            await first.tables.note_half_migrated(digest)
        try:
            await second.guard.expect_write()
        except GuardError as error:
            raise Stopped(f"The tool has run at {standby}, but {writer} takes no writes now: {error}") from error
        tell(f"Running it at {writer}, the writer.")
        await second.run(command, f"It has run at {standby}, so a switch is refused until this has ended.")
        await first.tables.note_half_migrated("")
