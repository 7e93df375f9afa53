"""Deleted bytes leave all four stores at both sites, however late they arrive.

The drill `expired-tombstones` covers a site that is away for longer than Cassandra keeps its tombstones.
"""

from concurrent.futures import ThreadPoolExecutor

import pytest

from siteswitch.payload import Payload
from siteswitch.scrub.walk import begin

pytestmark = [pytest.mark.bare, pytest.mark.timeout(400)]


def test_a_delete_takes_every_revision_out_of_every_store(east, west, wait_for):
    paths = ["pages/Gone", "media/gone"]
    written = [east.put(path) for path in paths]

    def a_new_revision_reaches_every_store():
        """Only a revision's first read puts its bytes in the cache, and a cache that is being emptied takes none."""
        writes = [east.put(path) for path in paths]
        written.extend(writes)
        wait_for(lambda: all([site.get(path) for path in paths] == writes for site in (east, west)))
        return all(site.where(*writes) == {"rows", "content", "blobs", "cache"} for site in (east, west))

    wait_for(a_new_revision_reaches_every_store)
    for path in paths:
        east.delete(path)
    assert {site.get(path) for site in (east, west) for path in paths} == {404}
    wait_for(lambda: not east.where(*written) and not west.where(*written))


@pytest.mark.parametrize("store", ["rows", "content", "blobs"])
def test_what_was_on_its_way_goes_too_and_a_new_body_stays(module_lab, east, west, wait_for, store):
    gone, reborn = ([f"{kind}/{name}-{store}" for kind in ("pages", "media")] for name in ("late", "reborn"))
    module_lab.stall(store)
    try:
        deleted = [east.put(path) for path in gone + reborn]
        for path in gone + reborn:
            east.delete(path)
        kept = [east.put(path) for path in reborn]
        assert {west.get(path) for path in gone} == {404}
    finally:
        module_lab.unstall(store)
    for site in (east, west):
        wait_for(lambda site=site: [site.get(path) for path in reborn] == kept)
        wait_for(lambda site=site: not site.where(*deleted))
        assert [site.get(path) for path in gone + reborn] == [404, 404, *kept]
        assert site.where(*kept) >= {"rows", "content", "blobs"}


def test_hints_delivered_after_the_delete_bring_nothing_back(module_lab, east, west, wait_for):
    module_lab.kill("west-content-0")
    try:
        deleted, witness = east.put("pages/Hinted"), east.put("pages/Hinted-too")
        east.delete("pages/Hinted")
        wait_for(lambda: not east.where(deleted))
        hints = module_lab.data_dir("east-content-0") / "hints"
        wait_for(lambda: any(hints.glob("*.hints")))
    finally:
        module_lab.start("west-content-0")
    wait_for(lambda: not any(hints.glob("*.hints")) and witness in west.door.writes_in_content())
    wait_for(lambda: not west.where(deleted))
    assert (east.where(deleted), east.get("pages/Hinted"), west.get("pages/Hinted")) == (set(), 404, 404)


def test_a_blob_that_lands_after_its_sweep_is_swept_again(east, west, wait_for):
    write = east.put("media/straggler")
    copies = {path: blob for path, blob in east.door.blobs().items() if "straggler" in path}
    wait_for(lambda: write in west.door.writes_in_blobs())
    east.delete("media/straggler")
    wait_for(lambda: not any("straggler" in entry["path"] for entry in west.door.bucket().list().collect()))
    for path, blob in copies.items():
        west.door.bucket().put(path, blob)
    assert copies and west.get("media/straggler") == 404
    wait_for(lambda: write not in west.door.writes_in_blobs())


def test_audit_undoes_a_careless_reverse_sync(module_lab, east, west, wait_for, audit):
    names = [f"secret-{number}" for number in range(10)]
    writes = {east.put(f"media/{name}") for name in names}
    assert module_lab.run("switch", "--to", "west")[0] == 0
    try:
        auditors = [node.name for node in module_lab.nodes("east", "auditor")]
        module_lab.kill(*auditors)  # So that the old site's bucket keeps the files.
        for name in names:
            west.delete(f"media/{name}")

        def next_sweep_is_minutes_away():
            with west.database() as database:
                soon = "SELECT FROM garbage WHERE position('secret' IN key) > 0 AND due > now() + '2 minutes'"
                return database.execute(soon).rowcount == len(names)

        wait_for(next_sweep_is_minutes_away)
        east.copy_bucket_to(west)
        assert writes <= west.door.writes_in_blobs()
        assert {site.get(f"media/{name}") for site in (east, west) for name in names} <= {404, 503}
        assert {west.get(f"media/{name}") for name in names} == {404}
        module_lab.start(*auditors)
        assert audit() == dict.fromkeys(names, ("resurrected", "removed", "blobs"))
        assert not west.where(*writes)
        wait_for(lambda: not east.where(*writes))
    finally:
        module_lab.start("east")
        module_lab.run("switch", "--to", "east")


def test_a_reader_that_slept_through_a_delete_does_not_serve_it_on_waking(module_lab, east, west, wait_for):
    write = east.put("pages/Slept-through")
    wait_for(lambda: west.get("pages/Slept-through") == write)
    module_lab.pause("west-web-0", "west-cache-0", "west-rows-0")
    try:
        east.delete("pages/Slept-through")
        east.put("pages/Edited-meanwhile")
    finally:
        module_lab.resume("west")
    answers = set()
    wait_for(lambda: answers.add(west.get("pages/Slept-through")) or 404 in answers)
    assert answers <= {404, 503}


def test_only_the_first_delete_waits_for_a_frozen_reader_and_no_other_write_does(module_lab, east):
    def edits_during_delete(path):
        with ThreadPoolExecutor() as pool:
            deleting, edits = pool.submit(east.delete, path), 0
            while not deleting.done():
                east.put("pages/Edited-meanwhile")
                edits += 1
        deleting.result()
        return edits

    east.put("pages/First"), east.put("pages/Second")
    module_lab.pause("west-web-1")
    try:
        assert edits_during_delete("pages/First") > edits_during_delete("pages/Second") + 1
    finally:
        module_lab.resume("west-web-1")


def test_the_scrubber_removes_bodies_that_came_back_and_leaves_the_rest(module_lab, east, west, wait_for):
    paths = {("page", "Patrolled"): "pages/Patrolled", ("media", "patrolled"): "media/patrolled"}
    for path in paths.values():
        east.put(path)
    first = [east.head(key) for key in paths]
    kept = [east.put(path) for _ in range(4) for path in paths.values()][2:]

    def sizes(objects):
        return [west.behind(lambda s, store=store, o=o: s.bodies[store].size(o)) for store, o in objects]

    def is_swept():
        with west.database() as database:
            due = "SELECT FROM garbage WHERE position('atrolled' IN key) > 0 AND due < now() + '20 s'"
            return sizes(replaced) == [None, None] and not database.execute(due).rowcount

    async def walk(stores):
        for store in stores.bodies:
            await begin(stores.rows[0], "strays", store)

    replaced = [(head.body.store, (head.key, head.version)) for head in first]
    rowless = [(store, ((key[0], "rowless"), version)) for store, (key, version) in replaced]
    wait_for(is_swept)
    wait_for(lambda: module_lab.run("status")[1]["at_risk_keys"] == 0)
    for store, object_ in replaced + rowless:
        west.behind(lambda s, store=store, o=object_: s.bodies[store].put(o, Payload(b"back"), replace=True))
    west.behind(walk)
    wait_for(lambda: sizes(replaced) == [None, None])
    assert sizes(rowless) == [4, 4]
    assert set(kept) <= west.door.writes_in_content() | west.door.writes_in_blobs()
