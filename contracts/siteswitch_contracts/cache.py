"""What `Cache` promises. It needs the fixture `cache`."""

from siteswitch.protocol.versions import pack
from siteswitch.stores.base import NOTICE_ID_BYTES, NOTICES_KEPT

A, B = ("page", "a\0é"), ("media", "b")
# Neighbours that a double cannot tell apart.
LOW, HIGH = pack(1_000_000, 1), pack(1_000_000, 2)


async def fill(cache, key, version, value):
    [ticket] = await cache.tickets([key])
    await cache.fill([(key, ticket, version, value)])


async def test_a_fill_never_lowers_the_version(cache):
    await fill(cache, A, HIGH, b"high\0\xff")
    await fill(cache, A, LOW, b"low")
    await fill(cache, B, 0, b"")
    assert await cache.get([A, ("page", "absent"), B]) == (0, [b"high\0\xff", None, b""])
    await fill(cache, A, HIGH, b"again")
    assert await cache.get([A]) == (0, [b"again"])


async def test_the_versions_are_those_of_the_entries(cache):
    await fill(cache, A, HIGH, b"a" * 100)
    await fill(cache, B, 0, b"")
    await cache.advance(0, LOW)
    [reset] = (await cache.versions([], b""))[2]
    assert await cache.versions([A, ("page", "absent"), B, A], reset) == (LOW, [HIGH, None, 0, HIGH], [])
    await cache.evict([(A, HIGH + 1)])
    assert await cache.versions([A], reset) == (LOW, [None], [])
    assert await cache.versions([], reset) == (LOW, [], [])


async def test_a_reader_gets_the_notices_that_it_has_not_heard(cache):
    async def news(heard):
        return (await cache.versions([A], heard[:NOTICE_ID_BYTES]))[2]

    notices = [number.to_bytes(NOTICE_ID_BYTES) + b"\0\xff" for number in range(NOTICES_KEPT + 1)]
    await cache.advance(0, LOW)
    [first] = await news(b"")
    for notice in (*notices[:3], notices[0]):
        await cache.post(notice)
    assert await news(b"") == [*notices[2::-1], first]
    assert [await news(heard) for heard in (first, notices[0], notices[2])] == [notices[2::-1], notices[2:0:-1], []]
    for notice in notices[3:]:
        await cache.post(notice)
    assert await news(notices[0]) == notices[:0:-1]
    await cache.reset(LOW)
    [reset] = await news(notices[5])
    assert len(reset) == NOTICE_ID_BYTES
    assert await news(reset) == []
    await cache.reset(LOW)
    [another] = await news(reset)
    assert len(another) == NOTICE_ID_BYTES


async def test_readers_share_a_ticket_until_an_eviction_voids_it_for_good(cache):
    await fill(cache, A, HIGH, b"kept")
    [ticket] = await cache.tickets([A])
    assert await cache.tickets([A, A]) == [ticket, ticket]
    assert await cache.evict([(A, LOW)]) == []
    assert await cache.tickets([A]) != [ticket]
    await cache.fill([(A, ticket, HIGH + 1, b"slow reader")])
    assert await cache.get([A]) == (0, [b"kept"])


async def test_an_eviction_drops_only_lower_versions(cache):
    await fill(cache, A, LOW, b"a")
    await fill(cache, B, HIGH, b"b")
    assert await cache.evict([(B, HIGH), (("page", "absent"), HIGH), (A, HIGH), (A, HIGH)]) == [A]
    assert await cache.get([A, B]) == (0, [None, b"b"])


async def test_the_mark_rises_only_from_where_the_caller_thinks_it_is(cache):
    assert not await cache.advance(1, LOW)
    assert await cache.advance(0, LOW)
    assert await cache.advance(0, 5)
    assert not await cache.advance(HIGH, HIGH + 1)
    assert await cache.get([]) == (LOW, [])


async def test_a_reset_drops_entries_and_tickets_and_may_lower_the_mark(cache):
    await cache.advance(0, HIGH)
    await fill(cache, A, LOW, b"a")
    [ticket] = await cache.tickets([B])
    await cache.reset(LOW)
    await cache.fill([(B, ticket, LOW, b"b")])
    assert await cache.get([A, B]) == (LOW, [None, None])


async def test_large_and_empty_batches(cache):
    for count in (0, 10_000):
        keys = [("page", str(number)) for number in range(count)]
        tickets = await cache.tickets(keys)
        await cache.fill([(key, ticket, LOW, key[1].encode()) for key, ticket in zip(keys, tickets, strict=True)])
        assert (await cache.get(keys))[1] == [name.encode() for _, name in keys]
        cursor, listed = await cache.keys("")
        while cursor:
            cursor, page = await cache.keys(cursor)
            listed += page
        assert set(listed) == set(keys)
        assert await cache.evict([(key, HIGH) for key in keys]) == keys


async def test_a_sound_node_has_no_problems(cache):
    assert await cache.problems() == []
