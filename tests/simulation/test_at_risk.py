"""What `status` says that a failover would lose."""

import asyncio
from functools import partial

import pytest
from steps import FILE, write

from siteswitch.protocol.operations import Failover, Rejoin
from siteswitch.site import listers
from siteswitch_lab.simulation.application import transact
from siteswitch_lab.simulation.clients import FILES, PAGES
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script


async def at_risk(world, site="east"):
    controller = f"{site}-controller-0"
    return (await world.ask(controller, world.services[controller].status(), 10)).at_risk_keys


async def commit_alone(world, clients, faults, operator):
    await asyncio.sleep(2)
    with faults.stopped("west", "witness"):
        await operator.order(Failover("east", confirm_down=("west", "witness"), accept_missed_deletes=True))
        assert (await transact(world, "east-web-0", ["row-0", "row-1"])).outcome == "acknowledged"
        await asyncio.sleep(3)
        assert await at_risk(world) is None


def test_no_figure_hides_what_a_writer_commits_alone():
    assert run_script(commit_alone, Layout()).offences == []


async def ask_before_the_rejoin(world, clients, faults, operator):
    async def at_risk():
        await asyncio.sleep(5)
        return (await world.ask("west-controller-0", world.services["west-controller-0"].status(), 10)).at_risk_keys

    assert await at_risk() == 0
    with faults.stopped("east"):
        await operator.order(Failover("west"))
    assert await at_risk() is None
    await operator.order(Rejoin("east"))
    assert await at_risk() == 0


def test_the_risk_of_failing_over_to_a_fenced_site_is_unknown():
    assert run_script(ask_before_the_rejoin, Layout()).offences == []


async def lose_the_standby(store, world, clients, faults, operator):
    await write(clients)
    await asyncio.sleep(5)
    assert await at_risk(world) == 0
    with faults._down(world.storage.sites["west"].servers[store]) if store else faults.stopped("west"):
        await asyncio.sleep(10)
        assert await at_risk(world) is None
    await asyncio.sleep(15)
    assert await at_risk(world) == 0


@pytest.mark.parametrize("store", [None, "rows", "content", "blobs"])
def test_the_risk_is_unknown_while_the_standby_or_one_of_its_stores_is_silent(store):
    assert run_script(partial(lose_the_standby, store), Layout()).offences == []


async def upload_a_file_that_old_pages_list(restart, world, clients, faults, operator):
    await write(clients)
    await write(clients, FILES[0])
    for page, file in zip(PAGES, [FILE] * 5 + [FILES[0]], strict=False):
        await write(clients, page, links=(file,))
    await asyncio.sleep(5)
    for controller in world.named("west", "controller") if restart else ():
        world.kill(controller)
        world.start(controller)
    await asyncio.sleep(5)
    with faults.lagging("rows", 30), faults.lagging("blobs", 30):
        await write(clients)
        assert await at_risk(world, "west") == 6
        with faults.stopped("east"):
            assert sum((await operator.order(Failover("west", dry_run=True))).counts.values()) == 6
            await operator.order(Failover("west"))
            reads = [await clients.read(key, "west") for key in (FILE, *PAGES[:6])]
            assert [read.outcome for read in reads] == ["unavailable"] * 6 + ["found"]


@pytest.mark.parametrize("restart", [False, True])
@pytest.mark.parametrize("limits", [{}, {"_RECENT": 1, "_EXACT": 1, "_PAGE": 2}], ids=["roomy", "cramped"])
@pytest.mark.parametrize("shards", [2, 5])
def test_the_keys_at_risk_include_pages_that_were_copied_long_ago(restart, limits, shards, monkeypatch):
    for name, limit in limits.items():
        monkeypatch.setattr(listers, name, limit)
    assert run_script(partial(upload_a_file_that_old_pages_list, restart), Layout(shards=shards)).offences == []


async def restart_while_no_census_can_end(also, world, clients, faults, operator):
    await write(clients)
    for page in PAGES[:5]:
        await write(clients, page, links=(FILE,))
    await asyncio.sleep(5)

    async def no_census(label):
        await asyncio.sleep(60 if label == "rows.linking" else 0)

    world.storage.weather.hold = no_census
    for node in (node for role in ("controller", *also) for node in world.named("east", role)):
        world.kill(node)
        world.start(node)
    await asyncio.sleep(3)
    with faults.lagging("rows", 30), faults.lagging("blobs", 30):
        await write(clients, PAGES[5], links=(FILE,))
        await write(clients)
        assert await at_risk(world) == 7
    world.storage.weather.hold = None


@pytest.mark.parametrize("also", [(), ("auditor",)])
def test_a_controller_of_many_cells_knows_the_risk_as_soon_as_it_has_restarted(also):
    layout = Layout(shards=4, auditors=4, caches=4)
    assert run_script(partial(restart_while_no_census_can_end, also), layout).offences == []


def test_a_tally_counts_each_of_many_keys_exactly_and_never_too_few_once_it_is_full(monkeypatch):
    monkeypatch.setattr(listers, "_EXACT", 10)
    tally = listers._Tally()
    for row in range(5_000):
        tally.add([row % 1_000 * 4_099])
    assert [tally.listing([key]) for key in (0, 999 * 4_099, 999 * 4_099 + 1)] == [5, 5, 0]
    for _ in range(1_000):
        tally.add([999 * 4_099])
    assert tally.listing([999 * 4_099]) == 1_005
