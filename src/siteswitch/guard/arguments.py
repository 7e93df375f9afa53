"""Checks a caller's arguments. A bad one must not reach a batch, where it would fail the other callers' writes too."""

import operator
from contextlib import suppress
from typing import Any

from siteswitch.guard.errors import InvalidRequest
from siteswitch.protocol.keys import Condition
from siteswitch.protocol.versions import NEWER_THAN_ANY, Version

_MAX_VERSIONS = 10_000
_MAX_ACTOR_BYTES = 255


def expect(what: str, value: object, *types: type) -> None:
    if not isinstance(value, types):
        raise InvalidRequest(f"`{what}` must be {types[0].__name__}, not {type(value).__name__}.")


def items(what: str, values: Any) -> tuple[Any, ...]:
    try:
        return tuple(values)
    except TypeError as error:
        raise InvalidRequest(f"`{what}` must be a sequence, not {type(values).__name__}.") from error


def actor(name: str | None) -> str:
    expect("actor", name, str, type(None))
    with suppress(UnicodeEncodeError):
        if not name or len(name.encode()) <= _MAX_ACTOR_BYTES:
            return name or ""
    raise InvalidRequest(f"An actor must be at most {_MAX_ACTOR_BYTES} bytes of UTF-8.")


def checked(condition: Condition | None) -> Condition | None:
    """A copy, which its caller can no longer change."""
    if condition is None:
        return None
    expect("condition", condition, Condition)
    expect("exists", condition.exists, bool, type(None))
    one_of = None if condition.one_of is None else tuple(map(_version, items("one_of", condition.one_of)))
    if one_of and len(one_of) > _MAX_VERSIONS:
        raise InvalidRequest(f"A condition may name at most {_MAX_VERSIONS} versions.")
    return Condition(condition.exists, one_of, None if condition.below is None else _version(condition.below))


def _version(value: Any) -> Version:
    if not hasattr(value, "__index__") or not 0 <= operator.index(value) <= NEWER_THAN_ANY:
        raise InvalidRequest(f"A condition's versions must be integers from 0 to {NEWER_THAN_ANY}.")
    return operator.index(value)
