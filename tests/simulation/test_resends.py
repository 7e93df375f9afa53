"""A lost write is judged from its first try, however many of its resends were lost with it."""

import asyncio
from dataclasses import replace
from functools import partial

import pytest
from steps import write

from siteswitch.protocol.keys import Condition
from siteswitch.protocol.operations import Failover, Reconcile, Rejoin
from siteswitch_lab.simulation.clients import PAGES
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script

PAGE = PAGES[1]


async def lose_a_put_and_its_resend(between, world, clients, faults, operator):
    put, west = replace(clients.new_put(PAGE), idempotent=True), world.storage.sites["west"].shard(PAGE)
    with faults.lagging("rows", 30):
        assert (first := await clients.write(put, "east")).outcome == "acknowledged"
        other, in_flight = replace(clients.new_put(PAGE), deleted=between == "delete", idempotent=True), []
        if between == "put":
            assert (await clients.write(other, "east")).outcome == "acknowledged"
        # East's intents still leave, but it hears nothing back, so none of them gets a fate.
        with faults.cut([("west", "east"), ("witness", "east")]):
            for change in [other, put] if between == "delete" else [put]:
                in_flight.append(asyncio.create_task(clients.write(change, "east", resend=change is put)))
                await asyncio.sleep(0.2)
            with faults.isolated("east"):
                assert (await operator.order(Failover("west"))).outcome == "done"
                await asyncio.gather(*in_flight)
                assert len(west.tables.losses) == (3 if between == "put" else 2)
                if other.deleted:
                    assert (await clients.write(other, "west", resend=True)).outcome == "acknowledged"
                resent = await clients.write(put, "west", resend=True)
                assert resent.outcome == ("unknown" if between == "put" else "acknowledged")
                assert (resent.version == first.version) == (between == "delete")
                read = await clients.read(PAGE, "west")
                assert read.outcome == {"delete": "absent", "put": "unavailable", None: "found"}[between]


@pytest.mark.parametrize("between", ["delete", "put", None])
def test_a_write_that_was_lost_twice_commits_only_if_nothing_came_between_its_tries(between):
    assert run_script(partial(lose_a_put_and_its_resend, between), Layout()).offences == []


async def lose_two_conditional_edits(then, world, clients, faults, operator):
    """The second names the first, which the new site lacks."""
    await write(clients, PAGE)
    await asyncio.sleep(2)
    with faults.lagging("rows", 30):
        named = Condition(one_of=(await write(clients, PAGE),))
        edit = replace(clients.new_put(PAGE), condition=named, idempotent=True)
        first = await clients.write(edit, "east")
        await asyncio.sleep(0.5)
        with faults.stopped("east"):
            await operator.order(Failover("west"))
            assert (await clients.write(edit, "west", resend=True)).outcome == "unknown"
            if then == "an edit":
                await write(clients, PAGE, "west")
            if then == "a give-up":
                await operator.order(Reconcile(give_up_on="east"))
                await asyncio.sleep(5)
            if then != "the rejoin":
                assert (await clients.write(edit, "west", resend=True)).outcome == "refused"
                return
    await operator.order(Rejoin("east"))
    assert (await clients.write(edit, "west", resend=True)).version == first.version
    assert (await clients.read(PAGE, "west")).found.data == edit.data


@pytest.mark.parametrize("then", ["the rejoin", "an edit", "a give-up"])
def test_a_resend_is_not_refused_while_its_first_try_may_be_replayed(then):
    assert run_script(partial(lose_two_conditional_edits, then), Layout()).offences == []
