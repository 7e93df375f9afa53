"""Fetches damaged bodies from the other site or the keepers, and reports each as restored or as still dangling."""

import logging
from collections.abc import AsyncIterator, Callable, Sequence
from contextlib import aclosing
from dataclasses import dataclass

from siteswitch.network.calls import Unreachable
from siteswitch.protocol.cases import Finding, FindingState
from siteswitch.protocol.findings import Ending, end
from siteswitch.protocol.journal import Intent
from siteswitch.protocol.keys import Body, Head
from siteswitch.protocol.versions import Version
from siteswitch.replication.allowance import Allowance
from siteswitch.replication.evict import evict_if_possible
from siteswitch.replication.parcels import carries, put_back_carried
from siteswitch.replication.restore import copy_back
from siteswitch.replication.source import peer_source
from siteswitch.replication.tombstones import undeleted
from siteswitch.replication.transfer import Wanted, transfer
from siteswitch.runtime import metrics
from siteswitch.scrub.bodies import Damage, examine, read
from siteswitch.scrub.walk import Job
from siteswitch.site.guest import is_guest, lists_damage, note_lacking
from siteswitch.site.notices import doubt_keys
from siteswitch.stores.damage import record_damage

log = logging.getLogger(__name__)


@dataclass
class Mended:
    left: list[Head]
    """Those that are still damaged."""
    failed: list[Head]
    """Those of them that the other site may have, but whose copy failed."""
    reported: list[Head]
    """Those that no report had open before."""


def can_fetch(job: Job) -> bool:
    return job.site.journal.state.sites[job.site.peer_name].standing in ("member", "rejoining")


async def fetch(
    job: Job,
    wanted: AsyncIterator[Sequence[Wanted]],
    on_copy: Callable[[list[Wanted]], None] = lambda _: None,
) -> int:
    """Returns how many were copied."""
    copied = 0
    source = peer_source(job.site, job.cell, allowance=Allowance(job.site))
    async with aclosing(transfer(source, job.cell, wanted)) as steps:
        async for step in steps:
            bodies = [
                Intent(item.key, item.version, body=Body(item.store, item.size, item.digest))
                for item in step.copied
                if item.store != "rows"
            ]
            await undeleted(job.site.stores, bodies)  # A delete may have overtaken the copy.
            on_copy(step.copied)
            copied += len(step.copied)
    return copied


async def mend(job: Job, damage: Damage) -> Mended:
    """A copy wins over a removal, so the damage must be `still_named`."""
    if not (heads := damage.gone + damage.unreadable):
        return Mended([], [], [])
    copied, failed = set[Version](), set[Version]()

    def on_failure(items: Sequence[Wanted], _: Exception) -> None:
        failed.update(item.version for item in items)

    if job.acting and can_fetch(job):
        source = peer_source(job.site, job.cell)
        copied = await copy_back(source, job.site.stores, job.cell, heads, on_failure=on_failure)
    if job.acting and carries(job.site):
        lacking = [head for head in heads if head.version not in copied]
        try:
            copied |= await put_back_carried(job.site, job.cell, lacking)
        except Unreachable:
            log.warning("the keepers did not say whether they have the parcels of %d bodies", len(lacking))
    # Only if the new copy can be read was the fault in the old one.
    again = await read(job, [head for head in damage.unreadable if head.version in copied])
    copied.difference_update(head.version for head in again.gone + again.unreadable)
    left = await examine(job, [head for head in heads if head.version not in copied])
    job.unread += len(left.unreadable)
    for head in left.unreadable:
        log.warning("the body of %r cannot be read", head.key)
    reported = await _report(job, [head for head in heads if head.version in copied], "restored")
    opened = await _report(job, left.gone, "open")
    opened += await _report(job, left.unreadable, "open", f"it cannot be read at {job.site.name}")
    reported += opened
    if job.acting:
        # The entry of a body too large to cache says that it is whole, and the rows that list it believe that.
        flawed = [(head.key, head.version + 1) for head in left.gone + left.unreadable]
        dropped = await evict_if_possible(job.site.stores, flawed)
        await doubt_keys(job.site, [*dropped, *(head.key for head in opened)])
    return Mended(left.gone + left.unreadable, [head for head in left.gone if head.version in failed], reported)


async def _report(job: Job, heads: list[Head], state: FindingState, note: str = "") -> list[Head]:
    """Returns those that are news."""
    site, heads = job.site, await job.unreported([head for head in heads if head.version <= job.horizon])
    note = note or (f"copied again to {site.name}" if state == "restored" else f"missing at {site.name}")
    lines = [
        Finding(job.operation, h.key, h.version, "dangling", (h.body.store,), state, note) for h in heads if h.body
    ]
    job.found.update(line.finding for line in lines)
    if not (lines and job.acting):
        return []
    if is_guest(site):
        await note_lacking(site, job.cell, [line.key for line in lines if state == "open"])
    if not lists_damage(site):
        return []
    lines = await record_damage(site.stores, lines)
    for line in lines:
        metrics.VANISHED.labels(line.stores[0]).inc()
    if lines:
        log.warning("%d bodies had vanished, such as that of %r, and are now %s", len(lines), lines[0].key, state)
    if state == "restored":
        # An earlier try may have left lines open. The other site has just shown that it has these bodies too.
        versions = {head.key: head.version for head in heads}
        earlier = await site.stores.casebook.findings(job.operation, ["open"], keys=list(versions))
        mended = [
            f for f in earlier if (f.finding, f.version) == ("dangling", versions[f.key]) and "rows" not in f.stores
        ]
        await site.stores.casebook.record([end(line, Ending("restored", note)) for line in mended])
    news = {line.key for line in lines}
    return [head for head in heads if head.key in news]
