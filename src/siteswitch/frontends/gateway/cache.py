"""Empties the application's cache whenever what it was filled from may have changed behind its back.

That is after a move, a restore or a repair. At the standby it is all the time, since nothing evicts there.
"""

import asyncio
import secrets
from contextlib import suppress

from redis.exceptions import AuthenticationError, RedisError, ResponseError

from siteswitch.adoption.connections.views import View
from siteswitch.config import ConfigError
from siteswitch.frontends.gateway.fenced_cache import FencedCache
from siteswitch.guard import Guard, Unavailable
from siteswitch.protocol.cases import Problem
from siteswitch.runtime.retry import repeat
from siteswitch.site import Site
from siteswitch.site.trials import attempt
from siteswitch.stores.base import StoreError

_PROBE_S = 0.25
_WATCH_S = 0.5
_AGAIN_S = 0.005


class CacheEmptyingGuard(Guard):
    """Its read check passes only once the cache has been emptied in the era that the check has found."""

    def __init__(self, site: Site, url: str) -> None:
        self._cache, self._emptied_in = FencedCache(site.name, url), ""
        own = site.config.places[site.name].cache
        if own and self._cache.address in own.nodes and self._cache.database == own.database:
            raise ConfigError(f"`gateway.caches.{site.name}` is the harness's own cache. Give it another database.")
        self._where = f"{site.name} application's cache"
        super().__init__(site, secrets.token_hex(8))
        site.tasks.spawn(repeat("watching the application's cache", self._watch, _WATCH_S))
        site.tasks.spawn(repeat("keeping the standby's cache empty", self._keep_empty, _AGAIN_S))
        self.health.need(self._cache_problems)

    def may_read(self) -> bool:
        return self._viewer.is_current() and self._viewer.era == self._emptied_in

    async def view(self) -> View:
        view = await super().view()
        while self._viewer.era != self._emptied_in:
            try:
                await self._empty_once()
            except RedisError as error:
                raise Unavailable(f"The application's cache must be emptied first, and that failed: {error}") from error
        return view

    async def expect_no_old_entries(self) -> None:
        """For a probe. No traffic may come before the cache has been emptied in this era. The look in between serves
        only clients that do not log in as the fenced user, and a cache that does not answer gives those nothing."""
        await self.view()
        with suppress(RedisError, TimeoutError):
            await asyncio.wait_for(self._empty_once(), _PROBE_S)
        await self.view()

    async def stop_reading(self) -> None:
        await super().stop_reading()
        await self._cache.close()

    async def _empty_once(self) -> None:
        try:
            await self._cache.empty_once(era := self._viewer.era)
        except (ResponseError, AuthenticationError) as refusal:
            if not str(refusal).startswith("BUSY "):  # It answers others, and nothing shows which era it holds.
                self._emptied_in = ""
            raise
        self._emptied_in = era

    async def _watch(self) -> None:
        """Lets the application back into a cache that has restarted."""
        with suppress(Unavailable, RedisError):
            await self.view()
            await self._empty_once()

    async def _keep_empty(self) -> None:
        """At each renewal of the lease, and so as soon as it hears of a delete. An application may run at the standby,
        and would stop if its cache refused it. Only a valid lease shows that this site has not become the writer."""
        lease, heard = self._lease, self._lease.heard
        if lease.valid and (state := lease.holder.state) and state.writer != self._site.name:
            with suppress(RedisError):  # `_cache_problems` names it.
                await self._cache.empty_again()
        await lease.changed.until(lambda: lease.heard != heard, _WATCH_S)

    async def _cache_problems(self) -> list[Problem]:
        if failed := await attempt(self._where, "FLUSHDB", self._try_cache()):
            return [Problem(each.where, each.problem, each.fix, "blocker") for each in failed]
        try:
            breach = await self._cache.breach()
        except RedisError as error:
            breach = f"its clients cannot be listed: {error}"
        problem = f"After a restart it could serve old entries, since {breach.rstrip('.')}."
        fix = f"Let the gateway run ACL SETUSER and CLIENT LIST, and log the application in as {self._cache.user}."
        return [Problem(self._where, problem, fix)] if breach else []

    async def _try_cache(self) -> None:
        try:
            await self._cache.try_emptying()
        except RedisError as error:
            raise StoreError(str(error)) from error
