"""What a read returns."""

from msgspec import Struct

from siteswitch.payload import Payload
from siteswitch.protocol.keys import Head, Key
from siteswitch.protocol.originals import Original, original_of
from siteswitch.protocol.versions import Version


class Found(Struct, frozen=True, gc=False):
    version: Version
    data: bytes
    body: Payload | None
    """It matches the row's digest."""
    links: tuple[Key, ...]
    size: int = 0
    """Of the body."""
    headers: dict[str, str] | None = None
    """For a file that is still as it was in an adopted bucket, its `Content-Type`, `Content-Encoding` and the like."""
    original: Original | None = None
    """All that is known of that bucket's object."""

    @classmethod
    def of(cls, head: Head, data: bytes, body: Payload | None) -> "Found":
        links, size = tuple(link.key for link in head.links), head.body.size if head.body else 0
        if original := original_of(data):
            return cls(head.version, b"", body, links, size, original.content_headers, original)
        return cls(head.version, data, body, links, size)
