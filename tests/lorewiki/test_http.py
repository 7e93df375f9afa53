"""Lorewiki on a real lab. The client is `http.client`, which sends paths exactly as they are given."""

import hashlib
import http.client
import json
import os
import random
import re
import signal
import socket
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from pathlib import Path
from urllib.parse import quote

import pytest

from siteswitch_lab.waiting import wait_for

MIB = 1 << 20
PATIENCE_S = 600
JSON = {"Accept": "application/json"}


class Site:
    def __init__(self, url):
        self.host = url.removeprefix("http://")

    def connect(self):
        return closing(http.client.HTTPConnection(self.host, timeout=PATIENCE_S))

    def send(self, method, path, body=None, headers=None):
        with self.connect() as connection:
            connection.request(method, path, body, headers or {})
            return finish(connection.getresponse())

    def get(self, path, headers=None):
        return self.send("GET", path, headers=headers)

    def edit(self, path, text, headers=None, **fields):
        return self.send("PUT", path, json.dumps({"text": text, **fields}), headers)

    def raw(self, head):
        """A socket on which a request has begun."""
        host, port = self.host.split(":")
        link = socket.create_connection((host, int(port)), PATIENCE_S)
        link.sendall(head.replace("\n", "\r\n").encode())
        return link


def finish(response):
    response.body = response.read()
    return response


def answer_on(link):
    response = http.client.HTTPResponse(link)
    response.begin()
    return finish(response)


def assert_problem(response, status, cause=""):
    assert response.status == status, response.body
    assert response.headers["Content-Type"] == "application/problem+json"
    assert response.headers["Lorewiki-Site"]
    assert cause in json.loads(response.body)["detail"]


@pytest.fixture
def east(module_lab):
    return Site(module_lab.urls("east")[0])


@pytest.fixture
def west(module_lab):
    return Site(module_lab.urls("west")[0])


@pytest.fixture
def page():
    return f"/pages/{uuid.uuid4()}"


@pytest.fixture
def file():
    return f"/media/{uuid.uuid4()}"


def test_a_page_is_created_replaced_read_and_deleted(east, page):
    assert_problem(east.get(page), 404)
    created, replaced = east.edit(page, "one"), east.edit(page, "*two*", media=["dead link", "<b>"])
    assert (created.status, replaced.status) == (201, 200)
    version = replaced.headers["ETag"].strip('"')
    assert created.headers["ETag"] != replaced.headers["ETag"]
    assert (replaced.headers["Lorewiki-Site"], replaced.headers["Lorewiki-Epoch"]) == ("east", version.split("-")[0])
    assert json.loads(east.get(page, JSON).body) == {
        "title": page.removeprefix("/pages/"),
        "version": version,
        "text": "*two*",
        "html": "<p><em>two</em></p>\n",
        "media": ["dead link", "<b>"],
    }
    shown = east.get(page)
    assert (shown.headers["Content-Type"], shown.headers["ETag"]) == ("text/html; charset=utf-8", f'"{version}"')
    assert b"<em>two</em>" in shown.body
    assert east.get(page, {"If-None-Match": f'"{version}"'}).status == 304
    assert east.get(page, {"If-None-Match": created.headers["ETag"]}).status == 200

    deleted = east.send("DELETE", page)
    assert deleted.status == 204
    assert deleted.headers["ETag"] != replaced.headers["ETag"]
    assert_problem(east.get(page), 404)
    assert_problem(east.send("DELETE", page), 404)
    assert east.edit(page, "").status == 201
    assert json.loads(east.get(page, JSON).body)["text"] == ""


@pytest.mark.parametrize("size", [0, 1, MIB, MIB + 1, 5 * MIB + 3])
@pytest.mark.parametrize("chunked", [False, True])
def test_a_file_comes_back_byte_for_byte(east, file, size, chunked):
    data = random.Random(size).randbytes(size)
    assert east.send("PUT", file, iter([data[:7], data[7:]]) if chunked else data).status == 201
    with east.connect() as connection:
        for method, body in (("HEAD", b""), ("GET", data)):
            connection.request(method, file)
            response = finish(connection.getresponse())
            assert (response.status, response.headers["Lorewiki-Site"]) == (200, "east")
            assert response.headers["Content-Length"] == str(size)
            assert response.body == body


def test_names_that_differ_in_any_byte_are_different_keys(east):
    names = ["a", "A", "a/", "/a", "a//b", "a/b", "a%2Fb", "a/../b", "b", ".", "..", "a?b", "a#b", "a b", "a+b", "a\0"]
    names += ["a\r\nb", "\u00e9", "e\u0301", "\N{REPLACEMENT CHARACTER}", "x" * 255, "\u20ac" * 85, "'; --"]
    for name in names:
        assert east.edit(f"/pages/{quote(name)}", name).status == 201
        assert east.send("PUT", f"/media/{quote(name)}", name.encode()).status == 201
    for name in names:
        shown = json.loads(east.get(f"/pages/{quote(name, safe='')}?ignored", JSON).body)
        assert (shown["title"], shown["text"]) == (name, name)
        assert east.get(f"/media/{quote(name, safe='')}").body == name.encode()


@pytest.mark.parametrize("name", ["", "x" * 256, "%FF", "%ED%A0%80", "%C0%AF"])
def test_a_bad_name_is_refused(east, name):
    for response in (
        east.edit(f"/pages/{name}", "x"),
        east.get(f"/pages/{name}"),
        east.send("DELETE", f"/media/{name}"),
    ):
        assert_problem(response, 400, "name must be")


BAD_EDITS = {
    "empty": (b"", 400, "JSON"),
    "no text": (b"{}", 400, "`text`"),
    "text of the wrong type": (b'{"text": 1}', 400, "$.text"),
    "lone surrogate": (rb'{"text": "\ud800"}', 400, "JSON"),
    "lone low surrogate": (rb'{"text": "", "media": ["\udc00"]}', 400, "JSON"),
    "not UTF-8": (b'{"text": "\xff"}', 400, "JSON"),
    "endless nesting": (b'{"x": ' + b"[" * 100_000, 400, "JSON"),
    "empty file name": (b'{"text": "", "media": [""]}', 400, "file name"),
    "too many files": (json.dumps({"text": "", "media": ["a"] * 1001}), 400, "1000"),
    "text too long": (json.dumps({"text": "\u00e9" * MIB + "x"}), 413, "limit"),
    "body too long": (b" " * (30 * MIB), 413, "limit"),
}


@pytest.mark.parametrize("case", BAD_EDITS)
def test_a_bad_edit_is_refused_and_changes_nothing(east, page, case):
    body, status, cause = BAD_EDITS[case]
    etag = east.edit(page, "kept").headers["ETag"]
    assert_problem(east.send("PUT", page, body), status, cause)
    assert east.get(page).headers["ETag"] == etag


def test_other_bad_requests_name_their_cause(east, page, file):
    assert_problem(east.get("/page/x"), 404, "/pages/TITLE")
    assert_problem(east.send("POST", page, b"{}"), 405, "PUT")
    assert_problem(east.edit(page, "x", {"If-Match": "1-1"}), 400, "If-Match")
    assert_problem(east.edit(page, "x", {"Idempotency-Key": b"\xff"}), 400, "Idempotency-Key")
    assert_problem(east.send("PUT", file, b"x", {"Content-Encoding": "gzip"}), 415, "Content-Encoding")
    assert_problem(east.send("PUT", file, b"x", {"Content-Range": "bytes 0-0/2"}), 400, "Content-Range")
    assert_problem(east.send("PUT", file, iter([b"x"]), {"Content-Length": "-1"}), 400, "Malformed")
    assert_problem(east.send("PUT", page, iter([b" " * MIB] * 30)), 413, "limit")
    assert (east.get(page).status, east.get(file).status) == (404, 404)


@pytest.mark.parametrize("unit", ["\x01", "<", ">", "[a](b"])
def test_text_of_full_size_is_kept_whatever_it_holds(east, page, unit):
    text = (unit * (2 * MIB))[: 2 * MIB]
    assert east.edit(page, text, media=[f"{number:0255}" for number in range(1000)]).status == 201
    assert json.loads(east.get(page, JSON).body)["text"] == text


def test_conditions(east, page):
    assert_problem(east.edit(page, "no", {"If-Match": "*"}), 412)
    first = east.edit(page, "one", {"If-None-Match": "*"}).headers["ETag"]
    assert_problem(east.edit(page, "no", {"If-None-Match": "*"}), 412)
    assert_problem(east.edit(page, "no", {"If-Match": '"foreign"'}), 412)
    second = east.edit(page, "two", {"If-Match": f'"0-9", {first}'}).headers["ETag"]
    assert_problem(east.edit(page, "no", {"If-Match": first}), 412)
    assert_problem(east.send("DELETE", page, headers={"If-Match": first}), 412)
    assert east.get(page).headers["ETag"] == second
    assert east.send("DELETE", page, headers={"If-Match": second}).status == 204
    assert east.edit(page, "three", {"If-None-Match": "*"}).status == 201


def test_one_of_many_racing_conditional_edits_wins(east, page):
    condition = {"If-Match": east.edit(page, "base").headers["ETag"]}
    with ThreadPoolExecutor(16) as pool:
        statuses = list(pool.map(lambda number: east.edit(page, str(number), condition).status, range(16)))
    assert statuses.count(200) == 1
    assert set(statuses) <= {200, 409, 412}
    assert json.loads(east.get(page, JSON).body)["text"] == str(statuses.index(200))


def test_a_resend_gets_the_first_version_and_changes_nothing(east, page, file):
    once, other = {"Idempotency-Key": "once"}, {"Idempotency-Key": "other"}
    first = east.edit(page, "first", once).headers["ETag"]
    deleted = east.send("DELETE", page, headers=other).headers["ETag"]
    latest = east.edit(page, "latest").headers["ETag"]
    assert east.edit(page, "first", once).headers["ETag"] == first
    assert east.send("DELETE", page, headers=other).headers["ETag"] == deleted
    assert east.get(page).headers["ETag"] == latest
    assert east.send("PUT", file, b"another URL", once).headers["ETag"] != first


def test_nothing_that_a_user_sends_can_run_as_script(east, file):
    script = "</title><script>alert(1)</script>"
    east.edit(path := f"/pages/{quote(script)}", script, media=[f'">{script}'])
    shown = east.get(path)
    assert b"<script" not in shown.body
    assert "default-src 'none'" in shown.headers["Content-Security-Policy"]
    for suffix, kind in (
        (".svg", "application/octet-stream"),
        (".html", "application/octet-stream"),
        (".PNG", "image/png"),
    ):
        east.send("PUT", file + suffix, script, {"Content-Type": "text/html"})
        headers = east.get(file + suffix).headers
        assert (headers["Content-Type"], headers["X-Content-Type-Options"]) == (kind, "nosniff")
        assert "sandbox" in headers["Content-Security-Policy"]


@pytest.mark.parametrize(
    "rest",
    [
        "Content-Length: 10\n\nhalf",
        f"Content-Length: {4 * MIB}\n\n" + "x" * 2 * MIB,
        "Transfer-Encoding: chunked\n\n4\nhalf\n",
        "Transfer-Encoding: chunked\n\n4\nhalf\nnonsense\n",
    ],
    ids=["small", "large", "chunked", "bad chunk"],
)
def test_an_upload_that_breaks_off_changes_nothing(east, file, rest):
    etag = east.send("PUT", file, b"whole").headers["ETag"]
    with east.raw(f"PUT {file} HTTP/1.1\nHost: x\n{rest}") as link:
        time.sleep(0.2)  # So that the break finds the server already reading the body.
        link.shutdown(socket.SHUT_WR)
        assert not link.recv(100).startswith(b"HTTP/1.1 2")
    assert east.send("PUT", file, b"next", {"If-Match": etag}).status == 200


def test_a_file_over_the_limit_is_refused_before_it_is_sent(east, file):
    with east.raw(f"PUT {file} HTTP/1.1\nHost: x\nContent-Length: {(1 << 30) + 1}\n\n") as link:
        assert_problem(answer_on(link), 413, "limit")


def test_only_the_writing_site_asks_for_the_body(east, west, file):
    head = f"PUT {file} HTTP/1.1\nHost: x\nExpect: 100-continue\nContent-Length: {MIB}\n\n"
    with west.raw(head) as link:
        assert link.recv(100).startswith(b"HTTP/1.1 307")
    with east.raw(head) as link:
        assert link.recv(100) == b"HTTP/1.1 100 Continue\r\n\r\n"
        link.sendall(bytes(MIB))
        assert answer_on(link).status == 201


@pytest.mark.parametrize(("method", "size"), [("PUT", 10), ("PUT", 64 * MIB), ("DELETE", 0)])
def test_the_standby_redirects_a_write_even_while_it_is_being_sent(module_lab, east, west, file, method, size):
    path = f"{file}/a%2Fb%252F%0D%0A"
    response = west.send(method, path, bytes(size))
    assert_problem(response, 307)
    assert response.headers["Location"] == module_lab.config().places["east"].url.rstrip("/") + path
    assert response.headers["Lorewiki-Site"] == "west"
    assert east.get(path).status == 404


def test_load_balancers_and_prometheus_get_their_answers(east, west):
    assert [site.get("/readable").status for site in (east, west)] == [200, 200]
    assert [site.get("/writable").status for site in (east, west)] == [200, 503]
    assert b'lorewiki_request_seconds_count{method="GET",status="503"}' in west.get("/metrics").body


def test_a_file_of_1_gib_is_streamed_in_bounded_memory(module_lab, east, file):
    (web,) = (node for node in module_lab.nodes("east", "web") if node.address == east.host)
    process = Path(f"/proc/{module_lab.pid(web.name)}")

    def peak_bytes():
        return int((process / "status").read_text().partition("VmHWM:")[2].split()[0]) << 10

    def pieces():
        block = random.Random(1).randbytes(MIB - 4)
        for number in range(1024):
            sent.update(piece := number.to_bytes(4) + block)
            yield piece

    (process / "clear_refs").write_text("5")  # Forget the peaks of earlier tests.
    before, sent = peak_bytes(), hashlib.sha256()
    assert east.send("PUT", file, pieces(), {"Content-Length": str(1 << 30)}).status == 201
    with east.connect() as connection:
        connection.request("GET", file)
        assert hashlib.file_digest(connection.getresponse(), "sha256").digest() == sent.digest()
    assert peak_bytes() - before < 256 * MIB


@pytest.mark.parametrize("protocol", ["h2c", "websocket"])
def test_no_request_behind_an_offer_to_upgrade_gets_another_s_answer(east, file, protocol):
    put = "PUT {} HTTP/1.1\nHost: x\nContent-Length: 5\n{}\nhello".format
    offer = f"GET /pages/Page-0 HTTP/1.1\nHost: x\nConnection: Upgrade\nUpgrade: {protocol}\n\n"
    with east.raw(offer + put(file, "")) as link:
        said = link.recv(MIB)
        with suppress(ConnectionError):
            link.sendall(put(file + "2", "Connection: close\n").replace("\n", "\r\n").encode())
            while more := link.recv(MIB):
                said += more
    stored = [b"201" for name in (file, file + "2") if east.get(name).status == 200]
    assert re.findall(rb"HTTP/1.1 (\d+)", said) == [b"200", *stored]
    assert len(stored) != 1


def test_a_chunk_that_is_malformed_is_refused_as_such(east, file):
    with east.raw(f"PUT {file} HTTP/1.1\nHost: x\nExpect: 100-continue\nTransfer-Encoding: chunked\n\n") as link:
        assert link.recv(100).startswith(b"HTTP/1.1 100")
        link.sendall(b"5\r\nhello\r\nnot-a-length\r\n")
        assert_problem(answer_on(link), 400, "broke off")
    assert east.get(file).status == 404


def test_a_download_that_is_given_up_keeps_no_file(module_lab, east, file):
    def spooled():
        with suppress(OSError):
            descriptors = Path(f"/proc/{module_lab.pid('east-web-0')}/fd").iterdir()
            return [
                one for one in descriptors if one.readlink().name.endswith("(deleted)") and one.stat().st_size > MIB
            ]

    for number in range(10):
        assert east.send("PUT", f"{file}{number}", bytes(16 * MIB)).status == 201
        with east.raw(f"GET {file}{number} HTTP/1.1\nHost: x\n\n") as link:
            assert link.recv(12) == b"HTTP/1.1 200"
            assert east.get("/pages/Page-0").status == 200
            time.sleep(1.2)  # So that the download outlives a collection of the young objects.
    wait_for(module_lab.folder, "the files to be closed", lambda: spooled() == [], seconds=20)


def test_a_read_that_cannot_be_spooled_is_unavailable(module_lab, east, file):
    assert east.send("PUT", file, bytes(3 * MIB)).status == 201
    module_lab.fill("east-web-0")
    try:
        assert_problem(east.get(file), 503, "cannot hold")
    finally:
        module_lab.free("east-web-0")


def test_an_upload_in_progress_is_finished_after_sigterm(module_lab, file):
    site = Site(module_lab.urls("east")[1])

    with site.raw(f"PUT {file} HTTP/1.1\nHost: x\nExpect: 100-continue\nContent-Length: 5\n\n") as link:
        assert link.recv(100).startswith(b"HTTP/1.1 100")
        with site.raw("GET /pages/Page-0 HTTP/1.1\nHost: x\n\n") as idle:
            assert answer_on(idle).status == 200
            os.kill(module_lab.pid("east-web-1"), signal.SIGTERM)
            assert idle.recv(1) == b""
        link.sendall(b"hello")
        assert answer_on(link).status == 201
