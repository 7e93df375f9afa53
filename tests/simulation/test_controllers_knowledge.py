"""A controller says only what it can confirm, and takes up what a lost one had begun."""

import asyncio
import contextlib

import pytest
from steps import FILE, PAGE, write

from siteswitch.api import views
from siteswitch.api.summary import summary
from siteswitch.protocol.keys import key_hash
from siteswitch.protocol.operations import Audit, Failover, Reconcile
from siteswitch.stores.base import StoreError
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script


async def ask_the_old_site(world, clients, faults, operator):
    async def known():
        await asyncio.sleep(5)
        desk = world.services["east-controller-0"]
        status = await world.ask("east-controller-0", desk.status(), 10)
        return status.open_findings, await world.ask("east-controller-0", desk.has_writers_records(), 10)

    with faults.stopped("east"):
        await operator.order(Failover("west"))
        world.kill("west-controller-0")
    assert await known() == (None, False)
    world.start("west-controller-0")
    assert await known() == (0, True)
    servers = world.storage.sites["west"].servers
    with faults.hung(servers["rows"] + servers["casebook"]):
        assert await known() == (None, False)


async def give_up_after_an_audit(world, clients, faults, operator):
    async def latest():
        return (await world.ask("west-controller-0", world.services["west-controller-0"].report(None), 10))[0].id

    with faults.stopped("east"):
        failover = await operator.order(Failover("west"))
        assert (await operator.order(Audit())).id == await latest()
        await operator.order(Reconcile("east"))
        assert await latest() == failover.id


async def restart_the_scribe_and_the_controller(world, clients, faults, operator):
    def restart():
        for scribe in world.named("west", "scribe"):
            world.kill(scribe)
        struck.set()

    struck = asyncio.Event()
    with faults.stopped("east"):
        await asyncio.sleep(3)
        world.events.tripwires["Promise"] = restart
        order = asyncio.create_task(operator.order(Failover("west")))
        await struck.wait()
        await asyncio.sleep(1)
        world.kill("west-controller-0")
        for name in (*world.named("west", "scribe"), "west-controller-0"):
            world.start(name)
        assert (await order).outcome == "done"
        await write(clients, site="west")


async def give_up_a_listed_file(world, clients, faults, operator):
    desk = world.services["west-controller-0"]
    with faults.lagging("blobs", 30), contextlib.ExitStack() as disaster:
        await write(clients, FILE)
        await write(clients, PAGE, links=(FILE,))
        await asyncio.sleep(1)
        disaster.enter_context(faults.stopped("east"))
        await operator.order(Failover("west"))
        rehearsed = await operator.order(Reconcile("east", dry_run=True))
        assert "Up to 2 keys" in rehearsed.reason and ": 2 for want of the body or a listed file." in rehearsed.reason
        assert "1 key as given up for good" in (await operator.order(Reconcile("east"))).reason
    failover, counts = await world.ask("west-controller-0", desk.report(None), 10)
    assert summary(views.Operation.of(failover), counts, "")[1:] == [
        "1 lost for good, since no site has the data.",
        "1 served again, but without any of its files that are lost for good.",
    ]
    await asyncio.sleep(10)
    assert "stays lost" in (await world.ask("west-controller-0", desk.status(), 10)).advice.why


async def give_up_on_a_site_that_has_come_back(world, clients, faults, operator):
    with faults.stopped("east"):
        await operator.order(Failover("west"))
        await asyncio.sleep(10)
        assert (await operator.order(Reconcile("east", dry_run=True))).site_silent is True
    await asyncio.sleep(5)
    assert (await operator.order(Reconcile("east", expect_silent=True))).outcome == "refused"
    assert world.state().sites["east"].standing == "fenced"


@pytest.mark.parametrize(
    "script",
    [
        give_up_on_a_site_that_has_come_back,
        give_up_a_listed_file,
        ask_the_old_site,
        give_up_after_an_audit,
        restart_the_scribe_and_the_controller,
    ],
)
def test_controllers(script):
    assert run_script(script, Layout()).offences == []


async def silence_a_shard(world, clients, faults, operator):
    async def fail(*_, **__):
        raise StoreError("no answer")

    desk, ask = world.services["west-controller-0"], lambda call: world.ask("west-controller-0", call, 20)
    with faults.lagging("blobs", 30), contextlib.ExitStack() as disaster:
        files = [FILE, *(("media", f"{number}.png") for number in range(5))]
        for key in files:
            await write(clients, key)
        await write(clients, PAGE, links=(FILE,))
        await asyncio.sleep(1)
        disaster.enter_context(faults.stopped("east"))
        failover = await operator.order(Failover("west"))
        assert await ask(desk.missing_links([PAGE])) == {PAGE: [FILE]}
        with pytest.MonkeyPatch.context() as silence:
            for name in ("conflicts", "counts", "findings", "unsettled"):
                silence.setattr(desk._site.stores.casebook._books[1], name, fail)
            assert await ask(desk.silent_shards()) == [1]
            others = {key for key in (*files, PAGE) if key_hash(key) % 2 == 0}
            assert {line.key for line in await ask(desk.findings(failover.id, without=[1]))} == others
            assert sum((await ask(desk.report(None, [1])))[1].values()) == len(others) > 0
            assert await ask(desk.unsettled([1])) == {failover.id}
            silence.setattr(desk._site.stores.cells[1].rows, "bookmarks", fail)
            assert (await ask(desk.report("damage", [1])))[0].stores_verified is False


def test_a_report_names_a_missing_file_and_outlasts_a_silent_shard():
    assert run_script(silence_a_shard, Layout(shards=2)).offences == []
