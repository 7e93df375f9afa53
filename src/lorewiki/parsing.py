"""What an edit asks for. Anything malformed is refused here, before the guard hears of it."""

import codecs

import msgspec

from siteswitch.guard.http import Problem, checked_name

MAX_NAME_BYTES = 255
MAX_TEXT_BYTES = 2 << 20
MAX_MEDIA = 1000
# JSON may spend six bytes on each byte of a string.
MAX_EDIT_BYTES = 6 * (MAX_TEXT_BYTES + MAX_MEDIA * (MAX_NAME_BYTES + 2))


class _Edit(msgspec.Struct):
    text: str
    media: list[str] | None = None


_decode_edit = msgspec.json.Decoder(_Edit).decode


def parse_edit(body: bytes) -> tuple[bytes, list[str]]:
    """A page's text, as UTF-8, and the names of its files."""
    try:
        edit = _decode_edit(body.removeprefix(codecs.BOM_UTF8))
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise Problem(400, f"The body must be JSON with `text` and, optionally, `media`: {error}") from None
    text, media = edit.text.encode(), edit.media or []
    if len(text) > MAX_TEXT_BYTES:
        raise Problem(413, f"The text is {len(text)} bytes long; the limit is {MAX_TEXT_BYTES}.")
    if len(media) > MAX_MEDIA:
        raise Problem(400, f"The page lists {len(media)} files; the limit is {MAX_MEDIA}.")
    return text, [checked_name(name.encode(), "A file name") for name in media]
