"""A store that belongs to another deployment, site or shard is refused, and comes to no harm."""

import asyncio
import json
import re
import tomllib
from contextlib import suppress

import pytest
import tomli_w
from msgspec.structs import replace

from siteswitch.guard import Unavailable, connect_sync
from siteswitch.protocol.tips import newest
from siteswitch.site.wiring import open_site
from siteswitch.stores.base import StoreError
from siteswitch.stores.connect import connect
from siteswitch_lab import configs

pytestmark = pytest.mark.bare


async def records(lab, site):
    stores = connect(lab.config().places[site])
    try:
        return [await store.owner() for store in (*stores.rows, *stores.bodies.values(), *stores.caches)]
    finally:
        await stores.close()


def calls(stores):
    key = ("page", "Page-1")
    cell = stores.cells[0]
    return {
        "rows": lambda: cell.rows.heads([key]),
        "findings": lambda: cell.findings.operations(1),
        "content": lambda: cell.bodies["content"].get((key, 1)),
        "blobs": lambda: cell.bodies["blobs"].try_write("test"),
        "cache": lambda: stores.caches[0].reset(0),
    }


async def test_each_store_of_the_other_site_is_refused_in_this_ones_place(module_lab, operator_of):
    await asyncio.to_thread(operator_of(module_lab).until, lambda: all(asyncio.run(records(module_lab, "east"))))
    config = module_lab.config()
    east, west = config.places["east"], config.places["west"]
    swapped = replace(west, rows=east.rows, content=east.content, blobs=east.blobs, cache=east.cache)
    async with open_site(replace(config, places=config.places | {"west": swapped}), "west") as site:
        for call in calls(site.stores).values():
            with pytest.raises(StoreError, match="belongs to east, of the sites east and west, but is listed for west"):
                await call()
        assert (await calls(site.peer)["rows"]())[1]


async def test_a_bucket_is_refused_for_another_number_of_shards(module_lab):
    config = module_lab.config()
    doubled = {name: replace(place, rows=place.rows * 2) for name, place in config.places.items()}
    async with open_site(replace(config, places=doubled), "east") as site:
        with pytest.raises(StoreError, match="holds all 1 shards, but is listed for all 2 shards"):
            await calls(site.stores)["blobs"]()


def test_another_deployments_stores_are_refused_though_its_sites_have_the_same_names(module_lab, make_lab, operator_of):
    other = make_lab(content=False)
    before, theirs = asyncio.run(records(module_lab, "west")), tomllib.loads(module_lab.config_path.read_text())
    nodes = [node.name for node in other.nodes("west") if node.role in ("scribe", "auditor", "controller", "web")]
    for name in nodes:
        table = tomllib.loads((path := configs.path_of(other.folder, name)).read_text())
        table["places"]["west"] |= {store: theirs["places"]["west"][store] for store in ("blobs", "cache")}
        path.write_text(tomli_w.dumps(table))
    other.restart(*nodes)
    operator = operator_of(other)
    operator.sees_west_unfit("belongs to another deployment")
    assert "west cache 0" in operator.check()
    assert operator.http("west", "/readable")[0] == 503
    assert asyncio.run(records(module_lab, "west")) == before
    assert operator_of(module_lab).check() == ""


def test_a_bucket_serves_again_though_a_sync_replaced_its_record_while_no_auditor_ran(module_lab, operator_of):
    operator = operator_of(module_lab)

    def at(site, call):
        async def ask():
            stores = connect(module_lab.config().places[site])
            try:
                return await call(stores)
            finally:
                await stores.close()

        return asyncio.run(ask())

    def record(site):
        return at(site, lambda stores: stores.bodies["blobs"].owner())

    operator.until(lambda: any(name.startswith("owner of") for name in at("west", lambda s: s.rows[0].bookmarks())))
    own, theirs = record("west"), operator.until(lambda: record("east"))
    auditors = [node.name for node in module_lab.nodes("west", "auditor")]
    module_lab.kill(*auditors)
    at("west", lambda stores: stores.bodies["blobs"].set_owner(theirs))
    module_lab.start(*auditors)
    operator.until(lambda: record("west") == own)
    operator.sees_all_well()


async def remove_record(lab, site):
    stores = connect(lab.config().places[site])
    try:
        await stores.rows[0].set_owner("")
    finally:
        await stores.close()


async def journals_id(lab):
    async with open_site(lab.config(), "east") as site:
        return newest(await site.journal.survey(30)).state.deployment


def test_keepers_that_start_empty_learn_the_deployments_id_from_its_databases(module_lab, operator_of):
    before = asyncio.run(records(module_lab, "east"))
    assert module_lab.run("switch", "--to", "west")[0] == module_lab.run("switch", "--to", "east")[0] == 0
    harness = [node.name for node in module_lab.nodes() if node.role in ("scribe", "auditor", "controller", "web")]
    keepers = [node.name for node in module_lab.nodes(role="keeper")]
    module_lab.kill(*harness)
    module_lab.wipe(*keepers)
    module_lab.start(*keepers, *harness)
    operator = operator_of(module_lab)
    operator.until(lambda: "the journal has been lost" in operator.check())
    assert not operator.site("east")["ready"]
    failover = module_lab.run("failover", "--to", "east", "--accept-backup")[1]
    assert failover["writer"] == "east"
    operator.until(lambda: operator.http("east", "/media/After", "PUT", b"bytes")[0] == 201)
    module_lab.restart("east-web-0")
    operator.until(lambda: operator.http("east", "/media/After") == (200, "bytes"))
    assert "another deployment" not in operator.check()
    database, *others = asyncio.run(records(module_lab, "east"))
    old, new = json.loads(before[0])["deployment"], asyncio.run(journals_id(module_lab))
    assert re.fullmatch(rf"{old}\+{failover['epoch']}\.[0-9a-f]+", new)
    assert (database, others) == (before[0].replace(old, new), before[1:])


@pytest.mark.parametrize("record_is_gone", [False, True])
def test_a_backup_from_between_two_returns_to_the_same_backups_is_refused(make_lab, operator_of, record_is_gone):
    lab = make_lab(content=False)
    operator, everything = operator_of(lab), ("east", "west", "witness")
    stores, snapshot = ("east-rows-0", "west-rows-0"), lab.folder.copies / "west-rows-0.snapshot"

    def go_on_from_the_backups(as_a_copy_of_wests=False):
        lab.kill(*everything)
        lab.wipe(*(node.name for role in ("keeper", "cache") for node in lab.nodes(role=role)))
        lab.restore(*stores)
        if as_a_copy_of_wests:
            asyncio.run(remove_record(lab, "east"))
        lab.start(*everything)
        operator.until(lambda: lab.run("failover", "--to", "east", "--accept-backup")[0] == 5, 90)
        operator.until(lambda: lab.run("rejoin", "--site", "west")[0] == 0, 90)
        return lab.run("status")[1]["epoch"]

    def put(name):
        operator.until(lambda: operator.http("east", f"/media/{name}", "PUT", b"bytes")[0] in (200, 201))
        operator.until(lambda: operator.http("west", f"/media/{name}") == (200, "bytes"))

    def ask(site, method, **options):
        """Its key has no body, since the buckets are not restored."""

        def answered():
            with suppress(Unavailable):
                return getattr(guard, method)("media", "Undeleted", **options)

        with connect_sync(lab.config(site), site) as guard:
            return operator.until(answered)

    ask("east", "put", data=b"row")
    put("First")
    lab.snapshot(*stores)
    epoch = go_on_from_the_backups()
    ask("east", "delete")
    put("Abandoned")
    first = snapshot.rename(snapshot.with_suffix(".first"))
    lab.snapshot("west-rows-0")
    between = snapshot.rename(snapshot.with_suffix(".between"))
    first.rename(snapshot)
    assert go_on_from_the_backups(as_a_copy_of_wests=record_is_gone) // 100 == epoch // 100
    put("Kept")

    snapshot.rename(first)
    between.rename(snapshot)
    lab.restore("west-rows-0")
    operator.until(lambda: "a history that was given up" in operator.check())
    assert [operator.http("west", f"/media/{name}")[0] for name in ("Abandoned", "Undeleted")] == [503, 503]
    assert lab.run("switch", "--to", "west")[0] == 3

    lab.wipe("west-rows-0")
    lab.start("west-rows-0")
    operator.until(lambda: operator.http("west", "/media/Kept") == (200, "bytes"), 90)
    operator.until(lambda: operator.http("west", "/media/Abandoned")[0] == 404)
    operator.sees_all_well()
    assert lab.run("switch", "--to", "west")[0] == 0
    assert [ask(site, "get").data for site in ("west", "east")] == [b"row", b"row"]
    operator.until(lambda: operator.http("west", "/media/Abandoned")[0] == 404)
