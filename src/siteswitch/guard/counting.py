"""Counts a guard's requests by how they ended."""

from collections.abc import Iterator
from contextlib import contextmanager
from typing import Literal

from prometheus_client import Counter

from siteswitch.guard.errors import OutcomeUnknown, Refused, Unavailable

Operation = Literal["read", "put", "delete", "commit"]
_REQUESTS = Counter("siteswitch_guard_requests", "Requests, by how they ended.", ["operation", "outcome"])
COUNTS = {
    (operation, outcome): _REQUESTS.labels(operation, outcome)
    for operation in ("read", "put", "delete", "commit")
    for outcome in ("ok", "declined", "unavailable", "unknown")
}
"""`declined` is a right answer, such as "not found" or a condition that failed. The last two are errors."""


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
