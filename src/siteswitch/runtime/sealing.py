"""Seals puts' data, transactions' values and writes' actors, so that no keeper, the witness above all, can read them.

The keys are kept in the two sites' databases, and nowhere else.
"""

import contextlib
import os
import zlib
from collections.abc import Iterable, Sequence

import msgspec
import zstandard
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCMSIV

from siteswitch.protocol.messages.parcels import in_two, parts_of

_KEY_BYTES, _NONCE_BYTES = 32, 12


def new_key() -> bytes:
    return AESGCMSIV.generate_key(8 * _KEY_BYTES)


def offered(key: bytes) -> bytes:
    """The form in which a site keeps a key that the other may not have yet. It opens values, and seals none."""
    return key + b"?"


def made_alone(key: bytes) -> bytes:
    """Kept beside a key that was made while the other site was given up."""
    return key + b"!"


def delivered(key: bytes) -> bytes:
    """Kept beside such a key once the other site has held it."""
    return key + b"+"


def in_use(key: bytes, generation: int) -> bytes:
    """Kept beside a key that replaces the earlier ones, once both sites hold it."""
    return key + b"#%d" % generation


def _generation_of(entry: bytes) -> int:
    return int(entry[_KEY_BYTES + 1 :]) if entry[_KEY_BYTES : _KEY_BYTES + 1] == b"#" else 0


def generation(keys: Iterable[bytes]) -> int:
    return max(map(_generation_of, keys), default=0)


def is_shared(keys: Sequence[bytes]) -> bool:
    """Whether the other site has held the key to seal with."""
    key = agreed(keys)
    return bool(key) and (made_alone(key) not in keys or delivered(key) in keys)


def agreed(keys: Iterable[bytes]) -> bytes:
    """The key to seal with, if there is one."""
    usable = (entry for entry in keys if len(entry) == _KEY_BYTES or _generation_of(entry))
    return min(usable, key=lambda entry: (-_generation_of(entry), entry), default=b"")[:_KEY_BYTES]


def seal(key: bytes, names: bytes, values: Sequence[bytes]) -> bytes:
    """They open only together with these `names`."""
    return _encrypt(key, names, zlib.compress(msgspec.msgpack.encode(values), 1))


def unseal(keys: Iterable[bytes], names: bytes, sealed: bytes) -> list[bytes] | None:
    """None if they have been erased or damaged, or none of the keys fits."""
    packed = _decrypt(keys, names, sealed)
    return msgspec.msgpack.decode(zlib.decompress(packed), type=list[bytes]) if packed else None


def seal_parcel(key: bytes, version: int, contents: bytes, row_bytes: int = 0) -> bytes:
    """Given `row_bytes`, so many of the first can be opened alone. All are compressed as one stream even so, since a
    rendered body repeats its row."""
    if not row_bytes:
        return _encrypt(key, b"put %d" % version, zstandard.compress(contents, 1))
    stream = zstandard.ZstdCompressor(1).compressobj(len(contents))
    row = stream.compress(contents[:row_bytes]) + stream.flush(zstandard.COMPRESSOBJ_FLUSH_BLOCK)
    body = stream.compress(contents[row_bytes:]) + stream.flush()
    return in_two(_encrypt(key, b"row %d" % version, row), _encrypt(key, b"body %d" % version, body))


def unseal_parcel(keys: Sequence[bytes], version: int, sealed: bytes) -> bytes | None:
    if parts := parts_of(sealed):
        row, body = _decrypt(keys, b"row %d" % version, parts[0]), _decrypt(keys, b"body %d" % version, parts[1])
        packed = row + body if row and body else None
    else:
        packed = _decrypt(keys, b"put %d" % version, sealed)
    return zstandard.decompress(packed) if packed else None


def unseal_row(keys: Sequence[bytes], version: int, sealed_row: bytes) -> bytes | None:
    packed = _decrypt(keys, b"row %d" % version, sealed_row)
    return zstandard.ZstdDecompressor().decompressobj().decompress(packed) if packed else None


def seal_actor(key: bytes, actor: str) -> bytes:
    return _encrypt(key, b"actor", actor.encode()) if actor else b""


def unseal_actor(keys: Iterable[bytes], sealed: bytes) -> str | None:
    plain = _decrypt(keys, b"actor", sealed)
    return plain.decode() if plain else None


def _encrypt(key: bytes, name: bytes, plain: bytes) -> bytes:
    """GCM-SIV stays safe if one of billions of random nonces repeats."""
    nonce = os.urandom(_NONCE_BYTES)
    return nonce + AESGCMSIV(key).encrypt(nonce, plain, name)


def _decrypt(keys: Iterable[bytes], name: bytes, sealed: bytes) -> bytes | None:
    for key in sorted(keys, key=_generation_of, reverse=True) if len(sealed) > _NONCE_BYTES else ():
        with contextlib.suppress(InvalidTag):
            return AESGCMSIV(key[:_KEY_BYTES]).decrypt(sealed[:_NONCE_BYTES], sealed[_NONCE_BYTES:], name)
    return None
