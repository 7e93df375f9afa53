"""Calls that compare rows with the bodies that they name."""

from typing import Literal

from siteswitch.protocol.keys import Key
from siteswitch.protocol.messages import Call
from siteswitch.protocol.versions import Version


class Suspect(Call[list[Key]]):
    """Tells an auditor that these keys' verified bodies seem to be gone. The reply has all that it has yet to mend."""

    keys: list[Key]


class Digests(Call[list[bytes | None]]):
    """The SHA-256 of each body as the callee's site stores it, or None where it has none."""

    store: Literal["content", "blobs"]
    objects: list[tuple[Key, Version]]


class Sift(Call[tuple[str, int, list[tuple[Key, Version] | str]]]):
    """Lists about `count` objects of the callee's site, behind a cursor. Returns the next cursor, which is empty at the
    end, how many were listed, and those of them that the site's own rows do not claim."""

    store: Literal["content", "blobs"]
    after: str
    count: int
