"""A small process between a runner and its job, which kills the job even if the runner is frozen or dead.

Each line on its standard input is a deadline, by `clock.now`, or `TERMINATE`. The end of that input kills the job too.
It exits once every process that the job started has ended, also those that left its session, as cron's do.
"""

import contextlib
import ctypes
import os
import select
import signal
import subprocess
import sys
from functools import partial

import psutil

from siteswitch.runtime import clock

TERMINATE = b"terminate"
_TICK_S = 0.02
_PR_SET_PDEATHSIG, _PR_SET_CHILD_SUBREAPER = 1, 36
_prctl = ctypes.CDLL(None).prctl


def adopt_orphans() -> None:
    """From now on, no descendant of this process can cease to be one."""
    _prctl(_PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)


def kill_descendants() -> None:
    while descendants := psutil.Process().children(recursive=True):
        for process in descendants:
            with contextlib.suppress(psutil.Error):  # One that may not be killed is waited for.
                process.kill()
        psutil.wait_procs(descendants, timeout=_TICK_S)


class _Orders:
    def __init__(self) -> None:
        self.deadline, self.terminate, self._unread = 0.0, False, b""

    def read(self, wait_s: float | None) -> None:
        while select.select([sys.stdin], [], [], wait_s)[0]:
            if not (chunk := os.read(sys.stdin.fileno(), 1 << 16)):
                self.deadline = 0
                return
            *lines, self._unread = (self._unread + chunk).split(b"\n")
            self.terminate |= TERMINATE in lines
            self.deadline = next((float(line) for line in reversed(lines) if line != TERMINATE), self.deadline)
            wait_s = 0


def _supervise(job: int, orders: _Orders) -> int:
    """Until the job's first process ends. Once it has been asked to, its others may also finish their work."""
    code, asked = -int(signal.SIGKILL), False
    with contextlib.suppress(ChildProcessError):
        while (left_s := orders.deadline - clock.now()) > 0:
            if orders.terminate and not asked:
                asked = True
                _signal_group(job, signal.SIGTERM)
            ended, status = os.waitpid(-1, os.WNOHANG)
            if ended == job:
                code = os.waitstatus_to_exitcode(status)
                if not asked:
                    break
            orders.read(0 if ended else min(left_s, _TICK_S))
    return code


def _signal_group(job: int, number: int) -> None:
    with contextlib.suppress(ProcessLookupError, PermissionError):
        os.killpg(job, number)


def main(command: list[str]) -> int:
    adopt_orphans()
    signal.signal(signal.SIGTERM, lambda *_: None)  # A service manager may send it to every process of the runner's.
    (orders := _Orders()).read(None)
    if orders.terminate or orders.deadline <= clock.now():
        return 0
    die_with_warden = partial(_prctl, _PR_SET_PDEATHSIG, signal.SIGKILL, 0, 0, 0)
    job = subprocess.Popen(command, stdin=subprocess.DEVNULL, process_group=0, preexec_fn=die_with_warden)
    code = _supervise(job.pid, orders)
    _signal_group(job.pid, signal.SIGKILL)  # It is quicker than the search for descendants.
    kill_descendants()
    return code if code >= 0 else 128 - code


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
