"""Both sites are restored from backups, with empty keepers. It is the one way to undo a wrong delete."""

import asyncio
import copy
from dataclasses import replace
from functools import partial

import pytest
from steps import FILE, PAGE, write

from siteswitch.guard import OutcomeUnknown
from siteswitch.protocol.operations import Failover, Rejoin, Switch
from siteswitch_lab.simulation.clients import FILES, KEYS, PAGES
from siteswitch_lab.simulation.layout import SITES, Layout
from siteswitch_lab.simulation.run import run_script


def back_up(site):
    tables, bodies = [copy.deepcopy(rows.tables) for rows in site.rows], site.bodies.values()
    parts = [{name: copy.copy(part) for name, part in vars(store).items()} for store in bodies]

    def restore():
        for rows, backup in zip(site.rows, tables, strict=True):
            rows.restore(copy.deepcopy(backup))
        for store, backup in zip(bodies, parts, strict=True):
            vars(store).update({name: copy.copy(part) for name, part in backup.items()})

    return restore


async def undo_a_delete(to, world, clients, faults, operator):
    faults.loses_data = True
    for site in ("west", "east"):
        assert (await operator.order(Switch(site))).outcome == "done"
    puts = {key: await clients.write(clients.new_put(key), "east") for key in KEYS}
    await asyncio.sleep(3)
    backups = [back_up(site) for site in world.storage.sites.values()]
    history = copy.deepcopy(clients.record), copy.copy(world.storage.committed), set(world.storage.tombstones)
    delete = await clients.write(replace(clients.new_put(FILES[0]), deleted=True), "east")
    assert delete.outcome == "acknowledged"
    await asyncio.sleep(5)
    with faults.stopped("east", "west", "witness"):
        await asyncio.sleep(4)
        for restore in backups:
            restore()
        for name in world.disks:
            world.disks[name] = world.new_disk()
    await asyncio.sleep(5)

    assert world.state() is None
    assert (await clients.read(FILES[0], "east")).outcome == "unavailable"
    status = await world.ask("east-controller-0", world.services["east-controller-0"].status(), 5)
    assert all("the journal has been lost" in site.problems[0] for site in status.sites.values())
    for order in (Switch("east"), Switch("west"), Failover("west"), Rejoin("west")):
        refusal = await operator.order(order)
        assert (refusal.outcome, "--accept-backup" in refusal.reason) == ("refused", True)

    # The promises do not cover what the operator gives up.
    clients.record, world.storage.committed, world.storage.tombstones = history
    operator.commands.clear()
    failover = await operator.order(Failover(to, accept_backup=True))
    assert (failover.outcome, failover.writer, failover.complete) == ("needs_attention", to, False)
    assert failover.epoch > 1000
    other = world.config.peer_of(to)
    assert (await operator.order(Failover(other, accept_backup=True))).outcome == "refused"
    assert (await operator.order(Rejoin(other))).outcome == "done"
    for site in (to, other):
        for key, put in puts.items():
            assert (await clients.read(key, site)).found.version == put.version


@pytest.mark.parametrize("to", ["east", "west"])
def test_restored_sites_open_only_on_the_operators_word_and_then_serve_the_backup(to):
    assert run_script(partial(undo_a_delete, to), Layout(shards=2)).offences == []


async def restart_the_controller_that_accepts_a_backup(world, clients, faults, operator):
    async def restart():
        await struck.wait()
        await asyncio.sleep(1)
        world.kill("east-controller-0")
        for name in (*world.named("east", "scribe"), "east-controller-0"):
            world.start(name)

    def strike():
        for scribe in world.named("east", "scribe"):
            world.kill(scribe)
        struck.set()

    faults.loses_data, struck = True, asyncio.Event()
    put = await clients.write(clients.new_put(KEYS[0]), "east")
    await asyncio.sleep(3)
    world.events.tripwires["Seize"] = strike
    backups = [back_up(site) for site in world.storage.sites.values()]
    await asyncio.gather(restart(), go_on_from(backups, world, clients, faults, operator))
    assert (await operator.order(Rejoin("west"))).outcome == "done"
    assert (await clients.read(KEYS[0], "west")).found.version == put.version


def test_a_controller_s_successor_goes_on_from_the_backup():
    assert run_script(restart_the_controller_that_accepts_a_backup, Layout()).offences == []


async def go_on_from(backups, world, clients, faults, operator):
    """The runbook's steps, up to the rejoin. The promises do not cover what came before."""
    with faults.stopped("east", "west", "witness"):
        await asyncio.sleep(4)
        for restore in backups:
            restore()
        for name in world.disks:
            world.disks[name] = world.new_disk()
    await asyncio.sleep(5)
    assert (await operator.order(Failover("east", accept_backup=True))).writer == "east"


def remember(world, clients):
    """Returns what makes the judge forget all that is written from now on."""
    history = copy.deepcopy(clients.record), copy.copy(world.storage.committed), set(world.storage.tombstones)

    def forget():
        clients.record, world.storage.committed, world.storage.tombstones = history

    return forget


async def restore_a_later_standby(world, clients, faults, operator):
    faults.loses_data, (east, west), again = True, world.storage.sites.values(), PAGES[2]
    await write(clients, PAGE, links=())
    await asyncio.sleep(3)
    backups = [back_up(east)]
    for name in world.named("west", "auditor"):  # Or they would retire the puts within a second.
        world.kill(name)
    for key, deleted in (FILE, False), (FILE, True), (PAGE, True), (again, False), (again, True), (again, False):
        last = await write(clients, key, deleted=deleted, links=())
    await asyncio.sleep(1)
    backups.append(back_up(west))
    for name in world.named("west", "auditor"):
        world.start(name)
    await go_on_from(backups, world, clients, faults, operator)
    guard = world.services["east-web-0"]
    await world.ask("east-web-0", guard.get(*PAGE), 5)  # East's backup has it, and now so has its cache.
    assert (await operator.order(Rejoin("west"))).outcome == "done"
    for site in SITES:
        assert [(await clients.read(key, site)).outcome for key in (FILE, PAGE)] == ["absent", "absent"]
        assert (await clients.read(again, site)).found.data == world.storage.committed[last].revision.data
    assert {finding.state for finding in east.findings() if finding.key == FILE} <= {"removed"}


def test_the_deletes_of_a_later_backup_stand_at_both_sites_and_no_put_beneath_them_is_replayed():
    assert run_script(restore_a_later_standby, Layout()).offences == []


async def restore_shards_that_were_backed_up_in_turn(world, clients, faults, operator):
    faults.loses_data, (east, west) = True, world.storage.sites.values()
    early = east.rows[0]
    edited, deleted, new, *_ = [key for key in PAGES if east.shard(key) is early]
    for key in edited, deleted:
        await write(clients, key, links=())
    await asyncio.sleep(3)
    tables = copy.deepcopy(early.tables)
    await write(clients, deleted, deleted=True)
    later = {key: await write(clients, key, links=()) for key in (edited, edited, new)}
    await write(clients, next(key for key in PAGES if east.shard(key) is not early), links=())
    await asyncio.sleep(3)
    await go_on_from([back_up(east), back_up(west), lambda: early.restore(tables)], world, clients, faults, operator)
    assert not early.head(deleted).deleted
    assert (await operator.order(Rejoin("west"))).outcome == "done"
    for site in SITES:
        assert (await clients.read(deleted, site)).outcome == "absent"
        for key, version in later.items():
            assert (await clients.read(key, site)).found.data == world.storage.committed[version].revision.data


def test_a_shard_that_was_backed_up_before_the_others_gets_what_the_other_site_has_beyond_it():
    assert run_script(restore_shards_that_were_backed_up_in_turn, Layout(shards=2)).offences == []


async def restore_from_the_history_that_was_given_up(site, world, clients, faults, operator):
    faults.loses_data, storage = True, world.storage.sites[site]
    first = {key: await write(clients, key, links=()) for key in (FILE, PAGE)}
    await asyncio.sleep(3)
    backups, forget = [back_up(one) for one in world.storage.sites.values()], remember(world, clients)
    await write(clients, FILE, deleted=True)
    for _ in range(5):
        await write(clients, PAGE, links=())
    await asyncio.sleep(5)
    abandoned = copy.deepcopy(storage.rows[0].tables)
    assert not abandoned.revisions.keys() & first.values()
    await go_on_from(backups, world, clients, faults, operator)
    forget()
    assert (await operator.order(Rejoin("west"))).outcome == "done"
    await asyncio.sleep(3)
    await faults.restore(storage.servers["rows"][0], abandoned)
    await asyncio.sleep(10)
    assert (await operator.order(Switch("west"))).outcome == "done"
    for one in world.storage.sites.values():
        assert {key: one.shard(key).head(key).version for key in first} == first
        assert all(one.is_whole(one.shard(key).head(key)) for key in first)


@pytest.mark.parametrize("site", SITES)
def test_a_backup_of_a_history_that_was_given_up_is_copied_afresh(site):
    assert run_script(partial(restore_from_the_history_that_was_given_up, site), Layout()).offences == []


async def restore_both_to_before_the_journal(world, clients, faults, operator):
    faults.loses_data, (east, west) = True, world.storage.sites.values()
    first = {PAGE: await write(clients, PAGE, links=())}
    await asyncio.sleep(2)
    backups = [copy.deepcopy(east.rows[0].tables)]
    first[FILE] = await write(clients, FILE)
    await asyncio.sleep(2)
    backups.append(copy.deepcopy(west.rows[0].tables))
    await outgrow(world, first[FILE])
    for site, backup in zip((east, west), backups, strict=True):
        site.rows[0].restore(backup)
    await asyncio.sleep(10)
    status = await world.ask("east-controller-0", world.services["east-controller-0"].status(), 5)
    assert "`failover --to east --accept-backup`" in status.sites["east"].note
    assert (await operator.order(Failover("west", accept_backup=True))).outcome == "refused"
    assert (await operator.order(Failover("east", accept_backup=True))).outcome == "needs_attention"
    await asyncio.sleep(10)
    for site in SITES:
        assert {key: (await clients.read(key, site)).found.version for key in first} == first


def test_two_databases_that_are_older_than_the_journal_go_on_with_what_either_has_on_the_operators_word():
    assert run_script(restore_both_to_before_the_journal, Layout(journal_records=400)).offences == []


async def outgrow(world, version):
    guard = world.services["east-web-0"]
    while max(next(disk.entries(0)).previous for disk in world.disks.values()) < version + 1000:
        await world.ask("east-web-0", guard.put("page", "filler"), 5)
    await world.ask("east-web-0", guard.delete("page", "filler"), 5)


async def resend_from_the_gap(world, clients, faults, operator):
    def put():
        return world.ask("east-web-0", guard.put("page", "resent", idempotency_key="once"), 30)

    faults.loses_data, guard = True, world.services["east-web-0"]
    await asyncio.sleep(4)
    backups = [(site.rows[0], copy.deepcopy(site.rows[0].tables)) for site in world.storage.sites.values()]
    await outgrow(world, (await put()).version)
    await world.ask("east-web-0", guard.delete("page", "resent"), 5)
    for rows, backup in backups:
        rows.restore(backup)
    await asyncio.sleep(10)
    assert (await operator.order(Failover("east", accept_backup=True))).outcome == "needs_attention"
    await asyncio.sleep(10)
    with pytest.raises(OutcomeUnknown):
        await put()
    assert world.storage.sites["east"].shard(key := ("page", "resent")).head(key).deleted


def test_a_resend_from_the_gap_before_the_journal_undoes_no_delete():
    assert run_script(resend_from_the_gap, Layout(journal_records=400)).offences == []


async def restore_the_new_writer_before_the_rejoin(world, clients, faults, operator):
    faults.loses_data, west = True, world.storage.sites["west"].rows[0]
    await asyncio.sleep(4)
    backup = copy.deepcopy(west.tables)
    await outgrow(world, version := await write(clients, FILE))
    await asyncio.sleep(2)
    with faults.stopped("east"):
        assert (await operator.order(Failover("west"))).outcome == "done"
        west.restore(backup)
        await asyncio.sleep(5)
        assert "--confirm-down east" in (await operator.order(Failover("west", accept_backup=True))).reason
    await asyncio.sleep(10)
    refusal = await operator.order(Failover("west", accept_backup=True))
    assert (refusal.outcome, "rejoin --site east" in refusal.reason) == ("refused", True)
    await operator.order(Rejoin("east"))
    await asyncio.sleep(10)
    assert (await clients.read(FILE, "west")).found.version == version


def test_no_backup_is_accepted_while_the_old_site_may_have_a_whole_copy():
    assert run_script(restore_the_new_writer_before_the_rejoin, Layout(journal_records=400)).offences == []


async def restore_a_bucket_from_between_two_returns(world, clients, faults, operator):
    faults.loses_data, west = True, world.storage.sites["west"]
    await write(clients, PAGE, links=())
    await asyncio.sleep(3)
    backups, forget = [back_up(one) for one in world.storage.sites.values()], remember(world, clients)
    await go_on_from(backups, world, clients, faults, operator)
    assert (await operator.order(Rejoin("west"))).outcome == "done"
    await asyncio.sleep(30)
    bucket = vars(west.bodies["blobs"])
    abandoned = {name: copy.copy(part) for name, part in bucket.items()}
    await go_on_from(backups, world, clients, faults, operator)
    forget()
    assert (await operator.order(Rejoin("west"))).outcome == "done"
    await write(clients, FILE)
    await asyncio.sleep(5)
    assert west.is_whole(head := west.shard(FILE).head(FILE))
    bucket.update(abandoned)
    await asyncio.sleep(10)
    assert west.is_whole(head)


def test_a_bucket_from_between_two_returns_to_the_same_backups_is_checked_in_full():
    assert run_script(restore_a_bucket_from_between_two_returns, Layout()).offences == []
