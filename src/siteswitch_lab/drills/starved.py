"""A store with a small part of one processor, and auditors with a backlog to put on it."""

import os
import signal
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress

import psutil

from siteswitch_lab.lab import Lab

_PERIOD_SECONDS = 0.1


@contextmanager
def starved(lab: Lab, name: str, share: float) -> Iterator[None]:
    """Hold the node to one processor, and let it run for only this share of each tenth of a second."""
    process, processors, over = psutil.Process(lab.pid(name)), os.sched_getaffinity(0), threading.Event()

    def hold_to(allowed: set[int]) -> None:
        for thread in process.threads():
            with suppress(ProcessLookupError):
                os.sched_setaffinity(thread.id, allowed)

    def stutter() -> None:
        while not over.wait(share * _PERIOD_SECONDS):
            process.send_signal(signal.SIGSTOP)
            time.sleep((1 - share) * _PERIOD_SECONDS)
            process.send_signal(signal.SIGCONT)

    hold_to({sorted(processors)[process.pid % len(processors)]})
    stutterer = threading.Thread(target=stutter)
    stutterer.start()
    try:
        yield
    finally:
        over.set()
        stutterer.join()
        hold_to(processors)
