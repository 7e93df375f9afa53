"""The scrubber's comparisons and listings, with no store."""

import asyncio
import random
from bisect import bisect_right
from collections import Counter
from contextlib import closing

import pytest

from siteswitch.protocol.keys import key_hash
from siteswitch.runtime import clock
from siteswitch.scrub.compare import RANGES, Inventory, Sampler, Tally, expected, period_s, sort_listed
from siteswitch.stores.object_names import hashed_object_of, name_of, names_of
from siteswitch.stores.quickest import Quickest
from siteswitch.stores.s3 import listing as s3_listing
from siteswitch.stores.s3 import skimming
from siteswitch.stores.s3.skimming import skim
from siteswitch.stores.tokens import NAME_BYTES, STAMPED_BYTES, name_token, stamped_token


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
            tally.add(version % 2, [name_token(key, version)])
        (high, even), (_, odd) = tally.of(0), tally.of(1)
        assert sum(map(len, even + odd)) <= most * NAME_BYTES
        inventory = Inventory(low, high)
        for packed in even + odd:
            inventory.add(packed)
        here, _, absent = inventory.sort(heads)
        listed, unlisted, low = listed + here, unlisted + absent, high
    assert (len(listed), set(unlisted)) == (len(stored), set(heads) - set(stored))


def test_a_listing_with_stamps_takes_one_entry_a_body_and_tells_a_changed_one_from_a_missing_one():
    key, width = ("media", "Logo"), STAMPED_BYTES
    tally = Tally(0, 1, width)
    tally.add(0, [stamped_token(key_hash(key), 1, 9, b"stamp")])
    high, [packed] = tally.of(0)
    assert high == RANGES
    (inventory := Inventory(0, high, width)).add(packed)
    same, absent = [(key, 1, 9, b"stamp"), (key, 1, 9, b"")], [(key, 2, 9, b"stamp")]
    changed = [(key, 1, 9, b"other"), (key, 1, 9, None), (key, 1, 8, b"stamp"), (key, 1, 9 + (1 << 24), b"")]
    assert inventory.sort(same + changed + absent) == (same, changed, absent)
    assert inventory.has_all(expected(same, stamped=True)) == (2, 1)
    for other in [*changed, *absent, (("media", "Logp"), 1, 9, b"stamp")]:
        packed = expected([*same, other], stamped=True)
        assert packed is None or inventory.has_all(packed) is None


@pytest.mark.parametrize("kind", ["media", "a/b"])
@pytest.mark.parametrize("name", ["Logo", "a/b_c", "=", "É (1).png ", "a\0b\r\n", "x" * 200, "é" * 127])
def test_a_stored_name_gives_its_own_keys_hash_and_no_other_spelling_does(kind, name):
    stored = name_of(((kind, name), version := 3 << 43 | 77))
    assert hashed_object_of(stored) == (key_hash((kind, name)), version)
    for other in (stored.replace("a", "=61", 1), stored.replace(".3", ".03"), stored + "/"):
        assert other == stored or hashed_object_of(other) is None


def test_a_page_of_names_is_spelled_as_each_would_be():
    names = ["Logo", "a/b_c", "=", "=3D", "É (1).png ", "a\0b\r\n", "ÿ", "x" * 200, "x" * 201, "." * 67, "é" * 127]
    names += [*map(a_title, range(300)), *map(chr, range(300))]
    objects = [((kind, name), n << 40 | n) for n, name in enumerate(names) for kind in ("media", "a/b")]
    assert names_of(objects) == [*map(name_of, objects)]
    assert names_of([]) == []


def page_of(*keys, encoding="<EncodingType>url</EncodingType>", etag="&quot;ab-2&quot;"):
    entry = "<Contents><Key>{}</Key><LastModified>2027</LastModified><ETag>{}</ETag><Size>7</Size></Contents>"
    return f"<ListBucketResult>{encoding}{''.join(entry.format(key, etag) for key in keys)}</ListBucketResult>".encode()


def test_a_page_is_skimmed_only_if_every_entry_is_understood():
    assert skim(page_of("v1%2Fa%3D2E.1-2", "v1/b")) == {"v1/a=2E.1-2": (7, "ab-2"), "v1/b": (7, "ab-2")}
    for odd in ("a+b", "a%20b", "a&amp;b", "a%252Fb", "é"):
        assert skim(page_of("v1/a", odd)) is None
    assert skim(page_of("a%2Fb", encoding="")) is None
    assert skim(page_of("a", etag="W/x")) is None
    assert skim(page_of("a", "b")[:-30]) is None


@pytest.mark.parametrize("killed", [0, 1, 2])
async def test_children_give_each_page_its_own_tokens_though_they_die(monkeypatch, killed):
    monkeypatch.setattr(skimming, "_PAGES_BEFORE_CHILDREN", 1)
    answers = [page_of(*(name_of((("media", f"{page}.{n}"), n)) for n in range(1000)), "v1/x") for page in range(12)]
    answers += [page_of("a+b"), page_of()]
    with closing(skimming.Skimmers()) as skimmers:
        await skimmers.tokens_in(answers[0])
        children = list(skimmers._children)
        reading = asyncio.gather(*map(skimmers.tokens_in, answers))
        await asyncio.sleep(0)
        for child in children[:killed]:
            child.kill()
        assert await reading == [skimming.tokens_of(skim(answer)) for answer in answers[:12]] + [None, None]
        assert (len(children), len(skimmers._children)) == (2, 2 - killed)
    assert all([await child.wait() for child in children])


@pytest.mark.parametrize(("page_s", "least", "most"), [(lambda _: 10, 15, 16), (lambda width: 10 * width, 3, 10)])
async def test_a_listing_widens_again_on_a_cold_disk_but_not_when_its_own_requests_queue(
    monkeypatch, page_s, least, most
):
    width, now = s3_listing._Width(), [0.0]
    monkeypatch.setattr(clock, "now", lambda: now[0])

    async def page(seconds):
        now[0] += seconds

    for number in range(800):
        await width.timed(page(1 if number < 100 else page_s(width.limit)))
    assert least <= width.limit <= most


async def test_a_listing_of_several_nodes_keeps_the_pace_that_a_failover_needs_however_its_pages_vary(monkeypatch):
    width, now, dice = s3_listing._Width(nodes=3), [0.0], random.Random(1)
    monkeypatch.setattr(clock, "now", lambda: now[0])

    async def page(seconds):
        now[0] += seconds

    for number in range(800):
        await width.timed(page(0.05 if number < 100 else dice.uniform(0.1, 0.3)))
        assert number < 150 or width.limit >= 8
    assert width.limit <= 12, "and no wider, since its pages queue"


def test_a_slow_node_gets_few_pages_until_it_is_quick_again(monkeypatch):
    quickest, now, under_way, page_s = Quickest(), [0.0], [], {"a": 0.2, "b": 2.0, "c": 0.2}
    monkeypatch.setattr(clock, "now", lambda: now[0])

    def pages_in(seconds):
        asked, until = Counter(), now[0] + seconds
        while now[0] < until:
            while len(under_way) < 3:
                asked[node := (turn := quickest.turn("abc")).__enter__()] += 1
                under_way.append((now[0] + page_s[node], turn))
            under_way.remove(first := min(under_way, key=lambda one: one[0]))
            now[0] = first[0]
            first[1].__exit__(None, None, None)
        return asked

    assert (asked := pages_in(60))["b"] < 12 and asked.total() > 750
    page_s |= {"a": 2.0, "b": 0.2}
    assert (asked := pages_in(60))["a"] < 12 and asked["b"] > 250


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


def a_title(number):
    dice = random.Random(number)
    words = dice.choices(["Café", "de", "Flore,", "(7)", "Émile", "a-b", "a", "Z", "~", "東京", "_", "0"], k=4)
    return " ".join(words) + "x" * 200 * (dice.random() < 0.01) + f" {number}.jpg"


@pytest.mark.parametrize("versions", [1, 3])
@pytest.mark.parametrize("name", [lambda n: f"File-{n}", lambda n: random.Random(n).randbytes(8).hex(), a_title])
async def test_each_page_of_rows_is_found_by_listing_little_more_than_its_own_names(name, versions):
    heads = sorted((("media", name(n)), 8 + 4 * n) for n in range(40_000))
    lost = {*random.Random(1).sample(heads, 50), heads[0], heads[-1], *heads[2_490:4_000]}
    stored = sorted(name_of((key, v - older)) for key, v in heads for older in range((key, v) in lost, versions))
    finder, listed, running, most_running = s3_listing.Finder(), [], 0, 0

    async def page_after(after, most):
        nonlocal running, most_running
        most_running = max(most_running, running := running + 1)
        await asyncio.sleep(0)
        running -= 1
        start = bisect_right(stored, after)
        return {name: name for name in stored[start : start + most]}

    async def rest(names):
        listed.append(names)

    pages = [map(name_of, heads[start : start + 2_500]) for start in range(0, len(heads), 2_500)]
    found = await asyncio.gather(*(finder.find(page, page_after, rest) for page in pages))
    assert [item for page in found for item in page.items() if item[0] != item[1]] == []
    assert {name for page in found for name in page} == {name_of(head) for head in heads if head not in lost}
    assert 2 < most_running < len(pages)
    assert sum(listed) < (2 if name is a_title else 1.1) * len(stored)


async def test_a_listing_that_does_not_move_on_finds_nothing_and_ends():
    async def page_after(after, most):
        return {"v1/": 1}

    assert await s3_listing.Finder().find(["v1/a/b.1-1"], page_after, asyncio.sleep) == {}


def test_a_body_is_as_it_was_only_if_its_size_and_any_recorded_stamp_are_listed():
    key = "media", "Logo"
    same, absent = [(key, 1, 9, b"stamp"), (key, 1, 9, b"")], [(key, 2, 9, b"stamp"), (key, 2, 9, b"")]
    changed = [(key, 1, 9, b"other"), (key, 1, 9, None), (key, 1, 8, b"stamp"), (key, 1, 8, b"")]
    assert sort_listed(same + changed + absent, [(9, b"stamp")] * 6 + [None] * 2) == (same, changed, absent)


def test_a_sample_has_bodies_of_every_size():
    heads = [(("media", "x"), number, 1 << number % 31, b"") for number in range(300)]
    assert {size for _, _, size, _ in Sampler(0).pick(heads)} >= {1 << power for power in range(20, 31)}
