"""`abort` ends every switch that has not fenced, and is done only on evidence that none can go on."""

import asyncio
import contextlib
from typing import Literal

from siteswitch.operations.moves import await_scribe
from siteswitch.operations.run import Ended, Run, notable
from siteswitch.protocol import operations
from siteswitch.protocol.journal import State
from siteswitch.protocol.messages.moves import Inquire
from siteswitch.protocol.moves import Checked, way_back_of
from siteswitch.protocol.operations import Operation
from siteswitch.runtime import clock
from siteswitch.runtime.faults import FAULTS
from siteswitch.runtime.tasks import together

_ASK_S = 1.5
_CHECKING_S = 90.0
"""Longer than a switch's check takes."""

Fate = Literal["ended", "fenced", "unknown"]


async def abort(run: Run) -> Ended:
    operation = run.operation
    if operation.switches is None:  # A controller that takes it over must leave later switches alone.
        operation.switches = " ".join(await _unfinished_switches(run))
    run.step("end the drain")
    await run.save()
    ids = (operation.switches or "").split()
    fates = await together(_end(run, id_) for id_ in ids)
    ended, fenced, unknown = (
        [id_ for id_, its in zip(ids, fates, strict=True) if its == fate] for fate in ("ended", "fenced", "unknown")
    )
    happened = " ".join(
        [
            *(f"Switch {id_} has fenced or asked the writer to, and will finish or abort by itself." for id_ in fenced),
            *(f"No scribe has said that switch {id_} will stop, so it may go on." for id_ in unknown),
            *(f"Switch {id_} is being aborted, before any fence." for id_ in ended),
        ]
    )
    if unknown:
        return Ended("unknown", happened, "Ask `status`.")
    if fenced:
        return Ended("needs_attention" if ended else "refused", happened, "Ask `status`.")
    return Ended("done", happened or "No switch is draining.")


async def _unfinished_switches(run: Run) -> list[str]:
    """A switch is on record first at its target. One to the writer can move nothing until another has moved it."""
    site = run.site
    await site.journal.survey()
    try:
        async with asyncio.timeout(_ASK_S):
            await run.colleagues.pull()
    except FAULTS as error:
        if site.journal.state.writer == site.name:
            why = f"The writes have just moved, and {site.peer_name} does not say whether a switch is draining there."
            raise Ended("unknown", why, "Run the same command again.") from error
    switches = [one for one in await notable(site) if isinstance(one.order, operations.Switch) and not one.outcome]
    return sorted({switch.part_of or switch.id for switch in switches})


async def _end(run: Run, id_: str) -> Fate:
    """The scribes remember that it was ended only while they run. So until it has been checked, they are told again."""
    deadline = clock.now() + _CHECKING_S
    deadline += sum(hook.timeout_s for hook in run.site.config.hooks.values() if "before" in hook.when)
    while clock.now() < deadline:
        switch = await run.site.stores.casebook.operation(id_)
        if not switch:
            break
        if fate := await _try_to_end(run, switch):
            return fate
        await asyncio.sleep(0.1)
        with contextlib.suppress(*FAULTS):
            if run.site.journal.state.writer == run.site.name:
                await run.colleagues.pull()
    return "unknown"


def _has_moved(switch: Operation, state: State) -> bool:
    return state.operation in (switch.id, way_back_of(switch.id))


async def _try_to_end(run: Run, switch: Operation) -> Fate | None:
    site, journal, order, checked = run.site, run.site.journal, switch.order, Checked.of(switch)
    assert isinstance(order, operations.Switch)
    if switch.outcome in ("aborted", "refused"):
        return "ended"
    if _has_moved(switch, journal.state):
        return "fenced"
    if order.to not in site.config.sites:  # No scribe hands over to a site that has lost its seat.
        return "ended"
    call = Inquire(switch.id, cancel=not run.operation.order.dry_run)
    heirs, olds = (list(site.config.places[name].scribes) for name in (order.to, site.config.peer_of(order.to)))
    told = [word for word in (await journal.ask(call, _ASK_S, nodes=heirs)).values() if word]
    steps = {*(step.name for step in switch.steps), *(step for word in told for step in word.steps)}
    # It may have opened its epoch while the scribes were asked, and another move may even have followed.
    if operations.OPEN in steps or _has_moved(switch, journal.state):
        return "fenced"
    if operations.FENCE in steps and not checked.is_overtaken(journal.state):
        return "fenced"
    if not call.cancel or journal.state.writer == order.to or any(operations.DRAIN in word.steps for word in told):
        return "ended"
    # The scribe that has it may be frozen, or may yet get it. So the old site must refuse to hand over.
    words = await journal.ask(call, _ASK_S, nodes=olds)
    if not (told or words):
        return "unknown"
    if checked.epoch is None:
        return "unknown" if switch.outcome else None
    state = await await_scribe(site, _ASK_S)
    if state and _has_moved(switch, state):
        return "fenced"
    if state and checked.is_barred(state, words):
        return "ended"
    return None if told else "unknown"
