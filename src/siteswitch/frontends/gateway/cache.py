"""Empties the application's cache whenever what it was filled from may have changed behind its back."""

import asyncio
import logging
import secrets
from contextlib import suppress

from redis.asyncio import Redis
from redis.exceptions import AuthenticationError, RedisError, ResponseError

from siteswitch.adoption.connections.views import View
from siteswitch.config import ConfigError
from siteswitch.config.cache_urls import UNCLEAR, names_one_database
from siteswitch.guard import Guard, Unavailable
from siteswitch.runtime.retry import repeat
from siteswitch.site import Site
from siteswitch.stores.base import StoreError

log = logging.getLogger(__name__)

MARKER = "siteswitch:era"
_KEYS = [MARKER, "siteswitch:no cluster"]
"""They are in two slots, so a cluster refuses both scripts. `FLUSHDB` would empty only one of its nodes."""
_EMPTY_ONCE = """
    if redis.call('GET', KEYS[1]) == ARGV[1] then return 0 end
    redis.call('FLUSHDB', 'ASYNC')
    redis.call('SET', KEYS[1], ARGV[1])
    return 1"""
_MAY_EMPTY = """
    redis.call('GET', KEYS[1])
    for _, command in ipairs({{'FLUSHDB', 'NO-SUCH-OPTION'}, {'SET', KEYS[1], '', 'NO-SUCH-OPTION'}}) do
        local refusal = redis.pcall(unpack(command))
        if refusal.err and not string.find(refusal.err, 'syntax error') then return refusal end
    end"""
"""A server looks at a command's options only once it has allowed the command."""
_ANSWER_S = 2.0
_PROBE_S = 0.25
_WATCH_S = 0.5


class CacheEmptyingGuard(Guard):
    """Its read check passes only once the cache has been emptied in the era that the check has found."""

    def __init__(self, site: Site, url: str) -> None:
        self._cache, self._emptied_in = _open(site, url), ""
        super().__init__(site, secrets.token_hex(8))
        site.tasks.spawn(repeat("watching the application's cache", self._watch, _WATCH_S))
        self.health.need("application's cache", "FLUSHDB", self._try_cache)

    def may_read(self) -> bool:
        return self._viewer.is_current() and self._viewer.era == self._emptied_in

    async def expect_read(self, connection: object = None) -> View:
        view = await super().expect_read(connection)
        while self._viewer.era != self._emptied_in:
            try:
                await self._empty_once()
            except RedisError as error:
                raise Unavailable(f"The application's cache must be emptied first, and that failed: {error}") from error
        return view

    async def expect_no_old_entries(self) -> None:
        """For a probe, since a request that the cache answers never comes to the gateway. A cache that comes back from
        an old snapshot has an old marker, and one that does not answer gives out nothing."""
        await self.expect_read()
        with suppress(RedisError, TimeoutError):
            await asyncio.wait_for(self._empty_once(), _PROBE_S)
        await self.expect_read()

    async def stop_reading(self) -> None:
        await super().stop_reading()
        await self._cache.aclose()

    async def _empty_once(self) -> None:
        """The marker spares it from being emptied again by each of the site's gateways, and at each of their starts."""
        try:
            if await self._cache.register_script(_EMPTY_ONCE)(_KEYS, [era := self._viewer.era]):
                log.info("emptied the application's cache")
        except (ResponseError, AuthenticationError) as refusal:
            if not str(refusal).startswith("BUSY "):  # It answers others, and nothing shows which era it holds.
                self._emptied_in = ""
            raise
        self._emptied_in = era

    async def _watch(self) -> None:
        """Also for a cache that comes back from an old snapshot, and so with an old marker."""
        with suppress(Unavailable, RedisError):
            await self.expect_read()
            await self._empty_once()

    async def _try_cache(self) -> None:
        try:
            await self._cache.register_script(_MAY_EMPTY)(_KEYS)
        except RedisError as error:
            raise StoreError(str(error)) from error


def _open(site: Site, url: str) -> Redis:
    if not names_one_database(url):
        raise ConfigError(UNCLEAR.format(site.name))
    try:
        cache: Redis = Redis.from_url(url, socket_timeout=_ANSWER_S, socket_connect_timeout=_ANSWER_S)
        cache.connection_pool.make_connection()  # type: ignore[no-untyped-call]
    except (ValueError, TypeError):  # The error could quote the password.
        raise ConfigError(UNCLEAR.format(site.name)) from None
    given, own = cache.connection_pool.connection_kwargs, site.config.places[site.name].cache
    if own and f"{given.get('host')}:{given.get('port', 6379)}" in own.nodes and given.get("db", 0) == own.database:
        raise ConfigError(f"`gateway.caches.{site.name}` is the harness's own cache. Give it another database.")
    return cache
