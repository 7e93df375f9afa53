"""How a machine spends its time, from the kernel's counters, and how quick it is."""

import mmap
import os
import tempfile
import threading
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ProcessPoolExecutor
from contextlib import suppress
from pathlib import Path

import psutil

SHARES = ("computing", "sending", "on_disk", "stolen", "waiting")
"""Hundredths of a core's second. Sending is interrupts, and the programs that are not the lab's, such as a tunnel."""
COLUMNS = ("at", *SHARES, "sent_kb", "disk_kb", "busiest")
"""The last is the time of whichever process worked most between two samples, of those that can use only one core."""
_SAMPLE_S = 1.0
_KERNEL = 2
_PROBE_S = 2.0
_BLOCK, _BLOCKS = 4 << 20, 128


class Counters:
    """It samples them until the process ends."""

    def __init__(self, lab_began: float, single_threaded: Callable[[], Iterable[int]]) -> None:
        """Other programs are those that were running when the lab began."""
        self._others = [process.pid for process in psutil.process_iter() if _is_foreign(process, lab_began)]
        self._single_threaded, self._used = single_threaded, dict[int, float]()
        self._others_s = self._busiest_s = 0.0
        self._sampling = threading.Lock()
        self._samples: list[list[int]] = []
        threading.Thread(target=self._keep_sampling, daemon=True).start()

    def take(self) -> list[list[int]]:
        """The samples since the last call, each as its difference from the one before, which packs far smaller."""
        with self._sampling:
            samples, self._samples = [*self._samples, self._sample()], []
        before = [[0] * len(COLUMNS), *samples]
        return [[b - a for a, b in zip(*pair, strict=True)] for pair in zip(before, samples, strict=False)]

    def _keep_sampling(self) -> None:
        while True:
            with self._sampling:
                self._samples.append(self._sample())
            time.sleep(_SAMPLE_S)

    def _sample(self) -> list[int]:
        self._others_s += sum(map(self._used_since, self._others))
        self._busiest_s += max(map(self._used_since, self._single_threaded()), default=0)
        cpu, others, disk = psutil.cpu_times(), self._others_s, psutil.disk_io_counters()
        computing, sending = cpu.user + cpu.nice + cpu.system - others, cpu.irq + cpu.softirq + others
        sent = sum(link.bytes_sent for name, link in psutil.net_io_counters(pernic=True).items() if name[0] == "e")
        times = (time.time(), computing, sending, cpu.iowait, cpu.steal, cpu.idle)
        moved = disk.read_bytes + disk.write_bytes if disk else 0
        return [*(round(100 * seconds) for seconds in times), sent // 1000, moved // 1000, round(100 * self._busiest_s)]

    def _used_since(self, pid: int) -> float:
        with suppress(psutil.Error):
            before, self._used[pid] = self._used.get(pid), sum(psutil.Process(pid).cpu_times()[:2])
            return 0 if before is None else self._used[pid] - before
        return 0


def _is_foreign(process: psutil.Process, lab_began: float) -> bool:
    with suppress(psutil.Error):
        is_kernel = _KERNEL in (process.pid, process.ppid())
        return process.create_time() < lab_began and not is_kernel and "siteswitch" not in " ".join(process.cmdline())
    return False


def probe(folder: Path) -> dict[str, float]:
    """It takes a few seconds, on a machine that does nothing else. `speed` is of a core while all are busy."""
    cores = len(os.sched_getaffinity(0))
    with ProcessPoolExecutor(cores) as pool:
        speed = sum(pool.map(_count, [_PROBE_S] * cores)) / cores
    folder.mkdir(parents=True, exist_ok=True)
    with tempfile.NamedTemporaryFile(dir=folder) as file, mmap.mmap(-1, _BLOCK) as block:
        block.write(os.urandom(_BLOCK))
        direct, found = os.open(file.name, os.O_RDWR | os.O_DIRECT), {}
        for name, move in (("write_mb_s", os.pwritev), ("read_mb_s", os.preadv)):
            began = time.monotonic()
            moved = sum(move(direct, [block], number * _BLOCK) for number in range(_BLOCKS))
            os.fsync(direct)
            found[name] = round(moved / 1e6 / (time.monotonic() - began))
        os.close(direct)
    return {"cores": cores, "speed": round(speed), **found}


def _count(seconds: float) -> float:
    """Rounds a second of what Python does most: making small objects, and looking them up."""
    rounds, end = 0, time.monotonic() + seconds
    while time.monotonic() < end:
        rounds += bool({str(number): (number, [number]) for number in range(5000)})
    return rounds / seconds
