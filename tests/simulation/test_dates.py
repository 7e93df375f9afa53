"""A file is dated by the scribe's clock, and its date never goes back."""

import asyncio
import time
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from siteswitch.guard import Payload
from siteswitch.protocol.keys import Body, Revision, Write
from siteswitch.protocol.objects import Description, date_of
from siteswitch_lab.simulation.layout import ALL, Layout
from siteswitch_lab.simulation.run import run_script

KEY, BODY = ("media", "dated"), Payload(b"bytes")
BY_A_FAST_CLOCK = Description(BODY.digest, '"1"', 10**9).data()
PUT = Write(Revision(KEY, 0, data=BY_A_FAST_CLOCK, body=Body("blobs", BODY.size, BODY.digest)), dated=True)


async def store(world, write):
    """Returns the version and the date."""
    guard = world.services["east-web-0"]
    receipt = await world.ask("east-web-0", guard._writer.write(write, BODY, carry=True), 20)
    [revision] = await world.storage.sites["east"].shard(KEY).revisions([receipt.version])
    return receipt.version, date_of(revision)


async def put_as_the_clock_is_set_back(world, *_):
    await asyncio.sleep(8.1 - world.loop.now)
    assert (await store(world, PUT))[1] == 8
    with patch.object(time, "time", lambda: world.loop.now - 5):
        other = replace(PUT, revision=replace(PUT.revision, key=("media", "another")))
        assert (await store(world, other))[1] == 8


async def put_older_bytes_back(world, *_):
    await asyncio.sleep(8.1 - world.loop.now)
    version, replaced = await store(world, PUT)
    _, date = await store(world, replace(PUT, basis=version))
    assert replaced < date <= world.loop.now


@pytest.mark.parametrize("relays", [0, 1])
@pytest.mark.parametrize("script", [put_as_the_clock_is_set_back, put_older_bytes_back])
def test_a_date_follows_the_scribes_clock_but_never_backwards(script, relays):
    assert run_script(script, Layout(relays=relays, carry_bytes=ALL)).offences == []
