"""Markdown to an HTML fragment that cannot run script. The same text always gives the same bytes."""

import html
import re

import pyromark

MAX_HTML_BYTES = 12 << 20

_MARKDOWN = pyromark.Markdown(options=pyromark.Options.ENABLE_TABLES | pyromark.Options.ENABLE_STRIKETHROUGH)
# Every "<" that could open raw HTML. One that opens <https://...> cannot: a tag's name has no colon.
_OPENING_BRACKET = re.compile(r"<(?!https?://)")
# An address whose first segment has a colon, unless that ends a harmless scheme.
_UNSAFE_ADDRESS = re.compile(r'(<a href="|<img src=")(?!(?i:https?|mailto):)[^"/?#:]*+:[^"]*+')
# A line that could nest a thousand quotes or lists. The parser walks them all for each later line: minutes, for 2 MiB.
_TOO_DEEP = re.compile(r"[\r\n][-+*>.)0-9 \t\v\f]{1000}")


def render(data: bytes) -> bytes:
    text = data.decode().replace("\0", "\N{REPLACEMENT CHARACTER}")
    if not _TOO_DEEP.search("\n" + text):
        # The parser passes raw HTML through, so it never sees any: NUL stands in for the bracket until it has finished.
        fragment = _MARKDOWN.html(_OPENING_BRACKET.sub("\0", text)).replace("\0", "&lt;")
        page = _UNSAFE_ADDRESS.sub(r"\1", fragment).encode()
        if len(page) <= MAX_HTML_BYTES:
            return page
    return f"<pre>{html.escape(text, quote=False)}</pre>\n".encode()
