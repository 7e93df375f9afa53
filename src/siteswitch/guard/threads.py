"""Waiting until threads have really ended."""

import os
import threading
import time

from siteswitch.runtime import clock


class Threads:
    """`Thread.join` returns before native libraries have cleaned up after the thread. OpenSSL takes a lock for that,
    so a process that is forked meanwhile hangs at its first use of TLS. Only the kernel knows when that is over."""

    def __init__(self) -> None:
        self._tasks: set[str] = set()

    def add_current(self) -> None:
        self._tasks.add(f"/proc/self/task/{threading.get_native_id()}")

    def wait(self, limit_s: float) -> None:
        deadline = clock.now() + limit_s
        for task in self._tasks.copy():
            while os.access(task, os.F_OK) and clock.now() < deadline:
                time.sleep(0.001)
            self._tasks.discard(task)
