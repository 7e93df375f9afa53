"""Stranded writes whose key has changed since: showing them, and settling them as the operator chooses."""

import asyncio
import contextlib
from collections.abc import Sequence
from typing import Literal, NamedTuple

from msgspec import UNSET

from siteswitch.guard.errors import ConditionFailed, GuardError, OutcomeUnknown
from siteswitch.operations import claims
from siteswitch.operations.run import Ended, Run
from siteswitch.payload import Payload
from siteswitch.protocol import operations
from siteswitch.protocol.basis import Lineage
from siteswitch.protocol.cases import Finding
from siteswitch.protocol.findings import choose, was_kept
from siteswitch.protocol.keys import Head, Key, Revision, Write
from siteswitch.protocol.requests import choosing
from siteswitch.protocol.transactions import is_row, plain_data
from siteswitch.protocol.versions import Version, show
from siteswitch.recovery.losses.accounts import expect_whole
from siteswitch.recovery.repair.means import Means, over, repair_writer
from siteswitch.recovery.repair.missed_rows import is_withheld, release_references, restart_jobs
from siteswitch.recovery.repair.rows import keep_rows
from siteswitch.recovery.report.actors import with_actors
from siteswitch.runtime.faults import FAULTS
from siteswitch.site import Site
from siteswitch.site.lost_keys import read_current
from siteswitch.site.wholeness import load_body
from siteswitch.stores.sharded import Stores

_PULL_S = 3.0
_MAKE_IT_FIT = "Put that right first: a column that is gone must be added back. Or use `--keep current`."


class Side(NamedTuple):
    version: Version
    payload: Payload | Literal["missing"] | None
    """The row's data for a kind that is rendered from it, and otherwise the body. None if the key does not exist,
    or the write is a delete."""
    links: tuple[Key, ...] = ()
    data: bytes = b""
    """The row's data, where the payload is its body."""


class Sides(NamedTuple):
    stranded: Side
    current: Side
    actor: str | None = None
    """Of the stranded write."""


async def _stranded(site: Site, key: Key, version: Version | None) -> tuple[Finding, Revision, Payload | None]:
    """The conflict's finding, its revision and its body."""
    listed = {f.version: f for f in await site.stores.findings_of([key], "conflict")}
    chosen = sorted(one for one in listed if version in (None, one))
    if not chosen:
        raise LookupError("There is no such conflict. See `conflicts list`.")
    if len(chosen) > 1:
        raise LookupError(f"The key has several conflicts: {', '.join(map(show, chosen))}. Choose with --version.")
    # A store may have been lost and not yet refilled, so its row and its body may be at different sites.
    if revision := await _row(site, listed[chosen[0]]):
        with repair_writer(site) as writer:
            body = await Means(site, writer, site.peer).body_of(revision)
        if body or not revision.body:
            return listed[chosen[0]], revision, body
    gone = f"Both sites have lost the stranded write's {'body' if revision else 'row'}, so it cannot be shown or kept."
    raise LookupError(f"{gone} Close the conflict with `conflicts resolve --keep current`.")


async def _row(site: Site, conflict: Finding) -> Revision | None:
    if conflict.finding == "resurrected":
        return Revision(conflict.key, conflict.stranded, deleted=True)
    for stores in (site.stores, site.peer):
        for revision in await stores.stranded([conflict.key]):
            if revision.version == (conflict.stranded or conflict.version):
                return revision
    return None


async def _body(stores: Stores, revision: Revision) -> Payload | None:
    return await load_body(stores, (revision.key, revision.version), revision.body) if revision.body else None


async def show_conflict(site: Site, key: Key, version: Version | None) -> Sides:
    def side(listed: Version, revision: Revision, body: Payload | Literal["missing"]) -> Side:
        links = tuple(link.key for link in revision.links)
        if not revision.body or site.config.kinds[key[0]].render:
            return Side(listed, Payload(revision.data), links)
        return Side(listed, body, links, revision.data)

    line, revision, body = await _stranded(site, key, version)
    [line] = await with_actors(site.stores, [line])
    listed, current = line.version, await site.stores.newest(key)
    stranded = Side(listed, None) if revision.deleted else side(listed, revision, body or Payload())
    if not current or current.deleted:
        return Sides(stranded, Side(current.version if current else 0, None), line.actor)
    return Sides(stranded, side(current.version, current, await _body(site.stores, current) or "missing"), line.actor)


async def resolve(run: Run, order: operations.Resolve) -> Ended:
    site, key = run.site, order.key
    epoch = await _begin(run)
    findings = [f for f in await site.stores.findings_of([key]) if order.version in (None, f.version)]
    if not (conflicts := [finding for finding in findings if finding.state == "conflict"]):
        return _without_conflict(order, findings)
    await _settle(run, order, conflicts, epoch)
    if not order.dry_run:
        with contextlib.suppress(*FAULTS):
            await run.colleagues.exchange()
    return Ended("done", f"The {order.keep} write {'would be' if order.dry_run else 'is'} kept.")


async def _begin(run: Run) -> int:
    """Claims are made in the writer's casebook alone, and the other site may have heard of a choice since. Returns an
    epoch in which this site wrote."""
    run.step("resolve")
    if (state := await run.state()).writer != run.site.name:
        raise Ended("refused", "A switch or a failover came first.", "Run the same command again.")
    with contextlib.suppress(*FAULTS):
        async with asyncio.timeout(_PULL_S):
            await run.colleagues.pull()
    return state.epoch


def _without_conflict(order: operations.Resolve, findings: list[Finding]) -> Ended:
    """Only the key's last conflict can be meant."""
    chosen = [finding for finding in findings if was_kept(finding) or finding.state == "discarded"]
    if last := max(chosen, key=lambda finding: finding.version, default=None):
        if was_kept(last) == (order.keep == "stranded"):
            return Ended("done", "It was already resolved that way.")
        return Ended("refused", f"The conflict at {show(last.version)} was already resolved the other way.")
    which = "" if order.version is None else f" at {show(order.version)}"
    return Ended("refused", f"The key has no conflict{which}.", "See `conflicts list`.")


async def _settle(run: Run, order: operations.Resolve, conflicts: list[Finding], epoch: int) -> None:
    """One key's. Raises `Ended` unless the chosen write is kept. A claim stays while a write's outcome is unknown."""
    site = run.site
    await expect_whole(site, site.stores.cell(order.key))
    held = conflicts if order.dry_run else await claims.claim(run, conflicts)
    in_doubt = any(conflict.claim for conflict in conflicts)
    try:
        if in_doubt:
            await claims.await_outcomes(site)
            in_doubt = False
        if order.keep == "stranded":
            kept = await _keep_stranded(site, order)
        elif not (kept := await _kept_already(site, conflicts)):
            _require_expected(order, head := (await site.stores.heads([order.key])).get(order.key))
            if await is_withheld(site, head):
                await _release(site, order)
    except Ended as ending:
        if ending.outcome == "refused" and not (order.dry_run or in_doubt):
            await claims.let_go(site, held)
        raise
    if not order.dry_run:
        if is_row(order.key) and await _deletes(site, [conflict for conflict in held if conflict.version == kept]):
            await restart_jobs(site)
        await site.stores.casebook.record([choose(c, epoch, kept=bool(kept)) for c in held if kept in (0, c.version)])
    if kept and order.keep == "current":
        raise Ended("refused", f"An earlier order has kept the stranded write {show(kept)}.", "See `explain`.")


async def _deletes(site: Site, conflicts: Sequence[Finding]) -> bool:
    return any([(row := await _row(site, conflict)) and row.deleted for conflict in conflicts])


async def _kept_already(site: Site, conflicts: Sequence[Finding]) -> Version:
    """The conflict whose write an earlier order made before it was cut short, or 0."""
    key, requests = conflicts[0].key, {choosing(c.version): c.version for c in conflicts}
    if made := await site.stores.shard(key).remembered(list(requests)):
        return max(requests[request] for request in made)
    for conflict in (conflict for conflict in conflicts if conflict.claim and is_row(key)):  # A row has no request.
        stranded, current = await _row(site, conflict), await site.stores.newest(key)
        if stranded and current and stranded.deleted == current.deleted and plain_data(stranded) == plain_data(current):
            return conflict.version
    return 0


def _require_expected(order: operations.Resolve, head: Head | None) -> None:
    current = head.version if head else 0
    if order.expect_version is not UNSET and order.expect_version != current:
        changed = f"The key's current version is {show(current)}, not {show(order.expect_version)}."
        raise Ended("refused", changed, "Compare the two writes again.")


async def _release(site: Site, order: operations.Resolve) -> None:
    """A withheld row's conflict stays for as long as any row refers to it."""
    try:
        with repair_writer(site) as writer:
            await release_references(site, writer, order.key, cascading=order.keep == "stranded", dry_run=order.dry_run)
    except GuardError as error:
        outcome: operations.Outcome = "unknown" if isinstance(error, OutcomeUnknown) else "refused"
        raise Ended(outcome, f"The conflict stays: {error}", "Then run the same command again.") from error


async def _keep_stranded(site: Site, order: operations.Resolve) -> Version:
    """Write it over the head that was checked, and no other. Returns the conflict's version."""
    key = order.key
    try:
        line, revision, body = await _stranded(site, key, order.version)
    except LookupError as error:
        raise Ended("refused", str(error)) from error
    kept = line.version
    head, request = (await site.stores.heads([key])).get(key), choosing(kept)
    if await site.stores.shard(key).remembered([request]):
        return kept  # An earlier try wrote it, and ended before it could say so.
    _require_expected(order, head)
    lineage = Lineage(await site.stores.shard(key).losses_above([(key, 0)]), {revision.version: revision}, head)
    # A put of which only the parcel is left is a conflict though nothing has happened to its key since.
    lost = (await read_current(site.stores, site.stores.shard_index(key), [key])).lost.get(key, ())
    follows_head = not is_row(key) and any(put.version == revision.version for put in lost)
    if await is_withheld(site, head):
        if revision.deleted:
            await _release(site, order)
            return kept
    elif head and ((head.deleted and not follows_head) or head.last_delete > lineage.first_written(revision.version)):
        if revision.deleted:
            next_step = "Close the conflict with `conflicts resolve --keep current`."
            raise Ended("refused", "That write is a delete, and the key has been deleted again since.", next_step)
        next_step = "To use its contents, take them from `conflicts show` and write them anew."
        happened = "The key was deleted, or removed by `--give-up-on`, after that write, and a delete is never undone."
        raise Ended("refused", happened, next_step)
    tables = site.stores.tables() if is_row(key) and not revision.deleted else None
    if tables and await tables.call("was_rewritten_since", key[0], revision.version):
        happened = (
            "The table has been rewritten since that write, whose values have not been converted with the others."
        )
        raise Ended("refused", happened, "Take them from `conflicts show`, write them anew, and use `--keep current`.")
    try:
        with repair_writer(site) as writer:
            if is_row(key) and not order.dry_run:
                await keep_rows(site, writer, {revision: head.version if head else 0})
            elif not order.dry_run:
                # It is a new write, so it lists keys as they are now. The versions that it saw may be given up.
                write = await over(site.stores, head, Write(revision, request=request, dated=True))
                await writer.write(write, body, [link.key for link in revision.links], carry=True)
    except GuardError as error:
        outcome: operations.Outcome = "unknown" if isinstance(error, OutcomeUnknown) else "refused"
        advice = _MAKE_IT_FIT if is_row(key) and isinstance(error, ConditionFailed) else "Run the same command again."
        raise Ended(outcome, f"The write did not go through: {error}", advice) from error
    return kept
