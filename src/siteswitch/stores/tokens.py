"""A token stands for one body in a comparison of a store's listing with the rows.

It begins with the key's hash and the whole version. No two writes have one version, so no other body that the harness
has stored has the same token. Where a listing gives a size and a stamp, some bits of each follow.
"""

import struct

from siteswitch.protocol.keys import Key, key_hash
from siteswitch.protocol.versions import Version

_NAME, _SIZED = struct.Struct(">IQ"), struct.Struct(">IQH")
_PRIME, _STAMP_BYTES = 65_521, 4
NAME_BYTES = _NAME.size
STAMPED_BYTES = _SIZED.size + _STAMP_BYTES


def name_token(key: Key, version: Version) -> bytes:
    return _NAME.pack(key_hash(key), version)


def stamped_token(hashed_key: int, version: Version, size: int, stamp: bytes) -> bytes:
    """With an empty stamp, it is the beginning of the token with any stamp."""
    return _SIZED.pack(hashed_key, version, size % _PRIME) + stamp[:_STAMP_BYTES]


def key_hash_in(token: bytes) -> int:
    return int.from_bytes(token[:4])
