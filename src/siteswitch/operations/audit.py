"""The full comparison of all stores in both sites, under live load. The auditors' scrubbers do the work.

It judges only what both sites had verified when it began, so a write still on its way is never an alarm. The rows come
first, because they say what the other stores must and must not hold.
"""

import contextlib

from siteswitch.operations.run import Ended, Run, counted
from siteswitch.operations.scrubbing import Walks, repair_dangling
from siteswitch.protocol import cases, operations
from siteswitch.protocol.journal import DURABLE, State, whole_through
from siteswitch.protocol.messages.scrubbing import Scrub, WalkName
from siteswitch.protocol.versions import ORIGIN
from siteswitch.runtime.faults import FAULTS
from siteswitch.runtime.retry import persist
from siteswitch.site.layouts import has_adopted, table_divergences, untrue_tables

_CATCH_UP_S = 10
_EXCHANGE_S = 15
_STEPS: list[tuple[str, list[WalkName], list[WalkName]]] = [
    ("compare the rows", ["rows"], []),
    ("read the bodies", ["links"], ["bytes"]),
    ("look for stray bodies and stale cache entries", [], ["strays", "cache"]),
]
"""Each with the walks that one site takes for both, and those that each takes for itself."""


async def audit(run: Run, order: operations.Audit) -> Ended:
    site, operation = run.site, run.operation
    if not order.keys_per_s > 0:
        return Ended("refused", "The rate must be above 0 keys a second.")
    if not run.resumed:
        run.step(operations.CHECK)
    state, stuck = await _caught_up(run)
    members = _members(state)
    horizon = min((whole_through(state.sites[name].marks) for name in members), default=0)
    if horizon < ORIGIN or state.failover or site.name not in members:
        outcome: operations.Outcome = "needs_attention" if run.resumed else "refused"
        return Ended(outcome, "A failover or a full copy is under way.", "Run it again when `status` shows none.")
    both = len(members) == 2
    if stuck:
        operation.stuck = stuck
    operation.report, operation.complete, operation.stores_verified = operation.id, False, False

    async def after_step() -> None:
        run.advance(walks.keys)
        if site.journal.state.failover or _members(site.journal.state) != members:
            next_step = "Run it again once `status` shows both sites caught up."
            raise Ended("needs_attention", "A site failed over or rejoined during the audit.", next_step)

    terms = Scrub("rows", 0, None, operation.id, horizon, 0, order.keys_per_s, audit=True, acting=not order.dry_run)
    walks = Walks(site, terms, operation.cursors, after_step)
    try:
        await _compare(run, walks, members)
    finally:
        with contextlib.suppress(*FAULTS):
            await run.count([operation.id], by="finding")
    unlike = []
    if both and await has_adopted(site):
        unlike = await table_divergences(site) or await untrue_tables(site, order.keys_per_s)
    unread = walks.total("unread")
    operation.complete = both and not (unread or unlike or operation.stuck is not None)
    operation.stores_verified = operation.stuck is None
    if order.dry_run:
        operation.counts = dict(walks.found)
        return Ended("done", " ".join([f"The audit would report {counted(walks.found.total(), 'finding')}.", *unlike]))
    return await _verdict(run, unread, unlike, both=both)


def _members(state: State) -> list[str]:
    return [name for name, site in state.sites.items() if site.standing == "member"]


async def _caught_up(run: Run) -> tuple[State, str]:
    """Give the followers a moment, so that the audit covers what was written just before it.

    Also names the stores whose watermarks have stood still meanwhile. They may have for days.
    """
    await run.state()
    journal = run.site.journal
    now, before = journal.tip.last, journal.state

    def reached() -> bool:
        members = [journal.state.sites[name] for name in _members(journal.state)]
        return all(min(site.marks.values(), default=0) >= now for site in members)

    await journal.changed.until(reached, _CATCH_UP_S)
    stuck = [
        f"{name}'s {store}"
        for name in _members(journal.state)
        for store in DURABLE
        if now > journal.state.sites[name].marks.get(store, 0) == before.sites[name].marks.get(store, 0)
    ]
    return journal.state, " and ".join(stuck)


async def _compare(run: Run, walks: Walks, members: list[str]) -> None:
    site, both = run.site, len(members) == 2

    async def exchange() -> None:
        """Each site's auditors record in its own casebook, and must see the lines that the other's have open."""
        if both and walks.terms.acting:
            await persist(run.colleagues.exchange, _EXCHANGE_S)

    begun = [step.name for step in run.operation.steps]
    first = max((index for index, (name, _, _) in enumerate(_STEPS) if name in begun), default=0)
    for name, shared, own in _STEPS[first:]:
        run.step(name)
        walks.keys, found = run.operation.steps[-1].done, walks.found.total()
        # Only both sites' rows together can say that a body is a stray.
        await walks.take([walk for walk in own if both or walk != "strays"], members)
        await walks.take(shared, [site.name])
        if run.resumed or walks.found.total() > found:
            await exchange()
    if walks.terms.acting:
        for operation in (run.operation.id, cases.DAMAGE):
            await repair_dangling(site, operation)
    await exchange()


async def _verdict(run: Run, unread: int, unlike: list[str], *, both: bool) -> Ended:
    site = run.site
    counts = await site.stores.casebook.counts(run.operation.id)
    left = sum(lines for (_, state), lines in counts.items() if state == "open")
    found = f"The audit has {sum(counts.values()):,} findings, and {left:,} are still open."
    if not both:
        partial = f"It saw only {site.name}, and removed no bodies, since {site.peer_name} has not rejoined."
        return Ended("needs_attention", f"{found} {partial}", f"Run `rejoin --site {site.peer_name}`, then `audit`.")
    if unlike:
        return Ended("needs_attention", " ".join([found, *unlike]), "Then run `audit` again.")
    if unread:
        unknown = "Some bodies could not be read, so their bytes may or may not be whole."
        next_step = "See `report`. Mend their store and run `reconcile`, or write or delete their keys."
        return Ended("needs_attention", f"{found} {unknown}", next_step)
    if stuck := run.operation.stuck:
        later = f"The watermark of {stuck} stood still, so it has not judged the writes above that."
        return Ended("needs_attention", f"{found} {later}", "`status` says why. Then run `audit` again.")
    if left:
        next_step = f"See `report`. If their data is gone, run `reconcile --give-up-on {site.peer_name}`."
        return Ended("needs_attention", found, next_step)
    return Ended("done", found if counts else "The stores of both sites agree.")
