"""Buckets with more in them than plain names and bytes."""

import gzip
import runpy
from contextlib import closing
from functools import partial
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from threading import Thread
from urllib.parse import quote

import aiohttp
import obstore
import pytest
from msgspec.structs import replace

from siteswitch import guard
from siteswitch.payload import Payload
from siteswitch.stores.adopted_bucket import ExactBucket
from siteswitch.stores.s3.bodies import S3Bodies
from siteswitch_lab.http import put_to_s3
from siteswitch_lab.lab import Lab

pytestmark = pytest.mark.bare

DISPOSITION = 'attachment; filename="résumé.pdf"'
HEADERS = {"Content-Type": "image/x-own", "Cache-Control": "max-age=9"}


@pytest.fixture(scope="module")
def module_lab(tmp_path_factory):
    with Lab.up(tmp_path_factory.mktemp("lab"), content=False, web=2) as lab:
        runpy.run_path(str(Path(__file__).parents[2] / "examples/django_site/on_lab.py"))["_make_bucket"](lab)
        yield lab


@pytest.fixture
def config(app):
    app.configure('\n[adopt]\nbuckets.media = { site = "east", bucket = "uploads" }\n')
    return replace(app.lab.config().places["east"].blobs, bucket="uploads")


@pytest.fixture
def bucket(config):
    return S3Bodies(config)._client(config.endpoints[0], None)


async def test_a_deleted_file_cannot_be_read_under_a_name_with_a_slash(app, bucket):
    await obstore.put_async(bucket, "secret.txt", b"secret")
    async with app.guard() as opened:
        await opened.delete("media", "secret.txt")
        for name in ("secret.txt", "secret.txt/", "/secret.txt"):
            with pytest.raises(guard.NotFound):
                await opened.get("media", name)


async def test_a_read_that_fetches_a_file_again_makes_no_conflict(app, bucket):
    names = "read.txt", "changed.txt", "twice.txt"
    for name in names:
        await obstore.put_async(bucket, name, b"original")
    # Nobody fetches this one again. The next test's `adopt` must not take it for one that old code has written.
    await obstore.put_async(bucket, "unread.txt", b"original")
    app.lab.stall("rows")
    try:
        async with app.guard() as opened:
            await opened.get("media", "read.txt")
            for name in (*names[1:], "unread.txt"):
                await opened.put("media", name, body=guard.Payload(b"changed!"))
        app.fail_over()
        async with app.guard() as opened:
            for name in names:
                await app.until(partial(opened.get, "media", name))
            await opened.put("media", "twice.txt", body=guard.Payload(b"changed again"))
    finally:
        app.lab.unstall("rows")
    app.rejoin()
    assert [app.report()["media", name]["state"] for name in names] == ["restored", "restored", "conflict"]
    async with app.guard() as opened:
        bodies = [(await opened.get("media", name)).body.read() for name in names]
    assert bodies == [b"original", b"changed!", b"changed again"]
    app.must("conflicts", "resolve", "media", "twice.txt", "--keep", "stranded")
    app.switch()


async def test_what_old_code_does_to_files_that_the_guard_has_read_is_followed(app, bucket):
    for name in ("replaced.txt", "deleted.txt", "both.txt"):
        await obstore.put_async(bucket, name, b"old")
    async with app.guard() as opened:
        for name in ("replaced.txt", "deleted.txt"):
            assert (await opened.get("media", name)).body.read() == b"old"
        await opened.put("media", "both.txt", body=guard.Payload(b"guarded"))
    for name in ("replaced.txt", "both.txt"):
        await obstore.put_async(bucket, name, b"new")
    await obstore.delete_async(bucket, "deleted.txt")
    [problem] = app.must("adopt", outcome="needs_attention")["problems"]
    assert problem.startswith("1 files of media were written both") and "'both.txt'" in problem
    await obstore.delete_async(bucket, "both.txt")
    app.must("adopt")

    await obstore.delete_async(bucket, "replaced.txt")  # The copy is finished, so the bucket may be emptied.
    app.must("adopt")
    for site in ("east", "west"):
        async with app.guard(site) as opened:
            assert (await opened.get("media", "replaced.txt")).body.read() == b"new"
            assert (await opened.get("media", "both.txt")).body.read() == b"guarded"
            with pytest.raises(guard.NotFound):
                await opened.get("media", "deleted.txt")


@pytest.mark.parametrize("sites", [["east"], ["east", "west"]], ids=" and ".join)
async def test_databases_that_forget_the_adoption_do_not_take_an_emptied_bucket_for_deletes(app, bucket, sites):
    """A database that is wiped and refilled has its keys back, and nothing else."""
    name = f"emptied from {len(sites)}.txt"
    for each in (name, "left behind.txt"):
        await obstore.put_async(bucket, each, b"old")
    app.must("adopt")
    await obstore.delete_async(bucket, name)
    for site in sites:
        await app.drop_harness_schema(site)
    app.must("adopt")
    async with app.guard() as opened:
        assert (await opened.get("media", name)).body.read() == b"old"


async def test_a_file_keeps_the_headers_that_say_how_to_read_it(app, bucket):
    packed, headers = gzip.compress(b"body {}"), {"Content-Type": "text/css", "Content-Encoding": "gzip"}
    await obstore.put_async(bucket, "style", packed, attributes=headers)
    app.must("adopt")
    await obstore.delete_async(bucket, "style")
    async with app.guard(app.standby) as opened:
        found = await opened.get("media", "style")
    assert (found.data, found.body.read(), found.headers) == (b"", packed, headers)
    async with aiohttp.request("GET", f"{app.lab.urls(app.standby)[0]}/media/style") as response:
        assert await response.read() == b"body {}"
    app.must("adopt", "--remove")
    assert (await obstore.get_async(bucket, "style")).attributes == headers


async def test_removal_keeps_headers_and_writes_no_file_over_another(app, bucket):
    await obstore.put_async(bucket, "old.png", b"old", attributes=HEADERS)
    app.must("adopt")
    async with app.guard() as opened:
        for name in ("new.png", "old.png/", "a//b"):
            await opened.put("media", name, body=guard.Payload(b"new"))
        [problem] = app.must("adopt", "--remove", outcome="needs_attention")["problems"]
        assert "2 files of media have names" in problem
        for name in ("old.png/", "a//b"):
            await opened.delete("media", name)
    app.must("adopt", "--remove")
    old, new = [await obstore.get_async(bucket, name) for name in ("old.png", "new.png")]
    assert (old.attributes, new.attributes) == (HEADERS, {"Content-Type": "image/png"})
    assert await old.bytes_async() == b"old"


class OtherStore(BaseHTTPRequestHandler):
    """Garage has no archive, and takes no header that is not ASCII. So this stands before it, and adds both."""

    def forward(self):
        status, headers, body = 403, {}, b"<Error><Code>InvalidObjectState</Code></Error>"
        if self.path != self.server.archived:
            with closing(HTTPConnection(self.server.store)) as store:
                sent = self.rfile.read(int(self.headers.get("Content-Length", 0)))
                self.server.dispositions.append(self.headers.get("Content-Disposition", "").encode("latin-1").decode())
                store.request(self.command, self.path, sent, dict(self.headers))
                answer = store.getresponse()
                status, headers, body = answer.status, answer.headers, answer.read()
        self.send_response_only(status)
        for name, value in headers.items():
            if name.lower() != "transfer-encoding":
                self.send_header(name, value)
        if ".pdf" in self.path.partition("?")[0]:
            self.send_header("Content-Disposition", DISPOSITION.encode().decode("latin-1"))
        self.send_header("Connection", "close")
        self.end_headers()
        self.wfile.write(body)

    do_GET = do_HEAD = do_PUT = do_DELETE = forward


async def test_a_store_is_offered_a_header_that_is_not_ascii_as_it_is(config, bucket):
    with ThreadingHTTPServer(("127.0.0.1", 0), OtherStore) as other:
        other.store, other.archived, other.dispositions = config.endpoints[0].removeprefix("http://"), None, []
        Thread(target=other.serve_forever, daemon=True).start()
        exact = ExactBucket(replace(config, endpoints=[f"http://127.0.0.1:{other.server_port}"]), "uploads")
        await exact.write("offered", Payload(b"text"), {"Content-Disposition": DISPOSITION})
        await exact.delete("offered")
        await exact.close()
        other.shutdown()
    assert DISPOSITION in other.dispositions


async def test_an_archived_object_is_named_and_neither_it_nor_an_odd_header_holds_up_the_rest(app, config, bucket):
    for name in ("frozen.txt", "résumé +.pdf"):
        await obstore.put_async(bucket, name, name.encode(), attributes={"Content-Type": "text/plain"})
    direct = app.path.read_text()
    with ThreadingHTTPServer(("127.0.0.1", 0), OtherStore) as other:
        other.store = config.endpoints[0].removeprefix("http://")
        other.archived, other.dispositions = "/uploads/frozen.txt", []
        Thread(target=other.serve_forever, daemon=True).start()
        app.path.write_text(direct.replace(other.store, f"127.0.0.1:{other.server_port}"))
        result = app.adopt()
        other.archived = None
        restored = app.must("adopt")
        other.shutdown()
    [problem] = result["problems"]
    assert problem.startswith("1 objects in media's bucket are archived, such as 'frozen.txt'")
    assert result["buckets"]["media"]["copied"] == 1
    app.path.write_text(direct)
    assert restored["buckets"]["media"]["copied"] == 1
    assert app.must("adopt")["buckets"]["media"]["copied"] == 0  # Only the proxy gave that header. No date has changed.
    async with app.guard(app.standby) as opened:
        found = await opened.get("media", "résumé +.pdf")
    assert found.body.read().decode() == "résumé +.pdf"
    assert found.headers == {"Content-Type": "text/plain", "Content-Disposition": DISPOSITION}

    await obstore.delete_async(bucket, "résumé +.pdf")
    [altered] = app.must("adopt", "--remove", outcome="needs_attention")["problems"]
    assert "headers that are not exactly their own, such as 'résumé +.pdf'" in altered
    given_back = (await obstore.get_async(bucket, "résumé +.pdf")).attributes
    assert given_back["Content-Disposition"] == 'attachment; filename="r%C3%A9sum%C3%A9.pdf"'


async def test_an_unfinished_adoption_follows_a_header_that_has_vanished(app, config, bucket):
    for name in ("cold.txt", "plain.pdf"):
        await obstore.put_async(bucket, name, name.encode(), attributes={"Content-Type": "text/plain"})
    direct = app.path.read_text()
    with ThreadingHTTPServer(("127.0.0.1", 0), OtherStore) as other:
        other.store = config.endpoints[0].removeprefix("http://")
        other.archived, other.dispositions = "/uploads/cold.txt", []
        Thread(target=other.serve_forever, daemon=True).start()
        app.path.write_text(direct.replace(other.store, f"127.0.0.1:{other.server_port}"))
        assert app.must("adopt", outcome="needs_attention")["buckets"]["media"]["copied"] == 1
        other.shutdown()
    app.path.write_text(direct)
    assert app.must("adopt")["buckets"]["media"]["copied"] == 2
    async with app.guard(app.standby) as opened:
        assert (await opened.get("media", "plain.pdf")).headers == {"Content-Type": "text/plain"}


async def test_objects_with_odd_names_are_adopted_under_exactly_those_names(app, config):
    signer = {"region": config.region, "key": config.access_key.reveal(), "secret": config.secret_key.reveal()}
    objects = {name: name.encode() for name in ("odd.txt/", "x//y", "x/y", "x/../z", "100% a+b\n")}
    objects["folder/"] = b""
    for name, body in objects.items():
        put_to_s3(config.endpoints[0].removeprefix("http://"), f"/uploads/{quote(name)}", "", body, **signer)
    app.must("adopt")
    async with app.guard(app.standby) as opened:
        assert {name: (await opened.get("media", name)).body.read() for name in objects} == objects
        for name in ("odd.txt", "z", "folder"):
            with pytest.raises(guard.NotFound):
                await opened.get("media", name)
