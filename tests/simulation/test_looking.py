"""What the commands say when they can see only a part of a site, or of the journal."""

import asyncio
import copy

import pytest

from siteswitch.guard import Unavailable
from siteswitch.network.calls import Unreachable
from siteswitch.protocol.messages.keepers import Read, Renew
from siteswitch.protocol.messages.moves import Inherit, Inquire
from siteswitch.protocol.operations import Abort, Failover, Switch
from siteswitch.protocol.versions import show
from siteswitch_lab.simulation.clients import FILES, PAGES
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script


async def explain_without_a_cache(world, clients, faults, operator):
    name = "east-controller-0"
    write = await clients.write(clients.new_put(PAGES[0]), "east")
    await asyncio.sleep(2)
    with faults.hung(world.storage.sites["west"].servers["cache"]):
        sites = (await world.ask(name, world.services[name].explain(PAGES[0]), 30))["sites"]
    assert [sites[site]["served_as"] for site in ("east", "west")] == [show(write.version)] * 2
    assert [sites[site]["cached"] for site in ("east", "west")] == [False, None]


def test_a_silent_cache_hides_nothing_else():
    assert run_script(explain_without_a_cache, Layout()).offences == []


async def status_without_a_scribe(world, clients, faults, operator):
    async def taking():
        sites = (await world.ask("west-controller-0", world.services["west-controller-0"].status(), 30)).sites
        assert sites["east"].state == "writer"
        return [name for name, site in sites.items() if site.takes_writes]

    scribes = list(world.config.places["east"].scribes)
    await asyncio.sleep(10)
    assert await taking() == ["east"]
    for name in scribes:
        world.kill(name)
    await asyncio.sleep(10)
    assert await taking() == []
    for name in scribes:
        world.start(name)
    await asyncio.sleep(10)
    assert await taking() == ["east"]


def test_a_writer_with_no_scribe_is_not_said_to_take_writes():
    assert run_script(status_without_a_scribe, Layout()).offences == []


async def status_just_after_writes(world, clients, faults, operator):
    async def counts(site):
        name = f"{site}-controller-0"
        status = await world.ask(name, world.services[name].status(), 30)
        return status.at_risk_keys, status.sites["west"].stores["rows"].behind_keys

    await asyncio.sleep(10)
    assert await counts("west") == (0, 0)
    with faults.hung(world.storage.sites["west"].servers["content"]):
        for written, site in enumerate(("east", "west", "east", "west"), 1):
            assert (await clients.write(clients.new_put(PAGES[written]), "east")).outcome == "acknowledged"
            assert (await counts(site))[0] == written
    await asyncio.sleep(10)
    with faults.cut([("east", "west")]):
        assert (await clients.write(clients.new_put(PAGES[0]), "east")).outcome == "acknowledged"
        assert await counts("west") == (1, 1)


def test_status_counts_every_write_that_was_acknowledged_before_it_was_asked():
    assert run_script(status_just_after_writes, Layout()).offences == []


async def rehearse_with_the_journal_unread(world, clients, faults, operator):
    call = world.network.call

    async def read_nothing(node, message, timeout_s):
        if isinstance(message, Read):
            raise Unreachable("lost")
        return await call(node, message, timeout_s)

    await asyncio.sleep(10)
    world.network.call = read_nothing
    await asyncio.sleep(1)
    rehearsal = await operator.order(Switch("west", dry_run=True))
    assert rehearsal.outcome == "refused"
    assert rehearsal.reason.startswith("How far west trails is not known")
    world.network.call = call
    await asyncio.sleep(5)
    assert (await operator.order(Switch("west", dry_run=True))).reason.startswith("west is caught up")


def test_a_dry_run_does_not_call_an_unknown_lag_caught_up():
    assert run_script(rehearse_with_the_journal_unread, Layout()).offences == []


async def abort_with_silent_scribes(world, clients, faults, operator):
    call, aborts = world.network.call, []

    async def abort_unheard(node, message, timeout_s):
        if isinstance(message, Inquire) and message.cancel:
            raise Unreachable("lost")
        if isinstance(message, Inherit) and not aborts:
            aborts.append(world.loop.start(world.loop.outside, operator.order(Abort())))
            await asyncio.sleep(1)
        return await call(node, message, timeout_s)

    await asyncio.sleep(10)
    world.network.call = abort_unheard
    assert (await operator.order(Switch("west"))).outcome == "done"
    assert (await aborts[0]).outcome == "unknown"


def test_an_abort_that_no_scribe_heard_does_not_say_that_no_switch_is_draining():
    assert run_script(abort_with_silent_scribes, Layout()).offences == []


async def explain_across_a_slow_link(world, clients, faults, operator):
    name = "east-controller-0"
    write = await clients.write(clients.new_put(PAGES[0]), "east")
    await asyncio.sleep(2)
    with faults.lagging("rows", 4), faults.lagging("content", 8):
        sites = (await world.ask(name, world.services[name].explain(PAGES[0]), 90))["sites"]
    assert sites["west"]["served_as"] == show(write.version)


def test_stores_that_are_slow_to_reach_are_not_called_silent():
    assert run_script(explain_across_a_slow_link, Layout()).offences == []


async def status_without_a_database(world, clients, faults, operator):
    async def said_after(seconds):
        await asyncio.sleep(seconds)
        names = ("east-controller-0", "west-controller-0")
        seen = [(await world.ask(name, world.services[name].status(), 30)).sites["east"] for name in names]
        return {site.takes_writes for site in seen}

    east = world.storage.sites["east"]
    assert await said_after(10) == {True}
    with faults.hung(east.servers["rows"][-1:]):
        assert await said_after(8) == {False}
    assert await said_after(8) == {True}

    faults.loses_data, backup = True, copy.deepcopy(east.rows[1].tables)
    await asyncio.sleep(2)
    world.kill("east-auditor-0")
    east.rows[1].restore(backup)
    assert await said_after(8) == {False}
    assert (await clients.write(clients.new_put(PAGES[0]), "east")).outcome == "refused"
    world.start("east-auditor-0")
    assert await said_after(8) == {True}


def test_a_writer_with_a_silent_or_restored_database_is_not_said_to_take_writes():
    assert run_script(status_without_a_database, Layout(shards=2)).offences == []


async def look_from_two_places_that_were_stopped(world, clients, faults, operator):
    name = "west-controller-0"
    await asyncio.sleep(10)
    with faults.isolated("east"):
        with faults.stopped("west", "witness"):
            order = Failover("east", confirm_down=("west", "witness"), accept_missed_deletes=True)
            await operator.order(order)
        await asyncio.sleep(10)
        assert (await clients.write(clients.new_put(PAGES[0]), "east")).outcome == "acknowledged"
        status = await world.ask(name, world.services[name].status(), 30)
        assert (status.places_answering, status.at_risk_keys) == (["west", "witness"], None)
        assert (await world.ask(name, world.services[name].lagging(), 30)).doubt


def test_nothing_is_vouched_for_while_the_writer_may_be_going_on_alone():
    assert run_script(look_from_two_places_that_were_stopped, Layout()).offences == []


async def keep_a_guard_from_the_keepers(world, clients, faults, operator):
    call, name = world.network.call, "east-controller-0"

    async def firewall(node, message, timeout_s):
        if isinstance(message, Renew) and message.holder.startswith("west-web-0"):
            raise Unreachable("blocked")
        return await call(node, message, timeout_s)

    await asyncio.sleep(5)
    world.network.call = firewall
    await asyncio.sleep(10)
    west = (await world.ask(name, world.services[name].status(), 30)).sites["west"]
    assert not west.ready and "no lease" in west.problems[0]
    assert (await operator.order(Switch("west"))).outcome == "refused"
    world.network.call = call
    assert (await operator.order(Switch("west"))).outcome == "done"


def test_a_site_whose_guard_gets_no_lease_is_not_ready():
    assert run_script(keep_a_guard_from_the_keepers, Layout()).offences == []


async def list_the_keys_of_three_shards(world, clients, faults, operator):
    async def listed(site):
        name, keys, after = f"{site}-web-0", [], ""
        while after is not None:
            page = await world.ask(name, world.services[name].keys("page", after, 2), 30)
            keys, after = keys + [("page", key.name) for key in page.keys], page.next
        return sorted(keys)

    for key in (*PAGES, FILES[0]):
        assert (await clients.write(clients.new_put(key), "east")).outcome == "acknowledged"
    await asyncio.sleep(3)
    assert await listed("east") == await listed("west") == sorted(PAGES)
    with faults.cut([("west", "east"), ("west", "witness")]):
        await asyncio.sleep(5)
        with pytest.raises(Unavailable):
            await listed("west")


def test_a_listing_covers_every_shard_and_a_site_that_is_cut_off_gives_none():
    assert run_script(list_the_keys_of_three_shards, Layout(shards=3)).offences == []


async def status_while_a_keeper_copies(world, clients, faults, operator):
    async def places():
        return (await world.ask(name, world.services[name].status(), 30)).places_answering

    name, keepers = "east-controller-0", list(world.config.places["witness"].keepers)
    await asyncio.sleep(10)
    with faults.isolated("west"):  # An empty keeper needs both other places.
        for keeper in keepers:
            world.kill(keeper)
            world.disks[keeper] = world.new_disk()
            world.start(keeper)
        await asyncio.sleep(10)
        assert await places() == ["east"]
    await asyncio.sleep(20)
    assert await places() == ["east", "west", "witness"]


def test_a_place_whose_keepers_are_still_copying_does_not_count_as_answering():
    assert run_script(status_while_a_keeper_copies, Layout()).offences == []
