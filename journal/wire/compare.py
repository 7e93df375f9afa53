"""Calls for each CPU-second over mutual TLS, caller and answerer together: python compare.py own|grpc|http IN_FLIGHT

Needs `pip install grpcio`.
"""

import asyncio
import socket
import ssl
import sys
import tempfile
import time
from contextlib import asynccontextmanager
from pathlib import Path

import aiohttp
import grpc
import trustme
import uvloop
from aiohttp import web
from msgspec import msgpack

from siteswitch.config import Config, Node, Place, RowsConfig, Secret, Tls
from siteswitch.network.answerer import serve
from siteswitch.network.caller import TlsNetwork
from siteswitch.protocol.journal import Intent
from siteswitch.protocol.messages.scribes import Admitted, Intend

CALL = Intend([Intent(("page", "Some title"), request=b"r" * 16)])
CALLS = 20_000


async def answer(call):
    return Admitted("yes", len(call.intents))


async def answer_bytes(body):
    return msgpack.encode(await answer(msgpack.decode(body, type=Intend)))


@asynccontextmanager
async def own(tls, port):
    node, rows = Node(address=f"127.0.0.1:{port}"), [RowsConfig(primary="", password=Secret(""))]
    places = {"east": Place(keepers={"peer": node}, rows=rows), "west": Place(keepers={}, rows=rows)}
    config = Config(format=1, first_writer="east", places=places, kinds={}, tls=tls)
    async with serve(config, node, answer):
        caller = TlsNetwork(config)
        yield lambda: caller.call("peer", CALL, 30)
        await caller.close()


@asynccontextmanager
async def with_grpc(tls, port):
    ca, pem = tls.ca_file.read_bytes(), tls.cert_file.read_bytes()

    async def handle(body, _):
        return await answer_bytes(body)

    methods = {"call": grpc.unary_unary_rpc_method_handler(handle)}
    server = grpc.aio.server(handlers=[grpc.method_handlers_generic_handler("wire", methods)])
    server.add_secure_port(f"127.0.0.1:{port}", grpc.ssl_server_credentials([(pem, pem)], ca, True))
    await server.start()
    options = [("grpc.ssl_target_name_override", "siteswitch"), ("grpc.enable_http_proxy", 0)]
    async with grpc.aio.secure_channel(
        f"127.0.0.1:{port}", grpc.ssl_channel_credentials(ca, pem, pem), options
    ) as link:
        method = link.unary_unary("/wire/call", msgpack.encode, lambda body: msgpack.decode(body, type=Admitted))
        yield lambda: method(CALL, timeout=30)
    await server.stop(0)


@asynccontextmanager
async def with_http(tls, port):
    def context(purpose):
        made = ssl.create_default_context(purpose, cafile=tls.ca_file)
        made.load_cert_chain(tls.cert_file)
        made.verify_mode = ssl.CERT_REQUIRED
        return made

    async def handle(request):
        return web.Response(body=await answer_bytes(await request.read()))

    async def call():
        url = f"https://127.0.0.1:{port}/"
        async with session.post(url, data=msgpack.encode(CALL), server_hostname="siteswitch") as response:
            return msgpack.decode(await response.read(), type=Admitted)

    runner = web.ServerRunner(web.Server(handle, access_log=None))
    await runner.setup()
    await web.TCPSite(runner, "127.0.0.1", port, ssl_context=context(ssl.Purpose.CLIENT_AUTH)).start()
    async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(ssl=context(ssl.Purpose.SERVER_AUTH))) as session:
        yield call
    await runner.cleanup()


async def measure(kind, in_flight, folder):
    authority, tls = trustme.CA(), Tls(ca_file=folder / "ca.pem", cert_file=folder / "member.pem")
    authority.cert_pem.write_to_path(tls.ca_file)
    authority.issue_cert("siteswitch").private_key_and_cert_chain_pem.write_to_path(tls.cert_file)
    with socket.create_server(("127.0.0.1", 0)) as probe:
        port = probe.getsockname()[1]
    async with {"own": own, "grpc": with_grpc, "http": with_http}[kind](tls, port) as call:

        async def repeat(times):
            for _ in range(times):
                assert await call() == Admitted("yes", 1)

        await asyncio.gather(*(repeat(3) for _ in range(in_flight)))
        began = time.process_time()
        await asyncio.gather(*(repeat(CALLS // in_flight) for _ in range(in_flight)))
        print(kind, in_flight, round(CALLS / (time.process_time() - began)))


with tempfile.TemporaryDirectory() as scratch:
    uvloop.run(measure(sys.argv[1], int(sys.argv[2]), Path(scratch)))
