"""A second operator, who brings in a new site and a new witness, and trades seats to and fro, while a storm goes on."""

import asyncio

from siteswitch.protocol import operations, quorum
from siteswitch.protocol.journal import State
from siteswitch_lab.simulation.clients import Clients
from siteswitch_lab.simulation.faults import Faults
from siteswitch_lab.simulation.layout import NEW_SITE, NEW_WITNESS
from siteswitch_lab.simulation.operator import Operator
from siteswitch_lab.simulation.recovery import Stuck, recover
from siteswitch_lab.simulation.world import World

_PATIENCE_SECONDS = 20
_FILL_SECONDS = 60
_LOOK_SECONDS = 0.03


def next_order(world: World, operator: Operator, *, retiring: bool) -> operations.AnyPlace | None:
    """The one that moves things on. With `retiring`, a guest that has had a seat gets no way back."""
    if not (state := world.state()):
        return None
    seats = state.seats
    if guest := seats.guest:
        if guest.site.standing == "fenced" or (retiring and guest.name not in (NEW_SITE, NEW_WITNESS)):
            return operations.PlaceRemove(guest.name)
        return operations.PlaceReplace(operator.standby if guest.is_site else seats.witness, guest.name)
    known = *seats.sites, seats.witness, *seats.retired
    waiting = [name for name in (NEW_SITE, NEW_WITNESS) if name in world.config.places and name not in known]
    return operations.PlaceAdd(world.dice(f"newcomer {len(waiting)}").choice(waiting), mbit=1) if waiting else None


async def trade_seats(world: World, faults: Faults, operator: Operator) -> None:
    dice = world.dice("newcomers")
    await asyncio.sleep(3 * dice.random())
    while not world.state():  # No first epoch opens while the file lists spares.
        await asyncio.sleep(1)
    world.list_newcomers()
    striking = asyncio.create_task(_strike_at_changes(world, faults))
    try:
        while True:
            await asyncio.sleep(2 * dice.random())
            if order := next_order(world, operator, retiring=dice.random() < 0.4):
                await operator.order(order, _PATIENCE_SECONDS)
    finally:
        striking.cancel()


async def _strike_at_changes(world: World, faults: Faults) -> None:
    """A change takes a few round trips, which faults that come at random would seldom meet."""
    dice, seen = world.dice("strikes at seats"), 0

    async def lose(place: str, *, stopped: bool) -> None:
        with faults.stopped(place) if stopped else faults.isolated(place):
            await asyncio.sleep(dice.choice([1, 5, 15]) * dice.random())

    while True:
        await asyncio.sleep(_LOOK_SECONDS)
        if (state := world.state()) and state.seats.changed_at > seen:
            seen = state.seats.changed_at
            world.events.reach(
                "a seat was shared" if quorum.is_shared(state.voters) else "a seat was left to one place"
            )
            if (luck := dice.random()) < 0.15:
                faults.begin(faults.kill(state.scribe))
            elif luck < 0.5:
                faults.begin(lose(dice.choice(_present(state)), stopped=dice.random() < 0.5))


def _present(state: State) -> list[str]:
    return [*quorum.names(state.voters), *([state.seats.guest.name] if state.seats.guest else [])]


async def finish_moving(world: World, operator: Operator, clients: Clients, faults: Faults) -> None:
    """Once the faults are over and both sites are whole, the ordinary commands must complete every move."""
    deadline, operation = world.loop.now + _FILL_SECONDS, None
    while order := next_order(world, operator, retiring=True):
        if world.loop.now > deadline:
            raise Stuck(f"{order}: {operation.reason if operation else 'it does not end'}")
        if (operation := await operator.order(order)) and operation.outcome == "done":
            deadline = world.loop.now + _FILL_SECONDS
        await asyncio.sleep(1)
    await recover(world, operator, clients, faults)
