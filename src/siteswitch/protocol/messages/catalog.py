"""The calls that a node can decode."""

from typing import Any

from siteswitch.protocol.messages import (
    Call,
    auditors,
    controllers,
    keepers,
    moves,
    parcels,
    readiness,
    recovery,
    relays,
    scribes,
    scrubbing,
    seats,
    sequels,
    transfers,
    uploads,
)

_MODULES = (
    auditors,
    controllers,
    keepers,
    moves,
    parcels,
    readiness,
    recovery,
    relays,
    scribes,
    scrubbing,
    seats,
    sequels,
    transfers,
    uploads,
)

CALLS: tuple[type[Call[Any]], ...] = tuple(
    call
    for module in _MODULES
    for call in vars(module).values()
    if isinstance(call, type) and issubclass(call, Call) and call.__module__ == module.__name__
    if call is not scribes.Amend
)
