"""The writes that a report must look at, by key."""

import asyncio
import contextlib
import math
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, field
from itertools import dropwhile, islice

from siteswitch.config import BodyStore
from siteswitch.network.calls import Unreachable
from siteswitch.protocol.journal import Carriage, Intent, Loss, PendingFailover
from siteswitch.protocol.keys import Key
from siteswitch.protocol.ledger import Batch, BrokenChain, Ledger
from siteswitch.protocol.messages.keepers import Read
from siteswitch.protocol.messages.recovery import Share
from siteswitch.protocol.versions import Version, epoch_of, sequence_of
from siteswitch.runtime.batcher import batches
from siteswitch.runtime.faults import FAULTS
from siteswitch.runtime.tasks import chained
from siteswitch.site import Site
from siteswitch.site.losses import pages_of_losses

PAGE, PAGES_AT_ONCE = 1_500, 6
_LEAST_PAGE = 250
_PACE_S = 0.02
_LATE_CELLS_S = 6.0
"""A report that has waited so long for other cells goes on without them, and is written again when they are back."""
_BETWEEN_PAUSES = 250
_LEAST_READ = 10
_VERSIONS_PER_PASS = 220_000
"""Bounds memory: a longer window is read several times, for a share of the keys each time."""


@dataclass
class Window:
    since: Version
    """It has the writes above this, up to which every cell's stores had been verified."""
    opened: Version
    verified: dict[BodyStore, Version] = field(default_factory=dict)
    """This cell's own watermarks. One file that never came holds `since` back, but not the mark of the content."""
    written: dict[Key, Intent] = field(default_factory=dict)
    """The newest for each key."""
    beneath: dict[Key, list[Intent]] = field(default_factory=dict)
    """Older ones for which the newest cannot vouch, being conditional or of another epoch. And deletes, whose
    tombstones a restore may have taken since the promotion."""
    replaced: dict[Key, list[Intent]] = field(default_factory=dict)
    """Older puts with bodies. If the newest is not whole, a search for the actor of one of those must find the key."""
    carried: dict[Key, Intent] = field(default_factory=dict)
    """The newest for each key whose parcel is safe."""
    sent: dict[Key, list[Intent]] = field(default_factory=dict)
    """All above that one whose parcels are not known to be safe. None stands in for another: any may have reached no
    keeper, and any may have been acknowledged as carried, by a scribe that died before it recorded that."""
    whole: set[Version] = field(default_factory=set)
    """Those whose bodies this report has seen to already."""
    lost: dict[Key, list[Loss]] = field(default_factory=dict)
    moot: dict[Version, Loss] = field(default_factory=dict)
    """What this report has found not to matter."""
    waiting: tuple[int, ...] = ()
    """The cells that have not been promoted. Links to their keys are passed over."""
    waited: asyncio.Event = field(default_factory=asyncio.Event)
    """`waiting` will not change any more."""
    read: Version = 0
    """The entry up to which the journal was read."""

    def pages(self) -> Iterator[list[Key]]:
        """Lost keys need only their own cell, so they are spread over all workers. Each page of the others asks every
        cell about its links, and reads a sample of its files."""
        lost_page = min(max(math.ceil(len(self.lost) / PAGES_AT_ONCE), _LEAST_PAGE), PAGE)
        for keys, size in ((key for key in self.written if key not in self.lost), PAGE), (iter(self.lost), lost_page):
            while page := list(islice(keys, size)):
                yield page

    def add_write(self, intent: Intent) -> None:
        if intent.carriage and not intent.forwarded and self.carried.get(intent.key, intent).version <= intent.version:
            if intent.carriage < Carriage.CARRIED:
                self.sent.setdefault(intent.key, []).append(intent)
            else:
                self.carried[intent.key] = intent
                if later := [put for put in self.sent.pop(intent.key, ()) if put.version > intent.version]:
                    self.sent[intent.key] = later
        older = self.written.setdefault(intent.key, intent)
        if older is not intent:
            older, newer = (older, intent) if older.version < intent.version else (intent, older)
            self.written[intent.key] = newer
            if older.body:
                self.replaced.setdefault(intent.key, []).append(older)
            if older.deleted or newer.expected or epoch_of(newer.version) != epoch_of(older.version):
                self.beneath.setdefault(intent.key, []).append(older)

    def in_parcels(self, keys: Sequence[Key]) -> list[Intent]:
        """The puts whose bodies these keys may need from the journal."""
        carried = [self.carried[key] for key in keys if key in self.carried]
        return carried + [put for key in keys for put in self.sent.get(key, ())]

    def since_signed(self, key: Key) -> list[Intent]:
        """The key's puts with bodies, in order, from the first that names its actor."""
        newest = [put for put in [self.written.get(key)] if put and put.body]
        puts = sorted([*self.replaced.get(key, ()), *newest], key=lambda put: put.version)
        return list(dropwhile(lambda put: not put.sealed_actor, puts))

    def add_loss(self, loss: Loss) -> None:
        self.lost.setdefault(loss.intent.key, []).append(loss)

    def losses(self, key: Key) -> list[Loss]:
        """Newest first, each once, less those that an earlier report found moot."""
        recorded = self.lost.get(key, [])
        settled = {loss.intent.version for loss in recorded if loss.moot}
        losses: dict[Version, Loss] = {}
        for loss in sorted(recorded, key=lambda loss: not loss.certain):
            losses.setdefault(loss.intent.version, loss)
        return [losses[version] for version in sorted(losses.keys() - settled, reverse=True)]


def passes(since: Version, opened: Version, share: Share) -> int:
    return max(
        1, math.ceil((sequence_of(opened) - sequence_of(since)) / share.cells / share.parts / _VERSIONS_PER_PASS)
    )


async def _extend_back(site: Site, share: Share, window: Window, since: Version, end: Version) -> None:
    """A promotion may begin a little below the window. Only that much more is read, and its outcomes up to `end`."""
    journal = site.journal
    ledger = Ledger(max(since, min((tip.start for tip in journal.tips.values()), default=0)), share.whole_cell)
    through = ledger.read
    while through < window.since and ledger.read < end:
        limit = min(abs(window.since - ledger.read) + _LEAST_READ, PAGE)
        page = await journal.read(Read(ledger.read, wait_s=0.5, limit=limit, cells=ledger.cells))
        try:
            through = (batch := ledger.feed(page.entries)).through
        except BrokenChain as error:
            raise Unreachable("a later epoch has voided what was read") from error
        for intent in batch.committed:
            if intent.version <= window.since and share.has(intent.key):
                window.add_write(intent)
        for loss in batch.losses:
            if loss.intent.version <= window.since and share.has(loss.intent.key):
                window.add_loss(loss)
    window.since = since


async def read_window(
    site: Site,
    share: Share,
    failover: PendingFailover,
    since: Version,
    on_write: Callable[[Intent], None] = lambda _: None,
) -> Window:
    """It reads on until the cell has been promoted, so most of it is read while that is still under way."""
    journal, window, now = site.journal, Window(since, failover.opened), failover
    # What every keeper has collected since was verified here.
    start = max(since, min((tip.start for tip in journal.tips.values()), default=0))
    past, ledger = await site.feed.recall(start, share.cell, failover.opened)
    known = max(journal.tip.safe, failover.opened)
    async for batch in chained(past, journal.follow(ledger, pace_s=_PACE_S)):
        for intents in batches(batch.committed, _BETWEEN_PAUSES):
            for intent in intents:
                if intent.version < failover.opened and share.has(intent.key):
                    window.add_write(intent)
                    on_write(intent)
            await asyncio.sleep(0)  # The promotion may be running in this process, and writes wait for that.
        for loss in batch.losses:
            # One of this site's own later writes was lost by a restore, and is listed as damage.
            if loss.intent.version < failover.opened and share.has(loss.intent.key):
                window.add_loss(loss)
        now, window.read = _failover_in(batch, failover) or now, batch.read
        if batch.read >= known and now.promoted and share.cell not in now.waiting:
            break
    if now.since < since:
        await _extend_back(site, share, window, now.since, ledger.read)
    # An earlier failover's report may never have been finished, or may be only at the site that is now lost.
    # And the journal has none of the rows that this site's own promotion has just voided.
    rows = site.stores.rows[share.cell]

    async def add_losses(above: Version, below: Version) -> None:
        async for losses in pages_of_losses(rows, PAGE, after=above, below=below, unreleased=True):
            for loss in losses:
                if share.has(loss.intent.key):
                    window.add_loss(loss)

    voids, _ = await asyncio.gather(rows.voids(), add_losses(0, window.since + 1))
    for above, below in voids:
        await add_losses(above, below)
    window.waiting = now.waiting
    return window


async def await_late_cells(site: Site, share: Share, failover: PendingFailover, window: Window) -> None:
    """Clears the window's `waiting` once those cells are promoted, unless one of them began below the window. It may
    then have lost a key that a row from before the window lists."""
    with contextlib.suppress(TimeoutError, *FAULTS):
        async with asyncio.timeout(_LATE_CELLS_S):
            async for batch in site.journal.follow(Ledger(window.read, share.whole_cell), pace_s=_PACE_S):
                if (now := _failover_in(batch, failover)) and now.promoted and not now.waiting:
                    window.waiting = window.waiting if now.since < window.since else ()
                    break
    window.waited.set()


def _failover_in(batch: Batch, failover: PendingFailover) -> PendingFailover | None:
    if not batch.state or batch.state.opened < failover.opened:
        return None
    if not batch.state.failover or batch.state.failover.opened != failover.opened:
        raise Unreachable("the journal no longer waits for this report")
    return batch.state.failover
