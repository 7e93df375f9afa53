"""The name under which a body is stored, such as `v1/media/Logo=2Epng.3-1042`.

It is reversible, and safe in every S3 store: only letters, digits and `_-=./`, no segment over 255 bytes, and no name
that is a folder of another, since only the last segment holds a dot. A name that would be long when escaped is written
in base 64 instead, because Garage takes keys of about 480 bytes at most.
"""

import base64
import binascii
import re
import string
import zlib
from collections.abc import Sequence

from siteswitch.protocol import versions
from siteswitch.protocol.keys import key_hash
from siteswitch.stores.base import ObjectId

PREFIX = "v1/"
_SEGMENT = 200
_ENCODED = "=/"
_PLAIN = re.compile(r"[A-Za-z0-9_-]*")
_UNSAFE = re.compile(rb"[^A-Za-z0-9_-]")
_SAFE_BYTES, _BETWEEN = f"{string.ascii_letters}{string.digits}_-".encode(), b"\xff"
"""No text in UTF-8 has the latter."""
_ESCAPE = r"=(?:[0189A-F][0-9A-F]|2[0-9ABCEF]|3[A-F]|[46]0|5[B-E]|7[B-F])"
"""Of a byte that needs one."""
_SHORT_NAME = re.compile(
    rf"{PREFIX}([\w-]++/(?=[^.]{{1,{_SEGMENT}}}+\.)(?:[\w-]++|{_ESCAPE})++)\.(0|[1-9]\d{{0,5}})-(0|[1-9]\d{{0,11}})",
    re.ASCII,
)
"""Most names, and their versions for a long time to come. A listing is mostly the work of reading them."""


def _escape(text: str) -> str:
    if _PLAIN.fullmatch(text):
        return text
    return _UNSAFE.sub(lambda match: b"=%02X" % match[0][0], text.encode()).decode()


def _unescape(text: str) -> str:
    return binascii.a2b_qp(text).decode() if "=" in text else text


def name_of(object_: ObjectId) -> str:
    (kind, name), version = object_
    written = _escape(name)
    if len(written) > _SEGMENT:
        encoded = base64.urlsafe_b64encode(name.encode()).decode()
        written = f"{_ENCODED}{encoded[: len(encoded) // 2]}/{encoded[len(encoded) // 2 :]}"
    return f"{PREFIX}{_escape(kind)}/{written}.{versions.show(version)}"


def names_of(objects: Sequence[ObjectId]) -> list[str]:
    """`name_of` for each, at a fraction of the cost. A page's names are escaped together, a byte value at a time."""
    if not objects:
        return []
    joined = _BETWEEN.join([key[1].encode() for key, _ in objects]).replace(b"=", b"=3D")
    for byte in set(joined.translate(None, _SAFE_BYTES + _BETWEEN + b"=")):
        joined = joined.replace(bytes([byte]), b"=%02X" % byte)
    escaped = joined.decode("latin-1").split(_BETWEEN.decode("latin-1"))
    folders = {kind: f"{PREFIX}{_escape(kind)}/" for kind in {key[0] for key, _ in objects}}
    shown = versions.show_each([version for _, version in objects])
    return [
        f"{folders[object_[0][0]]}{written}.{version}" if len(written) <= _SEGMENT else name_of(object_)
        for object_, written, version in zip(objects, escaped, shown, strict=True)
    ]


def hashed_object_of(stored: str) -> tuple[int, versions.Version] | None:
    """Its key's hash and its version. A short name's path, once unescaped, is the very text that is hashed."""
    if short := _SHORT_NAME.fullmatch(stored):
        path, epoch, sequence = short.groups()
        return zlib.crc32(binascii.a2b_qp(path)), versions.pack(int(epoch), int(sequence))
    return (key_hash(object_[0]), object_[1]) if (object_ := object_of(stored)) else None


def object_of(stored: str) -> ObjectId | None:
    """None for any name that `name_of` did not make."""
    try:
        if short := _SHORT_NAME.fullmatch(stored):
            path, epoch, sequence = short.groups()
            kind, _, name = path.partition("/")
            return (kind, _unescape(name)), versions.pack(int(epoch), int(sequence))
        path, version = stored.removeprefix(PREFIX).split(".")
        kind, written = path.split("/", 1)
        if written.startswith(_ENCODED):
            name = base64.urlsafe_b64decode(written.removeprefix(_ENCODED).replace("/", "")).decode()
        else:
            name = _unescape(written)
        object_ = (_unescape(kind), name), versions.parse(version)
        return object_ if name and name_of(object_) == stored else None
    except ValueError:
        return None
