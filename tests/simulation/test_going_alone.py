"""A site that goes on by itself, on the operator's word."""

import asyncio
import contextlib
import copy
from dataclasses import replace
from functools import partial
from types import SimpleNamespace
from unittest.mock import patch

import pytest
from steps import acknowledge_early, holds, open_as_an_earlier_release

from siteswitch.guard.write.admission import Admission
from siteswitch.network.calls import NotDelivered
from siteswitch.protocol.election import Ballot
from siteswitch.protocol.keys import Condition
from siteswitch.protocol.messages.keepers import Gossip
from siteswitch.protocol.operations import Failover, Reconcile, Rejoin, Switch
from siteswitch.recovery.rejoin import voided
from siteswitch.stores.base import StoreError
from siteswitch_lab.simulation.clients import FILES
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script
from siteswitch_lab.simulation.sequences import Stage

FILE = FILES[0]


async def write(clients, site="east", key=FILE, **changes):
    attempt = await clients.write(replace(clients.new_put(key), **changes), site)
    assert attempt.outcome == "acknowledged"
    return attempt.version


async def found(clients, site, key=FILE):
    read = await clients.read(key, site)
    return read.found.version if read.found else read.outcome


async def go_alone_with_a_keeper_that_missed_writes(world, clients, faults, operator):
    world.kill("east-keeper-0")
    await write(clients)
    await write(clients)
    await asyncio.sleep(3)  # The first revision is collected.
    world.kill("east-auditor-0")
    world.kill("west-auditor-0")
    newest = await write(clients, key=FILES[1]), await write(clients)
    with faults.stopped("west", "witness"):
        world.start("east-keeper-0")
        order = Failover("east", confirm_down=("west", "witness"), accept_missed_deletes=True)
        assert (await operator.order(order)).outcome == "needs_attention"
        world.start("east-auditor-0")
        await asyncio.sleep(1)
        assert (await found(clients, "east", FILES[1]), await found(clients, "east")) == newest
    world.start("west-auditor-0")


def test_a_site_keeps_the_writes_that_its_own_keeper_missed_and_the_other_site_gets_them():
    assert run_script(go_alone_with_a_keeper_that_missed_writes, Layout(revisions=1)).offences == []


async def go_alone_on_an_old_disk(world, clients, faults, operator):
    backup = world.disks["west-keeper-0"].backup()
    await write(clients)
    await operator.order(Switch("west"))
    with faults.stopped("east"):
        await operator.order(Failover("west", confirm_down=("east",)))
        newest = await write(clients, "west")
        world.kill("west-keeper-0")
        world.disks["west-keeper-0"] = world.new_disk()
        world.disks["west-keeper-0"].restore(backup)
        world.start("west-keeper-0")
        world.kill("west-scribe-0")
        world.start("west-scribe-0")
        await operator.order(Failover("west", confirm_down=("east",)))
        await asyncio.sleep(4)
        world.kill("west-web-0")
        world.start("west-web-0")
        await asyncio.sleep(1)
        assert await found(clients, "west") == newest
        assert await write(clients, "west") > newest


def test_a_keeper_with_an_old_disk_uses_no_epoch_twice():
    assert run_script(go_alone_on_an_old_disk, Layout(witness=False)).offences == []


async def go_alone_after_missing_a_delete(world, clients, faults, operator):
    await write(clients)
    await asyncio.sleep(1)
    with faults.isolated("west"):
        await write(clients, deleted=True)
        for name in (stopped := world.named("east") + world.named("witness")):
            world.kill(name)
    await asyncio.sleep(1)
    refusal = await operator.order(Failover("west", confirm_down=("east", "witness")))
    assert refusal.outcome == "refused"
    assert "--accept-missed-deletes" in refusal.reason
    assert await found(clients, "west") == "unavailable"
    for name in stopped:
        world.start(name)


def test_a_site_that_may_have_missed_a_delete_does_not_go_on_alone():
    assert run_script(go_alone_after_missing_a_delete, Layout()).offences == []


async def go_alone_behind_a_firewall_that_rejects(world, clients, faults, operator):
    async def reject(node, *_):
        raise NotDelivered(node)

    await write(clients)
    await asyncio.sleep(1)
    with pytest.MonkeyPatch.context() as patch, faults.isolated("west"):
        patch.setattr(world.services["west-keeper-0"], "_network", SimpleNamespace(call=reject))
        await write(clients, deleted=True)
        with faults.stopped("east", "witness"):
            await operator.order(Failover("west", confirm_down=("east", "witness")))
            await asyncio.sleep(1)
            return await found(clients, "west") in ("unavailable", "absent")


def test_a_site_whose_connections_were_rejected_serves_no_key_that_the_others_deleted():
    assert holds(go_alone_behind_a_firewall_that_rejects, Layout())


class SeeBothStop:
    def __init__(self, site, first, second):
        self.site, self.places = site, (first, second)

    async def __call__(self, world, clients, faults, operator):
        version = await write(clients)
        await asyncio.sleep(1)
        with faults.stopped(self.places[0]):
            await asyncio.sleep(10)
            with faults.stopped(self.places[1]):
                await asyncio.sleep(10)
                order = Failover(self.site, confirm_down=self.places)
                assert "--accept-missed-deletes" in (await operator.order(order)).reason
                order = Failover(self.site, confirm_down=self.places, accept_missed_deletes=True)
                assert (await operator.order(order)).outcome == "needs_attention"
                await asyncio.sleep(1)
                assert await found(clients, self.site) == version


@pytest.mark.parametrize(
    "places",
    [
        ("east", "west", "witness"),
        ("east", "witness", "west"),
        ("west", "east", "witness"),
        ("west", "witness", "east"),
    ],
)
def test_a_site_that_saw_the_others_stop_goes_on_only_if_missed_deletes_are_accepted(places):
    assert run_script(SeeBothStop(*places), Layout()).offences == []


async def restart_a_lone_site_that_the_others_have_left_behind(world, clients, faults, operator):
    await write(clients)
    await asyncio.sleep(1)
    with faults.stopped("west", "witness"):
        await operator.order(Failover("east", confirm_down=("west", "witness"), accept_missed_deletes=True))
        for name in world.named("east"):
            world.kill(name)
    await asyncio.sleep(2)
    await operator.order(Failover("west", confirm_down=("east",)))
    await write(clients, "west", deleted=True)
    with faults.isolated("east"):
        for name in world.named("east"):
            world.start(name)
        await asyncio.sleep(5)
        assert await found(clients, "east") == "unavailable"


def test_a_lone_site_that_restarts_serves_nothing_until_it_meets_another_place():
    assert run_script(restart_a_lone_site_that_the_others_have_left_behind, Layout()).offences == []


class LoseTheFirstCommit:
    """Once armed, the database drops one commit without an answer, so that its intent stays open."""

    def __init__(self, rows):
        self._commit, rows.commit, self.armed = rows.commit, self, False

    async def __call__(self, writes, floors, **_):
        if self.armed:
            self.armed = False
            raise StoreError("the connection was lost")
        return await self._commit(writes, floors)


async def go_alone_with_a_delete_open(world, clients, faults, operator):
    [rows] = world.storage.sites["east"].rows
    database = LoseTheFirstCommit(rows)
    version = await write(clients)
    database.armed = True
    assert (await clients.write(replace(clients.new_put(FILE), deleted=True), "east")).outcome == "unknown"
    await write(clients, condition=Condition(one_of=(version,)))
    with faults.stopped("west", "witness"):
        await asyncio.sleep(0.5)
        await operator.order(Failover("east", confirm_down=("west", "witness"), accept_missed_deletes=True))
        assert rows.head(FILE).last_delete == 0


def test_a_writer_that_goes_on_alone_slips_no_delete_under_a_conditional_write():
    assert run_script(go_alone_with_a_delete_open, Layout()).offences == []


async def resend_what_a_restored_database_cannot_vouch_for(world, clients, faults, operator):
    faults.loses_data = True
    [rows] = world.storage.sites["east"].rows
    database, backup = LoseTheFirstCommit(rows), copy.deepcopy(rows.tables)
    await write(clients)
    await asyncio.sleep(1)
    database.armed, change = True, replace(clients.new_put(FILE), idempotent=True)
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(Admission, "settle", lambda *_: None)  # Or the scribe would ask before the restore.
        assert (await clients.write(change, "east")).outcome == "unknown"
    await write(clients)
    await asyncio.sleep(0.5)
    rows.restore(backup)
    await asyncio.sleep(10)
    assert (await clients.write(change, "east", resend=True)).outcome == "unknown"


def test_a_write_that_is_only_presumed_committed_is_not_confirmed():
    assert run_script(resend_what_a_restored_database_cannot_vouch_for, Layout()).offences == []


async def go_alone_after_missing_a_failover(world, clients, faults, operator):
    with faults.lagging("rows", 30):
        await write(clients, key=FILES[1])
        with faults.isolated("east"):
            await operator.order(Failover("west"))
            for name in (stopped := world.named("west") + world.named("witness")):
                world.kill(name)
    await operator.order(Failover("east", confirm_down=("west", "witness"), accept_missed_deletes=True))
    for name in stopped:
        world.start(name)


def test_a_write_that_a_voided_failover_took_as_lost_ends_at_both_sites():
    assert run_script(go_alone_after_missing_a_failover, Layout()).offences == []


async def restart_the_old_writer_behind_a_cut(world, clients, faults, operator):
    await write(clients)
    await asyncio.sleep(1)
    with contextlib.ExitStack() as later:
        with faults.stopped("east", "witness"):
            await operator.order(Failover("west", confirm_down=("east", "witness"), accept_missed_deletes=True))
            later.enter_context(faults.isolated("west"))
        await asyncio.sleep(8)
        assert (await clients.write(clients.new_put(FILE), "east")).outcome == "refused"
        await write(clients, "west")


def test_two_places_that_restart_do_not_write_while_the_third_may_be_going_on_alone():
    assert run_script(restart_the_old_writer_behind_a_cut, Layout()).offences == []


async def come_up_without_the_standby(world, clients, faults, operator):
    with faults.stopped("west"):
        with faults.stopped("east", "witness"):
            await asyncio.sleep(1)
        await asyncio.sleep(5)
        assert (await operator.order(Failover("east"))).outcome == "refused"
        await operator.order(Failover("east", confirm_down=("west",)))
        await write(clients)
        await write(clients, deleted=True)


def test_the_operators_word_reopens_them():
    assert run_script(come_up_without_the_standby, Layout()).offences == []


async def hear_late_from_a_life_that_an_old_disk_has_forgotten(world, clients, faults, operator):
    backup = world.disks["west-keeper-0"].backup()
    await asyncio.sleep(2)
    last_tick = world.disks["west-keeper-0"].facts().tick
    world.kill("west-keeper-0")
    world.disks["west-keeper-0"] = world.new_disk()
    world.disks["west-keeper-0"].restore(backup)
    world.start("west-keeper-0")
    await asyncio.sleep(5)
    await world.ask("west-web-0", world.network.call("east-keeper-0", Gossip("west-keeper-0", last_tick + 40), 1), 2)
    world.kill("west-keeper-0")
    world.start("west-keeper-0")
    await asyncio.sleep(1)


def test_a_refilled_keeper_is_not_taken_for_an_old_one_again():
    outcome = run_script(hear_late_from_a_life_that_an_old_disk_has_forgotten, Layout())
    assert outcome.offences == []
    assert sum(times for path, times in outcome.reached.items() if "an old copy" in path) == 1


async def restore_a_keeper_that_only_the_silent_site_has_heard_from(world, clients, faults, operator):
    with faults.cut([("east", "witness"), ("witness", "east"), ("west", "witness"), ("witness", "west")]):
        await asyncio.sleep(1)
        backup = world.disks["east-keeper-0"].backup()
        await write(clients, key=FILES[1])
        for name in ("west-keeper-0", "east-keeper-0", "east-scribe-0"):
            world.kill(name)
        await asyncio.sleep(1)
        world.links._held.clear()  # Or the healed link might bring the write to the witness after all.
    world.disks["east-keeper-0"] = world.new_disk()
    world.disks["east-keeper-0"].restore(backup)
    world.start("east-keeper-0")
    world.start("east-scribe-0")
    await asyncio.sleep(8)
    assert world.state().epoch == 1
    world.start("west-keeper-0")


def test_no_epoch_is_built_on_an_old_disk_that_the_database_is_ahead_of():
    assert run_script(restore_a_keeper_that_only_the_silent_site_has_heard_from, Layout()).offences == []


async def restart_the_writer_while_a_fenced_site_goes_on(world, clients, faults, operator):
    await write(clients)
    await asyncio.sleep(1)
    await operator.order(Failover("west"))
    await asyncio.sleep(2)
    with contextlib.ExitStack() as later:
        with faults.stopped("west", "witness"):
            await asyncio.sleep(1)
            await operator.order(Failover("east", confirm_down=("west", "witness"), accept_missed_deletes=True))
            later.enter_context(faults.isolated("east"))
        await asyncio.sleep(8)
        await write(clients, "east", FILES[1])
        assert (await clients.write(replace(clients.new_put(FILE), deleted=True), "west")).outcome == "refused"


def test_two_places_that_restart_wait_for_a_fenced_site_too():
    assert run_script(restart_the_writer_while_a_fenced_site_goes_on, Layout()).offences == []


async def get_an_unknown_row_from_a_site_that_was_given_up_on(world, clients, faults, operator):
    [east], [west] = (world.storage.sites[site].rows for site in ("east", "west"))
    with faults.stopped("west"):
        await operator.order(Failover("east", confirm_down=("west",)))
        unknown = await write(clients)
        east_is_down = contextlib.ExitStack()
        east_is_down.enter_context(faults.stopped("east"))
    with east_is_down:
        order = Failover("west", confirm_down=("east",), accept_missed_deletes=True)
        assert (await operator.order(order)).outcome == "needs_attention"
        assert (await operator.order(Reconcile(give_up_on="east"))).outcome == "done"
        await west.copy_in([east.tables.revisions[unknown]])  # As replication would, once east's database is up.
        await asyncio.sleep(120)  # The journal moves on, so east will be copied in full.
    await asyncio.sleep(5)
    await operator.order(Rejoin("east"))
    assert [finding.version for finding in world.storage.sites["west"].findings()] == [unknown]


def test_what_a_site_wrote_unseen_is_listed_when_it_rejoins_though_it_was_given_up_on():
    layout = Layout(witness=False, journal_records=400)
    assert run_script(get_an_unknown_row_from_a_site_that_was_given_up_on, layout).offences == []


async def resend_a_delete_to_a_site_that_writes_alone(world, clients, faults, operator):
    await write(clients)
    delete = replace(clients.new_put(FILE), deleted=True, idempotent=True)
    await clients.write(delete, "east")
    with faults.stopped("west", "witness"):
        await operator.order(Failover("east", confirm_down=("west", "witness"), accept_missed_deletes=True))
        await asyncio.sleep(2)
        assert (await clients.write(delete, "east", resend=True)).outcome == "unknown"
    await asyncio.sleep(15)
    assert (await clients.write(delete, "east", resend=True)).outcome == "acknowledged"


def test_a_site_confirms_no_resent_delete_until_a_second_place_is_back():
    assert run_script(resend_a_delete_to_a_site_that_writes_alone, Layout()).offences == []


@contextlib.asynccontextmanager
async def unseen_and_restored(stage):
    """East goes on without what west does in this block. West's databases then go back to before it."""
    faults, others = stage.faults, ("west", "witness") if stage.world.layout.witness else ("west",)
    await asyncio.sleep(2)
    with contextlib.ExitStack() as west_is_down:
        with faults.stopped("east"):
            await asyncio.sleep(2)
            await stage.fail_over("west")
            restore = stage.back_up("west")
            yield
            west_is_down.enter_context(faults.stopped(*others))
        await asyncio.sleep(2)
        await stage.order(Failover("east", confirm_down=others, accept_missed_deletes=True))
        await restore()
    await asyncio.sleep(5)


def east_s_lines(world):
    return [(line.version, line.finding, line.state) for line in world.storage.sites["east"].findings(each=True)]


async def restore_a_lone_site_before_it_rejoins(decided, world, *cast):
    """Only its keeper still names the put. An earlier release acknowledged it before its outcome was recorded."""
    stage = Stage(world, *cast)
    async with unseen_and_restored(stage):
        earlier = await write(stage.clients, "west")
        with pytest.MonkeyPatch.context() as early:
            if not decided:
                acknowledge_early(early)
            version = await write(stage.clients, "west")
        if decided:
            await asyncio.sleep(1)
    assert (await stage.order(Rejoin("west"))).outcome == "needs_attention"
    last = "lost" if decided else "maybe_lost"
    assert sorted(east_s_lines(world)) == [(earlier, "lost", "open"), (version, last, "open")]
    assert (await stage.order(Reconcile(give_up_on="west"))).outcome == "done"


@pytest.mark.parametrize("witness", [False, True])
@pytest.mark.parametrize("decided", [False, True])
def test_a_lone_site_s_write_is_listed_though_its_database_was_restored_before_the_rejoin(
    monkeypatch, decided, witness
):
    if not decided:
        monkeypatch.setattr(Ballot, "opening_state", open_as_an_earlier_release)
    assert run_script(partial(restore_a_lone_site_before_it_rejoins, decided), Layout(witness=witness)).offences == []


async def restore_over_an_unseen_delete(world, clients, *cast):
    stage = Stage(world, clients, *cast)
    await write(clients)
    async with unseen_and_restored(stage):
        await write(clients, "west")
        await write(clients, "west", deleted=True)
    assert (await stage.order(Rejoin("west"))).outcome == "done"
    assert [(await clients.read(FILE, site)).outcome for site in ("east", "west")] == ["absent"] * 2


def test_an_unseen_delete_stands_though_its_database_was_restored_before_the_rejoin():
    assert run_script(restore_over_an_unseen_delete, Layout()).offences == []


async def report_an_older_put_last(world, *cast):
    """The backup has the older put, whose outcome follows the newer one's in the journal, on another page."""
    stage = Stage(world, *cast)
    async with unseen_and_restored(stage):
        with pytest.MonkeyPatch.context() as early:
            acknowledge_early(early)
            older = await write(stage.clients, "west")
        restore = stage.back_up("west")
        version = await write(stage.clients, "west")
        await asyncio.sleep(4)  # The scribe asks the database about the older.
        entries = stage.world.disks["west-keeper-0"].entries(older)
        assert [one for entry in entries for one, _ in entry.records().fates] == [version, older]
    await restore()
    await asyncio.sleep(5)
    with patch.object(voided, "_PAGE", 1):
        await stage.order(Rejoin("west"))
    assert (version, "lost", "open") in east_s_lines(world)


def test_an_older_put_that_a_lone_site_still_has_hides_no_newer_one():
    assert run_script(report_an_older_put_last, Layout(witness=False)).offences == []
