"""Empties the application's cache whenever what it was filled from may have changed behind its back."""

import logging
import secrets
from contextlib import suppress

from redis.asyncio import Redis
from redis.exceptions import RedisError

from siteswitch.config import ConfigError
from siteswitch.guard import Guard, Unavailable
from siteswitch.guard.views import View
from siteswitch.runtime.retry import repeat
from siteswitch.site import Site

log = logging.getLogger(__name__)

MARKER = "siteswitch:era"
_EMPTY_ONCE = """
    if redis.call('GET', KEYS[1]) == ARGV[1] then return 0 end
    redis.call('FLUSHDB', 'ASYNC')
    redis.call('SET', KEYS[1], ARGV[1])
    return 1"""
_ANSWER_S = 2.0
_WATCH_S = 0.5


class CacheEmptyingGuard(Guard):
    """Its read check passes only once the cache has been emptied in the era that the check has found."""

    def __init__(self, site: Site, url: str) -> None:
        self._cache, self._emptied_in = _open(site, url), ""
        super().__init__(site, secrets.token_hex(8))
        site.tasks.spawn(repeat("watching the application's cache", self._watch, _WATCH_S))

    def may_read(self) -> bool:
        return self._viewer.is_current() and self._viewer.era == self._emptied_in

    async def expect_read(self) -> View:
        view = await super().expect_read()
        while self._viewer.era != self._emptied_in:
            try:
                await self._empty_once()
            except RedisError as error:
                raise Unavailable(f"The application's cache must be emptied first, and that failed: {error}") from error
        return view

    async def stop_reading(self) -> None:
        await super().stop_reading()
        await self._cache.aclose()

    async def _empty_once(self) -> None:
        """The marker spares it from being emptied again by each of the site's gateways, and at each of their starts."""
        if await self._cache.register_script(_EMPTY_ONCE)([MARKER], [era := self._viewer.era]):
            log.info("emptied the application's cache")
        self._emptied_in = era

    async def _watch(self) -> None:
        """Also for a cache that comes back from an old snapshot, and so with an old marker."""
        with suppress(Unavailable, RedisError):
            await self.expect_read()
            await self._empty_once()


def _open(site: Site, url: str) -> Redis:
    try:
        cache: Redis = Redis.from_url(url, socket_timeout=_ANSWER_S, socket_connect_timeout=_ANSWER_S)
    except ValueError:  # The error could quote the password.
        raise ConfigError(f"`gateway.caches.{site.name}` must be a URL such as redis://HOST:6379/1.") from None
    given, own = cache.connection_pool.connection_kwargs, site.config.places[site.name].cache
    if own and f"{given.get('host')}:{given.get('port', 6379)}" in own.nodes and given.get("db", 0) == own.database:
        raise ConfigError(f"`gateway.caches.{site.name}` is the harness's own cache. Give it another database.")
    return cache
