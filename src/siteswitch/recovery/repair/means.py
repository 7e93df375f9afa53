"""What every kind of repair works with: the sites that answer, the bodies that they can supply, and the write path."""

import hashlib
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, field, replace
from functools import cached_property
from typing import TypeVar

from siteswitch.guard.errors import ConditionFailed, GuardError, Overtaken, WrongSite
from siteswitch.guard.lease import Lease
from siteswitch.guard.writes import Receipt, Writer
from siteswitch.payload import Payload
from siteswitch.protocol.journal import Intent
from siteswitch.protocol.keys import Head, Key, Revision, Write
from siteswitch.protocol.versions import Version
from siteswitch.replication.downloads import Downloads
from siteswitch.replication.rendering import render
from siteswitch.runtime.batcher import runs_of
from siteswitch.runtime.tasks import Tasks
from siteswitch.site import Site
from siteswitch.stores.base import Unreadable
from siteswitch.stores.sharded import Stores
from siteswitch.stores.wholeness import load_body

T = TypeVar("T")
_RUN_BYTES = 4 << 20


def request_for(action: str, version: Version) -> bytes:
    return hashlib.sha256(f"{action} {version}".encode()).digest()[:16]


def runs_of_rows(items: Iterable[T], write_of: Callable[[T], Intent | Head | None]) -> list[list[T]]:
    """Rows are read a few megabytes at a time. The size of their content is the only hint that both sites have."""

    def size(item: T) -> int:
        body = write.body if (write := write_of(item)) else None
        return body.size if body and body.store == "content" else 0

    return runs_of(items, size, _RUN_BYTES)


@contextmanager
def repair_writer(site: Site) -> Iterator[Writer]:
    """Repairs are ordinary writes, through the guard's own write path."""
    scoped = replace(site, tasks=Tasks())
    try:
        yield Writer(scoped, Lease(scoped, ""))
    finally:
        scoped.tasks.cancel()


@dataclass(frozen=True)
class Means:
    site: Site
    writer: Writer
    peer: Stores | None
    """The other site's stores, if it has rejoined and answers."""
    give_up: bool = False
    written: list[Version] = field(default_factory=list)
    """The version of its newest write, if it has made any."""

    @property
    def everywhere(self) -> list[Stores]:
        return [self.site.stores, self.peer] if self.peer else [self.site.stores]

    async def write(self, write: Write, body: Payload | None, links: Sequence[Key] = ()) -> Receipt | None:
        """None if it should be tried again later."""
        try:
            receipt = await self.writer.write(write, body, links)
        except Overtaken as error:
            raise ConditionFailed from error
        except (ConditionFailed, WrongSite):
            raise
        except GuardError:
            return None
        self.written[:] = [max([receipt.version, *self.written])]
        return receipt

    async def body_of(self, revision: Revision) -> Payload | None:
        """Rendered again if that gives the same bytes, which spares the link; else from whichever site has it."""
        if revision.body is None:
            return None
        if (rendered := self.render(revision)) and rendered.matches(revision.body):
            return rendered
        try:
            held = await load_body(self.site.stores, (revision.key, revision.version), revision.body)
        except Unreadable:
            if payload := await self._from_peer(revision):
                return payload
            raise  # It may be whole, so nothing may be given up for want of it.
        return held or await self._from_peer(revision)

    async def _from_peer(self, revision: Revision) -> Payload | None:
        return await self._downloads.get(revision) if self.peer else None

    @cached_property
    def _downloads(self) -> Downloads:
        return Downloads(self.site)

    def render(self, revision: Revision) -> Payload | None:
        return render(self.site.config, revision)
