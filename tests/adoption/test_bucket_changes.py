"""Old code changes a bucket while the guard changes its files. Neither `adopt` nor `--remove` may undo either."""

import asyncio
import runpy
from functools import partial
from pathlib import Path

import boto3
import pytest

from siteswitch import guard
from siteswitch.adoption.command import adopt as command
from siteswitch.adoption.command import give_back
from siteswitch.adoption.command.files import Files
from siteswitch.protocol.objects import Description
from siteswitch.site.wiring import open_site
from siteswitch_lab import http
from siteswitch_lab.lab import Lab
from siteswitch_lab.waiting import wait_for

pytestmark = [pytest.mark.bare, pytest.mark.divisible]


@pytest.fixture(scope="module")
def module_lab(tmp_path_factory):
    with Lab.up(tmp_path_factory.mktemp("lab"), content=False, web=1) as lab:
        runpy.run_path(str(Path(__file__).parents[2] / "examples/django_site/on_lab.py"))["_make_bucket"](lab)
        yield lab


class Old:
    """The bucket, as code with no guard uses it."""

    def __init__(self, blobs):
        keys = {"aws_access_key_id": blobs.access_key.reveal(), "aws_secret_access_key": blobs.secret_key.reveal()}
        self.s3 = boto3.client("s3", endpoint_url=blobs.endpoints[0], region_name=blobs.region, **keys)

    def put(self, name, body, **headers):
        self.s3.put_object(Bucket="uploads", Key=name, Body=body, **headers)

    def delete(self, name):
        self.s3.delete_object(Bucket="uploads", Key=name)

    def head(self, name):
        return self.s3.head_object(Bucket="uploads", Key=name)

    def get(self, name):
        try:
            return self.s3.get_object(Bucket="uploads", Key=name)["Body"].read()
        except self.s3.exceptions.NoSuchKey:
            return None


@pytest.fixture
def old(app):
    """Each test begins with a bucket that is being observed, and ends with one that is not adopted."""
    app.configure('\n[adopt]\nbuckets.media = { site = "east", bucket = "uploads" }\n')
    old = Old(app.lab.config().places["east"].blobs)
    old.put("untouched", b"stays")
    app.must("adopt", "--observe")
    yield old
    app.adopt("--remove")


async def served(app, name, site=None):
    async with app.guard(site) as opened:
        try:
            return (await opened.get("media", name)).body.read()
        except guard.NotFound:
            return None


async def through_the_guard(app, name, *bodies):
    """None deletes."""
    async with app.guard() as opened:
        for body in bodies:
            await (opened.put("media", name, body=guard.Payload(body)) if body else opened.delete("media", name))


async def as_the_gateway(app, name, body, headers):
    payload = guard.Payload(body)
    async with app.guard() as opened:
        await opened.put("media", name, data=Description(payload.digest, '"1"', 1, headers).data(), body=payload)


async def retired(app, name):
    """Until neither site has the revision that was copied from the bucket."""
    query = f"SELECT FROM siteswitch.revisions WHERE key = 'media\\000{name}'::bytea AND data <> ''"

    async def gone():
        return not [row for site in ("east", "west") for row in await app.rows(site, query)]

    await app.until(gone, 120)


async def test_backing_out_before_any_adopt_writes_the_changes_back(app):
    app.configure('\n[adopt]\nbuckets.media = { site = "east", bucket = "uploads" }\n')
    old = Old(app.lab.config().places["east"].blobs)
    old.put("early delete", b"old")
    await through_the_guard(app, "early delete", None)
    await through_the_guard(app, "early upload", b"new")
    app.must("adopt", "--remove")
    assert (old.get("early delete"), old.get("early upload")) == (None, b"new")


async def test_backing_out_leaves_what_old_code_did_to_files_that_were_only_read(app, old):
    for name in ("contract", "passport"):
        old.put(name, b"draft")
        assert await served(app, name) == b"draft"
    old.put("contract", b"signed")
    old.delete("passport")
    app.must("adopt", "--remove")
    assert (old.get("contract"), old.get("passport")) == (b"signed", None)


async def test_a_file_that_old_code_deletes_and_uploads_again_is_copied(app, old):
    old.put("avatar", b"first")
    assert await served(app, "avatar") == b"first"
    old.delete("avatar")
    old.put("x" * 300, b"keeps the first copy from finishing")
    app.must("adopt", outcome="needs_attention")
    assert await served(app, "avatar") is None
    old.put("avatar", b"second")
    old.delete("x" * 300)
    app.must("adopt")
    assert await served(app, "avatar", app.standby) == b"second"


@pytest.mark.parametrize("finished", [False, True], ids=["during the first copy", "after it"])
async def test_files_that_both_wrote_are_all_named_and_left_alone(app, old, finished):
    changes = {f"deleted {finished}": [None], f"busy {finished}": [b"1", b"2", b"3", b"4"]}
    for name in changes:
        old.put(name, b"original")
    if finished:
        app.must("adopt")
    for name, bodies in changes.items():
        await through_the_guard(app, name, *bodies)
        old.put(name, b"from old code")
    await retired(app, f"deleted {finished}")
    for arguments in ((), ("--remove",)):
        [problem] = app.must("adopt", *arguments, outcome="needs_attention")["problems"]
        assert problem.startswith("2 files of media were written both")
        for name, bodies in changes.items():
            assert repr(name) in problem
            assert (await served(app, name), old.get(name)) == (bodies[-1], b"from old code")
    for name in changes:
        old.delete(name)
    app.must("adopt")
    app.must("adopt", "--remove")
    assert [old.get(name) for name in changes] == [None, b"4"]


async def test_a_file_that_the_guard_wrote_and_old_code_deleted_is_named_once(app, old):
    old.put("passport", b"original")
    assert await served(app, "passport") == b"original"
    await through_the_guard(app, "passport", b"replaced")
    old.delete("passport")
    [problem] = app.must("adopt", outcome="needs_attention")["problems"]
    assert "deleted in the bucket, such as 'passport'" in problem
    app.must("adopt")
    assert await served(app, "passport") == b"replaced"


async def test_a_file_that_the_guard_deletes_as_it_is_being_compared_is_no_clash(app, old, monkeypatch):
    """The delete retires every revision that could vouch for the object, between the look at the head and the next."""
    from siteswitch.adoption.command import adopt as command
    from siteswitch.stores.sharded import Stores

    old.put("busy", b"original")
    await through_the_guard(app, "busy", b"replaced")
    heads, waiting = Stores.heads, [("media", "busy")]

    async def then_delete(stores, keys):
        found = await heads(stores, keys)
        if waiting and waiting[0] in found:
            waiting.clear()
            await through_the_guard(app, "busy", None)
            await retired(app, "busy")
        return found

    monkeypatch.setattr(Stores, "heads", then_delete)
    async with command.open_job(guard.load_config(app.path), print) as job:
        await command.adopt(job, overwrite_standby=False)
    assert not waiting
    assert job.problems == []


async def test_one_database_that_has_lost_the_etags_gets_them_from_the_other(app, old):
    old.put("forgotten", b"original")
    await through_the_guard(app, "forgotten", None)
    await retired(app, "forgotten")
    app.must("adopt")
    for site in ("east", "west"):
        await app.sql(site, "DELETE FROM siteswitch.originals")
        app.must("adopt")
    app.must("adopt", "--remove")
    assert old.get("forgotten") is None


async def test_a_second_adoption_follows_what_was_done_in_the_bucket_since_the_first(app, old):
    old.put("logo", b"first logo")
    app.must("adopt")
    await through_the_guard(app, "upload", b"private")
    await through_the_guard(app, "logo", None)
    app.must("adopt", "--remove")
    assert (old.get("upload"), old.get("logo")) == (b"private", None)
    old.delete("upload")
    old.put("logo", b"second logo")
    assert [await served(app, name) for name in ("upload", "logo", "untouched")] == [None, b"second logo", b"stays"]
    app.must("adopt")
    for site in ("east", "west"):
        assert [await served(app, name, site) for name in ("upload", "logo")] == [None, b"second logo"]


async def test_a_guard_that_has_run_through_a_removal_follows_the_bucket_again(app, old):
    for name in ("edited", "erased"):
        old.put(name, b"first")
    app.must("adopt")
    async with app.guard() as opened:
        for name in ("edited", "erased"):
            assert (await opened.get("media", name)).body.read() == b"first"
        await asyncio.to_thread(app.must, "adopt", "--remove")
        old.put("edited", b"second")
        old.delete("erased")
        assert (await opened.get("media", "edited")).body.read() == b"second"
        with pytest.raises(guard.NotFound):
            await opened.get("media", "erased")
        await asyncio.to_thread(app.must, "adopt")
        old.delete("untouched")  # The bucket may be emptied now.
        assert (await opened.get("media", "untouched")).body.read() == b"stays"


async def test_a_blob_store_from_before_the_removal_brings_no_deleted_file_back(app, old):
    old.put("passport", b"private")
    app.must("adopt")
    async with open_site(app.lab.config(), app.standby) as site:
        blobs = site.stores.cells[0].bodies["blobs"]
        names = [f"-adopted-{b'media'.hex()}{suffix}" for suffix in ("", "-source", "-given-back")]
        backup = {name: await blobs.beacon(name) for name in names}
        app.must("adopt", "--remove")
        for name, version in backup.items():
            await blobs.set_beacon(version, name)
    old.delete("passport")
    app.must("adopt")
    assert await served(app, "passport") is None


@pytest.mark.parametrize("again", [(), ("--remove",)], ids=["adopt", "remove"])
async def test_a_database_from_before_the_removal_brings_no_deleted_file_back(app, old, again):
    name, database = f"visa {len(again)}", f"{app.standby}-rows-0"
    old.put(name, b"private")
    app.must("adopt")
    app.lab.snapshot(database)

    async def is_done(*arguments):
        return app.adopt(*arguments)["outcome"] == "done"

    await app.until(partial(is_done, "--remove"), 180)
    old.delete(name)
    app.lab.restore(database)
    await app.until(partial(is_done, *again), 180)
    assert old.get(name) is None
    await app.until(is_done, 180)
    assert await served(app, name) is None


async def test_a_removal_leaves_out_no_file_that_a_restore_takes_from_beneath_it(app, old, monkeypatch):
    app.must("adopt")
    database, pages = f"{app.writer}-rows-0", Files.pages
    app.lab.snapshot(database)
    async with app.guard() as opened:
        await app.until(partial(opened.put, "media", "late", body=guard.Payload(b"acknowledged")))
    await app.until(partial(served, app, "late", app.standby))

    async def pages_of_the_backup(files):
        monkeypatch.undo()
        app.lab.stall("rows")
        await asyncio.to_thread(app.lab.restore, database)
        async for page in pages(files):
            yield page
        app.lab.unstall("rows")

    monkeypatch.setattr(Files, "pages", pages_of_the_backup)
    async with command.open_job(guard.load_config(app.path), print) as job:
        await command.remove(job, [])
    assert (job.problems, old.get("late")) == ([], b"acknowledged")


async def test_a_file_that_goes_back_to_another_prefix_keeps_its_headers(app, old):
    old.put("styles", b"gzipped bytes", ContentType="text/css", ContentEncoding="gzip")
    source = '\n[adopt]\nbuckets.media = {{ site = "east", bucket = "uploads", prefix = "{}" }}\n'
    app.must("adopt")
    app.configure(source.format("moved"))
    app.must("adopt", "--remove")
    moved = old.s3.head_object(Bucket="uploads", Key="moved/styles")
    assert (moved["ContentType"], moved.get("ContentEncoding")) == ("text/css", "gzip")
    app.configure(source.format(""))
    for item in old.s3.list_objects_v2(Bucket="uploads", Prefix="moved/")["Contents"]:
        old.delete(item["Key"])
    app.must("adopt")


async def test_a_file_that_is_deleted_as_it_is_being_written_back_is_not_missing(app, old, monkeypatch):
    await through_the_guard(app, "fleeting", b"soon gone")
    load = give_back.load_body

    async def load_late(stores, revision, body):
        async def gone():
            return not await load(stores, revision, body)

        if revision[0] == ("media", "fleeting"):
            await through_the_guard(app, "fleeting", None)
            await app.until(gone)
        return await load(stores, revision, body)

    monkeypatch.setattr(give_back, "load_body", load_late)
    async with command.open_job(guard.load_config(app.path), print) as job:
        await command.remove(job, [])
    assert (job.problems, old.get("fleeting")) == ([], None)


async def test_what_was_cached_before_a_delete_stays_void_once_nothing_is_adopted(app, old):
    async with app.guard() as opened:
        before = await opened.view()
        await through_the_guard(app, "cached", b"private", None)
        app.must("adopt", "--remove")
        assert (await opened.view()).era != before.era


async def test_a_file_that_was_copied_without_its_headers_gets_them(app, old):
    """As release 0.3.0 copied it: an ordinary write of the same bytes."""
    app.must("adopt")
    await through_the_guard(app, "packed", b"gzipped bytes")
    old.put("packed", b"gzipped bytes", ContentType="text/css", ContentEncoding="gzip")
    app.must("adopt")
    async with app.guard(app.standby) as opened:
        assert (await opened.get("media", "packed")).headers == {"Content-Type": "text/css", "Content-Encoding": "gzip"}


async def test_an_object_that_old_code_rolls_back_to_an_earlier_revision_is_named_and_left(app, old):
    old.put("prices", b"1")
    await through_the_guard(app, "prices", b"2", b"3")
    old.put("prices", b"2")
    for arguments in ((), ("--remove",)):
        assert "'prices'" in app.must("adopt", *arguments, outcome="needs_attention")["problems"][0]
    assert old.get("prices") == b"2"
    old.delete("prices")


async def test_no_object_is_removed_because_its_file_was_given_up(app, old):
    names = "read again", "not read again", "made anew", "refilled", "rolled back"
    await through_the_guard(app, "rolled back", b"draft")
    app.must("adopt", "--remove")
    app.must("adopt", "--observe")
    for name in names:
        old.put(name, b"original")
        assert await served(app, name) == b"original"
    await through_the_guard(app, "made anew", None, b"another")

    async def has_crossed():
        return [await served(app, name, app.standby) for name in names[2:]] == [b"another", b"original", b"original"]

    await app.until(has_crossed)
    async with open_site(app.lab.config(), app.writer) as site:
        heads = await site.stores.heads([("media", name) for name in names])

        async def is_given_up():
            for stores in (site.stores, site.peer):
                await stores.bodies["blobs"].remove([(head.key, head.version) for head in heads.values()])
            app.lab.run("audit")
            app.lab.run("reconcile", "--give-up-on", app.standby)
            return all(now.version > heads[key].version for key, now in (await site.stores.heads(heads)).items())

        await app.until(is_given_up, 180)
    # As a full copy leaves it.
    await app.everywhere(
        r"""SET search_path = siteswitch; SELECT allow_changes();
            UPDATE revisions SET data = '' WHERE key = 'media\000refilled';
            UPDATE revisions r SET checksum = checksum(r) WHERE key = 'media\000refilled'"""
    )
    assert [await served(app, name) for name in names[::2]] == [b"original", None, b"draft"]
    for arguments in (("--remove",), ()):
        problems = app.adopt(*arguments)["problems"]
        assert [old.get(name) for name in names] == [b"original"] * 5
        assert len(problems) == 1 and "given up" in problems[0]
        assert "such as 'made anew', 'refilled', 'rolled back'." in problems[0]
    assert [await served(app, name) for name in names] == [b"original", b"original", None, None, b"draft"]
    for name in names[2:]:
        old.delete(name)


async def test_folder_markers_are_adopted_and_given_back(app, old):
    old.put("users/2/", b"", Metadata={"owner": "ada"})
    app.must("adopt")
    old.delete("users/2/")
    assert await served(app, "users/2/") == b""
    app.must("adopt", "--remove")
    assert old.s3.head_object(Bucket="uploads", Key="users/2/")["Metadata"] == {"owner": "ada"}


async def test_headers_that_old_code_replaces_are_followed(app, old):
    old.put("retyped", b"<b>", ContentType="text/html")
    assert await served(app, "retyped") == b"<b>"
    old.put("retyped", b"<b>", ContentType="text/plain")
    app.must("adopt")
    async with app.guard() as opened:
        assert (await opened.get("media", "retyped")).original.headers["Content-Type"] == "text/plain"
    app.must("adopt", "--remove")
    old.put("retyped", b"<b>", ContentType="text/x-later")
    async with app.guard() as opened:
        assert (await opened.get("media", "retyped")).original.headers["Content-Type"] == "text/x-later"


async def test_headers_that_old_code_replaces_are_not_written_over(app, old):
    old.put("contested", b"<b>", ContentType="text/html")
    app.must("adopt")
    await through_the_guard(app, "contested", b"<i>")
    old.put("contested", b"<b>", ContentType="text/plain")
    [problem] = app.must("adopt", "--remove", outcome="needs_attention")["problems"]
    assert problem.startswith("1 files of media were written both")
    assert old.s3.head_object(Bucket="uploads", Key="contested")["ContentType"] == "text/plain"
    old.delete("contested")
    app.must("adopt", "--remove")
    assert old.get("contested") == b"<i>"


async def test_the_same_bytes_under_other_headers_are_named_and_left_alone(app, old):
    names = "put twice", "retyped twice"
    old.put("retyped twice", b"<b>", ContentType="text/html")
    app.must("adopt")
    for name in (*names, "put alike"):
        await as_the_gateway(app, name, b"<b>", {"Content-Type": "text/x-new"})
        old.put(name, b"<b>", ContentType="text/x-old" if name in names else "text/x-new")
    for arguments in (("--remove",), ()):
        [problem] = app.must("adopt", *arguments, outcome="needs_attention")["problems"]
        assert problem.startswith("2 files of media were written both") and "'put twice', 'retyped twice'" in problem
    for name in names:
        assert old.head(name)["ContentType"] == "text/x-old"
        old.delete(name)
    app.must("adopt", "--remove")
    assert [old.head(name)["ContentType"] for name in names] == ["text/x-new"] * 2


async def test_headers_that_the_bucket_alters_are_named_until_they_are_replaced(app, old):
    given = {"encoded": {"Content-Disposition": "inline; filename=é"}, "spaced": {"by": "two  blanks"}, "untyped": {}}
    for name, headers in given.items():
        await as_the_gateway(app, name, b"text", headers)
    for _ in range(2):
        [problem] = app.must("adopt", "--remove", outcome="needs_attention")["problems"]
        assert problem.startswith("2 files of media are in the bucket") and "'encoded', 'spaced'" in problem
        # As a run leaves it that breaks off just after the upload.
        await app.everywhere(r"DELETE FROM siteswitch.originals WHERE key = 'media\000spaced'")
    for name in ("encoded", "spaced"):
        old.put(name, b"text", Metadata={"by": "ada"})
    async with app.guard() as opened:  # It follows the bucket, so the removal was not held up.
        assert (await opened.get("media", "encoded")).original.headers["by"] == "ada"
    await as_the_gateway(app, "spaced", b"text", {"by": "ada"})
    app.must("adopt", "--remove")


async def test_a_second_removal_replaces_only_headers_that_a_later_put_had_replaced(app, old):
    names = "put first", "put last"
    for name in names:
        await as_the_gateway(app, name, b"<b>", {"Content-Type": "text/html"})
    app.must("adopt", "--remove")
    await as_the_gateway(app, "put first", b"<i>", {"Content-Type": "text/x-new"})
    for name in names:
        old.put(name, b"<b>", ContentType="text/x-old")
    await as_the_gateway(app, "put last", b"<i>", {"Content-Type": "text/x-new"})
    [problem] = app.must("adopt", "--remove", outcome="needs_attention")["problems"]
    assert "such as 'put first'." in problem
    assert [old.head(name)["ContentType"] for name in names] == ["text/x-old", "text/x-new"]
    old.delete("put first")


async def test_a_corrected_prefix_has_a_first_copy_of_its_own(app, old):
    old.put("public/banner", b"banner")
    source = '\n[adopt]\nbuckets.media = {{ site = "east", bucket = "uploads", prefix = "{}" }}\n'
    app.configure(source.format("pubilc"))
    app.must("adopt")
    app.configure(source.format("public"))
    app.must("adopt", "--observe")
    assert await served(app, "banner") == b"banner"
    assert "first copy of media" in app.must_refuse("switch", "--to", app.standby, "--dry-run")
    app.must("adopt")
    assert await served(app, "banner", app.standby) == b"banner"


async def test_adopt_needs_no_bucket_once_its_first_copy_is_finished(app, old):
    app.must("adopt")
    adopted = app.path.read_text()
    app.path.write_text(adopted.replace('bucket = "uploads"', 'bucket = "mistyped"'))
    app.must("adopt", outcome="refused")
    app.path.write_text(adopted)
    for item in old.s3.list_objects_v2(Bucket="uploads")["Contents"]:
        old.delete(item["Key"])
    admin = f"http://{app.lab.nodes('east', 'blobs')[0].at('admin')}/v2"
    call = partial(http.call, token=app.lab.folder.secret("blobs-admin"))
    call(f"{admin}/DeleteBucket?id={call(f'{admin}/GetBucketInfo?globalAlias=uploads')['id']}", {})
    app.must("adopt")
    assert await served(app, "untouched") == b"stays"

    # Nor does a site that is rebuilt afterwards.
    app.lab.wipe("west-rows-0", "west-blobs-0")
    app.lab.start("west-rows-0", "west-blobs-0")
    app.rejoin()
    app.must("audit")
    wait_for(app.lab.folder, "a ready site", lambda: app.must("status")["sites"]["west"]["ready"])
    app.switch()
    await through_the_guard(app, "after the rebuild", b"new")
    async with app.guard() as opened:
        assert {"after the rebuild", "untouched"} <= {key.name for key in (await opened.keys("media")).keys}
