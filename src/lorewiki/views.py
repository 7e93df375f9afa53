"""How a page or a file is shown. Neither can run script in a reader's browser."""

import functools
import re
from html import escape
from urllib.parse import quote

import msgspec

from siteswitch.guard import Found, Payload, show_version

_EMPTY = Payload()
# A cache in between must ask each time, or it could show a page after its delete.
_ASK_EACH_TIME = {"Cache-Control": "no-cache"}
_PAGE_HEADERS = {
    "Content-Security-Policy": "default-src 'none'; img-src 'self' https:; base-uri 'none'; form-action 'none'",
    "Vary": "Accept",
    **_ASK_EACH_TIME,
}
_HTML_HEADERS = {"Content-Type": "text/html; charset=utf-8", **_PAGE_HEADERS}
_JSON_HEADERS = {"Content-Type": "application/json", **_PAGE_HEADERS}

# Only formats that cannot carry script are shown in place. Anything else, SVG and HTML included, is a download.
_PICTURES = {"avif": "avif", "gif": "gif", "jpeg": "jpeg", "jpg": "jpeg", "png": "png", "webp": "webp"}
_ACCEPTED = re.compile(r"(application/json|text/html)(?:[^,]*?;\s*q=([01](?:\.[0-9]*)?))?")


@functools.lru_cache(maxsize=64)
def wants_json(accept: str) -> bool:
    weights = {kind: float(weight or 1) for kind, weight in _ACCEPTED.findall(accept.lower())}
    return 0 < weights.get("application/json", 0) >= weights.get("text/html", 0)


class _Page(msgspec.Struct, gc=False):
    title: str
    version: str
    text: str
    html: str
    media: list[str]


def page_as_json(title: str, page: Found) -> tuple[dict[str, str], bytes]:
    fragment, media = (page.body or _EMPTY).read().decode(), [name for _, name in page.links]
    shown = _Page(title, show_version(page.version), page.data.decode(), fragment, media)
    return _JSON_HEADERS, msgspec.json.encode(shown)


def page_as_html(title: str, page: Found) -> tuple[dict[str, str], bytes]:
    heading = escape(title)
    head = f'<!doctype html>\n<meta charset="utf-8">\n<title>{heading}</title>\n<h1>{heading}</h1>\n<main>\n'
    files = "".join(f'<li><a href="/media/{quote(name, safe="")}">{escape(name)}</a></li>\n' for _, name in page.links)
    foot = f"</main>\n<h2>Files</h2>\n<ul>\n{files}</ul>\n" if files else "</main>\n"
    return _HTML_HEADERS, b"".join((head.encode(), (page.body or _EMPTY).read(), foot.encode()))


def file(name: str, found: Found) -> tuple[dict[str, str], Payload]:
    picture = _PICTURES.get(name.rpartition(".")[2].lower())
    headers = {
        "Content-Type": f"image/{picture}" if picture else "application/octet-stream",
        "Content-Disposition": "inline" if picture else "attachment",
        "Content-Security-Policy": "default-src 'none'; sandbox",
        "X-Content-Type-Options": "nosniff",
        **_ASK_EACH_TIME,
    }
    if encoding := found.headers and found.headers.get("Content-Encoding"):
        headers["Content-Encoding"] = encoding
    return headers, found.body or _EMPTY
