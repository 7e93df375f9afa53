"""How S3 stores really behave: damage on their disks, other people's names, passing errors and old versions."""

import asyncio
import gc
import os
from contextlib import asynccontextmanager, nullcontext
from urllib.parse import quote

import obstore
import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer
from msgspec.structs import replace

from siteswitch.config import Secret
from siteswitch.payload import Payload
from siteswitch.protocol.keys import Body, Revision, key_hash
from siteswitch.protocol.originals import Original
from siteswitch.site.trials import attempt
from siteswitch.site.wholeness import flaws
from siteswitch.stores.adopted_bucket import ExactBucket, Listed, Rejected
from siteswitch.stores.base import Busy, StoreError, Unreadable
from siteswitch.stores.s3 import bodies as s3
from siteswitch.stores.s3 import listing as s3_listing
from siteswitch.stores.s3.bodies import S3Bodies
from siteswitch.stores.stamps import stamp_in
from siteswitch.stores.tokens import NAME_BYTES, name_token, stamped_token
from siteswitch_lab.http import put_to_s3


@pytest.fixture
def config(stores_lab):
    return stores_lab.config().places["west"].blobs


@pytest.mark.parametrize("size", [16_000, 3 << 20])
@pytest.mark.parametrize("damage", [lambda block: block.unlink(), lambda block: block.write_bytes(b"rot")])
async def test_damage_on_the_stores_disk_is_unreadable_and_can_be_replaced(stores_lab, config, kind, size, damage):
    store, object_, payload = S3Bodies(config), ((kind, "a"), 1), Payload(os.urandom(size))
    blocks = stores_lab.data_dir("west-blobs-0") / "blocks"
    before = set(blocks.glob("*/*/*"))
    await store.put(object_, payload)
    damage(min(set(blocks.glob("*/*/*")) - before))
    await store.put((object_[0], 2), Payload(b"whole"))
    bodies = {1: payload, 2: Payload(b"whole"), 3: payload}
    writes = [Revision(object_[0], n, body=Body("blobs", body.size, body.digest)) for n, body in bodies.items()]
    assert await flaws(store, writes) == {1: "unreadable", 3: "absent"}
    with pytest.raises(Unreadable):
        await store.get(object_)
    await store.put(object_, payload, replace=True)
    assert await store.digests([object_]) == [payload.digest]


async def test_more_large_files_than_are_hashed_at_once(config, kind):
    store, payloads = S3Bodies(config), {((kind, "a"), n): Payload(os.urandom(1 << 20)) for n in range(1, 30)}
    for object_, payload in payloads.items():
        await store.put(object_, payload)
    assert await store.digests(list(payloads)) == [payload.digest for payload in payloads.values()]


async def test_a_replaced_key_is_used_without_a_restart(config, kind, tmp_path):
    (key := tmp_path / "key").write_text("revoked")
    store, large = S3Bodies(replace(config, secret_key=Secret(f"file:{key}"))), Payload(os.urandom(1 << 20))
    with pytest.raises(StoreError):
        await store.put(((kind, "a"), 1), large)
    key.write_text(config.secret_key.reveal())
    await store.put(((kind, "a"), 1), large)
    assert (await store.get(((kind, "a"), 1))).digest == large.digest


async def test_the_object_of_a_trial_that_was_cut_short_is_removed(config, kind, monkeypatch):
    async def cancel(_):
        raise asyncio.CancelledError

    store, stored = S3Bodies(config), f"beacon-v1-trial/{kind.encode().hex()}"
    with monkeypatch.context() as patch, pytest.raises(asyncio.CancelledError):
        patch.setattr(store, "_read", cancel)
        await store.try_write(kind)
    for _ in range(2):
        await store.install()
    assert (await store._read(stored))[0]
    monkeypatch.setattr(s3, "_ABANDONED_S", 0, raising=False)
    await store.install()
    assert not (await store._read(stored))[0]


async def test_a_bucket_that_only_refuses_deletes_is_not_said_to_take_no_write(config, kind, monkeypatch):
    async def refuse(*_):
        raise obstore.exceptions.PermissionDeniedError("403 Forbidden")

    monkeypatch.setattr(obstore, "delete_async", refuse)
    [problem] = await attempt("west blobs", "write", S3Bodies(config).try_write(kind), 60)
    assert problem.severity == "degraded" and "removes no deleted body" in problem.problem


async def test_no_foreign_name_stops_a_scan_or_hides_an_object_of_ours(make_lab, kind):
    lab = await asyncio.to_thread(make_lab, stores_only=True, content=False)  # Such names cannot be removed again.
    config = lab.config().places["east"].blobs
    store, object_ = S3Bodies(config), ((kind, "a"), 1)
    stamped = []

    async def take(page):
        stamped.extend(page)

    await store._exact.write("v1/", Payload(), {})
    await store.list_tokens(take)
    scan = store.scan()
    assert [await anext(scan, None) for _ in range(2)] == [("v1/", ["v1/"]), None]
    await store._exact.delete("v1/")
    await store.put(object_, Payload(b"ours"))
    signer = {"region": config.region, "key": config.access_key.reveal(), "secret": config.secret_key.reveal()}
    names = ["b", "a//b", "folder/", "zoo/", "z//z", "a/../b", "a\x01b", "z//zz", "v1/a//b", "v1/a//c"]
    names = ["v1/zoo/", "v1/zoo-keeper", "v1/a/", *names]
    for count, name in enumerate(names, 1):
        put_to_s3(config.endpoints[0].removeprefix("http://"), f"/{config.bucket}/{quote(name)}", "", b"", **signer)
        found = [item async for _, page in store.scan() for item in page]
        assert found.count(object_) == 1
        assert sorted(item for item in found if isinstance(item, str)) == sorted(names[:count])
    await store.list_tokens(take)
    assert [token[:NAME_BYTES] for token in stamped] == [name_token(*object_)]
    [before, (size, stamp), after] = await store.listed(
        [(("a", "a"), 1), object_, (("zoo", "a"), 1)], lambda _: take([])
    )
    assert (before, [stamped_token(key_hash(object_[0]), 1, size, stamp)], after) == (None, stamped, None)
    await store.close()


async def test_a_listing_shows_given_bodies_wherever_their_names_sort(config, kind):
    names = ["a", "a b", "a-b", "a.b", "a/b", "É (1).png", "東京", "~", "a" * 199, "a" * 201, "é" * 127]
    objects = sorted(((kind, name), version) for name in names for version in (9, 10))
    stored = {object_: Payload(os.urandom(10 + number)) for number, object_ in enumerate(objects) if number % 3}
    async with closing(S3Bodies(config)) as store:
        store.sightings.take()
        for object_, payload in stored.items():
            await store.put(object_, payload)
        await store.digests(list(stored))
        records = store.sightings.take()
        listed = await store.listed(objects, lambda _: asyncio.sleep(0))
    assert listed == [
        (stored[o].size, stamp_in(records[o], stored[o].digest)) if o in stored else None for o in objects
    ]


@asynccontextmanager
async def closing(store):
    try:
        yield store
    finally:
        await store.close()


@asynccontextmanager
async def answering(config, handler, port):
    """Garage can neither keep versions nor be made to fail once."""
    runner = web.ServerRunner(web.Server(handler))
    await runner.setup()
    await web.TCPSite(runner, "127.0.0.1", port).start()
    try:
        yield S3Bodies(replace(config, endpoints=(f"http://127.0.0.1:{port}",)))
    finally:
        await runner.cleanup()


@pytest.mark.parametrize("refusals", [9, 1_000])
async def test_a_store_that_asks_for_fewer_requests_is_given_time_and_then_called_busy(
    config, unused_tcp_port, refusals
):
    seen = []

    async def handler(request):
        seen.append(request)
        if len(seen) <= refusals:
            return web.Response(status=503, text="<Error><Code>SlowDown</Code></Error>")
        return web.Response(headers={"ETag": '"a"'})

    async with answering(config, handler, unused_tcp_port) as store:
        with pytest.raises(Busy) if refusals > 100 else nullcontext():
            await store.put((("media", "a"), 1), Payload(b"a"))
    assert 10 <= len(seen) <= 18


async def test_a_passing_error_is_tried_again(config, unused_tcp_port):
    statuses = [200, 500, 503]

    async def handler(_):
        return web.Response(status=statuses.pop(), headers={"ETag": '"a"'})

    async with answering(config, handler, unused_tcp_port) as store:
        await store.put((("media", "a"), 1), Payload(b"a"))
    assert statuses == []


@pytest.mark.parametrize(
    ("variable", "value"),
    [
        ("AWS_ENDPOINT_URL_S3", "http://127.0.0.1:{other}"),
        ("AWS_SESSION_TOKEN", "the application's"),
        ("AWS_VIRTUAL_HOSTED_STYLE_REQUEST", "true"),
        ("AWS_SKIP_SIGNATURE", "true"),
    ],
)
async def test_the_applications_own_variables_change_no_request(
    config, monkeypatch, unused_tcp_port_factory, variable, value
):
    port, other, seen = unused_tcp_port_factory(), unused_tcp_port_factory(), []

    async def handler(request):
        seen.append((request.url.port, request.path, sorted(request.headers)))
        return web.Response(headers={"ETag": '"a"'})

    async with answering(config, handler, port) as store, answering(config, handler, other):
        await store.set_beacon(1)
        await store.close()
        monkeypatch.setenv(variable, value.format(other=other))
        await store.set_beacon(1)
    assert seen[0] == seen[1]


@pytest.mark.parametrize("refusal", [(503, "SlowDown"), (503, "SlowDownRead"), (429, "")])
@pytest.mark.parametrize("call", ["GET", "HEAD", "PUT", "DELETE", "adopted GET", "adopted HEAD", "adopted PUT"])
async def test_every_request_outlasts_each_way_of_throttling(config, unused_tcp_port, refusal, call):
    refusals, object_ = [refusal] * 4, (("media", "a"), 1)

    async def handler(request):
        if call.endswith(request.method) and refusals:
            status, code = refusals.pop()
            return web.Response(status=status, text=f"<Error><Code>{code}</Code></Error>")
        return web.Response(body=b"a", headers={"ETag": '"a"', "Last-Modified": "Mon, 01 Jan 2024 00:00:00 GMT"})

    async with answering(config, handler, unused_tcp_port) as store, closing(store):
        await {
            "GET": lambda: store.get(object_),
            "HEAD": lambda: store.size(object_),
            "PUT": lambda: store.put(object_, Payload(b"a")),
            "DELETE": lambda: store.remove([object_]),
            "adopted GET": lambda: store._exact.read("a"),
            "adopted HEAD": lambda: store._exact.describe("a"),
            "adopted PUT": lambda: store._exact.write("a", Payload(b"a"), {}),
        }[call]()
    assert not refusals


@pytest.mark.parametrize("status", [400, 403, 404])
@pytest.mark.parametrize("code", [None, "ExpiredToken", "NoSuchKey"])
async def test_a_refused_head_is_not_taken_for_unchanged_headers(config, unused_tcp_port, status, code):
    async def handler(request):
        if request.method == "HEAD" or code:
            return web.Response(status=status, text=f"<Error><Code>{code}</Code></Error>")
        return web.Response(body=b"a", headers={"ETag": '"a"', "Cache-Control": "private"})

    listed, agreed = Listed("a", '"a"', 1, 2), [Original("bucket", '"a"', {"Cache-Control": "public"}, 1)]
    async with answering(config, handler, unused_tcp_port) as store, closing(store):
        with pytest.raises(Rejected, match=code) if code == "ExpiredToken" else nullcontext():
            assert await store._exact.has_new_headers(listed, agreed) is (code is None)


@pytest.mark.parametrize("variable", ["HTTP_PROXY", "all_proxy", "AWS_PROXY_URL"])
@pytest.mark.parametrize("host", ["127.0.0.1", "localhost"])
async def test_the_applications_proxy_gets_no_request(config, monkeypatch, variable, host):
    asked = []

    async def handler(request):
        asked.append((request.transport.get_extra_info("sockname")[1], request.raw_path[0]))
        return web.Response(headers={"ETag": '"a"'})

    async with RawTestServer(handler) as proxy, RawTestServer(handler) as server:
        for name in [name for name in os.environ if name.lower().endswith("_proxy")]:
            monkeypatch.delenv(name)
        monkeypatch.setenv(variable, f"http://127.0.0.1:{proxy.port}")
        async with closing(S3Bodies(replace(config, endpoints=[f"http://{host}:{server.port}"]))) as store:
            await store.put((("media", "a"), 1), Payload(b"a"))
        assert asked == [(server.port, "/")]


async def test_headers_with_runs_of_spaces_are_written_and_a_refusal_names_its_file(config, kind):
    headers = {"Content-Disposition": 'attachment; filename="a  b.pdf"', "Content-Type": "a/b;  c=d", "note": "a  b"}
    async with closing(ExactBucket(config, config.bucket)) as bucket:
        await bucket.write(kind, Payload(b"pdf"), headers)
        original, _ = await bucket.read(kind)
        await bucket.delete(kind)
    assert original.headers == headers | {"Content-Type": "a/b; c=d", "note": "a b"}
    async with closing(ExactBucket(config, "missing")) as bucket:
        with pytest.raises(Rejected, match=r"report\.pdf"):
            await bucket.write("report.pdf", Payload(b"pdf"), {})


async def test_a_cancelled_listing_is_not_dropped_amid_its_request(config):
    connections = asyncio.Queue()
    server = await asyncio.start_server(lambda *ends: connections.put_nowait(ends), "127.0.0.1", 0)
    client = S3Bodies(config)._client(f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}", None)
    listing = asyncio.create_task(s3_listing.first_page(client, "any"))
    reader, writer = await connections.get()
    server.close()
    await reader.readuntil(b"\r\n\r\n")
    listing.cancel()
    await asyncio.wait([listing])
    assert listing.cancelled()
    del listing
    gc.collect()
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(reader.read(), 1)
    writer.close()
