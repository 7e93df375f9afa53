"""A client that sends exactly the messages that it is given."""

import asyncio
import contextlib
import struct

from siteswitch.frontends.gateway.sql import wire

SYNC, FLUSH = wire.message(wire.SYNC), wire.message(wire.FLUSH)


def startup(*words):
    body = b"\0\3\0\0" + b"".join(word + b"\0" for word in words) + b"\0"
    return struct.pack("!i", len(body) + 4) + body


class Raw:
    def __init__(self, reader, writer):
        self.reader, self.writer = reader, writer

    def send(self, *messages):
        self.writer.write(b"".join(messages))

    async def until(self, kinds=b"Z"):
        """The replies up to one of these kinds, or to the end of the connection."""
        replies = []
        with contextlib.suppress(asyncio.IncompleteReadError, ConnectionError):
            async with asyncio.timeout(60):
                while not replies or replies[-1][0] not in kinds:
                    head = await self.reader.readexactly(5)
                    replies.append(head + await self.reader.readexactly(int.from_bytes(head[1:]) - 4))
        return replies

    async def ask(self, sql):
        self.send(wire.query(sql))
        return await self.until()


@contextlib.asynccontextmanager
async def connect(port, *, log_in=True):
    raw = Raw(*await asyncio.open_connection("127.0.0.1", port))
    try:
        if log_in:
            raw.send(startup(b"user", b"raw", b"database", b"postgres"), wire.message(wire.PASSWORD, b"secret\0"))
            assert (await raw.until())[-1] == b"Z\0\0\0\5I"
            assert not errors(await raw.ask(b"SELECT prepare_session()"))
        yield raw
    finally:
        raw.writer.transport.abort()


def errors(replies):
    found = (wire.fields(reply) for reply in replies if reply[0] == wire.ERROR)
    return [f"{fields[b'V'].decode()} {fields[b'C'].decode()}" for fields in found]
