"""Findings, conflicts and stranded writes that earlier releases stored open whole, even beside an old controller."""

import asyncio
import json
import subprocess
import sys

import asyncpg
import pytest
from msgspec.structs import replace

from siteswitch.protocol.findings import End
from siteswitch.protocol.keys import key_hash
from siteswitch.protocol.versions import pack
from siteswitch.stores.casebooks import as_one
from siteswitch.stores.postgres import PostgresCasebook, PostgresRows

KEYS = [("page", f"Contested-{number}") for number in range(8)]
VERSIONS = {key: pack(1, number) for number, key in enumerate(KEYS, 1)}

OLD_CONTROLLER = """
import asyncio, json, sys
import siteswitch.stores
from siteswitch.config import RowsConfig, Secret
from siteswitch.protocol.cases import Finding
from siteswitch.protocol.journal import Intent, Loss
from siteswitch.protocol.keys import Revision, key_hash
from siteswitch.protocol.versions import pack
from siteswitch.stores.postgres import PostgresCasebook, PostgresRows

async def main(step, release, password, *urls):
    configs = [RowsConfig(primary=url, password=Secret(password)) for url in urls]
    shards = [PostgresRows(config, number, 2) for number, config in enumerate(configs, 1)]
    casebook = PostgresCasebook(configs[0])
    if release == "0.4.0":
        from siteswitch.stores.casebooks import as_one
        casebook = as_one([PostgresCasebook(config) for config in configs])
    await casebook.install()
    for number in range(8):
        key, version = ("page", f"Contested-{number}"), pack(1, number + 1)
        rows = shards[key_hash(key) % 2]
        line = dict(key=key, version=version, finding="lost", stores=("rows",))
        if step == "store":
            await rows.install(1)
            await rows.strand([Loss(Intent(key, version), True)])
            await rows.copy_in([Revision(key, version, data=b"acknowledged")])
            state = "conflict" if number else "restored"
            note = f"the stranded write is 1-{number + 1}"
            await casebook.record([Finding(operation="f", state=state, note=note, **line)])
            if not number:
                await rows.release([version])
            if release == "0.4.0":
                await casebook.record([Finding(operation="damage", state="given_up", **line)])
                await casebook.record([Finding("damage/more", key, version + 100, "dangling", ("blobs",))])
        elif step == "release":
            await rows.release([version])
        elif step == "discard" and number > 3:
            await casebook.record([Finding(operation="f", state="removed", **line)])
    counts = {state: lines for (_, state), lines in (await casebook.counts("f")).items()}
    print(json.dumps([counts, [line.key[1] for line in await casebook.findings("f")]]))

asyncio.run(main(*sys.argv[1:]))
"""


@pytest.fixture
async def shards(stores_lab, kind):
    shard, names = stores_lab.config().places["east"].rows[0], [f"{kind}_{number}" for number in range(2)]
    admin = await asyncpg.connect(shard.primary, password=shard.password.reveal())
    for name in names:
        await admin.execute(f"CREATE DATABASE {name}")
    yield [replace(shard, primary=shard.primary.replace("/lorewiki", f"/{name}"), replica=None) for name in names]
    for name in names:
        await admin.execute(f"DROP DATABASE {name} WITH (FORCE)")
    await admin.close()


async def run_old(release, step, shards, releases):
    arguments = step, release, shards[0].password.reveal(), *(shard.primary for shard in shards)
    command = [sys.executable, "-c", OLD_CONTROLLER, *arguments]
    return json.loads(await asyncio.to_thread(subprocess.check_output, command, env=releases(release)))


@pytest.mark.parametrize("release", ["0.3.0", "0.4.0"])
async def test_conflicts_stay_whole_and_in_sight_of_both_releases(shards, releases, release):
    async def old(step):
        return await run_old(release, step, shards, releases)

    names = [name for _, name in KEYS]
    assert {key_hash(key) % 2 for key in KEYS[4:]} | {key_hash(key) % 2 for key in KEYS[:4]} == {0, 1}
    assert await old("store") == [{"conflict": 7, "restored": 1}, names]
    rows = [PostgresRows(shard, number, 2) for number, shard in enumerate(shards, 1)]
    casebook = as_one([PostgresCasebook(shard) for shard in shards])
    for store in rows:
        await store.install(1)
    await casebook.install()

    assert await old("release") == [{"conflict": 7, "restored": 1}, names]
    for key in KEYS[1:]:
        assert [r.data for r in await rows[key_hash(key) % 2].stranded([key])] == [b"acknowledged"]
    assert await rows[key_hash(KEYS[0]) % 2].ends(list(VERSIONS.values())) == [End(VERSIONS[KEYS[0]], None)]
    conflicts = await casebook.findings("f", ["conflict"], each=True)
    assert [(line.key, line.stranded or line.version) for line in conflicts] == list(VERSIONS.items())[1:]
    assert await casebook.counts("f") == {("lost", "conflict"): 7, ("lost", "restored"): 1}

    assert await old("discard") == [{"conflict": 3, "removed": 4, "restored": 1}, names]
    await casebook.install()
    assert await casebook.counts("f") == {("lost", "conflict"): 3, ("lost", "removed"): 4, ("lost", "restored"): 1}
    if release == "0.4.0":
        assert await casebook.counts("damage") == {("dangling", "open"): 8}
        assert [(line.operation, line.state) for line in await casebook.findings(keys=KEYS[:1], each=True)] == [
            ("damage", "given_up"),
            ("damage", "open"),
            ("f", "restored"),
        ]
    await asyncio.gather(casebook.close(), *(store.close() for store in rows))
