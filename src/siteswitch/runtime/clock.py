"""Elapsed time, the only time that any decision uses."""

import time


def now() -> float:
    """Seconds from an arbitrary start. Unlike an event loop's cached time, it is right just after a freeze."""
    return time.clock_gettime(time.CLOCK_BOOTTIME)


def processor_s() -> float:
    """Seconds of processor time that this process has used."""
    return time.process_time()
