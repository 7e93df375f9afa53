"""A call to another node, and what its caller may conclude when no reply comes."""

from collections.abc import Awaitable, Callable
from typing import Any, Protocol

from siteswitch.protocol.messages import Call, Reply
from siteswitch.runtime.faults import Fault


class Unreachable(Fault):
    """No reply came. The call may or may not have been carried out."""


class NotDelivered(Unreachable):
    """The call was certainly never sent."""


class NotRunning(NotDelivered):
    """The node's machine turned the connection down, which a cut or a frozen node would not."""


class Restarting(NotDelivered):
    """The node stopped in good order a moment ago, so it is expected back."""


class Network(Protocol):
    async def call(self, node: str, message: Call[Reply], timeout_s: float) -> Reply: ...


Handler = Callable[[Call[Any]], Awaitable[Any]]
