"""A switch whose new site takes no writes goes back by an ordinary planned switch, within the promised minute.

Taking the epoch back in any other way could lose a write that the new site had acknowledged. A controller of either
site can order the way back. It has one id whoever does, so it happens once.
"""

import asyncio
import contextlib

from siteswitch.operations.run import Ended, Run, amend_record
from siteswitch.protocol.messages import Call, Reply
from siteswitch.protocol.messages.controllers import Start, Watch
from siteswitch.protocol.messages.moves import Inquire
from siteswitch.protocol.moves import way_back_of, way_back_s
from siteswitch.protocol.operations import RETURN, Operation, Switch
from siteswitch.runtime.faults import FAULTS
from siteswitch.runtime.retry import persist

_ASK_S = 1.5
_RETURNS = 5
"""A site whose controller has just returned may not be ready at the first try."""
_RESTART_S = 15.0
"""For a controller of the old site to come back. Only one can tell whether the application still runs there."""


async def go_back(run: Run, used_s: float, *, start: bool) -> Ended:
    """Follows the way back to its end, having ordered it if `start`. Writes have been down for `used_s`."""
    site, operation, old = run.site, run.operation, _old_site(run)
    id_, failure, half_s = way_back_of(operation.id), operation.trial_failure or "", way_back_s(used_s) / 2
    why = f"The way back from switch {operation.id}."
    order = Switch(old, half_s, half_s, accept_untried=True, why=why) if start else None
    run.step(RETURN)
    with contextlib.suppress(*FAULTS):
        await asyncio.wait_for(run.save(), 1)
    try:
        reason = await persist(lambda: _through_a_controller(run, id_, order), _RESTART_S)
    except FAULTS:
        reason = await _await_its_scribe(run, id_)
        operation.returns_left = _RETURNS if start and not reason else None
    with contextlib.suppress(*FAULTS):
        await site.journal.survey()
    if site.journal.state.operation == id_:
        happened = f"The switch was aborted: {failure} So writes have been switched back, and none was lost."
        return Ended("aborted", happened, "Mend that, then run the same command again.")
    if site.journal.state.operation != operation.id:
        return overtaken(failure)
    if operation.returns_left:
        return stuck(run, f"{failure} No controller at {old} answers. It switches back by itself when one does.")
    return stuck(run, f"{failure} Switching back failed{f': {reason}' if reason else '.'}")


async def order_late(run: Run) -> None:
    """For a switch that has ended with its writes failing. Its hooks have run, so this is a switch with its own."""
    operation, left = run.operation, run.operation.returns_left or 0
    id_, why = f"{way_back_of(operation.id)}-{_RETURNS - left + 1}", f"The way back from switch {operation.id}."
    order = Switch(_old_site(run), expect_epoch=run.site.journal.state.epoch, accept_untried=True, why=why)
    back: Operation | None = await run.colleagues.call_peer(Start(id_, order, operation.who), 7.0)
    while back and back.outcome is None:
        back = await run.colleagues.call_peer(Watch(id_, back.revision, 1.0), 3.0)
    await note_returns(run, left - 1)


async def note_returns(run: Run, left: int) -> None:
    def note(record: Operation) -> None:
        record.returns_left = left or None

    await amend_record(run.site, run.operation.id, note)


def overtaken(failure: str) -> Ended:
    return Ended("unknown", f"{failure} A later move has overtaken the switch.", "See `history`.")


def stuck(run: Run, happened: str) -> Ended:
    return Ended("needs_attention", happened, f"Mend that now, or run `failover --to {_old_site(run)}`.")


def _old_site(run: Run) -> str:
    order = run.operation.order
    assert isinstance(order, Switch)
    return run.site.config.peer_of(order.to)


async def _through_a_controller(run: Run, id_: str, order: Switch | None) -> str | None:
    """What it said of its end. None if the old site has no such operation."""

    async def ask(call: Call[Reply], timeout_s: float) -> Reply:
        if _old_site(run) == run.site.name:
            return await run.site.network.call(run.operation.controller, call, timeout_s)
        return await run.colleagues.call_peer(call, timeout_s)

    if order:
        await ask(Start(id_, order, run.operation.who, part_of=run.operation.id), 7.0)
    back = await ask(Watch(id_, 0, 0), 3.0)
    while back and back.outcome is None:
        back = await ask(Watch(id_, back.revision, 1.0), 3.0)
    return back.reason if back else None


async def _await_its_scribe(run: Run, id_: str) -> str | None:
    """One that has been given the way back finishes it with no controller."""
    scribes = list(run.site.config.places[_old_site(run)].scribes)
    while True:
        told = [word for word in (await run.site.journal.ask(Inquire(id_), _ASK_S, nodes=scribes)).values() if word]
        if all(word.outcome for word in told):
            return next((f"{word.reason}." for word in told if word.reason), None)
        await asyncio.sleep(0.1)
