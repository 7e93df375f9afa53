"""Decides when a job may run, so that it never runs at both sites.

A runner holds a read lease, and its job is killed when that runs out. It confirms an entry that moves the writer only
once its job has ended. The new site's runner waits until the keepers have cleared that entry, as a delete does. By then
each of the old site's runners has either confirmed it or lost its lease. See `protocol/leases.py`.
"""

import asyncio
import logging
import math
import secrets
from collections.abc import Callable
from functools import partial
from typing import Protocol

from siteswitch.guard.lease import KeeperLink
from siteswitch.protocol.journal import JOBS
from siteswitch.protocol.leases import Holder
from siteswitch.protocol.levels import LEVEL
from siteswitch.protocol.messages.controllers import JobCheckIn
from siteswitch.protocol.messages.keepers import Renew
from siteswitch.protocol.versions import NEWER_THAN_ANY, Version
from siteswitch.runtime import clock
from siteswitch.runtime.retry import repeat
from siteswitch.runtime.tasks import Signal, Tasks
from siteswitch.site import Site

log = logging.getLogger(__name__)
_REST_S = 1.0
"""Before each start. It gives a kill at the end of a lease time to take effect, and slows a job that keeps failing."""
_CONTROLLER_S = 3.0
"""How long a controller's order to stop outlasts its silence."""
_ASK_S = 3.0
_GIVE_BACK_S = 0.5


class Job(Protocol):
    def allow_until(self, deadline: float) -> None:
        """It is killed at this time of `clock.now`, even if the runner is frozen or dead."""

    def terminate(self) -> None: ...

    async def wait(self) -> int:
        """Its exit code, once every one of its processes has ended."""


class Runner:
    def __init__(self, site: Site, name: str, launch: Callable[[], Job], grace_s: float) -> None:
        """A job that `launch` gives begins only when it is first allowed to."""
        self._site, self._name, self._launch, self._grace_s = site, name, launch, grace_s
        self._holder, self._holder_name = Holder(site.journal.roster, site.name), secrets.token_hex(8)
        self._changed, self._tasks = Signal(), Tasks()
        self._keepers = KeeperLink(site, self._holder_name, self._holder, lambda _: self._enforce(), self._confirmable)
        self._confirmed: Version = 0
        self._job: Job | None = None
        self._job_tenure: str | None = None
        self._job_mark: Version = 0
        """The journal's mark for `JOBS` as it began."""
        self._kill_at = self._leased_until = math.inf
        self._lapsed = self._failed = False
        self._told_to_stop: dict[str, float] = {}
        """Until when each controller's order holds."""
        self._started_at = 0.0
        self._stopped: tuple[str, float] | None = None
        """The tenure in which a switch ordered a stop, and when, until a job starts again."""
        self._leaving = False
        self._checking_in: dict[str, asyncio.Task[None]] = {}

    def start(self) -> None:
        self._keepers.start()
        self._tasks.spawn(repeat("running the job", self._run_once, 0))
        self._seek_controllers()
        self._site.on_reseating.append(self._seek_controllers)

    def _seek_controllers(self) -> None:
        """Those of both sites, of which one may be replaced."""
        names = [name for place in self._site.config.places.values() for name in place.controllers]
        for name in self._checking_in.keys() - names:
            self._checking_in.pop(name).cancel()
        for name in names:
            if name not in self._checking_in:
                check_in = partial(self._check_in, name)
                self._checking_in[name] = self._tasks.spawn(repeat(f"checking in with {name}", check_in, 0))

    async def leave(self) -> None:
        """Stops the job gracefully, and gives the lease back."""
        self._leaving = True
        self._enforce()
        await self._changed.until(lambda: not self._job, math.inf)
        self._tasks.cancel()
        self._keepers.stop()
        call = Renew(self._holder_name, self._site.name, self._holder.safe, NEWER_THAN_ANY)
        await self._site.journal.ask(call, _GIVE_BACK_S)

    @property
    def _tenure(self) -> str | None:
        """The operation that made this site the writer, if it is."""
        state = self._holder.state
        return state.operation if state and state.writer == self._site.name else None

    @property
    def _stopping(self) -> bool:
        return self._leaving or self._is_outdated or any(clock.now() < until for until in self._told_to_stop.values())

    @property
    def _is_outdated(self) -> bool:
        """The harness has deleted rows since the job began, which no part of the application has been told."""
        return bool(self._job) and self._holder.required.get(JOBS, 0) > self._job_mark

    def _may_start(self) -> bool:
        """An opening that is not yet safe may still give way to a later epoch of the old site's."""
        holder, state = self._holder, self._holder.state
        opened = state and self._tenure is not None and state.promoted and holder.safe >= state.opened
        return bool(opened) and clock.now() < holder.serves_until and not self._stopping

    def _confirmable(self) -> Version:
        if not self._job or self._tenure == self._job_tenure:
            self._confirmed = self._holder.seen
        return self._confirmed

    def _enforce(self) -> None:
        if job := self._job:
            if self._stopping and self._kill_at == math.inf:
                log.info("asking the job to stop within %g s", self._grace_s)
                self._kill_at = clock.now() + self._grace_s
                job.terminate()
            elif not self._stopping and self._kill_at < math.inf:
                # The switch has aborted. A website that is winding down serves nobody, and keeps its successor out.
                self._kill_at = min(self._kill_at, clock.now())
            self._lapsed |= clock.now() > self._leased_until
            self._leased_until = self._holder.serves_until
            job.allow_until(min(self._leased_until, self._kill_at) if self._tenure == self._job_tenure else 0)
        self._changed.notify()

    async def _run_once(self) -> None:
        if not await self._changed.until(self._may_start, _ASK_S) or not (state := self._holder.state):
            return
        await self._site.journal.await_cleared(state.opened, state.voters, _ASK_S)
        await asyncio.sleep(_REST_S)
        if not (self._may_start() and self._tenure == state.operation):
            return
        self._job, self._job_tenure, self._lapsed = self._launch(), state.operation, False
        self._job_mark, self._started_at, self._stopped = self._holder.required.get(JOBS, 0), clock.now(), None
        self._kill_at = self._leased_until = math.inf
        log.info("%s writes in epoch %d, so the job starts", state.writer, state.epoch)
        self._enforce()
        code = await self._job.wait()
        self._lapsed |= clock.now() > self._leased_until
        log.info("the job has ended with code %d%s", code, ", and the lease had run out" if self._lapsed else "")
        self._job, self._failed = None, code != 0 and self._kill_at == math.inf
        self._keepers.confirm(self._holder.seen)
        self._changed.notify()

    async def _check_in(self, controller: str) -> None:
        running = bool(self._job) and (self._stopping or self._kill_at == math.inf)
        call = JobCheckIn(self._name, self._site.name, self._grace_s, running, self._stopping, LEVEL, self._failed)
        call.running_s = clock.now() - self._started_at if running else None
        call.stopped_s = clock.now() - self._stopped[1] if self._stopped else None
        told = await self._site.journal.ask(call, _ASK_S, nodes=[controller])
        if controller in told:
            self._told_to_stop[controller] = clock.now() + _CONTROLLER_S if told[controller] else 0
            if told[controller] and (tenure := self._tenure) is not None and tenure != (self._stopped or [None])[0]:
                self._stopped = tenure, clock.now()
            self._enforce()
        else:
            await asyncio.sleep(_REST_S / 2)
