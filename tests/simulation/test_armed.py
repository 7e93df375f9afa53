"""An armed failover fires once, on the evidence of two places, and opens only within the operator's consent."""

import asyncio
import contextlib
from dataclasses import replace
from functools import partial
from unittest import mock

import msgspec
import pytest
from steps import FILE, PAGE, until, write
from test_pause_hooks import install

from siteswitch.controller import trigger
from siteswitch.journal.keeper import Keeper
from siteswitch.operations import armed_failover
from siteswitch.operations.status.survey import Survey
from siteswitch.protocol.election import Candidate
from siteswitch.protocol.messages.keepers import Promise
from siteswitch.protocol.messages.scribes import SetArming
from siteswitch.protocol.operations import CONSENTED, HOOKS, Arm, Disarm, Failover, Operation, Rejoin, Switch
from siteswitch.recovery import forecast
from siteswitch.scribe.move import Move
from siteswitch.scribe.term import Term
from siteswitch_lab.simulation.armed import Sentry
from siteswitch_lab.simulation.clients import FILES, PAGES
from siteswitch_lab.simulation.layout import ALL, MIXED, Layout
from siteswitch_lab.simulation.run import run_armed, run_script

CARRIED = Layout(carry_bytes=ALL)
FIRER, SCRIBE = "west-controller-0", "west-scribe-0"


class Scene:
    def __init__(self, world, clients, faults, operator):
        self.world, self.clients, self.faults, self.operator = world, clients, faults, operator
        self.sentry = Sentry(world, clients, faults, operator)

    async def arm(self, to="west", **terms):
        armed = await self.operator.order(Arm(to, **terms))
        assert armed.outcome == "done", armed.reason
        return armed

    async def fired(self):
        await until(lambda: self.sentry.fired)
        [failover] = await asyncio.gather(*self.sentry.fired.values())
        return failover

    async def status(self, controller=FIRER):
        return await self.world.ask(controller, self.world.services[controller].status(), 5)

    async def expect_disarmed(self, cause, *controllers):
        for controller in controllers or ("east-controller-0", FIRER):
            status = await self.status(controller)
            assert (status.armed, status.disarmed and status.disarmed.cause) == (None, cause)

    async def expect_east_to_resume(self, cause="declined"):
        """With no order. And a second loss of east fires nothing."""
        await asyncio.sleep(6)
        await write(self.clients)
        await self.expect_disarmed(cause)
        fired = set(self.sentry.fired)
        with self.faults.isolated("east"):
            await asyncio.sleep(6)
        assert (self.world.state().writer, set(self.sentry.fired)) == ("east", fired)

    async def expect_still_armed(self):
        await asyncio.sleep(6)
        await write(self.clients)
        assert not self.sentry.fired
        assert (await self.status()).armed.to == "west"

    def at(self, call, action):
        self.world.events.tripwires[call] = action

    @contextlib.contextmanager
    def frozen(self, *names):
        processes = list(map(self.world.process, names))
        for process in processes:
            self.world.loop.pause(process)
        yield
        for process in processes:
            self.world.loop.resume(process)

    @contextlib.contextmanager
    def dead(self, name):
        self.world.kill(name, silently=True)
        yield
        self.world.start(name)

    @contextlib.asynccontextmanager
    async def stranding(self, puts, store="rows"):
        """East is cut off, and west lacks so many of its acknowledged puts."""
        with self.faults.lagging(store, 600):
            for key in FILES[:puts]:
                await write(self.clients, key)
            with self.faults.isolated("east"):
                yield


async def staged(script, arguments, *cast):
    await asyncio.sleep(1.5)
    await script(scene := Scene(*cast), *arguments)
    await scene.sentry.finish()


def offences(script, *arguments, layout=CARRIED):
    return run_script(partial(staged, script, arguments), layout).offences


def play(script, *arguments, layout=CARRIED):
    assert not offences(script, *arguments, layout=layout)


FIRING = {
    "east loses power": lambda scene: scene.faults.stopped("east"),
    "east is cut off": lambda scene: scene.faults.isolated("east"),
    "east sends and hears nothing": lambda scene: scene.faults.cut([("west", "east"), ("witness", "east")]),
    "east hears and sends nothing": lambda scene: scene.faults.cut([("east", "west"), ("east", "witness")]),
}
HARMLESS = {
    "the sites are cut apart": lambda scene: scene.faults.cut([("east", "west"), ("west", "east")]),
    "west is cut off": lambda scene: scene.faults.isolated("west"),
    "the witness loses power": lambda scene: scene.faults.stopped("witness"),
    "east's scribe is killed": lambda scene: scene.dead("east-scribe-0"),
    "east's scribe freezes": lambda scene: scene.frozen("east-scribe-0"),
    "east's database hangs": lambda scene: scene.faults.hung(scene.world.storage.sites["east"].servers["rows"]),
}


async def fire(scene, fault):
    world, clients = scene.world, scene.clients
    await scene.arm()
    await write(clients)
    load = asyncio.create_task(clients.run())
    await asyncio.sleep(2)
    with FIRING[fault](scene):
        began = world.loop.now
        await until(lambda: world.state().writer == "west")
        assert world.loop.now - began > 2.8
        await asyncio.sleep(0.2)  # Until its guards have heard, west sends writes on to east.
        await asyncio.gather(write(clients, PAGES[-1], "west"), write(clients, FILES[-1], "west"))
        assert world.loop.now - began < 5
        await write(clients, FILES[-1], "west", deleted=True)
        # Readers that the witness still hears are granted leases until the opening, and a delete outlasts those.
        assert world.loop.now - began < (8 if fault == "east sends and hears nothing" else 5)
        failover = await scene.fired()
        assert (failover.outcome, failover.complete, failover.who) == ("done", True, "operator")
        await scene.expect_disarmed("fired", FIRER)
    load.cancel()
    assert (await scene.operator.order(Rejoin("east"))).outcome == "done"
    with scene.faults.isolated("west"):
        await asyncio.sleep(6)
    assert (world.state().writer, len(scene.sentry.fired)) == ("west", 1)


@pytest.mark.parametrize("fault", FIRING)
def test_it_fires_once_when_the_writer_is_lost(fault):
    play(fire, fault, layout=replace(CARRIED, scribes=2, controllers=2, shards=2))


def test_it_fires_with_three_keepers_at_each_site():
    play(fire, "east loses power", layout=replace(CARRIED, keepers=3))


async def stay_quiet(scene, fault):
    await scene.arm()
    await asyncio.sleep(4)
    with HARMLESS[fault](scene):
        await asyncio.sleep(10)
    await scene.expect_still_armed()


@pytest.mark.parametrize("fault", HARMLESS)
def test_it_stays_armed_through_a_fault_that_the_writer_outlives(fault):
    play(stay_quiet, fault, layout=replace(CARRIED, scribes=2))


async def stay_off(scene):
    await scene.expect_disarmed(None)
    with scene.faults.stopped("east"):
        await asyncio.sleep(10)
        assert scene.world.state().writer == "east"


def test_it_is_off_until_it_is_armed():
    play(stay_off)


async def idle(scene):
    await scene.arm()
    await asyncio.sleep(600)
    await scene.expect_still_armed()


@pytest.mark.long
def test_ten_idle_minutes_fire_nothing():
    play(idle)


async def start_cold(scene, how):
    """East is the last to come back."""
    await scene.arm()
    await asyncio.sleep(4)
    with scene.faults.stopped("east"):
        others = scene.world.named("west") + scene.world.named("witness")
        with scene.faults.stopped("west", "witness") if how == "stopped" else scene.frozen(*others):
            await asyncio.sleep(5)
        await asyncio.sleep(15)
        why = "have restarted since" if how == "stopped" else "has stood still since"
        assert why in (await scene.status()).armed.obstacle
    await scene.expect_still_armed()


@pytest.mark.parametrize("how", ["stopped", "frozen"])
def test_a_cold_start_fires_nothing(how):
    play(start_cold, how)


async def freeze_the_witness(scene):
    await scene.arm(after_s=10)
    await asyncio.sleep(4)
    with scene.faults.stopped("east"):
        await asyncio.sleep(2)
        with scene.frozen("witness-keeper-0"):
            await asyncio.sleep(3)
        await asyncio.sleep(9)
        assert (scene.sentry.fired, (await scene.status()).armed.obstacle) == ({}, "")
        assert (await scene.fired()).outcome == "done"


def test_a_keeper_that_was_frozen_counts_from_its_waking():
    play(freeze_the_witness)


async def fire_beside_a_stale_record(scene):
    await scene.arm()
    await asyncio.sleep(3)
    casebook, stale = (
        scene.world.storage.sites["west"].casebook,
        Operation("stale", Failover("east"), "", 0, revision=1),
    )
    with scene.faults.stopped("east"):
        await casebook.save(stale)
        assert (await scene.fired()).outcome == "done"
        await casebook.save(msgspec.structs.replace(stale, outcome="refused", revision=10**9))


def test_an_unfinished_failover_of_the_lost_site_does_not_keep_it_from_firing():
    play(fire_beside_a_stale_record)


async def flap(scene):
    await scene.arm()
    load = asyncio.create_task(scene.clients.run())
    for down_s, up_s in [(0.5, 0.5), (2, 1), (1, 0.3), (2, 1)] * 3:
        with scene.faults.isolated("east"):
            await asyncio.sleep(down_s)
        await asyncio.sleep(up_s)
    load.cancel()
    await scene.expect_still_armed()


def test_flapping_links_fire_nothing():
    play(flap)


async def heal_the_standby_first(scene):
    await scene.arm()
    await asyncio.sleep(4)
    with scene.faults.isolated("east"):
        with scene.faults.isolated("west"):
            await asyncio.sleep(10)
        await asyncio.sleep(2)
    await scene.expect_still_armed()


def test_the_writer_gets_its_time_when_every_link_was_cut():
    play(heal_the_standby_first)


async def pause_long(scene):
    """The rows stop just as the switch fences, so that it pauses for longer than the arming allows."""
    await scene.arm(lose_at_most=1_000)
    load = asyncio.create_task(scene.clients.run())
    await asyncio.sleep(4)

    async def hang():
        with scene.faults.hung(scene.world.storage.sites["west"].servers["rows"]):
            await asyncio.sleep(5)

    scene.at("Yield", lambda: scene.faults.begin(hang()))
    switch = await scene.operator.order(Switch("west"))
    load.cancel()
    assert (switch.outcome, scene.sentry.fired) == ("done", {})
    assert switch.write_pause_seconds > 4
    assert "It has disarmed the armed failover." in switch.reason
    await scene.expect_disarmed("moved")


def test_a_slow_switch_does_not_fire_it_and_disarms_it():
    play(pause_long, layout=Layout())


async def lose(scene, consent, store):
    log = install(scene.world, stop=("before", 1, True, 0), tell=("after", 0, True, 0))
    await scene.arm(lose_at_most=consent)
    await asyncio.sleep(3)
    async with scene.stranding(3, store):
        failover = await scene.fired()
        scene.world.config.hooks.clear()
        if failover.outcome == "done":
            assert log == [("stop", "east"), ("tell", "west")]
            assert sum(failover.counts.values()) == 3
            return
        assert (failover.outcome, log, consent) == ("refused", [], 2)
        assert "it would lose 3 writes" in failover.reason
        await scene.expect_disarmed("declined", FIRER)
    await scene.expect_east_to_resume()


@pytest.mark.parametrize("store", ["rows", "blobs"])
@pytest.mark.parametrize("consent", [2, 3])
def test_it_opens_and_runs_its_hooks_only_within_the_consent(consent, store):
    play(lose, consent, store, layout=Layout())


async def lose_nothing(scene):
    """Of two bare puts that west lacks, a carried put has replaced one, and a delete the other."""
    await scene.arm()
    await asyncio.sleep(3)
    with scene.faults.lagging("rows", 600), scene.faults.lagging("blobs", 600), scene.faults.lagging("content", 600):
        for key in (FILE, PAGE):
            await write(scene.clients, key, padding=2 * MIXED)
        await write(scene.clients, FILE, deleted=True)
        await write(scene.clients, PAGE)
        with scene.faults.stopped("east"):
            assert (await scene.fired()).outcome == "done"


def test_carried_and_replaced_writes_are_no_loss():
    play(lose_nothing, layout=Layout(carry_bytes=MIXED))


async def commit_unheard(scene):
    """The put's row reaches west and its body does not. East's guard outlives its scribe, and reads west's epoch."""
    await scene.arm()
    await asyncio.sleep(3)
    with scene.faults.lagging("blobs", 600), contextlib.ExitStack() as later:
        scene.at("rows.commit", lambda: later.enter_context(scene.frozen("east-scribe-0")))
        put = await scene.clients.write(scene.clients.new_put(FILE), "east")
        failover = await scene.fired()
    assert (failover.outcome, failover.counts.get("dangling"), put.outcome) == ("done", 1, "unknown")


def test_the_old_site_acknowledges_no_put_that_the_count_left_out():
    play(commit_unheard, layout=Layout(scribes=1))


async def keep_the_key_available(scene):
    await write(scene.clients)
    await scene.arm()
    await asyncio.sleep(3)
    with scene.faults.lagging("blobs", 600), contextlib.ExitStack() as later:
        scene.at("rows.commit", lambda: later.enter_context(scene.frozen("east-scribe-0")))
        await scene.clients.write(scene.clients.new_put(FILE), "east")
        failover = await scene.fired()
    assert failover.counts == {}


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/deposed-guard-acknowledges-past-the-consent.md"
)
def test_a_put_that_was_never_acknowledged_leaves_its_key_available():
    play(keep_the_key_available, layout=Layout(scribes=1))


async def forward(scene, erased):
    """The put's row is in a parcel, and its body only in west's store."""
    await scene.arm()
    await asyncio.sleep(3)
    with scene.faults.lagging("rows", 600):
        version = await write(scene.clients, FILE, padding=2 * MIXED)
        blobs = scene.world.storage.sites["west"].bodies["blobs"]
        assert (FILE, version) in blobs.objects
        with scene.faults.isolated("east"):
            if erased:
                scene.faults.loses_data = True
                blobs.lose([(FILE, version)])
            failover = await scene.fired()
    assert (failover.outcome, "would lose 1 write" in failover.reason) == ("refused" if erased else "done", erased)


@pytest.mark.parametrize("erased", [False, True])
def test_a_forwarded_put_is_no_loss_only_if_its_body_is_at_the_standby(erased):
    play(forward, erased, layout=Layout(carry_bytes=MIXED))


async def lack_a_store(scene, store):
    await scene.arm(lose_at_most=1_000)
    await asyncio.sleep(3)
    with scene.faults.isolated("east"), contextlib.ExitStack() as later:
        servers = scene.world.storage.sites["west"].servers[store]
        scene.at("Seize", lambda: later.enter_context(scene.faults.hung(servers)))
        assert (await scene.fired()).outcome == "refused"
    await scene.expect_east_to_resume()


@pytest.mark.parametrize("store", ["rows", "blobs"])
def test_it_declines_if_a_store_cannot_say_what_it_lacks(store):
    play(lack_a_store, store)


async def be_unready(scene):
    await scene.arm(lose_at_most=1_000)
    with scene.faults.hung(scene.world.storage.sites["west"].servers["content"]):
        await asyncio.sleep(8)
        assert "west is not ready" in (await scene.operator.order(Arm("west"))).reason
        with scene.faults.isolated("east"):
            assert "west is not ready" in (await scene.fired()).reason
    await scene.expect_east_to_resume()


def test_it_needs_a_ready_standby():
    play(be_unready)


async def leave_tables(scene):
    tables = ["public.sessions"]
    Survey.unprotected_tables = lambda _: tables
    assert "--accept-unprotected" in (await scene.operator.order(Arm("west"))).reason
    await scene.arm(accept_unprotected=True)
    assert (await scene.status()).armed.leaves_behind == ("public.sessions",)
    tables.append("public.orders")
    with scene.faults.isolated("east"):
        assert "all that was written to public.orders." in (await scene.fired()).reason
    await scene.expect_east_to_resume()


def test_it_leaves_no_table_behind_without_consent():
    play(leave_tables)


async def refuse(scene, to, why):
    armed = await scene.operator.order(Arm(to))
    assert (armed.outcome, why in armed.reason) == ("refused", True), armed.reason
    await scene.expect_disarmed(None)


def test_it_needs_a_witness_and_a_standby():
    play(refuse, "west", "needs a witness", layout=Layout(witness=False))
    play(refuse, "east", "east is the writer")


async def return_in_time(scene):
    """The firer freezes with the evidence in its hand, and wakes when east writes again."""
    await scene.arm(lose_at_most=1_000)
    await asyncio.sleep(3)
    with contextlib.ExitStack() as freeze:
        with scene.faults.isolated("east"):
            scene.at("Inquire", lambda: freeze.enter_context(scene.frozen(FIRER, "east-controller-0")))
            await until(lambda: scene.sentry.fired)
            await asyncio.sleep(0.1)
        await asyncio.sleep(3)
        await write(scene.clients)
        await asyncio.sleep(0.3)
        trigger.hears_a_writer = lambda _: False  # Or it would record the end of the arming first.
    await scene.fired()


def test_keepers_look_at_the_evidence_again_as_they_promise():
    play(return_in_time)


async def disarm(scene, when):
    await scene.arm()
    await asyncio.sleep(3)
    if when == "before":
        assert (await scene.operator.order(Disarm())).outcome == "done"
    with scene.faults.stopped("east"):
        await asyncio.sleep(2)
        assert (await scene.operator.order(Disarm())).outcome == "done"
        await scene.expect_disarmed(None, FIRER)
        await asyncio.sleep(6)
    if scene.world.state().writer == "east":
        await scene.expect_east_to_resume(None)


@pytest.mark.parametrize("when", ["before", "while the writer is away"])
def test_disarm_ends_it(when):
    play(disarm, when)


async def disarm_an_unsafe_arming(scene):
    """Only the writer's own keeper has the arming, until its links return."""
    await write(scene.clients)
    with contextlib.ExitStack() as cut:
        scene.at("SetArming", lambda: cut.enter_context(FIRING["east hears and sends nothing"](scene)))
        assert (await scene.operator.order(Arm("west", after_s=8))).outcome == "unknown"
        scene.operator._choose_controller = lambda _: FIRER
        disarmed = await scene.operator.order(Disarm())
        del scene.operator._choose_controller
    assert disarmed.outcome == "done"
    await asyncio.sleep(6)
    await scene.expect_disarmed(None)


def test_disarm_ends_an_arming_that_is_not_safe_yet():
    play(disarm_an_unsafe_arming)


async def disarm_unseen(scene):
    """The firer freezes with its checks done. East comes back, is disarmed, and is lost again."""
    await scene.arm(lose_at_most=1_000)
    await asyncio.sleep(3)
    with contextlib.ExitStack() as freeze:
        with scene.faults.isolated("east"):
            scene.at("Seize", lambda: freeze.enter_context(scene.frozen(FIRER, SCRIBE)))
            await until(lambda: scene.sentry.fired)
            await asyncio.sleep(0.3)
        await asyncio.sleep(1)
        scene.operator._choose_controller = lambda _: "east-controller-0"
        assert (await scene.operator.order(Disarm())).outcome == "done"
        del scene.operator._choose_controller
        with scene.faults.isolated("east"):
            await asyncio.sleep(4)
            scene.world.loop.resume(scene.world.process(SCRIBE))
            await asyncio.sleep(3)
    await scene.fired()


def test_it_opens_only_on_an_arming_that_is_still_in_the_sealed_journal():
    play(disarm_unseen)


async def arm_late(scene):
    await scene.arm()
    first = scene.world.state().arming
    assert (await scene.operator.order(Disarm())).outcome == "done"
    journal = scene.world.services[FIRER]._site.journal
    assert not await scene.world.ask(FIRER, journal.amend(SetArming("west", first, "")), 5)
    await scene.expect_disarmed(None)


def test_a_late_copy_of_an_arm_undoes_no_disarm():
    play(arm_late)


async def race(scene, delay_s):
    log = install(scene.world, tell=("after", 0, True, 0))
    await scene.arm()
    await asyncio.sleep(3)
    with scene.faults.stopped("east"):
        await asyncio.sleep(delay_s)
        assert (await scene.operator.order(Failover("west"))).outcome == "done"
        await write(scene.clients, site="west")
        await asyncio.sleep(5)
        assert len(scene.world.state().failovers) == 2  # The first is the journal's beginning.
        assert (await scene.status()).armed is None
    scene.world.config.hooks.clear()
    assert {writer for _, writer in log} == {"west"}


@pytest.mark.parametrize("delay_s", [1, 2.9, 3.05, 3.15, 3.25, 3.35, 3.5])
def test_an_operator_who_races_it_gets_one_failover(delay_s):
    play(race, delay_s)


async def die(scene, victim, moment):
    """The hook stops east for good."""
    log = install(scene.world, stop=("before", 2, True, 0), tell=("after", 0, True, 0))
    await scene.arm()
    await asyncio.sleep(3)
    with contextlib.ExitStack() as hooked:
        with scene.faults.isolated("east"):
            if moment == "in the hooks":
                await until(lambda: log)
                scene.world.kill(victim)
            else:
                scene.at(moment, partial(scene.world.kill, victim))
            await asyncio.sleep(6)
        if log:
            hooked.enter_context(scene.faults.stopped("east"))
        await asyncio.sleep(4)
        # A scribe needs no controller once it has the order.
        opens = moment == "in the hooks" or (victim == FIRER and moment != "Inquire")
        await write(scene.clients, site="west" if opens else "east")  # While it is still dead.
        scene.world.start(victim)
        failover = await scene.fired()
    scene.world.config.hooks.clear()
    if opens:
        assert (failover.outcome, log[-2:]) == ("done", [("stop", "east"), ("tell", "west")])
    else:
        assert failover.outcome == ("refused" if (victim, moment) == (SCRIBE, "Inquire") else "needs_attention")
        assert log == []
        await scene.expect_east_to_resume()


@pytest.mark.parametrize("moment", ["Inquire", "Promise", "Work", "in the hooks"])
@pytest.mark.parametrize("victim", [FIRER, SCRIBE])
def test_one_site_writes_if_whatever_fires_it_dies(victim, moment):
    play(die, victim, moment, layout=replace(CARRIED, scribes=2 if moment == "in the hooks" else 1))


async def wake_late(scene, moment):
    """The firer freezes, and wakes when another has finished its failover and east writes again."""
    log = install(scene.world, stop=("before", 1, True, 0))
    scene.world.kill("west-controller-1")  # So that the first fires it.
    await scene.arm()
    await asyncio.sleep(3)
    with contextlib.ExitStack() as freeze:
        with scene.faults.isolated("east"):
            if moment == "Promise":
                scene.at(moment, lambda: freeze.enter_context(scene.frozen(FIRER)))
            await until(lambda: scene.world.state().writer == "west")
            if moment != "Promise":
                freeze.enter_context(scene.frozen(FIRER))
            scene.world.start("west-controller-1")
            await asyncio.sleep(30)
        assert log == [("stop", "east")]
        for at, order in (("west", Rejoin("east")), ("east", Switch("east"))):
            scene.operator._choose_controller = lambda _, at=at: f"{at}-controller-1"
            assert (await scene.operator.order(order)).outcome == "done"
        del scene.operator._choose_controller
        log.clear()
    await asyncio.sleep(10)
    scene.world.config.hooks.clear()
    assert log == []


@pytest.mark.parametrize("moment", ["Promise", "as it opens"])
def test_a_firer_that_wakes_late_runs_no_hook_on_the_next_writer(moment):
    play(wake_late, moment, layout=replace(CARRIED, controllers=2))


async def heal_in_the_hooks(scene, stops_east):
    log = install(scene.world, stop=("before", 8, True, 0), tell=("after", 0, True, 0))
    await write(scene.clients)
    await scene.arm()
    await asyncio.sleep(3)
    with scene.faults.isolated("east"):
        await until(lambda: log)
        began = scene.world.loop.now
    await asyncio.sleep(3)
    await scene.world.ask("west-web-0", scene.world.services["west-web-0"].get(*FILE), 1)
    with scene.faults.stopped("east") if stops_east else contextlib.nullcontext():
        await write(scene.clients, site="west")
        assert 7.9 < scene.world.loop.now - began < 9
        failover = await scene.fired()
    scene.world.config.hooks.clear()
    assert (failover.outcome, log) == ("done", [("stop", "east"), ("tell", "west")])


@pytest.mark.parametrize("stops_east", [True, False])
def test_the_new_site_serves_reads_while_the_hooks_run_and_then_writes(stops_east):
    play(heal_in_the_hooks, stops_east)


async def lose_the_database_as_it_opens(scene, is_hooked):
    hooks = {"stop": ("before", 1, True, 0), "tell": ("after", 0, True, 0)} if is_hooked else {}
    log, faults = install(scene.world, **hooks), scene.faults

    async def restart():
        with faults._down(faults._servers("west", "rows") + faults._servers("west", "casebook")):
            await asyncio.sleep(1)

    def at_the_gate(move, await_hooks=Move.await_hooks):
        faults.begin(restart())
        return await_hooks(move)

    await scene.arm()
    await asyncio.sleep(3)
    with faults.stopped("east"), mock.patch.object(Move, "await_hooks", at_the_gate):
        failover = await scene.fired()
    scene.world.config.hooks.clear()
    assert (failover.outcome, failover.complete) == ("done", True)
    assert log == [("stop", "east"), ("tell", "west")] * is_hooked


@pytest.mark.parametrize("is_hooked", [True, False])
def test_it_outlasts_a_restart_of_its_own_database(is_hooked):
    play(lose_the_database_as_it_opens, is_hooked)


async def die_after_opening(scene):
    log = install(scene.world, tell=("after", 0, True, 0))
    await scene.arm()
    await asyncio.sleep(3)
    with scene.faults.stopped("east"):
        await until(lambda: scene.world.state().writer == "west")
        with scene.dead(FIRER):
            await asyncio.sleep(1)
        failover = await scene.fired()
    scene.world.config.hooks.clear()
    assert (failover.outcome, failover.complete, log) == ("done", True, [("tell", "west")])


def test_one_that_has_opened_is_finished_by_the_next_controller():
    play(die_after_opening)


def cut_the_witness(scene):
    return scene.faults.cut([("west", "witness"), ("witness", "west")])


async def record_of(scene, id_):
    return await scene.world.ask(FIRER, scene.world.services[FIRER]._casebook.operation(id_), 5)


async def lose_the_witness_between_hooks(scene, cut_s, outcome, told):
    log = install(scene.world, warm=("after", 5, True, 0), dns=("after", 0, True, 1))
    await scene.arm()
    await asyncio.sleep(3)
    with scene.faults.stopped("east"):
        await until(lambda: log)
        await asyncio.sleep(2.8)
        with cut_the_witness(scene):
            await asyncio.sleep(cut_s)
        failover = await scene.fired()
        await asyncio.sleep(15)
        record = await record_of(scene, failover.id)
    scene.world.config.hooks.clear()
    assert (failover.outcome, log) == (outcome, [("warm", "west"), *(("dns", writer) for writer in told)])
    assert [result.writer for result in record.hooks] == ["west", "west"]


def test_an_after_hook_waits_until_the_writer_is_confirmed():
    play(lose_the_witness_between_hooks, 3, "done", ["west"])


def test_an_after_hook_that_was_told_of_no_writer_is_owed():
    play(lose_the_witness_between_hooks, 45, "needs_attention", [None, "west"])


async def take_effect_late(scene):
    log, cut = install(scene.world, dns=("after", 0, True, 0)), contextlib.ExitStack()

    def make_safe(*arguments, make_safe=Term.make_safe, **options):
        cut.enter_context(cut_the_witness(scene))
        return make_safe(*arguments, **options)

    with scene.faults.stopped("east"):
        await asyncio.sleep(2)
        with cut, mock.patch.object(Term, "make_safe", make_safe):
            assert (await scene.operator.order(Failover("west"), 300)).outcome != "done"
        await until(lambda: ("dns", "west") in log)
    scene.world.config.hooks.clear()
    assert log == [("dns", None), ("dns", "west")]


def test_a_failover_that_takes_effect_late_tells_its_hooks():
    play(take_effect_late)


async def lose_the_witness_before_the_hook(scene, moment):
    log = install(scene.world, stop=("before", 6, True, 0))
    await scene.arm()
    await asyncio.sleep(3)

    async def blip():
        with cut_the_witness(scene):
            await asyncio.sleep(8)

    def step(move, name, step=Move.step):
        if name == moment:
            scene.faults.begin(blip())
        step(move, name)

    with scene.faults.stopped("east"), mock.patch.object(Move, "step", step):
        await until(lambda: log)
        began = scene.world.loop.now
        await write(scene.clients, site="west")
        assert scene.world.loop.now - began > 5.9
        await scene.fired()
    scene.world.config.hooks.clear()
    assert log == [("stop", "east")]


@pytest.mark.parametrize("moment", [CONSENTED, HOOKS])
def test_the_first_write_waits_for_the_before_hook_though_the_witness_drops_out(moment):
    play(lose_the_witness_before_the_hook, moment)


async def lose_the_only_scribe_in_the_hook(scene):
    """No site writes until it is back, as whenever a writer's only scribe dies."""
    log = install(scene.world, stop=("before", 9, True, 0))
    await scene.arm()
    await asyncio.sleep(3)
    with scene.faults.stopped("east"):
        await until(lambda: log)
        began = scene.world.loop.now
        with scene.dead(SCRIBE):
            await asyncio.sleep(1)
        await asyncio.sleep(2)
        await write(scene.clients, site="west")
        assert 8.9 < scene.world.loop.now - began < 11
        assert (await scene.fired()).outcome == "done"
    scene.world.config.hooks.clear()


def test_a_restarted_scribe_waits_for_the_before_hook():
    play(lose_the_only_scribe_in_the_hook, layout=replace(CARRIED, scribes=1))


async def upgrade(scene):
    await scene.arm()
    processes = Survey.processes
    Survey.processes = lambda self: [
        msgspec.structs.replace(one, version="9.9") if one.place == "witness" else one for one in processes(self)
    ]
    await asyncio.sleep(1)
    await scene.expect_disarmed("upgrade")
    assert (await scene.operator.order(Arm("west"))).outcome == "refused"
    Survey.processes = processes


def test_an_upgrade_disarms_it():
    play(upgrade)


def without_the_count(patch):
    patch.setattr(forecast, "count_lost", lambda *_: 0)


def without_the_second_look(patch):
    handle = Keeper.handle
    patch.setattr(
        Keeper, "handle", lambda self, call: handle(self, Promise(call.epoch) if isinstance(call, Promise) else call)
    )


def without_the_note(patch):
    for module in (trigger, armed_failover):
        patch.setattr(module, "is_held_back", lambda *_: asyncio.sleep(0, False))


def without_the_sealed_arming(patch):
    patch.setattr(Candidate, "rightful_state", Candidate._state)


@pytest.mark.parametrize(
    ("weaken", "script", "arguments", "offence"),
    [
        (without_the_count, lose, (2, "rows"), "lost 3 acknowledged writes"),
        (without_the_count, lose, (2, "blobs"), "lost 3 acknowledged writes"),
        (without_the_second_look, return_in_time, (), "a write that it acknowledged"),
        (without_the_note, disarm, ("away",), "had ended its arming"),
        (without_the_sealed_arming, disarm_unseen, (), "had ended its arming"),
    ],
    ids=lambda value: getattr(value, "__name__", None),
)
def test_the_rules_notice_a_missing_safeguard(monkeypatch, weaken, script, arguments, offence):
    weaken(monkeypatch)
    assert any(offence in why for _, why in offences(script, *arguments, layout=Layout()))


@pytest.mark.parametrize("seed", range(6))
def test_a_storm_with_a_failover_armed_breaks_no_promise(seed):
    [outcome] = run_armed([seed], carry_bytes=(0, MIXED, ALL)[seed % 3])
    assert not outcome.offences
