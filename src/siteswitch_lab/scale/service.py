"""How one machine reaches the readers, meters and links on the others: one JSON call, under the operator's token."""

import asyncio
import inspect
import secrets
import sys
from collections.abc import Callable, Collection
from contextlib import suppress
from typing import Any

import aiohttp
import msgspec
import uvloop
from aiohttp import web

from siteswitch_lab.folder import Folder
from siteswitch_lab.plan import Node

Answer = Callable[[dict[str, Any]], Any]

_MOST_BYTES = 256 << 20


async def listen(folder: Folder, host: str, port: int, answer: Answer) -> asyncio.Server:
    expected = _authorization(folder).encode()

    async def handle(request: web.BaseRequest) -> web.Response:
        if not secrets.compare_digest(request.headers.get("Authorization", "").encode(), expected):
            return web.Response(status=401)
        question = msgspec.json.decode(await request.clone(client_max_size=_MOST_BYTES).read())
        found = answer(question)
        return web.Response(body=msgspec.json.encode(await found if inspect.isawaitable(found) else found))

    return await asyncio.get_running_loop().create_server(web.Server(handle), host, port)


def serve(make: Callable[[Folder, Node], Answer]) -> None:
    """Run the node that the command line names, as FOLDER NODE."""
    folder = Folder(sys.argv[1])
    [node] = folder.plan.targets(sys.argv[2])

    async def main() -> None:
        server = await listen(folder, node.host, node.port(), make(folder, node))
        await server.serve_forever()

    uvloop.run(main())


def session(folder: Folder, seconds: float) -> aiohttp.ClientSession:
    return aiohttp.ClientSession(
        connector=aiohttp.TCPConnector(limit=0),
        timeout=aiohttp.ClientTimeout(total=seconds),
        headers={"Authorization": _authorization(folder)},
    )


async def ask(through: aiohttp.ClientSession, address: str, question: dict[str, Any]) -> Any:
    """None if it gives no answer in time. In a large lab, some machine is always down."""
    with suppress(aiohttp.ClientConnectionError, aiohttp.ClientPayloadError, TimeoutError):
        async with through.post(f"http://{address}/", data=msgspec.json.encode(question), raise_for_status=True) as got:
            return msgspec.json.decode(await got.read())
    return None


def ask_all(folder: Folder, addresses: Collection[str], question: dict[str, Any], seconds: float = 5) -> dict[str, Any]:
    """The answers of those that gave one."""

    async def main() -> list[Any]:
        async with session(folder, seconds) as through:
            return await asyncio.gather(*(ask(through, address, question) for address in addresses))

    answers = zip(addresses, uvloop.run(main()), strict=True)
    return {address: answer for address, answer in answers if answer is not None}


def _authorization(folder: Folder) -> str:
    return f"Bearer {folder.secret('operator')}"
