"""The scribe's part in an armed failover: between the promises and the opening, it holds the loss against the consent.

It also keeps the arming, which is part of the journal's state.
"""

import asyncio
from collections.abc import Mapping
from functools import partial

from siteswitch.protocol import operations
from siteswitch.protocol.arming import HOOKS_S, Arming, obstacle
from siteswitch.protocol.election import Promises, Refusal
from siteswitch.protocol.journal import State
from siteswitch.protocol.messages.controllers import Watch
from siteswitch.protocol.messages.keepers import Tip
from siteswitch.protocol.messages.recovery import Forecast, Share, Tally
from siteswitch.protocol.messages.scribes import SetArming
from siteswitch.protocol.operations import Operation
from siteswitch.protocol.versions import Version
from siteswitch.recovery.worker import Workers
from siteswitch.runtime import clock
from siteswitch.runtime.faults import FAULTS, in_plain_words
from siteswitch.runtime.retry import persist
from siteswitch.runtime.tasks import together
from siteswitch.scribe.move import Move
from siteswitch.scribe.term import Term
from siteswitch.site import Site

_COUNTING_S, _RETRYING_S, _POLL_S = 30.0, 5.0, 0.05
_SILENT_S, _TAKING_OVER_S = 3.0, 15.0
_CALLED_OFF = "another order, or the loss of its controller, called it off"


def set_arming(term: Term, call: SetArming) -> Version:
    """An order that arrives late must not undo a later one, so each names the arming that it replaces."""
    now, new = term.state.arming, call.arming
    if now.operation == new.operation:  # A copy of the same call, or the end of this arming. Neither arms it again.
        return term.amend(arming=new if now.is_armed else now)
    if now.operation != call.replaces or (new.is_armed and obstacle(term.state, new.to)):
        return 0
    return term.amend(arming=new)


async def await_consent(site: Site, arming: Arming, move: Move, opening: State, end: Tip, promises: Promises) -> None:
    """Raises `Refusal` unless the epoch may open on that `end`."""
    assert opening.failover
    assert end.state
    if why := obstacle(end.state, site.name) or opening.failover.doubt:
        raise Refusal(why)
    move.step(operations.COUNT)
    holders = tuple(keeper for keeper, (_, tip) in promises.items() if tip.last == end.last)
    tallies = await _unless_called_off(move, site.tasks.spawn(_count(site, Forecast(opening, end.last, holders))))
    if doubt := next((tally.doubt for tally in tallies if tally.doubt), ""):
        raise Refusal(doubt)
    if (lost := sum(tally.total for tally in tallies)) > arming.lose_at_most:
        writes = f"{lost:,} write{'' if lost == 1 else 's'}"
        raise Refusal(f"it would lose {writes} that may have been acknowledged, and may lose {arming.lose_at_most:,}")
    move.step(operations.CONSENTED)


async def await_before_hooks(site: Site, state: State, move: Move | None = None) -> None:
    """The gate of each term that opens or inherits an armed failover, which cannot go back.

    The failover's record says whether the hooks are owed. No hook outlives its controller, so none that is silent is
    waited for.
    """
    if move and (await move.await_hooks() or move.overtaken):
        return
    if not (state.failover and state.arming.ended == "fired" and state.failover.operation == state.arming.failover):
        return

    def are_paid(told: Mapping[str, Operation | None]) -> bool:
        return any(record and not record.owes_before for record in told.values())

    call, controllers = Watch(state.failover.operation, 0, 0), list(site.config.places[site.name].controllers)
    deadline = clock.now() + HOOKS_S + _TAKING_OVER_S
    while clock.now() < deadline:
        told = await site.journal.ask(call, _SILENT_S, are_paid, controllers)
        if are_paid(told) or not any(told.values()):
            return
        await asyncio.sleep(_POLL_S)


async def _count(site: Site, task: Forecast) -> list[Tally]:
    workers, cells = Workers(site), len(site.stores.cells)
    counts = (partial(workers.do, Share(cell, cells), task, lambda _: None) for cell in range(cells))
    try:
        async with asyncio.timeout(_COUNTING_S):
            return await together(persist(count, _RETRYING_S) for count in counts)
    except FAULTS as error:
        return [Tally(doubt=f"the loss could not be counted: {in_plain_words(error)}")]


async def _unless_called_off(move: Move, counting: asyncio.Task[list[Tally]]) -> list[Tally]:
    """An operator's own failover waits for this scribe."""
    try:
        while not (counting.done() or move.cancelled):
            await asyncio.wait([counting], timeout=_POLL_S)
        if move.cancelled:
            raise Refusal(_CALLED_OFF)
        return counting.result()
    finally:
        counting.cancel()
