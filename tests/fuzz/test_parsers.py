"""Each parser that the project wrote, given any bytes: it gives a right answer or its own refusal, and nothing else.

The tests damage good examples, from a fixed seed. `fuzz.py` runs the same checks for longer, guided by coverage.
"""

import asyncio
import contextlib
import functools
import json
import re
import tempfile
from html.parser import HTMLParser
from importlib.resources import files
from pathlib import Path
from urllib.parse import quote, urlsplit

import pytest
from hypothesis import HealthCheck, given, settings
from hypothesis import strategies as st

from lorewiki.parsing import parse_edit
from lorewiki.render import render
from lorewiki.views import wants_json
from siteswitch import config, escaping
from siteswitch.frontends.http import headers
from siteswitch.guard.http import Problem
from siteswitch.network.frames import Framed, frame
from siteswitch.network.https import Stranger, Tokens
from siteswitch.protocol import versions
from siteswitch.stores import object_names
from siteswitch.stores.postgres import columns

PARSERS = {}


def parser(*examples):
    def register(check):
        PARSERS[check.__name__] = check, examples
        return check

    return register


def header(data):
    """As aiohttp decodes one."""
    return data.decode(errors="surrogateescape")


@parser(b"3-1042", b"1048575-8796093022207")
def version(data):
    with contextlib.suppress(ValueError):
        found = versions.parse(header(data))
        assert 0 <= found < 1 << 63
        assert [versions.epoch_of(found), versions.sequence_of(found)] == list(map(int, data.split(b"-")))


@parser(b"v1/media/Logo=2Epng.3-1042", object_names.name_of((("page", "ß" * 100), versions.ORIGIN)).encode())
def object_name(data):
    if found := object_names.object_of(header(data)):
        assert object_names.name_of(found).encode() == data
        assert object_names.object_of(object_names.name_of(found)) == found


@parser(b"page\0Title")
def key_column(data):
    key = "page", data.decode(errors="replace")
    assert columns.to_key(columns.from_key(key)) == key


@parser(b"Stra%C3%9Fe/a%20b", b"%25" * 255)
def name_in_a_path(data):
    with contextlib.suppress(Problem):
        name = headers.parse_name(header(data))
        assert 1 <= len(name.encode()) <= 255
        assert headers.parse_name(quote(name)) == name


@parser(b'"3-1042", W/"1-1", "x"', b"*")
def if_match(data):
    with contextlib.suppress(Problem):
        condition = headers.parse_condition(header(data), None)
        assert (condition.one_of is None) == (data == b"*"), "a condition was dropped"
        for found in condition.one_of or ():
            assert re.search(b"(?<!W/)" + headers.etag(found).encode(), data)


@parser(b"edit 17")
def idempotency_key(data):
    with contextlib.suppress(Problem):
        assert headers.parse_idempotency_key(header(data)).encode() == data


@parser(b"text/html;q=0.9, application/json; q=1.0")
def accept(data):
    assert not wants_json(header(data)) or "application/json" in header(data).lower()


@parser(b"Bearer secret")
def authorization(data):
    with contextlib.suppress(Stranger):
        assert Tokens("tokens", {"ann": config.Secret("secret")}).identify(header(data)) == "ann"
        assert header(data).split()[1:] == ["secret"]


@parser(b'{"text": "a\\u00df\\ud83d\\ude00\\n", "media": ["Logo.png"], "other": [1e9, null]}')
def edit(data):
    with contextlib.suppress(Problem):
        text, media = parse_edit(data)
        with contextlib.suppress(RecursionError):
            expected = json.loads(data.decode(errors="replace"), strict=False)
            assert (text.decode(), media) == (expected["text"], expected.get("media") or [])


class Harmless(HTMLParser):
    def handle_starttag(self, tag, attrs):
        assert re.fullmatch("a|blockquote|br|code|em|h[1-6r]|img|li|ol|p|pre|strong|ul", tag)
        for name, value in attrs:
            assert name in ("alt", "class", "href", "src", "start", "title")
            if name in ("href", "src") and not value.lower().startswith("data:image/"):
                assert urlsplit(value.partition("/")[0]).scheme not in ("javascript", "vbscript", "data")


@parser(b"# a\n<script>x</script> [a](JaVa&#115;cript:x 't') <https://a.example/b> ![a](b)\n\n```c\n1. *x*")
def markdown(data):
    Harmless().feed(render(data.decode(errors="replace").encode()).decode())


@parser(b"=1+1\x1b[2J\r\n\xe2\x80\xae\\n\xff")
def escapes(data):
    text = header(data)
    assert escaping.name(text).encode("latin-1", "backslashreplace").decode("unicode_escape") == text
    assert not re.search("[\0-\x1f\x7f-\x9f]", escaping.name(text) + escaping.json_line(text))
    assert json.loads(escaping.json_line(text)) == text
    assert escaping.cell(text).removeprefix("'") == text
    assert not escaping.cell(text).lstrip().startswith(tuple("=+-@"))


@functools.cache
def folder():
    return tempfile.TemporaryDirectory()


TEMPLATE = files("siteswitch.cli").joinpath("template.toml").read_bytes()


@parser(TEMPLATE, re.sub(rb" *#.*|(?<=\n)\n", b"", TEMPLATE), b"a = " + b"[" * 600, b"format = " + b"1" * 5000)
def configuration(data):
    (path := Path(folder().name) / "siteswitch.toml").write_bytes(data)
    with contextlib.suppress(config.ConfigError):
        loaded = config.load(path)
        assert len(loaded.sites) == 2
        assert loaded.first_writer in loaded.sites


class Frames(Framed):
    def __init__(self, pieces):
        super().__init__()
        self.frames = []
        for piece in pieces:
            self.data_received(piece)

    def frame_received(self, kind, number, body):
        self.frames.append(frame(kind, number, body))


@parser(frame(0, 1, b"call") + frame(3) + frame(1, 2, b"reply"))
def frames(data):
    async def split(size):
        return Frames(data[start : start + size] for start in range(0, len(data), size)).frames

    async def check():
        whole = await split(len(data) or 1)
        assert data.startswith(b"".join(whole))
        assert await split(1) == await split(7) == whole

    asyncio.run(check())


TELLING = st.sampled_from([bytes([byte]) for byte in b"\0\n\r \"'%,-./09:<=[\\]{}\xc3\xff"])
DAMAGE = st.tuples(st.floats(0, 1), st.integers(0, 8), st.one_of(st.binary(max_size=6), TELLING))


@pytest.mark.parametrize("name", PARSERS)
@settings(derandomize=True, deadline=None, max_examples=300, suppress_health_check=list(HealthCheck))
@given(which=st.integers(0, 9), damage=st.lists(DAMAGE, max_size=4))
def test_a_damaged_example_is_read_rightly_or_refused(name, which, damage):
    check, examples = PARSERS[name]
    data = examples[which % len(examples)]
    for share, length, patch in damage:
        at = int(share * len(data))
        data = data[:at] + patch + data[at + length :]
    check(data)
