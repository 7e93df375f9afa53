"""A promotion takes up the auditors' work where they left it."""

import asyncio

from siteswitch.journal import chain
from siteswitch.protocol.operations import Failover
from siteswitch_lab.simulation.clients import PAGES, Change
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script


async def delete_before_and_after_the_auditors_stop(world, clients, faults, operator):
    early, late, lost = PAGES[:3]
    for key in (early, late):
        await clients.write(clients.new_put(key), "east")
    await asyncio.sleep(2)
    with faults.lagging("rows", 60):
        assert (await clients.write(Change(100, early, deleted=True), "east")).outcome == "acknowledged"
        await asyncio.sleep(1)
        west = world.storage.sites["west"]
        assert west.shard(early).head(early).deleted
        world.kill("west-auditor-0")
        assert (await clients.write(Change(101, late, deleted=True), "east")).outcome == "acknowledged"
        await clients.write(clients.new_put(lost), "east")
        await asyncio.sleep(1)
        assert not west.shard(late).head(late).deleted
        with faults.stopped("east"):
            failover = await operator.order(Failover("west"))
            assert west.shard(late).head(late).deleted
            lines = {f.key: f.finding for f in west.findings() if f.operation == failover.id}
            assert lines == {early: "resurrected", late: "resurrected", lost: "lost"}
            world.start("west-auditor-0")


def test_a_promotion_applies_the_deletes_that_the_auditors_had_not_reached(monkeypatch):
    monkeypatch.setattr(chain, "_PAGE_ENTRIES", 1)
    assert run_script(delete_before_and_after_the_auditors_stop, Layout()).offences == []
