"""Every stranded write is replayed, kept or closed, and none leaves its key without a body."""

import asyncio
from dataclasses import replace

from steps import FILE, PAGE, lines, refuse, until, write

from siteswitch.protocol.journal import Fate
from siteswitch.protocol.keys import Condition
from siteswitch.protocol.messages.scribes import Standing
from siteswitch.protocol.operations import Failover, Reconcile, Rejoin
from siteswitch.scribe.term import Term
from siteswitch_lab.simulation.clients import FILES
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script


async def lose_a_file_and_its_conditional_delete(world, clients, faults, operator):
    world.kill("west-auditor-0")
    with faults.lagging("rows", 30):
        await write(clients, FILES[0], deleted=True, condition=Condition(one_of=(await write(clients, FILES[0]),)))
        await asyncio.sleep(2)
        with faults.stopped("east"):
            await operator.order(Failover("west"))
    world.start("west-auditor-0")


def test_a_lost_write_that_its_own_site_deleted_does_not_stay_open():
    assert run_script(lose_a_file_and_its_conditional_delete, Layout()).offences == []


async def strand_a_row_whose_body_is_swept(world, clients, faults, operator):
    [blobs] = world.storage.sites["east"].servers["blobs"]
    world.kill("west-auditor-0")
    with faults.lagging("rows", 8):
        await write(clients, FILES[0])
        await write(clients, FILES[0], deleted=True)
        await asyncio.sleep(2)
        world.loop.pause(blobs.process)
        unfinished = asyncio.create_task(clients.write(clients.new_put(FILES[0]), "east"))
        await asyncio.sleep(0.3)
        await operator.order(Failover("west"))
        await asyncio.sleep(6)
    world.loop.resume(blobs.process)
    await unfinished
    world.start("west-auditor-0")


def test_a_stranded_row_that_outlived_its_body_does_not_keep_a_finding_open():
    assert run_script(strand_a_row_whose_body_is_swept, Layout()).offences == []


async def rejoin_with_the_tombstones_lane_slow(world, clients, faults, operator):
    """The only whole copy of a file is at the old site, under a write that was lost."""
    await asyncio.sleep(3)
    with faults.lagging("blobs", 30):
        version = await write(clients, FILES[0])
        await asyncio.sleep(0.5)
        with faults.lagging("rows", 30):
            await write(clients, FILES[0])
            await asyncio.sleep(1)
            with faults.stopped("east"):
                await operator.order(Failover("west"))
                world.kill("east-controller-0")  # So the old site does not hear of the open findings.
    await asyncio.sleep(2)
    # The old site is told to rejoin, and cannot set the lost write aside just yet.
    [rows] = world.storage.sites["east"].rows
    strand, rows.strand = rows.strand, refuse
    state = world.state()
    rejoin = world.network.call(state.scribe, Standing("east", "rejoining", state.operation), 2)
    await world.ask("west-web-0", rejoin, 3)
    await asyncio.sleep(2)
    rows.strand = strand
    world.start("east-controller-0")
    assert version in rows.tables.revisions


def test_an_old_site_collects_nothing_under_a_lost_write_that_it_has_not_set_aside():
    assert run_script(rejoin_with_the_tombstones_lane_slow, Layout(revisions=1)).offences == []


async def end_as_a_conflict_under_a_dangling_head(world, clients, faults, operator):
    [east], [west] = (site.rows for site in world.storage.sites.values())
    world.kill("west-auditor-0")
    with faults.lagging("rows", 30):
        await write(clients)
        world.kill("east-scribe-0")
        world.start("east-scribe-0")
        await asyncio.sleep(2)
        await west.copy_in(await east.revisions([await write(clients)]))  # The later epoch's row arrives alone.
        with faults.stopped("east"):
            await operator.order(Failover("west"))
    world.start("west-auditor-0")


def test_a_conflict_does_not_leave_its_key_without_a_body():
    assert run_script(end_as_a_conflict_under_a_dangling_head, Layout()).offences == []


async def lose_the_row_of_a_listed_file_at_both_sites(world, clients, faults, operator):
    faults.loses_data = True
    [east], [west] = (site.rows for site in world.storage.sites.values())
    world.kill("west-auditor-0")
    world.kill("east-auditor-0")
    version = await write(clients)
    await write(clients, PAGE, links=(FILE,))
    await asyncio.sleep(1)
    for rows in (east, west):
        rows.tables.versions[FILE].remove(rows.tables.revisions.pop(version).version)
    world.start("west-auditor-0")
    world.start("east-auditor-0")


def test_an_audit_finds_a_page_that_lists_a_file_which_no_site_has():
    assert run_script(lose_the_row_of_a_listed_file_at_both_sites, Layout()).offences == []


async def go_on_alone_in_turn(world, clients, faults, operator):
    """East's own failover, which west's outranks, records as lost two writes that never committed."""
    await write(clients, PAGE)
    await asyncio.sleep(1)
    with faults.isolated("west"):
        unfinished = asyncio.gather(*(clients.write(clients.new_put(PAGE), "east") for _ in range(2)))
        await asyncio.sleep(0.3)
        with faults.stopped("east"):
            await operator.order(Failover("west", confirm_down=("east",)))
        await unfinished
        with faults.stopped("west"):
            await asyncio.sleep(1)
            await operator.order(Failover("east", confirm_down=("west",)))
    await asyncio.sleep(10)


def test_a_write_that_the_losing_site_never_committed_does_not_keep_a_finding_open():
    assert run_script(go_on_alone_in_turn, Layout(witness=False)).offences == []


async def replay_a_write_before_its_first_finding_returns(world, clients, faults, operator):
    [east] = world.storage.sites["east"].rows
    world.kill("east-controller-0")
    with faults.lagging("rows", 30), faults.lagging("blobs", 30):
        lost = await write(clients)
        await asyncio.sleep(0.5)
        with faults.isolated("east"):
            await operator.order(Failover("west"))
        with faults.stopped("west"):
            world.start("east-controller-0")
            await asyncio.sleep(2)
            await operator.order(Failover("east"))
            await operator.order(Reconcile(give_up_on="west"))
            await until(lambda: lost in east.tables.released)
            await asyncio.sleep(3)  # Its body is swept.
    assert (await operator.order(Rejoin("west"))).outcome == "done"
    assert [f.state for f in world.storage.sites["east"].findings() if f.key == FILE] == ["restored", "restored"]


def test_a_second_finding_of_a_write_that_was_replayed_does_not_stay_open():
    assert run_script(replay_a_write_before_its_first_finding_returns, Layout()).offences == []


async def forget_the_fate_of_a_write_whose_request_is_remembered(world, clients, faults, operator):
    [west], [blobs] = world.storage.sites["west"].rows, world.storage.sites["east"].servers["blobs"]
    west.copy_in = refuse
    with faults.lagging("rows", 30):
        world.loop.pause(blobs.process)
        unfinished = asyncio.create_task(write(clients, idempotent=True))
        await asyncio.sleep(0.5)
        await until(lambda: world.disks["west-keeper-0"].backup())
        backup = world.disks["west-keeper-0"].backup()  # It has the intent, and no fate.
        world.loop.resume(blobs.process)
        lost = await unfinished
        await until(lambda: west.tables.requests)
        with faults.stopped("east"):
            del west.copy_in
            world.kill("west-keeper-0")
            world.disks["west-keeper-0"] = world.new_disk()
            world.disks["west-keeper-0"].restore(backup)
            world.start("west-keeper-0")
            await asyncio.sleep(1)
            failover = await operator.order(Failover("west", confirm_down=("east",)))
            assert lines(world, "west", failover, FILE) == [("maybe_lost", lost)]
    for name in world.named(role="auditor"):  # One still holds the stand-in for `copy_in`.
        world.kill(name)
        world.start(name)


def test_a_failover_does_not_take_a_write_for_a_resend_of_itself():
    assert run_script(forget_the_fate_of_a_write_whose_request_is_remembered, Layout(witness=False)).offences == []


async def lose_two_writes_that_were_only_presumed(world, clients, faults, operator):
    decide = Term.decide

    def presume(term, fates):
        decide(term, [(version, Fate.PRESUMED if fate == Fate.COMMITTED else fate) for version, fate in fates])

    Term.decide = presume  # The script has a process of its own.
    with faults.lagging("rows", 30):
        puts = [replace(clients.new_put(key), idempotent=False) for key in FILES[:2]]
        for put in puts:
            assert (await clients.write(put, "east")).outcome == "acknowledged"
        await asyncio.sleep(0.5)
        Term.decide = decide
        with faults.stopped("east"):
            await asyncio.sleep(1)
            await operator.order(Failover("west"))
    await operator.order(Rejoin("east"))
    for put in puts:
        assert (await clients.read(put.key, "west")).found.data == put.data


def test_each_presumed_write_is_replayed():
    assert run_script(lose_two_writes_that_were_only_presumed, Layout()).offences == []


async def replace_a_write_that_a_voided_failover_took_as_lost(world, clients, faults, operator):
    with faults.lagging("rows", 30), faults.lagging("blobs", 30):
        await write(clients)
        with faults.stopped("east"):
            await operator.order(Failover("west", confirm_down=("east",)))
    with faults.stopped("west"):
        for _ in range(2):  # The second time, it counts past west.
            for name in world.named("east"):
                world.kill(name)
                world.start(name)
            await operator.order(Failover("east", confirm_down=("west",)))
        await write(clients)
        world.kill("west-controller-0")  # So east does not hear of its finding yet.
    await asyncio.sleep(3)
    state = world.state()
    assert state.writer == "east"
    await world.ask(
        "east-web-0", world.network.call(state.scribe, Standing("west", "rejoining", state.operation), 3), 5
    )
    await asyncio.sleep(10)
    world.start("west-controller-0")


def test_nothing_is_collected_before_a_rejoin_has_seen_what_the_other_site_took_as_lost():
    script = replace_a_write_that_a_voided_failover_took_as_lost
    assert run_script(script, Layout(witness=False, revisions=1)).offences == []
