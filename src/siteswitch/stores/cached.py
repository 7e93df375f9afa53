"""What a cache entry holds. Guards write and read entries, and an audit checks them."""

import msgspec
from msgspec import Struct

from siteswitch.payload import Payload
from siteswitch.protocol.keys import Head, Key


class CachedRow(Struct, array_like=True, gc=False, tag=1):
    """A cache entry. The tag is its format version. Parts too large to cache are None."""

    head: Head
    data: bytes | None = None
    body: bytes | None = None
    whole: bool = True


encode = msgspec.msgpack.Encoder().encode
_decode = msgspec.msgpack.Decoder(CachedRow).decode


def intact(key: Key, entry: bytes) -> tuple[CachedRow, Payload | None] | None:
    try:
        row = _decode(entry)
    except msgspec.DecodeError:
        return None
    body = None if row.body is None else Payload(row.body)
    return (
        (row, body) if row.head.key == key and (not body or (row.head.body and body.matches(row.head.body))) else None
    )
