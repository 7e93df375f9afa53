"""Samples the cores that each group of tests uses, with its labs."""

import statistics
import time
from collections import Counter, defaultdict
from contextlib import suppress
from pathlib import Path

import psutil

from pools.reserving import held_in

SAMPLE_SECONDS = 2


class Spending:
    def __init__(self, reservations):
        self._reservations, self._at = reservations, time.monotonic()
        self._workers, self._seconds, self._samples = {}, {}, defaultdict(list)

    def sample(self):
        held, spent, last, self._at = held_in(self._reservations), Counter(), self._at, time.monotonic()
        for process in psutil.process_iter():
            with suppress(psutil.Error):
                if process not in self._workers or process.pid in held:
                    self._workers[process] = self._worker_of(process, held)
                if worker := self._workers[process]:
                    seconds = sum(process.cpu_times()[:2])
                    spent[worker] += seconds - self._seconds.get(process, seconds if process.pid in held else 0)
                    self._seconds[process] = seconds
        for worker, reservation in held.items():
            self._samples[reservation.group].append(spent[worker] / (self._at - last))

    def cores(self):
        """For three quarters of its time, each group used no more than this."""
        sampled = {group: samples for group, samples in self._samples.items() if len(samples) > 1}
        return {group: round(statistics.quantiles(each, method="inclusive")[2], 1) for group, each in sampled.items()}

    def _worker_of(self, process, held):
        """A lab's processes outlive the commands that start them, so they are known by their folder."""
        if process.pid in held:
            return process.pid
        here = Path(process.cwd())
        by_folder = (worker for worker, reservation in held.items() if here.is_relative_to(reservation.folder))
        return self._workers.get(process.parent()) or next(by_folder, None)
