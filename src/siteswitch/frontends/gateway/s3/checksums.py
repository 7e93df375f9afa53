"""S3's checksums, and those that a completion gives for its parts and for the whole file."""

import base64
import hashlib
from collections.abc import AsyncIterator, Callable, Iterable, Mapping, Sequence
from functools import partial
from typing import Protocol
from xml.etree.ElementTree import Element

import anycrc  # type: ignore[import-untyped]

from siteswitch.frontends.gateway.s3.documents import Error, unsupported
from siteswitch.frontends.gateway.s3.hashing import watched

PREFIX = "x-amz-checksum-"
ALGORITHM, TYPE = f"{PREFIX}algorithm", f"{PREFIX}type"
OF_THE_BYTES, OF_THE_PARTS = "FULL_OBJECT", "COMPOSITE"


class Hash(Protocol):
    def update(self, piece: bytes, /) -> None: ...
    def digest(self) -> bytes: ...


class _Crc:
    def __init__(self, calculate: Callable[[bytes, int], int], size: int) -> None:
        self._calculate, self._size, self._value = calculate, size, 0

    def update(self, piece: bytes, /) -> None:
        self._value = self._calculate(piece, self._value)

    def digest(self) -> bytes:
        return self._value.to_bytes(self._size)


CHECKSUMS: dict[str, Callable[[], Hash]] = {
    f"{PREFIX}crc32": partial(_Crc, anycrc.Model("CRC32").calc, 4),
    f"{PREFIX}crc32c": partial(_Crc, anycrc.Model("CRC32-ISCSI").calc, 4),
    f"{PREFIX}crc64nvme": partial(_Crc, anycrc.Model("CRC64-NVME").calc, 8),
    f"{PREFIX}sha1": hashlib.sha1,
    f"{PREFIX}sha256": hashlib.sha256,
}
ALGORITHMS = tuple(name.removeprefix(PREFIX).upper() for name in CHECKSUMS)


def text_of(hash_: Hash) -> str:
    return base64.b64encode(hash_.digest()).decode()


def expect(name: str, given: str | None, *right: str) -> None:
    if given not in right:
        raise Error(400, "BadDigest", f"The bytes do not match their {name}.")


def asked_for(headers: Mapping[str, str]) -> set[str]:
    """What a copy, or an upload in parts, is to compute."""
    return {PREFIX + headers.get(ALGORITHM, "").lower()} & CHECKSUMS.keys()


def with_type(stored: Mapping[str, str]) -> dict[str, str]:
    """A checksum of parts ends with a dash and their number."""
    is_of_parts = any("-" in text for text in stored.values())
    return {**stored, TYPE: OF_THE_PARTS if is_of_parts else OF_THE_BYTES} if stored else {}


def as_fields(stored: Mapping[str, str]) -> dict[str, str]:
    """As the answer to a copy or a completion has them."""
    return {
        "ChecksumType" if name == TYPE else f"Checksum{name.removeprefix(PREFIX).upper()}": text
        for name, text in with_type(stored).items()
    }


def listed_in(part: Element) -> dict[str, str]:
    """By the names of their headers."""
    fields = {field.tag.rpartition("}")[2]: field.text for field in part if field.text}
    listed = {name.removeprefix("Checksum"): text for name, text in fields.items() if name.startswith("Checksum")}
    if unknown := listed.keys() - ALGORITHMS:
        raise unsupported(f"the checksum {min(unknown)}")
    return {PREFIX + name.lower(): text for name, text in listed.items()}


def type_of(at_first: str | None, at_last: str | None) -> str | None:
    if at_first and at_last and at_first != at_last:
        raise Error(400, "BadDigest", f"The upload began with the checksum type {at_first}.")
    return at_first or at_last


async def joined(
    parts: Iterable[AsyncIterator[bytes]],
    listed: Sequence[Mapping[str, str]],
    headers: Mapping[str, str],
    type_: str | None,
    to_store: dict[str, str],
) -> AsyncIterator[bytes]:
    """It ends without an error only if each part, and the whole, matches every checksum that was given for it.
    It then fills in `to_store`, and adds those of the whole that were given."""
    names = (CHECKSUMS.keys() & headers) | to_store.keys()
    of_bytes, of_parts = ({name: CHECKSUMS[name]() for name in names} for _ in range(2))
    for part, given in zip(parts, listed, strict=True):
        own = {name: CHECKSUMS[name]() for name in names | given.keys()}
        async for piece in watched(part, *(hash_.update for hash_ in (*own.values(), *of_bytes.values()))):
            yield piece
        for name, text in given.items():
            expect(name, text, text_of(own[name]))
        for name, hash_ in of_parts.items():
            hash_.update(own[name].digest())
    for name in names:
        plain, composite = text_of(of_bytes[name]), text_of(of_parts[name])
        right = {plain: OF_THE_BYTES, composite: OF_THE_PARTS, f"{composite}-{len(listed)}": OF_THE_PARTS}
        if given_for_all := headers.get(name):
            expect(name, given_for_all, *(text for text, its_type in right.items() if type_ in (None, its_type)))
        usual = OF_THE_BYTES if name == f"{PREFIX}crc64nvme" else OF_THE_PARTS
        its_type = right.get(given_for_all or "", type_ or usual)
        to_store[name] = plain if its_type == OF_THE_BYTES else f"{composite}-{len(listed)}"
