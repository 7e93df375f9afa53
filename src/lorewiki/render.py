"""Markdown to an HTML fragment that cannot run script. The same text always gives the same bytes.

The renderer is GitHub's cmark, whose default mode drops raw HTML and empties dangerous addresses. Its time is linear
even on hostile text, and it releases the GIL.
"""

import ctypes
import html

from cmarkgfm._cmark import ffi, lib  # type: ignore[import-untyped]

MAX_HTML_BYTES = 12 << 20

_STAND_IN = b"\x01"
_free = ctypes.CFUNCTYPE(None, ctypes.c_void_p)(("free", ctypes.CDLL(None)))


def render(data: bytes) -> bytes:
    # So that raw HTML is shown rather than dropped, the parser sees no "<" but those that open an autolink.
    text = data.replace(_STAND_IN, "\N{REPLACEMENT CHARACTER}".encode()).replace(b"<", _STAND_IN)
    for scheme in (b"http://", b"https://"):
        text = text.replace(_STAND_IN + scheme, b"<" + scheme)
    fragment = _commonmark(text).replace(_STAND_IN, b"&lt;")
    if len(fragment) <= MAX_HTML_BYTES:
        return fragment
    # Deep nesting can turn each byte into 27. Such text is shown as it was typed.
    return f"<pre>{html.escape(data.decode(), quote=False)}</pre>\n".encode()


def _commonmark(text: bytes) -> bytes:
    """The package's own wrappers never free their result, which would leak every page."""
    result = lib.cmark_markdown_to_html(text, len(text), lib.CMARK_OPT_DEFAULT)
    try:
        return bytes(ffi.string(result))
    finally:
        _free(int(ffi.cast("uintptr_t", result)))
