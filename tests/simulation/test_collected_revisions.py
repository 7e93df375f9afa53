"""A writer is restored from a backup older than the journal, and the other site has collected what lay beneath the
lost writes. Neither site has those revisions, so their keys are unavailable at both until the replay."""

import asyncio
import copy
from contextlib import contextmanager
from functools import partial
from unittest import mock

import pytest
from steps import FILE, PAGE, refuse, until, write

from siteswitch.guard import Condition, Unavailable
from siteswitch.protocol.operations import Failover, Reconcile, Rejoin
from siteswitch.recovery import worker
from siteswitch_lab.simulation.clients import PAGES
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script

EDITED, UNTOUCHED, UNUSED = PAGES[2:5]
"""The backup has an early revision of the first, and none of `PAGE`."""
SITES = ("east", "west")
LAYOUT = Layout(revisions=1, journal_records=40)


async def lose_writes_above_collected_ones(writer, world, clients, faults, operator):
    """Returns the other site, which has started again and has yet to rejoin."""
    faults.loses_data, other = True, "west" if writer == "east" else "east"
    [rows], [theirs] = world.storage.sites[writer].rows, world.storage.sites[other].rows
    for key in (EDITED, UNTOUCHED):
        await write(clients, key, links=())
    await asyncio.sleep(2)
    backup = copy.deepcopy(rows.tables)
    beneath = [await write(clients, key, links=()) for key in (PAGE, EDITED)]
    while min(next(disk.entries(0)).previous for disk in world.disks.values()) <= max(beneath):
        await write(clients, FILE)
    for key in (PAGE, EDITED):
        await write(clients, key, links=())
    await until(lambda: theirs.tables.revisions.keys().isdisjoint(beneath))
    world.kill(f"{writer}-auditor-0")  # It remembers entries that the keepers have collected.
    world.start(f"{writer}-auditor-0")
    down = (other, "witness") if writer == "east" else (other,)
    promote = worker.promote

    async def restore_first(*work):
        """A failover refuses a standby that is in this state already."""
        if not rows.restores:
            rows.restore(backup)
        await promote(*work)

    with faults.stopped(*down), mock.patch.object(worker, "promote", restore_first):
        await operator.order(Failover(writer, confirm_down=down, accept_missed_deletes=True))
        assert {loss.intent.key for loss in rows.tables.losses.values()} >= {PAGE, EDITED}
        assert rows.tables.losses.keys().isdisjoint(beneath)
    await asyncio.sleep(2)
    return other


@contextmanager
def no_replays(world):
    with pytest.MonkeyPatch.context() as patch:
        for site in world.storage.sites.values():
            patch.setattr(site.rows[0], "stranded", refuse)
        yield


async def expect_unavailable(world, clients, sites=SITES):
    for site in sites:
        outcomes = [(await clients.read(key, site)).outcome for key in (PAGE, EDITED, UNTOUCHED, UNUSED) * 2]
        assert outcomes == ["unavailable", "unavailable", "found", "absent"] * 2
    node = f"{world.state().writer}-web-0"
    guard = world.services[node]
    for call in (guard.keys(PAGE[0]), guard.put(*PAGE, condition=Condition(exists=False))):
        with pytest.raises(Unavailable, match="earlier revision"):
            await world.ask(node, call, 5)


async def expect_repaired(world, clients):
    for site in SITES:
        assert [(await clients.read(key, site)).outcome for key in (PAGE, EDITED)] == ["found", "found"]
    await until(lambda: not world.state().lacks_below)


async def nothing(*_):
    pass


async def replace_the_scribe(world, clients, faults, operator):
    before = world.state()
    world.kill(before.scribe)
    world.start(before.scribe)
    await until(lambda: world.state().epoch > before.epoch)


async def restart_both_sites(world, clients, faults, operator):
    with faults.stopped(*SITES):
        await asyncio.sleep(1)


async def fail_over_and_rejoin(world, clients, faults, operator):
    await operator.order(Failover("east"))
    await expect_unavailable(world, clients, ["east"])
    await operator.order(Rejoin("west"))


async def rejoin_ahead_of_the_replays(writer, meanwhile, world, clients, faults, operator):
    other = await lose_writes_above_collected_ones(writer, world, clients, faults, operator)
    with no_replays(world):
        assert (await operator.order(Rejoin(other))).outcome == "needs_attention"
        await meanwhile(world, clients, faults, operator)
        await asyncio.sleep(10)
        await expect_unavailable(world, clients)
    assert (await operator.order(Reconcile())).outcome == "done"
    await expect_repaired(world, clients)


@pytest.mark.parametrize(
    ("writer", "meanwhile"),
    [("east", nothing), *(("west", one) for one in (replace_the_scribe, restart_both_sites, fail_over_and_rejoin))],
)
def test_a_site_that_rejoins_a_restored_writer_denies_no_key(writer, meanwhile):
    assert run_script(partial(rejoin_ahead_of_the_replays, writer, meanwhile), LAYOUT).offences == []


async def lose_the_replays_to_a_second_restore(world, clients, faults, operator):
    await lose_writes_above_collected_ones("west", world, clients, faults, operator)
    [rows] = world.storage.sites["east"].rows
    with no_replays(world):
        await operator.order(Rejoin("east"))
    backup = copy.deepcopy(rows.tables)
    assert (await operator.order(Reconcile())).outcome == "done"
    await expect_repaired(world, clients)
    with no_replays(world):
        with faults.stopped("west"):
            rows.restore(backup)
            await operator.order(Failover("east"))
            await expect_unavailable(world, clients, ["east"])
        await asyncio.sleep(2)
        await operator.order(Rejoin("west"))
        await expect_unavailable(world, clients)
    assert (await operator.order(Reconcile())).outcome == "done"
    await expect_repaired(world, clients)


def test_nor_does_one_whose_backup_lacks_the_replays():
    assert run_script(lose_the_replays_to_a_second_restore, LAYOUT).offences == []


async def give_up_a_write_above_a_collected_one(world, clients, faults, operator):
    """As in seeds 60820 and 60937 of release 0.6.0."""
    await lose_writes_above_collected_ones("west", world, clients, faults, operator)
    for site in world.storage.sites.values():
        site.bodies["blobs"].lose(list(site.bodies["blobs"].objects))
    assert (await operator.order(Rejoin("east"))).outcome == "needs_attention"
    assert (await operator.order(Reconcile(give_up_on="east"))).outcome == "done"
    for name, site in world.storage.sites.items():
        assert (await clients.read(FILE, name)).outcome == "absent"
        assert (head := site.shard(FILE).head(FILE)) and head.deleted
    lines = world.storage.sites["west"].findings()
    assert {(line.state, line.note) for line in lines if line.key == FILE} == {("given_up", "removed")}


def test_a_key_that_is_given_up_with_nothing_left_gets_a_tombstone():
    assert run_script(give_up_a_write_above_a_collected_one, LAYOUT).offences == []
