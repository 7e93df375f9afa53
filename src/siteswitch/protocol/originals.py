"""An original is an adopted bucket's object, as the harness first copied it.

A key gets one only if it has not been written through the guard since it last agreed with its bucket. So any write may
replace it, a lost one included. Its ETag stays on record when its revision is retired, since nothing else shows whether
the object has changed. `adopt` makes the same record when it follows a delete, or writes a file back.
"""

import zlib

import msgspec
from msgspec import Struct

_MARK = b"\0siteswitch original\0"
FINISHED, GIVEN_BACK, SOURCE = "", "-given-back", "-source"
"""How the names of a kind's beacons end."""
BEACONS = (GIVEN_BACK, SOURCE, FINISHED)
"""A copy of them that breaks off, in this order, never says that more is finished than they did."""


class Original(Struct, frozen=True, array_like=True):
    """Its row's data."""

    source: int
    """A checksum of the bucket's name and prefix."""
    etag: str
    headers: dict[str, str]
    modified: int = 0
    """In seconds since 1970. Releases up to 0.5.0 did not record it."""
    public: bool = False
    """Its ACL let anyone read it."""

    @classmethod
    def absent(cls, source: int) -> "Original":
        return cls(source, "", {})

    def data(self) -> bytes:
        return _MARK + msgspec.msgpack.encode(self)

    @property
    def content_headers(self) -> dict[str, str]:
        """Those that say how to read the bytes."""
        return {name: value for name, value in self.headers.items() if name.startswith("Content-")}


def folder_of(prefix: str) -> str:
    return f"{prefix.strip('/')}/".lstrip("/")


def source_of(bucket: str, prefix: str) -> int:
    return zlib.crc32(f"{bucket}/{folder_of(prefix)}".encode())


def beacon_of(kind: str, ending: str) -> str:
    return f"-adopted-{kind.encode().hex()}{ending}"


def is_original(data: bytes) -> bool:
    return data.startswith(_MARK)


def original_of(data: bytes) -> Original | None:
    return msgspec.msgpack.decode(data[len(_MARK) :], type=Original) if is_original(data) else None
