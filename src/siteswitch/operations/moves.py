"""What a switch and a failover share.

The controller checks, hands the move to a scribe, and follows it. The scribes finish or abort it by themselves, so the
controller may die at any point. One that takes the operation over follows the move, or starts it if nobody has and the
order still holds.
"""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable
from functools import partial

from siteswitch.network.calls import NotDelivered, Unreachable
from siteswitch.operations.run import Ended, Run
from siteswitch.protocol import operations
from siteswitch.protocol.journal import State
from siteswitch.protocol.messages import Call
from siteswitch.protocol.messages.auditors import Ping
from siteswitch.protocol.messages.moves import Inquire, Progress
from siteswitch.protocol.messages.scribes import STOLEN_FROM_LEVEL, Stolen
from siteswitch.protocol.moves import MAX_PAUSE_S
from siteswitch.protocol.versions import epoch_of
from siteswitch.runtime import clock
from siteswitch.runtime.faults import FAULTS
from siteswitch.site import Site

_SCRIBE_SILENT_S = 3.0
OPEN_S = 240.0
_ROUNDS, _ROUND_S = 4, 0.025
_FROZEN_S = 0.5
_AS_HEALTHY = 0.1
"""Two machines are, if their hosts steal shares of their time that differ by less."""


def expect_epoch(state: State, expected: int | None) -> None:
    if expected not in (None, state.epoch):
        raise Ended("refused", f"The epoch is {state.epoch}, not {expected}.", "See `status` before you decide again.")


async def start_over_if_unbegun(run: Run) -> None:
    """Lets a move that was taken over go on as a new one, if no scribe has had it. Refuses it if it has lapsed."""
    site, operation = run.site, run.operation
    if not run.resumed or operation.begun:
        return
    if checked := operation.checked_after is not None:
        if isinstance(operation.order, operations.Switch) and not operation.part_of:
            return  # `abort` may have ended it at a scribe that has since restarted. It aborts, which loses nothing.
        scribes = list(site.config.places[site.name].scribes)
        told = await site.journal.ask(Inquire(operation.id), _SCRIBE_SILENT_S, nodes=scribes)
        if len(told) < len(scribes) or any(told.values()):
            return
    holds = await run.unattended_s() is not None and not await _has_switch_ended(run)
    if holds and site.journal.state.epoch == epoch_of(operation.position):
        run.resumed, run.has_rival = False, checked
    elif not checked:
        why = "Its controller stopped before it began, and nothing shows that the order still holds."
        raise Ended("refused", why, "See `status` before you decide again.")


async def _has_switch_ended(run: Run) -> bool:
    """For a way back. Its switch's `after` hooks have then sent the traffic to the other site."""
    if not (id_ := run.operation.part_of):
        return False
    with contextlib.suppress(*FAULTS):
        async with asyncio.timeout(_SCRIBE_SILENT_S):
            await run.colleagues.pull()
    switch = await run.site.stores.casebook.operation(id_)
    return bool(switch and (switch.outcome or any(hook.when == "after" for hook in switch.hooks)))


async def _choose_scribe(run: Run) -> str | None:
    """The one that already has this move; else, unless resuming, the one in office or the healthiest that keeps up."""
    site = run.site
    scribes = list(site.config.places[site.name].scribes)
    ask = partial(site.journal.ask, Inquire(run.operation.id), nodes=scribes)
    # A frozen one is soon passed over, but only for another that answers.
    replies, stolen = await asyncio.gather(ask(_FROZEN_S), _stolen(site, scribes))
    replies = replies or await ask(_SCRIBE_SILENT_S, bool)
    if knows := [scribe for scribe in scribes if replies.get(scribe)]:
        return knows[0]
    if run.resumed:
        return None
    if not replies:
        raise Ended("refused", f"No scribe at {site.name} answers.", "Start one, then run the same command again.")
    with contextlib.suppress(Unreachable):
        if site.journal.state.scribe in replies:
            return site.journal.state.scribe
    shares = {scribe: stolen.get(scribe, 1) for scribe in scribes if scribe in replies}
    return await _steadiest(site, [name for name in shares if shares[name] < min(shares.values()) + _AS_HEALTHY])


async def _stolen(site: Site, scribes: list[str]) -> dict[str, float]:
    """A starved machine answers a ping in time, since its host takes the time in short pieces."""
    may_ask = len(scribes) > 1 and (state := site.journal.state_if_known()) and state.level >= STOLEN_FROM_LEVEL
    return await site.journal.ask(Stolen(), _FROZEN_S, nodes=scribes) if may_ask else {}


async def _steadiest(site: Site, scribes: list[str]) -> str:
    """One that crawls may answer a single call at once, but not several in a row."""
    for _ in range(_ROUNDS):
        if len(scribes) > 1:
            prompt, _ = await asyncio.gather(site.journal.ask(Ping(), _ROUND_S, nodes=scribes), asyncio.sleep(_ROUND_S))
            scribes = [scribe for scribe in scribes if scribe in prompt] or scribes
    return scribes[0]


async def follow(
    run: Run,
    call: Callable[[str, bool], Call[Progress]],
    patience_s: float,
    at_gate: Callable[[str], Awaitable[None]] | None = None,
) -> Progress | None:
    """The move's end; or the last word of it, if the scribe falls silent or takes too long."""
    scribe, progress = await _choose_scribe(run), None
    started = heard_at = clock.now()
    begun = run.resumed
    while scribe and clock.now() - heard_at < _SCRIBE_SILENT_S and clock.now() - started < patience_s + 5:
        try:
            message, begun = call(progress.step if progress else operations.CHECK, begun), True
            progress = await run.site.network.call(scribe, message, 1.5)
        except NotDelivered:
            break
        except Unreachable:
            with contextlib.suppress(Unreachable):
                if not await run.site.network.call(scribe, Inquire(run.operation.id), 1.5):
                    break
            continue
        heard_at = clock.now()
        for step in progress.steps:
            if all(step != known.name for known in run.operation.steps):
                run.step(step)
        if progress.step == operations.DRAIN:
            run.advance(0, progress.behind or None)
        run.wait_for(progress.waiting_for and f"{run.site.name}'s {progress.waiting_for}")
        if progress.outcome:
            break
        if at_gate and progress.step in (operations.STOP_JOBS, operations.HOLD, operations.HOOKS):
            await at_gate(progress.step)
            heard_at = clock.now()
        if progress.step == operations.OPEN and run.refresh().steps[-1].seconds > MAX_PAUSE_S / 2:
            break
    return progress


async def await_scribe(site: Site, timeout_s: float) -> State | None:
    """The state, once some scribe is making records safe again."""
    journal, deadline = site.journal, clock.now() + max(timeout_s, 1)
    first = None
    while clock.now() < deadline:
        tips = await journal.survey()
        if journal.decisive(tips) and any(tip.state for tip in tips.values()):
            first = first or journal.tip.last
            if max(tip.safe for tip in tips.values()) > first:
                return journal.state
        await asyncio.sleep(0.05)
    return None
