"""Each store twice: the simulator's, and the real one. `-k memory` runs the contract suite with no servers."""

import shutil
import uuid
from contextlib import asynccontextmanager

import asyncpg
import other_servers
import pytest
from msgspec.structs import replace

from siteswitch.stores.cassandra.bodies import CassandraBodies
from siteswitch.stores.postgres import PostgresCasebook, PostgresRows
from siteswitch.stores.s3.bodies import S3Bodies
from siteswitch.stores.valkey.cache import ValkeyCache
from siteswitch_contracts.bodies import kind as kind
from siteswitch_lab.lab import Lab
from siteswitch_lab.simulation.stores.bodies import MemoryBlobs, MemoryContent
from siteswitch_lab.simulation.stores.cache import MemoryCache
from siteswitch_lab.simulation.stores.casebook import MemoryCasebook
from siteswitch_lab.simulation.stores.rows import MemoryRows


@pytest.fixture(scope="session")
def seaweedfs(tmp_path_factory):
    with other_servers.seaweedfs(tmp_path_factory.mktemp("seaweedfs")) as config:
        yield config


@pytest.fixture(scope="session")
def redis(tmp_path_factory):
    with other_servers.redis(tmp_path_factory.mktemp("redis")) as config:
        yield config


def east(request):
    return request.getfixturevalue("stores_lab").config().places["east"]


def new_name():
    return f"test_{uuid.uuid4().hex}"


@asynccontextmanager
async def fresh_database(shard):
    name = new_name()
    admin = await asyncpg.connect(shard.primary, password=shard.password.reveal())
    await admin.execute(f"CREATE DATABASE {name}")
    try:
        yield replace(shard, primary=shard.primary.replace("/lorewiki", f"/{name}"), replica=None)
    finally:
        await admin.execute(f"DROP DATABASE {name} WITH (FORCE)")
        await admin.close()


@pytest.fixture(scope="session")
def older_lab(tmp_path_factory):
    """PostgreSQL 16 at east, and 17 at west."""
    folder = tmp_path_factory.mktemp("older")
    with Lab.up(folder, postgres="16,17", stores_only=True, content=False, cache=False) as lab:
        yield lab
    shutil.rmtree(folder / "data", ignore_errors=True)


@pytest.fixture(params=["memory", "postgres", "postgres-16", "postgres-17"])
def shard(request):
    if site := {"postgres-16": "east", "postgres-17": "west"}.get(request.param):
        return request.getfixturevalue("older_lab").config().places[site].rows[0]
    return east(request).rows[0] if request.param == "postgres" else None


@asynccontextmanager
async def in_database(shard, real, simulated):
    if shard is None:
        yield simulated()
        return
    async with fresh_database(shard) as config:
        store = real(config)
        yield store
        await store.close()


@pytest.fixture
async def rows(shard):
    async with in_database(shard, PostgresRows, MemoryRows) as store:
        await store.install(2)
        yield store


@pytest.fixture
async def casebook(shard):
    async with in_database(shard, PostgresCasebook, MemoryCasebook) as store:
        await store.install()
        yield store


@pytest.fixture(params=["memory-blobs", "memory-content", "s3", "seaweedfs", "cassandra"])
def unopened_bodies(request):
    return {
        "memory-blobs": MemoryBlobs,
        "memory-content": MemoryContent,
        "s3": lambda: S3Bodies(east(request).blobs),
        "seaweedfs": lambda: S3Bodies(request.getfixturevalue("seaweedfs")),
        "cassandra": lambda: CassandraBodies(east(request).content),
    }[request.param]()


@pytest.fixture
async def bodies(unopened_bodies):
    await unopened_bodies.install()
    yield unopened_bodies
    await unopened_bodies.close()


@pytest.fixture(params=["memory", "valkey", "redis"])
def unopened_cache(request):
    if request.param == "memory":
        return MemoryCache()
    config = east(request).cache if request.param == "valkey" else request.getfixturevalue("redis")
    return ValkeyCache(config, config.nodes[0])


@pytest.fixture
async def cache(unopened_cache):
    await unopened_cache.reset(0)
    yield unopened_cache
    await unopened_cache.close()
