"""`upgrade --finish`. `protocol/levels.py` has the rules."""

from siteswitch.operations.evidence import guards_at
from siteswitch.operations.jobs import Jobs
from siteswitch.operations.places import nodes_of, running_nodes, some_of
from siteswitch.operations.run import Ended, Run
from siteswitch.protocol import operations
from siteswitch.protocol.levels import LEVEL
from siteswitch.protocol.messages.readiness import ALL_HEARD_S
from siteswitch.protocol.messages.seats import RaiseLevel
from siteswitch.runtime.tasks import together

_SHOWN_S = 5.0


async def finish(run: Run, order: operations.Upgrade, jobs: Jobs) -> Ended:
    site = run.site
    run.step(operations.CHECK)
    sites = [
        name for name in (*site.config.sites, site.journal.members.seating.guest) if name in site.config.whole.sites
    ]
    guards = dict(zip(sites, await together(guards_at(site, name, ALL_HEARD_S) for name in sites), strict=True))
    state, nodes = await run.state(), await running_nodes(site, with_guest=True)
    processes = [one for some in (nodes, *guards.values()) for one in some or ()]
    newest = max([LEVEL, *(process.level for process in processes)])
    if state.level >= newest:
        return Ended("done", f"The journal is at level {state.level}, and no process is newer.")
    older = [process.name for process in processes if process.level < newest]
    older += [f"`run` of {job.name} at {at}" for at in site.config.sites for job in jobs.at(at) if job.level < newest]
    if older:
        why = f"The journal is at level {state.level}, and a release before level {newest} runs in {some_of(older)}."
        return Ended("refused", why, "Upgrade and restart those first.")
    # It would be shut out when it came back, and the operator may be counting on it.
    if silent := sorted(set(nodes_of(site, with_guest=True)).difference(process.name for process in processes)):
        return Ended("refused", f"It is not known which release {some_of(silent)} would run.", "Start them first.")
    if unknown := [name for name in sites if guards[name] is None]:
        return Ended("refused", f"It is not known which guards run at {some_of(unknown)}.", "See `check`.")
    if order.dry_run:
        return Ended("done", f"The level would go from {state.level} to {newest}. No rollback is possible after that.")
    run.step("raise the level")
    if not (version := await site.journal.amend(RaiseLevel(site.name, newest))):
        return Ended("refused", "The scribe in office runs an earlier release.", "Upgrade and restart it first.")
    await site.journal.changed.until(lambda: site.journal.tip.last >= version, _SHOWN_S)
    return Ended("done", f"The journal is at level {newest}, and earlier releases are shut out.")
