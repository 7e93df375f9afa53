"""Holds one page of a report's keys against the stores. It changes only what it takes from the journal."""

import asyncio
from collections.abc import Collection, Iterable, Sequence
from functools import partial

from msgspec.structs import replace

from siteswitch.config import BodyStore
from siteswitch.protocol.cases import Finding, newest_by_key, promotion_notes
from siteswitch.protocol.findings import by_key
from siteswitch.protocol.journal import STORES, Intent, Loss, Store
from siteswitch.protocol.keys import Head, Key
from siteswitch.protocol.lost_writes import Dossier, is_moot, is_outdated, newest_by_epoch
from siteswitch.protocol.versions import Version
from siteswitch.recovery.report.actions import with_actions
from siteswitch.recovery.report.carried import fetching_left_s, restore_flawed
from siteswitch.recovery.report.listed import lacking_listed
from siteswitch.recovery.report.window import Window
from siteswitch.replication.bodies import intents_of, missing_bodies
from siteswitch.replication.losses import finding_of, transaction_note
from siteswitch.runtime.limiter import Priority
from siteswitch.runtime.tasks import each, together
from siteswitch.site import Site, links
from siteswitch.site.wholeness import SAMPLE, Flaw, by_sample, flaws, verified
from siteswitch.stores.base import Bodies, Rows

_ARRIVING = "its body was still arriving from the keepers"
_HISTORIES_AT_ONCE = 4


def _findings_for(
    operation: str, newest: Intent, losses: Sequence[Loss], faults: Collection[Store], note: Finding | None
) -> list[Finding]:
    """A key's findings, given the stores that lack a part of its newest write, and what the promotion noted of it."""
    at_fault = tuple(filter(faults.__contains__, STORES))
    found = [finding_of(loss, operation) for loss in losses]
    if found and at_fault == ("rows",):  # A newer write that is here and whole is not affected.
        return found
    if found and found[0].version == newest.version:
        return [replace(found[0], stores=at_fault), *found[1:]]
    if at_fault:
        return [Finding(operation, newest.key, newest.version, "dangling", at_fault), *found]
    if note and (note.version == newest.version or note.finding == "stale"):
        return [replace(note, operation=operation, version=newest.version, note=transaction_note(newest))]
    return []


def _replaces_below(intent: Intent) -> Version:
    """A conditional delete is applied even if its outcome is unknown, so it vouches only for what it expected."""
    return min(intent.covers + 1, intent.version)


async def _standing(site: Site, window: Window, key: Key, head: Head | None) -> dict[int, Version]:
    """The key's writes that arrived, as far as they may lie above one of its losses."""
    gone = {loss.intent.version for loss in window.lost[key]}
    written = [window.written[key]] if key in window.written else []
    later = [_replaces_below(i) for i in (*written, *window.beneath.get(key, ())) if i.version not in gone]
    arrived = newest_by_epoch(later)
    if head and any(version < head.version and not is_moot(version, arrived) for version in gone):
        # A conditional delete may have been applied by a failover, and its tombstone does not say what it expected.
        history = await site.stores.shard(key).history(key, data=False)
        later += [r.version for r in history if r.version not in gone and not (r.deleted and r.conditional)]
    return newest_by_epoch(later)


async def _known_replaced(rows: Rows, window: Window, heads: Iterable[Head]) -> set[Version]:
    """A promotion may record a loss again after it was found moot, and the window may have only that later record."""
    beneath = [v for head in heads for loss in window.lost[head.key] if (v := loss.intent.version) < head.version]
    return {end.version for end in await rows.ends(beneath) if end.outcome == "replaced"} if beneath else set()


async def _vanished_among(site: Site, operation: str, keys: set[Key]) -> list[Finding]:
    """A listed key may be below its watermark, and so outside the window. A repair trusts it unless it has a line."""
    if not keys:
        return []
    marks, heads = await site.stores.marks(keys), await site.stores.heads(sorted(keys))
    listed = newest_by_key(await site.stores.findings_of(sorted(keys), "open"))
    sure = [head for head in verified(heads.values(), marks) if listed.get(head.key, 0) < head.version]
    gone = [
        i for store in site.stores.bodies for i in await missing_bodies(site.stores, store, intents_of(sure, store))
    ]
    now = await site.stores.heads(intent.key for intent in gone)
    current = [intent for intent in gone if now.get(intent.key) == heads[intent.key]]
    return [Finding(operation, i.key, i.version, "dangling", (i.body.store,)) for i in current if i.body]


async def _flaws_of_lost(bodies: Bodies, intents: Iterable[Intent]) -> dict[Version, Flaw]:
    """A lost write is listed whatever became of its body, which only adds a store to its line. A stall loses thousands
    in a row, so if a sample shows only stray bodies from some version on, few others from there on are read."""
    ordered = sorted(intents, key=lambda intent: intent.version)
    stride = max(len(ordered) // SAMPLE, 1)
    found = await flaws(bodies, sample := ordered[::stride])
    here = [found.get(one.version) != "absent" for one in sample]
    # One that got through by itself says nothing of those before it.
    stalled_from = max((n + 1 for n in range(len(here)) if all(here[max(n - 1, 0) : n + 1])), default=0)
    others = [(n // stride, intent) for n, intent in enumerate(ordered) if n % stride]
    found |= await flaws(bodies, [intent for run, intent in others if run < stalled_from or here[run]])
    found.update((intent.version, "absent") for run, intent in others if run >= stalled_from and not here[run])
    return found


async def _flawed_behind(site: Site, window: Window, keys: Collection[Key], listed: set[Version]) -> list[Intent]:
    """These keys' puts, from the first that names its actor, that have their rows and not their bodies, and that no
    whole put has replaced. Later ones count though they name nobody: a repair takes a head with no finding as whole."""
    rowless = {loss.intent.version for key in keys for loss in window.lost.get(key, ())}
    puts = [i for key in keys for i in window.since_signed(key) if i.version not in rowless and i.version not in listed]
    if not puts:
        return []
    heads, cell = await site.stores.heads({i.key for i in puts}), site.stores.cell(puts[0].key).at(Priority.RECOVERY)
    puts = [i for i in puts if (head := heads.get(i.key)) and head.last_delete < i.version <= head.version]
    flawed: dict[Version, Flaw] = {}
    for store, bodies in cell.bodies.items():
        flawed |= await flaws(bodies, [put for put in puts if put.body and put.body.store == store])
    whole = {put.key: put.version for put in puts if put.version not in flawed}
    return [put for put in puts if put.version > whole.get(put.key, 0)]


async def examine(site: Site, operation: str, window: Window, keys: list[Key]) -> list[Finding]:
    """The lines of these keys of one cell. Losses that turn out not to matter are added to the window's `moot`."""
    stores = site.stores
    with_losses = [key for key in keys if key in window.lost]
    rows = stores.shard(keys[0])
    heads, lines, own_voids = await asyncio.gather(
        stores.heads(with_losses), stores.findings_of(keys), rows.voids() if with_losses else asyncio.sleep(0, [])
    )
    known = by_key(lines)
    notes = {f.key: f for some in known.values() for f in some if f.operation == promotion_notes(operation)}
    newest = {key: window.written[key] for key in keys if key in window.written}
    lost: dict[Key, list[Loss]] = {}
    state = site.journal.state
    voids = [*state.voids, *own_voids] if heads else []
    replaced, standings = await asyncio.gather(
        _known_replaced(rows, window, heads.values()),
        each(with_losses, lambda key: _standing(site, window, key, heads.get(key)), _HISTORIES_AT_ONCE),
    )
    for key, standing in zip(with_losses, standings, strict=True):
        others = Dossier(finding for finding in known.get(key, ()) if finding.operation != operation)
        for loss in window.losses(key):
            if others.of_write(version := loss.intent.version):
                if key in newest and newest[key].version == version:
                    del newest[key]
            elif version in replaced or is_outdated(version, standing, state, voids):
                window.moot[version] = loss
            else:
                lost.setdefault(key, []).append(loss)
        if key in lost and (key not in newest or _replaces_below(newest[key]) <= lost[key][0].intent.version):
            newest[key] = lost[key][0].intent
    faults: dict[Key, set[Store]] = {key: {"rows"} for key in lost}
    unsettled = {key for key, lines in known.items() if any(line.state == "open" for line in lines)}
    arriving = set[Version]()

    async def check_bodies(store: BodyStore) -> None:
        intents = [intent for intent in newest.values() if intent.body and intent.body.store == store]
        # One beneath a bare write is what the key falls back to, if that is lost.
        carried = [put for put in window.in_parcels(keys) if put.body and put.body.store == store]
        cell = stores.cell(keys[0]).at(Priority.RECOVERY)
        rowless = {i.version: i for i in intents if i.key in lost and i is lost[i.key][0].intent}
        wanted = [intent for intent in intents if intent.version not in rowless]
        wanted += [put for put in carried if put is not newest.get(put.key)]
        for put in carried:
            rowless.pop(put.version, None)
        bodies, wanted = cell.bodies[store], [intent for intent in wanted if intent.version not in window.whole]
        # A watermark passes a body that is whole, or one that has an open finding.
        vouched = {i.version: i for i in wanted if i.version <= window.verified[store] and i.key not in unsettled}
        reads = [
            _flaws_of_lost(bodies, rowless.values()),
            flaws(bodies, [intent for intent in wanted if intent.version not in vouched]),
            by_sample(partial(flaws, bodies), list(vouched.values())),
        ]
        flawed = {version: flaw for part in await together(reads) for version, flaw in part.items()}
        for version in await restore_flawed(site, cell, store, carried, flawed):
            del flawed[version]
        left = [put.version for put in carried if put.version in flawed]
        arriving.update(left if left and fetching_left_s(site, cell) <= 0 else ())
        # A report may end long after writes have opened, and a delete since then has removed the bytes by rights.
        now = await stores.heads(intent.key for intent in intents if intent.version in flawed)
        for intent in intents:
            if intent.version in flawed and not (intent.key in now and now[intent.key].last_delete > intent.version):
                faults.setdefault(intent.key, set()).add(store)

    await together(check_bodies(store) for store in stores.bodies)
    listed = {newest[key].version for key, at_fault in faults.items() if at_fault != {"rows"}}
    behind = await _flawed_behind(site, window, faults, listed)
    if sound := [key for key, intent in newest.items() if key not in faults and not intent.deleted]:
        await window.waited.wait()  # Only what they list needs the other cells.
    whole = await stores.heads(sound)
    for key, head in whole.items() if window.waiting else ():
        whole[key] = replace(
            head, links=tuple(k for k in head.links if stores.shard_index(k.key) not in window.waiting)
        )
    current = [head for key, head in whole.items() if head.version == newest[key].version]
    look = links.sampling(partial(lacking_listed, site, window.opened), window.since)
    broken = links.faults(current, await links.judge_links(stores, (k for head in current for k in head.links), look))
    faults |= broken
    findings = await _vanished_among(site, operation, {link.key for key in broken for link in whole[key].links})
    for key, intent in newest.items():
        findings += _findings_for(operation, intent, lost.get(key, ()), faults.get(key, ()), notes.get(key))
    findings += [Finding(operation, i.key, i.version, "dangling", (i.body.store,)) for i in behind if i.body]
    findings = [
        replace(f, note=_ARRIVING) if f.finding == "dangling" and f.version in arriving else f for f in findings
    ]
    writes = [*newest.values(), *behind, *(loss.intent for losses in lost.values() for loss in losses)]
    return await with_actions(rows, findings, writes)
