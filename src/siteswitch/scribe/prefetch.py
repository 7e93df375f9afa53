"""Fetches the old site's last files while their writes are still under way, which takes a round trip off the pause.

A file is only held in memory until its write is known to have committed. Any that is missed is fetched as usual.
"""

import asyncio
from collections.abc import Iterable
from typing import Any

from siteswitch.payload import Payload
from siteswitch.protocol.journal import Intent
from siteswitch.protocol.versions import Version
from siteswitch.runtime.tasks import Tasks, together
from siteswitch.site import Site
from siteswitch.stores.wholeness import load_body

_SMALL_BYTES = 256 << 10
_HELD = 64
_ASK_EVERY_S = 0.03
_ASKS = 8
_PATIENCE_S = 0.5


class Prefetch:
    def __init__(self, site: Site, tasks: Tasks) -> None:
        self._site, self._tasks = site, tasks
        self._files: dict[Version, asyncio.Future[Payload]] = {}

    def expect(self, intents: Iterable[Intent]) -> None:
        for intent in intents:
            body = intent.body
            wanted = body and body.store == "blobs" and body.size <= _SMALL_BYTES and intent.version not in self._files
            if wanted and len(self._files) < _HELD:
                self._files[intent.version] = file = asyncio.get_running_loop().create_future()
                self._tasks.spawn(self._keep_asking(intent, file))

    def forget(self, intents: Iterable[Intent]) -> None:
        for intent in intents:
            self._files.pop(intent.version, None)

    async def store(self, committed: Iterable[Intent]) -> None:
        await together(self._store(intent) for intent in committed if intent.version in self._files)

    async def _store(self, intent: Intent) -> None:
        file = self._files.pop(intent.version)
        if not file.done():
            # This request is sure to find it, and no later than the usual fetch. An earlier one may still come first.
            either: list[asyncio.Future[Any]] = [file, self._tasks.spawn(self._ask(intent, file))]
            await asyncio.wait(either, timeout=_PATIENCE_S, return_when=asyncio.FIRST_COMPLETED)
        if file.done():
            await self._site.stores.bodies["blobs"].put((intent.key, intent.version), file.result())

    async def _keep_asking(self, intent: Intent, file: asyncio.Future[Payload]) -> None:
        """Without waiting for each answer, so that one request arrives just after the file does."""
        for _ in range(_ASKS):
            await asyncio.sleep(_ASK_EVERY_S)
            if intent.version not in self._files or file.done():
                return
            self._tasks.spawn(self._ask(intent, file))

    async def _ask(self, intent: Intent, file: asyncio.Future[Payload]) -> None:
        assert intent.body
        if (payload := await load_body(self._site.peer, (intent.key, intent.version), intent.body)) and not file.done():
            file.set_result(payload)
