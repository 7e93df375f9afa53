"""Cells with no stores, for `bench centre`: guards on the real write path, and followers of the journal."""

import asyncio
import logging
import random
import secrets
import time
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any, NamedTuple

import uvloop

from siteswitch import config
from siteswitch.guard.errors import OutcomeUnknown, Refused
from siteswitch.guard.lease import Lease
from siteswitch.guard.write.writes import Writer
from siteswitch.network.caller import TlsNetwork
from siteswitch.payload import Payload
from siteswitch.protocol import paces
from siteswitch.protocol.journal import LANES
from siteswitch.protocol.keys import Body, Head, Key, Result, Revision, Verdict, Write
from siteswitch.protocol.messages.keepers import Read
from siteswitch.protocol.messages.scribes import Marks, marks_every_s
from siteswitch.protocol.versions import NEWER_THAN_ANY, Version
from siteswitch.runtime.faults import FAULTS
from siteswitch.site import Site
from siteswitch.stores.base import Floors
from siteswitch.stores.connect import SiteStores, connect
from siteswitch_lab.plan import SITES

_WRITES_PER_GUARD = 50 / 3
_DELETE_SHARE = 0.05
_STORING_S = 0.005, 0.025
_AFTER_S = 5


class Written(NamedTuple):
    key: Key
    deleted: bool
    due: float
    seconds: float
    version: Version
    error: str


class _Nowhere:
    """It stands for a guard's database and body store. It takes their time, and accepts everything."""

    async def put(self, *_: object) -> None:
        await asyncio.sleep(random.uniform(*_STORING_S))

    async def apply_whole(self, *_: object) -> None:
        pass

    async def sealing_keys(self) -> list[bytes]:
        return [bytes(32)]

    async def heads(self, *_: object) -> tuple[Floors, dict[Key, Head]]:
        return Floors(NEWER_THAN_ANY, NEWER_THAN_ANY), {}

    async def preview(self, *_: object) -> Verdict:
        return Verdict(Result.REPLACED)

    async def commit(self, writes: Sequence[Write], *_: object, **__: object) -> list[Verdict]:
        return [Verdict(Result.REPLACED)] * len(writes)


def _sites(path: Path, name: str, count: int) -> list[Site]:
    """Each has its own connections, as if it were a process."""
    logging.disable(logging.WARNING)
    settings = config.load(path)
    nowhere: Any = _Nowhere()
    stores = SiteStores([nowhere], {"blobs": nowhere}, [], connect(settings.places[name]).casebook)
    return [Site.assemble(settings, name, TlsNetwork(settings, name), stores, stores) for _ in range(count)]


def write(path: Path, guards: int, begin: float, end: float) -> list[Written]:
    """Open-loop, between those moments of the monotonic clock."""
    written = []

    async def one(writer: Writer, due: float) -> None:
        key, deleted = ("page", f"Page-{random.randrange(40_000_000)}"), random.random() < _DELETE_SHARE
        payload = None if deleted else Payload(random.randbytes(2000))
        body, version, error = Body("blobs", payload.size, payload.digest) if payload else None, 0, ""
        try:
            version = (await writer.write(Write(Revision(key, 0, deleted, body=body)), payload, carry=True)).version
        except (Refused, OutcomeUnknown) as failure:
            error = str(failure)
        written.append(Written(key, deleted, due, time.monotonic() - due, version, error))

    async def guard(site: Site) -> None:
        writer, due = Writer(site, Lease(site, secrets.token_hex(8))), begin
        async with asyncio.TaskGroup() as writes:
            while (due := due + random.expovariate(_WRITES_PER_GUARD)) < end:
                await asyncio.sleep(due - time.monotonic())
                writes.create_task(one(writer, due))
        await writer.lease.give_back()
        site.tasks.cancel()

    async def main() -> None:
        await asyncio.gather(*map(guard, _sites(path, SITES[0], guards)))

    uvloop.run(main())
    return written


def follow(path: Path, name: str, auditors: int, relays: int, end: float) -> dict[Version, Key]:
    """Read the journal and publish marks as so many auditors would, and hold the leases of so many idle relays."""
    intents: dict[Version, Key] = {}

    async def auditor(site: Site, *, notes: bool) -> None:
        journal, published_at = site.journal, time.monotonic() - random.random() * marks_every_s(auditors)
        journal.watch(closely=False)
        while not journal.tips:
            await asyncio.sleep(0.2)
        after = journal.tip.safe
        while time.monotonic() < end + _AFTER_S:
            with suppress(*FAULTS):
                entries = (await journal.read(Read(after, wait_s=0.5))).entries
                after = entries[-1].version if entries else after
                intents.update((i.version, i.key) for entry in entries if notes for i in entry.records().intents)
            if time.monotonic() > published_at + marks_every_s(auditors):
                published_at = time.monotonic()
                site.tasks.spawn(publish(site))
            await asyncio.sleep(paces.read_every_s(auditors))
        site.tasks.cancel()

    async def publish(site: Site) -> None:
        marks = dict.fromkeys(LANES, settled := site.journal.state.settled)
        with suppress(*FAULTS):
            await site.journal.amend(Marks(name, marks, settled, {0: marks}))

    async def relay(site: Site) -> None:
        lease = Lease(site, secrets.token_hex(8))
        await asyncio.sleep(end + _AFTER_S - time.monotonic())
        await lease.give_back()
        site.tasks.cancel()

    async def main() -> None:
        followers = (auditor(site, notes=not number) for number, site in enumerate(_sites(path, name, auditors)))
        await asyncio.gather(*followers, *map(relay, _sites(path, name, relays)))

    uvloop.run(main())
    return intents


def read_back(path: Path, name: str, first: Version, last: Version) -> dict[Version, Key]:
    """`follow` ends by the clock, so it misses the writes that were still waiting for their versions then."""
    intents: dict[Version, Key] = {}

    async def main() -> None:
        [site], after = _sites(path, name, 1), first - 1
        while after < last and (entries := (await site.journal.read(Read(after, wait_s=_AFTER_S))).entries):
            after = entries[-1].version
            intents.update((i.version, i.key) for entry in entries for i in entry.records().intents)

    uvloop.run(main())
    return intents
