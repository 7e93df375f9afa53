"""What the journal's state says of the shards: each site's lowest watermarks, and the databases that are exceptions."""

import asyncio
import math

from msgspec.structs import replace

from siteswitch.protocol.cache_lists import with_claim
from siteswitch.protocol.journal import LANES, Incarnation, Lane
from siteswitch.protocol.leases import MAX_DELETES
from siteswitch.protocol.messages.scribes import DISTRUST_AHEAD_S, Announce, Distrust, Marks, marks_every_s
from siteswitch.protocol.versions import ORIGIN, Version, sequence_of
from siteswitch.replication.follower import Follower
from siteswitch.replication.trust import watch
from siteswitch.runtime.tasks import first_to_end, together
from siteswitch.scribe.term import Term
from siteswitch.site import Site
from siteswitch.stores.cell import Cell
from siteswitch.stores.sharded import cache_name

_STRAGGLING_MS, _STRAGGLING_VERSIONS = 10_000, MAX_DELETES // 2
"""A shard straggles if it is silent for that long, or trails by so many."""
_LOOK_S = 0.2


def _without_stragglers(reports: list[tuple[dict[Lane, Version], int]]) -> Version:
    """The lowest mark for tombstones."""
    heard_ms = max(at_ms for _, at_ms in reports)
    marks = [marks.get("tombstones", 0) for marks, at_ms in reports if heard_ms - at_ms < _STRAGGLING_MS]
    least = sequence_of(max(marks)) - _STRAGGLING_VERSIONS
    return min(mark for mark in marks if sequence_of(mark) > least)


def _unwatched_ms(site: Site) -> float:
    return 3_000 * marks_every_s(len(site.stores.cells))


def _passed(marks: dict[Lane, Version]) -> Version:
    """The journal forgets the incarnations that were announced up to here."""
    return min(marks.get("rows", 0), marks.get("tombstones", 0))


def is_outdated(term: Term, call: Announce) -> bool:
    """Announcing a life again would put in doubt each write that has been sent to it since."""
    return not call.gone_back and _passed(term.state.sites[call.site].marks) >= call.outdated_at


def announce(term: Term, call: Announce) -> Version:
    before, version = term.state.sites[call.site], term.amend()
    news = before.incarnations.get(call.shard, Incarnation(call.life, version))
    already_known = news.life == call.life and news.owed > before.marks.get("rows", 0)
    if news.life != call.life:
        news = replace(news, life=call.life, announced=version)
    if call.gone_back and not already_known:
        news = replace(news, owed=version)
        for name, other in term.state.sites.items():
            # It had collected on marks that no longer hold.
            if name != call.site and other.standing == "fenced" and call.site in term.state.sites:
                term.amend_site(name, overcollected=True)
    incarnations, last_rollback = before.incarnations | {call.shard: news}, max(before.last_rollback, news.owed)
    return term.amend_site(call.site, urgent=True, incarnations=incarnations, last_rollback=last_rollback)


def distrust(term: Term, call: Distrust) -> Version:
    if call.through > (version := term.distrust(call.site, call.store)):
        required = with_claim(term.state.sites[call.site].required, call.store, call.through)
        term.amend_site(call.site, required=required)
        # Should writes stop, heartbeats alone would take minutes to reach it.
        asyncio.get_running_loop().call_later(2 * DISTRUST_AHEAD_S, term.skip_to, call.through)
    return version


async def pass_over_caches(site: Site, term: Term, caches: set[str]) -> None:
    """Returns once no reader uses these nodes, until they have been emptied."""
    if caches:
        version = max(term.distrust(site.name, name) for name in sorted(caches))
        await term.make_safe(version, math.inf)
        await site.journal.await_cleared(version, term.state.voters, math.inf)


async def admit_if_unwatched(site: Site) -> None:
    """At a standby whose auditors are down, a database that has restarted would serve no reads."""
    state, now_ms = site.journal.state, site.journal.tip.elapsed_ms
    here = state.sites[site.name]
    if state.writer != site.name and here.standing == "member" and now_ms - here.reported_ms > 3 * _unwatched_ms(site):
        await asyncio.gather(*(watch.admit(site, cell) for cell in site.stores.cells), return_exceptions=True)


async def mark_first_rows(site: Site, term: Term) -> None:
    """The first writer's rows have a watermark before the journal has an intent, whether or not its auditors run.
    From then on, a database with no watermark cannot be told from one that was emptied."""

    async def mark(cell: Cell) -> None:
        own = await cell.rows.record()
        if own.mark("rows") < ORIGIN and (await site.peer.rows[cell.index].record()).mark("rows") < ORIGIN:
            await watch.finish_copy(cell, "rows", own.life, ORIGIN)

    unmarked = not term.last.intents and _passed(term.state.sites[site.name].marks) < ORIGIN
    if unmarked and site.name == site.config.first_writer:
        await together(map(mark, site.stores.cells))


class Watermarks:
    """Adds up what the auditors say of their own shards."""

    def __init__(self, site: Site, term: Term) -> None:
        self._site, self._term, self._began_ms = site, term, term.last.elapsed_ms
        self._reports: dict[str, dict[int, tuple[dict[Lane, Version], int]]] = {}
        for name in term.state.sites:
            self._reports_of(name)
        self._standing_in: dict[int, asyncio.Task[None]] = {}
        self._applying: dict[int, asyncio.Task[None]] = {}
        self._searching = asyncio.Lock()

    def _reports_of(self, name: str) -> dict[int, tuple[dict[Lane, Version], int]]:
        if name not in self._reports:
            known = self._term.state.sites[name]
            self._reports[name] = dict.fromkeys(range(len(self._site.stores.cells)), (known.marks, known.reported_ms))
        return self._reports[name]

    def hear(self, call: Marks) -> Version:
        term, reports = self._term, self._reports_of(call.site)
        if call.site != term.state.writer and term.state.sites[call.site].standing == "fenced":
            return term.last.version  # Its auditors have yet to stop, and may count in a history of their own.
        shards = dict.fromkeys(reports, call.marks) if call.shards is None else call.shards
        reports |= {shard: (marks, term.last.elapsed_ms) for shard, marks in shards.items()}
        before = term.state.sites[call.site]
        lowest: dict[Lane, Version] = {lane: min(one.get(lane, 0) for one, _ in reports.values()) for lane in LANES}
        passed = _passed(lowest)
        incarnations = {s: new for s, new in before.incarnations.items() if passed < max(new.announced, new.owed)}
        changes = {
            "marks": lowest,
            "reported_ms": min(at_ms for _, at_ms in reports.values()),
            "floor": max(call.floor, before.floor),
            "fills_from": max(before.fills_from, _without_stragglers(list(reports.values()))),
            "incarnations": incarnations,
            "mended": max(
                [before.mended, *(new.owed for s, new in before.incarnations.items() if s not in incarnations)]
            ),
        }
        if (after := replace(before, **changes)) == before:
            return term.last.version
        if not term.state.is_recovering and not term.state.voids:
            # The next heartbeat carries it. Forty auditors would otherwise put the whole state in every entry.
            term.state = term.state.with_site(call.site, after)
            return term.last.version
        version = term.amend_site(call.site, urgent=False, **changes)
        self._forget_voids()
        return version

    def _forget_voids(self) -> None:
        """A site is a member again only after its rejoin has listed what it wrote in them."""
        state = self._term.state
        if not state.voids or state.failover or any(site.standing != "member" for site in state.sites.values()):
            return
        if (last := max(below for _, below in state.voids)) <= state.verified_everywhere():
            for name, site in state.sites.items():  # A cache node that has been away since may hold voided writes.
                nodes = map(cache_name, range(len(self._site.stores_of(name).caches)))
                required = {node: max(site.required.get(node, 0), last) for node in nodes}
                self._term.amend_site(name, required=site.required | required)
            self._term.amend(voids=())

    async def stand_in(self) -> None:
        """Watch the writer's databases that no auditor does, or one that restarted would take no writes."""
        reports = self._reports[self._site.name]
        for cell in self._site.stores.cells:
            unwatched = self._term.last.elapsed_ms - max(reports[cell.index][1], self._began_ms) > _unwatched_ms(
                self._site
            )
            if unwatched and (cell.index not in self._standing_in or self._standing_in[cell.index].done()):
                self._standing_in[cell.index] = self._term.tasks.spawn(self._watch(cell))

    async def _watch(self, cell: Cell) -> None:
        record, safe = await watch.admit(self._site, cell), self._term.safe
        trails = sequence_of(safe) - sequence_of(min(record.marks["tombstones"])) > _STRAGGLING_VERSIONS // 2
        if trails and (cell.index not in self._applying or self._applying[cell.index].done()):
            self._applying[cell.index] = self._term.tasks.spawn(self._apply_deletes(cell, safe))
        async with self._searching:  # Each search reads the journal, which must not crowd out the intents.
            record = await watch.verify_commits(self._site, cell)
        self.hear(Marks(self._site.name, {}, 0, {cell.index: {lane: min(record.marks[lane]) for lane in LANES}}))

    async def _apply_deletes(self, cell: Cell, through: Version) -> None:
        """Readers remember only so many deletes above this mark, and would then use the database for nothing."""
        site = self._site

        async def leave_to_auditors(*_: object) -> None:
            """A full copy is no work for a scribe."""

        async def await_mark() -> None:
            while min((await cell.rows.marks())["tombstones"]) < through:
                await asyncio.sleep(_LOOK_S)

        slices = range(site.config.slices)
        lanes = [Follower(site, site.feed, leave_to_auditors, "tombstones", cell.index, n) for n in slices]
        await first_to_end([await_mark(), *(lane.run() for lane in lanes)])
