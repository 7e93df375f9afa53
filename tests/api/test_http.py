import csv
import gzip
import io
import json
import socket
import ssl
from urllib.parse import urlencode

import msgspec
import pytest

from siteswitch.protocol.operations import Rejoin, Resolve, Switch
from siteswitch.protocol.versions import pack
from siteswitch.stores.base import StoreError


def test_every_described_route_needs_a_token_and_every_action_an_operator(pair):
    paths = pair.call("/openapi.json", token=None)[2]["paths"]
    assert {"/api/status", "/api/switch"} <= paths.keys()
    for path, methods in paths.items():
        body = {"to": "west"} if "post" in methods else None
        path = path.format(id="x")
        for token in (None, "wrong", "ac", "é"):
            assert pair.call(path, body, token)[0] == 401, path
        assert (pair.call(path, body, "look")[0] == 403) == (body is not None or "conflict" in path), path
    assert pair.east.operations == {}


@pytest.mark.parametrize("path", ["/api/report/findings", "/api/report/export"])
def test_a_report_lists_conflicts_only_to_an_operator(pair, path):
    pair.east.lose(["Contested"], state="conflict")
    assert "Contested" in str(pair.call(f"{path}?operation=f1")[2])
    assert "Contested" not in str(pair.call(f"{path}?operation=f1", token="look")[2])
    assert pair.call(f"{path}?operation=f1&state=conflict", token="look")[0] == 403


def test_a_viewers_export_is_whole_or_refused(pair):
    path = "/api/report/export?operation=f1"
    pair.east.lose(["Contested", "Lost"])
    assert pair.call(path, token="look")[2].count(b"\n") == 2
    pair.east.lines[0] = msgspec.structs.replace(pair.east.lines[0], state="conflict")
    assert pair.call(path, token="look")[0] == 403
    assert json.loads(pair.call(f"{path}&state=open", token="look")[2])["key"] == "Lost"


def test_a_plain_post_returns_the_ended_operation_as_the_command_does(pair):
    status, _, answer = pair.call("/api/switch", {"to": "west"})
    assert (status, answer["outcome"], answer["who"]) == (200, "done", "oncall")
    assert answer.keys() == pair.run("switch", "--to", "west", "--yes", "--json")[1].keys()
    pair.east.outcome = "aborted"
    assert pair.call("/api/switch", {"to": "west"})[0] == 409


def test_an_order_and_a_token_saved_on_windows_read_the_same(pair, monkeypatch):
    assert pair.call("/api/switch", '{"to": "west"}\r\n'.encode("utf-8-sig"))[0] == 200
    assert pair.east.orders() == [Switch(to="west")]
    monkeypatch.setenv("SITESWITCH_TOKEN", "look\r")
    assert pair.run("status", "--json")[0] == 0


def test_an_order_with_an_id_may_be_a_resend_unless_its_sender_says_otherwise(pair):
    for headers in ({}, {"Idempotency-Key": "a"}, {"Idempotency-Key": "b", "Siteswitch-Attempt": "1"}):
        pair.call("/api/switch", {"to": "west"}, headers=headers)
    assert pair.east.only_copies == [True, False, True]


def test_an_id_starts_one_operation_and_fits_one_order(pair):
    headers = {"Idempotency-Key": "once"}
    assert [pair.call("/api/switch", {"to": to}, headers=headers)[0] for to in ("west", "west", "east")] == [
        200,
        200,
        422,
    ]
    assert pair.east.orders() == [Switch(to="west")]


@pytest.mark.parametrize(
    ("path", "body", "expected"),
    [
        ("/api/switch", b"", 400),
        ("/api/switch", b"\xff{", 400),
        ("/api/switch", b'{"to": "\xff"}', 400),
        ("/api/switch", b"[" * 10_000, 400),
        ("/api/switch", {"to": "witness"}, 400),
        ("/api/switch", {"to": "west", "dryrun": True}, 400),
        ("/api/switch", {"to": "west", "type": "failover"}, 400),
        ("/api/switch?dry_run=true", {"to": "west"}, 400),
        ("/api/switch", {"to": "west", "max_pause_s": 0}, 400),
        ("/api/arm", {"to": "west", "after_s": 2.9}, 400),
        ("/api/arm", {"to": "west", "lose_at_most": -1}, 400),
        ("/api/arm", {"to": "witness"}, 400),
        ("/api/switch", {"to": "west", "expect_epoch": 10**30}, 400),
        ("/api/switch", {"to": "west", "why": "x" * 100_000}, 413),
        ("/api/failover", {"to": "west", "confirm_down": ["mars"]}, 400),
        ("/api/resolve", {"kind": "page", "key": "x" * 256, "keep": "current"}, 400),
        ("/api/resolve", {"kind": "page", "key": "x", "keep": "current", "version": "7"}, 400),
        ("/api/explain?kind=pgae&key=x", None, 400),
        ("/api/report/findings?operation=f1&after=junk", None, 400),
        ("/api/report/findings?operation=f1&limit=999999", None, 400),
        ("/api/report/export?operation=missing", None, 404),
        ("/api/operations/missing", None, 404),
        ("/api/switch", None, 405),
        ("/console/../server.py", None, 404),
    ],
    ids=lambda value: repr(value)[:50],
)
def test_bad_input_is_refused_with_a_problem(pair, path, body, expected):
    status, headers, problem = pair.call(path, body)
    assert (status, problem["status"], headers["Content-Type"]) == (expected, expected, "application/problem+json")
    assert pair.east.operations == {}


def test_a_broken_gzip_body_is_refused_and_a_sound_one_is_read(pair):
    packed, headers = gzip.compress(b'{"to": "west"}'), {"Content-Encoding": "gzip"}
    for broken in (b"not gzip at all", packed[:12] + bytes(20)):
        assert pair.call("/api/switch", broken, headers=headers)[0] == 400
    assert pair.east.operations == {}
    assert pair.call("/api/switch", packed, headers=headers)[0] == 200


def test_names_and_versions_reach_the_desk_exactly(pair, titles):
    for title in titles:
        assert pair.call("/api/explain?" + urlencode({"kind": "page", "key": title}))[2] == {"key": title}
    answer = pair.call("/api/resolve", {"kind": "page", "key": "A", "keep": "current", "version": "9000-1"})[2]
    assert pair.east.orders() == [Resolve(key=("page", "A"), keep="current", version=pack(9000, 1))]
    assert answer["order"]["version"] == "9000-1"


def test_pages_of_a_filtered_report_hold_each_line_once(pair):
    pair.east.lose(f"Page-{n}" for n in range(12_000) if n % 100)
    pair.east.lose((f"Page-{n}" for n in range(0, 12_000, 100)), "stale")
    seen, query = [], {"operation": "f1", "finding": "stale", "limit": 7}
    while query.get("after", "") is not None:
        page = pair.call(f"/api/report/findings?{urlencode(query)}")[2]
        seen += [line["key"] for line in page["findings"]]
        query["after"] = page["next"]
    assert seen == sorted(f"Page-{n}" for n in range(0, 12_000, 100))


def test_a_search_and_the_list_of_what_was_given_up_find_a_write_behind_its_keys_line(pair):
    pair.east.lose(["Plan"])
    [line] = pair.east.lines
    pair.east.lines.append(msgspec.structs.replace(line, version=line.version - 1, state="given_up", actor="ada"))

    def actors(query):
        return [line["actor"] for line in pair.call(f"/api/report/findings?operation=f1{query}")[2]["findings"]]

    assert [*map(actors, ["", "&search=plan", "&search=ada", "&state=given_up"])] == [[None], [None], ["ada"], ["ada"]]


def test_the_totals_count_a_write_behind_its_keys_line(pair):
    pair.east.lose(["Plan"])
    [line] = pair.east.lines
    pair.east.lines.append(msgspec.structs.replace(line, version=line.version - 1, state="given_up"))
    report = pair.call("/api/report")[2]
    assert (report["states"], report["writes"]) == ({"open": 1}, {"open": 1, "given_up": 1})
    assert "1 lost for good" in report["summary"][-1]


def test_exports_keep_every_title_and_start_no_formula(pair, titles):
    pair.east.lose(titles)
    jsonl = pair.call("/api/report/export?operation=f1")[2].decode()
    assert [json.loads(line)["key"] for line in jsonl.splitlines()] == sorted(titles)
    text = pair.call("/api/report/export?operation=f1&format=csv")[2].decode()
    cells = [row["key"] for row in csv.DictReader(io.StringIO(text, newline=""))]
    assert not any(cell.lstrip().startswith(tuple("=+-@")) for cell in cells)
    assert [cell.removeprefix("'") for cell in cells] == sorted(titles)


def test_a_database_that_is_away_gives_503(pair):
    async def away(limit):
        raise StoreError("no answer")

    pair.east.history = away
    assert pair.call("/api/operations")[0] == 503


def test_an_unknown_lag_has_no_sample(pair):
    lines = pair.call("/metrics", token=None)[2].decode().splitlines()
    assert [line for line in lines if line.startswith("siteswitch_store") and '"blobs"' in line] == [
        'siteswitch_store_lag_known{site="west",store="blobs"} 0.0'
    ]
    assert 'siteswitch_store_behind_seconds{site="west",store="rows"} 0.25' in lines


def test_the_command_calls_only_its_first_copy_of_an_order_the_only_one(pair):
    async def fail(*_, only_copy):
        pair.west.only_copies.append(only_copy)
        raise StoreError("it may have started")

    pair.west.start = fail
    assert pair.run("switch", "--to", "west", "--yes", "--json")[0] == 0
    assert (pair.west.only_copies, pair.east.only_copies) == ([True], [False])


def test_without_the_writers_records_no_report_passes_for_complete(pair):
    pair.east.informed = pair.west.informed = False
    for command in (["report"], ["conflicts", "list"]):
        code, answer, _ = pair.run(*command, "--json")
        assert (code, answer["outcome"]) == (6, "unknown")
    assert b"operations may be missing" in pair.run("history")[1]
    pair.west.informed = True
    assert pair.run("report", "--json")[0] == 0


def test_an_order_that_cannot_be_followed_for_a_while_is_not_answered_as_a_refusal(pair):
    watch, failures = pair.east.watch, [StoreError("west does not answer")]

    async def fail_once(*arguments):
        if failures:
            raise failures.pop()
        return await watch(*arguments)

    pair.east.watch = fail_once
    assert pair.call("/api/switch", {"to": "west"})[0] == 200


def test_a_plain_report_names_open_findings_though_no_failover_has_run(pair):
    pair.east.lose(["Lost"])
    pair.east.operations.clear()
    assert b"Not settled: f1" in pair.run("report")[1]


def test_one_silent_shard_does_not_take_the_whole_report_away(pair):
    pair.east.lose(["Lost"])
    pair.east.silence(1)
    status, _, report = pair.call("/api/report")
    assert (status, report["total"], report["complete"], "shard 1" in report["reason"]) == (200, 1, False, True)
    for path in ("/api/conflicts?limit=9", "/api/report/findings?operation=f1"):
        assert pair.call(path)[0] == 503
        assert pair.call(f"{path}&partial=true")[2]["silent_shards"] == [1]
    code, _, said = pair.run("report")
    assert (code, "until every shard answers" in said) == (5, True)


@pytest.mark.parametrize("words", [(), ("--json",), ("--format", "csv")])
def test_an_incomplete_report_needs_attention(pair, words):
    pair.east.lose(["Lost"])
    for complete, code in ((True, 0), (False, 5)):
        pair.east.operations["f1"].complete = complete
        assert pair.run("report", *words)[0] == code


def test_explain_says_when_it_may_lack_findings(pair):
    assert b"writer's records" not in pair.run("explain", "page", "Lost")[1]
    pair.east.informed = False
    assert b"writer's records" in pair.run("explain", "page", "Lost")[1]


def test_only_a_failover_or_an_audit_has_a_report(pair):
    pair.east.lose([])
    pair.east.operations["r1"] = msgspec.structs.replace(pair.east.operations["f1"], id="r1", order=Rejoin("west"))
    for path in ("/api/report", "/api/report/export"):
        status, _, refusal = pair.call(f"{path}?operation=r1")
        assert (status, "The latest is f1" in str(refusal)) == (404, True)


def test_a_line_names_the_file_that_its_page_waits_for(pair):
    async def missing_links(keys):
        return {key: [("media", "gone.png")] for key in keys}

    pair.east.lose(["Lost"])
    pair.east.lines = [msgspec.structs.replace(pair.east.lines[0], finding="dangling", note="")]
    pair.east.missing_links = missing_links
    assert pair.call("/api/report/findings?operation=f1")[2]["findings"][0]["note"] == "it waits for media gone.png"
    assert b"media gone.png" in pair.run("explain", "page", "Lost")[1]


def test_the_log_of_a_malformed_request_holds_no_token(pair, caplog):
    tls = ssl.create_default_context(cafile=pair.config.tls.ca_file)
    plain = socket.create_connection(("127.0.0.1", pair.ports["east"]))
    with tls.wrap_socket(plain, server_hostname="127.0.0.1") as connection:
        connection.sendall(b"GET /api/status HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer top-secret\r\r\n\r\n")
        assert b" 400 " in connection.recv(100)
    assert "Error handling request" in caplog.text
    assert "top-secret" not in caplog.text
