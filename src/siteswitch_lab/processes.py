"""Processes that outlive the command that started them.

A process is known by its id, its start time and the machine's boot together, so a reused id is never signalled.
"""

import os
import resource
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Iterable
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from siteswitch_lab.errors import LabError
from siteswitch_lab.folder import Folder
from siteswitch_lab.locks import locked

_DEATH_SECONDS = 60


class _Status(NamedTuple):
    state: str
    parent: int
    threads: int
    started: str

    @property
    def ended(self) -> bool:
        """A killed process keeps its sockets and files until its last thread has gone."""
        return self.state in "ZX" and self.threads <= 1


def _status(pid: int) -> _Status | None:
    try:
        fields = Path(f"/proc/{pid}/stat").read_bytes().rpartition(b")")[2].decode().split()
    except OSError:
        return None
    status = _Status(fields[0], int(fields[1]), int(fields[17]), fields[19])
    return None if status.ended else status


def _identity(pid: int) -> str | None:
    status = _status(pid)
    return status and f"{pid} {status.started} {Path('/proc/sys/kernel/random/boot_id').read_text()}"


def _all_pids() -> list[int]:
    return [int(entry.name) for entry in os.scandir("/proc") if entry.name.isdigit()]


def python_environment(*first_on_path: Path) -> dict[str, str]:
    """This process's environment, for a Python process that starts in another folder."""
    path = [*first_on_path, *(Path(entry) for entry in os.environ.get("PYTHONPATH", "").split(os.pathsep) if entry)]
    # A proxy meant for the internet would take traffic around the link.
    inherited = {name: value for name, value in os.environ.items() if not name.lower().endswith("_proxy")}
    own = {"PYTHONUNBUFFERED": "1", "MALLOC_ARENA_MAX": "2"}  # As in deploy/systemd.
    return inherited | own | {"PYTHONPATH": os.pathsep.join(str(entry.absolute()) for entry in path)}


def allow_many_files() -> None:
    """The usual 1,024 is too few for a server, or for a process of clients."""
    _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))


def launch(folder: Folder, name: str, command: list[str], environment: dict[str, str]) -> None:
    allow_many_files()
    with locked(folder.run / "launch.lock"), folder.log(name).open("ab") as log:
        if folder.stopped.exists():
            raise LabError("The lab was taken down meanwhile.")
        process = subprocess.Popen(
            command,
            stdin=subprocess.DEVNULL,
            stdout=log,
            stderr=log,
            env=environment,
            cwd=folder.run,
            start_new_session=True,
            restore_signals=False,  # SIGXFSZ stays ignored, so that `fill` fails a write and does not kill the writer.
        )
        (folder.run / f"{name}.pid").write_text(_identity(process.pid) or "")
    threading.Thread(target=process.wait, daemon=True).start()


def forbid_launches(folder: Folder) -> None:
    with locked(folder.run / "launch.lock"):
        folder.stopped.touch()


def pid_of(folder: Folder, name: str) -> int | None:
    """None unless it is running or paused."""
    try:
        recorded = (folder.run / f"{name}.pid").read_text()
        pid = int(recorded.partition(" ")[0])
    except (FileNotFoundError, ValueError):
        return None
    return pid if _identity(pid) == recorded else None


def started_as(*command: str) -> list[int]:
    """The processes of this program, in whatever folder, whose arguments begin with exactly these."""
    wanted = [os.fsencode(word) for word in command]
    found = []
    for pid in _all_pids():
        with suppress(OSError):
            path, *arguments = Path(f"/proc/{pid}/cmdline").read_bytes().split(b"\0")
            if [path.rpartition(b"/")[2], *arguments][: len(wanted)] == wanted:
                found.append(pid)
    return found


def all_parents() -> dict[int, int]:
    return {pid: status.parent for pid in _all_pids() if (status := _status(pid))}


def family(roots: Iterable[int], parents: dict[int, int] | None = None) -> set[int]:
    """These processes and all their descendants."""
    parents, members = parents or all_parents(), set(roots)
    while children := {pid for pid, parent in parents.items() if parent in members} - members:
        members |= children
    return members


def send(pids: Iterable[int], number: signal.Signals) -> None:
    for pid in pids:
        with suppress(ProcessLookupError):
            os.kill(pid, number)


def is_paused(pid: int) -> bool:
    status = _status(pid)
    return status is not None and status.state == "T"


def freeze(roots: Callable[[], Iterable[int]]) -> set[int]:
    """Stop these processes and their descendants, those forked meanwhile included, and return them all."""
    frozen: set[int] = set()
    while running := family({*roots(), *frozen}) - frozen:
        send(running, signal.SIGSTOP)
        frozen |= running
    return frozen


def kill(frozen: set[int]) -> None:
    """Since all are frozen first, none sees another die."""
    known = {pid: identity for pid in frozen if (identity := _identity(pid))}
    send(frozen, signal.SIGKILL)
    deadline = time.monotonic() + _DEATH_SECONDS
    while frozen := {pid for pid, identity in known.items() if _identity(pid) == identity}:
        if time.monotonic() > deadline:
            raise LabError(f"The processes {sorted(frozen)} are still there {_DEATH_SECONDS} s after SIGKILL.")
        time.sleep(0.005)
