"""The answering end. It starts a task for each call, in the order that they were made.

A server that stops in good order first tells each caller the number of the last call that it has begun.
"""

import asyncio
import logging
import ssl
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager
from typing import Union

from msgspec import msgpack

from siteswitch.config import Config, Node, split_address
from siteswitch.network.calls import Handler, Unreachable, describe_failure
from siteswitch.network.frames import (
    FAILURE,
    LEAVING,
    MAX_OPEN_CALLS,
    PING,
    PONG,
    REPLY,
    TICK_S,
    WILL,
    Framed,
    encode,
    tls_context,
)
from siteswitch.network.rotation import RETIRE_S, Renewed
from siteswitch.network.wills import Executor
from siteswitch.protocol.messages.catalog import CALLS
from siteswitch.runtime.faults import Fault
from siteswitch.runtime.retry import repeat

LEAVE_S = 2.5
_ANY_CALL = (1 << 64) - 1

_decode_call = msgpack.Decoder(Union[CALLS]).decode  # noqa: UP007 - built from a tuple

log = logging.getLogger(__name__)


class _Answerer(Framed):
    """A handler runs to its end even if its caller has gone."""

    def __init__(
        self,
        handler: Handler,
        peers: set["_Answerer"],
        tasks: set[asyncio.Task[None]],
        serving: Callable[[], bool],
        wills: Executor,
        withdrawals: int,
        least_level: Callable[[], int] = int,
    ) -> None:
        super().__init__()
        self._least_level = least_level
        self._withdrawals, self._retiring = withdrawals, False
        self._serving, self._wills = serving, wills
        self._handler, self._peers, self._tasks = handler, peers, tasks
        self._next_pong_at = 0.0
        self._last_begun = 0

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._peers.add(self)
        super().connection_made(transport)
        if not self._serving():  # Its handshake outlasted the server.
            self.announce_leaving()
            self.hang_up()

    def announce_leaving(self) -> None:
        self.queue(LEAVING, 0, b"%d" % self._last_begun)
        self._flush()

    def retire_unless(self, withdrawals: int) -> None:
        """Its caller makes a new connection for later calls, and so shows its certificate again."""
        if withdrawals != self._withdrawals and not self._retiring:
            self._retiring = True
            self.queue(LEAVING, _ANY_CALL, b"%d" % _ANY_CALL)
            self.loop.call_later(RETIRE_S, self.close, "an authority has been taken out")

    def hang_up(self) -> None:
        """Unlike `close`, it lets what has been written arrive."""
        self._flush()
        if self.transport:
            self.transport.close()

    def close(self, reason: str) -> None:
        self._peers.discard(self)
        super().close(reason)

    def data_received(self, data: bytes) -> None:
        super().data_received(data)
        # A ping would wait behind a large call on a slow link, so answer it before it arrives.
        if self._inbox and self.loop.time() >= self._next_pong_at:
            self._next_pong_at = self.loop.time() + TICK_S
            self.queue(PONG)

    def frame_received(self, kind: int, number: int, body: bytearray) -> None:
        if kind == PING:
            self.queue(PONG)
        elif self.level < self._least_level():
            self.queue(FAILURE, number, b"this caller runs a release that `upgrade --finish` has shut out")
        elif not self._serving():
            self.queue(FAILURE, number, b"it is stopping")
        elif kind == WILL:
            if self.transport and not self._retiring and self._wills.accept(self.transport, body):
                self.close("it carries a will")
        elif len(self._tasks) >= MAX_OPEN_CALLS:
            self.queue(FAILURE, number, b"it is overloaded")
        else:
            self._last_begun = number
            task = self.loop.create_task(self._answer(number, body))
            self._tasks.add(task)
            task.add_done_callback(self._tasks.discard)

    async def _answer(self, number: int, body: bytearray) -> None:
        try:
            reply = encode(await self._handler(_decode_call(body)))
            if not self.closed:
                if refusal := self.why_no_room(reply):
                    raise Unreachable(refusal)
                self.queue(REPLY, number, reply)
        except Exception as error:
            if not isinstance(error, Fault):
                log.exception("A call failed")
            self.queue(FAILURE, number, describe_failure(error).encode(errors="replace"))


@asynccontextmanager
async def serve(config: Config, node: Node, handler: Handler) -> AsyncIterator[Callable[[], Awaitable[None]]]:
    """Answer calls at the node's address, from peers whose certificate the configured authority signed.

    It yields a function that turns new calls away and waits a little for the others to be answered.
    """
    peers: set[_Answerer] = set()
    tasks: set[asyncio.Task[None]] = set()
    serving, wills = True, Executor(lambda call: handler(_decode_call(call)))
    renewed = Renewed(config.tls, lambda: tls_context(config.tls, ssl.Purpose.CLIENT_AUTH, compressed=True))
    withdrawals = 0

    async def follow_authorities() -> None:
        nonlocal withdrawals
        before, withdrawals = withdrawals, renewed.withdrawals()
        if withdrawals != before:
            wills.tasks.cancel()  # Their owners leave them again.
        for peer in list(peers):
            peer.retire_unless(withdrawals)

    server = await asyncio.get_running_loop().create_server(
        lambda: _Answerer(
            handler, peers, tasks, lambda: serving, wills, renewed.withdrawals(), lambda: config.least_level
        ),
        *split_address(node.address),
        ssl=renewed.for_server(),
        ssl_handshake_timeout=10,
        backlog=2048,
    )

    async def leave() -> None:
        nonlocal serving
        serving = False
        server.close()
        for peer in list(peers):
            peer.announce_leaving()
        if tasks:
            await asyncio.wait(tasks, timeout=LEAVE_S)
        for peer in list(peers):
            peer.hang_up()
        deadline = asyncio.get_running_loop().time() + TICK_S
        while peers and asyncio.get_running_loop().time() < deadline:
            await asyncio.sleep(0.01)

    following = asyncio.create_task(repeat("following the authorities", follow_authorities, TICK_S))
    try:
        yield leave
    finally:
        following.cancel()
        serving = False
        server.close()
        for peer in list(peers):
            peer.close("this process is stopping")
        wills.tasks.cancel()
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
