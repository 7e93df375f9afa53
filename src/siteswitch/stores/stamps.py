"""A stamp is what a store's listing says of an object's bytes, such as its ETag. It changes when they are replaced.

Each shard records the stamp that a body had when it was last read or written in full. A listing can then show which
bodies need reading again.
"""

from hashlib import blake2b

from siteswitch.stores.base import ObjectId

_BYTES = 8
_MOST_UNTAKEN = 100_000
_HASHER = blake2b(digest_size=_BYTES)


def stamp_of(etag: str | None) -> bytes:
    hasher = _HASHER.copy()
    hasher.update((etag or "").strip('"').encode())
    return hasher.digest()


def stamp_in(record: bytes | None, digest: bytes) -> bytes | None:
    """Empty if there is no record, and None if the bytes that were seen had another digest."""
    if record is None:
        return b""
    return record[_BYTES:] if record[:_BYTES] == digest[:_BYTES] else None


class Sightings:
    """The records that a store's reads and writes have earned. None stands for an object that is gone."""

    def __init__(self) -> None:
        self._untaken: dict[ObjectId, bytes | None] | None = None

    def note(self, object_: ObjectId, digest: bytes | None, etag: str | None = None) -> None:
        if self._untaken is not None and len(self._untaken) < _MOST_UNTAKEN:
            self._untaken[object_] = digest and digest[:_BYTES] + stamp_of(etag)

    def take(self) -> dict[ObjectId, bytes | None]:
        """Nothing is noted before the first call, so a process that records none keeps none."""
        taken, self._untaken = self._untaken or {}, {}
        return taken
