"""The only copy of an acknowledged write is never destroyed, and no report leaves it out."""

import asyncio
import contextlib
from dataclasses import replace

import pytest
from steps import refuse, resend_unawares, until

from siteswitch.protocol.cases import DAMAGE
from siteswitch.protocol.journal import LANES
from siteswitch.protocol.operations import Failover, Reconcile, Rejoin, Resolve
from siteswitch.recovery.repair import means
from siteswitch.stores.base import Garbage
from siteswitch_lab.simulation import sequences
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script
from siteswitch_lab.simulation.sequences import FILE, PAGE, Stage
from siteswitch_lab.simulation.stores.rows import Tables

_scripts = {}


def play(script, **layout):
    _scripts["now"] = script
    assert run_script(_play, Layout(**layout)).offences == []


async def _play(*cast):
    await _scripts["now"](Stage(*cast))


async def is_served(stage, write):
    assert write.outcome == "acknowledged"
    found = (await stage.clients.read(write.change.key, stage.operator.writer)).found
    return bool(found and found.data == write.change.data)


def lines(stage, key, operation=None):
    found = stage.world.storage.sites[stage.operator.writer].findings()
    return [line for line in found if line.key == key and operation in (None, line.operation)]


def last(stage, kind):
    return [command.operation for command in stage.operator.commands if isinstance(command.order, kind)][-1]


def test_a_closed_line_of_a_later_put_hides_no_lost_write():
    async def script(stage):
        write = await sequences.close_a_later_put_and_fail_over(stage)
        assert [line.version > write.version for line in lines(stage, FILE, DAMAGE)] == [True]
        assert [line.version for line in lines(stage, FILE, last(stage, Failover).id)] == [write.version]
        assert await is_served(stage, write)

    play(script)


@pytest.mark.parametrize("shards", [1, 2])
def test_a_restore_that_erases_a_report_loses_none_of_its_writes(shards):
    async def script(stage):
        write = await sequences.restore_between_a_failover_and_its_rejoin(stage)
        assert await is_served(stage, write)
        id_ = last(stage, Failover).id
        assert [(line.version, line.state) for line in lines(stage, PAGE, id_)] == [(write.version, "restored")]
        assert (await stage.world.storage.sites["west"].casebook.operation(id_)).complete is False

    play(script, shards=shards)


def test_failing_back_lists_what_the_site_wrote_alone():
    async def script(stage):
        write = await sequences.fail_back_to_a_site_that_wrote_alone(stage)
        [reported] = [command.inventory for command in stage.operator.commands if command.inventory][-1:]
        assert [line.version for line in reported.findings if line.key == PAGE] == [write.version]
        assert await is_served(stage, write)

    play(script, witness=False)


def test_a_refused_replay_is_not_given_up():
    async def script(stage):
        assert await is_served(stage, await sequences.give_up_while_writes_are_refused(stage))

    play(script)


@pytest.mark.parametrize("lagging", ["blobs", "rows"])
def test_a_stranded_write_stands_in_for_its_lost_replay(lagging):
    async def script(stage):
        assert await is_served(stage, await sequences.lose_a_replay(stage, lagging))
        assert [line.state for line in lines(stage, FILE)] == ["restored", "restored"]

    play(script)


def test_a_restore_of_the_writer_destroys_no_conflict():
    async def script(stage):
        assert await is_served(stage, await sequences.restore_beneath_a_conflict(stage))

    play(script)


@pytest.mark.parametrize("controllers", [1, 2])
def test_of_two_choices_at_once_one_is_refused(controllers):
    async def script(stage):
        write = await sequences.choose_both_writes_at_once(stage)
        [done] = [c.order.keep for c in stage.operator.commands[-2:] if c.operation.outcome == "done"]
        assert await is_served(stage, write) == (done == "stranded")
        assert [line.state for line in lines(stage, PAGE)] == ["restored" if done == "stranded" else "discarded"]

    play(script, controllers=controllers)


def test_no_conflict_is_settled_in_a_database_that_is_not_whole():
    async def script(stage):
        write = await stage.conflict(PAGE)
        restore = stage.back_up("west")
        with stage.faults.lagging("rows", 20), stage.without("west", "auditor"):
            await stage.put(FILE, "west")
            await asyncio.sleep(1)
            await restore()
            await asyncio.sleep(5)
            for keep in ("stranded", "stranded", "current"):
                assert (await stage.order(Resolve(PAGE, keep))).outcome != "done"
        await asyncio.sleep(30)
        assert (await stage.order(Resolve(PAGE, "stranded"))).outcome == "done"
        assert await is_served(stage, write)

    play(script)


def test_only_the_last_conflict_was_already_resolved_that_way():
    async def script(stage):
        for keep in ("stranded", "current"):
            await Stage(stage.world, stage.clients, stage.faults, stage.operator).conflict(PAGE)
            assert (await stage.order(Resolve(PAGE, keep))).outcome == "done"
        assert (await stage.order(Resolve(PAGE, "stranded"))).outcome == "refused"
        assert (await stage.order(Resolve(PAGE, "current"))).outcome == "done"

    play(script)


def test_a_standby_without_its_controller_is_not_abandoned():
    async def script(stage):
        await sequences.give_up_on_a_standby_without_its_controller(stage)
        assert (last(stage, Reconcile).outcome, stage.world.state().sites["west"].standing) == ("done", "member")

    play(script)


def test_a_standby_behind_a_slow_upload_is_not_abandoned():
    async def script(stage):
        with stage.without("west", "auditor"):  # Its watermarks stand still, as they do behind an open intent.
            await stage.put(FILE, "east")
            assert (await stage.order(Reconcile(give_up_on="west"), 60)).outcome == "done"
        assert stage.world.state().sites["west"].standing == "member"

    play(script)


def test_a_put_in_flight_does_not_close_the_line_of_a_lost_write():
    async def script(stage):
        write = await sequences.lose_power_above_a_lost_write(stage)
        assert [(line.version, line.state) for line in lines(stage, FILE)] == [(write.version, "open")]
        assert last(stage, Reconcile).outcome == "needs_attention"

    play(script)


def test_a_restored_record_of_an_order_is_not_run_again():
    async def script(stage):
        write = await sequences.restore_a_backup_from_amid_giving_up(stage)
        assert [(line.version, line.state) for line in lines(stage, FILE)] == [(write.version, "open")]
        assert stage.world.state().sites["west"].standing == "member"
        for site in stage.world.storage.sites.values():
            stored, told = await site.casebook.operation(last(stage, Reconcile).id), last(stage, Reconcile)
            assert (stored.outcome, stored.reason) == (told.outcome, told.reason)

    play(script)


@pytest.mark.parametrize("keeper", ["intact", "stopped", "emptied"])
def test_no_put_is_acknowledged_that_could_be_taken_for_one_that_never_committed(keeper):
    async def script(stage):
        await asyncio.sleep(2)
        if keeper == "stopped":
            stage.world.kill("east-keeper-0")
        if keeper == "emptied":
            stage.world.events.tripwires["Seize"] = lambda: stage.world.disks.update(
                {"east-keeper-0": stage.world.new_disk()}
            )
        write = await sequences.return_on_a_backup_from_before_the_commit(stage)
        assert write.outcome == "unknown"
        assert [(line.finding, line.state) for line in lines(stage, FILE)] == [("maybe_lost", "removed")]
        if keeper == "stopped":
            stage.world.start("east-keeper-0")

    play(script)


def test_an_edit_that_a_resend_overwrote_unawares_becomes_a_conflict():
    async def script(stage):
        change = replace(stage.clients.new_put(PAGE), idempotent=True)
        await asyncio.sleep(2)
        with contextlib.ExitStack() as later:
            with stage.faults.stopped("west"):
                await asyncio.sleep(2)
                await stage.fail_over("east")
                assert (await stage.clients.write(change, "east")).outcome == "acknowledged"
                later.enter_context(stage.faults.stopped("east"))
            await asyncio.sleep(2)
            await stage.fail_over("west")
            edit = await stage.put(PAGE, "west")
            await resend_unawares(stage.clients, change)
        assert (await stage.order(Rejoin("east"))).counts == {"conflict": 1}
        assert (await stage.order(Resolve(PAGE, "stranded"))).outcome == "done"
        assert await is_served(stage, edit)

    play(script, witness=False)


def test_a_conflict_outlives_both_buckets():
    async def script(stage):
        assert await is_served(stage, await sequences.replace_both_buckets_in_turn(stage))

    play(script)


def test_a_restored_standby_sweeps_no_conflicts_body():
    async def script(stage):
        [rows], content = stage.world.storage.sites["east"].rows, stage.world.storage.sites["west"].content
        write = await stage.conflict(PAGE)
        with stage.without("west", "controller"):  # It would put the row back.
            del rows.tables.stranded[write.version]
            await rows.discard([Garbage("content", (PAGE, write.version))])  # As following the journal again does.
            await asyncio.sleep(10)
            assert (PAGE, write.version) in content.objects

    play(script)


def test_a_conflict_outlives_both_databases():
    async def script(stage):
        restores = [stage.back_up(site) for site in ("east", "west")]
        write = await stage.conflict(PAGE)
        for restore in restores:
            stage.faults.loses_data = False  # Otherwise only one site may be restored.
            await asyncio.sleep(3)
            await restore()
            await asyncio.sleep(15)
        assert (await stage.order(Resolve(PAGE, "stranded"))).outcome == "done"
        assert await is_served(stage, write)

    play(script)


def test_a_row_that_cannot_be_rendered_is_replayed_with_its_stored_body():
    async def script(stage):
        write = await stage.strand(PAGE)
        means.render = lambda *_: 1 / 0  # The script has a process of its own.
        means.log.exception = lambda *_: None
        assert (await stage.order(Rejoin("east"))).outcome == "done"
        assert await is_served(stage, write)

    play(script)


def test_a_busy_keys_history_is_never_fetched_whole():
    async def script(stage):
        await stage.strand(PAGE)
        for _ in range(5):
            await stage.put(PAGE, "west")
        [rows] = stage.world.storage.sites["west"].rows
        rows.history = lambda key, data=True: refuse() if data else type(rows).history(rows, key, data=False)
        for name in stage.world.named("west", "auditor") + stage.world.named("west", "controller"):
            stage.world.kill(name)
            stage.world.start(name)
        assert (await stage.order(Rejoin("east"))).counts == {"conflict": 1}
        desk = stage.world.services["west-controller-0"]
        assert await stage.world.ask("west-controller-0", desk.conflict(PAGE, None), 5)
        assert (
            len((await stage.world.ask("west-controller-0", desk.explain(PAGE), 5))["sites"]["west"]["revisions"]) > 2
        )

    play(script)


def test_many_lost_writes_of_one_key_make_one_line_and_one_replay():
    async def script(stage):
        with stage.faults.lagging("rows", 30):
            writes = await asyncio.gather(*(stage.put(PAGE, "east") for _ in range(300)))
            await asyncio.sleep(0.5)
            with stage.faults.stopped("east"):
                assert (await stage.fail_over("west")).counts == {"lost": 1}
        assert (await stage.order(Rejoin("east"))).counts == {"restored": 1}
        assert await is_served(stage, max(writes, key=lambda write: write.version))
        assert sum(bool(write.origin) for write in stage.world.storage.committed.values()) == 1
        await until(lambda: not any(site.rows[0].tables.stranded for site in stage.world.storage.sites.values()))

    play(script)


def test_a_database_that_restarts_while_it_is_being_checked_serves_again():
    async def script(stage):
        [server] = stage.world.storage.sites["east"].servers["rows"]
        await asyncio.sleep(2)
        server.down += 1
        stage.world.events.tripwires["content.put"] = lambda: stage.world.loop.after(
            0, stage.world.loop.outside, stage.world.kill, "east-web-0"
        )
        await stage.put(PAGE, "east")  # Its body is stored, and its intent stays open.
        stage.world.start("east-web-0")
        server.down -= 1
        for _ in range(2):
            server.store.restart()
            await asyncio.sleep(1.5)
        await asyncio.sleep(15)
        assert (await stage.put(FILE, "east")).outcome == "acknowledged"

    play(script)


def test_a_rejoin_whose_full_copy_is_stuck_ends_and_says_why():
    async def script(stage):
        east = stage.world.storage.sites["east"]
        await stage.put(FILE, "east")
        await asyncio.sleep(2)
        stage.faults.loses_data = True
        with stage.faults.stopped("east"):
            east.rows[0].restore(Tables(marks={lane: [0] for lane in LANES}))
            east.bodies["blobs"].wipe()
            await stage.fail_over("west")
        east.servers["blobs"][0].down += 1
        ended = await stage.order(Rejoin("east"), 240)
        east.servers["blobs"][0].down -= 1
        assert ended and ended.outcome == "needs_attention" and "blobs" in ended.reason

    play(script)


def test_a_put_that_never_committed_is_no_rival():
    async def script(stage):
        write = await stage.strand(FILE)
        with stage.faults.hung(stage.world.storage.sites["west"].servers["blobs"]):
            in_flight = asyncio.create_task(stage.put(FILE, "west"))
            await asyncio.sleep(0.4)
            with stage.faults.stopped("west"):
                await stage.fail_over("east")
        await in_flight
        assert (await stage.order(Rejoin("west"))).outcome == "done"
        assert [line.state for line in lines(stage, FILE)] == ["restored", "removed"]
        assert await is_served(stage, write)

    play(script)


async def give_up_on_files(stage, meanwhile):
    """The last upload's bytes never reach west."""
    with stage.faults.lagging("blobs", 60):
        await stage.put(FILE, "east")
        await asyncio.sleep(1)
        await meanwhile("before")
        with stage.faults.stopped("east"):
            await stage.fail_over("west")
            await meanwhile("after")
            assert (await stage.order(Reconcile(give_up_on="east"))).outcome == "done"
    stage.world.storage.weather.lag_seconds.clear()
    [line] = lines(stage, FILE)
    return line.state, line.note


def test_bytes_that_a_later_write_made_needless_are_not_called_restored():
    async def script(stage):
        async def stopgap(when):
            if when == "after":
                await stage.put(FILE, "west")

        assert await give_up_on_files(stage, stopgap) == ("removed", "a later write has replaced it")

    play(script)


def test_giving_up_says_where_the_key_was_left_in_the_end():
    async def script(stage):
        async def lose_a_row(when):
            if when == "before":
                stage.world.storage.weather.lag_seconds["rows"] = 60
                await stage.put(FILE, "east")
                await asyncio.sleep(0.5)

        assert await give_up_on_files(stage, lose_a_row) == ("given_up", "removed")

    play(script)


def test_a_writer_that_went_back_can_give_up_on_a_site_that_is_gone():
    async def script(stage):
        await asyncio.sleep(1)
        with stage.faults.stopped("west"):
            restore = stage.back_up("east")
            write = await stage.put(PAGE, "east")
            await asyncio.sleep(1)
            await restore()
            await asyncio.sleep(5)
            assert (await stage.order(Reconcile(give_up_on="west"), 60)).outcome == "done"
            assert [(line.version, line.state) for line in lines(stage, PAGE)] == [(write.version, "given_up")]
            assert (await stage.put(FILE, "east")).outcome == "acknowledged"

    play(script)
