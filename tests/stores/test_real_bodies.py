"""What only the real stores can show: wrong settings, foreign data, and the link between the sites."""

import asyncio
from contextlib import asynccontextmanager

import obstore
import pytest
from msgspec.structs import replace

from siteswitch.payload import Payload
from siteswitch.protocol.keys import Body
from siteswitch.runtime.retry import persist
from siteswitch.runtime.tasks import each
from siteswitch.site.wholeness import in_runs
from siteswitch.stores.base import StoreError
from siteswitch.stores.cassandra.bodies import CassandraBodies
from siteswitch.stores.object_names import name_of
from siteswitch.stores.s3.bodies import S3Bodies


@asynccontextmanager
async def closing(store):
    try:
        yield store
    finally:
        await store.close()


async def test_a_missing_bucket_is_an_error_and_never_an_absence(stores_lab):
    store, object_ = S3Bodies(replace(stores_lab.config().places["east"].blobs, bucket="absent")), (("page", "a"), 1)
    for call in (store.get(object_), store.size(object_), store.digests([object_]), store.beacon()):
        with pytest.raises(StoreError):
            await call
    assert await store.problems()


async def test_a_scan_tells_foreign_objects_from_ours(stores_lab, kind):
    config = stores_lab.config().places["east"].blobs
    store = S3Bodies(config)
    await store.set_beacon(1)
    await obstore.put_async(store._client(config.endpoints[0], None), f"{kind}/photo.jpg", b"")
    assert [found async for _, page in store.scan() for found in page if isinstance(found, str)] == [
        f"{kind}/photo.jpg"
    ]


async def test_a_host_of_the_other_datacenter_is_refused(stores_lab):
    places = stores_lab.config().places
    async with closing(CassandraBodies(replace(places["east"].content, hosts=places["west"].content.hosts))) as store:
        with pytest.raises(StoreError, match="is in datacenter 'west'"):
            await store.beacon()


@pytest.mark.parametrize("unopened_bodies", ["cassandra"], indirect=True)
async def test_replacing_and_removing_beat_writes_made_with_the_wall_clock(bodies, kind):
    object_, good = ((kind, "a"), 1), Payload(b"good")
    for damage in ("UPDATE {keyspace}.bodies_v1 SET bytes = 0xff", "DELETE FROM {keyspace}.bodies_v1"):
        object_ = object_[0], object_[1] + 1
        await bodies.put(object_, good)
        await bodies._execute(f"{damage} WHERE name = ? AND part = 0", name_of(object_))
        assert await bodies.digests([object_]) != [good.digest]
        await bodies.put(object_, good, replace=True)
        assert await bodies.digests([object_]) == [good.digest]
        await bodies.remove([object_])
        assert await bodies.get(object_) is None


@pytest.mark.parametrize("unopened_bodies", ["cassandra"], indirect=True)
async def test_the_other_sites_content_is_reached_only_over_the_link(bodies, stores_lab, kind):
    object_, payload = ((kind, "a"), 1), Payload(b"body")
    await bodies.put(object_, payload)
    async with closing(CassandraBodies(stores_lab.config("west").places["east"].content)) as far:
        assert await far.digests([object_]) == [payload.digest]
        await asyncio.to_thread(stores_lab.cut, "east", "west")
        try:
            with pytest.raises(StoreError):
                await far.get(object_)
        finally:
            await asyncio.to_thread(stores_lab.heal)
        assert await persist(lambda: far.digests([object_]), 60) == [payload.digest]


@pytest.mark.parametrize(("copies", "grace_s", "problems"), [(1, 300, 0), (2, 86_400, 1)])
async def test_tombstones_are_short_lived_only_where_no_replica_needs_hints(
    stores_lab, kind, copies, grace_s, problems
):
    config = stores_lab.config().places["east"].content
    async with closing(CassandraBodies(replace(config, keyspace=kind))) as store:
        replication = f"'class': 'NetworkTopologyStrategy', 'east': 1, 'west': {copies}"
        await store._execute("CREATE KEYSPACE {keyspace} WITH replication = {{" + replication + "}}")
        await store.install()
        query = "SELECT gc_grace_seconds FROM system_schema.tables WHERE keyspace_name = ? AND table_name = 'bodies_v1'"
        assert await store._execute(query, kind) == [(grace_s,)]
        assert await store.problems() == []
        await store._execute("ALTER TABLE {keyspace}.bodies_v1 WITH gc_grace_seconds = 600")
        assert len(await store.problems()) == problems


@pytest.mark.parametrize("unopened_bodies", ["cassandra"], indirect=True)
async def test_checking_many_large_bodies_does_not_exhaust_cassandra(bodies, kind):
    objects, payload = [((kind, "a"), n) for n in range(1, 1001)], Payload(b"large page " * 24_000)
    await each(objects, lambda object_: bodies.put(object_, payload), 8)
    sized = [(object_, Body("content", payload.size, payload.digest)) for object_ in objects]
    assert await asyncio.gather(*(in_runs(bodies.digests, sized) for _ in range(4))) == [[payload.digest] * 1000] * 4
