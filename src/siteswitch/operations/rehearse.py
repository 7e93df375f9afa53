"""A rehearsal: all of a switch but the fence. It holds back no write, stops no job and opens no epoch."""

from functools import partial

from siteswitch.operations import trial
from siteswitch.operations.moves import follow
from siteswitch.operations.pause import Fire
from siteswitch.operations.run import Ended, Run, counted
from siteswitch.operations.sample import compare_reads
from siteswitch.operations.status.gathering import Observer
from siteswitch.protocol import operations
from siteswitch.protocol.journal import State
from siteswitch.protocol.messages.moves import Practise
from siteswitch.protocol.moves import MAX_PAUSE_S
from siteswitch.protocol.ways_in import missing_jobs
from siteswitch.runtime import clock

_NAMED = 3


async def rehearse(run: Run, order: operations.Rehearse, observer: Observer, fire: Fire) -> Ended:
    site = run.site
    if run.resumed:
        await fire(run, ("resume",))  # The first controller may have held requests.
        return Ended("aborted", "The rehearsal's controller stopped.", "Run the same command again.")
    run.step(operations.CHECK)
    state = await run.state(1.0)
    if state.writer == site.name:
        return Ended("refused", f"{site.name} already writes.", f"Run `rehearse --to {site.peer_name}`.")
    run.step("try each kind of write")
    warnings = await trial.before_switch(run, order, state, observer.survey)
    pause_s = await _drain(run, order, state)
    began = clock.now()
    held = await fire(run, ("pause",), limit_s=min(order.max_pause_s, MAX_PAUSE_S) / 2)
    await fire(run, ("resume",))
    if not held:
        return Ended("aborted", "A switch would have been aborted.")
    pause_s += clock.now() - began
    run.step("compare reads")
    compared, unlike = await compare_reads(site)
    run.advance(compared)
    await _expect_no_move(run, state)
    if unlike:
        happened = f"Of {counted(compared, 'key')}, {len(unlike):,} would read otherwise at {site.name}"
        return Ended("needs_attention", f"{happened}: {'; '.join(unlike[:_NAMED])}.", "Run `audit`, then `reconcile`.")
    jobs = observer.jobs
    for missing in missing_jobs(site.name, jobs.programs(site.name), state.writer, jobs.programs(state.writer)):
        return Ended("needs_attention", missing.problem, missing.fix)
    if pause_s > (allowed_s := min(order.max_pause_s, MAX_PAUSE_S)):
        happened = f"With its hooks a switch would pause for {pause_s:.2f} s, more than the {allowed_s:g} s allowed."
        return Ended("needs_attention", happened, "Move the slow work to a `before` or an `after` hook.")
    passed = (
        f"{site.name} took each kind of write, caught up, and read {counted(compared, 'key')} as {state.writer} does"
    )
    return Ended("done", f"{passed}. A switch would pause writes for about {pause_s:.2f} s.{warnings}")


async def _drain(run: Run, order: operations.Rehearse, state: State) -> float:
    """Returns the pause that a fence would now cause."""
    switch = operations.Switch(order.to, min(order.max_pause_s, MAX_PAUSE_S), order.drain_timeout_s, state.epoch)
    progress = await follow(run, partial(Practise, run.operation.id, switch), order.drain_timeout_s)
    if progress and progress.outcome == "done":
        return progress.pause_s or 0
    if progress and progress.outcome == "refused":
        raise Ended("refused", "A failover was ordered during the rehearsal.")
    await _expect_no_move(run, state)
    why = progress.reason if progress and progress.outcome else "its scribe was lost"
    raise Ended(
        "aborted", f"A switch would have been aborted: {why}.", "See `status`, then run the same command again."
    )


async def _expect_no_move(run: Run, checked: State) -> None:
    if (moved_by := (await run.state()).operation) != checked.operation:
        raise Ended("refused", f"Operation {moved_by} has moved the writes during the rehearsal.")
