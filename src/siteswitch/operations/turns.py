"""Orders that find an earlier one at work."""

import asyncio
import contextlib

from msgspec import json

from siteswitch.operations.reconcile import what_remains
from siteswitch.operations.repair import count_open
from siteswitch.operations.run import Ended, Run, notable
from siteswitch.protocol import operations
from siteswitch.protocol.messages.moves import Inquire
from siteswitch.runtime import clock
from siteswitch.runtime.faults import FAULTS

_ASK_S = 1.5


async def wait_for_moves_away(run: Run, order: operations.Switch) -> bool:
    """A switch comes after each switch to the other site that it finds, and that has yet to move the writes. Otherwise
    that older order would undo it. Returns whether there was any."""
    site, mine, deadline = run.site, run.operation, clock.now() + order.drain_timeout_s
    with contextlib.suppress(*FAULTS):
        async with asyncio.timeout(_ASK_S):
            await run.colleagues.pull()
    writes = site.journal.state.writer == site.name
    due = (op for op in await notable(site) if not op.outcome and (writes or not op.begun))
    away = [op.id for op in due if isinstance(op.order, operations.Switch) and op.order.to != site.name]
    mine.comes_after, waited = json.encode(away).decode() if away else None, False
    for id_ in away:
        while (other := await _running(run, id_)) and not _gives_way(other, mine):
            if order.dry_run or clock.now() > deadline:
                why = f"Switch {id_} is moving the writes to {site.peer_name}."
                raise Ended("refused", why, "Let it end, or `abort` it, then run the same command again.")
            run.step(operations.TURN)
            waited = True
            await asyncio.sleep(0.1)
    return waited


def _gives_way(other: operations.Operation, mine: operations.Operation) -> bool:
    """Two that were given at once may each have found the other. Only then do the machines' clocks decide."""
    return mine.rank < other.rank and mine.id in json.decode(other.comes_after or "[]")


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
            if record and record.outcome == "done" and whole and not await count_open(site.stores.casebook):
                mine.counts = record.counts
                remains = what_remains(await site.stores.casebook.conflicts())
                return Ended("done", f"Rejoin {first.id} was running, and has ended. {remains}")
    return None


async def _running(run: Run, id_: str) -> operations.Operation | None:
    """A record stays unfinished for as long as its site is away, so someone there must still be at work on it."""
    site = run.site
    operation = await site.stores.casebook.operation(id_)
    if not operation or operation.outcome:
        return None
    if run.colleagues.answers(operation.controller):
        return operation
    told = await site.journal.ask(Inquire(id_), _ASK_S, nodes=list(site.config.places[site.peer_name].scribes))
    return operation if any(progress and not progress.outcome for progress in told.values()) else None
