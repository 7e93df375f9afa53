"""A site's cache node is replaced while the old one runs, and its processes get the new list one at a time."""

import asyncio
import tomllib

import tomli_w
from msgspec.structs import replace

from siteswitch.guard import connect
from siteswitch_lab import configs

KEY = "page", "Moved"


def with_database(config, database):
    """Another database of the same server is as separate as another node."""
    east = config.places["east"]
    return replace(config, places=config.places | {"east": replace(east, cache=replace(east.cache, database=database))})


async def until_cached(guard):
    async with asyncio.timeout(90):
        while not (await guard.reader.freshness.look_up(KEY)).cached:
            await guard.get(*KEY)
            await asyncio.sleep(0.02)


async def test_an_edit_is_never_stale_for_a_process_with_another_list(make_lab):
    lab = await asyncio.to_thread(make_lab, content=False, web=1)
    await asyncio.to_thread(lab.kill, "east-web-0")
    async with connect(lab.config("east"), "east") as old:
        assert await old.wait_readable(30)
        await old.put(*KEY, data=b"first")
        await until_cached(old)
        async with connect(with_database(lab.config("east"), 1), "east") as new:
            assert await new.wait_readable(30)
            await new.put(*KEY, data=b"second")
            assert (await old.get(*KEY)).data == b"second"

    for auditor in lab.nodes("east", "auditor"):
        table = tomllib.loads((path := configs.path_of(lab.folder, auditor.name)).read_text())
        table["places"]["east"]["cache"]["database"] = 1
        path.write_text(tomli_w.dumps(table))
        await asyncio.to_thread(lab.restart, auditor.name)
    async with connect(with_database(lab.config("east"), 1), "east") as new:
        assert await new.wait_readable(30)
        await until_cached(new)
        assert (await new.get(*KEY)).data == b"second"
        async with connect(lab.config("east"), "east") as old:
            await old.put(*KEY, data=b"third")
            assert (await new.get(*KEY)).data == b"third"
        await until_cached(new)
        assert (await new.get(*KEY)).data == b"third"
