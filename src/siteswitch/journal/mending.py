"""Makes a keeper a new file in place of a damaged one. Meanwhile the keeper neither votes nor takes entries.

It keeps its promises and every entry that it can still read, and asks its peers only for the others. One peer is
enough for that, since all who hold a version hold the same chain up to it. So damage at one place and the loss of
another still leave a quorum. If that cannot be done, it starts again as a new member, which takes both other places.
"""

import asyncio
import contextlib
import itertools
import logging
from pathlib import Path
from typing import Any

from siteswitch.config import Config
from siteswitch.journal.client import Journal
from siteswitch.journal.log import Damaged, Log
from siteswitch.network.calls import WHILE_ALIVE_S, Network, Unreachable
from siteswitch.protocol import quorum
from siteswitch.protocol.journal import Entry
from siteswitch.protocol.messages import Call
from siteswitch.protocol.messages.keepers import Page, Peek, Read
from siteswitch.protocol.tips import voting
from siteswitch.protocol.versions import Version, show
from siteswitch.runtime.tasks import Tasks

log = logging.getLogger(__name__)
_COPIED_AT_ONCE = 500
_ASK_S = 2.5


class Mender:
    def __init__(self, config: Config, name: str, network: Network, path: Path) -> None:
        self._name, self._path, self._tasks = name, path, Tasks()
        self._journal = Journal(config, config.find(name)[0], network, self._tasks)
        self._peers = [peer for peer in self._journal.keepers if peer != name]
        self.members = self._journal.members
        self._old: Log | None = None

    async def run(self) -> None:
        new = self._path.with_suffix(".new")
        _remove(new)
        try:
            with contextlib.closing(Log(self._path)) as self._old, contextlib.closing(Log(new)) as fresh:
                await self._copy(self._old, fresh)
        except Damaged as error:
            log.error("the journal cannot be mended (%s), so this keeper refills as a new member", error)
            _remove(new)
            Log(new).close()
        finally:
            self._old = None
            self._tasks.cancel()
        # Were the old file's write-ahead log to outlive it, SQLite would apply that to the new one.
        Path(f"{self._path}-wal").unlink(missing_ok=True)
        new.replace(self._path)

    async def handle(self, call: Call[Any]) -> Any:
        """A peer may be mending too, and need an entry that only this keeper has."""
        if not (isinstance(call, Read) and call.toward and self._old and self._old.has(call.toward)):
            raise Unreachable("this keeper is mending its journal")
        return Page([e for e in _readable(self._old, call.after) if e.version <= call.toward], self._old.start, 0)

    async def _copy(self, old: Log, fresh: Log) -> None:
        facts, after = old.facts(), old.start
        if _may_have_voided(old):  # Those entries are not copied.
            facts.emptied_through = old.end
        while after < old.end:
            entries = _readable(old, after) or await self._fetch(old, after, facts.safe)
            if entries[0].previous != after:  # The peer has collected those before, so nobody needs them.
                fresh.truncate(0)
            fresh.append(entries)
            fresh.sync(facts)
            after = entries[-1].version
            await asyncio.sleep(0)
        fresh.sync(facts)

    async def _fetch(self, old: Log, after: Version, safe: Version) -> list[Entry]:
        """The next entries of this keeper's own chain. Raises `Damaged` once it is better to start again."""
        while True:
            tips = await self._journal.ask(Peek(), _ASK_S, nodes=self._peers)
            for toward in sorted(version for version in {old.end_of_damage(after), safe, old.end} if version > after):
                pages = await self._journal.ask(Read(after, toward=toward), WHILE_ALIVE_S, nodes=self._peers)
                for page in pages.values():
                    if page and page.entries and page.start < toward and all(entry.intact for entry in page.entries):
                        log.warning("fetched the entries after %s from a peer", show(after))
                        return page.entries
            for tip in tips.values():
                self.members.note(tip.last, tip.state)
            if quorum.vouch_for(self._journal.places, self._name, voting(tips)):
                raise Damaged(f"no peer has the entry after {show(after)}")
            log.warning("waiting for a peer that has the entry after %s", show(after))
            await asyncio.sleep(1)


def _readable(disk: Log, after: Version) -> list[Entry]:
    entries: list[Entry] = []
    with contextlib.suppress(Damaged):
        entries.extend(itertools.islice(disk.entries(after), _COPIED_AT_ONCE))
    return entries


def _may_have_voided(disk: Log) -> bool:
    try:
        return next(disk.voided(0), None) is not None
    except Damaged:
        return True


def _remove(path: Path) -> None:
    for file in (Path(f"{path}-wal"), path):
        file.unlink(missing_ok=True)
