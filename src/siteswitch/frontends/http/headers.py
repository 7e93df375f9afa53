"""What a request's path and headers ask for. Anything malformed is refused here, before the guard hears of it."""

import re
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from typing import TypedDict
from urllib.parse import unquote_to_bytes

from aiohttp import web

from siteswitch.frontends.http.problems import Problem
from siteswitch.guard import Condition, arguments, parse_version, show_version
from siteswitch.network.hang_ups import has_closed, waited_s
from siteswitch.protocol.keys import MAX_NAME_BYTES
from siteswitch.protocol.recent_puts import PATIENCE_S
from siteswitch.runtime import clock

MAX_IDEMPOTENCY_KEY_LENGTH = 1024

_TAG = re.compile(r'(W/)?"([^"]*)"')
_TAG_LIST = re.compile(r'(?:[ \t,]*+(?:W/)?"[^"]*+")++[ \t,]*+')


class Terms(TypedDict):
    condition: Condition | None
    idempotency_key: str | None
    actor: str | None
    has_hung_up: Callable[[], bool]
    unread_since: float | None


def etag(version: int) -> str:
    return f'"{show_version(version)}"'


def has_hung_up(request: web.BaseRequest) -> bool:
    transport = request.transport
    return transport is None or transport.is_closing() or has_closed(transport.get_extra_info("socket").fileno())


def unread_since(request: web.BaseRequest) -> float | None:
    """When the request came, if its client may have given up on it before this process read it."""
    if not (transport := request.transport) or transport.is_closing():
        return None  # It has hung up.
    wait_s = waited_s(transport.get_extra_info("socket"))
    return clock.now() - wait_s if wait_s > PATIENCE_S else None


def write_terms(request: web.BaseRequest, actor_header: str = "Siteswitch-Actor") -> Terms:
    """The arguments for `put` or `delete`."""

    def header(name: str) -> str | None:
        return ", ".join(request.headers.getall(name)).strip() if name in request.headers else None

    return {
        "condition": parse_condition(header("If-Match"), header("If-None-Match")),
        "idempotency_key": parse_idempotency_key(header("Idempotency-Key")),
        "actor": arguments.actor(header(actor_header)),
        "has_hung_up": partial(has_hung_up, request),
        "unread_since": unread_since(request),
    }


def checked_name(name: bytes, what: str = "A name") -> str:
    if not 1 <= len(name) <= MAX_NAME_BYTES:
        raise Problem(400, f"{what} must be 1 to {MAX_NAME_BYTES} bytes long, not {len(name)}.")
    try:
        return name.decode()
    except UnicodeDecodeError:
        raise Problem(400, f"{what} must be UTF-8.") from None


def parse_name(escaped: str) -> str:
    """The rest of a path, percent-decoded once and otherwise untouched."""
    if escaped.isascii() and "%" not in escaped and 1 <= len(escaped) <= MAX_NAME_BYTES:
        return escaped
    return checked_name(unquote_to_bytes(escaped.encode(errors="surrogateescape")))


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
