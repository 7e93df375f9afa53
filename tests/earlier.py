"""Replacing the processes of earlier releases."""

import os
import signal
import threading
from contextlib import suppress

STOP_TIMEOUT_S = 30


def upgrade(lab, *names, restart=None):
    """Restart nodes that run an earlier release. Those can deadlock as they exit, and are then killed, as the upgrade
    steps say: journal/bugs/exit-while-cassandra-connects.md. Today's get `lab.restart`, which fails unless they end."""
    pids = {name: lab.pid(name) for name in names}

    def kill():
        for name, pid in pids.items():
            if pid and lab.pid(name) == pid:
                with suppress(ProcessLookupError):
                    os.kill(pid, signal.SIGKILL)

    timer = threading.Timer(STOP_TIMEOUT_S, kill)
    timer.start()
    try:
        (restart or lab.restart)(*names)
    finally:
        timer.cancel()
