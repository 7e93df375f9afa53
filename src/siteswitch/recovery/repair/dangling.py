"""Makes keys fit to serve: puts back the bodies that their rows name, or else writes them again or gives them up."""

import contextlib
from collections.abc import Collection, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from siteswitch.guard.errors import ConditionFailed
from siteswitch.payload import Payload
from siteswitch.protocol.cases import Finding, newest_by_key
from siteswitch.protocol.findings import OPEN, Ending, by_key, end
from siteswitch.protocol.keys import Head, Key, Link, Revision, Write
from siteswitch.protocol.lost_writes import KEY_REMOVED
from siteswitch.protocol.objects import is_public, made_private
from siteswitch.protocol.requests import giving_up
from siteswitch.protocol.versions import Version
from siteswitch.recovery.repair.means import Means, over, runs_of_rows
from siteswitch.recovery.repair.public_files import rolled_back, withdraw_beneath
from siteswitch.replication.bodies import body_size, intents_of, missing_bodies
from siteswitch.replication.restore import put_back
from siteswitch.replication.trust.beacons import note_mended
from siteswitch.runtime.faults import FAULTS
from siteswitch.runtime.limiter import Priority
from siteswitch.runtime.tasks import each
from siteswitch.runtime.window import each_by_size
from siteswitch.site.wholeness import is_whole
from siteswitch.stores.base import Rows
from siteswitch.stores.damage import record_damage
from siteswitch.stores.sharded import Stores

_AT_ONCE = 200


class Mended(NamedTuple):
    remedies: dict[Key, Ending]
    """What became of the keys that were not whole or are gone."""
    links: dict[Key, tuple[Link, ...]]
    """What the keys list now, unless they are still not whole."""
    replaced: Collection[Version] = ()
    """The findings' versions whose bodies are not back, and that a later write has made needless."""
    spared: Collection[Version] = ()
    """Those at or beneath the revision to which their key has been rolled back."""


async def make_whole(means: Means, findings: Sequence[Finding], at_peer: bool) -> Mended:
    here, found_at = means.site.stores, newest_by_key(findings)
    heads = await here.heads(found_at)
    remedies: dict[Key, Ending] = {
        key: Ending("removed", "deleted since") for key, head in heads.items() if head.deleted
    }
    # A head written since the finding is the auditors' to look after, like any other write.
    suspect = [head for key, head in heads.items() if head.version <= found_at[key]]
    lacking = await _lacking(means, suspect, at_peer)
    ours = by_key(findings)
    for keys in runs_of_rows(lacking, lambda key: [heads[key]]):
        remedies |= await _restore(means, heads, {key: lacking[key] for key in keys}, ours)
    links = {key: head.links for key, head in heads.items() if head.links and key not in remedies}
    links |= await _without_awaited_creations(here, {key: links[key] for key in links if _gave_way(ours[key], heads)})
    # What was written in a head's place may list a version that is lost.
    rewritten = await here.heads(key for key in lacking if remedies.get(key, OPEN) != OPEN)
    links |= {key: head.links for key, head in rewritten.items() if head.links}

    async def recall_rollback(head: Head) -> None:
        """A run that was killed, or runs beside this one, may have rolled the key back without recording it."""
        history = await here.shard(head.key).history(head.key, data=False)
        alike = [r.version for r in history if r.body == head.body and r.version <= found_at[head.key]]
        if alike and alike[0] < found_at[head.key]:
            remedies.setdefault(head.key, rolled_back(alike[0], withdrawn=False))

    async def recall_rollbacks(rows: Rows, keys: list[Key]) -> None:
        if not means.give_up:
            made = await rows.remembered([giving_up(found_at[key]) for key in keys])
            keys = [key for key in keys if giving_up(found_at[key]) in made]
        await each((heads[key] for key in keys), recall_rollback, at_once=16)

    async def recall_removals(rows: Rows, keys: list[Key]) -> None:
        """Or it may have removed the key, which is no user's delete."""
        requests = {key: giving_up(found_at[key]) for key in keys}
        # The request is remembered for two hours. The tombstone has it for good, unless a failover applied it.
        made = set(await rows.remembered(list(requests.values())))
        made |= {tombstone.data for tombstone in await rows.revisions([heads[key].version for key in keys])}
        remedies.update({key: KEY_REMOVED for key in keys if requests[key] in made})

    deleted = (key for key, head in heads.items() if head.deleted and head.version > found_at[key])
    await here.by_shard(deleted, lambda key: key, recall_removals)
    written = (key for key, head in heads.items() if head.body and head.version > found_at[key])
    await here.by_shard(written, lambda key: key, recall_rollbacks)
    gone = (f for f in findings if f.is_loss and f.state == "given_up" and remedies.get(f.key) != OPEN)
    remedies |= await withdraw_beneath(means, gone)
    behind = [f for f in findings if f.version < found_at[f.key] and remedies.get(f.key, OPEN).state == "given_up"]
    return Mended(remedies, links, await _replaced(means, findings, heads), await _spared(here, behind, found_at))


async def _spared(here: Stores, behind: list[Finding], found_at: dict[Key, Version]) -> set[Version]:
    spared: set[Version] = set()
    for key, lines in by_key(line for line in behind if not line.is_loss).items():
        head, *older = await here.shard(key).history(key, data=False)
        alike = [r.version for r in older if r.body and r.body == head.body and r.version < found_at[key]]
        spared |= {line.version for line in lines if line.version <= max(alike, default=0)}
    return spared


def _gave_way(findings: Sequence[Finding], heads: dict[Key, Head]) -> bool:
    """They are all of lost writes that have ended with no replay, beneath a later write."""
    return all(f.is_loss and f.state in ("conflict", "removed") and f.version < heads[f.key].version for f in findings)


async def _without_awaited_creations(here: Stores, links: dict[Key, tuple[Link, ...]]) -> dict[Key, tuple[Link, ...]]:
    """A link to a lost creation does no harm once that write's own finding has ended, in whatever way."""
    listed = await here.heads(link.key for of_key in links.values() for link in of_key)
    present = {key for key, head in listed.items() if not head.deleted}
    return {key: tuple(link for link in of_key if link.key in present) for key, of_key in links.items()}


async def put_back_beneath(means: Means, losses: Sequence[Finding]) -> None:
    """These lost writes stay open. Their lines stand for the older revisions that a give-up would leave."""
    heads = await means.site.stores.heads(lost := newest_by_key(losses))
    lacking = await _lacking(means, [head for key, head in heads.items() if head.version < lost[key]], at_peer=False)
    for keys in runs_of_rows(lacking, lambda key: [heads[key]]):
        await _restore(means, heads, {key: lacking[key] for key in keys}, {})


async def _replaced(means: Means, findings: Sequence[Finding], heads: dict[Key, Head]) -> set[Version]:
    """A repair's own later write has the same body, or the same row rendered again."""
    here = means.site.stores
    passed = [f for f in findings if f.finding == "dangling" and f.key in heads and heads[f.key].version > f.version]
    passed = [finding for finding in passed if not heads[finding.key].deleted]
    replaced = {finding.version for finding in passed}

    async def look(finding: Finding) -> None:
        head = heads[finding.key]
        rows = {r.version: r for r in await here.revisions([(head.key, finding.version), (head.key, head.version)])}
        if old := rows.get(finding.version):
            rewritten = head.version in rows and rows[head.version].data == old.data and means.render(old)
            if rewritten or old.body == head.body or await is_whole(here, (old.key, old.version), old.body):
                replaced.discard(finding.version)

    await each(passed, look, at_once=8)
    return replaced


async def _lacking(means: Means, heads: list[Head], at_peer: bool) -> dict[Key, list[Stores]]:
    """For each of these whose body is missing somewhere, the sites that lack it."""
    lacking: dict[Key, list[Stores]] = {}
    for stores in (means.everywhere if at_peer else [means.site.stores]) if heads else ():
        # The other site is still being sent what is newer than its watermark.
        mark = await stores.marks(head.key for head in heads) if stores is means.peer else None
        for store in stores.bodies:
            intents = intents_of((head for head in heads if not mark or head.version <= mark[store]), store)
            for intent in await missing_bodies(stores, store, intents):
                lacking.setdefault(intent.key, []).append(stores)
    return lacking


async def _restore(
    means: Means, heads: dict[Key, Head], lacking: dict[Key, list[Stores]], ours: dict[Key, list[Finding]]
) -> dict[Key, Ending]:
    """What became of those whose own body could not be put back. A key with no findings in `ours` is not written."""
    here = means.site.stores
    revisions = await here.revisions((key, heads[key].version) for key in lacking)
    remedies, back = dict.fromkeys(lacking, OPEN), list[Revision]()

    async def restore(revision: Revision) -> None:
        assert revision.body
        with contextlib.suppress(ConditionFailed, *FAULTS):
            if body := await means.body_of(revision):
                for stores in lacking[revision.key]:
                    await put_back(stores, stores.cell(revision.key).at(Priority.RECOVERY), revision, body)
                back.append(revision)
            elif revision.key in ours:
                remedies[revision.key] = await _last_resort(means, revision, heads[revision.key], ours[revision.key])

    await each_by_size((r for r in revisions if r.body and r.key in remedies), body_size, restore, _AT_ONCE)
    with contextlib.suppress(*FAULTS):
        for stores in means.everywhere:
            here_too = [row for row in back if any(one is stores for one in lacking[row.key])]
            for cell in stores.cells:
                await note_mended(cell, (row for row in here_too if stores.shard_index(row.key) == cell.index))
        for revision in back:
            del remedies[revision.key]
    return remedies


async def _awaits_a_replay(means: Means, head: Head, ours: list[Finding]) -> bool:
    """A later write of the key is lost, and may yet be replayed, but only while the key is unchanged."""
    settled = {finding.identity for finding in ours}
    lines = await means.site.stores.findings_of([head.key], "open")
    return any(line.is_loss and line.version > head.version and line.identity not in settled for line in lines)


async def _last_resort(means: Means, revision: Revision, head: Head, ours: list[Finding]) -> Ending:
    """No site has the body. Write what the row renders to today; or, on the operator's word, go back or remove."""
    assert revision.body
    write, request = await over(means.site.stores, head, Write(revision)), giving_up(head.version)
    unasked, unheard = means.early_from is not None, means.site.journal.state.unheard_voids
    if unasked and (unheard or await _awaits_a_replay(means, head, ours)):
        return OPEN  # A new write would turn the other site's later one into a conflict.
    if body := means.render(revision):
        again = replace(revision, body=replace(revision.body, size=body.size, digest=body.digest))
        written = await means.write(replace(write, revision=again), body)
        return Ending("restored", "rendered again") if written else OPEN
    if not means.give_up or await _awaits_a_replay(means, head, ours):
        if means.peer and not unasked:
            await _keep_at_both_sites(means, await _fallback(means, head))
        return OPEN
    older, body, bodiless = await _fallback(means, head)
    left = older or Revision(head.key, 0, deleted=True, data=request)
    # Any write that it passes may have made the file private, and nothing shows that a lost one did not.
    if withdrawn := is_public(left) and (bool(write.waived) or not all(map(is_public, [revision, *bodiless]))):
        left = made_private(left)
    ending = rolled_back(older.version, withdrawn=withdrawn) if older else KEY_REMOVED
    report = max(ours, key=lambda finding: finding.version).operation
    passed_over = [Finding(report, head.key, r.version, "dangling", (r.body.store,)) for r in bodiless if r.body]
    # A resend of one of these must not be told that it has been stored. The intent says so if the findings are lost.
    await record_damage(means.site.stores, [end(finding, ending) for finding in passed_over])
    passed = tuple(one.version for one in passed_over)
    write = replace(write, revision=left, request=request, passed_over=passed, dated=True)
    return ending if await means.write(write, body) else OPEN


class _Fallback(NamedTuple):
    """What a give-up would leave a key at."""

    revision: Revision | None
    body: Payload | None
    bodiless: list[Revision]
    """The newer ones that it passes over."""


async def _fallback(means: Means, head: Head) -> _Fallback:
    """Both sites' rows count, since one that was filled by a full copy has only each key's head."""
    holders: dict[Version, Rows] = {}
    for rows in (stores.shard(head.key) for stores in means.everywhere):
        for one in await rows.history(head.key, data=False):
            if head.last_delete < one.version < head.version:
                holders.setdefault(one.version, rows)
    bodiless: list[Revision] = []
    for version in sorted(holders, reverse=True):
        for older in await holders[version].revisions([version]):
            if (body := await means.body_of(older)) or not older.body:
                return _Fallback(older, body, bodiless)
            bodiless.append(older)
    return _Fallback(None, None, bodiless)


async def _keep_at_both_sites(means: Means, fallback: _Fallback) -> None:
    """Either may be lost before the operator gives the key's head up."""
    if older := fallback.revision:
        for stores in means.everywhere:
            cell, name = stores.cell(older.key).at(Priority.RECOVERY), (older.key, older.version)
            if not await cell.rows.holds([name]):
                await cell.rows.copy_in([older])
            if fallback.body and not await is_whole(stores, name, older.body):
                await put_back(stores, cell, older, fallback.body)
