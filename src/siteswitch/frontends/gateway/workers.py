"""Several processes that serve SQL on one port, each with a guard of its own.

The first accepts every client, and deals them out in turn: the kernel's own sharing is uneven for the few connections
of a pool. The workers end together, so no probe of the first vouches for a gateway that has lost one.
"""

import asyncio
import itertools
import os
import signal
import socket
import sys
import traceback
from collections.abc import Callable
from contextlib import suppress

from prometheus_client import generate_latest

_CLIENT, _METRICS = b"client", b"metrics"
_MESSAGE_BYTES, _METRICS_BYTES = 1024, 1 << 20
_METRICS_S = 1.0


class Workers:
    """As one of them sees them. A message has a socket: a client's, or one for the metrics."""

    def __init__(self, count: int) -> None:
        self.number = 0
        self._inboxes = [socket.socketpair(type=socket.SOCK_SEQPACKET) for _ in range(count)]
        self._turns = itertools.cycle(range(count))
        self._lifelines: list[socket.socket] = []
        """The first has one to each of the others. Nothing is sent, so one is readable once its other end has gone."""
        self._others: list[int] = []

    def run(self, serve: Callable[[], None]) -> bool:
        """Calls `serve` in each, and returns in the first alone. False if another has failed."""
        for number in range(1, len(self._inboxes)):
            firsts, others = socket.socketpair()
            self._lifelines.append(firsts)
            if not (pid := os.fork()):
                self._become(number, others, serve)
            others.close()
            self._others.append(pid)
        try:
            serve()
        finally:
            self.dismiss()
            statuses = [os.waitpid(pid, 0)[1] for pid in self._others]
        return not any(statuses)

    def _become(self, number: int, lifeline: socket.socket, serve: Callable[[], None]) -> None:
        self.number, self._others, status = number, [], 1
        try:
            for firsts in self._lifelines:
                firsts.close()
            self._lifelines = [lifeline]
            signal.signal(signal.SIGHUP, signal.SIG_IGN)  # Until its loop runs.
            serve()
            status = 0
        except BaseException:
            traceback.print_exc()
        finally:
            sys.stderr.flush()
            os._exit(status)

    def dismiss(self) -> None:
        """The others then finish their commits, side by side with this one."""
        for lifeline in self._lifelines:
            with suppress(OSError):
                lifeline.shutdown(socket.SHUT_WR)

    def watch(self, stop: asyncio.Event) -> None:
        """Sets it once any of them has ended."""
        loop = asyncio.get_running_loop()

        def note_end(lifeline: socket.socket) -> None:
            loop.remove_reader(lifeline)
            stop.set()

        for lifeline in self._lifelines:
            loop.add_reader(lifeline, note_end, lifeline)

    def receive(self, welcome: Callable[[socket.socket], object]) -> None:
        inbox = self._inboxes[self.number][0]

        def take() -> None:
            message, descriptors, _, _ = socket.recv_fds(inbox, _MESSAGE_BYTES, 1)
            for descriptor in descriptors:
                (link := socket.socket(fileno=descriptor)).setblocking(False)
                if message == _CLIENT:
                    welcome(link)
                else:
                    with link, suppress(OSError):
                        link.send(generate_latest())

        asyncio.get_running_loop().add_reader(inbox, take)

    def stop_receiving(self) -> None:
        asyncio.get_running_loop().remove_reader(self._inboxes[self.number][0])

    def deal(self, link: socket.socket) -> bool:
        """False if it is this process's turn, or if the other is too far behind to take it."""
        number = next(self._turns)
        if dealt := number != self.number and self._send(number, _CLIENT, link):
            link.close()
        return dealt

    async def metrics(self) -> dict[int, bytes]:
        """Each one's own page, by its number. One that is too far behind to answer is left out."""
        pages = {self.number: generate_latest()}

        async def ask(number: int) -> None:
            ours, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
            with ours, suppress(OSError):
                with theirs:
                    self._send(number, _METRICS, theirs)
                ours.setblocking(False)
                async with asyncio.timeout(_METRICS_S):
                    pages[number] = await asyncio.get_running_loop().sock_recv(ours, _METRICS_BYTES)

        await asyncio.gather(*map(ask, self._others_numbers()))
        return pages

    def _others_numbers(self) -> set[int]:
        return set(range(len(self._inboxes))) - {self.number}

    def _send(self, number: int, message: bytes, link: socket.socket) -> bool:
        (inbox := self._inboxes[number][1]).setblocking(False)
        with suppress(OSError):
            return bool(socket.send_fds(inbox, [message], [link.fileno()]))
        return False
