from html.parser import HTMLParser
from urllib.parse import urlsplit

import psutil
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from lorewiki.parsing import MAX_TEXT_BYTES
from lorewiki.render import MAX_HTML_BYTES, render

TAGS = {"a", "blockquote", "br", "code", "em", "hr", "img", "li", "ol", "p", "pre", "strong", "ul"}
TAGS |= {f"h{level}" for level in range(1, 7)}
ATTRIBUTES = {"alt", "class", "href", "src", "start", "title"}
PIECES = [
    *"<>[]()!\"'`*_~|\\&:/?#= \t\n\r\0\x01a",
    *("<script>", "</script>", "<img src=x onerror=alert(1)>", "<!--", "-->", "<?", "<![CDATA[", "<a href="),
    *("javascript:", "JaVa", "script:", "data:", "vbscript:", "https://", "<http://", "mailto:", "\u017f"),
    *(
        "&lt;",
        "&#0;",
        "&#9;",
        "&#x6a;",
        "&colon;",
        "&quot;",
        "[a](",
        "![a](",
        "[a]: ",
        "[a]",
        "```",
        "\n\n",
        "|-|",
        "1. ",
    ),
]


class Inspector(HTMLParser):
    def handle_starttag(self, tag, attrs):
        assert tag in TAGS
        for name, value in attrs:
            assert name in ATTRIBUTES
            if name in ("href", "src"):
                assert urlsplit(value.partition("/")[0]).scheme not in ("javascript", "vbscript", "data")

    def handle_comment(self, data):
        pytest.fail(f"raw HTML came through: {data!r}")

    handle_pi = handle_decl = unknown_decl = handle_comment


@pytest.mark.parametrize(
    ("text", "html"),
    [
        ("", ""),
        ("# Straße *x*", "<h1>Straße <em>x</em></h1>\n"),
        ("<script>alert(1)</script>", "<p>&lt;script&gt;alert(1)&lt;/script&gt;</p>\n"),
        ("`<b>` if x <y", "<p><code>&lt;b&gt;</code> if x &lt;y</p>\n"),
        ("<https://a.example/b>", '<p><a href="https://a.example/b">https://a.example/b</a></p>\n'),
        ("[a](/pages/Help:Links)", '<p><a href="/pages/Help:Links">a</a></p>\n'),
        ("[a](JaVa&#115;cript:alert(1))", '<p><a href="">a</a></p>\n'),
        ("![a](data:image/svg+xml,x)", '<p><img src="" alt="a" /></p>\n'),
        ("a\0b", "<p>a\N{REPLACEMENT CHARACTER}b</p>\n"),
    ],
)
def test_examples(text, html):
    assert render(text.encode()).decode() == html


@settings(derandomize=True, max_examples=3000, deadline=None)
@given(st.lists(st.sampled_from(PIECES), max_size=30).map("".join))
def test_no_text_gives_html_that_can_run_script(text):
    html = render(text.encode()).decode()
    Inspector().feed(html)
    assert "\0" not in html


@pytest.mark.parametrize("unit", [">", "[", "&", "<", "- ", "*a **a ", "[a](<b", "![[]()", "[a](b", "a|\n-|\n", "~~a "])
def test_the_worst_text_of_full_size_has_bounded_html(unit):
    text = unit.encode() * (MAX_TEXT_BYTES // len(unit))
    assert 0 < len(render(text)) <= MAX_HTML_BYTES


@pytest.mark.parametrize("start", ["[a](b '", "+ " * 300_000, "> " * 300_000], ids=["open title", "lists", "quotes"])
def test_text_that_takes_other_parsers_minutes_is_rendered(start):
    assert b"\na\na\n" in render((start + "a\n" * 500_000).encode())


def test_rendering_leaks_no_memory():
    text, process = b"word " * 200_000, psutil.Process()
    render(text)
    before = process.memory_info().rss
    for _ in range(200):
        render(text)
    assert process.memory_info().rss - before < 50 * len(text)
