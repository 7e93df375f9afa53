"""Looks at the bodies that a report's rows list, and takes from the journal those that it has.

A file that was uploaded lately is listed in many cells. So among many cells its own cell's auditor looks, once for
them all and on connections that it has open. Any process can look for itself, and does if that auditor is silent.
"""

import asyncio
import contextlib
from collections.abc import Sequence

from msgspec.structs import replace

from siteswitch.protocol.journal import Carriage
from siteswitch.protocol.keys import Head
from siteswitch.protocol.messages.recovery import LookAtListed
from siteswitch.protocol.versions import Version
from siteswitch.recovery.report.carried import restore_in_time
from siteswitch.replication.bodies import intents_of
from siteswitch.replication.parcels import carries
from siteswitch.runtime.batcher import Batcher
from siteswitch.runtime.faults import FAULTS
from siteswitch.runtime.tasks import together
from siteswitch.site import Site
from siteswitch.site.auditors import ask_auditor
from siteswitch.site.listers import are_left_to_auditors
from siteswitch.site.wholeness import unservable
from siteswitch.stores.base import Rows

_ANSWER_S = 5.0
_REMEMBERED_S = 5.0
_BATCH, _BATCHES_AT_ONCE = 8, 2
"""More connections that open at one moment would pass for a silent store."""


async def lacking_listed(site: Site, opened: Version, heads: Sequence[Head]) -> set[Version]:
    """The versions of those that cannot be served, for the report of the failover that `opened` there."""

    async def in_cell(_: Rows, part: list[Head]) -> Sequence[Version] | set[Version]:
        if are_left_to_auditors(site):
            with contextlib.suppress(*FAULTS):
                cell = site.stores.shard_index(part[0].key)
                return await ask_auditor(site, site.name, cell, LookAtListed(opened, part), _ANSWER_S)
        return await _look(site, part)

    return set[Version]().union(*await site.stores.by_shard(heads, lambda head: head.key, in_cell))


async def _look(site: Site, heads: Sequence[Head]) -> set[Version]:
    """They are of one cell, whose own part of the report may not have come to them yet."""
    lacking, cell = await unservable(site.stores, heads), site.stores.cell(heads[0].key)
    if not (lacking and carries(site)):
        return lacking
    restored = set[Version]()
    for store in cell.bodies:
        puts = intents_of((head for head in heads if head.version in lacking), store)
        restored |= await restore_in_time(site, cell, store, [replace(put, carriage=Carriage.SENT) for put in puts])
    return lacking - restored | await unservable(site.stores, [head for head in heads if head.version in restored])


class ListedBodies:
    """An auditor's answers. Each is a look from after the failover's opening, so it is as good as the caller's."""

    def __init__(self, site: Site) -> None:
        async def look(heads: list[Head]) -> list[bool]:
            found = await site.stores.by_shard(heads, lambda head: head.key, lambda _, part: _look(site, part))
            return [any(head.version in lacking for lacking in found) for head in heads]

        self._batcher = Batcher(site.tasks, look, at_once=_BATCHES_AT_ONCE, size=_BATCH, sheds=True)
        self._looks: dict[tuple[Version, Version], asyncio.Future[bool]] = {}

    async def answer(self, call: LookAtListed) -> list[Version]:
        lacking = await together(asyncio.shield(self._look(call.opened, head)) for head in call.heads)
        return [head.version for head, lacks in zip(call.heads, lacking, strict=True) if lacks]

    def _look(self, opened: Version, head: Head) -> asyncio.Future[bool]:
        def forget(look: asyncio.Future[bool]) -> None:
            failed = look.cancelled() or look.exception()
            look.get_loop().call_later(0 if failed else _REMEMBERED_S, self._looks.pop, name)

        if (name := (opened, head.version)) not in self._looks:
            self._looks[name] = self._batcher.submit(head)
            self._looks[name].add_done_callback(forget)
        return self._looks[name]
