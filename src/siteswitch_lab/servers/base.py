"""What every node has in common: a disk, a process, and a way from an empty disk to a running server."""

import os
import signal
import socket
import time
from abc import ABC, abstractmethod
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager, suppress
from pathlib import Path
from typing import TypeVar

from siteswitch_lab import processes
from siteswitch_lab.folder import Folder, copy_disk, remove, run, sync_disk, write_private
from siteswitch_lab.locks import locked
from siteswitch_lab.plan import Node
from siteswitch_lab.waiting import wait_for

T = TypeVar("T")
_LATE_SECONDS = 60


def _connect(node: Node) -> bool:
    with socket.create_connection((node.host, node.port()), timeout=2):
        return True


def accepts_connections(node: Node) -> bool:
    with suppress(OSError):
        return _connect(node)
    return False


class Server(ABC):
    def __init__(self, folder: Folder, node: Node) -> None:
        self.folder, self.plan, self.node = folder, folder.plan, node
        self.wal = folder.wal.resolve() / node.name if folder.wal.is_symlink() else None
        """Where its write-ahead log goes, if not on its disk. A keeper or etcd keeps everything there."""
        self.disk = self.wal if self.wal and node.role in ("keeper", "etcd") else folder.data / node.name

    @abstractmethod
    def prepare(self) -> list[str]:
        """Write the settings, make the disk usable if it is empty, and return the command."""

    def environment(self) -> dict[str, str]:
        """Stores inherit next to nothing, so that no PGHOST or JAVA_TOOL_OPTIONS of the user's can steer them."""
        return {"PATH": os.environ.get("PATH", os.defpath), "LC_ALL": "C.UTF-8"}

    def finish(self) -> None:
        """Return once the launched server can be used."""
        self.wait("to listen", self.listens)

    def settle(self) -> None:  # noqa: B027 - most servers need no peers
        """While the whole lab is starting, also wait for what this server needs from its peers."""

    def listens(self) -> bool:
        return _connect(self.node)

    def is_late(self) -> bool:
        """It is another machine's, and long after this one began, neither it nor its meter listens. It may never."""
        if self.node in self.plan.local or time.time() < self.folder.plan_file.stat().st_mtime + _LATE_SECONDS:
            return False
        meters = [meter for meter in self.plan.select(role="meter") if meter.host == self.node.host]
        return not any(map(accepts_connections, [*meters, self.node]))

    def arrives(self) -> bool:
        """Wait until it listens, or is late."""
        wait_for(
            self.folder,
            self.node.name,
            lambda: accepts_connections(self.node) or self.is_late(),
            seconds=self.plan.options.load_minutes * 60,
            pause_seconds=0.5,
        )
        return not self.is_late()

    def roots(self) -> list[int]:
        """The processes from which all of this node's others descend."""
        pid = processes.pid_of(self.folder, self.node.name)
        return [pid] if pid else []

    def followers(self) -> list[Node]:
        """The nodes on this machine whose disks are copies of this one's, and are useless without it."""
        return []

    def restore(self, snapshot: Path) -> None:
        copy_disk(snapshot, self.disk)

    def release(self) -> None:  # noqa: B027 - most servers hold nothing
        """Free what the killed server held outside its processes and its disk."""

    def as_owner(self, *command: str) -> list[str]:
        """The command, run as the user that the server runs as."""
        return list(command)

    def limit_files(self, size: str) -> None:
        """A write to any file beyond this size fails, in the node's processes and in those that they start."""
        each = f'for pid; do prlimit --pid "$pid" --fsize={size}: || test ! -e "/proc/$pid" || exit 1; done'
        with frozen([self]):
            run(self.as_owner("sh", "-c", each, "sh", *map(str, processes.family(self.roots()))))

    def launch(self) -> None:
        with self.lock():
            if processes.pid_of(self.folder, self.node.name) is None:
                self.disk.mkdir(mode=0o700, exist_ok=True)
                command = self.prepare()
                processes.launch(self.folder, self.node.name, command, self.environment())

    def lock(self) -> AbstractContextManager[None]:
        """Held while the node is launched or its disk is copied or replaced."""
        return locked(self.folder.run / f"{self.node.name}.lock")

    def erase(self) -> None:
        remove(self.disk)
        self.disk.mkdir(mode=0o700)

    def is_empty(self) -> bool:
        try:
            return not any(self.disk.iterdir())
        except FileNotFoundError:  # A node that is starting beside this one may remove its empty folder at any moment.
            return True

    def write_settings(self, suffix: str, content: str) -> Path:
        return write_private(self.folder.conf / f"{self.node.name}.{suffix}", content)

    def wait(self, what: str, attempt: Callable[[], T], retry: tuple[type[Exception], ...] = (OSError,)) -> T:
        return wait_for(self.folder, f"{self.node.name} {what}", attempt, needs=[self.node.name], retry=retry)


@contextmanager
def frozen(servers: list[Server]) -> Iterator[None]:
    """Meanwhile, their disks are as a crash would leave them. Nodes that were paused stay paused."""
    paused = processes.family(pid for server in servers for pid in server.roots() if processes.is_paused(pid))
    pids = processes.freeze(lambda: [pid for server in servers for pid in server.roots()])
    try:
        yield
    finally:
        processes.send(pids - paused, signal.SIGCONT)


class ClusterMember(Server):
    """A server that is set up through its running cluster.

    Its disk is copied as soon as that is done, and a wiped node starts from the copy. So it comes back as itself, with
    its accounts and no data, whether or not it can reach its peers.
    """

    @abstractmethod
    def command(self) -> list[str]: ...

    @abstractmethod
    def provision(self) -> None:
        """Return once this node holds the accounts and the empty keyspace or bucket. Safe to repeat."""

    @property
    def _blank(self) -> Path:
        return self.folder.copies / f"{self.node.name}.blank"

    def prepare(self) -> list[str]:
        if self.is_empty() and self._blank.exists():
            copy_disk(self._blank, self.disk)
            sync_disk(self.disk)
        return self.command()

    def finish(self) -> None:
        if not self._blank.exists():
            self.provision()
            with self.lock(), frozen([self]):
                self.copy_blank()
            sync_disk(self._blank)
        super().finish()

    def copy_blank(self) -> None:
        copy_disk(self.disk, self._blank)
