"""What a request asks for. Anything malformed is refused here, before the guard hears of it."""

import re
from contextlib import suppress
from urllib.parse import unquote_to_bytes

import msgspec

from lorewiki.problems import Problem
from siteswitch.guard import Condition, parse_version, show_version

MAX_NAME_BYTES = 255
MAX_TEXT_BYTES = 2 << 20
MAX_FILE_BYTES = 1 << 30
MAX_MEDIA = 1000
MAX_IDEMPOTENCY_KEY_LENGTH = 1024
# JSON may spend six bytes on each byte of a string.
MAX_EDIT_BYTES = 6 * (MAX_TEXT_BYTES + MAX_MEDIA * (MAX_NAME_BYTES + 2))

_TAG = re.compile(r'(W/)?"([^"]*)"')
_TAG_LIST = re.compile(r'(?:[ \t,]*+(?:W/)?"[^"]*+")++[ \t,]*+')


class _Edit(msgspec.Struct):
    text: str
    media: list[str] | None = None


_decode_edit = msgspec.json.Decoder(_Edit).decode


def _checked_name(name: bytes) -> str:
    if not 1 <= len(name) <= MAX_NAME_BYTES:
        raise Problem(400, f"A title or file name must be 1 to {MAX_NAME_BYTES} bytes long, not {len(name)}.")
    try:
        return name.decode()
    except UnicodeDecodeError:
        raise Problem(400, "A title or file name must be UTF-8.") from None


def parse_name(escaped: str) -> str:
    """The rest of a path, percent-decoded once and otherwise untouched."""
    return _checked_name(unquote_to_bytes(escaped.encode(errors="surrogateescape")))


def parse_edit(body: bytes) -> tuple[bytes, list[str]]:
    """A page's text, as UTF-8, and the names of its files."""
    try:
        edit = _decode_edit(body)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise Problem(400, f"The body must be JSON with `text` and, optionally, `media`: {error}") from None
    text, media = edit.text.encode(), edit.media or []
    if len(text) > MAX_TEXT_BYTES:
        raise Problem(413, f"The text is {len(text)} bytes long; the limit is {MAX_TEXT_BYTES}.")
    if len(media) > MAX_MEDIA:
        raise Problem(400, f"The page lists {len(media)} files; the limit is {MAX_MEDIA}.")
    return text, [_checked_name(name.encode()) for name in media]


def parse_condition(if_match: str | None, if_none_match: str | None) -> Condition | None:
    if if_none_match not in (None, "*"):
        raise Problem(400, "On a write, If-None-Match must be *.")
    if if_match is None:
        return Condition(exists=False) if if_none_match else None
    if if_match != "*" and not _TAG_LIST.fullmatch(if_match):
        raise Problem(400, 'If-Match must be * or a list of quoted ETags, such as "3-1042".')
    if if_none_match:
        return Condition(one_of=())  # Nothing both exists and does not.
    if if_match == "*":
        return Condition(exists=True)
    versions = []
    for weak, tag in _TAG.findall(if_match):
        # A weak or foreign tag is well formed, and matches nothing.
        with suppress(ValueError):
            if not weak and show_version(version := parse_version(tag)) == tag:
                versions.append(version)
    return Condition(one_of=tuple(versions))


def parse_idempotency_key(key: str | None) -> str | None:
    if key is not None and not (1 <= len(key) <= MAX_IDEMPOTENCY_KEY_LENGTH and key.isprintable()):
        raise Problem(400, f"Idempotency-Key must be 1 to {MAX_IDEMPOTENCY_KEY_LENGTH} printable characters.")
    return key
