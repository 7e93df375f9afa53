"""Counts a guard's requests by how they ended, and what it holds."""

from collections.abc import Iterator
from contextlib import contextmanager
from functools import cache
from typing import Literal

from prometheus_client import Counter, Gauge

from siteswitch.guard.errors import OutcomeUnknown, Refused, Unavailable

Operation = Literal["read", "put", "delete", "commit"]
_REQUESTS = Counter("siteswitch_guard_requests", "Requests, by how they ended.", ["operation", "outcome"])
COUNTS = {
    (operation, outcome): _REQUESTS.labels(operation, outcome)
    for operation in ("read", "put", "delete", "commit")
    for outcome in ("ok", "declined", "unavailable", "unknown")
}
"""`declined` is a right answer, such as "not found" or a condition that failed. The last two are errors."""
_MISSES = Counter("siteswitch_guard_misses", "Reads that a held copy could not answer alone.", ["kind", "cause"])
UNFILLED = Counter("siteswitch_guard_unfilled_keys", "Keys that filling passed over, since a store did not answer.")
HELD_KEYS = Gauge("siteswitch_guard_held_keys", "The copies that this process holds.")
HELD_BYTES = Gauge("siteswitch_guard_held_bytes", "The memory that they take.")


@cache
def misses(kind: str, cause: Literal["not_held", "not_found", "edited", "unconfirmed", "renewed"]) -> Counter:
    return _MISSES.labels(kind, cause)


@contextmanager
def counted(operation: Operation) -> Iterator[None]:
    try:
        yield
    except Unavailable:
        COUNTS[operation, "unavailable"].inc()
        raise
    except OutcomeUnknown:
        COUNTS[operation, "unknown"].inc()
        raise
    except Refused:
        COUNTS[operation, "declined"].inc()
        raise
    COUNTS[operation, "ok"].inc()
