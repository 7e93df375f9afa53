"""What a failover answers, and what it reports, when it is cut off, frozen or overtaken half-way."""

import asyncio
import contextlib

from siteswitch.network.calls import Unreachable
from siteswitch.protocol.messages.keepers import Append, Read
from siteswitch.protocol.messages.moves import Seize
from siteswitch.protocol.operations import Failover, Switch
from siteswitch_lab.simulation.clients import FILES, PAGES
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script
from siteswitch_lab.simulation.servers import at_once


async def cut_off_as_the_failover_opens(world, clients, faults, operator):
    order = asyncio.create_task(operator.order(Failover("west")))
    world.events.tripwires["Promise"] = lambda: None
    while world.events.tripwires:
        await asyncio.sleep(0.001)
    await asyncio.sleep(0.06)  # The promises are on their way back.
    with faults.isolated("west"), faults.stopped("east"):
        await order


def test_a_failover_whose_opening_has_left_is_not_called_refused_and_gets_its_report():
    outcome = run_script(cut_off_as_the_failover_opens, Layout())
    assert outcome.offences == []
    assert outcome.reached["failover: unknown"] == 1


async def switch_behind_a_failover(world, clients, faults, operator):
    failover = asyncio.create_task(operator.order(Failover("west")))
    await asyncio.sleep(0.1)
    assert "none was lost" not in (await operator.order(Switch("west"))).reason
    await failover


def test_a_switch_does_not_take_the_credit_for_a_failover():
    assert run_script(switch_behind_a_failover, Layout()).offences == []


async def kill_the_scribe_once_its_losses_are_safe(world, clients, faults, operator):
    with faults.lagging("rows", 30):
        await clients.write(clients.new_put(PAGES[1]), "east")
        await asyncio.sleep(0.5)
        with faults.stopped("east"):
            await asyncio.sleep(6)  # The auditors' calls to the old site have timed out.
            world.events.tripwires["rows.strand"] = lambda: world.kill("west-scribe-0")
            order = asyncio.create_task(operator.order(Failover("west")))
            await asyncio.sleep(8)
            world.start("west-scribe-0")
            await order
            await asyncio.sleep(5)


def test_a_promotion_that_starts_again_still_reports_the_losses_of_its_first_try():
    assert run_script(kill_the_scribe_once_its_losses_are_safe, Layout()).offences == []


async def freeze_the_scribe_as_it_seals(world, clients, faults, operator):
    scribe = world.process("west-scribe-0")
    world.events.tripwires["Promise"] = lambda: world.loop.pause(scribe)
    assert (await operator.order(Failover("west"))).outcome == "unknown"
    world.loop.resume(scribe)


def test_a_failover_whose_scribe_is_frozen_is_not_called_refused():
    assert run_script(freeze_the_scribe_as_it_seals, Layout()).offences == []


async def freeze_the_controller_after_its_check(world, clients, faults, operator):
    """The spare's own check fails. The first controller wakes, and sends the order before it hears of that."""
    await asyncio.sleep(3)
    call, frozen = world.network.call, []

    async def freezing(node, message, timeout_s):
        if isinstance(message, Seize) and not frozen:
            [operation] = at_once(world.storage.sites["west"].casebook.operations(1))
            frozen.append(world.process(operation.controller))
            cuts.enter_context(faults.isolated("west"))
            world.loop.after(0, world.loop.outside, world.loop.pause, frozen[0])
            await asyncio.sleep(0.001)
        return await call(node, message, timeout_s)

    world.network.call = freezing
    with contextlib.ExitStack() as cuts:
        answer = await operator.order(Failover("west"))
    assert "Too few places answer" in answer.reason
    world.loop.resume(frozen[0])
    await asyncio.sleep(5)
    assert (world.state().writer, answer.outcome) == ("west", "unknown")


def test_a_failover_that_a_frozen_controller_may_yet_begin_is_not_called_refused():
    assert run_script(freeze_the_controller_after_its_check, Layout(controllers=2)).offences == []


async def wipe_the_only_keeper_of_an_epochs_base(world, clients, faults, operator):
    def wipe():
        world.kill("east-keeper-0")
        world.disks["east-keeper-0"] = world.new_disk()
        world.start("east-keeper-0")

    with faults.isolated("east"):
        await asyncio.sleep(1.5)
        world.kill("east-scribe-0")
        world.kill("east-keeper-0")
    # The keeper comes back deaf to `Read`, so that no peer can fetch its entries before the election builds on them.
    call = world.network.call

    async def unless_reading(node, message, timeout_s):
        if node == "east-keeper-0" and isinstance(message, Read):
            raise Unreachable(node)
        if isinstance(message, Append) and world.network.call is unless_reading:
            assert message.entries[0].previous > world.disks["west-keeper-0"].last().version
            world.network.call = call
            wipe()
        return await call(node, message, timeout_s)

    world.network.call = unless_reading
    world.start("east-keeper-0")
    await asyncio.sleep(2)
    world.start("east-scribe-0")
    await asyncio.sleep(10)


def test_an_epoch_whose_base_no_keeper_holds_is_opened_again():
    assert run_script(wipe_the_only_keeper_of_an_epochs_base, Layout()).offences == []


async def fail_over_once_the_nearest_keeper_has_collected_more(world, clients, faults, operator):
    await asyncio.sleep(5)

    def collect():
        chain = world.services["west-keeper-0"]._chain
        chain._log.collect(chain.state.failover.since + 3)
        chain._find_ends()

    world.kill("west-controller-0")
    await world.ask("west-web-0", world.network.call("west-scribe-0", Seize("lost", (), None), 2), 3)
    await asyncio.sleep(3)
    collect()
    world.start("west-controller-0")


def test_a_report_is_written_though_one_keeper_has_collected_its_start():
    assert run_script(fail_over_once_the_nearest_keeper_has_collected_more, Layout()).offences == []


async def fail_back_before_a_failover_has_opened_writes(world, clients, faults, operator):
    [rows] = world.storage.sites["west"].servers["rows"]
    world.events.tripwires["Promise"] = lambda: world.loop.pause(rows.process)
    first = asyncio.create_task(operator.order(Failover("west")))
    await asyncio.sleep(1.5)
    assert operator.writer == "west"
    await operator.order(Failover("east"))
    world.loop.resume(rows.process)
    assert (await first).outcome == "unknown"


def test_a_failover_that_was_overtaken_does_not_say_that_nothing_changed():
    assert run_script(fail_back_before_a_failover_has_opened_writes, Layout()).offences == []


async def lose_the_old_site_in_the_pause(world, clients, faults, operator):
    """A last write's row never leaves, so the switch cannot finish."""
    with contextlib.ExitStack() as disaster:
        [blobs] = world.storage.sites["east"].servers["blobs"]
        with faults.hung([blobs]):
            last = asyncio.create_task(clients.write(clients.new_put(FILES[0]), "east"))
            fenced = asyncio.Event()
            world.events.tripwires["Yield"] = lambda: world.loop.after(0, world.loop.outside, fenced.set)
            switch = asyncio.create_task(operator.order(Switch("west"), 70))
            await fenced.wait()
            disaster.enter_context(faults.lagging("rows", 30))
        assert (await last).outcome == "acknowledged"
        await asyncio.sleep(0.5)
        disaster.enter_context(faults.stopped("east"))
        failover = await operator.order(Failover("west"), 10)
        assert failover and failover.outcome == "done"
        await switch


def test_a_failover_does_not_wait_out_the_pause_of_a_switch_that_cannot_finish():
    assert run_script(lose_the_old_site_in_the_pause, Layout()).offences == []
