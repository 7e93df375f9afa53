"""Reading a request's body: whole, within its limit, or not at all."""

import asyncio
from collections.abc import AsyncIterator

from aiohttp import HttpVersion11, web
from aiohttp.http import HttpProcessingError

from lorewiki.problems import Problem
from siteswitch.guard import Guard

STALL_TIMEOUT_S = 60
SMALL_BYTES = 256 << 10


async def receive(request: web.BaseRequest, limit_bytes: int, guard: Guard) -> AsyncIterator[bytes]:
    """Yield the body in pieces. Ending without an error means that every byte arrived."""
    declared = request.content_length
    if request.headers.get("Content-Encoding", "identity").lower() != "identity":
        raise Problem(415, "Send the body without a Content-Encoding.")
    if "Content-Range" in request.headers:
        raise Problem(400, "Send the whole body: Content-Range is not supported.")
    _check_size(declared or 0, limit_bytes)
    if declared is None or declared > SMALL_BYTES:
        await guard.expect_write()
    size = 0
    try:
        if request.headers.get("Expect", "").lower() == "100-continue" and request.version >= HttpVersion11:
            await request.writer.write(b"HTTP/1.1 100 Continue\r\n\r\n")
            request.writer.output_size = 0  # aiohttp would otherwise think that the answer has begun.
        while not request.content.at_eof():
            async with asyncio.timeout(STALL_TIMEOUT_S):
                chunk = await request.content.readany()
            size += len(chunk)
            _check_size(size, limit_bytes)
            yield chunk
    except TimeoutError:
        raise Problem(408, f"The upload stalled for {STALL_TIMEOUT_S} s.") from None
    except (OSError, HttpProcessingError, web.RequestPayloadError):
        raise Problem(400, f"The upload broke off after {size} bytes.") from None


def _check_size(size_bytes: int, limit_bytes: int) -> None:
    if size_bytes > limit_bytes:
        raise Problem(413, f"The body is over the limit of {limit_bytes} bytes.")
