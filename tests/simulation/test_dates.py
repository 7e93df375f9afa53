"""A file is dated by the scribe's clock, and its date never goes back."""

import asyncio
import time
from email.utils import formatdate
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from siteswitch.frontends.gateway.s3.headers import _is_unchanged
from siteswitch.guard import Payload
from siteswitch.guard.files import File
from siteswitch.guard.write import waves
from siteswitch.protocol.keys import Body, Revision, Write
from siteswitch.protocol.objects import Description, date_of, described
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


async def race_as_the_clock_is_set_back(world, *_):
    """The second put looks at the key before the first has committed, and commits after it."""
    await asyncio.sleep(8.1 - world.loop.now)
    real, looked, dated = waves.dated, asyncio.Barrier(2), []

    async def look_together(*arguments):
        dated.append(await real(*arguments))
        is_second = len(dated) == 2
        await looked.wait()
        await asyncio.sleep(0.5 * is_second)
        return dated[is_second]

    with patch.object(waves, "dated", look_together):
        first = asyncio.create_task(store(world, PUT))
        while not dated:
            await asyncio.sleep(0.001)
        with patch.object(time, "time", lambda: world.loop.now - 5):
            second = await store(world, PUT)
    assert await first < second
    assert ((await first)[1], second[1]) == (8, 8)


async def put_after_the_clock_was_fast(world, *_):
    await asyncio.sleep(8.1 - world.loop.now)
    with patch.object(time, "time", lambda: world.loop.now + 3600):
        await store(world, replace(PUT, revision=replace(PUT.revision, key=("media", "another"))))
    _, old = await store(world, PUT)
    await asyncio.sleep(2)
    version, new = await store(world, PUT)
    _, repaired = await store(world, replace(PUT, basis=version))
    assert old < new < repaired <= world.loop.now


async def put_while_the_clock_is_behind(world, *_):
    """No client that holds earlier bytes is told that they are current."""

    async def is_current(date):
        row = await world.storage.sites["east"].shard(KEY).history(KEY)
        file = File(KEY[1], row[0].version, BODY.size, described(row[0].data, BODY.digest))
        return _is_unchanged(file, formatdate(date, usegmt=True))

    await asyncio.sleep(8.1 - world.loop.now)
    with patch.object(time, "time", lambda: world.loop.now + 3600):
        _, held = await store(world, PUT)
    assert await is_current(held) and await is_current(held + 10)
    _, replaced = await store(world, PUT)
    assert await is_current(replaced) and not await is_current(held)
    await world.ask("east-web-0", world.services["east-web-0"].delete(*KEY), 20)
    for _ in range(2):
        _, anew = await store(world, PUT)
        assert await is_current(anew) and not await is_current(replaced)


async def put_older_bytes_back(world, *_):
    await asyncio.sleep(8.1 - world.loop.now)
    version, replaced = await store(world, PUT)
    _, date = await store(world, replace(PUT, basis=version))
    assert replaced < date <= world.loop.now


async def race_a_repair_ahead_of_the_clock(world, *_):
    """The put looks at the key before the repair has committed, and commits after it."""
    await asyncio.sleep(8.1 - world.loop.now)
    with patch.object(time, "time", lambda: world.loop.now + 3600):
        version, ahead = await store(world, PUT)
    real, looked, dated = waves.dated, asyncio.Barrier(2), []

    async def look_together(*arguments):
        dated.append(write := await real(*arguments))
        await looked.wait()
        await asyncio.sleep(0 if write.basis else 0.5)
        return write

    with patch.object(waves, "dated", look_together):
        repair = asyncio.create_task(store(world, replace(PUT, basis=version)))
        while not dated:
            await asyncio.sleep(0.001)
        put = await store(world, PUT)
    assert (await repair)[0] < put[0]
    assert ahead < (await repair)[1] <= put[1]
    _, other = await store(world, replace(PUT, revision=replace(PUT.revision, key=("media", "another"))))
    assert other <= world.loop.now


@pytest.mark.parametrize("relays", [0, 1])
@pytest.mark.parametrize(
    "script",
    [
        race_as_the_clock_is_set_back,
        put_after_the_clock_was_fast,
        put_while_the_clock_is_behind,
        put_older_bytes_back,
        race_a_repair_ahead_of_the_clock,
    ],
)
def test_a_date_follows_the_scribes_clock_but_never_backwards(script, relays):
    assert run_script(script, Layout(relays=relays, carry_bytes=ALL)).offences == []
