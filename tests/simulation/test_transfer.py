"""The transfer's window, on virtual time, over a link whose replies queue."""

import asyncio
from contextlib import aclosing

import pytest

from siteswitch.payload import Payload
from siteswitch.protocol.keys import Body, Revision
from siteswitch.replication.source import CellSource
from siteswitch.replication.transfer import Wanted, copy, transfer
from siteswitch.runtime import clock
from siteswitch.stores.connect import SiteStores
from siteswitch.stores.sharded import Stores
from siteswitch_lab.simulation.loop import VirtualLoop
from siteswitch_lab.simulation.stores.bodies import MemoryBlobs
from siteswitch_lab.simulation.stores.casebook import MemoryCasebook
from siteswitch_lab.simulation.stores.rows import MemoryRows


@pytest.fixture
def run(monkeypatch):
    monkeypatch.setattr(clock, "now", lambda: asyncio.get_running_loop().time())
    return VirtualLoop().run


def new_cell():
    return Stores(SiteStores([MemoryRows()], {"blobs": MemoryBlobs()}, [], MemoryCasebook())).cells[0]


class Link:
    def __init__(self, mbit, round_trip_s=0.16):
        self.cell, self.bytes_per_s, self.round_trip_s = new_cell(), mbit * 125_000, round_trip_s
        self.source, self.busy_until, self.longest_queue_s = CellSource(self.cell), 0, 0

    async def plant(self, sizes):
        payloads, wanted = {size: Payload(bytes(size)) for size in set(sizes)}, []
        for version, size in enumerate(sizes, 1):
            await self.cell.bodies["blobs"].put((("media", "a"), version), payloads[size])
            wanted.append(
                Wanted.body(Revision(("media", "a"), version, body=Body("blobs", size, payloads[size].digest)))
            )
        return wanted

    async def read(self, wanted, max_bytes):
        parts = await self.source.read(wanted, max_bytes)
        self.busy_until = max(self.busy_until, clock.now()) + sum(map(len, parts)) / self.bytes_per_s
        self.longest_queue_s = max(self.longest_queue_s, self.busy_until - clock.now())
        await asyncio.sleep(self.busy_until - clock.now() + self.round_trip_s)
        return parts


@pytest.mark.parametrize("size", [16_000, 70_000, 3_000_000])
@pytest.mark.parametrize("mbit", [10, 200])
def test_any_link_is_filled_with_files_of_any_size_and_its_queue_stays_short(run, mbit, size):
    async def main():
        link = Link(mbit)
        wanted = await link.plant([size] * (8 * link.bytes_per_s // size))
        began = clock.now()
        progress = await copy(link, new_cell(), wanted)
        assert len(progress.copied) == len(wanted)
        assert progress.bytes / (clock.now() - began) > 0.9 * link.bytes_per_s
        assert link.longest_queue_s < 1.1 + (3 << 20) / link.bytes_per_s

    run(main())


@pytest.mark.parametrize("lag_s", [1, 2, 4])
def test_a_lag_of_seconds_costs_a_few_round_trips_and_does_not_cap_the_rate(run, lag_s):
    async def main():
        link = Link(1000, lag_s)
        wanted, began = await link.plant([90_000] * 1100), clock.now()
        assert len((await copy(link, new_cell(), wanted)).copied) == len(wanted)
        assert clock.now() - began < 7 * lag_s + 1100 * 90_000 / link.bytes_per_s

    run(main())


def test_a_stall_is_not_taken_for_the_round_trip_and_does_not_flood_a_narrow_link(run):
    async def main():
        link = Link(10)
        wanted, read, lifted = await link.plant([90_000] * 800), link.read, clock.now() + 30

        async def after_the_stall(*arguments):
            await asyncio.sleep(lifted - clock.now())
            return await read(*arguments)

        link.read = after_the_stall
        await copy(link, new_cell(), wanted)
        assert link.longest_queue_s < 10

    run(main())


def test_a_large_file_does_not_hold_up_those_behind_it(run):
    async def main():
        link = Link(50)
        wanted, began = await link.plant([60_000_000, *[16_000] * 50]), clock.now()

        async def pages():
            yield wanted[:1]
            await asyncio.sleep(3)
            yield wanted[1:]

        async with aclosing(transfer(link, new_cell(), pages())) as steps:
            ended = {item.version: clock.now() - began async for step in steps for item in step.copied}
        assert ended.pop(1) > 9
        assert max(ended.values()) < 4.5

    run(main())


def test_a_large_file_is_read_once_however_long_that_takes_and_then_let_go(run):
    async def main():
        link, reads = Link(200), []
        wanted, blobs = await link.plant([5_000_000]), link.cell.bodies["blobs"]
        get = blobs.get

        async def slowly(object_):
            reads.append(object_)
            return await asyncio.sleep(100, await get(object_))

        blobs.get = slowly
        assert (await copy(link, new_cell(), wanted)).copied == wanted
        assert (len(reads), link.source._held) == (1, {})

    run(main())


def test_wide_rows_are_copied_a_few_megabytes_at_a_time(run):
    async def main():
        source, target, wide = new_cell(), new_cell(), bytes(1 << 20)
        rows = [Revision(("row", f"{n}"), n, data=wide if n > 500 else b"") for n in range(1, 1001)]
        await source.rows.copy_in(rows)
        revisions, copy_in, held = (reader := CellSource(source)).read, target.rows.copy_in, [0]

        async def read(wanted, max_bytes):
            found = await revisions(wanted, max_bytes)
            held.append(held[-1] + sum(len(row.data) for row in found))
            return found

        async def slowly(found):
            await asyncio.sleep(0.01)
            await copy_in(found)
            held.append(held[-1] - sum(len(row.data) for row in found))

        reader.read, target.rows.copy_in = read, slowly
        await copy(reader, target, [Wanted.row(row) for row in rows])
        assert await target.rows.revisions([row.version for row in rows]) == rows
        assert max(held) <= 18 << 20

    run(main())
