"""An operator's last choice on a conflict stands, whatever an earlier order left at a site that was then lost."""

import asyncio
import contextlib
from functools import partial

import pytest
from steps import holds

from siteswitch.protocol.findings import UNSETTLED, was_kept
from siteswitch.protocol.operations import Rejoin, Resolve
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.sequences import PAGE, Stage

ORDERS = {
    "stranded": Resolve(PAGE, "stranded"),
    "current": Resolve(PAGE, "current"),
    "refused": Resolve(PAGE, "stranded", expect_version=1),
}


async def choose_again_after_a_failover(earlier, keep, world, clients, faults, operator):
    """The earlier orders are given at west while it cannot reach east, and west is then lost."""
    stage = Stage(world, clients, faults, operator)
    stranded = await stage.conflict(PAGE)
    await asyncio.sleep(3)
    chosen = stranded.change.data if keep == "stranded" else (await clients.read(PAGE, "west")).found.data
    with contextlib.ExitStack() as disaster:
        with faults.cut([("east", "west"), ("west", "east")]):
            await asyncio.sleep(1)
            for order in earlier:
                assert (await stage.order(ORDERS[order])).outcome == ("refused" if order == "refused" else "done")
            disaster.enter_context(faults.stopped("west"))
            await asyncio.sleep(5)
        await stage.fail_over("east")
        assert (await stage.order(ORDERS[keep])).outcome == "done"
    assert (await stage.order(Rejoin("west"))).outcome == "done"
    await asyncio.sleep(5)
    lines = [line for site in world.storage.sites.values() for line in site.findings(each=True)]
    return (
        not any(line.state in UNSETTLED for line in lines)
        and [was_kept(line) for line in lines if line.version == stranded.version] == [keep == "stranded"] * 2
        and (await clients.read(PAGE, "east")).found.data == chosen
    )


@pytest.mark.parametrize("earlier", [["stranded"], ["current"], ["refused", "stranded"]], ids="-".join)
@pytest.mark.parametrize("keep", ["current", "stranded"])
def test_a_rejoin_does_not_overrule_the_last_choice(earlier, keep):
    assert holds(partial(choose_again_after_a_failover, earlier, keep), Layout())


def test_a_refused_choice_brings_no_settled_conflict_back():
    assert holds(partial(choose_again_after_a_failover, ["refused"], "current"), Layout())


async def choose_again_over_an_edit(world, clients, faults, operator):
    stage = Stage(world, clients, faults, operator)
    stranded = await stage.conflict(PAGE)
    await asyncio.sleep(3)
    with contextlib.ExitStack() as disaster:
        with faults.cut([("east", "west"), ("west", "east")]):
            await asyncio.sleep(1)
            assert (await stage.order(ORDERS["stranded"])).outcome == "done"
            disaster.enter_context(faults.stopped("west"))
            await asyncio.sleep(5)
        await stage.fail_over("east")
        assert (await stage.put(PAGE, "east")).outcome == "acknowledged"
        again = await stage.order(ORDERS["stranded"])
        return again.outcome == "done" and (await clients.read(PAGE, "east")).found.data == stranded.change.data


def test_a_choice_that_a_failover_lost_can_be_made_again_after_an_edit():
    assert holds(choose_again_over_an_edit, Layout())
