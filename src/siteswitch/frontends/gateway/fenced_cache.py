"""The application's cache, which it can enter only once a gateway has emptied it in that run of the server.

The application logs in as a user that the gateway makes. A server keeps such a user in memory alone, so one that has
restarted from a snapshot, or a replica that has taken over, refuses the application before anyone has noticed.
If somebody saves the server's users to its file, the gateway saves them again with that one off.
"""

import hashlib
import logging
import re
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager
from typing import Any

from redis.asyncio import Redis
from redis.exceptions import ResponseError

from siteswitch.config import ConfigError
from siteswitch.config.cache_urls import UNCLEAR, names_one_database

log = logging.getLogger(__name__)

MARKER = "siteswitch:era"
"""It names the run of the server and the era in which the cache was last emptied."""
_KEYS = [MARKER, "siteswitch:no cluster"]
"""They are in two slots, so a cluster refuses each script. `FLUSHDB` would empty only one of its nodes."""
_EMPTY_ONCE = """
    local marker = string.match(redis.call('INFO', 'server'), 'run_id:(%x+)') .. ' ' .. ARGV[1]
    if redis.call('GET', KEYS[1]) == marker then return 0 end
    redis.call('FLUSHDB', 'ASYNC')
    redis.call('SET', KEYS[1], marker)
    return 1"""
_EMPTY_AGAIN = """
    local marker = redis.call('GET', KEYS[1])
    if marker then
        redis.call('FLUSHDB', 'ASYNC')
        redis.call('SET', KEYS[1], marker)
    end"""
_MAY_EMPTY = """
    redis.call('INFO', 'server')
    redis.call('GET', KEYS[1])
    for _, command in ipairs({{'FLUSHDB', 'NO-SUCH-OPTION'}, {'SET', KEYS[1], '', 'NO-SUCH-OPTION'}}) do
        local refusal = redis.pcall(unpack(command))
        if refusal.err and not string.find(refusal.err, 'syntax error') then return refusal end
    end"""
"""A server looks at a command's options only once it has allowed the command."""
_RIGHTS = "~*", "&*", "+@all", "-@admin"
_USER, _SAVES_SEEN = "siteswitch-db", "siteswitch-saves"
"""The second is never on. Its key pattern counts the saves, for the gateways of every database of the server."""
_SAVES = re.compile(r"cmdstat_(config\|rewrite|acl\|save):calls=(\d+).*failed_calls=(\d+)")
_ANSWER_S = 2.0
_GATEWAY = "siteswitch-gateway"
_NO_DATA = {"NULL", "auth", "hello", "client", "ping", "info", "config", "latency", "slowlog"}
"""A new connection is in database 0, and so is a monitor's."""
_Call = Callable[..., Awaitable[Any]]


async def _save_users_off(call: _Call) -> None:
    """It repeats only a command that somebody has run. Within one transaction, so that no login is refused."""
    counted = _SAVES.findall((await call("INFO", "commandstats")).decode())
    saves = {tuple(command.split("|")): int(calls) - int(failed) for command, calls, failed in counted}
    if not (count := sum(saves.values())):
        return
    [run] = re.findall(r"run_id:(\w+)", (await call("INFO", "server")).decode())
    users = {name: rules for _, name, *rules in (line.decode().split() for line in await call("ACL", "LIST"))}
    if f"~{run}:{count}" in users.get(_SAVES_SEEN, ()):
        return
    fenced = [name for name, rules in users.items() if name.startswith(_USER) and "on" in rules]
    again = [command for command, calls in saves.items() if calls]
    steps = [*(("ACL", "SETUSER", name, "off") for name in fenced), *again]
    steps += [("ACL", "SETUSER", name, "on") for name in fenced]
    await call("MULTI")
    try:
        for step in (*steps, ("ACL", "SETUSER", _SAVES_SEEN, "reset", f"~{run}:{count + len(again)}")):
            await call(*step)
    except ResponseError:
        await call("DISCARD")
        raise
    for result in await call("EXEC"):
        if isinstance(result, ResponseError):
            raise result


class FencedCache:
    def __init__(self, site: str, url: str) -> None:
        if not names_one_database(url):
            raise ConfigError(UNCLEAR.format(site))
        limits: dict[str, Any] = {"socket_timeout": _ANSWER_S, "socket_connect_timeout": _ANSWER_S}
        try:
            self._redis: Redis = Redis.from_url(url, client_name=_GATEWAY, **limits)
            self._redis.connection_pool.make_connection()  # type: ignore[no-untyped-call]
        except (ValueError, TypeError):  # The error could quote the password.
            raise ConfigError(UNCLEAR.format(site)) from None
        given = self._redis.connection_pool.connection_kwargs
        self.address, self.database = f"{given.get('host')}:{given.get('port', 6379)}", int(given.get("db", 0))
        self.user = f"{_USER}{self.database}"
        password = given.get("password")
        self._login = f"#{hashlib.sha256(password.encode()).hexdigest()}" if password else "nopass"
        self._refusal = ""

    async def empty_once(self, era: str) -> None:
        """The marker spares it from being emptied again by each of the site's gateways, and at each of their starts."""
        async with self._one_run() as call:
            if await call("EVAL", _EMPTY_ONCE, len(_KEYS), *_KEYS, era):
                log.info("emptied the application's cache")
            try:
                await call("ACL", "SETUSER", self.user, "on", "resetpass", self._login, *_RIGHTS)
            except ResponseError as refusal:
                self._refusal = f"the gateway may not make the user {self.user}: {refusal}"
                return
            try:
                await _save_users_off(call)
                self._refusal = ""
            except ResponseError as refusal:
                self._refusal = f"the server's file may have the user {self.user} on: {refusal}"

    async def empty_again(self) -> None:
        """In the era in which it was last emptied."""
        await self._redis.register_script(_EMPTY_AGAIN)(_KEYS)

    async def try_emptying(self) -> None:
        await self._redis.register_script(_MAY_EMPTY)(_KEYS)

    async def breach(self) -> str:
        """Why a client could read what the server has loaded from an old snapshot, if one could."""
        if self._refusal:
            return self._refusal
        for client in await self._redis.client_list("normal"):
            is_using = int(client["db"]) == self.database and client["cmd"].partition("|")[0] not in _NO_DATA
            if is_using and client["name"] != _GATEWAY and client["user"] != self.user:
                return f"{client['addr'].rpartition(':')[0]} uses it as the user {client['user']}"
        return ""

    async def close(self) -> None:
        await self._redis.aclose()

    @asynccontextmanager
    async def _one_run(self) -> AsyncIterator[_Call]:
        """Calls on one connection that is never opened again, so that no restart can come between them unseen."""

        async with self._redis.client() as client:
            connection = client.connection
            assert connection

            async def call(*words: object) -> Any:
                await connection.send_command(*words, check_health=False)
                return await connection.read_response()

            yield call
