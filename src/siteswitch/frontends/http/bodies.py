"""Bodies in both directions: whole, within their limit, or not at all."""

import asyncio
from collections.abc import AsyncIterator
from itertools import chain

from aiohttp import HttpVersion11, web
from aiohttp.http import HttpProcessingError

from siteswitch.frontends.http.ordinary import ordinary_of
from siteswitch.frontends.http.problems import Problem
from siteswitch.frontends.http.room import UPLOADS_BYTES
from siteswitch.guard import Guard, Payload
from siteswitch.payload import CHUNK_BYTES

MAX_BODY_BYTES = 1 << 30
STALL_TIMEOUT_S = 60
ONE_WRITE_BYTES = 1 << 20
SMALL_BYTES = 256 << 10
_PIECE_BYTES = 128 << 10
_STREAM_BYTES = _PIECE_BYTES + (96 << 10)
"""A client that stops reading leaves about one piece in memory."""


async def receive(request: web.BaseRequest, limit_bytes: int, guard: Guard) -> AsyncIterator[bytes]:
    """The `pieces` of a write's body, unless the write is bound to be refused."""
    declared = request.content_length
    if request.headers.get("Content-Encoding", "identity").lower() != "identity":
        raise Problem(415, "Send the body without a Content-Encoding.")
    if "Content-Range" in request.headers:
        raise Problem(400, "Send the whole body: Content-Range is not supported.")
    _check_size(declared or 0, limit_bytes)
    if (ordinary := ordinary_of(request)) and not request.content.is_eof():
        ordinary.admit()
    if declared is None or declared > SMALL_BYTES:
        await guard.expect_write()
    async for chunk in pieces(request, limit_bytes):
        yield chunk
        del chunk


async def pieces(request: web.BaseRequest, limit_bytes: int) -> AsyncIterator[bytes]:
    """Ending without an error means that every byte arrived."""
    size, ordinary = 0, ordinary_of(request)
    try:
        if request.headers.get("Expect", "").lower() == "100-continue" and request.version >= HttpVersion11:
            await request.writer.write(b"HTTP/1.1 100 Continue\r\n\r\n")
            request.writer.output_size = 0  # aiohttp would otherwise think that the answer has begun.
        while not request.content.at_eof():
            if not (chunk := request.content.read_nowait()):
                async with asyncio.timeout(STALL_TIMEOUT_S):
                    chunk = await request.content.readany()
            size += len(chunk)
            _check_size(size, limit_bytes)
            if ordinary:
                ordinary.took(len(chunk))
            yield chunk
            del chunk  # Or it would stay in memory for as long as the client pauses.
    except TimeoutError:
        raise Problem(408, f"The upload stalled for {STALL_TIMEOUT_S} s.") from None
    except (OSError, HttpProcessingError, web.RequestPayloadError) as error:
        error.__traceback__ = None  # The request keeps the error, and in that cycle the body would stay in memory.
        raise Problem(400, f"The upload broke off after {size} bytes.") from None


class _Uploads:
    in_memory = 0


async def gather(chunks: AsyncIterator[bytes]) -> Payload:
    held = 0

    def may_hold(size: int) -> bool:
        nonlocal held
        more = (size if size <= CHUNK_BYTES and _Uploads.in_memory + size - held <= UPLOADS_BYTES else 0) - held
        held, _Uploads.in_memory = held + more, _Uploads.in_memory + more
        return held == size

    try:
        return await Payload.gather(chunks, may_hold)
    except OSError as error:
        raise Problem(503, f"This server cannot hold the upload: {error.strerror}.") from error
    finally:
        _Uploads.in_memory -= held


async def send(
    request: web.BaseRequest, headers: dict[str, str], body: Payload, before: bytes = b""
) -> web.StreamResponse:
    """Once the headers have gone, the only way to report a failure is to drop the connection."""
    if body.size <= ONE_WRITE_BYTES and request.method == "GET":
        return web.Response(body=before + body.read(), headers=headers)
    if (ordinary := ordinary_of(request)) and request.method == "GET":
        ordinary.admit(_STREAM_BYTES + 2 * len(before) + (0 if body.in_file else body.size))
    stream = web.StreamResponse(headers=headers)
    stream.content_length = len(before) + body.size
    if ordinary:
        ordinary.announce_end(request, stream)
    try:
        await stream.prepare(request)
        pieces = (body.piece(offset, _PIECE_BYTES) for offset in range(0, body.size, _PIECE_BYTES))
        for chunk in () if request.method == "HEAD" else chain([before], pieces):
            async with asyncio.timeout(None if ordinary else STALL_TIMEOUT_S):  # Its connection sees slower progress.
                await stream.write(chunk)
            await asyncio.sleep(0)  # A fast reader never makes `write` wait, and leases must keep renewing.
    except OSError as error:
        error.__traceback__ = None  # Its future keeps it, and in that cycle the body's file would stay open.
        if request.transport:
            request.transport.abort()
    return stream


def _check_size(size_bytes: int, limit_bytes: int) -> None:
    if size_bytes > limit_bytes:
        raise Problem(413, f"The body is over the limit of {limit_bytes} bytes.")
