"""Gives a blob store time when it asks for fewer requests, whichever client it has asked."""

import asyncio
import random
import re
from collections.abc import Awaitable, Callable
from typing import TypeVar

from siteswitch.stores.base import Busy, StoreError

Answer = TypeVar("Answer")

_CODES = r"SlowDown|Throttl|RequestThrottled|RequestLimitExceeded|TooManyRequests|ServerBusy"
_SIGNS = re.compile(rf"(<Code>|HTTP \d+ )({_CODES})|429 Too Many Requests|HTTP 429|(?i:reduce your request rate)")
"""A code need only begin so: MinIO has `SlowDownRead` and `SlowDownWrite`."""
_RESTS_S = (0.1, 0.2, 0.4, 0.8, 1.6)
"""The longest rests before each further try."""


def _is_throttled(error: StoreError) -> bool:
    words = str(error.__cause__ or error)
    # The answer to HEAD has no body to give a code in.
    return bool(_SIGNS.search(words)) or ("performing HEAD" in words and "503 Service Unavailable" in words)


async def patiently(request: Callable[[], Awaitable[Answer]]) -> Answer:
    """The library's own retries must be brief, since they also hold up the turn to another node."""
    rests = iter(_RESTS_S)
    while True:
        try:
            return await request()
        except StoreError as error:
            if not _is_throttled(error):
                raise
            if (rest_s := next(rests, None)) is None:
                raise Busy(str(error)) from error
        await asyncio.sleep(random.uniform(rest_s / 2, rest_s))
