"""The full comparison of all stores in both sites, under live load.

It judges only what the lanes had verified when it began, so a write still on its way is never an alarm. The rows come
first, because they say what the other stores must and must not hold.
"""

import contextlib

from siteswitch.operations.audit.caches import CacheAudit
from siteswitch.operations.audit.rows import RowsAudit, repair
from siteswitch.operations.audit.scope import Scope
from siteswitch.operations.audit.strays import StraysAudit
from siteswitch.operations.run import Ended, Run
from siteswitch.protocol import cases
from siteswitch.protocol.journal import State
from siteswitch.protocol.versions import ORIGIN
from siteswitch.recovery.repair.means import Means, repair_writer
from siteswitch.runtime.faults import FAULTS
from siteswitch.runtime.tasks import together

_CATCH_UP_S = 10
_PAGE = 1000


async def audit(run: Run, order: cases.Audit) -> Ended:
    site, operation = run.site, run.operation
    if not order.keys_per_s > 0:
        return Ended("refused", "The rate must be above 0 keys a second.")
    if not run.resumed:
        run.step(cases.CHECK)
    scope = Scope(run, await _caught_up(run), order.keys_per_s)
    if scope.horizon < ORIGIN or site.journal.state.failover:
        outcome: cases.Outcome = "needs_attention" if run.resumed else "refused"
        return Ended(outcome, "A failover or a full copy is under way.", "Run it again when `status` shows none.")
    both = len(scope.sites) == 2
    operation.resume["report"], operation.complete = operation.id, False

    with repair_writer(site) as writer:
        means = Means(site, writer, site.peer if both else None)
        try:
            await _compare(scope, means, both=both)
        finally:
            with contextlib.suppress(*FAULTS):
                await run.count([operation.id], by="finding")
    operation.complete = operation.stores_verified = both
    if order.dry_run:
        operation.counts = dict(scope.predicted)
        return Ended("done", f"The audit would report {scope.predicted.total():,} findings.")
    with contextlib.suppress(*FAULTS):
        await run.colleagues.exchange()

    counts = await site.stores.casebook.counts(operation.id)
    left = sum(lines for (_, state), lines in counts.items() if state == "open")
    found = f"The audit has {sum(counts.values()):,} findings, and {left:,} are still open."
    if not both:
        partial = f"It saw only {site.name}, and removed no bodies, since {site.peer_name} has not rejoined."
        return Ended("needs_attention", f"{found} {partial}", f"Run `rejoin --site {site.peer_name}`, then `audit`.")
    if left:
        next_step = f"See `report`. If their data is gone, run `reconcile --give-up-on {site.peer_name}`."
        return Ended("needs_attention", found, next_step)
    return Ended("done", found if counts else "The stores of both sites agree.")


async def _caught_up(run: Run) -> State:
    """Give the lanes a moment, so that the audit covers what was written just before it."""
    await run.state()
    journal = run.site.journal
    now = journal.tip.last

    def reached() -> bool:
        members = [site for site in journal.state.sites.values() if site.standing == "member"]
        return all(min(site.marks.values(), default=0) >= now for site in members)

    await journal.changed.until(reached, _CATCH_UP_S)
    return journal.state


async def _compare(scope: Scope, means: Means, *, both: bool) -> None:
    run, casebook = scope.run, scope.site.stores.casebook
    second = "look for stray bodies and stale cache entries"
    if not any(step.name == second for step in run.operation.steps):
        run.step("compare the rows and their bodies")
        await together(RowsAudit(scope, means, shard).run() for shard in range(len(scope.site.stores.rows)))

    run.step(second)
    parts: list[CacheAudit | StraysAudit] = []
    for name, stores in scope.sites.items():
        parts += [CacheAudit(scope, name, index) for index in range(len(stores.caches))]
        parts += [StraysAudit(scope, name, store) for store in stores.bodies if both]
    await together(part.run() for part in parts)

    # A page waits for the files that it lists, and a takeover may have cut a repair short.
    after = None
    while page := await casebook.findings(run.operation.id, ["open"], after=after, limit=_PAGE):
        await repair(scope, means, [finding for finding in page if finding.finding == "dangling"])
        after = page[-1].key, page[-1].operation
