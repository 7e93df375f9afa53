"""Whatever grows with the site is read a page at a time, behind a cursor that the client hands back."""

import base64

import msgspec

from siteswitch.api.routing import Refusal
from siteswitch.protocol.cases import Finding
from siteswitch.protocol.keys import Key

BATCH = 5000
"""Lines read at once: few enough that encoding them never holds up an operation on the same controller."""

Cursor = tuple[Key, str]


def cursor_after(line: Finding) -> str:
    return base64.urlsafe_b64encode(msgspec.json.encode((line.key, line.operation))).decode()


def cursor_from(text: str | None) -> Cursor | None:
    try:
        return None if text is None else msgspec.json.decode(base64.urlsafe_b64decode(text), type=Cursor)
    except (ValueError, msgspec.DecodeError) as error:
        raise Refusal(400, "`after` must be the `next` of an earlier page.") from error
