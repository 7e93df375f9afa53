"""A keeper's parcel files, and the scribe's budget for a link."""

import os
import random
import struct
from contextlib import closing
from pathlib import Path

import pytest

from siteswitch.journal import parcel_files
from siteswitch.journal.parcel_files import ParcelFiles
from siteswitch.protocol.budget import LATE_S, Budget
from siteswitch.protocol.messages.parcels import for_its_row, in_two, parts_of
from siteswitch.runtime import sealing


async def test_parcels_outlive_a_crash_that_cuts_the_last_one_short(tmp_path):
    with closing(ParcelFiles(tmp_path)) as files:
        await files.put([(7, large := os.urandom(5 << 20))])
        await files.put([(9, b"nine"), (8, b"eight"), (10, b"ten")])
    [unfinished] = tmp_path.glob("*.open-parcels")
    os.truncate(unfinished, unfinished.stat().st_size - 1)
    with closing(ParcelFiles(tmp_path)) as files:
        await files.put([(11, b"eleven")])
        assert await files.get([8, 9, 10, 11, 7, 8], 100) == [b"eight", b"nine", None, b"eleven", large]


async def test_erasing_spares_every_later_parcel_and_leaves_no_file_in_the_end(tmp_path):
    with closing(ParcelFiles(tmp_path)) as files:
        await files.put([(1, b"one"), (2, b"two")])
        await files.erase(1)
        await files.put([(3, b"three")])
        assert await files.get([2, 3], 100) == [b"two", b"three"]
        await files.erase(2)
        assert await files.get([1, 2, 3], 100) == [None, None, b"three"]
        await files.erase(3)
        assert (files.size, os.listdir(tmp_path)) == (0, [])  # noqa: PTH208


async def test_a_failed_write_spoils_neither_the_parcels_before_it_nor_those_after(tmp_path, monkeypatch):
    with closing(ParcelFiles(tmp_path)) as files:
        await files.put([(1, b"one")])
        with monkeypatch.context() as patch:
            patch.setattr(os, "fdatasync", lambda _: os.close(-1))
            with pytest.raises(OSError, match="Bad file descriptor"):
                await files.put([(2, b"two")])
        await files.put([(3, b"three")])
        assert await files.get([1, 3], 100) == [b"one", b"three"]


def flip_a_bit(path):
    with path.open("r+b") as file:
        file.seek(-1, os.SEEK_END)
        file.write(b"n")


@pytest.mark.parametrize("harm", [flip_a_bit, Path.unlink, lambda path: os.truncate(path, 0)])
@pytest.mark.parametrize("ended", [False, True])
@pytest.mark.parametrize("asked", [False, True])
async def test_a_harmed_file_is_noticed_once_and_a_new_copy_takes_its_place(tmp_path, harm, ended, asked):
    with closing(ParcelFiles(tmp_path)) as files:
        await files.put([(1, b"one"), (2, b"two")])
        await files.erase(int(ended))
        await files.check()
        assert (await files.get([2], 100), files.take_damage()) == ([b"two"], 0)
        harm(*tmp_path.glob("*parcels"))
        await (files.get([2], 100) if asked else files.check())
        assert (await files.get([2], 100), files.take_damage()) == ([None], 2)
        await files.put([(2, b"two")])
        await files.check()
        assert (await files.get([2], 100), files.take_damage()) == ([b"two"], 0)


async def test_a_file_of_release_0_6_0_has_no_checksums_and_is_read(tmp_path):
    (tmp_path / "7-7-0123456789abcdef.parcels").write_bytes(struct.pack(">qI", 7, 5) + b"seven")
    with closing(ParcelFiles(tmp_path)) as files:
        assert (await files.get([7], 100), files.take_damage()) == ([b"seven"], 0)


def bytes_read():
    return int(Path("/proc/self/io").read_text().split()[1])


@pytest.mark.parametrize("count", [200, 2000])
@pytest.mark.parametrize("restarted", [False, True])
async def test_parcels_in_any_order_cost_little_more_reading_than_their_size(tmp_path, monkeypatch, count, restarted):
    monkeypatch.setattr(parcel_files, "_FILE_BYTES", 40_000)
    monkeypatch.setattr(os, "fdatasync", lambda _: None)
    monkeypatch.setattr(os, "fsync", lambda _: None)
    parcels = {version: os.urandom(10_000) for version in range(1, count + 1)}
    with closing(ParcelFiles(tmp_path)) as first:
        for parcel in parcels.items():
            await first.put([parcel])
        with closing(ParcelFiles(tmp_path) if restarted else first) as files:
            left, found, before = random.Random(1).sample(sorted(parcels), count), {}, bytes_read()
            while left:
                reply = await files.get(left[:40], 100_000)
                found.update(zip(left, reply, strict=False))
                left = left[len(reply) :]
            assert found == parcels
            assert bytes_read() - before < (2.5 if restarted else 1.5) * files.size


async def test_a_row_is_given_out_alone_only_if_its_body_is_whole(tmp_path):
    with closing(ParcelFiles(tmp_path)) as files:
        await files.put([(1, b"sealed as one"), (2, in_two(b"row", b"body")), (3, in_two(b"row", b"body"))])
        flip_a_bit(*tmp_path.glob("*parcels"))
        assert await files.get([1, 2, 3], 100, rows_only=True) == [b"sealed as one", in_two(b"row", b""), None]


def test_a_row_opens_without_its_body_and_a_body_that_repeats_it_costs_little():
    keys, row = [sealing.new_key()], os.urandom(20_000)
    sealed = sealing.seal_parcel(keys[0], 7, row + row, len(row))
    assert len(sealed) < len(sealing.seal_parcel(keys[0], 7, row + row)) + 100
    assert sealing.unseal_parcel(keys, 7, sealed) == row + row
    assert sealing.unseal_row(keys, 7, parts_of(for_its_row(sealed))[0]) == row
    assert sealing.unseal_parcel(keys, 7, for_its_row(sealed)) is None
    assert sealing.unseal_parcel(keys, 8, sealed) is None


def test_a_budget_keeps_a_thin_links_queue_short_and_opens_again_with_the_link():
    budget, in_flight, free_at, sent = Budget(), [], 0.0, {}
    for tick in range(4000):  # It is offered 2 MB/s. From 5 s to 30 s the link carries a tenth of that.
        now = tick / 100
        budget.note_round_trip(0.08, now)
        while in_flight and in_flight[0][0] <= now:
            budget.end(in_flight.pop(0)[1], now)
        if budget.has_room(now):
            free_at = max(free_at, now) + 20_000 / (200_000 if 5 <= now < 30 else 1e8)
            in_flight.append((free_at + 0.08, budget.send(20_000, now)))
            sent[tick] = free_at - now
    thin = [wait_s for tick, wait_s in sent.items() if 1500 <= tick < 3000]
    assert len(thin) > 50 and max(thin) < LATE_S / 2
    assert sent.keys() >= {*range(500), *range(3300, 4000)}


def test_no_queue_stands_on_a_link_that_is_offered_a_little_too_much():
    budget, in_flight, free_at, waits = Budget(), [], 0.0, []
    for tick in range(3000):  # It is offered 220 KB/s, and the link carries 200.
        now = tick / 100
        budget.note_round_trip(0.08, now)
        while in_flight and in_flight[0][0] <= now:
            budget.end(in_flight.pop(0)[1], now)
        if budget.has_room(now):
            free_at = max(free_at, now) + 2_200 / 200_000
            in_flight.append((free_at + 0.08, budget.send(2_200, now)))
            waits.append(free_at + 0.08 - now)
    assert sorted(waits)[len(waits) * 99 // 100] < 0.4
    assert len(waits) > 0.99 * 30 * 200_000 / 2_200


def share_that_is_carried(answered_at):
    """Of parcels that are offered every 10 ms for 30 s, to a wide link."""
    budget, in_flight, sent = Budget(), [], 0
    for tick in range(3000):
        now = tick / 100
        budget.note_round_trip(0.08, now)
        while in_flight and in_flight[0][0] <= now:
            budget.end(in_flight.pop(0)[1], now)
        if budget.has_room(now):
            in_flight.append((answered_at(now), budget.send(2_200, now)))
            sent += 1
    return sent / 3000


def test_brief_stalls_make_no_put_bare_and_a_slow_disk_under_a_seconds_puts():
    assert share_that_is_carried(lambda now: now + 0.08 + max(0, 0.4 - now % 0.6)) == 1
    assert share_that_is_carried(lambda now: now + 0.08 + 0.3 * (now > 5)) > 1 - 1 / 30


@pytest.mark.xfail(strict=True, reason="journal/bugs/carried-pages-wait-on-a-full-link.md")
def test_no_put_waits_long_when_the_parcels_share_of_a_link_falls():
    budget, in_flight, free_at, waits = Budget(), [], 0.0, []
    for tick in range(2000):  # It is offered 220 KB/s. For 3 s the link carries half of the 240 that it did.
        now = tick / 100
        budget.note_round_trip(0.08, now)
        while in_flight and in_flight[0][0] <= now:
            budget.end(in_flight.pop(0)[1], now)
        if budget.has_room(now):
            free_at = max(free_at, now) + 2_200 / (120_000 if 6 <= now < 9 else 240_000)
            in_flight.append((free_at + 0.08, budget.send(2_200, now)))
            waits.append(free_at + 0.08 - now)
    assert sorted(waits)[len(waits) * 99 // 100] < 0.4
