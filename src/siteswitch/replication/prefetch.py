"""Asks for the old site's last files while their writes are still under way, which takes a round trip off the pause.

The other site's auditor waits for each file to be stored, and sends it once. It is only held in memory until its write
is known to have committed, and the transfer asks for it.
"""

import asyncio
import contextlib
from collections.abc import Sequence

from siteswitch.protocol.journal import Intent
from siteswitch.protocol.messages.transfers import Absent, Part, Wanted
from siteswitch.protocol.versions import Version
from siteswitch.replication.source import peer_source
from siteswitch.runtime.faults import FAULTS
from siteswitch.runtime.tasks import Tasks, together
from siteswitch.site import Site
from siteswitch.stores.cell import Cell

_SMALL_BYTES = 1 << 20
_HELD = 64
_WAIT_S = 0.5


class Prefetch:
    """A source for one cell's files."""

    def __init__(self, site: Site, cell: Cell, tasks: Tasks) -> None:
        self._source, self._waiting, self._tasks = peer_source(site, cell), peer_source(site, cell, _WAIT_S), tasks
        self._files: dict[Version, asyncio.Task[list[Part | Absent]]] = {}

    def expect(self, intent: Intent) -> None:
        small = intent.body and intent.body.size <= _SMALL_BYTES
        if small and intent.version not in self._files and len(self._files) < _HELD:
            self._files[intent.version] = self._tasks.spawn(self._waiting.read([Wanted.body(intent)], _SMALL_BYTES))

    def forget(self, intent: Intent) -> None:
        self._files.pop(intent.version, None)

    async def read(self, wanted: Sequence[Wanted], max_bytes: int) -> list[Part | Absent]:
        if not any(item.version in self._files for item in wanted):
            return await self._source.read(wanted, max_bytes)
        return await together(self._read(item) for item in wanted)

    async def _read(self, item: Wanted) -> Part | Absent:
        if item.version in self._files:
            with contextlib.suppress(*FAULTS):
                if isinstance(file := (await self._files.pop(item.version))[0], bytes):
                    return file
        return (await self._source.read([item], item.size))[0]  # It may have been asked for too early.
