"""The generator against a scripted web server, for what a healthy Lorewiki cannot be made to do on cue."""

import asyncio
import time
from collections import Counter

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from siteswitch_lab.judge import clients, record
from siteswitch_lab.judge.client import Client, Target
from siteswitch_lab.judge.record import NO_ANSWER, NOT_CONNECTED, Call, Step
from siteswitch_lab.judge.workload import Workload

ACKNOWLEDGED = {"ETag": '"3-9"', "Lorewiki-Epoch": "3", "Lorewiki-Site": "west"}


@pytest.fixture
async def serve():
    servers = []

    async def start(handler):
        servers.append(RawTestServer(handler))
        await servers[-1].start_server()
        return f"http://127.0.0.1:{servers[-1].port}"

    yield start
    for server in servers:
        await server.close()


async def put(urls, times=1):
    client = Client(Target(urls, time.monotonic()))
    calls = [Call("PUT", "page", "Page-1", "east", write=5) for _ in range(times)]
    for call in calls:
        await client.write(call)
    await client.close()
    return calls[-1]


def redirect_to(url):
    async def handler(request):
        return web.Response(status=307, headers={"Location": url + request.path, "Lorewiki-Site": "east"})

    return handler


async def accept(request):
    await request.read()
    return web.Response(status=404 if request.method == "GET" else 200, headers=ACKNOWLEDGED)


async def test_a_redirect_is_followed(serve):
    west = await serve(accept)
    call = await put({"east": [await serve(redirect_to(west))], "west": [west]})
    assert (call.site, call.status, call.redirects, call.epoch, call.flaw) == ("west", 200, 1, 3, "")


async def test_a_redirect_out_of_the_lab_is_not_followed(serve):
    call = await put({"east": [await serve(redirect_to(await serve(accept)))]})
    assert call.refused
    assert "not this key at either site" in call.flaw


async def test_a_dropped_write_is_unknown_and_is_not_sent_again(serve):
    received = []

    async def drop_the_second(request):
        received.append(await request.read())
        if len(received) == 2:
            request.transport.abort()
        return web.Response(headers=ACKNOWLEDGED)

    call = await put({"east": [await serve(drop_the_second)]}, times=2)
    assert (call.status, call.refused, len(received)) == (NO_ANSWER, False, 2)


async def test_a_write_that_could_not_connect_is_refused(unused_tcp_port):
    call = await put({"east": [f"http://127.0.0.1:{unused_tcp_port}"]})
    assert (call.status, call.refused) == (NOT_CONNECTED, True)


async def test_the_load_is_open_loop_bounded_and_spread(serve, tmp_path):
    hosts, all_arrived = Counter(), asyncio.Event()

    async def answer_when_all_have_arrived(request):
        if request.method != "GET":
            hosts[request.host] += 1
            if hosts.total() >= 100:
                all_arrived.set()
            await all_arrived.wait()
        return await accept(request)

    west = [await serve(answer_when_all_have_arrived) for _ in range(2)]
    target = Target({"east": [await serve(redirect_to(west[0]))], "west": west}, time.monotonic())
    workload = Workload(range(50), range(5), writes_per_second=400, max_writes=100)
    with clients.generate(target, workload, "west", tmp_path / "calls-load"):
        await asyncio.wait_for(all_arrived.wait(), 60)
        await asyncio.sleep(2)
    record.append(tmp_path / "steps.jsonl", [], Step)
    writes = [call for call in record.load(tmp_path).calls if call.method != "GET"]
    assert len({call.write for call in writes if call.acknowledged}) == len(writes) == hosts.total()
    assert len(writes) in (100, 101)
    assert min(hosts.values()) > 30
