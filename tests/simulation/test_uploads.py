"""A put that is too large to carry is acknowledged once the standby has it. Each safeguard is taken out in turn."""

import asyncio
import copy
import random
from dataclasses import replace
from functools import partial
from unittest.mock import patch

import pytest
from steps import FILE, PAGE
from test_carried import CARRYING, Scene
from test_waves import ask

from siteswitch.auditor.deposits import Deposits
from siteswitch.guard import Condition, ConditionFailed, Payload, Unavailable
from siteswitch.guard.write import uploads
from siteswitch.network.calls import Unreachable
from siteswitch.protocol import writing
from siteswitch.protocol.messages.parcels import Keep
from siteswitch.protocol.messages.uploads import PIECE_BYTES, Deposit, Forward
from siteswitch.protocol.operations import Failover, Rejoin, Switch
from siteswitch.runtime.faults import Undeletable
from siteswitch_lab.simulation.clients import FILES, PAGES
from siteswitch_lab.simulation.layout import MIXED
from siteswitch_lab.simulation.run import run_script

LARGE = {"padding": MIXED}
TRIP_S = CARRYING.round_trip_seconds * 1.2
"""With the waits for the next batch."""


async def play(script, *cast):
    await asyncio.sleep(4)
    with (scene := Scene(*cast)).ending:
        return await script(scene)


def offences(script, layout=CARRYING):
    return run_script(partial(play, script), layout).offences


def took_s(put):
    return put.end - put.start


def lag(scene, store, seconds=20):
    scene.ending.enter_context(scene.faults.lagging(store, seconds))


def lose(scene, kind):
    async def fail(*_):
        raise Unreachable

    scene.intercept(kind, fail)


async def cut_the_power(scene):
    """No row arrives by itself."""
    lag(scene, "rows")
    file = await scene.put(FILE, **LARGE)
    others = [scene.put(PAGE, links=(FILE,), **LARGE), scene.put(FILES[2], condition=Condition(exists=False), **LARGE)]
    puts = [file, *await asyncio.gather(*others)]
    async with scene.failed_over(confirm_down=() if scene.world.layout.witness else ("east",)):
        assert all(put.forwarded and not (put.bare or put.carried) for put in puts)
        assert [await scene.shown(put.change.key) for put in puts] == [put.version for put in puts], "one is lost"
        assert scene.findings() == []


@pytest.mark.parametrize(
    "shape",
    [
        {},
        {"witness": False},
        {"keepers": 3, "shards": 2, "relays": 1, "auditors": 2},
        {"replication": "journal"},
        {"carry_bytes": 0, "at_risk_seconds": 0, "shards": 2},
    ],
    ids=str,
)
def test_a_power_cut_loses_no_acknowledged_upload(shape):
    assert offences(cut_the_power, replace(CARRYING, **shape)) == []


async def cut_the_power_after_losing(kind, scene):
    scene.stall()
    scene.world.network.lag_seconds = lambda _: 0
    lose(scene, kind)
    put = await scene.put(**LARGE)
    assert put.outcome == "acknowledged"
    async with scene.failed_over(no_repair=True):
        assert put.forwarded or scene.findings() == [(FILE, "lost")]


@pytest.mark.parametrize("kind", [Forward, Deposit, Keep])
def test_a_put_that_has_not_arrived_goes_bare_and_is_reported(kind):
    assert offences(partial(cut_the_power_after_losing, kind)) == []


def test_the_commit_must_wait_for_the_body(monkeypatch):
    monkeypatch.setattr(uploads.Upload, "is_deposited", lambda *_: asyncio.sleep(0, True))
    assert "carried_puts_last" in dict(offences(partial(cut_the_power_after_losing, Deposit)))


def test_the_commit_must_wait_for_the_row(monkeypatch):
    monkeypatch.setattr(writing.Try, "shipped", lambda it, _: it._go_on())
    assert "carried_puts_last" in dict(offences(partial(cut_the_power_after_losing, Keep)))


async def time_an_upload(scene):
    await scene.put(**LARGE)
    assert 2 * CARRYING.round_trip_seconds < took_s(await scene.put(**LARGE)) < 3 * TRIP_S


def test_it_costs_one_more_round_trip():
    assert offences(time_an_upload) == []


async def upload_slowly(is_sent_ahead, scene):
    """Returns how many bytes crossed the link after the client's last."""
    content, crossed, last = random.Random(0).randbytes(10 * PIECE_BYTES + 5), [], []

    async def chunks():
        for start in range(0, len(content), 100_000):
            await asyncio.sleep(0.05)
            yield content[start : start + 100_000]
        last.append(len(crossed))

    async def upload(guard):
        with guard.arrival("media", "film", len(content)) as arrival:
            body = await Payload.gather(arrival.of(chunks(), skip=7) if is_sent_ahead else chunks())
            return await guard.put("media", "film", body=await body.after(7), arrival=arrival)

    scene.intercept(Forward, lambda _, message, real: crossed.append(message.offset) or real())
    assert (await ask(scene, upload)).forwarded
    assert (last, crossed) == ([9 * is_sent_ahead], [piece * PIECE_BYTES for piece in range(10)])
    async with scene.failed_over():
        assert (await ask(scene, lambda guard: guard.get("media", "film"), "west-web-0")).body.read() == content[7:]


@pytest.mark.parametrize("is_sent_ahead", [True, False])
def test_it_is_sent_on_as_it_arrives_and_only_once(is_sent_ahead):
    assert offences(partial(upload_slowly, is_sent_ahead)) == []


async def crowd_the_link(scene):
    """Each piece is prompt, and all of them would take a minute."""
    scene.world.links.bytes_per_s, began = 2_500_000, scene.world.loop.now

    async def chunks(number):
        for piece in range((8 << 20) // PIECE_BYTES):
            yield random.Random(f"{number} {piece}").randbytes(PIECE_BYTES)

    async def upload(guard, number):
        with guard.arrival("media", f"film-{number}", 8 << 20) as arrival:
            await Payload.gather(arrival.of(chunks(number)))

    async def upload_all(guard):
        await asyncio.gather(*(upload(guard, number) for number in range(18)))

    await scene.world.ask("east-web-0", upload_all(scene.world.services["east-web-0"]), 100)
    scene.world.links.bytes_per_s = 0
    assert scene.world.loop.now - began < 12


def test_clients_are_not_kept_waiting_for_a_full_link():
    assert offences(crowd_the_link) == []


async def trail_beside_a_bucket_that_removes_nothing(scene):
    async def refuse(*_):
        raise Undeletable("403 Forbidden")

    with patch.object(scene.world.storage.sites["west"].bodies["blobs"], "try_write", refuse):
        with scene.faults.lagging("blobs", 5):
            assert (await scene.put(**LARGE)).bare
        await asyncio.sleep(10)
        assert (await scene.put(**LARGE)).forwarded
        await asyncio.sleep(3)
        assert (await scene.status()).at_risk_keys == 0


def test_a_standby_that_may_not_delete_is_given_uploads_again_and_counts_as_keeping_up():
    assert offences(trail_beside_a_bucket_that_removes_nothing) == []


async def give_the_put_another_body(scene):
    async def chunks():
        yield bytes(2 * PIECE_BYTES)

    async def upload(guard):
        with guard.arrival("media", "film") as arrival:
            await Payload.gather(arrival.of(chunks()))
            return await guard.put("media", "film", body=Payload(b"x" * 2 * PIECE_BYTES), arrival=arrival)

    assert (await ask(scene, upload)).forwarded
    async with scene.failed_over():
        found = await ask(scene, lambda guard: guard.get("media", "film"), "west-web-0")
        assert found.body.read() == b"x" * 2 * PIECE_BYTES


def test_the_standby_stores_only_the_bytes_that_the_intent_names():
    assert offences(give_the_put_another_body) == []


async def stall_a_lane(how, scene):
    servers, faults = scene.world.storage.sites["west"].servers["blobs"], scene.faults
    trouble = {"link": faults.lagging("blobs", 20), "store": faults.hung(servers), "site": faults.stopped("west")}[how]
    with trouble:
        first = await scene.put(**LARGE)
        assert first.bare and took_s(first) < 2 * uploads.LATE_S
        for _ in range(5):
            await asyncio.sleep(1)
            put = await scene.put(**LARGE)
            assert put.bare and took_s(put) < 2 * TRIP_S
        assert (await scene.put(PAGE, **LARGE)).forwarded == (how != "site")
    await asyncio.sleep(12)
    assert (await scene.put(**LARGE)).forwarded


@pytest.mark.parametrize("how", ["link", "store", "site"])
def test_a_stall_delays_only_the_first_put_of_its_own_lane(how):
    assert offences(partial(stall_a_lane, how)) == []


async def upload_while_a_lane_comes_and_goes(stalled_s, flowing_s, scene):
    async def come_and_go():
        for _ in range(6):
            with scene.faults.hung(scene.world.storage.sites["west"].servers["blobs"]):
                await asyncio.sleep(stalled_s)
            await asyncio.sleep(flowing_s)

    lagging, puts = asyncio.create_task(come_and_go()), []
    while not lagging.done():
        puts.append(scene.put(FILES[len(puts) % 4], **LARGE))
        await asyncio.sleep(0.25)
    puts = await asyncio.gather(*puts)
    waited = [put.start - puts[0].start for put in puts if took_s(put) > 1]
    assert max(waited) < (2 if flowing_s > 1 else 1) * (stalled_s + flowing_s)
    await asyncio.sleep(4)
    assert (await scene.put(**LARGE)).forwarded


@pytest.mark.parametrize(("stalled_s", "flowing_s"), [(2, 0.6), (3, 0.75), (3, 1.5)])
def test_a_lag_that_comes_and_goes_delays_only_the_first_puts(stalled_s, flowing_s):
    assert offences(partial(upload_while_a_lane_comes_and_goes, stalled_s, flowing_s)) == []


async def starve_a_cell(scene):
    shard_of = scene.world.services["east-web-0"]._site.stores.shard_index
    starved, other = (next(key for key in PAGES if shard_of(key) == cell) for cell in (0, 1))

    async def starve(_node, message, real):
        await asyncio.sleep(30 * (shard_of(message.key) == 0))
        return await real()

    scene.intercept(Deposit, starve)
    waiting = [scene.put(starved, **LARGE) for _ in range(20)]
    for _ in range(8):
        large, small = await asyncio.gather(scene.put(other, **LARGE), scene.put(starved))
        assert large.forwarded and took_s(large) < 3 * TRIP_S
        assert small.carried and took_s(small) < 1.2 * TRIP_S
    assert all(put.bare for put in await asyncio.gather(*waiting))


def test_a_starved_cell_slows_no_other_cell_and_no_small_put():
    assert offences(starve_a_cell, replace(CARRYING, shards=2)) == []


async def restart_the_auditor(scene):
    scene.world.kill("west-auditor-0")
    assert (await scene.put(**LARGE)).forwarded


def test_another_auditor_takes_the_upload():
    assert offences(restart_the_auditor, replace(CARRYING, auditors=2)) == []


def bodies_at(scene, site):
    return {version for _, version in scene.world.storage.sites[site].bodies["blobs"].objects}


async def refuse_a_forwarded_put(scene):
    racing = [scene.put(condition=Condition(exists=False), **LARGE) for _ in range(2)]
    winner, loser = sorted(await asyncio.gather(*racing), key=lambda put: put.outcome)
    assert loser.refusal is ConditionFailed and len(bodies_at(scene, "west")) == 2
    await asyncio.sleep(15)
    assert bodies_at(scene, "west") == {winner.version}


def test_a_refused_put_leaves_no_body_at_the_standby():
    assert offences(refuse_a_forwarded_put) == []


async def deliver_after_the_report(scene):
    held = []
    scene.intercept(Deposit, lambda node, message, _: held.append((node, message)) or asyncio.Event().wait())
    put = scene.put(**LARGE)
    await asyncio.sleep(0.5)
    async with scene.failed_over(no_repair=True):
        await asyncio.sleep(3)
        [(node, call)] = held
        await scene.world.ask(node, scene.world.services[node].handle(call), 5)
        assert call.version not in bodies_at(scene, "west"), "it has landed"
    assert (await put).outcome == "unknown"


def test_no_body_lands_once_its_put_is_over(monkeypatch):
    assert offences(deliver_after_the_report) == []
    monkeypatch.setattr(Deposits, "_is_over", lambda *_: False)
    with pytest.raises(AssertionError, match="has landed"):
        offences(deliver_after_the_report)


async def restore_the_standbys_files(scene):
    scene.faults.loses_data, west = True, scene.world.storage.sites["west"]
    backup = {name: copy.copy(part) for name, part in vars(west.bodies["blobs"]).items()}
    lag(scene, "rows", 600)
    assert (await scene.put(**LARGE)).forwarded
    await asyncio.sleep(3)
    assert (await scene.status()).at_risk_keys == 0
    lag(scene, "blobs", 600)
    with scene.faults._down(west.servers["blobs"]):
        vars(west.bodies["blobs"]).update(backup)
        await asyncio.sleep(0.3)
    await asyncio.sleep(15)
    assert (await scene.status()).at_risk_keys in (1, None)
    async with scene.failed_over(no_repair=True):
        assert scene.findings() == [(FILE, "dangling")]


def test_a_forwarded_put_is_at_risk_again_if_the_standby_loses_its_body():
    assert offences(restore_the_standbys_files) == []


async def upload_through_a_switch(scene):
    switch, puts = asyncio.create_task(scene.operator.order(Switch("west"))), []
    while not switch.done():
        puts += [scene.put(FILES[len(puts) % 4], site, **LARGE) for site in ("east", "west")]
        await asyncio.sleep(0.02)
    answers = [put for put in await asyncio.gather(*puts, scene.put(site="west", **LARGE)) if put.version]
    assert {put.site for put in answers} == {"east", "west"}
    assert switch.result().outcome == "done" and all(put.forwarded for put in answers)


def test_no_upload_goes_bare_because_of_a_switch():
    assert offences(upload_through_a_switch) == []


async def trail_for_longer_than(limit_s, scene):
    with scene.faults.lagging("blobs", 60):
        first = await scene.put(**LARGE)
        assert (first.bare, first.refusal) == ((True, None) if limit_s else (False, Unavailable))
        await asyncio.sleep(limit_s + 1)
        for _ in range(2):  # A process that has just started knows it as well.
            assert (await scene.put(**LARGE)).refusal is Unavailable
            scene.world.kill("east-web-0")
            scene.world.start("east-web-0")
            await asyncio.sleep(1)
        assert (await scene.put(FILES[2])).carried and (await scene.put(PAGE, **LARGE)).forwarded
    await asyncio.sleep(12)
    assert (await scene.put(**LARGE)).forwarded


@pytest.mark.parametrize("limit_s", [0, 5])
def test_with_a_limit_puts_are_refused_while_the_standby_trails_by_more(limit_s):
    assert offences(partial(trail_for_longer_than, limit_s), replace(CARRYING, at_risk_seconds=limit_s)) == []


async def lose_a_small_puts_parcel(scene):
    await asyncio.sleep(2)
    lose(scene, Keep)
    put = await scene.put()
    assert put.bare if scene.world.layout.at_risk_seconds else put.refusal is Unavailable


@pytest.mark.parametrize("limit_s", [0, 5])
def test_the_limit_holds_for_a_small_put_whose_parcel_is_not_safe(limit_s):
    assert offences(lose_a_small_puts_parcel, replace(CARRYING, at_risk_seconds=limit_s)) == []


async def fail_over_and_rejoin(scene):
    is_limited = scene.world.layout.at_risk_seconds is not None
    assert ("at_risk_seconds" in (await scene.operator.order(Failover("west", dry_run=True))).reason) == is_limited
    earlier = await scene.put(PAGE, idempotent=True, **LARGE)
    async with scene.failed_over():
        assert (await scene.resend(earlier)).version == earlier.version
        put = await scene.put(site="west", idempotent=True, **LARGE)
        assert (put.refusal is Unavailable if is_limited else put.bare) and took_s(put) < 3 * TRIP_S
        assert (await scene.put(site="west")).carried
    assert (await scene.operator.order(Rejoin("east"))).outcome == "done"
    assert (await scene.put(site="west", **LARGE)).forwarded


@pytest.mark.parametrize("limit_s", [None, 3600])
def test_with_a_limit_bare_puts_are_refused_from_a_failover_until_the_rejoin(limit_s):
    assert offences(fail_over_and_rejoin, replace(CARRYING, at_risk_seconds=limit_s)) == []


async def restart_an_auditor_under_several_uploads(scene):
    assert (await scene.put(**LARGE)).forwarded
    puts = [scene.put(key, **LARGE) for key in FILES[:4]]
    await asyncio.sleep(TRIP_S / 4)
    scene.world.kill("west-auditor-0")
    scene.ending.callback(scene.world.start, "west-auditor-0")
    assert [put.forwarded for put in await asyncio.gather(*puts)] == [True] * 4


@pytest.mark.parametrize("at_risk_seconds", [None, 0])
def test_an_auditors_restart_makes_no_upload_bare_and_refuses_none(at_risk_seconds):
    layout = replace(CARRYING, auditors=2, at_risk_seconds=at_risk_seconds)
    assert offences(restart_an_auditor_under_several_uploads, layout) == []


async def resend_puts_that_the_standby_lacks(scene):
    forwarded = await scene.put(FILES[2], idempotent=True, **LARGE)
    with scene.faults.stopped("west"):
        await asyncio.sleep(3)
        bare, carried = await scene.put(idempotent=True, **LARGE), await scene.put(PAGE, idempotent=True)
        assert (forwarded.forwarded, bare.bare, carried.carried) == (True, True, True)
        assert [(await scene.resend(put, "east")).bare for put in (forwarded, bare, carried)] == [False, True, False]
        assert not (await scene.put(PAGE, deleted=True)).bare
    await asyncio.sleep(10)
    assert not (await scene.resend(bare, "east")).bare


def test_a_resend_is_bare_for_as_long_as_a_failover_may_lose_it_and_a_delete_never_is():
    assert offences(resend_puts_that_the_standby_lacks) == []


async def resend_a_body_that_neither_site_has(scene):
    """The standby's watermark has passed the put, since it has a finding."""
    scene.faults.loses_data = True
    lag(scene, "blobs")
    put = await scene.put(idempotent=True, **LARGE)
    await asyncio.sleep(1)
    async with scene.failed_over():
        scene.world.storage.sites["east"].bodies["blobs"].lose([(FILE, put.version)])
    await asyncio.sleep(3)
    await scene.operator.order(Rejoin("east"))
    await asyncio.sleep(5)
    resend = await scene.resend(put)
    assert (resend.outcome, resend.bare) == ("acknowledged", True)


def test_a_resend_that_puts_its_body_back_is_bare():
    assert offences(resend_a_body_that_neither_site_has) == []
