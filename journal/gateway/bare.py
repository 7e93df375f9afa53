"""The floor for any proxy on uvloop: it copies bytes, and reads none. `bare.py HOST PORT SERVER_PORT`"""

import asyncio
import sys

import uvloop


class End(asyncio.Protocol):
    def __init__(self, other=None):
        self.other = other

    def connection_made(self, transport):
        if not self.other:
            self.early = b""
            self.joining = asyncio.create_task(self.join(transport))

    async def join(self, client):
        loop = asyncio.get_running_loop()
        self.other, _ = await loop.create_connection(lambda: End(client), sys.argv[1], int(sys.argv[3]))
        self.other.write(self.early)

    def data_received(self, data):
        if self.other:
            self.other.write(data)
        else:
            self.early += data


async def main():
    await (await asyncio.get_running_loop().create_server(End, sys.argv[1], int(sys.argv[2]))).serve_forever()


uvloop.run(main())
