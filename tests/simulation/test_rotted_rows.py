"""A failover takes a row that fails its checksum as no proof that an open write is here."""

import asyncio
from unittest import mock

import pytest
from steps import PAGE, acknowledge_early, holds, until, write

from siteswitch.protocol.operations import Failover
from siteswitch_lab.simulation.layout import Layout


async def fail_over_onto_a_rotted_row(world, clients, faults, operator):
    west = world.storage.sites["west"]
    rows = west.shard(PAGE)
    usual = type(rows).revisions

    async def revisions(self, versions):
        return [found for found in await usual(self, versions) if self is not rows or found.version != rotted]

    async def sizes(self, versions, *, intact=False):
        return {found.version: len(found.data) for found in await (revisions if intact else usual)(self, versions)}

    earlier = await write(clients, PAGE)
    await asyncio.sleep(3)
    with pytest.MonkeyPatch.context() as patch:
        acknowledge_early(patch)
        rotted = await write(clients, PAGE)
        await until(lambda: rotted in rows.tables.revisions)
    with faults.stopped("east"), mock.patch.multiple(type(rows), revisions=revisions, sizes=sizes):
        await operator.order(Failover("west"))
        read = await clients.read(PAGE, "west")
        listed = [finding.finding for finding in west.findings() if finding.version == rotted]
        world.events.say(f"{read.outcome} {listed}")
        return listed == ["maybe_lost"] and read.outcome == "found" and read.found.version == earlier


def test_an_open_write_whose_row_has_rotted_is_listed_and_its_key_can_be_read():
    assert holds(fail_over_onto_a_rotted_row, Layout())
