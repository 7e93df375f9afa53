"""`audit` finds and repairs damage done behind the guard's back, and raises no alarm over anything else."""

import json
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from siteswitch.payload import Payload
from siteswitch.protocol.cases import DAMAGE
from siteswitch.protocol.versions import NEWER_THAN_ANY, pack

pytestmark = [pytest.mark.bare, pytest.mark.timeout(400)]


def key_of(path):
    kind, name = path.split("/")
    return "page" if kind == "pages" else kind, name


def column(path):
    return "\0".join(key_of(path)).encode()


@pytest.fixture
def written(east, west, audit):
    """Writes each path, and returns once an audit has found it whole at both sites."""

    def written(*paths):
        writes = {path: east.put(path) for path in paths}
        assert audit() == {}
        return writes

    return written


def test_a_busy_site_raises_no_alarm(east, west, audit):
    stop = threading.Event()

    def browse():
        while not stop.is_set():
            path = f"{random.choice(['pages', 'media'])}/busy-{random.randrange(8)}"
            east.ask("DELETE", path) if random.random() < 0.15 else east.ask("PUT", path, b'{"text": "edit"}')
            for site in (east, west):
                site.ask("GET", path)

    with ThreadPoolExecutor() as pool:
        users = [pool.submit(browse) for _ in range(12)]
        try:
            found = [audit("--keys-per-s", rate) for rate in ("20000", "300", "20000", "20000")]
        finally:
            stop.set()
    assert [user.result() for user in users] == [None] * 12
    assert found == [{}] * 4


def test_missing_and_corrupt_bodies_are_restored(east, west, written, audit):
    writes = written("pages/absent-page", "pages/corrupt-page", "media/absent-file", "media/corrupt-file")
    east.spoil("pages/absent-page")
    west.spoil("pages/corrupt-page", Payload(b"noise"))
    west.spoil("media/absent-file")
    east.spoil("media/corrupt-file", Payload(b"noise"))
    assert audit() == {
        key_of(path)[1]: ("dangling", "restored", "content" if "page" in path else "blobs") for path in writes
    }
    assert all(site.get(path) == write for site in (east, west) for path, write in writes.items())
    assert audit() == {}


def test_a_read_that_misses_a_body_has_it_fetched_and_a_second_loss_is_reported_too(east, west, audit, wait_for):
    good = random.randbytes(600_000)  # Too large for a cache or a guard to hold.
    assert east.ask("PUT", "media/missed", good)[0] == 201
    assert audit() == {}

    def line():
        lines = west.behind(lambda stores: stores.casebook.findings(DAMAGE, keys=[key_of("media/missed")]))
        return [(line.finding, line.state, line.reopened) for line in lines]

    for losses in range(2):
        west.spoil("media/missed")
        wait_for(lambda: west.ask("GET", "media/missed") == (200, good), 10)  # Unread, it would wait for a minute.
        wait_for(lambda losses=losses: line() == [("dangling", "restored", losses)], 10)


@pytest.mark.parametrize("found_by", ["the page's read", "the file's read", "an audit"])
def test_a_page_is_unavailable_while_a_large_file_that_it_lists_is_corrupt(module_lab, east, west, audit, found_by):
    name = f"large-{found_by[4]}"
    file, page, good = f"media/{name}", f"pages/lists-{name}", random.randbytes(3 << 20)
    assert east.ask("PUT", file, good)[0] == 201
    assert east.ask("PUT", page, json.dumps({"text": "", "media": [name]}).encode())[0] == 201
    assert audit() == {}
    if found_by != "the page's read":
        assert east.ask("GET", page)[0] == 200
    for site in (east, west):
        site.spoil(file, Payload(good[::-1]))
    if found_by == "the file's read":
        assert east.ask("GET", file)[0] == 503
    if found_by == "an audit":
        assert audit(outcome="needs_attention") == {name: ("dangling", "open", "blobs")}
    assert east.ask("GET", page)[0] == 503
    west.spoil(file, Payload(good))
    assert module_lab.run("reconcile" if found_by == "an audit" else "audit")[0] == 0
    assert (east.ask("GET", page)[0], east.ask("GET", file)) == (200, (200, good))


def test_a_file_that_has_rotted_on_the_blob_stores_disk_is_restored(module_lab, east, west, audit):
    blocks, good = module_lab.data_dir("west-blobs-0") / "blocks", random.randbytes(100_000)
    assert audit() == {}
    before = set(blocks.glob("*/*/*"))
    assert east.ask("PUT", "media/rotted", good)[0] == 201
    assert audit() == {}
    [block] = (block for block in set(blocks.glob("*/*/*")) - before if good[:64] in block.read_bytes())
    block.write_bytes(block.read_bytes()[::-1])
    assert audit() == {"rotted": ("dangling", "restored", "blobs")}
    assert west.ask("GET", "media/rotted") == (200, good)


def test_a_file_that_no_site_has_stays_open_until_it_is_given_up(module_lab, east, west, written, audit):
    older = east.put("media/doomed")
    written("media/doomed")
    for site in (east, west):
        site.spoil("media/doomed")
    assert audit(outcome="needs_attention") == {"doomed": ("dangling", "open", "blobs")}
    assert east.get("media/doomed") == 503
    assert module_lab.run("reconcile", "--give-up-on", "west")[0] == 0
    assert east.get("media/doomed") == older
    assert audit() == {}


def test_rows_changed_with_the_triggers_off_are_put_right(east, west, written, audit):
    east.put("pages/rewound")
    writes = written(*(f"pages/{name}" for name in ("edited", "dropped", "headless", "rewound", "doubled")))
    east.tamper("UPDATE revisions SET data = 'defaced' WHERE key = %s", column("pages/edited"))
    for table in ("revisions", "heads"):
        west.tamper(f"DELETE FROM {table} WHERE key = %s", column("pages/dropped"))
    for site in (east, west):
        site.tamper("DELETE FROM heads WHERE key = %s", column("pages/headless"))
    rewind = "UPDATE heads h SET version = (SELECT min(version) FROM revisions WHERE key = h.key) WHERE key = %s"
    east.tamper(rewind, column("pages/rewound"))
    west.tamper("INSERT INTO revisions SELECT * FROM revisions WHERE key = %s", column("pages/doubled"))
    assert east.get("pages/edited") == 503
    assert audit() == {key_of(path)[1]: ("stale", "restored", "rows") for path in writes}
    assert all(site.get(path) == write for site in (east, west) for path, write in writes.items())
    assert audit() == {}


def test_more_damaged_keys_than_fit_in_a_page_are_all_put_right(east, west, written, audit):
    names = [f"beheaded-{number}" for number in range(45)]
    writes = written(*(f"pages/{name}" for name in names))
    for site in (east, west):
        site.tamper("DELETE FROM heads WHERE position('beheaded' IN key) > 0")
    assert audit("--keys-per-s", "40") == dict.fromkeys(names, ("stale", "restored", "rows"))
    assert all(west.get(path) == write for path, write in writes.items())


def test_an_audit_keeps_to_its_rate_and_two_at_once_do_no_harm(module_lab, east, west, written, audit):
    writes = written("media/mended-twice")
    west.spoil("media/mended-twice")
    started = time.monotonic()
    with ThreadPoolExecutor() as pool:
        results = list(pool.map(lambda _: module_lab.run("audit", "--keys-per-s", "100")[1], "12"))
    assert time.monotonic() - started > 2  # The lab starts with 200 keys.
    assert [result["outcome"] for result in results] == ["done", "done"]
    assert {"dangling": 1} in [result["counts"] for result in results]
    assert (west.get("media/mended-twice"), audit()) == (writes["media/mended-twice"], {})


def test_a_forged_row_is_removed_and_never_reaches_the_other_site(east, west, written, audit):
    writes = written("pages/model")
    forge = """INSERT INTO revisions SELECT %s, key, deleted, conditional, store, size, digest, links, 'forged', source,
               checksum FROM revisions WHERE key = %s"""
    east.tamper(forge, pack(900, 1), column("pages/model"))
    east.tamper("UPDATE heads SET version = %s WHERE key = %s", pack(900, 1), column("pages/model"))
    assert audit() == {"model": ("stale", "restored", "rows")}
    assert east.get("pages/model") == west.get("pages/model") == writes["pages/model"]


def test_a_row_put_back_over_its_delete_is_deleted_again(east, west, written, audit, wait_for):
    writes = written("pages/undead")
    [revision] = west.behind(lambda stores: stores.rows[0].history(key_of("pages/undead")))
    east.delete("pages/undead")
    assert audit() == {}
    for table in ("revisions", "heads"):
        east.tamper(f"DELETE FROM {table} WHERE key = %s", column("pages/undead"))
    east.behind(lambda stores: stores.copy_in([revision]))
    assert audit() == {"undead": ("resurrected", "removed", "rows")}
    assert east.get("pages/undead") == west.get("pages/undead") == 404
    wait_for(lambda: not east.where(*writes.values()) and not west.where(*writes.values()))


def test_a_row_spoiled_at_both_sites_is_reported_lost(module_lab, east, west, written, audit, wait_for):
    older = east.put("pages/ruined")
    [ruined] = written("pages/ruined").values()
    for site in (east, west):
        site.tamper("UPDATE revisions SET data = '' WHERE version = %s", site.head(key_of("pages/ruined")).version)
    assert audit(outcome="needs_attention") == {"ruined": ("lost", "open", "rows")}
    wait_for(lambda: east.get("pages/ruined") == west.get("pages/ruined") == 503)
    assert module_lab.run("reconcile", "--give-up-on", "west")[0] == 0
    wait_for(lambda: east.get("pages/ruined") == west.get("pages/ruined") == older)
    wait_for(lambda: not east.where(ruined) and not west.where(ruined))
    assert audit() == {}


def test_planted_cache_entries_are_evicted(east, west, written, audit, wait_for):
    paths = ["pages/outdated", "pages/erased"]
    keys = [key_of(path) for path in paths]
    written(*paths)

    def entries():
        for path in paths:
            west.get(path)
        return west.behind(lambda stores: stores.caches[0].get(keys))[1]

    wait_for(lambda: all(entries()))
    planted = dict(zip(keys, entries(), strict=True)) | {("page", "nonsense"): b"not an entry"}
    newer = written("pages/outdated")["pages/outdated"]
    east.delete("pages/erased")
    assert audit() == {}

    async def plant(stores):
        [cache] = stores.caches
        await cache.evict([(key, NEWER_THAN_ANY) for key in planted])
        tickets = await cache.tickets(list(planted))
        await cache.fill([(key, ticket, 1, planted[key]) for key, ticket in zip(planted, tickets, strict=True)])

    west.behind(plant)
    assert audit() == {
        "outdated": ("stale", "restored", "cache"),
        "erased": ("resurrected", "removed", "cache"),
        "nonsense": ("stale", "restored", "cache"),
    }
    assert [west.get(path) for path in paths] == [newer, 404]


def test_orphans_are_removed_but_not_what_the_harness_never_wrote(east, west, audit):
    orphans = {"content": (("page", "stray-page"), pack(0, 10**6)), "blobs": (("media", "stray-file"), pack(0, 10**6))}
    unborn = ("media", "unborn"), pack(900, 1)
    for store, object_ in [*orphans.items(), ("blobs", unborn)]:
        west.behind(lambda stores, s=store, o=object_: stores.bodies[s].put(o, Payload(b"stray")))
    west.door.bucket().put("backups/notes.txt", b"someone else's")
    try:
        assert audit() == {
            "stray-page": ("orphan", "removed", "content"),
            "stray-file": ("orphan", "removed", "blobs"),
            "unborn": ("orphan", "given_up", "blobs"),
            "backups/notes.txt": ("orphan", "given_up", "blobs"),
        }
        for store, object_ in orphans.items():
            assert west.behind(lambda stores, s=store, o=object_: stores.bodies[s].get(o)) is None
        assert west.behind(lambda stores: stores.bodies["blobs"].get(unborn))
        assert "backups/notes.txt" in west.door.blobs()
    finally:
        west.behind(lambda stores: stores.bodies["blobs"].remove([unborn]))
        west.door.bucket().delete("backups/notes.txt")


def test_an_audit_outlives_its_controller_and_carries_on_where_it_was(module_lab, east, west, written, wait_for):
    written("pages/zzz-last")
    west.spoil("pages/zzz-last")

    def latest():
        return east.behind(lambda stores: stores.casebook.operations(1))[0]

    with ThreadPoolExecutor() as pool:
        pool.submit(module_lab.run, "audit", "--keys-per-s", "40")
        wait_for(lambda: "media" in latest().resume.get("scrub west bytes 0 blobs", ""))
        west.spoil("media/File-0")  # The audit has passed it.
        controllers = [node.name for node in module_lab.nodes("east", "controller")]
        module_lab.kill(*controllers)
        module_lab.start(*controllers)
        wait_for(lambda: latest().outcome)
    operation = latest()
    found = east.behind(lambda stores: stores.casebook.findings(operation.id))
    assert (operation.outcome, [finding.key[1] for finding in found]) == ("done", ["zzz-last"])
    assert module_lab.run("audit")[1]["counts"] == {"dangling": 1}


def test_with_one_site_fenced_an_audit_is_incomplete_and_removes_nothing(module_lab, east, west, audit):
    orphan = ("media", "kept-for-now"), pack(0, 10**6)
    west.behind(lambda stores: stores.bodies["blobs"].put(orphan, Payload(b"stray")))
    assert module_lab.run("failover", "--to", "west")[0] == 0
    result = module_lab.run("audit")[1]
    assert (result["outcome"], result["complete"], result["counts"]) == ("needs_attention", False, {})
    assert module_lab.run("rejoin", "--site", "east")[0] == 0
    assert audit() == {"kept-for-now": ("orphan", "removed", "blobs")}
    assert module_lab.run("switch", "--to", "east")[0] == 0
