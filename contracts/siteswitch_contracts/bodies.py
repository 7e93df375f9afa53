"""What `Bodies` promises. It needs the fixture `bodies`."""

import asyncio
import random
import uuid

import pytest

from siteswitch.payload import CHUNK_BYTES, Payload
from siteswitch.protocol.keys import key_hash
from siteswitch.protocol.versions import pack
from siteswitch.stores.base import NEAREST_BYTES
from siteswitch.stores.stamps import stamp_in
from siteswitch.stores.tokens import NAME_BYTES, name_token, stamped_token

AWKWARD_NAMES = ["x", "x/y", "/", ".", "..", "a b+c%2F?#=41", "\0\n'\"", "é" * 127, "\0" * 255, "X"]


async def streamed(data):
    async def chunks():
        for start in range(0, len(data), CHUNK_BYTES):
            yield data[start : start + CHUNK_BYTES]

    return await Payload.gather(chunks())


@pytest.fixture
def kind():
    """Tests may share a store, so each uses a kind of its own."""
    return f"test_{uuid.uuid4().hex}"


@pytest.fixture
def object_(kind):
    return (kind, "name"), pack(3, 7)


@pytest.mark.parametrize("size", [0, 1, 256 << 10, (256 << 10) + 1, 20 << 20])
async def test_a_body_reads_back_whole(bodies, object_, size):
    payload = await streamed(random.Random(size).randbytes(size))
    await bodies.put(object_, payload)
    await bodies.put(object_, payload)
    assert (await bodies.get(object_)).read() == payload.read()
    assert await bodies.digests([object_]) == [payload.digest]
    if (get_nearest := getattr(bodies, "get_nearest", None)) and size <= NEAREST_BYTES:
        found, absent = await get_nearest([object_, (object_[0], 1)])
        assert (found.read(), absent) == (payload.read(), None)
    assert await bodies.size(object_) == size


async def test_gets_made_together_each_have_their_own_answer_though_one_is_cancelled(bodies, kind):
    stored = {((kind, str(size)), 1): random.Random(size).randbytes(size) for size in (0, 1, 2000, 600_000)}
    for object_, data in stored.items():
        await bodies.put(object_, Payload(data))
    asked = [*stored, ((kind, "absent"), 1)] * 8
    cancelled, *gets = (asyncio.create_task(bodies.get(object_)) for object_ in [asked[0], *asked])
    await asyncio.sleep(0)
    cancelled.cancel()
    assert [found and found.read() for found in await asyncio.gather(*gets)] == [stored.get(each) for each in asked]


async def test_many_bodies_may_be_put_at_once(bodies, kind):
    sizes = [0, 20_000, 300_000, *range(1_000, 4_000, 50)]
    many = [(((kind, f"{size}"), pack(3, 7)), Payload(random.Random(size).randbytes(size))) for size in sizes]
    put_all = getattr(bodies, "put_all", None)
    await (put_all(many) if put_all else asyncio.gather(*(bodies.put(*body) for body in many)))
    assert await bodies.digests([object_ for object_, _ in many]) == [payload.digest for _, payload in many]


async def test_names_and_versions_never_collide_and_a_scan_returns_each(bodies, kind):
    objects = [((kind, name), version) for name in AWKWARD_NAMES for version in (1, (1 << 63) - 1)]
    payloads = [Payload(repr(object_).encode()) for object_ in objects]
    for object_, payload in zip(objects, payloads, strict=True):
        await bodies.put(object_, payload)
    assert await bodies.digests(objects) == [payload.digest for payload in payloads]
    scanned = [object_ async for _, page in bodies.scan() for object_ in page if object_[0][0] == kind]
    assert sorted(scanned) == sorted(objects)


async def test_a_scan_resumes_behind_any_page(bodies, kind):
    for number in range(1100):
        await bodies.put(((kind, str(number)), 1), Payload())
    pages = [(after, [found for found in page if found[0][0] == kind]) async for after, page in bodies.scan()]
    rest = [found async for _, page in bodies.scan(pages[0][0]) for found in page if found[0][0] == kind]
    assert len(pages) > 1
    assert sorted(pages[0][1] + rest) == sorted(((kind, str(number)), 1) for number in range(1100))
    if hasattr(bodies, "list_tokens"):
        listed = []

        async def take(page):
            listed.extend(page)

        await bodies.list_tokens(take)
        # A scan also names what others have put in the store, and those have no token.
        scanned = [name_token(*one) async for _, page in bodies.scan() for one in page if not isinstance(one, str)]
        assert sorted(token[:NAME_BYTES] for token in listed) == sorted(scanned)


async def test_a_listing_gives_the_stamp_that_a_write_or_a_read_saw(bodies, kind):
    if not hasattr(bodies, "list_tokens"):
        pytest.skip("its listings give only names")
    stamps = []
    for data in (b"one", b"two", bytes(9 << 20)):
        object_, payload, listed = ((kind, "stamped"), 1), Payload(data), []

        async def take(page, listed=listed):
            listed.extend(page)

        bodies.sightings.take()
        await bodies.put(object_, payload, replace=True)
        records = [bodies.sightings.take()]
        for read in (bodies.get(object_), bodies.digests([object_])):
            await read
            records.append(bodies.sightings.take())
        await bodies.list_tokens(take)
        [token] = [token for token in listed if token.startswith(name_token(*object_))]
        seen = [stamp_in(record[object_], payload.digest) for record in records]
        assert [stamped_token(key_hash(object_[0]), 1, len(data), stamp) for stamp in seen] == [token] * 3
        assert len(set(seen)) == 1
        stamps.append(token.removeprefix(stamped_token(key_hash(object_[0]), 1, len(data), b"")))
    assert len(set(stamps)) == 3


async def test_the_parts_of_a_scan_hold_each_object_once(bodies, kind):
    objects = [((kind, str(number)), number) for number in range(1, 91)]
    for object_ in objects:
        await bodies.put(object_, Payload())
    scans = [bodies.scan_part(part, 3, "") for part in range(3)] if hasattr(bodies, "scan_part") else [bodies.scan()]
    parts = [[found async for _, page in scan for found in page if found[0][0] == kind] for scan in scans]
    assert sorted(found for part in parts for found in part) == sorted(objects)
    assert all(parts)


async def test_digests_keep_their_order_and_tell_absence(bodies, kind):
    objects = [((kind, str(number % 400)), 1) for number in range(500)]
    payload = Payload(b"body")
    await bodies.put(objects[77], payload)
    assert await bodies.digests(objects) == [payload.digest if found == objects[77] else None for found in objects]
    assert await bodies.digests([]) == []


async def test_removing_takes_only_that_version_and_may_be_repeated(bodies, object_):
    newer, never_stored = (object_[0], object_[1] + 1), (object_[0], 1)
    await bodies.put(object_, Payload(bytes(600_000)))
    await bodies.put(newer, Payload(b"newer"))
    for objects in ([object_, never_stored], [object_], []):
        await bodies.remove(objects)
    assert await bodies.get(object_) is None
    assert await bodies.size(object_) is None
    assert await bodies.digests([object_, newer]) == [None, Payload(b"newer").digest]
    assert object_ not in [found async for _, page in bodies.scan() for found in page]


async def test_replacing_and_removing_each_beat_the_other(bodies, object_):
    await bodies.put(object_, Payload(b"\xff" * 600_000))
    for round_ in range(4):
        payload = Payload(b"round %d" % (9 - round_))
        await bodies.put(object_, payload, replace=True)
        assert await bodies.digests([object_]) == [payload.digest]
        if round_:
            await bodies.remove([object_])
            await bodies.remove([object_])
            assert await bodies.get(object_) is None


async def test_the_beacon_is_the_last_version_given(bodies):
    for version in (pack(2, 5), pack(1, 9), pack(1000, 1)):
        await bodies.set_beacon(version)
        await bodies.set_beacon(version + 1, "-other")
        assert (await bodies.beacon(), await bodies.beacon("-other")) == (version, version + 1)


async def test_a_sound_store_has_no_problems_and_installs_again(bodies):
    await bodies.install()
    assert await bodies.problems() == []


async def test_a_trial_write_can_be_repeated_and_leaves_nothing(bodies):
    before = {found async for _, page in bodies.scan() for found in page}
    for _ in range(2):
        await bodies.try_write("east-auditor-0 blobs/1")
    assert {found async for _, page in bodies.scan() for found in page} <= before
