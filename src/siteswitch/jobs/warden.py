"""A small process between a runner and its job, which kills the job even if the runner is frozen or dead.

Each line on its standard input is a deadline, by `clock.now`, or `TERMINATE`. The end of that input kills the job too.
It exits once every process that the job started has ended, also those that left its session, as cron's do.
"""

import contextlib
import ctypes
import fcntl
import os
import resource
import select
import signal
import subprocess
import sys
from functools import partial

import psutil

from siteswitch.runtime import clock

TERMINATE = b"terminate"
_TICK_S = 0.02
_SEARCH_S = 0.5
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


class _Tripwires:
    """Has the kernel kill the job's process groups when the warden ends, though no process is left to do it.

    Each group owns a pipe that only the warden holds. Whichever end closes first, the other sends its owner SIGKILL.
    """

    def __init__(self) -> None:
        self._pipes: dict[int, tuple[int, int]] = {}
        self._due = 0.0
        _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))

    def lay(self) -> None:
        if clock.now() < self._due:
            return
        self._due, groups = clock.now() + _SEARCH_S, set[int]()
        for process in psutil.Process().children(recursive=True):
            with contextlib.suppress(ProcessLookupError):
                groups.add(group := os.getpgid(process.pid))
                if group not in self._pipes:
                    self._lay_for(group)
        for group in self._pipes.keys() - groups:
            ends = self._pipes.pop(group)
            for end in ends:  # The search can miss a group whose processes come and go, so it is disarmed first.
                fcntl.fcntl(end, fcntl.F_SETFL, 0)
            for end in ends:
                os.close(end)

    def _lay_for(self, group: int) -> None:
        self._pipes[group] = os.pipe()
        for end in self._pipes[group]:
            fcntl.fcntl(end, fcntl.F_SETOWN, -group)
            fcntl.fcntl(end, fcntl.F_SETSIG, signal.SIGKILL)
            fcntl.fcntl(end, fcntl.F_SETFL, os.O_ASYNC)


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
    code, asked, tripwires = -int(signal.SIGKILL), False, _Tripwires()
    with contextlib.suppress(ChildProcessError):
        while (left_s := orders.deadline - clock.now()) > 0:
            tripwires.lay()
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
