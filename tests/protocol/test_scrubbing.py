"""The scrubber's comparisons and listings, with no store."""

import asyncio
import random
from bisect import bisect_right

import pytest

from siteswitch.scrub.compare import (
    HASH_BYTES,
    RANGES,
    TRAIT_BYTES,
    Inventory,
    Sampler,
    Tally,
    hash_of,
    period_s,
    traits,
)
from siteswitch.stores.object_names import name_of
from siteswitch.stores.s3 import listing as s3_listing


def outlines_of(names, size=1):
    return [(("media", name), n, size, b"") for n, name in enumerate(names, 1)]


@pytest.mark.parametrize("most", [100, 3000, 100_000])
def test_the_rounds_of_a_listing_in_any_order_name_exactly_what_is_missing_within_their_memory(most):
    heads = outlines_of(["Logo", "Logo x", "Logo-2", "Émile", "a\0b", *map(str, range(10_000))])
    stored = random.Random(1).sample(heads, len(heads) - 7)
    low, listed, unlisted = 0, [], []
    while low < RANGES:
        tally = Tally(low, most)
        for key, version, *_ in stored:
            tally.add(version % 2, hash_of(key, version))
        (high, even), (_, odd) = tally.of(0), tally.of(1)
        assert sum(map(len, even + odd)) <= most * HASH_BYTES
        inventory = Inventory(low, high)
        for packed in even + odd:
            inventory.add(packed)
        here, _, absent = inventory.sort(heads)
        listed, unlisted, low = listed + here, unlisted + absent, high
    assert (len(listed), set(unlisted)) == (len(stored), set(heads) - set(stored))


def test_a_listing_with_stamps_takes_one_entry_a_body_and_tells_a_changed_one_from_a_missing_one():
    key, width = ("media", "Logo"), HASH_BYTES + TRAIT_BYTES
    tally = Tally(0, 1, width)
    tally.add(0, hash_of(key, 1) + traits(9, b"stamp"))
    high, [packed] = tally.of(0)
    assert high == RANGES
    (inventory := Inventory(0, high, width)).add(packed)
    same, absent = [(key, 1, 9, b"stamp"), (key, 1, 9, b"")], [(key, 2, 9, b"stamp")]
    changed = [(key, 1, 9, b"other"), (key, 1, 9, None), (key, 1, 8, b"stamp"), (key, 1, 9 + (1 << 24), b"")]
    assert inventory.sort(same + changed + absent) == (same, changed, absent)


def test_a_sample_is_bounded_in_count_and_bytes_and_differs_between_passes():
    def picked(turn, size):
        sampler, heads = Sampler(turn), outlines_of(map(str, range(50_000)), size)
        return [head for start in range(0, 50_000, 2_500) for head in sampler.pick(heads[start : start + 2_500])]

    assert len(picked(0, 1000)) == 128 + 100
    assert set(picked(0, 1000)).isdisjoint(picked(1, 1000))
    assert len(picked(0, 3 << 20)) == 20


@pytest.mark.parametrize("keys", [0, 20_000, 1_000_000])
def test_a_store_at_rest_lists_few_names_a_second(keys):
    assert keys / period_s(keys) <= 25


@pytest.mark.parametrize(
    "name", [lambda n: f"File-{n}", lambda n: random.Random(n).randbytes(8).hex(), lambda n: f"{n % 7} É/{n}.png"]
)
async def test_listings_side_by_side_give_each_name_once_and_waste_few_pages(name):
    names = sorted(name_of((("media" if n % 9 else "page", name(n)), n)) for n in range(40_000))
    taken, pages, running, most_running = [], 0, 0, 0

    async def page_after(after):
        nonlocal pages, running, most_running
        pages, running = pages + 1, running + 1
        most_running = max(most_running, running)
        await asyncio.sleep(0)
        running -= 1
        return dict.fromkeys(names[(start := bisect_right(names, after)) : start + 100])

    async def take(page):
        taken.extend(page)

    await s3_listing.in_ranges(page_after, take)
    assert sorted(taken) == names
    assert most_running > 2 and pages < 1.25 * 400


def test_a_sample_has_bodies_of_every_size():
    heads = [(("media", "x"), number, 1 << number % 31, b"") for number in range(300)]
    assert {size for _, _, size, _ in Sampler(0).pick(heads)} >= {1 << power for power in range(20, 31)}
