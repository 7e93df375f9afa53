"""A site's cache node is replaced while the old one runs, and its processes get the new list one at a time."""

import asyncio
import subprocess
import tomllib
from contextlib import ExitStack, closing, suppress

import tomli_w
from msgspec.structs import replace

from siteswitch.guard import connect
from siteswitch_lab import configs
from siteswitch_lab.binaries import program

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


async def test_an_edit_is_never_stale_after_the_nodes_name_moves_to_a_new_server(make_lab, tmp_path):
    lab = await asyncio.to_thread(make_lab, content=False, web=1)
    await asyncio.to_thread(lab.kill, "east-web-0")
    named = "old"

    async def pump(reader, writer):
        with closing(writer), suppress(OSError):
            while data := await reader.read(1 << 16):
                writer.write(data)

    async def forward(reader, writer):
        """As after a change in the DNS, open connections stay where they are."""
        with closing(writer), suppress(OSError):
            answers, server = await asyncio.open_unix_connection(tmp_path / named)
            await asyncio.gather(pump(reader, server), pump(answers, writer))

    with ExitStack() as stack:
        for name in ("old", "new"):
            words = [program("valkey-server"), "--port", "0", "--unixsocket", name, "--save", ""]
            stack.callback(stack.enter_context(subprocess.Popen(words, cwd=tmp_path)).kill)
        relay = stack.enter_context(closing(await asyncio.start_server(forward, "127.0.0.1", 0)))
        auditors = [node.name for node in lab.nodes("east", "auditor")]
        for reader in ("east", *auditors):
            table = tomllib.loads((path := configs.path_of(lab.folder, reader)).read_text())
            table["places"]["east"]["cache"]["nodes"] = [f"127.0.0.1:{relay.sockets[0].getsockname()[1]}"]
            path.write_text(tomli_w.dumps(table))
        await asyncio.to_thread(lab.restart, *auditors)

        async with connect(lab.config("east"), "east") as old:
            assert await old.wait_readable(30)
            await old.put(*KEY, data=b"first")
            await until_cached(old)
            named = "new"
            async with connect(lab.config("east"), "east") as new:
                assert await new.wait_readable(30)
                for number, (writer, reader) in enumerate([(new, old), (old, new)] * 2):
                    await writer.put(*KEY, data=b"%d" % number)
                    assert (await reader.get(*KEY)).data == b"%d" % number
                    await until_cached(old)  # Both follow the name, with no restart.
                    await until_cached(new)
