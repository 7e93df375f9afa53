"""Stands before a Garage node, and holds the answer to each write until the node's index is on disk.

Garage itself can only sync every commit, of which an upload makes many, or leave the newest ones to a power cut. Here
one sync serves all the writes that are waiting.

Usage: python -m siteswitch_lab.garage_front HOST:PORT SOCKET INDEX_FILE GARAGE_COMMAND...
It speaks TLS, which Garage cannot, if the environment names a CERT_FILE and a KEY_FILE.
"""

import asyncio
import contextlib
import os
import ssl
import sys
from functools import partial
from pathlib import Path

import uvloop

from siteswitch.runtime.batcher import Batcher
from siteswitch.runtime.tasks import Tasks

_BUFFER_BYTES = 1 << 20


def _sync(path: str) -> None:
    # SQLite removes its log only when all of it is in the database, and synced.
    with contextlib.suppress(FileNotFoundError), Path(path).open("rb") as file:
        os.fdatasync(file)


async def _serve(
    socket: str, syncs: Batcher[None, None], from_client: asyncio.StreamReader, to_client: asyncio.StreamWriter
) -> None:
    answered, writing = True, True

    async def requests() -> None:
        nonlocal answered, writing
        with contextlib.suppress(OSError):
            while data := await from_client.read(_BUFFER_BYTES):
                if answered:
                    answered, writing = False, not data.startswith((b"GET ", b"HEAD "))
                to_garage.write(data)
                await to_garage.drain()
        to_garage.close()

    with contextlib.suppress(OSError), contextlib.closing(to_client):
        from_garage, to_garage = await asyncio.open_unix_connection(socket, limit=_BUFFER_BYTES)
        passing = asyncio.create_task(requests())
        try:
            while data := await from_garage.read(_BUFFER_BYTES):
                answered = not (writing and data.startswith(b"HTTP/1.1 100 "))
                if writing and answered:
                    await syncs.submit(None)
                to_client.write(data)
                await to_client.drain()
        finally:
            passing.cancel()
            to_garage.close()


async def _run(address: str, socket: str, index: str, garage_alive: int) -> None:
    async def sync(writes: list[None]) -> list[None]:
        await asyncio.to_thread(_sync, index)
        return writes

    asyncio.get_running_loop().add_reader(garage_alive, os._exit, 0)
    while True:
        with contextlib.suppress(OSError):
            (await asyncio.open_unix_connection(socket))[1].close()
            break
        await asyncio.sleep(0.02)
    host, _, port = address.rpartition(":")
    serve = partial(_serve, socket, Batcher(Tasks(), sync, at_once=1))
    tls = None
    if "CERT_FILE" in os.environ:
        tls = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
        tls.load_cert_chain(os.environ["CERT_FILE"], os.environ["KEY_FILE"])
    server = await asyncio.start_server(serve, host, int(port), ssl=tls, limit=_BUFFER_BYTES, backlog=4096)
    await server.serve_forever()


def main(address: str, socket: str, index: str, *garage: str) -> None:
    """Garage takes this process's place and id. The front is its child, and ends with it."""
    watched, held = os.pipe()
    if os.fork():
        os.set_inheritable(held, True)
        os.execv(garage[0], garage)
    os.close(held)
    uvloop.run(_run(address, socket, index, watched))


if __name__ == "__main__":
    main(*sys.argv[1:])
