"""`siteswitch guard`, on a real lab."""

import http.client
import json
import os
import resource
import shutil
import ssl
import subprocess
import sys
import time
from contextlib import ExitStack, closing, suppress
from functools import partial
from pathlib import Path
from urllib.parse import urlsplit

import pytest

from siteswitch.guard import Payload, connect_sync
from siteswitch_lab.guards import TOKEN, http_guard
from siteswitch_lab.waiting import has_read_everything, wait_for

pytestmark = pytest.mark.bare

DATA, LINKS = "Siteswitch-Data-Length", "Siteswitch-Links-Length"


@pytest.fixture(scope="module")
def served(module_lab):
    with http_guard(module_lab, "east", plain=True, more_config="[kinds.setting]") as served:
        yield served


@pytest.fixture
def ask(served):
    def ask(method, path, content=None, headers=(), token=TOKEN, url=served.url):
        with closing(http.client.HTTPConnection(urlsplit(url).netloc)) as connection:
            connection.request(
                method, path, content, dict(headers) | ({"Authorization": f"Bearer {token}"} if token else {})
            )
            response = connection.getresponse()
            return response.status, response.headers, response.read()

    return ask


def test_the_node_client_passes_its_tests_over_tls(module_lab):
    node = shutil.which("node") or pytest.skip("node is not on PATH")
    with http_guard(module_lab, "east") as east, http_guard(module_lab, "west") as west:
        settings = {"GUARD_URL": east.url, "STANDBY_URL": west.url, "GUARD_TOKEN": TOKEN}
        done = subprocess.run(
            [node, "--test-reporter=tap", Path(__file__).parents[2] / "examples/node/guard.test.mjs"],
            env=os.environ | settings | {"GUARD_CA": str(module_lab.folder.ca_file)},
            capture_output=True,
            text=True,
        )
    assert done.returncode == 0, done.stdout + done.stderr
    assert "# pass 4" in done.stdout


@pytest.mark.parametrize("kind", ["media", "setting"])
def test_with_no_lengths_the_content_is_the_body_or_else_the_row(ask, kind):
    assert ask("PUT", f"/v1/{kind}/plain", b"\x00\xff")[0] == 201
    status, headers, content = ask("GET", f"/v1/{kind}/plain")
    assert (status, content, headers[DATA]) == (200, b"\x00\xff", "0" if kind == "media" else "2")
    assert ask("GET", f"/v1/{kind}/plain", headers={"If-None-Match": headers["ETag"]})[0] == 304
    assert ask("HEAD", f"/v1/{kind}/plain")[1]["Content-Length"] == "2"


def test_the_library_and_http_see_each_others_writes(ask, module_lab):
    with connect_sync(module_lab.config("east"), "east") as guard:
        guard.put("page", "a/b", data=b"row", body=Payload(b"body"), links=[("media", "File-1")])
        _, headers, content = ask("GET", "/v1/page/a/b")
        assert (content, headers[DATA], headers[LINKS]) == (b'row[["media","File-1"]]body', "3", "20")
        assert ask("PUT", "/v1/page/Copy", iter([content[:2], content[2:]]), {DATA: "3", LINKS: "20"})[0] == 201
        copy = guard.get("page", "Copy")
    assert (copy.data, copy.links, copy.body.read()) == (b"row", (("media", "File-1"),), b"body")


@pytest.mark.parametrize("method", ["GET", "PUT", "DELETE"])
def test_only_a_clients_token_opens_it(ask, module_lab, method):
    for token in ("", "wrong", module_lab.folder.secret("operator")):
        assert ask(method, "/v1/page/Page-1", token=token)[0] == 401
    assert ask("GET", "/writable", token="")[0] == 200


@pytest.mark.parametrize(
    ("path", "content", "headers", "status", "named"),
    [
        ("/v2/page/Bad", b"", {}, 400, "version 1"),
        ("/v1/pages/Bad", b"", {}, 400, "page, media"),
        ("/v1/page/Bad?if=1", b"", {}, 400, "%3F"),
        ("/v1/page/Bad?", b"", {}, 400, "%3F"),
        ("/v1/page/Bad#", b"", {}, 400, "%23"),
        ("/v1/page/%ff", b"", {}, 400, "UTF-8"),
        ("/v1/page/Bad", b"ab", {DATA: "3"}, 400, "shorter"),
        ("/v1/page/Bad", b"ab", {DATA: "-1"}, 400, DATA),
        ("/v1/page/Bad", b"ab", {DATA: "9" * 19}, 413, DATA),
        ("/v1/page/Bad", b"{}", {LINKS: "2"}, 400, "links"),
        ("/v1/page/Bad", b'[["no","x"]]', {LINKS: "12"}, 400, "no kind"),
        ("/v1/page/Bad", b"", {"If-Match": "*"}, 412, "condition"),
        ("/v1/setting/Bad", b"abc", {DATA: "2"}, 413, "limit"),
        ("/v1/setting/Bad", bytes(5 << 20), {}, 413, "limit"),
    ],
    ids=lambda value: str(value)[:20],
)
def test_a_bad_write_is_refused_with_its_cause(ask, path, content, headers, status, named):
    answered, got, problem = ask("PUT", path, content, headers)
    assert (answered, got["Content-Type"]) == (status, "application/problem+json")
    assert named in json.loads(problem)["detail"]
    assert {ask("GET", f"/v1/{kind}/Bad")[0] for kind in ("page", "setting")} == {404}


def test_it_does_not_start_unprotected_or_on_a_taken_address(module_lab, served):
    def complaint(config, *options):
        command = [sys.executable, "-m", "siteswitch", "-c", config, "guard", "--site", "east", "--listen", *options]
        done = subprocess.run(command, capture_output=True, text=True, timeout=60)
        assert done.returncode == 2
        return done.stderr

    assert "[clients]" in complaint(module_lab.config_path, "127.0.0.1:0")
    assert "unencrypted" in complaint(served.config, "192.0.2.1:0", "--plain")
    assert "Cannot listen" in complaint(served.config, urlsplit(served.url).netloc)


def listed(ask, kind):
    keys, after = [], ""
    while after is not None:
        status, _, content = ask("GET", f"/v1/{kind}?limit=30&after={after}")
        assert status == 200, content
        keys += json.loads(content)["keys"]
        after = json.loads(content)["next"]
    return keys


def test_a_listing_has_each_key_once_and_at_neither_site_a_deleted_one(ask, module_lab):
    etag = ask("PUT", "/v1/media/%00a%2F%C3%A9%3F", b"odd")[1]["ETag"]
    module_lab.stall("rows")
    try:
        assert ask("DELETE", "/v1/media/File-7")[0] == 204
        with connect_sync(module_lab.config("west"), "west") as standby:
            seen_there = {key.name for key in standby.keys("media").keys}
    finally:
        module_lab.unstall("rows")
    keys = listed(ask, "media")
    assert {"name": "\0a/é?", "version": etag.strip('"'), "size": 3} in keys
    files = sorted(f"File-{number}" for number in range(100) if number != 7)
    assert sorted(key["name"] for key in keys if key["name"].startswith("File-")) == files
    assert sorted(name for name in seen_there if name.startswith("File-")) == files
    for query in ("after=junk", "after=9.", "limit=0", "limit=x", "prefix=a"):
        assert ask("GET", f"/v1/media?{query}")[0] == 400
    assert [ask("GET", "/v1/media", token="")[0], ask("DELETE", "/v1/media")[0]] == [401, 405]


def peak_mib(served):
    return int(Path(f"/proc/{served.pid}/status").read_text().partition("VmHWM:")[2].split()[0]) >> 10


def secure_connection(lab, served):
    tls = ssl.create_default_context(cafile=lab.folder.ca_file)
    return closing(http.client.HTTPSConnection(urlsplit(served.url).netloc, context=tls))


def test_uploads_that_stall_over_tls_stay_within_the_limit(module_lab):
    headers = {"Authorization": f"Bearer {TOKEN}", "Content-Length": 900_000}
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with http_guard(module_lab, "east") as served, ExitStack() as stack:
        Path(f"/proc/{served.pid}/clear_refs").write_text("5")
        before, at, sent = peak_mib(served), urlsplit(served.url), 0
        for _ in range(800):
            (client := stack.enter_context(secure_connection(module_lab, served))).connect()
            with suppress(ConnectionError, ssl.SSLEOFError):  # One that is refused may be cut off.
                client.request("PUT", "/v1/media/Half", bytes(400 << 10), headers)
                sent += 1
        wait_for(module_lab.folder, "the uploads to be read", partial(has_read_everything, at.hostname, at.port))
        assert peak_mib(served) - before < 288 < sent * 400 >> 10


def test_a_slow_download_over_tls_outlasts_the_closing_of_its_connection(module_lab, ask):
    """The sizes are about what the kernel buffers, so that one's last bytes wait in the server as it closes."""
    headers = {"Authorization": f"Bearer {TOKEN}", "Connection": "close"}
    sizes = range(3_400_000, 5_000_001, 200_000)
    for size in sizes:
        assert ask("PUT", f"/v1/media/Sized-{size}", bytes(size))[0] == 201
    with http_guard(module_lab, "east") as served, ExitStack() as stack:
        responses = []
        for size in sizes:
            connection = stack.enter_context(secure_connection(module_lab, served))
            connection.request("GET", f"/v1/media/Sized-{size}", headers=headers)
            responses.append(connection.getresponse())
        for _ in range(35):  # The event loop's own limit is 30 s.
            assert all(len(response.read(16_384)) == 16_384 for response in responses)
            time.sleep(1)
        assert [35 * 16_384 + len(response.read()) for response in responses] == list(sizes)


def test_half_sent_rows_take_little_memory_and_can_be_finished(served, ask):
    data, body = os.urandom(4 << 20), os.urandom(1_500_000)
    Path(f"/proc/{served.pid}/clear_refs").write_text("5")
    before = peak_mib(served)
    with ExitStack() as stack:
        for _ in range(150):
            client = stack.enter_context(closing(http.client.HTTPConnection(urlsplit(served.url).netloc)))
            headers = {"Authorization": f"Bearer {TOKEN}", DATA: len(data), "Content-Length": len(data + body)}
            client.request("PUT", "/v1/page/Slow", data, headers)
        client.send(body)
        assert client.getresponse().status == 201
        assert peak_mib(served) - before < 288
    assert ask("GET", "/v1/page/Slow")[2] == data + body


def test_the_standby_sends_no_write_to_a_dead_site_and_then_says_what_was_lost(ask, module_lab):
    """It comes last, since it leaves east dead."""
    with http_guard(module_lab, "west", plain=True) as west:
        ask_west = partial(ask, url=west.url)
        assert ask_west("PUT", "/v1/media/Lost")[0] == 421
        module_lab.stall("rows")
        assert ask("PUT", "/v1/media/Lost", b"bytes")[0] == 201
        module_lab.kill("east")
        wait_for(module_lab.folder, "a refusal", lambda: ask_west("PUT", "/v1/media/Other")[0] == 503)
        assert "east is the writer, and has been silent" in json.loads(ask_west("PUT", "/v1/media/Other")[2])["detail"]
        assert module_lab.run("failover", "--to", "west")[0] == 0
        lost = [json.loads(ask_west("GET", f"/v1/media?lost={name}")[2]) for name in ("Lost", "Other", "File-1")]
        assert lost == [{"lost": True}, {"lost": False}, {"lost": False}]
        assert ask_west("PUT", "/v1/media/Other")[0] == 201
