"""Copying between the sites through their auditors, on a lab whose shards each have a bucket."""

import asyncio
import os
import time
from functools import partial
from urllib.request import Request, urlopen

import pytest
from msgspec.structs import replace

from siteswitch.network.calls import StoreFailed
from siteswitch.payload import Payload
from siteswitch.protocol.keys import Body, Revision
from siteswitch.replication.source import peer_source
from siteswitch.replication.transfer import Wanted, copy
from siteswitch.site.wiring import open_site
from siteswitch.stores.object_names import object_of
from siteswitch_lab.drills.backdoor import Backdoor
from siteswitch_lab.lab import Lab
from siteswitch_lab.waiting import wait_for

pytestmark = pytest.mark.bare

versions = iter(range(1 << 50, 1 << 51))  # Far ahead of the journal, so that nothing sweeps them.


@pytest.fixture(scope="module")
def lab(tmp_path_factory):
    with Lab.up(tmp_path_factory.mktemp("lab"), shards=2, bucket_per_shard=True, pages=20, media=20, web=1) as lab:
        yield lab


@pytest.fixture
async def sites(lab):
    async with open_site(lab.config("east"), "east") as east, open_site(lab.config("west"), "west") as west:
        yield east, west


async def planted(site, data, store="blobs"):
    """A body in the site's first cell that no journal tells of."""
    payload, version = Payload(data), next(versions)
    await site.stores.cells[0].bodies[store].put((("media", "planted"), version), payload)
    return Wanted.body(Revision(("media", "planted"), version, body=Body(store, payload.size, payload.digest)))


async def pull(site, wanted):
    cell = site.stores.cells[0]
    return await copy(peer_source(site, cell), cell, wanted)


def sent(lab):
    return lab.traffic()["east>west"].get("blobs", 0)


async def test_each_shard_keeps_its_files_in_its_own_bucket(lab, sites):
    for number in range(10):
        urlopen(Request(f"{lab.urls('east')[0]}/media/New-{number}", b"bytes", method="PUT")).close()
    assert (await asyncio.to_thread(lab.run, "switch", "--to", "west"))[0] == 0

    def listed(site):
        """Once the sweeper has removed the bodies of the switch's trial writes."""
        buckets = [Backdoor(lab.info(), site.name).bucket(shard).list().collect() for shard in (0, 1)]
        keys = [[found[0] for entry in bucket if (found := object_of(entry["path"]))] for bucket in buckets]
        return not any(key[1].startswith("siteswitch-trial-") for part in keys for key in part) and keys

    for site in sites:
        keys = await asyncio.to_thread(
            wait_for, lab.folder, "the trial's bodies to go", partial(listed, site), seconds=30
        )
        keys = [[key for key in part if key[1] != "planted"] for part in keys]
        assert [{site.stores.shard_index(key) for key in part} for part in keys] == [{0}, {1}]
        assert sum(map(len, keys)) == 30
    assert urlopen(f"{lab.urls('west')[0]}/media/New-7").read() == b"bytes"


async def test_bodies_of_any_size_cross_once_and_text_is_compressed(lab, sites):
    east, west = sites
    noise = [os.urandom(size) for size in (0, 1, 70_000, 1 << 20, (1 << 20) + 1, 9 << 20)]
    bodies = [*noise, b"the same words again " * 300_000]
    wanted = [await planted(east, data) for data in bodies]
    gone, corrupt = replace(wanted[-2], version=next(versions)), replace(await planted(east, b"a"), digest=b"b")
    before = sent(lab)
    progress = await pull(west, [gone, *wanted, corrupt])
    assert sum(map(len, noise)) < sent(lab) - before < 1.05 * sum(map(len, noise))
    assert (set(progress.copied), set(progress.absent)) == (set(wanted), {gone, corrupt})
    blobs = west.stores.cells[0].bodies["blobs"]
    assert [(await blobs.get((item.key, item.version))).read() for item in wanted] == bodies


@pytest.mark.parametrize("store", ["rows", "content", "blobs"])
async def test_a_stall_holds_the_copies_of_its_own_store_alone(lab, sites, store):
    east, west = sites
    wanted = {name: await planted(east, b"bytes", name) for name in ("content", "blobs")}
    wanted["rows"] = Wanted("rows", ("page", "none"), next(versions), 0)
    await pull(west, list(wanted.values()))  # Connections that are open already must be held too.
    lab.stall(store)
    try:
        held = asyncio.create_task(pull(west, [wanted.pop(store)]))
        await pull(west, list(wanted.values()))
        await asyncio.sleep(4.5)  # Longer than a connection may otherwise be silent.
        assert not held.done()
    finally:
        lab.unstall(store)
    await held
    assert len(west.auditors["east"].able(0)) == len(west.auditors["east"])


async def test_a_lag_holds_the_copies(lab, sites):
    east, west = sites
    wanted = await planted(east, b"bytes")
    began = time.monotonic()
    lab.lag("blobs", 2)
    try:
        assert (await pull(west, [wanted])).copied
    finally:
        lab.lag("blobs", 0)
    assert time.monotonic() - began >= 2


async def test_a_store_that_fails_is_not_taken_for_empty_nor_its_auditor_for_dead(lab, sites):
    east, west = sites
    wanted = await planted(east, b"bytes")
    lab.kill("east-blobs-0")
    try:
        with pytest.raises(StoreFailed, match="bucket"):
            await pull(west, [wanted])
    finally:
        lab.start("east-blobs-0")


async def test_the_stores_are_read_directly_when_no_auditor_answers(lab, sites, eventually):
    east, west = sites
    wanted = [await eventually(lambda size=size: planted(east, os.urandom(size))) for size in (100, 3 << 20)]
    lab.kill("east-auditor-0", "east-auditor-1")
    assert set((await pull(west, wanted)).copied) == set(wanted)
