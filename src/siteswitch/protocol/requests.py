"""The requests of the harness's own writes. Each takes effect once, and can be recognised afterwards."""

import hashlib

from siteswitch.protocol.versions import Version


def request_for(action: str, version: Version) -> bytes:
    return hashlib.sha256(f"{action} {version}".encode()).digest()[:16]


def replaying(version: Version) -> bytes:
    """Of the replay of a write that had no request. `request_of`, in sql/commits.sql, gives the same bytes."""
    return request_for("replay", version)


def choosing(conflict: Version) -> bytes:
    """Of the write that keeps a conflict's stranded side."""
    return request_for("resolve", conflict)


def giving_up(version: Version) -> bytes:
    """Of the write that rolls a key back or removes it, because no site has that version's body."""
    return request_for("give up", version)


def passing_over(version: Version) -> bytes:
    """Remembered beside a `giving_up`, for each older revision whose body no site had either."""
    return request_for("pass over", version)


def relinking(version: Version) -> bytes:
    """Of the write that repeats that version, with links to what exists now."""
    return request_for("relink", version)
