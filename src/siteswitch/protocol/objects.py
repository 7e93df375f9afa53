"""What S3 tells of a file besides its bytes. The gateway stores it as the row's data."""

from contextlib import suppress

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from siteswitch.protocol.keys import Revision
from siteswitch.protocol.originals import Original, original_of

BLOCK_BYTES = 1 << 20
DIGEST_BYTES = 32
_MARK = b"\0siteswitch object 1\0"


class Description(Struct, frozen=True, array_like=True):
    digest: bytes
    """Of the body that it describes. A program that uses the guard may store the same data beside other bytes."""
    etag: str
    modified: int = 0
    """In seconds since 1970, or 0 if nobody recorded it."""
    headers: dict[str, str] = msgspec.field(default_factory=dict)
    """As in an `Original`: `Content-Type` and the like, and the user's metadata under names in lower case."""
    blocks: bytes = b""
    """The SHA-256 of each block, if there are several. With them, a range is checked without the rest of the body."""
    checksums: dict[str, str] = msgspec.field(default_factory=dict)
    """Those that its upload asked for, by the names of their headers."""
    public: bool = False
    """Its ACL lets anyone read it."""
    follows_a_delete: bool = False
    """A deleted file had this name, and by another clock may have had a later date."""

    def data(self) -> bytes:
        return _MARK + msgspec.msgpack.encode(self)


def recorded(data: bytes | Original, digest: bytes) -> Description | None:
    """None for a file that came neither through the gateway nor from an adopted bucket."""
    if isinstance(data, Original):
        return Description(digest, data.etag, data.modified, data.headers, public=data.public)
    if data.startswith(_MARK):
        with suppress(msgspec.DecodeError):
            description = msgspec.msgpack.decode(data[len(_MARK) :], type=Description)
            return description if description.digest == digest else None
    return recorded(original, digest) if (original := original_of(data)) else None


def described(data: bytes | Original, digest: bytes) -> Description:
    """Clients take an ETag with a dash for that of an upload in parts, and so do not compare it with an MD5."""
    return recorded(data, digest) or Description(digest, f'"{digest[:16].hex()}-1"')


def record_of(revision: Revision) -> Original | Description | None:
    """The part of its row that has its date. None unless it came through the gateway or from an adopted bucket."""
    return (original_of(revision.data) or recorded(revision.data, revision.body.digest)) if revision.body else None


def is_public(revision: Revision) -> bool:
    return bool((record := record_of(revision)) and record.public)


def made_private(revision: Revision) -> Revision:
    record = record_of(revision)
    return replace(revision, data=replace(record, public=False).data()) if record and record.public else revision


def date_of(revision: Revision | None) -> int:
    return described(revision.data, revision.body.digest).modified if revision and revision.body else 0


def follows_a_delete(revision: Revision) -> bool:
    return isinstance(record := record_of(revision), Description) and record.follows_a_delete
