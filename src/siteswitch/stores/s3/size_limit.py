"""Whether an endpoint takes a request as large as the adapter sends. nginx, for one, refuses any above 1 MiB."""

import asyncio
import hashlib
import io
import math
from urllib.parse import quote

import aiohttp
from yarl import URL

from siteswitch.config import BlobsConfig
from siteswitch.runtime import clock
from siteswitch.stores.s3.signing import error_code, signed

PART_BYTES = 8 << 20
"""A larger object is sent in parts of this size."""
_AGAIN_S = 60.0


class SizeLimit:
    def __init__(self, config: BlobsConfig, name: str) -> None:
        """It sends a part of an upload that does not exist, under this `name`, so the store keeps nothing."""
        self._config, self._path = config, f"/{quote(config.bucket)}/{name}?partNumber=1&uploadId={'0' * 64}"
        self._passed_at: dict[str, float] = {}

    async def refuses(self, session: aiohttp.ClientSession, endpoint: str) -> bool:
        if clock.now() - self._passed_at.get(endpoint, -math.inf) < _AGAIN_S:
            return False
        url, part = endpoint.rstrip("/") + self._path, bytes(PART_BYTES)
        headers = await asyncio.to_thread(lambda: signed(self._config, "PUT", url, None, hashlib.sha256(part).digest()))
        try:
            async with session.put(
                URL(url, encoded=True), headers=headers, data=io.BytesIO(part), allow_redirects=False
            ) as answer:
                if answer.status == 413 or error_code(await answer.text(errors="replace")) == "EntityTooLarge":
                    return True
        except (aiohttp.ClientError, OSError):
            pass  # A store may hang up on a part that it does not want.
        self._passed_at[endpoint] = clock.now()
        return False
