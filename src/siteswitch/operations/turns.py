"""Orders that find an earlier one at work."""

import asyncio
import contextlib

from siteswitch.operations.reconcile import what_remains
from siteswitch.operations.repair import count_open
from siteswitch.operations.run import Ended, Run, notable
from siteswitch.protocol import operations
from siteswitch.protocol.messages.moves import Inquire
from siteswitch.runtime import clock
from siteswitch.runtime.faults import FAULTS

_ASK_S = 1.5


async def wait_for_moves_away(run: Run, order: operations.Switch) -> bool:
    """A switch to the writer is not "already so" while another takes the writes away. Returns whether any did."""
    site, deadline = run.site, clock.now() + order.drain_timeout_s
    with contextlib.suppress(*FAULTS):
        async with asyncio.timeout(_ASK_S):
            await run.colleagues.pull()
    away = [op for op in await notable(site) if isinstance(op.order, operations.Switch) and op.order.to != site.name]
    waited = False
    for other in away:
        while await _is_running(run, other.id):
            if order.dry_run or clock.now() > deadline:
                why = f"Switch {other.id} is moving the writes to {site.peer_name}."
                raise Ended("refused", why, "Let it end, or `abort` it, then run the same command again.")
            run.step(operations.TURN)
            waited = True
            await asyncio.sleep(0.1)
    return waited


async def await_switch_here(run: Run) -> operations.Operation | None:
    """The other switch that has moved the writes here, once it has ended. Until then it may still take them back."""
    site, state = run.site, run.site.journal.state
    if state.writer != site.name or state.operation == run.operation.id:
        return None
    while (first := await site.stores.casebook.operation(state.operation)) and isinstance(
        first.order, operations.Switch
    ):
        if first.outcome or run.operation.order.dry_run:
            return first
        run.step(operations.TURN)
        await asyncio.sleep(0.1)
    return None


async def join_earlier_rejoin(run: Run, order: operations.Rejoin) -> Ended | None:
    """How it ended, if one was running and has left nothing to do."""
    site, mine = run.site, run.operation
    here = site.config.places[site.name].controllers
    for first in [] if order.dry_run else reversed(await notable(site)):
        earlier = first.rank < mine.rank and first.controller in here
        if (
            earlier
            and isinstance(first.order, operations.Rejoin)
            and first.order.site == order.site
            and not first.outcome
        ):
            run.step(operations.TURN)
            while (record := await site.stores.casebook.operation(first.id)) and not record.outcome:
                await asyncio.sleep(0.1)
            state = await run.state()
            whole = state.writer == site.name and state.sites[order.site].standing == "member"
            if record and record.outcome == "done" and whole and not await count_open(site):
                mine.counts = record.counts
                remains = what_remains(await site.stores.casebook.conflicts())
                return Ended("done", f"Rejoin {first.id} was running, and has ended. {remains}")
    return None


async def _is_running(run: Run, id_: str) -> bool:
    """A record stays unfinished for as long as its site is away, so someone there must still be at work on it."""
    site = run.site
    operation = await site.stores.casebook.operation(id_)
    if not operation or operation.outcome:
        return False
    if run.colleagues.answers(operation.controller):
        return True
    told = await site.journal.ask(Inquire(id_), _ASK_S, nodes=list(site.config.places[site.peer_name].scribes))
    return any(progress and not progress.outcome for progress in told.values())
