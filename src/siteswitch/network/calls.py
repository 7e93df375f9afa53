"""A call to another node, and what its caller may conclude when no reply comes."""

from collections.abc import Awaitable, Callable
from typing import Any, Protocol

from siteswitch.protocol.messages import Call, Reply
from siteswitch.runtime.faults import FAULTS, Busy, Fault, StoreError, in_plain_words

WHILE_ALIVE_S = 600.0
"""The timeout of a call that grows with a backlog. The network ends it within seconds if its peer falls silent. Any
sooner, and the next try would only queue behind this one."""


class Unreachable(Fault):
    """No reply came. The call may or may not have been carried out."""


class NotDelivered(Unreachable):
    """The call was certainly never sent."""


class Restarting(NotDelivered):
    """The node stopped in good order a moment ago, so it is expected back."""


class Declined(Unreachable):
    """The node did nothing, and leaves the call to another."""


class Failed(Unreachable):
    """The node answered that the call failed. So it is running, and may have done part of the work."""


class StoreFailed(Failed, StoreError):
    """It failed because of one of the node's stores."""


class StoreBusy(StoreFailed, Busy):
    pass


_FAILURES: dict[str, tuple[type[Exception], type[Unreachable]]] = {
    "declined": (Declined, Declined),
    "busy": (Busy, StoreBusy),
    "store": (StoreError, StoreFailed),
    "failed": (Exception, Failed),
}
"""Nothing that says "it had no effect" crosses, since that was true only of the callee's last step."""


def describe_failure(error: Exception) -> str:
    """For the wire."""
    kind = next(kind for kind, (raised, _) in _FAILURES.items() if isinstance(error, raised))
    return f"{kind}: {in_plain_words(error) if isinstance(error, FAULTS) else repr(error)}"[:1000]


def failure_from(node: str, description: str) -> Unreachable:
    kind, _, reason = description.partition(": ")
    return _FAILURES[kind][1](f"{node}: {reason}") if kind in _FAILURES else Unreachable(f"{node}: {description}")


class Network(Protocol):
    async def call(self, node: str, message: Call[Reply], timeout_s: float) -> Reply: ...

    async def leave_will(self, node: str, message: Call[None]) -> None:
        """The node may handle the call once this process has ended, and never sooner. Returns if the will lapses."""


Handler = Callable[[Call[Any]], Awaitable[Any]]
