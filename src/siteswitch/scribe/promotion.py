"""What a new scribe owes to earlier epochs: a fate for every intent, and after a failover, a site fit to write.

It is all safe to repeat, since a scribe that dies part way leaves the next one to start again.
"""

from collections import defaultdict
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable

from msgspec.structs import replace

from siteswitch.protocol.cases import Finding, promotion_notes
from siteswitch.protocol.journal import Fate, Intent, Loss, whole_through
from siteswitch.protocol.keys import Key, Result, Revision, Write
from siteswitch.protocol.ledger import Batch, Ledger
from siteswitch.protocol.versions import Version
from siteswitch.replication import watch
from siteswitch.replication.rows import missing_rows
from siteswitch.replication.tombstones import apply_tombstones, evictions_of, objects_of
from siteswitch.replication.transactions import apply_transactions
from siteswitch.runtime.tasks import each, each_streamed, together
from siteswitch.scribe.settling import settle
from siteswitch.scribe.term import Term
from siteswitch.site import Site
from siteswitch.stores.base import Floors, StoreError
from siteswitch.stores.sharded import cache_name


async def take_up(site: Site, term: Term) -> None:
    """Find the intents that earlier scribes of this site left open."""
    if term.inherited is not None:
        ledger = Ledger(term.inherited)
        async for _ in site.journal.replay(ledger, term.state.opened):
            pass
        term.inherit(intent for intent in ledger.open.values() if intent.version < term.state.opened)


def _excludes(delete: Intent, other: Intent) -> bool:
    """Whether a condition may have kept the two from both committing. A put's intent does not say if it had one."""
    if other.version == delete.version or (other.request and other.request == delete.request):
        return False
    if other.version < delete.version:
        return other.deleted and delete.covers < other.version
    return not other.deleted or other.covers < delete.version


class Promotion:
    """Applies every delete, declares lost each write whose row is not here, and evicts what the cache has missed."""

    def __init__(self, site: Site, term: Term) -> None:
        assert term.state.failover
        self._site, self._term, self._failover = site, term, term.state.failover
        self._notes = promotion_notes(self._failover.operation)
        self._failed_caches: set[str] = set()
        self._arrived: Version = 0
        self._set_aside: set[Version] = set()
        """Losses that were applied as soon as they were safe, and have yet to come back through the journal."""
        self._rivals: dict[Key, list[Intent]] = defaultdict(list)
        """For keys with an undecided delete, the writes that may have committed instead."""
        self._answered: set[bytes] = set()
        """The requests of lost commits. The old site cannot have committed a resend of one."""

    async def run(self) -> set[str]:
        """Returns the cache nodes that could not be reached."""
        site, term, stores = self._site, self._term, self._site.stores
        lives = [record.life for record in await together(watch.admit(site, cell) for cell in stores.cells)]
        # A silent body store does not hold up the writes. The report waits for it, and looks further back if need be.
        marks = await stores.marks() | await watch.trusted_marks(site)
        self._arrived = marks["rows"]
        if self._arrived < term.state.sites[site.name].rows_floor:
            term.amend_site(site.peer_name, overcollected=True)  # It trusted marks that these rows have gone back on.
        if marks["cache"] < site.journal.tip.start:
            self._failed_caches = {cache_name(index) for index in range(len(stores.caches))}
        lowest = min(marks["tombstones"], self._arrived, marks["cache"], term.state.settled)
        since = max(site.journal.tip.start, lowest)
        # After an earlier try, the auditors may have moved the marks past its losses.
        window = min(since, whole_through(marks), self._failover.since)
        # With this the controller can begin to read for its report.
        term.amend(failover=replace(self._failover, since=max(site.journal.tip.start, window)))
        ledger = Ledger(since)

        async def take(batch: Batch) -> None:
            self._note_rivals(ledger.open.values(), [*batch.committed, *(loss.intent for loss in batch.losses)])
            await self._take(batch, applied=ledger.read <= marks["tombstones"])

        # An earlier try's losses lie beyond the opening, and no longer look missing.
        await self._replay(ledger, term.last.version, take)
        term.inherit(ledger.open.values())
        undecided = [intent for intent, _ in term.open.values()]
        await (settle(site, term, undecided) if self._failover.stayed else self._decide(undecided))
        # These last come back through the journal like everyone else's, so they are safe before any row is undone.
        await self._replay(ledger, end := term.amend(), self._take)
        # If this scribe has been replaced meanwhile, the ledger has read on among another's open intents.
        for lane in ("tombstones", "rows", "cache"):
            await stores.advance(lane, since, end, lives)
        if await stores.lives() != lives:
            raise StoreError("the database has restarted, and may have lost rows that had been checked")
        here = term.state.sites[site.name]
        if here.standing != "member":
            term.amend_site(site.name, standing="member", floor=max(here.floor, end))
        start, doubt = site.journal.tip.start, self._failover.doubt
        if whole_through(marks) < start and not doubt:
            doubt = f"{site.name} lacks writes that are older than the journal, until it has been copied in full"
        term.amend(failover=replace(self._failover, promoted=True, since=max(start, window), doubt=doubt))
        return self._failed_caches

    async def _replay(self, ledger: Ledger, through: Version, take: Callable[[Batch], Awaitable[None]]) -> None:
        """Only safe entries are read, so the earlier ones need not wait for the last."""
        batches = self._with_transactions_applied(self._site.journal.replay(ledger, through))
        await together([self._term.make_safe(through), each_streamed(batches, take, at_once=8)])

    async def _with_transactions_applied(self, batches: AsyncIterator[Batch]) -> AsyncIterator[Batch]:
        """Rows whose values have left the journal are lost like any other write, but they leave the tables in doubt."""
        site, term = self._site, self._term
        async for batch in batches:
            if lacking := await apply_transactions(site, batch.transactions, self._arrived):
                batch.committed += lacking
                doubt = self._failover.doubt or f"{site.name}'s database lacks transactions that it once had"
                self._failover = replace(self._failover, doubt=doubt)
                term.amend(failover=replace(term.state.failover or self._failover, doubt=doubt))
            yield batch

    async def _take(self, batch: Batch, *, applied: bool = False) -> None:
        """`applied` says that the auditors have applied its deletes and requests."""
        stores = self._site.stores
        # A row below its mark did arrive, and may have been collected since.
        missing = await missing_rows(stores, [intent for intent in batch.committed if intent.version > self._arrived])
        self._term.lose(losses := [Loss(intent, certain=True) for intent in missing if not intent.deleted])
        self._answered.update(loss.intent.request for loss in losses if loss.intent.request)
        recorded = self._term.last.version
        absent = {intent.version for intent in missing if not intent.deleted}
        batch.committed = [intent for intent in batch.committed if intent.version not in absent]
        await stores.casebook.record(
            [Finding(self._notes, i.key, i.version, "resurrected", ("rows",), "removed") for i in missing if i.deleted]
        )
        batch.losses = [loss for loss in batch.losses if loss.moot or loss.intent.version not in self._set_aside]
        if losses:
            await self._term.make_safe(recorded)
            batch.losses += losses
        await apply_tombstones(stores, Batch(losses=batch.losses) if applied else batch)
        await stores.evict(evictions_of(batch), self._failed_caches)
        self._set_aside |= absent
        puts = [intent for intent in batch.committed if not intent.deleted]
        dropped = set(await stores.evict(objects_of(puts), self._failed_caches))
        await stores.casebook.record(
            [Finding(self._notes, i.key, i.version, "stale", ("cache",), "restored") for i in puts if i.key in dropped]
        )

    def _note_rivals(self, undecided: Iterable[Intent], writes: Iterable[Intent]) -> None:
        keys = {intent.key for intent in undecided if intent.deleted}
        for write in writes:
            if write.key in keys:
                self._rivals[write.key].append(write)

    async def _decide(self, intents: list[Intent]) -> None:
        """The old site never said how these ended."""
        stores = self._site.stores
        self._term.decide((intent.version, Fate.UNKNOWN) for intent in intents if intent.names)
        intents = [intent for intent in intents if not intent.names]
        here = {revision.version for revision in await stores.revisions(objects_of(intents))}
        fates: dict[Version, Fate] = {}

        async def decide(intent: Intent) -> None:
            if intent.version in here:
                fates[intent.version] = Fate.COMMITTED
            elif intent.part:
                fates[intent.version] = Fate.UNKNOWN
            elif await self._known_refused(intent):
                fates[intent.version] = Fate.REFUSED
            else:
                fates[intent.version] = Fate.COMMITTED if intent.deleted else Fate.UNKNOWN

        await each(intents, decide, at_once=4)
        possible = [i for i in intents if fates[i.version] != Fate.REFUSED and i.request not in self._answered]
        self._note_rivals(intents, possible)
        for intent in intents:
            # Either it or its rival may have been acknowledged. So it is applied, but no resend is told of a success.
            guessed = fates[intent.version] == Fate.COMMITTED and intent.version not in here
            if guessed and any(_excludes(intent, other) for other in self._rivals[intent.key]):
                fates[intent.version] = Fate.PRESUMED
        self._term.lose([Loss(intent, certain=False) for intent in intents if fates[intent.version] == Fate.UNKNOWN])
        self._term.decide(fates.items())

    async def _known_refused(self, intent: Intent) -> bool:
        """It is a resend of a write that is here, or a delete whose key had moved past the version it expected."""
        rows = self._site.stores.shard(intent.key)
        if intent.request:
            resend = Write(Revision(intent.key, intent.version, intent.deleted), request=intent.request)
            verdict = await rows.preview(resend, Floors(0, 0))
            # An auditor may have noted its own request, from a fate that these keepers lack.
            if verdict.result == Result.DUPLICATE and verdict.version != (intent.origin or intent.version):
                return True
        history = await rows.history(intent.key) if intent.expected else []
        return any(intent.covers < revision.version < intent.version for revision in history)
