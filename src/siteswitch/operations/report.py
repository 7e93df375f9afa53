"""The report of a failover: every key whose newest write before it is lost, dangling or was put right in time.

The journal names every write that the old site can have made, and the promotion has recorded which rows were absent.
So the cost follows the lag, not the size of the stores, and running it again gives the same lines.
"""

import math
from collections.abc import Iterator
from dataclasses import dataclass, field
from functools import partial
from itertools import chain, islice

from msgspec.structs import replace

from siteswitch import clock
from siteswitch.catchup.bodies import missing_bodies
from siteswitch.config import BodyStore
from siteswitch.operations.run import Run
from siteswitch.operations.vanished import report_vanished
from siteswitch.protocol.cases import LOST, Finding, promotion_notes
from siteswitch.protocol.journal import DURABLE, STORES, Intent, Loss, PendingFailover, Store
from siteswitch.protocol.keys import Key, key_hash
from siteswitch.protocol.ledger import Ledger
from siteswitch.protocol.messages import Lose
from siteswitch.protocol.transactions import transaction_of
from siteswitch.protocol.versions import Version, epoch_of, sequence_of, show
from siteswitch.site import Site
from siteswitch.stores.wholeness import with_broken_links
from siteswitch.waiting import FAULTS, batches, each, persist, together

_VERSIONS_PER_PASS = 220_000
"""Bounds memory: a longer window is read several times, for a share of the keys each time."""
_PAGE = 2_000
_DEADLINE_S = 240.0


@dataclass
class _Window:
    written: dict[Key, Intent] = field(default_factory=dict)
    """The newest for each key."""
    beneath: dict[Key, list[Intent]] = field(default_factory=dict)
    """Older ones for which the newest cannot vouch, being conditional or of another epoch."""
    lost: dict[Key, list[Loss]] = field(default_factory=dict)
    moot: list[Loss] = field(default_factory=list)
    """What this report has found not to matter."""

    def pages(self) -> Iterator[list[Key]]:
        keys = chain(self.written, (key for key in self.lost if key not in self.written))
        while page := list(islice(keys, _PAGE)):
            yield page

    def intents(self, key: Key) -> list[Intent]:
        return [loss.intent for loss in self.lost.get(key, ())] + ([self.written[key]] if key in self.written else [])

    def add_write(self, intent: Intent) -> None:
        older = self.written.setdefault(intent.key, intent)
        if older is not intent:
            older, newer = (older, intent) if older.version < intent.version else (intent, older)
            self.written[intent.key] = newer
            if newer.expected or epoch_of(newer.version) != epoch_of(older.version):
                self.beneath.setdefault(intent.key, []).append(older)

    def add_loss(self, loss: Loss) -> None:
        self.lost.setdefault(loss.intent.key, []).append(loss)

    def losses(self, key: Key) -> list[Loss]:
        """Newest first, less those that an earlier report found moot."""
        settled = {loss.intent.version for loss in self.lost.get(key, ()) if loss.moot}
        losses = [loss for loss in self.lost.get(key, ()) if loss.intent.version not in settled]
        return sorted(losses, key=lambda loss: (loss.intent.version, loss.certain), reverse=True)


def finding_of(loss: Loss, operation: str) -> Finding:
    intent = loss.intent
    return Finding(
        operation, intent.key, intent.version, "lost" if loss.certain else "maybe_lost", ("rows",), note=_with(intent)
    )


def _with(intent: Intent) -> str:
    return f"in transaction {show(transaction_of(intent))}" if intent.part else ""


def _replaces_below(intent: Intent) -> Version:
    """A conditional delete is applied even if its outcome is unknown, so it vouches only for what it expected."""
    return min(intent.covers + 1, intent.version)


async def _is_moot(site: Site, window: _Window, loss: Loss, held: Version) -> bool:
    """A later write of its own epoch arrived. One of a later epoch may have been made in ignorance of it."""
    key, lost = loss.intent.key, loss.intent.version
    later = [held] if held > lost else []
    if later and epoch_of(held) != epoch_of(lost):
        later = [revision.version for revision in await site.stores.shard(key).history(key) if revision.version > lost]
    if key in window.beneath:
        gone = {other.intent.version for other in window.lost[key]}
        later += [_replaces_below(intent) for intent in window.beneath[key] if intent.version not in gone]
    return any(version > lost and epoch_of(version) == epoch_of(lost) for version in later)


async def write_report(run: Run, failover: PendingFailover) -> str:
    """Returns what the report cannot know, if anything."""
    site, deadline = run.site, clock.now() + _DEADLINE_S - run.refresh().seconds
    span = sequence_of(failover.opened) - sequence_of(failover.since)
    passes, through = max(1, math.ceil(span / _VERSIONS_PER_PASS)), site.journal.tip.last
    run.step("report")
    lives = await persist(site.stores.lives, _DEADLINE_S)
    checked = unchecked = 0

    async def report_on(part: int) -> None:
        window = await persist(lambda: _read(site, failover, through, part, passes), _DEADLINE_S)
        total = checked + len(window.written.keys() | window.lost.keys()) * (passes - part)

        async def check(keys: list[Key]) -> None:
            nonlocal checked, unchecked
            try:
                findings = await persist(lambda: _findings(site, failover, window, keys), deadline - clock.now())
            except FAULTS:
                unchecked += len(keys)
                newest = [max(window.intents(key), key=lambda intent: intent.version) for key in keys]
                findings = [Finding(failover.operation, i.key, i.version, "maybe_lost", DURABLE) for i in newest]
            await persist(lambda: site.stores.casebook.record(findings), _DEADLINE_S)
            checked += len(keys)
            run.advance(checked, total)

        await each(window.pages(), check, at_once=6)
        # A later failover could not tell, once a delete has removed the write that replaced them.
        for moot in batches(window.moot, _PAGE):
            await persist(partial(site.journal.amend, Lose(site.name, list(moot))), _DEADLINE_S)

    async def report_on_window() -> str:
        for part in range(passes):
            await report_on(part)
        return ""

    _, unsearched = await together([report_on_window(), report_vanished(site, failover, deadline)])
    unfinished = await persist(lambda: _check_tables(site, failover.operation), _DEADLINE_S)
    # From here on the findings, not the watermarks, stand for what is missing.
    for store in ("content", "blobs"):
        bodies = site.stores.bodies.get(store)
        if failover.since < site.journal.state.sites[site.name].required.get(store, 0):
            continue  # It lacks more than these findings say, and is to be checked in full.
        await site.stores.advance(store, failover.since, failover.opened, lives)
        if bodies and not unchecked and await bodies.beacon() < failover.opened:
            await bodies.set_beacon(failover.opened)
    late = f"a store did not answer, so {unchecked:,} keys are listed as maybe lost unchecked" if unchecked else ""
    return "; ".join(filter(None, [failover.doubt, unfinished, unsearched, late]))


async def _check_tables(site: Site, operation: str) -> str:
    """Lists the rows that are here but that their adopted tables cannot take. Returns what was never copied."""
    if not (tables := site.stores.tables()):
        return ""
    await site.stores.casebook.record(
        [
            Finding(operation, key, version, "dangling", ("rows",), note=problem)
            for key, (version, problem) in (await tables.unplaced()).items()
        ]
    )
    unfinished = (await tables.standing()).unfinished
    return unfinished and f"{site.name} may lack older data, since {unfinished}"


async def _read(site: Site, failover: PendingFailover, through: Version, part: int, parts: int) -> _Window:
    window = _Window()
    # What every keeper has collected since was verified here.
    start = min((tip.start for tip in site.journal.tips.values()), default=0)
    async for batch in site.journal.replay(Ledger(max(failover.since, start)), through):
        for intent in batch.committed:
            if intent.version < failover.opened and (parts == 1 or key_hash(intent.key) % parts == part):
                window.add_write(intent)
        for loss in batch.losses:
            if key_hash(loss.intent.key) % parts == part:
                window.add_loss(loss)
    # An earlier failover's report may never have been finished, or may be only at the site that is now lost.
    for rows in site.stores.rows:
        after = 0
        while after < failover.since and (losses := await rows.losses(after, _PAGE, unreleased=True)):
            after = losses[-1].intent.version
            for loss in losses:
                if key_hash(loss.intent.key) % parts == part:
                    window.add_loss(loss)
    return window


async def _findings(site: Site, failover: PendingFailover, window: _Window, keys: list[Key]) -> list[Finding]:
    stores, operation = site.stores, failover.operation
    heads, known = await stores.heads(keys), await stores.casebook.findings(keys=keys, limit=100 * len(keys))
    notes = {f.key: f for f in known if f.operation == promotion_notes(operation)}
    earlier = sorted((f for f in known if f.finding in LOST and f.operation != operation), key=lambda f: f.version)
    reported = {f.key: f.version for f in earlier}
    newest = {key: window.written[key] for key in keys if key in window.written}
    lost: dict[Key, Loss] = {}
    for key in keys:
        held = _replaces_below(newest[key]) if key in newest else heads[key].version if key in heads else 0
        for loss in window.losses(key) if key in window.lost else ():
            if loss.intent.version <= reported.get(key, 0):
                if key in newest and newest[key].version <= loss.intent.version:
                    del newest[key]
                break
            if not await _is_moot(site, window, loss, held):
                lost[key] = loss
                if key not in newest or held <= loss.intent.version:
                    newest[key] = loss.intent
                break
            window.moot.append(replace(loss, moot=True))
    faults: dict[Key, set[Store]] = {key: {"rows"} for key in lost}

    async def check_bodies(store: BodyStore) -> None:
        intents = [intent for intent in newest.values() if intent.body and intent.body.store == store]
        for intent in await missing_bodies(stores, store, intents):
            faults.setdefault(intent.key, set()).add(store)

    await together(check_bodies(store) for store in stores.bodies)
    current = [heads[k] for k, i in newest.items() if k not in faults and k in heads and heads[k].version == i.version]
    faults |= await with_broken_links(stores, current)
    findings = []
    for key, intent in newest.items():
        at_fault = tuple(store for store in STORES if store in faults.get(key, ()))
        if key in lost and at_fault == ("rows",):  # A newer write that is here and whole is not affected.
            findings.append(finding_of(lost[key], operation))
        elif key in lost:
            certain = lost[key].certain and lost[key].intent is intent
            findings.append(Finding(operation, key, intent.version, "lost" if certain else "maybe_lost", at_fault))
        elif at_fault:
            findings.append(Finding(operation, key, intent.version, "dangling", at_fault))
        elif (note := notes.get(key)) and (note.version == intent.version or note.finding == "stale"):
            findings.append(replace(note, operation=operation, version=intent.version, note=_with(intent)))
    return findings
