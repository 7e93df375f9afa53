"""Both sites' jobs, as a controller knows them. It only makes a switch gentle: `jobs/runner.py` keeps them apart."""

from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager

from siteswitch.operations.run import Run
from siteswitch.protocol.messages.controllers import JobCheckIn
from siteswitch.protocol.messages.moves import Inquire
from siteswitch.protocol.operations import STOP_JOBS
from siteswitch.runtime import clock
from siteswitch.runtime.tasks import Signal

_HELD_S, _BRIEF_S = 1.0, 0.1
_SILENT_S = 10.0


class Jobs:
    def __init__(self) -> None:
        self._heard: dict[tuple[str, str], tuple[float, JobCheckIn]] = {}
        self._stops = Counter[str]()
        """By site, how many switches want its jobs stopped."""
        self._ordered, self._answered = Signal(), Signal()

    async def check_in(self, call: JobCheckIn) -> bool:
        self._heard[call.site, call.name] = clock.now(), call
        self._answered.notify()
        wait_s = _BRIEF_S if call.stopping else _HELD_S
        await self._ordered.until(lambda: self._stops[call.site] and not call.stopping, wait_s)
        return self._stops[call.site] > 0

    def at(self, site: str) -> list[JobCheckIn]:
        self._heard = {key: word for key, word in self._heard.items() if clock.now() - word[0] < _SILENT_S}
        return [job for _, job in self._heard.values() if job.site == site]

    @contextmanager
    def stopped(self, site: str) -> Iterator[None]:
        self._stops[site] += 1
        self._ordered.notify()
        try:
            yield
        finally:
            self._stops[site] -= 1

    async def await_stop(self, run: Run, site: str) -> None:
        """As a step, if the site has any jobs. Each runner kills its job at the end of its grace."""
        if jobs := self.at(site):
            run.step(STOP_JOBS, len(jobs))

            def have_stopped() -> bool:
                left = sum(job.running or not job.stopping for job in self.at(site))
                run.advance(max(len(jobs) - left, 0))
                return not left

            deadline = clock.now() + max(job.grace_s for job in jobs) + _SILENT_S
            while not await self._answered.until(have_stopped, _HELD_S) and clock.now() < deadline:
                scribes = list(run.site.config.places[run.site.name].scribes)
                told = await run.site.journal.ask(Inquire(run.operation.id), _HELD_S, nodes=scribes)
                if any(progress and progress.outcome for progress in told.values()):
                    return  # It has been aborted.
