"""Faults on processes and disks. Each acts on all its nodes at the same instant, and returns once it is in force."""

import signal
import threading
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from siteswitch_lab import binaries, processes
from siteswitch_lab.errors import UsageError
from siteswitch_lab.folder import Folder, copy_disk
from siteswitch_lab.link import control
from siteswitch_lab.plan import STORE_ROLES, Node
from siteswitch_lab.servers import Server, server_for
from siteswitch_lab.servers.base import frozen
from siteswitch_lab.servers.product import Product
from siteswitch_lab.waiting import in_parallel, wait_for

_MOST_SKEW_SECONDS = 10**9


class Nodes:
    def __init__(self, folder: Folder, nodes: list[Node]) -> None:
        self._folder, self._nodes = folder, nodes
        self.servers = [server_for(folder, node) for node in nodes]

    def start(self) -> None:
        """Start those that are not running. A replica that a new primary has left behind is copied again."""
        if any(node.role in (*STORE_ROLES, "etcd") for node in self._nodes):
            binaries.fetch()
        if self._folder.ready.exists():  # A `down` during the first `up` is final.
            self._folder.stopped.unlink(missing_ok=True)
        if self._folder.plan.runs_a_link:
            control.start(self._folder)
        stopped = [server for server in self.servers if not processes.pid_of(self._folder, server.node.name)]
        replicas = Nodes(self._folder, [node for server in stopped if server.is_empty() for node in server.followers()])
        running = [server for server in replicas.servers if server.roots()]
        replicas.wipe()
        in_parallel(Server.launch, stopped + running)
        in_parallel(lambda server: server.finish(), stopped + running)

    def restart(self) -> None:
        """As a service manager would: SIGTERM, and a new process once the old one has ended."""
        if not all(isinstance(server, Product) for server in self.servers):
            raise UsageError("Only harness and web processes can be restarted. Use `kill` and `start` for a store.")
        processes.send(self._roots(), signal.SIGTERM)
        wait_for(self._folder, "them to stop", lambda: not self._roots(), seconds=60, pause_seconds=0.01)
        self.start()

    def pause(self) -> None:
        processes.freeze(self._roots)

    def resume(self) -> None:
        processes.send(processes.family(self._roots()), signal.SIGCONT)

    @contextmanager
    def fitful(self, stopped_s: float, running_s: float) -> Iterator[None]:
        ended, family = threading.Event(), processes.family(self._roots())

        def alternate() -> None:
            processes.send(family, signal.SIGSTOP)
            while not ended.wait(stopped_s):
                processes.send(family, signal.SIGCONT)
                time.sleep(running_s)
                processes.send(family, signal.SIGSTOP)

        def find_children() -> None:
            """On a crowded machine this takes longer than a stop may last."""
            nonlocal family
            while not ended.wait(1):
                family = processes.family(family & processes.all_parents().keys())

        threads = [threading.Thread(target=work) for work in (alternate, find_children)]
        for thread in threads:
            thread.start()
        try:
            yield
        finally:
            ended.set()
            threads[0].join()
            processes.send(family, signal.SIGCONT)
            threads[1].join()

    def kill(self) -> None:
        running = [server for server in self.servers if server.roots()]
        processes.kill(processes.freeze(self._roots))
        for server in running:
            server.release()
        for server in self.servers:
            self._full_mark(server).unlink(missing_ok=True)
        plan = self._folder.plan
        places = [place for place in plan.places if all(n in self._nodes for n in plan.local if n.place == place)]
        places *= bool(plan.block)  # One machine of many is not the whole of its place.
        control.forget(self._folder, [*places, *(node.name for node in self._nodes)])

    def wipe(self) -> None:
        with self._locked():
            self.kill()
            for server in self.servers:
                server.erase()

    def fill(self) -> None:
        for server in self.servers:
            if server.roots():
                self._full_mark(server).touch()
                server.limit_files("0")

    def free(self) -> None:
        """A server that exited while its disk was full is started again, as its service manager would."""
        full = [server for server in self.servers if self._full_mark(server).exists()]
        for server in full:
            server.limit_files("unlimited")
            self._full_mark(server).unlink(missing_ok=True)
        Nodes(self._folder, [server.node for server in full]).start()

    def snapshot(self) -> None:
        with self._locked(), frozen(self.servers):
            in_parallel(lambda server: copy_disk(server.disk, self._snapshot_of(server)), self.servers)

    def restore(self) -> None:
        """Kill them, put the last snapshot's disks back, and start them."""
        for server in self.servers:
            if not self._snapshot_of(server).exists():
                raise UsageError(f"{server.node.name} has no snapshot. Take one with `siteswitch lab snapshot`.")
        with self._locked():
            self.kill()
            in_parallel(lambda server: server.restore(self._snapshot_of(server)), self.servers)
        # A replica cannot follow a primary back in time.
        replicas = Nodes(self._folder, [node for server in self.servers for node in server.followers()])
        running = [server.node for server in replicas.servers if server.roots()]
        replicas.wipe()
        Nodes(self._folder, self._nodes + running).start()

    def skew_clocks(self, offset_s: float) -> None:
        products = [server for server in self.servers if isinstance(server, Product)]
        if not products:
            raise UsageError("Only the clocks of harness and web processes can be skewed, and the target has none.")
        if not abs(offset_s) <= _MOST_SKEW_SECONDS:
            raise UsageError(f"The offset can be at most {_MOST_SKEW_SECONDS:,} s either way.")
        for server in products:
            server.skew_clock(offset_s)

    def _snapshot_of(self, server: Server) -> Path:
        return self._folder.copies / f"{server.node.name}.snapshot"

    def _full_mark(self, server: Server) -> Path:
        return self._folder.run / f"{server.node.name}.full"

    def _roots(self) -> list[int]:
        return [pid for server in self.servers for pid in server.roots()]

    @contextmanager
    def _locked(self) -> Iterator[None]:
        if self.servers and self._folder.wal.is_symlink():
            raise UsageError("This machine's nodes have their logs on another disk, so no disk can be wiped or copied.")
        with ExitStack() as locks:
            for server in sorted(self.servers, key=lambda server: server.node.name):
                locks.enter_context(server.lock())
            yield
