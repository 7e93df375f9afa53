"""The name under which a body is stored, such as `v1/media/Logo=2Epng.3-1042`.

It is reversible, and safe in every S3 store: only letters, digits and `_-=./`, no segment over 255 bytes, and no name
that is a folder of another, since only the last segment holds a dot.
"""

import re

from siteswitch.protocol import versions
from siteswitch.stores.base import ObjectId

PREFIX = "v1/"
_SEGMENT = 200
_UNSAFE = re.compile(rb"[^A-Za-z0-9_-]")
_ESCAPED = re.compile(rb"=([0-9A-F]{2})")


def _escape(text: str) -> str:
    return _UNSAFE.sub(lambda match: b"=%02X" % match[0][0], text.encode()).decode()


def _unescape(text: str) -> str:
    return _ESCAPED.sub(lambda match: bytes([int(match[1], 16)]), text.encode()).decode()


def name_of(object_: ObjectId) -> str:
    (kind, name), version = object_
    escaped = _escape(name)
    folded = "/".join([escaped[start : start + _SEGMENT] for start in range(0, len(escaped), _SEGMENT)])
    return f"{PREFIX}{_escape(kind)}/{folded}.{versions.show(version)}"


def object_of(stored: str) -> ObjectId | None:
    """None for any name that `name_of` did not make."""
    try:
        path, version = stored.removeprefix(PREFIX).split(".")
        kind, name = path.split("/", 1)
        object_ = (_unescape(kind), _unescape(name.replace("/", ""))), versions.parse(version)
    except ValueError:
        return None
    return object_ if name and name_of(object_) == stored else None
