"""Gathers what `protocol/needs.py` asks for."""

import asyncio
import contextlib

import msgspec

from siteswitch.protocol import needs
from siteswitch.protocol.arming import Arming
from siteswitch.protocol.cases import Problem
from siteswitch.protocol.messages.readiness import ALL_HEARD_S, AskWaysIn, Guards, Process
from siteswitch.protocol.needs import NEEDS, Purpose, Source
from siteswitch.protocol.operations import Operation
from siteswitch.protocol.ways_in import WaysIn
from siteswitch.runtime import clock
from siteswitch.runtime.faults import FAULTS
from siteswitch.site import Site
from siteswitch.site.introspection import ANSWER_S

_ASK_S: dict[Source, float] = {"roll call": 3.5, "last word": 0.5}
_AGAIN_S = 0.1


async def ways_in_at(site: Site, place: str, source: Source, *, of_writer: bool, patient: bool = True) -> WaysIn | None:
    """Whatever the writer has lately run counts, and at the standby only what has answered.

    A controller that has just started has not heard from everyone. If `patient`, it is waited for.
    """
    is_call = source == "roll call"
    call = AskWaysIn(answered=is_call and not of_writer, roll_call=is_call)
    controllers, deadline = list(site.config.places[place].controllers), clock.now() + ALL_HEARD_S + 1

    def whole(told: dict[str, WaysIn]) -> WaysIn | None:
        return next((ways for ways in told.values() if not (patient and ways.is_partial)), None)

    while told := await site.journal.ask(call, _ASK_S[source], lambda told: bool(whole(told)), controllers):
        if (ways := whole(told)) or clock.now() > deadline:
            return ways
        await asyncio.sleep(_AGAIN_S)
    return None


async def guards_at(site: Site, place: str, uptime_s: float = 0) -> list[Process] | None:
    """All that any of its controllers has heard from, once one has run long enough to know them all. Else None."""
    call, controllers = Guards(listed=True, uptime_s=uptime_s), list(site.config.whole.places[place].controllers)
    deadline = clock.now() + ALL_HEARD_S + 1
    while (told := await site.journal.ask(call, ANSWER_S, nodes=controllers)) and clock.now() < deadline:
        if not all(problems for problems, _ in told.values()):
            return list({guard.name: guard for _, guards in told.values() for guard in guards}.values())
        await asyncio.sleep(_AGAIN_S)
    return None


async def of_both(site: Site, purpose: Purpose) -> tuple[WaysIn | None, WaysIn | None]:
    """The ways in at this site, which is the standby, and at the writer."""
    need = NEEDS[purpose]
    return await asyncio.gather(
        ways_in_at(site, site.name, need.standby, of_writer=False, patient=need.refuses),
        ways_in_at(site, site.peer_name, need.writer, of_writer=True, patient=need.refuses),
    )


def record(arm: Operation, ways: WaysIn) -> None:
    arm.needs = msgspec.json.encode(ways, order="sorted").decode()


async def unmet_by_arming(site: Site, arming: Arming, source: Source = NEEDS["fire"].standby) -> list[Problem]:
    """It asks nothing of the writer. Only what is heard from counts, so no controller is waited for."""
    theirs = None
    with contextlib.suppress(*FAULTS):
        async with asyncio.timeout(_ASK_S["roll call"]):
            if (arm := await site.stores.casebook.operation(arming.operation)) and arm.needs:
                theirs = msgspec.json.decode(arm.needs, type=WaysIn)
    own = await ways_in_at(site, arming.to, source, of_writer=False, patient=False)
    found = list(needs.unmet("fire", arming.to, own, site.config.peer_of(arming.to), theirs))
    if own and theirs and theirs.has_guards and not own.has_guards:
        found.append(Problem(f"{arming.to} guards", "No guard answers.", "Start the application there.", "blocker"))
    return found
