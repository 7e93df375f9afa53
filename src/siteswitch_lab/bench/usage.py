"""The processor time and memory of a lab's nodes, sampled from outside them."""

import time
from collections import defaultdict
from contextlib import suppress
from typing import NamedTuple

import psutil

from siteswitch_lab.bench.sampler import Sampler
from siteswitch_lab.judge.pauses import Span
from siteswitch_lab.lab import Lab
from siteswitch_lab.link import control
from siteswitch_lab.plan import PRODUCT_ROLES

SAMPLE_SECONDS = 1.0
MIB = 1 << 20


class _Sample(NamedTuple):
    at: float
    cores: float
    resident: int


def cpu_seconds(pid: int) -> float:
    """Of a process and its descendants, living or ended."""
    root, total = psutil.Process(pid), 0.0
    for process in (root, *root.children(recursive=True)):
        with suppress(psutil.NoSuchProcess):
            total += sum(process.cpu_times()[:4])
    return total


class Usage(Sampler):
    """Times are those of `time.monotonic`."""

    def __init__(self, lab: Lab) -> None:
        super().__init__(SAMPLE_SECONDS)
        self._lab = lab
        self._roles: dict[str, str] = {node.name: node.role for node in lab.nodes()} | {control.NAME: "link"}
        self._samples: defaultdict[str, list[_Sample]] = defaultdict(list)
        self._last: dict[int, tuple[float, float]] = {}

    def sample(self) -> None:
        for name in self._roles:
            with suppress(psutil.NoSuchProcess):
                if pid := self._lab.pid(name):
                    now, used = time.monotonic(), cpu_seconds(pid)
                    then, used_then = self._last.get(pid, (now - SAMPLE_SECONDS, used))
                    cores = (used - used_then) / (now - then)
                    self._samples[name].append(_Sample(now, cores, psutil.Process(pid).memory_info().rss))
                    self._last[pid] = now, used

    def cores(self, span: Span) -> dict[str, dict[str, float]]:
        """For each role: the mean over the span of all its nodes together, and the busiest second of any one."""
        total, busiest = defaultdict[str, float](float), defaultdict[str, float](float)
        for name, samples in self._samples.items():
            if within := [sample.cores for sample in samples if span[0] <= sample.at <= span[1]]:
                role = self._roles[name]
                total[role] += sum(within) / len(within)
                busiest[role] = max(busiest[role], *within)
        return {role: {"all": round(total[role], 2), "busiest": round(busiest[role], 2)} for role in total}

    def peak_mib(self) -> dict[str, int]:
        """The largest resident size of any one process, for each of the product's roles."""
        peaks = defaultdict[str, int](int)
        for name, samples in self._samples.items():
            if (role := self._roles[name]) in PRODUCT_ROLES:
                peaks[role] = max(peaks[role], *(sample.resident // MIB for sample in samples))
        return dict(peaks)
