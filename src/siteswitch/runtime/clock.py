"""Elapsed time, the only time that any decision uses."""

import time
from pathlib import Path


def now() -> float:
    """Seconds from an arbitrary start. Unlike an event loop's cached time, it is right just after a freeze."""
    return time.clock_gettime(time.CLOCK_BOOTTIME)


def processor_s() -> float:
    """Seconds of processor time that this process has used."""
    return time.process_time()


def machine_ticks() -> tuple[int, int]:
    """Of all this machine's processors: the time that its host has given to others, and all their time."""
    try:
        with Path("/proc/stat").open("rb") as counters:
            ticks = [int(count) for count in counters.readline().split()[1:9]]
        return ticks[7], sum(ticks)
    except (OSError, IndexError, ValueError):
        return 0, 0
