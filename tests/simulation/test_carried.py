"""A put whose data rides in the journal survives its site. Each safeguard is shown to be needed, by taking it out."""

import asyncio
import contextlib
from dataclasses import replace
from functools import partial
from unittest import mock

import pytest
from steps import FILE, PAGE, until

from siteswitch.guard import Condition
from siteswitch.guard.write import admission
from siteswitch.guard.write.admission import Admission
from siteswitch.guard.write.uploads import Uploads
from siteswitch.journal.depot import Depot
from siteswitch.network.calls import Unreachable
from siteswitch.protocol import early, writing
from siteswitch.protocol.horizon import Horizon
from siteswitch.protocol.journal import LANES, Carriage
from siteswitch.protocol.messages.parcels import FetchParcels, Keep, Ship
from siteswitch.protocol.messages.scribes import Confirm, Intend, Settle
from siteswitch.protocol.operations import Failover, Reconcile, Rejoin, Resolve, Switch
from siteswitch.replication import parcels
from siteswitch.scribe import office, term
from siteswitch_lab.simulation.application import transact
from siteswitch_lab.simulation.clients import FILES, PAGES
from siteswitch_lab.simulation.layout import ALL, MIXED, Layout
from siteswitch_lab.simulation.run import run_script
from siteswitch_lab.simulation.sequences import Stage
from siteswitch_lab.simulation.stores.rows import Tables

CARRYING = Layout(carry_bytes=MIXED)
WAITING = replace(CARRYING, acknowledge_early=False)
BARE = {"padding": MIXED}


class Scene:
    def __init__(self, *cast):
        self.cast = self.world, self.clients, self.faults, self.operator = cast
        self.ending = contextlib.ExitStack()

    def put(self, key=FILE, site="east", **changes):
        return asyncio.create_task(self.clients.write(replace(self.clients.new_put(key), **changes), site))

    def resend(self, attempt, site="west"):
        return asyncio.create_task(self.clients.write(attempt.change, site, resend=True))

    def stall(self):
        for store in ("rows", "content", "blobs"):
            self.ending.enter_context(self.faults.lagging(store, 20))

    def intercept(self, kinds, handle):
        """`handle` is given the node, the message and the real call."""
        network, call = self.world.network, self.world.network.call

        async def intercepted(node, message, timeout_s):
            real = partial(call, node, message, timeout_s)
            return await (handle(node, message, real) if isinstance(message, kinds) else real())

        network.call = intercepted
        self.ending.callback(setattr, network, "call", call)

    def lose_outcomes(self, of=lambda version: True):
        async def lose(node, message, real):
            if any(of(version) for version, _ in message.fates):
                raise Unreachable
            return await real()

        self.intercept(Confirm | Settle, lose)

    def hold_next_put(self, seconds):
        """Between its parcel's being safe and its commit. Returns a list that gets its version."""
        held = []

        async def hold(node, message, real):
            if first := not held:
                held.append(message.parcels[0][0])
            reply = await real()
            await asyncio.sleep(seconds * first)
            return reply

        self.intercept(Ship, hold)
        return held

    @contextlib.asynccontextmanager
    async def failed_over(self, old="east", new="west", **options):
        with self.faults.stopped(old):
            self.ending.close()
            failover = await self.operator.order(Failover(new, **options))
            assert failover.outcome == ("done" if self.world.layout.witness else "needs_attention")
            yield

    async def shown(self, key=FILE, site="west"):
        read = await self.clients.read(key, site)
        return read.found.version if read.found else read.outcome

    async def status(self):
        return await self.world.ask("east-controller-0", self.world.services["east-controller-0"].status(), 5)

    def findings(self, site="west"):
        return sorted({(f.key, f.finding) for f in self.world.storage.sites[site].findings() if f.finding != "stale"})

    def held_by(self):
        return {name for name, disk in self.world.disks.items() if disk.shelf.parcels}


async def play(script, *cast):
    """Every lane counts as trailing, so that a large put is bare at once. test_uploads.py has those that are not."""
    await asyncio.sleep(4)
    with mock.patch.object(Uploads, "begin", return_value=None), (scene := Scene(*cast)).ending:
        return await script(scene)


def offences(script, layout=CARRYING):
    return run_script(partial(play, script), layout).offences


async def destroy_the_writer(trouble, scene):
    world, faults = scene.world, scene.faults
    if trouble == "stalled":
        scene.stall()
    elif trouble == "cut apart":
        scene.ending.enter_context(faults.cut([("east", "west"), ("west", "east")]))
    else:
        scene.stall()
        scene.ending.enter_context(faults._down(faults._servers("west")))
    file = await scene.put(FILE)
    puts = [file, await scene.put(PAGE, links=(FILE,)), await scene.put(PAGES[2], condition=Condition(exists=False))]
    assert all(put.carried for put in puts)
    async with scene.failed_over(confirm_down=() if world.layout.witness else ("east",)):
        assert [await scene.shown(put.change.key) for put in puts] == [put.version for put in puts]
        assert scene.findings() == []


@pytest.mark.parametrize(
    ("trouble", "shape"),
    [
        *((trouble, {}) for trouble in ("stalled", "cut apart", "stores down")),
        ("stores down", {"keepers": 3, "shards": 2, "relays": 1}),
        ("stores down", {"witness": False}),
        *((trouble, {"acknowledge_early": False}) for trouble in ("stalled", "cut apart", "stores down")),
    ],
)
def test_a_failover_loses_no_carried_put(trouble, shape):
    assert offences(partial(destroy_the_writer, trouble), replace(CARRYING, **shape)) == []


async def delete_in_a_stall(scene):
    scene.stall()
    await scene.put()
    await scene.put(deleted=True)
    later = await scene.put(PAGE)
    await asyncio.sleep(3)
    assert min(scene.world.state().sites["west"].marks.values()) >= later.version
    async with scene.failed_over():
        assert scene.world.storage.sites["west"].findings() == []


def test_a_delete_holds_back_no_watermark_while_the_journal_brings_the_puts():
    assert offences(delete_in_a_stall) == []


async def lose_a_large_put_over_a_small_one(scene):
    scene.world.kill("west-auditor-0")
    scene.ending.callback(scene.world.start, "west-auditor-0")
    scene.stall()
    await scene.put(PAGE)
    await scene.put(PAGE, deleted=True)
    small, large = await scene.put(), await scene.put(**BARE)
    await asyncio.sleep(0.5)
    status = await scene.status()
    assert (small.carried, large.carried, status.at_risk_keys, status.carried_share) == (True, False, 1, 0.6667)
    async with scene.failed_over():
        assert (await scene.shown(), scene.findings()) == ("unavailable", [(FILE, "lost"), (PAGE, "resurrected")])
        await scene.operator.order(Reconcile(give_up_on="east"))
        assert await scene.shown() == small.version


def test_only_a_bare_put_is_at_risk_and_its_key_falls_back_to_the_carried_one():
    assert offences(lose_a_large_put_over_a_small_one) == []


async def time_puts(trips, scene):
    first = await scene.put()
    puts = [await scene.put(condition=Condition(one_of=(first.version,))), await scene.put(**BARE), await scene.put()]
    await scene.operator.order(Switch("west"))
    puts.append(await scene.put(site="west", idempotent=True))
    assert [int((put.end - put.start) / 0.25) for put in puts] == [trips, 2, trips, trips]


@pytest.mark.parametrize(("early", "trips"), [(True, 1), (False, 2)])
def test_a_carried_put_takes_one_round_trip_if_it_may_be_early(early, trips):
    layout = replace(CARRYING, round_trip_seconds=0.25, acknowledge_early=early)
    assert offences(partial(time_puts, trips), layout) == []


async def squeeze(how, scene):
    async def trickle(node, message, real):
        await asyncio.sleep(0 if node.startswith("east") else 3)
        return await real()

    if how == "a thin link":
        scene.intercept(Keep, trickle)
    else:
        scene.world.kill("west-auditor-0")
        scene.ending.callback(scene.world.start, "west-auditor-0")
        for disk in scene.world.disks.values():
            disk.bytes_left = 1
            scene.ending.callback(setattr, disk, "bytes_left", 1 << 40)
    await scene.put()
    await asyncio.sleep(1.2)
    puts = [await scene.put() for _ in range(5)]
    assert {(put.outcome, put.carried, put.end - put.start < 0.25) for put in puts} == {("acknowledged", False, True)}
    scene.ending.close()
    await asyncio.sleep(3)
    assert (await scene.put()).carried


@pytest.mark.parametrize("how", ["a thin link", "full keepers"])
def test_puts_go_bare_while_there_is_no_room_and_are_then_carried_again(how):
    assert offences(partial(squeeze, how)) == []


async def follow_a_parcel(scene):
    crossed, world = [], scene.world

    async def note(node, message, real):
        if message.parcels and world.nodes[node][0] != world.loop.current.place:
            crossed.append((world.nodes[node][0], message.parcels[0][1]))
        return await real()

    scene.intercept(Keep, note)
    world.kill("west-auditor-0")
    await scene.put(PAGES[11])
    await asyncio.sleep(10)
    assert sorted(place for place, _ in crossed) == ["west", "witness"]
    assert not any(b"<p>" in sealed or b"p11" in sealed for _, sealed in crossed)
    assert scene.held_by() == set(world.disks)
    world.start("west-auditor-0")
    await until(lambda: not scene.held_by())


def test_a_parcel_crosses_once_for_each_place_sealed_and_stays_until_both_sites_have_its_put():
    assert offences(follow_a_parcel, Layout(keepers=3, carry_bytes=ALL)) == []


# Each of these scripts fails without one safeguard.


async def lose_the_outcome(scene):
    scene.stall()
    scene.lose_outcomes()
    put = await scene.put(idempotent=True)
    assert put.outcome == "acknowledged"
    async with scene.failed_over():
        assert await scene.shown() == put.version == (await scene.resend(put)).version


async def restore_with_the_guard_dead(scene):
    restore = Stage(*scene.cast).back_up("east")
    scene.stall()
    scene.lose_outcomes()
    put = await scene.put()
    scene.world.kill("east-web-0")
    await restore()
    scene.world.start("east-web-0")
    await asyncio.sleep(15)
    assert (put.outcome, await scene.shown(site="east"), scene.findings("east")) == ("acknowledged", put.version, [])


async def cut_the_power_before_the_commit(scene):
    held = scene.hold_next_put(1)
    put = scene.put(idempotent=True)
    await asyncio.sleep(0.5)
    with scene.faults.stopped("east"):
        await asyncio.sleep(1)
    await asyncio.sleep(10)
    assert [await scene.shown(site="east")] == held == [(await scene.resend(await put, "east")).version]
    assert scene.findings("east") == []


async def refuse_a_put(scene):
    scene.lose_outcomes()
    with scene.faults._down(scene.faults._servers("east", "blobs")):
        put = scene.put()
        await asyncio.sleep(1)
    async with scene.failed_over():
        assert (await put).outcome == "unknown"


async def copy_an_intent(scene):
    copies = []

    async def note(node, message, real):
        copies.append(real)
        return await real()

    scene.intercept(Intend, note)
    await scene.put()
    await scene.put(deleted=True)
    await copies[0]()
    await asyncio.sleep(0.5)
    async with scene.failed_over():
        assert await scene.shown() == "absent"


async def resend_while_the_first_try_is_open(scene):
    scene.stall()
    scene.lose_outcomes()
    scene.hold_next_put(2)
    first = scene.put(idempotent=True)
    await asyncio.sleep(0.2)
    second = scene.resend(scene.clients.record.attempts[-1], "east")
    await asyncio.sleep(0.5)
    async with scene.failed_over():
        third = await scene.resend(await first)
        assert (await second).version in (0, third.version)


async def commit_the_second_try(scene):
    held = scene.hold_next_put(2)
    scene.put(idempotent=True)
    await asyncio.sleep(0.2)
    assert (await scene.resend(scene.clients.record.attempts[-1], "east")).outcome == "acknowledged"
    with scene.faults.stopped("east"):
        await asyncio.sleep(1)
    await asyncio.sleep(10)
    assert held[0] not in scene.world.storage.committed


async def resend_a_lost_put(scene):
    async def refuse(node, message, real):
        return []

    scene.stall()
    scene.intercept(Keep, refuse)
    lost = await scene.put(idempotent=True)
    async with scene.failed_over():
        await asyncio.sleep(3)
    await asyncio.sleep(5)
    scene.stall()
    scene.lose_outcomes()
    scene.resend(lost)
    await asyncio.sleep(0.5)
    async with scene.failed_over("west", "east"):
        pass


async def race_a_condition(safely, deleted, scene):
    condition = Condition(one_of=((await scene.put()).version,))
    await asyncio.sleep(1)
    scene.stall()
    held = scene.hold_next_put(2)
    scene.lose_outcomes(lambda version: not safely or version in held)
    put = scene.put(idempotent=True)
    await asyncio.sleep(0.3)
    rival = scene.put(condition=condition, deleted=deleted, idempotent=True)
    await asyncio.sleep(0.5)
    async with scene.failed_over():
        told = await scene.resend(await put)
        assert told.outcome != "acknowledged" or await scene.shown() == told.version
    await asyncio.sleep(3)
    await scene.operator.order(Rejoin("east"))
    assert {told.outcome, (await scene.resend(await rival)).outcome} != {"acknowledged"}
    await asyncio.sleep(1)
    assert await scene.shown() == await scene.shown(site="east")


async def deliver_a_parcel_after_the_seal(scene):
    put = await scene.put()
    async with scene.failed_over():
        assert await scene.world.network.call("witness-keeper-0", Keep(1, [(put.version + 1, b"late")]), 1) == []


async def pin_an_open_file(scene):
    scene.stall()
    held = scene.hold_next_put(0)
    scene.lose_outcomes(held.__contains__)
    with mock.patch("siteswitch.guard.write.parcels.allows_early", return_value=False):
        scene.put(condition=Condition(exists=False))
        await asyncio.sleep(0.15)
    page = await scene.put(PAGE, links=(FILE,))
    async with scene.failed_over():
        assert (page.outcome, page.carried, await scene.shown(PAGE)) == ("acknowledged", False, "unavailable")


async def replace_a_keeper(scene):
    world = scene.world

    async def only_the_witness(node, message, real):
        return [] if node.startswith("west") else await real()

    scene.stall()
    scene.intercept(Keep, only_the_witness)
    world.kill("west-auditor-0")
    scene.ending.callback(world.start, "west-auditor-0")
    assert (await scene.put(FILES[2])).carried
    world.kill("witness-keeper-0")
    world.disks["witness-keeper-0"] = world.new_disk()
    world.start("witness-keeper-0")
    await asyncio.sleep(6)
    async with scene.failed_over():
        pass


async def use_an_expired_idempotency_key(scene):
    first = await scene.put(idempotent=True)
    await asyncio.sleep(3)
    for site in scene.world.storage.sites.values():
        site.rows[0].tables.requests.clear()
    scene.stall()
    scene.lose_outcomes()
    again = await scene.resend(first, "east")
    async with scene.failed_over():
        assert await scene.shown() == again.version > first.version


def test_a_put_whose_idempotency_key_has_expired_is_applied_as_a_new_one():
    assert {promise for promise, _ in offences(use_an_expired_idempotency_key)} == {"writes_once"}


async def wipe_the_writers_database(scene):
    [server] = scene.faults._servers("east", "rows")
    scene.faults.loses_data, scene.faults.forgetful_site = True, "east"
    scene.stall()
    scene.lose_outcomes()
    put = await scene.put()
    scene.world.kill("east-web-0")
    await scene.faults.restore(server, Tables(marks={lane: [0] for lane in LANES}))
    scene.world.start("east-web-0")
    scene.ending.close()
    await asyncio.sleep(40)
    assert await scene.shown(site="east") == put.version


def test_an_early_put_outlives_its_guard_and_its_database():
    assert offences(wipe_the_writers_database) == []


async def restart_under_an_early_put_and_transactions(scene):
    world, sent = scene.world, []

    async def keep_transacting():
        while True:
            sent.append(asyncio.create_task(transact(world, "east-web-0", [f"serial-{len(sent)}"])))
            await asyncio.sleep(0.05)

    scene.ending.callback(asyncio.create_task(keep_transacting()).cancel)
    held = scene.hold_next_put(5)
    scene.put()
    await asyncio.sleep(0.5)
    with scene.faults.stopped("east"):
        await asyncio.sleep(1)
    await asyncio.sleep(10)
    assert await scene.shown(site="east") == held[0]
    assert (await scene.put(PAGE)).outcome == "acknowledged"


def test_new_transactions_do_not_keep_an_early_put_from_being_settled():
    assert offences(restart_under_an_early_put_and_transactions) == []


async def fail_over_to_a_site_that_was_given_up(scene):
    async with scene.failed_over():
        await scene.operator.order(Reconcile(give_up_on="east"))
        put = await scene.put(site="west")
        await asyncio.sleep(5)
    await asyncio.sleep(3)
    async with scene.failed_over("west", "east"):
        assert await scene.shown(site="east") == put.version


def test_parcels_are_kept_for_a_site_that_was_given_up_and_may_yet_take_over():
    assert offences(fail_over_to_a_site_that_was_given_up) == []


async def go_on_alone_past_an_early_put(heard, scene):
    scene.stall()
    scene.lose_outcomes()
    if not heard:
        scene.ending.enter_context(scene.faults.isolated("west"))
    scene.hold_next_put(0.8)
    put = scene.put()
    await asyncio.sleep(0.7)
    restore = Stage(*scene.cast).back_up("east")
    assert (await put).carried
    with scene.faults.stopped("east", "witness"):
        scene.world.links._held.clear()
        scene.ending.close()
        await scene.operator.order(Failover("west", confirm_down=("east", "witness"), accept_missed_deletes=True))
        await restore()
    await asyncio.sleep(5)
    assert (await scene.operator.order(Rejoin("east"))).outcome == "done"
    assert [(f.finding, f.state) for f in scene.world.storage.sites["west"].findings()] == [("maybe_lost", "conflict")]
    await scene.operator.order(Resolve(FILE, "stranded"))
    assert (await scene.clients.read(FILE, "west")).found.data == put.result().change.data


@pytest.mark.parametrize("heard", [True, False])
def test_an_early_put_that_an_incomplete_failover_left_out_is_a_conflict_if_no_site_has_it(heard):
    assert offences(partial(go_on_alone_past_an_early_put, heard)) == []


async def go_on_alone_past_a_failed_delete(changes, scene):
    """West hears of all the intents, and of no outcome."""

    async def hold(node, message, real):
        reply = await real()
        await asyncio.sleep(max((0.6 if intent.deleted else 0.3 for intent in message.intents), default=0))
        return reply

    condition = Condition(one_of=((await scene.put()).version,))
    await asyncio.sleep(1)
    scene.stall()
    scene.intercept(Intend, hold)
    put = scene.put(**changes)
    await asyncio.sleep(0.02)
    scene.put(deleted=True, condition=condition)
    await asyncio.sleep(0.25)
    scene.ending.enter_context(scene.faults.isolated("west"))
    assert (await put).outcome == "acknowledged"
    with scene.faults.stopped("east", "witness"):
        scene.world.links._held.clear()
        scene.ending.close()
        await scene.operator.order(Failover("west", confirm_down=("east", "witness"), accept_missed_deletes=True))
    await asyncio.sleep(5)
    await scene.operator.order(Rejoin("east"))
    found = (await scene.clients.read(FILE, "west")).found
    assert found, "the delete has removed it"
    assert found.data == put.result().change.data


@pytest.mark.parametrize("changes", [{}, BARE], ids=["early", "bare"])
def test_a_put_outlives_a_failed_delete_after_an_incomplete_failover(changes, monkeypatch):
    script = partial(go_on_alone_past_a_failed_delete, changes)
    assert offences(script) == []
    monkeypatch.setattr(*DELETES_PASS)
    with pytest.raises(AssertionError, match="the delete has removed it"):
        offences(script)


async def go_on_alone_with_no_outcome_anywhere(scene):
    async def hold_deletes(node, message, real):
        reply = await real()
        await asyncio.sleep(0.3 * any(intent.deleted for intent in message.intents))
        return reply

    condition = Condition(one_of=((await scene.put()).version,))
    await asyncio.sleep(1)
    scene.stall()
    scene.lose_outcomes()
    scene.intercept(Intend, hold_deletes)
    put = scene.put()
    await asyncio.sleep(0.02)
    scene.put(deleted=True, condition=condition)
    await asyncio.sleep(0.6)
    with scene.faults.stopped("east", "witness"):
        scene.ending.close()
        await scene.operator.order(Failover("west", confirm_down=("east", "witness"), accept_missed_deletes=True))
    await asyncio.sleep(5)
    await scene.operator.order(Rejoin("east"))
    assert (await put).outcome == "acknowledged"
    assert await scene.shown() != "absent", "the delete has removed it"


def test_so_does_an_early_put_whose_outcome_no_scribe_has_heard(monkeypatch):
    assert offences(go_on_alone_with_no_outcome_anywhere) == []
    monkeypatch.setattr(*DELETES_PASS)
    with pytest.raises(AssertionError, match="the delete has removed it"):
        offences(go_on_alone_with_no_outcome_anywhere)


async def bring_the_row_amid_the_promotion(scene):
    async def bring(node, message, real):
        east, west = (site.rows[0] for site in scene.world.storage.sites.values())
        await west.copy_in(await east.revisions([put.version]))
        return await real()

    scene.stall()
    scene.lose_outcomes()
    put = await scene.put()
    with scene.faults.stopped("east"):
        scene.ending.close()
        scene.intercept(FetchParcels, bring)
        await scene.operator.order(Failover("west", no_repair=True))
        assert (await scene.shown(), scene.findings()) == (put.version, [])


def test_an_early_put_is_applied_though_its_row_arrives_just_after_the_failover_has_missed_it():
    assert offences(bring_the_row_amid_the_promotion) == []


async def delete_past_a_stuck_put(scene):
    condition = Condition(one_of=((await scene.put()).version,))
    await scene.put(PAGE)
    await asyncio.sleep(1)
    scene.hold_next_put(2.5)
    put = scene.put()
    await asyncio.sleep(0.1)
    held, other = await asyncio.gather(scene.put(deleted=True, condition=condition), scene.put(PAGE, deleted=True))
    assert {held.outcome, other.outcome, (await put).outcome} == {"acknowledged"}
    assert other.end - other.start < 0.4 < held.end - held.start < 1.6
    assert await scene.shown(site="east") == put.result().version > held.version


def test_a_stuck_put_holds_up_its_key_s_conditional_delete_briefly_and_no_other():
    assert offences(delete_past_a_stuck_put) == []


def rule_on_but(change):
    return lambda *evidence: change(early.rule_on(*evidence))


def ignoring_conditions(absent, at_hand, known):
    plain = {key: [one._replace(conditional=False) for one in others] for key, others in known.items()}
    return early.rule_on(absent, at_hand, plain)


def keep_unsealed(depot, call, *, voting, keep=Depot.keep):
    return keep(depot, Keep(1 << 20, call.parcels), voting=voting)


NOTHING_APPLIED = parcels, "may_apply", lambda *_: False
NOTHING_OVERRULED = parcels, "rule_on", rule_on_but(lambda rulings: rulings._replace(overruled={}))
DELETES_PASS = office, "follows_puts", lambda _: False
SAFEGUARDS = {
    "a failover applies an early put": (lose_the_outcome, *NOTHING_APPLIED),
    "so does a restore": (restore_with_the_guard_dead, *NOTHING_APPLIED),
    "and a restart": (cut_the_power_before_the_commit, *NOTHING_APPLIED),
    "its refusal waits": (refuse_a_put, Admission, "revoke", lambda *_: asyncio.sleep(0, True)),
    "one try is early": (resend_while_the_first_try_is_open, term, "may_be_early", lambda *_: True),
    "another try rules it out": (
        commit_the_second_try,
        parcels,
        "rule_on",
        lambda absent, *_: early.rule_on(absent, {i.version for i in absent}, {}),
    ),
    "a lost put's resend waits": (resend_a_lost_put, writing, "is_early", lambda how, _: how == Carriage.EARLY),
    "a later condition leaves it unconfirmed": (
        partial(race_a_condition, True, False),
        parcels,
        "rule_on",
        ignoring_conditions,
    ),
    "it overrules a put": (partial(race_a_condition, False, False), *NOTHING_OVERRULED),
    "a conditional delete waits for it": (partial(race_a_condition, False, True), *DELETES_PASS),
    "it is no safer than its pins": (pin_an_open_file, admission, "as_one", lambda calls: Ship(calls[0].parcels)),
    "a seal stops parcels": (deliver_a_parcel_after_the_seal, Depot, "keep", keep_unsealed),
    "an empty keeper refills": (replace_a_keeper, Depot, "_fetch_lacking", lambda *_: asyncio.sleep(0)),
    "a parcel outlives the lag": (replace_a_keeper, "siteswitch.journal.depot.horizon", lambda *_: Horizon(1 << 62)),
}
NEAR = replace(CARRYING, round_trip_seconds=0.01)


@pytest.mark.parametrize("name", SAFEGUARDS)
def test_a_safeguard_holds_and_is_needed(name, monkeypatch):
    script, *removal = SAFEGUARDS[name]
    assert offences(script, NEAR) == []
    monkeypatch.setattr(*removal)
    with pytest.raises(AssertionError):
        assert offences(script, NEAR) == []


def test_a_stray_copy_of_an_intent_is_never_applied():
    assert offences(copy_an_intent) == []
