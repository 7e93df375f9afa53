"""Waiting for a condition, with a deadline, and doing several things at once."""

import socket
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor, as_completed
from pathlib import Path
from typing import TypeVar

from siteswitch_lab import processes
from siteswitch_lab.errors import LabError
from siteswitch_lab.folder import Folder

T = TypeVar("T")

PATIENCE_SECONDS = 300
"""Enough for six Cassandra nodes to start at once on two cores."""


def wait_for(
    folder: Folder,
    what: str,
    attempt: Callable[[], T],
    *,
    needs: Iterable[str] = (),
    retry: tuple[type[Exception], ...] = (OSError,),
    seconds: float = PATIENCE_SECONDS,
    pause_seconds: float = 0.1,
) -> T:
    """Repeat until the result is true. It gives up at once if a process that it `needs` has ended."""
    deadline, problem, needs = time.monotonic() + seconds, "", list(needs)
    while True:
        try:
            if result := attempt():
                return result
        except retry as error:
            problem = f" The last error was: {error}."
        if folder.stopped.exists():
            raise LabError("The lab was taken down meanwhile.")
        for name in needs:
            if processes.pid_of(folder, name) is None:
                tail = folder.log(name).read_bytes()[-2000:].decode(errors="replace")
                raise LabError(f"{name} has ended. The end of {folder.log(name)}:\n{tail}")
        if time.monotonic() > deadline:
            raise LabError(f"Waited {seconds:.0f} s in vain for {what}.{problem} The logs are in {folder.logs}.")
        time.sleep(pause_seconds)


def has_read_everything(host: str, port: int) -> bool:
    """Whether the kernel holds nothing unread for the server at this address."""
    own = f"{socket.inet_aton(host)[::-1].hex()}:{port:04x}".upper()
    sockets = map(str.split, Path("/proc/net/tcp").read_text().splitlines())
    return all(fields[4].endswith(":00000000") for fields in sockets if fields[1] == own)


def in_parallel(action: Callable[[T], object], items: list[T]) -> None:
    """The first failure is raised at once. Taking the lab down then ends the waits of the rest."""
    pool = ThreadPoolExecutor(max(1, len(items)))
    try:
        for done in as_completed([pool.submit(action, item) for item in items]):
            done.result()
    finally:
        pool.shutdown(wait=False)
