"""Seals a transaction's values, so that the keepers, and the witness above all, hold nothing that they can read.

The keys are kept in the two sites' databases, and nowhere else.
"""

import contextlib
import os
import zlib
from collections.abc import Iterable, Sequence

import msgspec
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCMSIV

_KEY_BYTES, _NONCE_BYTES = 32, 12


def new_key() -> bytes:
    return AESGCMSIV.generate_key(8 * _KEY_BYTES)


def offered(key: bytes) -> bytes:
    """The form in which a site keeps a key that the other may not have yet. It opens values, and seals none."""
    return key + b"?"


def agreed(keys: Iterable[bytes]) -> bytes:
    """The key to seal with, if there is one."""
    return min((key for key in keys if len(key) == _KEY_BYTES), default=b"")


def seal(key: bytes, names: bytes, values: Sequence[bytes]) -> bytes:
    """They open only together with these `names`. GCM-SIV stays safe if one of billions of random nonces repeats."""
    nonce = os.urandom(_NONCE_BYTES)
    return nonce + AESGCMSIV(key).encrypt(nonce, zlib.compress(msgspec.msgpack.encode(values), 1), names)


def unseal(keys: Iterable[bytes], names: bytes, sealed: bytes) -> list[bytes] | None:
    """None if they have been erased or damaged, or none of the keys fits."""
    for key in keys if len(sealed) > _NONCE_BYTES else ():
        with contextlib.suppress(InvalidTag):
            packed = AESGCMSIV(key[:_KEY_BYTES]).decrypt(sealed[:_NONCE_BYTES], sealed[_NONCE_BYTES:], names)
            return msgspec.msgpack.decode(zlib.decompress(packed), type=list[bytes])
    return None
