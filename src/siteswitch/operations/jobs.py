"""Both sites' jobs, as a controller knows them. It only makes a switch gentle: `jobs/runner.py` keeps them apart.

A job may be the website itself. So a switch stops none until its scribe has drained, and its pause runs from that stop
until the jobs of the site that writes have started.
"""

import asyncio
import math
from collections import Counter
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager

from siteswitch.operations.run import Run
from siteswitch.protocol.messages.controllers import JobCheckIn
from siteswitch.protocol.messages.moves import Inquire, Progress
from siteswitch.protocol.operations import STOP_JOBS, Switch
from siteswitch.runtime import clock
from siteswitch.runtime.tasks import Signal
from siteswitch.site import Site

_HELD_S, _BRIEF_S = 1.0, 0.1
_SILENT_S = 10.0
_STEADY_S = 2.0
_ALL_HEARD_S = 4.0
"""By then every runner has checked in with a controller that has just started."""
_ASK_S, _AGAIN_S, _ROLL_CALL_S = 1.5, 0.3, 1.5


class Jobs:
    def __init__(self) -> None:
        self._heard: dict[tuple[str, str], tuple[float, JobCheckIn]] = {}
        self._stops, self._watches = Counter[str](), Counter[str]()
        """By site, how many switches want its jobs stopped, and how many wait for news of them."""
        self._ordered, self._answered = Signal(), Signal()
        self._all_heard_at = clock.now() + _ALL_HEARD_S

    async def check_in(self, call: JobCheckIn) -> bool:
        self._heard[call.site, call.name] = clock.now(), call
        self._answered.notify()
        if not call.stopping:
            await self._ordered.until(lambda: self._stops[call.site] or self._watches[call.site], _HELD_S)
        if call.stopping or self._watches[call.site]:
            await self._ordered.until(lambda: self._stops[call.site] and not call.stopping, _BRIEF_S)
        return self._stops[call.site] > 0

    def at(self, site: str) -> list[JobCheckIn]:
        self._heard = {key: word for key, word in self._heard.items() if clock.now() - word[0] < _SILENT_S}
        return [job for _, job in self._heard.values() if job.site == site]

    def programs(self, site: str) -> frozenset[str]:
        return frozenset(job.program for job in self.at(site))

    async def roll_call(self, site: str) -> frozenset[str]:
        """The programs whose runners check in from now on."""
        called_at = clock.now()

        def answered() -> frozenset[str]:
            return frozenset(job.program for job in self.at(site) if self._heard[site, job.name][0] > called_at)

        with self._counted(self._watches, site):
            await self._answered.until(lambda: answered() == self.programs(site), _ROLL_CALL_S)
        return answered()

    def have_stopped(self, site: str) -> bool:
        return clock.now() >= self._all_heard_at and all(job.stopping and not job.running for job in self.at(site))

    async def stopped_earlier(self, site: str) -> dict[str, float]:
        """When a switch first stopped each program that has not started since, by its runners' own word."""
        await asyncio.sleep(self._all_heard_at - clock.now())
        words = (self._heard[site, job.name] for job in self.at(site))
        stops = [(at - job.stopped_s, job.program) for at, job in words if job.stopped_s is not None]
        return {program: at for at, program in sorted(stops, reverse=True)}

    @contextmanager
    def stopped(self, site: str) -> Iterator[None]:
        with self._counted(self._stops, site):
            yield

    @contextmanager
    def _counted(self, wishes: Counter[str], site: str) -> Iterator[None]:
        wishes[site] += 1
        self._ordered.notify()
        try:
            yield
        finally:
            wishes[site] -= 1

    async def await_stop(self, site: str, timeout_s: float) -> bool:
        return await self._answered.until(lambda: self.have_stopped(site), timeout_s)

    async def report_stop(self, site: Site, switch: str, to: str) -> None:
        """Tells the switch's scribe once the other site's jobs have stopped. Returns when the switch has ended."""
        old = site.config.peer_of(to)
        while await under_way(site, switch, to, jobs_stopped=(told := self.have_stopped(old))):
            await self._answered.until(lambda told=told: self.have_stopped(old) != told, _AGAIN_S)  # type: ignore[misc]

    async def await_start(self, site: str, programs: frozenset[str], timeout_s: float) -> dict[str, float]:
        """When each program that has come up did. One of its jobs must run for a while, or end well."""
        since, started = dict[str, float](), dict[str, float]()

        def have_started(steady_s: float = _STEADY_S) -> bool:
            for job in (job for job in self.at(site) if job.program in programs and not job.stopping):
                if job.running:
                    if job.running_s is not None:
                        since[job.name] = self._heard[site, job.name][0] - job.running_s
                    began = since.setdefault(job.name, clock.now())
                    if clock.now() - began >= (_STEADY_S if job.failed else steady_s):
                        started.setdefault(job.program, began)
                elif (ran_from := since.pop(job.name, None)) is not None and not job.failed:
                    started.setdefault(job.program, ran_from)
            return started.keys() >= programs

        with self._counted(self._watches, site):
            if not await self._answered.until(have_started, timeout_s):
                have_started(0)
        return started


async def under_way(site: Site, switch: str, to: str, *, jobs_stopped: bool = False) -> Progress | None:
    """The word of the scribe that is carrying the switch out, if one is."""
    call, scribes = Inquire(switch, jobs_stopped=jobs_stopped), list(site.config.places[to].scribes)

    def has_it(progress: Progress | None) -> bool:
        return progress is not None and not progress.outcome

    told = await site.journal.ask(call, _ASK_S, lambda told: any(map(has_it, told.values())), scribes)
    return next(filter(has_it, told.values()), None)


class JobPause:
    """The part that jobs have in one switch, at the site that is to write."""

    def __init__(self, run: Run, jobs: Jobs) -> None:
        self._run, self._site, self._jobs, self._old = run, run.site, jobs, run.site.peer_name
        self._stop: ExitStack | None = None
        self._programs = frozenset[str]()
        """Those that it has stopped."""

    @property
    def has_jobs(self) -> bool:
        return bool(self._jobs.at(self._old))

    @property
    def seconds(self) -> float:
        return 0 if self._run.jobs_stopped_at is None else clock.now() - self._run.jobs_stopped_at

    def stop(self) -> None:
        if not self._stop:
            self._stop, self._programs = ExitStack(), self._jobs.programs(self._old)
            self._stop.enter_context(self._jobs.stopped(self._old))
            telling = self._site.tasks.spawn(
                self._jobs.report_stop(self._site, self._run.operation.id, self._site.name)
            )
            self._stop.callback(telling.cancel)
            if self._programs:
                self._began(clock.now())

    async def await_stop(self, timeout_s: float) -> bool:
        return not self.has_jobs or await self._jobs.await_stop(self._old, timeout_s)

    def note(self, progress: Progress) -> None:
        """The old site's controller, or an earlier one of this site, may have stopped them before this one heard."""
        if STOP_JOBS in progress.steps:
            # A runner that never heard of the stop is dead, and so was its job.
            self._programs = frozenset(job.program for job in self._jobs.at(self._old) if job.stopping)
            self._began(clock.now() - progress.stopped_s - (progress.pause_s or 0))

    def _began(self, at: float) -> None:
        earlier = self._run.jobs_stopped_at
        self._run.jobs_stopped_at = min(at, math.inf if earlier is None else earlier)

    def release(self) -> None:
        if self._stop:
            self._stop.close()

    async def await_start(self, site: str, timeout_s: float) -> str:
        """Why that site's application is not back in that time, if it is not. The pause is counted until it was."""
        if self._run.resumed and self._run.operation.has_step(STOP_JOBS):
            for program, at in (await self._jobs.stopped_earlier(self._old)).items():
                self._programs |= {program}
                self._began(at)
        order, programs = self._run.operation.order, self._programs
        if isinstance(order, Switch) and order.accept_untried:
            programs &= self._jobs.programs(site)
        started = await self._jobs.await_start(site, programs, timeout_s)
        left = programs.difference(started)
        if not left or site == self._old:  # Otherwise the switch goes back, and counts on.
            self._run.count_job_pause(None if left else max(started.values(), default=None))
        return f"No job of {', '.join(sorted(left))} has started and stayed up at {site}." if left else ""
