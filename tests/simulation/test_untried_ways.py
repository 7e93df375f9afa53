"""A switch is refused unless the application can reach the new site as it reaches the old."""

import asyncio
from unittest.mock import patch

from steps import refuse
from test_first_writes import once_open

from siteswitch.frontends.gateway.logins import Logins
from siteswitch.protocol.operations import Failover, Rehearse, Switch
from siteswitch.protocol.ways_in import IN_USE_S, PROVEN_S, WaysIn
from siteswitch.runtime import clock
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script


async def run_gateways(world, *sites):
    for site in sites:
        world.services[f"{site}-web-0"].health.fronts.add("SQL gateway")
    await asyncio.sleep(5)


async def lose_the_standbys_gateway(world, clients, faults, operator):
    await run_gateways(world, "east", "west")
    assert (await operator.order(Switch("west", dry_run=True))).outcome == "done"
    world.kill("west-web-0")  # Its other guard runs on.
    for order in (Switch("west"), Rehearse("west")):
        refused = await operator.order(order)
        assert refused.outcome == "refused" and "No SQL gateway is running" in refused.reason
    assert (await operator.order(Switch("west", accept_untried=True))).writer == "west"
    assert (await operator.order(Switch("east"))).writer == "east"
    assert (await operator.order(Failover("west"))).writer == "west"
    world.services["east-web-0"].health.fronts.clear()
    world.start("west-web-0")


def test_no_switch_goes_to_a_site_whose_gateways_are_down_unless_the_operator_accepts_that():
    assert run_script(lose_the_standbys_gateway, Layout(web_processes=2)).offences == []


async def go_back_to_a_site_with_no_gateway(world, clients, faults, operator):
    await run_gateways(world, "west")
    with once_open(world, patch.object(world.storage.sites["west"].rows[0], "try_write", refuse)):
        ended = await operator.order(Switch("west"), 70)
    assert (ended.outcome, ended.writer) == ("aborted", "east")
    world.services["west-web-0"].health.fronts.clear()
    await asyncio.sleep(5)


def test_a_way_back_is_not_refused_for_that():
    assert run_script(go_back_to_a_site_with_no_gateway, Layout()).offences == []


def test_a_role_is_in_use_while_it_has_a_session_but_only_a_recent_login_proves_its_password(monkeypatch):
    now, logins, shop = 0, Logins(), frozenset({"shop"})
    monkeypatch.setattr(clock, "now", lambda: now)
    logins.note("shop", 0)
    assert logins.ways_in() == WaysIn(in_use=shop, proven=shop)
    now = IN_USE_S
    assert logins.ways_in() == WaysIn(proven=shop)
    now = PROVEN_S
    logins.note("shop", 0)
    assert logins.ways_in() == WaysIn(in_use=shop)
