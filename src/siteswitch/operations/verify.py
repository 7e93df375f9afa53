"""The second half of a failover's report: the new site's stores, compared with its rows.

The journal accounts for every write above the watermarks. What a store has lost below them shows only here. It goes on
after the failover has answered, and keeps its cursors in the failover's record, so any controller can carry it on.

The report's lines are in the databases. If one goes backwards before the old site is back, the report is incomplete
from then on, and the stores are compared again.
"""

import asyncio
import contextlib
from functools import partial

from msgspec.structs import replace

from siteswitch.operations.run import counted, notable
from siteswitch.operations.scrubbing import Walks, repair_dangling
from siteswitch.protocol import cases
from siteswitch.protocol.cases import DAMAGE
from siteswitch.protocol.messages.scrubbing import Scrub
from siteswitch.protocol.operations import Failover, Operation
from siteswitch.protocol.versions import Version, pack
from siteswitch.replication.trust import watch
from siteswitch.runtime.faults import FAULTS
from siteswitch.runtime.retry import persist
from siteswitch.runtime.tasks import first_to_end, together
from siteswitch.scrub.walk import operation_in_force
from siteswitch.site import Site

_ADMITTED_S = 3.0
_SAVED_S = 0.5


async def verify_failovers(site: Site, repairing: asyncio.Lock) -> None:
    """A controller's duty."""
    for operation in await _unverified(site):
        found = await _verify(site, operation)
        # A rejoin that ended meanwhile has not seen the new lines.
        if found and site.journal.state.sites[site.peer_name].standing == "member":
            async with repairing:
                await repair_dangling(site, operation.id)


async def verify_now(site: Site) -> None:
    """Returns once the writer's stores have been compared with its rows, so that giving up misses nothing."""
    for operation in (unverified := await _unverified(site)):
        await _verify(site, operation)
    # A failover's comparison judges no later row, and one of those may list a write that a restore has lost.
    now = site.journal.tip.last
    await _compare(_walks(site, operation_in_force(site), now, {}), names=not unverified)


async def _unverified(site: Site) -> list[Operation]:
    """The failovers to this site. One that is still running is its own controller's to change."""
    state = site.journal.state
    if state.failover or state.sites[site.name].standing != "member":
        return []
    operations = await notable(site)
    for operation in operations:
        if _is_in_force(site, operation) and _has_gone_back(site, operation):
            _reopen(
                operation, f"{site.name}'s database has gone backwards, so only what is still wrong is listed again"
            )
            operation.revision += 1
            await site.stores.casebook.save(operation)
    return [
        operation
        for operation in operations
        if isinstance(operation.order, Failover) and operation.order.to == site.name
        if operation.outcome and not operation.stores_verified and operation.report == operation.id
        if operation.stores_verified is False or operation.id == state.operation  # Release 0.3.0 left it unset.
    ]


async def as_it_stands(site: Site, failover: Operation) -> Operation:
    """Call this after reading its lines, which a database that has just been restored may have lost."""
    with contextlib.suppress(*FAULTS):
        if _is_in_force(site, failover):
            try:
                await persist(lambda: together(watch.admitted(site, cell) for cell in site.stores.cells), _ADMITTED_S)
                await site.journal.survey()
                doubt = "has gone backwards, and may have lost some of its lines" * _has_gone_back(site, failover)
            except FAULTS:
                doubt = "cannot be checked just now, so nothing shows that it has all its lines"
            if doubt:
                _reopen(failover := replace(failover), f"{site.name}'s database {doubt}")
    if isinstance(failover.order, Failover) and not failover.stores_verified and failover.order.to in site.config.sites:
        shards = _find_unverified(site, failover.order.to, failover)
        (failover := replace(failover)).name_unverified(shards)
    return failover


def _find_unverified(site: Site, place: str, failover: Operation) -> set[int]:
    """Those whose bodies may not all have been compared. Once all have, those whose rows may list a missing one."""
    walks = _walks(site, failover.id, 0, failover.cursors)
    unstamped = walks.with_unstamped() & walks.unfinished("unstamped", place) if walks.total("size") else set()
    uncompared = walks.unfinished("names", place) | unstamped
    return uncompared or walks.unfinished("links", place) or {cell.index for cell in site.stores.cells}


def _is_in_force(site: Site, operation: Operation) -> bool:
    """It is the failover to this site whose report no other site has."""
    state = site.journal.state
    alone = state.writer == site.name and state.sites[site.peer_name].standing != "member"
    return alone and state.operation == operation.id and operation.rolled_back is not None


def _has_gone_back(site: Site, failover: Operation) -> bool:
    return site.journal.state.sites[site.name].rolled_back > (failover.rolled_back or 0)


def _reopen(failover: Operation, doubt: str) -> None:
    failover.forget_cursors()
    failover.rolled_back = None
    if failover.complete:
        failover.reason, failover.doubt = f"The report is incomplete: {doubt}.", doubt
    failover.complete = failover.stores_verified = False


async def _verify(site: Site, operation: Operation) -> bool:
    """Whether it found anything."""
    casebook = site.stores.casebook

    async def save() -> None:
        stored = await casebook.operation(operation.id) or operation
        if not stored.stores_verified:
            operation.revision = max(operation.revision, stored.revision) + 1
            await casebook.save(operation)

    async def keep_saving() -> None:
        """No walk waits for the database that holds the record, or ends with it."""
        saved = dict(operation.cursors)
        while True:
            await asyncio.sleep(_SAVED_S)
            if (cursors := dict(operation.cursors)) != saved:
                with contextlib.suppress(*FAULTS):
                    await save()
                    saved = cursors

    if operation.rolled_back is None:
        operation.rolled_back = site.journal.state.sites[site.name].rolled_back
    walks = _walks(site, operation.id, pack(operation.epoch or site.journal.state.epoch, 0), operation.cursors)
    await first_to_end([_compare_in_full(walks), keep_saving()])
    counts = cases.by_finding(await casebook.counts(operation.id))
    listed = sum(operation.counts.values())
    added = counted(max(counts.total() - listed, 0), "key")
    operation.reason += f" The stores have since been compared with the rows, which added {added}."
    operation.reason += (
        f" Bodies compared by name: {walks.total('name'):,}; by size: {walks.total('size'):,}; by the ETag that they "
        f"had when last verified: {walks.total('stamp'):,}. Reads of their bytes: {walks.total('bytes'):,}."
    )
    if unstamped := walks.total("stamping") + walks.total("unstamped"):
        operation.reason += f" Files that were read because they had no recorded ETag: {unstamped:,}."
    if walks.total("unread"):
        operation.reason += " Some bodies could not be read. Their keys are listed, and their bytes may yet be whole."
    operation.counts, operation.stores_verified = dict(+counts), True
    await save()
    return bool(walks.found) or counts.total() > listed


def _walks(site: Site, operation: str, horizon: Version, cursors: dict[str, str]) -> Walks:
    terms = Scrub("names", 0, None, operation, horizon, listed_after=horizon)
    return Walks(site, terms, cursors, partial(asyncio.sleep, 0))


async def _compare_in_full(walks: Walks) -> None:
    site = walks.site
    await _compare(walks)
    # Last, since after an upgrade or a bulk load it reads every file.
    await walks.take(["unstamped"], [site.name], walks.with_unstamped())
    if walks.total("spoiled"):
        await Walks(site, walks.terms, {}, walks.after_step).take(["links"], [site.name])


async def _compare(walks: Walks, *, names: bool = True) -> None:
    site, casebook = walks.site, walks.site.stores.casebook
    if names:
        await walks.take(["names"], [site.name])
    # Which rows list a missing key? A lost write may be the replay of an old one, which rows below the watermarks list.
    own, damage = await casebook.counts(walks.terms.operation), await casebook.counts(DAMAGE)
    if any(state == "open" for _, state in (*own, *damage)):
        await walks.take(["links"], [site.name])
