"""The headers of a file: those that are stored with it, its conditions and its ranges."""

import re
from collections.abc import Mapping
from email.utils import formatdate, mktime_tz, parsedate_tz

from siteswitch.frontends.gateway.s3.calls import Call
from siteswitch.frontends.gateway.s3.checksums import (
    ALGORITHM,
    ALGORITHMS,
    CHECKSUMS,
    OF_THE_BYTES,
    OF_THE_PARTS,
    TYPE,
    with_type,
)
from siteswitch.frontends.gateway.s3.documents import Error, number, unsupported
from siteswitch.frontends.gateway.s3.uploads import PART_NUMBERS
from siteswitch.guard.files import File
from siteswitch.stores.adopted_bucket import ACL, METADATA, PUBLIC_READ, REDIRECT, STORED_HEADERS

OVERRIDES = {f"response-{name.lower()}": name for name in STORED_HEADERS if name != REDIRECT}
OF_THE_SOURCE = "x-amz-copy-source-"
_STORED_BYTES = 8 << 10
_RANGE = re.compile(r"bytes=([0-9]{0,18})-([0-9]{0,19})")
_FRESHNESS = ("Cache-Control", "Expires")
"""A cache renews its copy by those of a 304."""
_CONDITIONS = ("if-match", "if-none-match", "if-modified-since", "if-unmodified-since")
_SIGNING = "algorithm credential date expires signedheaders signature security-token content-sha256"
_OTHERS = "decoded-content-length sdk-checksum-algorithm checksum-mode copy-source"
_KNOWN = {f"x-amz-{name}" for name in f"{_SIGNING} {_OTHERS} mp-object-size user-agent api-version te".split()}
_KNOWN |= {*CHECKSUMS, REDIRECT.lower(), *(OF_THE_SOURCE + name for name in ("range", *_CONDITIONS))}
_KNOWN_VALUES = {
    ACL: ("private", "bucket-owner-full-control", PUBLIC_READ),
    "x-amz-storage-class": ("STANDARD",),
    "x-amz-metadata-directive": ("COPY", "REPLACE"),
    "x-amz-tagging-directive": ("COPY", "REPLACE"),
    "x-amz-trailer": tuple(CHECKSUMS),
    ALGORITHM: (*ALGORITHMS, *map(str.lower, ALGORITHMS)),
    TYPE: (OF_THE_BYTES, OF_THE_PARTS),
}


def expect_supported(call: Call, *, public_acls: bool) -> None:
    """A client that asks for encryption, a lock or public access must not believe that it has got it."""
    if "content-range" in call.headers:
        raise unsupported("Content-Range, which would write a part of a file")
    if asks_for_public(call) and not public_acls:
        raise unsupported(f"{ACL}: {PUBLIC_READ}, unless the kind has `public_acls = true`")
    for name, value in call.headers.items():
        is_known = name in _KNOWN or name.startswith(METADATA) or value in _KNOWN_VALUES.get(name, ())
        if name.startswith("x-amz-") and value and not is_known:
            raise unsupported(f"{name}: {value}" if name in _KNOWN_VALUES else name)


def asks_for_public(call: Call) -> bool:
    """As in S3, each write gives the ACL anew, so a copy of a public file is private unless it asks too."""
    return call.headers.get(ACL) == PUBLIC_READ


def to_store(call: Call) -> dict[str, str]:
    given = call.headers
    stored = {name: given[name.lower()] for name in STORED_HEADERS if name.lower() in given}
    encodings = [one for one in stored.pop("Content-Encoding", "").split(",") if one.strip() not in ("", "aws-chunked")]
    stored |= {"Content-Encoding": ",".join(encodings).strip()} if encodings else {}
    stored |= {name.removeprefix(METADATA): value for name, value in given.items() if name.startswith(METADATA)}
    if not (stored.get(REDIRECT) or "/").startswith(("/", "http://", "https://")):
        raise Error(400, "InvalidRedirectLocation", "A redirect must begin with /, http:// or https://.")
    if sum(len((name + value).encode()) for name, value in stored.items()) > _STORED_BYTES:
        raise Error(400, "MetadataTooLarge", f"A file's headers and metadata may have {_STORED_BYTES} bytes.")
    return stored


def of_a_copy(call: Call, source: File) -> dict[str, str]:
    """As in S3, a copy has a redirect only if its call gives one."""
    given, kept = to_store(call), dict(source.description.headers)
    if call.headers.get("x-amz-metadata-directive") == "REPLACE":
        return given
    kept.pop(REDIRECT, None)
    return kept | {name: value for name, value in given.items() if name == REDIRECT}


def to_send(call: Call, file: File) -> dict[str, str]:
    stored = file.description.headers
    headers = {"Content-Type": "binary/octet-stream", "Accept-Ranges": "bytes", **_validators(file)}
    headers |= {name if name in STORED_HEADERS else METADATA + name: value for name, value in stored.items()}
    headers |= {"x-amz-mp-parts-count": "1"} if "partNumber" in call.query else {}
    if call.headers.get("x-amz-checksum-mode", "").upper() == "ENABLED" and not span_asked(call, file):
        headers |= with_type(file.description.checksums)
    return headers | {name: call.query[asked] for asked, name in OVERRIDES.items() if asked in call.query}


def _validators(file: File) -> dict[str, str]:
    return {"ETag": file.description.etag, "Last-Modified": formatdate(file.description.modified, usegmt=True)}


def matches(tags: str, file: File) -> bool:
    return any(tag.strip().strip('"') in ("*", file.description.etag.strip('"')) for tag in tags.split(","))


def expect_conditions(headers: Mapping[str, str], file: File, prefix: str = "") -> None:
    match, none_match, modified_since, unmodified_since = (headers.get(prefix + name, "") for name in _CONDITIONS)
    if not matches(match, file) if match else _is_newer(file, unmodified_since):
        raise Error(412, "PreconditionFailed", "The file has changed.")
    if matches(none_match.replace("W/", ""), file) if none_match else _is_unchanged(file, modified_since):
        status, code = (412, "PreconditionFailed") if prefix else (304, "NotModified")
        stored = file.description.headers
        freshness = {name: stored[name] for name in _FRESHNESS if name in stored and not prefix}
        raise Error(status, code, "The file has not changed.", _validators(file) | freshness)


def _is_unchanged(file: File, date: str) -> bool:
    if file.description.follows_a_delete:  # A later date may be that of the deleted bytes.
        return _seconds(date) == file.description.modified
    return _is_newer(file, date) is False


def _is_newer(file: File, date: str) -> bool | None:
    """None if that is no date. A file whose time is unknown may have changed at any time."""
    return None if (seconds := _seconds(date)) is None else not 0 < file.description.modified <= seconds


def _seconds(date: str) -> int | None:
    return mktime_tz(parts) if (parts := parsedate_tz(date)) and 1 <= parts[0] <= 9999 else None


def span_asked(call: Call, file: File) -> range | None:
    """None for the whole file. A stored file is one part, however it was uploaded."""
    if "partNumber" in call.query:
        if "range" in call.headers:
            raise Error(400, "InvalidRequest", "Give either a Range or a partNumber.")
        if number(call.query["partNumber"], "partNumber", PART_NUMBERS) > 1:
            raise Error(416, "InvalidPartNumber", "The file is stored as one part.")
        return range(file.size) or None
    is_the_same = call.headers.get("if-range") in (None, file.description.etag)
    return span_of(call.headers.get("range", ""), file.size) if is_the_same else None


def span_of(header: str, size: int) -> range | None:
    """None unless the header is one well-formed range. S3 then sends the whole file."""
    first, last = found.groups() if (found := _RANGE.fullmatch(header)) else ("", "")
    if not (first or last) or (first and last and int(last) < int(first)):
        return None
    whole = range(size)
    span = whole[int(first) : int(last) + 1 if last else size] if first else whole[max(size - int(last), 0) :]
    if not span:
        raise Error(416, "InvalidRange", f"The file has {size} bytes.", {"Content-Range": f"bytes */{size}"})
    return span
