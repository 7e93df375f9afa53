import codecs
import json
from urllib.parse import quote

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from lorewiki.parsing import parse_edit
from lorewiki.views import wants_json
from siteswitch.frontends.http.headers import parse_condition, parse_name
from siteswitch.guard.http import Problem
from siteswitch.protocol.keys import Condition
from siteswitch.protocol.versions import pack

seeded = settings(derandomize=True, max_examples=500, deadline=None)


@seeded
@given(st.text(min_size=1, max_size=63))
def test_every_name_survives_a_url(name):
    assert parse_name(quote(name)) == parse_name(quote(name, safe="")) == name


@seeded
@given(st.text(), st.lists(st.text(min_size=1, max_size=63)), st.booleans())
def test_every_edit_survives_json(text, media, ensure_ascii):
    body = json.dumps({"text": text, "media": media}, ensure_ascii=ensure_ascii).encode()
    assert parse_edit(body) == parse_edit(codecs.BOM_UTF8 + body) == (text.encode(), media)


@seeded
@given(st.integers(0, 40), st.integers(0, 3), st.binary(max_size=4))
def test_a_damaged_edit_is_read_as_json_reads_it_or_refused(at, length, patch):
    body = bytearray(rb'{"text": "a\u00e9\ud83d\ude00", "media": ["b"]}')
    body[at : at + length] = patch
    try:
        text, _ = parse_edit(bytes(body))
    except Problem as problem:
        assert problem.status == 400
    else:
        assert text.decode() == json.loads(body.decode("utf-8-sig", errors="replace"))["text"]


@pytest.mark.parametrize(
    ("if_match", "if_none_match", "condition"),
    [
        (None, None, None),
        ("*", None, Condition(exists=True)),
        (None, "*", Condition(exists=False)),
        ('"3-7", "0-1"', None, Condition(one_of=(pack(3, 7), pack(0, 1)))),
        ('W/"3-7", "03-7", "a,b", "99999999-1"', None, Condition(one_of=())),
        ("*", "*", Condition(one_of=())),
    ],
)
def test_conditions(if_match, if_none_match, condition):
    assert parse_condition(if_match, if_none_match) == condition


@pytest.mark.parametrize("headers", [("3-7", None), ("", None), ('"3-7', None), ('*, "3-7"', None), (None, '"3-7"')])
def test_a_malformed_condition_is_refused_rather_than_ignored(headers):
    with pytest.raises(Problem, match="If-"):
        parse_condition(*headers)


@pytest.mark.parametrize(
    ("accept", "expected"),
    [
        ("", False),
        ("*/*", False),
        ("Application/JSON", True),
        ("application/json, text/plain, */*", True),
        ("text/html, application/json;q=0.9", False),
        ("text/html; q=0.2, application/json; charset=utf-8; q=0.5", True),
        ("application/json;q=0", False),
    ],
)
def test_json_is_served_when_it_is_preferred(accept, expected):
    assert wants_json(accept) == expected
