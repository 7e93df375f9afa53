"""Holds one page of a report's keys against the stores. It changes nothing."""

from collections.abc import Collection

from msgspec.structs import replace

from siteswitch.config import BodyStore
from siteswitch.protocol.cases import LOST, Finding, newest_by_key, promotion_notes
from siteswitch.protocol.journal import STORES, Intent, Loss, Store
from siteswitch.protocol.keys import Key
from siteswitch.protocol.transactions import transaction_of
from siteswitch.protocol.versions import Version, epoch_of, show
from siteswitch.recovery.report.actions import with_actions
from siteswitch.recovery.report.window import Window
from siteswitch.replication.bodies import intents_of, missing_bodies
from siteswitch.runtime.limiter import Priority
from siteswitch.runtime.tasks import together
from siteswitch.site import Site
from siteswitch.stores.wholeness import flaws, verified, with_broken_links


def finding_of(loss: Loss, operation: str) -> Finding:
    intent = loss.intent
    return Finding(operation, intent.key, intent.version, loss.finding, ("rows",), note=_with(intent))


def line_for(
    operation: str, newest: Intent, loss: Loss | None, faults: Collection[Store], note: Finding | None
) -> Finding | None:
    """A key's line, given the stores that lack a part of its newest write, and what the promotion noted of it."""
    at_fault = tuple(filter(faults.__contains__, STORES))
    if loss and at_fault == ("rows",):  # A newer write that is here and whole is not affected.
        return finding_of(loss, operation)
    if loss:
        return Finding(
            operation, newest.key, newest.version, loss.finding if loss.intent is newest else "maybe_lost", at_fault
        )
    if at_fault:
        return Finding(operation, newest.key, newest.version, "dangling", at_fault)
    if note and (note.version == newest.version or note.finding == "stale"):
        return replace(note, operation=operation, version=newest.version, note=_with(newest))
    return None


def _with(intent: Intent) -> str:
    return f"in transaction {show(transaction_of(intent))}" if intent.part else ""


def _replaces_below(intent: Intent) -> Version:
    """A conditional delete is applied even if its outcome is unknown, so it vouches only for what it expected."""
    return min(intent.covers + 1, intent.version)


async def _is_moot(site: Site, window: Window, loss: Loss, held: Version) -> bool:
    """A later write of its own epoch arrived. One of a later epoch may have been made in ignorance of it."""
    key, lost = loss.intent.key, loss.intent.version
    later = [held] if held > lost else []
    if later and (epoch_of(held) != epoch_of(lost) or key not in window.written):
        # A conditional delete may have been applied by a failover, and its tombstone does not say what it expected.
        history = await site.stores.shard(key).history(key)
        later = [r.version for r in history if r.version > lost and not (r.deleted and r.conditional)]
    if key in window.beneath:
        gone = {other.intent.version for other in window.lost[key]}
        later += [_replaces_below(intent) for intent in window.beneath[key] if intent.version not in gone]
    return any(version > lost and epoch_of(version) == epoch_of(lost) for version in later)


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


async def examine(site: Site, operation: str, window: Window, keys: list[Key]) -> list[Finding]:
    """The lines of these keys of one cell. Losses that turn out not to matter are added to the window's `moot`."""
    stores = site.stores
    heads = await stores.heads(key for key in keys if key not in window.written)
    known = await stores.findings_of(keys)
    notes = {f.key: f for f in known if f.operation == promotion_notes(operation)}
    reported = newest_by_key(f for f in known if f.finding in LOST and f.operation != operation)
    newest = {key: window.written[key] for key in keys if key in window.written}
    lost: dict[Key, Loss] = {}
    for key in filter(window.lost.__contains__, keys):
        held = _replaces_below(newest[key]) if key in newest else heads[key].version if key in heads else 0
        for loss in window.losses(key):
            if loss.intent.version <= reported.get(key, 0):
                if key in newest and newest[key].version <= loss.intent.version:
                    del newest[key]
                break
            if not await _is_moot(site, window, loss, held):
                lost[key] = loss
                if key not in newest or held <= loss.intent.version:
                    newest[key] = loss.intent
                break
            window.moot[loss.intent.version] = replace(loss, moot=True)
    faults: dict[Key, set[Store]] = {key: {"rows"} for key in lost}

    async def check_bodies(store: BodyStore) -> None:
        intents = [intent for intent in newest.values() if intent.body and intent.body.store == store]
        flawed = await flaws(stores.cell(keys[0]).at(Priority.RECOVERY).bodies[store], intents)
        # A report may end long after writes have opened, and a delete since then has removed the bytes by rights.
        now = await stores.heads(intent.key for intent in intents if intent.version in flawed)
        for intent in intents:
            if intent.version in flawed and not (intent.key in now and now[intent.key].last_delete > intent.version):
                faults.setdefault(intent.key, set()).add(store)

    await together(check_bodies(store) for store in stores.bodies)
    whole = await stores.heads(key for key, intent in newest.items() if key not in faults and not intent.deleted)
    for key, head in whole.items() if window.waiting else ():
        whole[key] = replace(
            head, links=tuple(k for k in head.links if stores.shard_index(k.key) not in window.waiting)
        )
    broken = await with_broken_links(stores, (h for key, h in whole.items() if h.version == newest[key].version))
    faults |= broken
    findings = await _vanished_among(site, operation, {link.key for key in broken for link in whole[key].links})
    lines = (line_for(operation, i, lost.get(key), faults.get(key, ()), notes.get(key)) for key, i in newest.items())
    findings += filter(None, lines)
    writes = [*newest.values(), *(loss.intent for loss in lost.values())]
    return await with_actions(stores.shard(keys[0]), findings, writes)
