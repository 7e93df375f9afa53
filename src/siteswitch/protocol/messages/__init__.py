"""Every call between harness processes, with its reply. A call is known on the wire by its class's name."""

from functools import cache
from typing import Any, Generic, TypeVar, get_args

from msgspec import Struct

Reply = TypeVar("Reply")


class Call(Struct, Generic[Reply], tag=True, array_like=True):
    @property
    def channel(self) -> str:
        """The store whose data the call carries, if any. Each has a connection of its own."""
        return ""


@cache
def reply_type(call: type[Call[Any]]) -> Any:
    return get_args(call.__orig_bases__[0])[0]  # type: ignore[attr-defined]
