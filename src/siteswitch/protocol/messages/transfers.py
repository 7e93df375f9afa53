"""The calls by which one site reads the other's data, and tells how far it has got."""

import operator
from enum import IntEnum
from typing import Literal, Self

from msgspec import Struct
from msgspec.structs import astuple

from siteswitch.protocol.journal import Intent, Lane
from siteswitch.protocol.keys import Head, Key, Revision
from siteswitch.protocol.messages import Call
from siteswitch.protocol.versions import Version

Copied = Literal["rows", "content", "blobs"]


class Wanted(Struct, frozen=True, array_like=True, gc=False):
    """One write's row, or its body."""

    store: Copied
    key: Key
    version: Version
    size: int
    """A body's length. For a row it is only a guess."""
    digest: bytes = b""
    replace: bool = False
    """The copy must win over a corrupt one, or over an earlier removal."""
    span: tuple[int, int] | None = None
    """The offset and length of the piece that is wanted, if not the whole body."""

    @classmethod
    def row(cls, write: Intent | Head | Revision) -> Self:
        rendered = write.body and write.body.store == "content"  # Then the row is likely to be of much the same size.
        return cls("rows", write.key, write.version, write.body.size if write.body and rendered else 0)

    @classmethod
    def body(cls, write: Intent | Head | Revision, *, replace: bool = False) -> Self:
        assert write.body
        return cls(write.body.store, write.key, write.version, write.body.size, write.body.digest, replace)


class Absent(IntEnum):
    """A store's definite answer that it has no good copy. A read that failed is never this."""

    MISSING = 0
    CORRUPT = 1


Part = Revision | bytes


class Left(Struct, frozen=True):
    """What one store has yet to receive, and how fast that has shrunk in the last seconds, new writes aside."""

    keys: int = 0
    bytes: int = 0
    """Before compression. A row counts for as much as its content does."""
    keys_per_s: float = 0
    bytes_per_s: float = 0
    uncounted: int = 0
    """How many full copies do not know their size, so that the above is too little."""
    done: int = 0
    """Keys since the work began."""

    def __add__(self, other: "Left") -> "Left":
        return Left(*map(operator.add, astuple(self), astuple(other)))

    @property
    def seconds(self) -> float | None:
        """How long this much takes at that rate. None if nothing moves, or the amount is not known."""
        if self.uncounted:
            return None
        if not self.keys_per_s:
            return None if self.keys else 0
        return max(self.keys / self.keys_per_s, self.bytes / self.bytes_per_s if self.bytes_per_s else 0)


class WhatIsLeft(Call[dict[Copied, Left]]):
    """Asks an auditor for the sum of the backlogs that it is working on."""


class AwaitMarks(Call[dict[Lane, Version]]):
    """Asks an auditor for one cell's watermarks. It answers once they have reached the version, or after a moment."""

    cell: int
    lanes: tuple[Lane, ...]
    version: Version


class FetchStranded(Call[bytes]):
    """Asks an auditor for these keys' stranded writes. The reply is like that to `Fetch`."""

    cell: int
    keys: list[Key]

    @property
    def channel(self) -> str:
        return "rows"


class Fetch(Call[bytes]):
    """Asks an auditor to read from its own site. The reply is a list of `Part | Absent`, packed and compressed."""

    cell: int
    wanted: list[Wanted]
    """All from one store."""
    max_bytes: int
    wait_s: float = 0
    """For a body that is missing, since its write is still under way."""

    @property
    def channel(self) -> str:
        return self.wanted[0].store
