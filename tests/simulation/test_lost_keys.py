"""Open bugs in what a site serves, keeps and reports after it has lost writes."""

import asyncio
from functools import partial

import pytest
from steps import FILE, PAGE, holds
from test_carried import BARE, CARRYING, play

from siteswitch.guard import Condition
from siteswitch.protocol.operations import Failover, Reconcile, Rejoin
from siteswitch_lab.simulation.application import KIND, transact
from siteswitch_lab.simulation.clients import PAGES


async def give_up_past_an_early_put(scene):
    with scene.faults.stopped("witness"):
        await asyncio.sleep(5)
        scene.stall()
        scene.lose_outcomes()
        put = scene.put()
        await asyncio.sleep(0.5)
        with scene.faults.stopped("east"):
            scene.ending.close()
            await scene.operator.order(Failover("west", confirm_down=("east", "witness"), accept_missed_deletes=True))
            await scene.operator.order(Reconcile(give_up_on="east"))
            assert scene.operator.writer == "west"
            return (await put).outcome != "acknowledged" or await scene.shown() == put.result().version


async def take_a_lost_files_name(scene):
    scene.stall()
    await scene.put(**BARE)
    await scene.put(PAGE, links=(FILE,))
    async with scene.failed_over():
        assert await scene.shown(PAGE) == "unavailable"
        rival = await scene.put(site="west", condition=Condition(exists=False))
        return rival.outcome != "acknowledged" and await scene.shown(PAGE) == "unavailable"


async def read_a_key_whose_edit_is_lost(scene):
    await scene.put()
    scene.stall()
    await scene.put(**BARE)
    async with scene.failed_over():
        assert scene.findings() == [(FILE, "lost")]
        return await scene.shown() == "unavailable"


async def rejoin_with_an_unseen_delete_of_a_row(scene):
    world, faults = scene.world, scene.faults
    assert (await transact(world, "east-web-0", ["row-0"])).outcome == "acknowledged"
    await asyncio.sleep(2)
    with faults.stopped("west"):
        await asyncio.sleep(5)
        assert (await transact(world, "east-web-0", ["row-0"], deletes=1)).outcome == "acknowledged"
        scene.ending.enter_context(faults.stopped("east", "witness"))
        world.storage.sites["east"].rows[0].outbox = []
    await asyncio.sleep(3)
    await scene.operator.order(Failover("west", confirm_down=("east", "witness"), accept_missed_deletes=True))
    scene.ending.close()
    await asyncio.sleep(8)
    assert (await scene.operator.order(Rejoin("east"))).outcome == "done"
    return all(site.rows[0].head((KIND, "row-0")).deleted for site in world.storage.sites.values())


async def list_a_file_that_is_at_risk(scene):
    scene.stall()
    await scene.put(**BARE)
    for page in PAGES[:3]:
        assert (await scene.put(page, links=(FILE,))).carried
    return (await scene.status()).at_risk_keys >= 4


OPEN = {
    give_up_past_an_early_put: "An incomplete failover drops an acknowledged put whose parcel it holds.",
    take_a_lost_files_name: "A create-only put takes a lost file's name, and its page is served with that upload.",
    read_a_key_whose_edit_is_lost: "A key whose newest write is lost is served as its older version.",
    rejoin_with_an_unseen_delete_of_a_row: "The rejoin puts back an adopted row whose delete a lone site had missed.",
    list_a_file_that_is_at_risk: "The keys at risk leave out the pages that list a file at risk.",
}


@pytest.mark.parametrize(
    "script",
    [
        pytest.param(script, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason))
        for script, reason in OPEN.items()
    ],
)
def test_a_loss_leads_to_no_wrong_answer(script):
    assert holds(partial(play, script), CARRYING)
