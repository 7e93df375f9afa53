"""A bucket that 0.4.0 gave back, under today's nodes."""

import runpy
import shutil
import subprocess
import sys
from pathlib import Path

import obstore
import pytest
from earlier import upgrade
from msgspec.structs import replace

from siteswitch import guard
from siteswitch.stores.s3.bodies import S3Bodies
from siteswitch_lab.lab import Lab

pytestmark = [pytest.mark.bare, pytest.mark.long]
UPLOAD = """
import pathlib, sys
from siteswitch import guard
with guard.connect_sync(guard.load_config(pathlib.Path(sys.argv[1])), "east") as opened:
    opened.wait_readable(60)
    for name in ("passport", "wanted"):
        opened.put("media", name, body=guard.Payload(name.encode()))
"""


@pytest.fixture(scope="module")
def module_lab(releases, tmp_path_factory):
    lab = Lab(tmp_path_factory.mktemp("lab"))
    try:
        command = [sys.executable, "-m", "siteswitch", "lab", "up", "--web=1", "--no-content", "--dir", lab.folder.path]
        subprocess.run(command, env=releases("0.4.0"), check=True)
        runpy.run_path(str(Path(__file__).parents[2] / "examples/django_site/on_lab.py"))["_make_bucket"](lab)
        yield lab
    finally:
        lab.down()
        for part in ("data", "copies"):
            shutil.rmtree(lab.folder.path / part, ignore_errors=True)


async def test_a_file_that_was_deleted_since_the_release_gave_it_back_is_not_served(app, releases):
    app.configure('\n[adopt]\nbuckets.media = { site = "east", bucket = "uploads" }\n')
    config = replace(app.lab.config().places["east"].blobs, bucket="uploads")
    bucket = S3Bodies(config)._client(config.endpoints[0], None)
    await obstore.put_async(bucket, "logo", b"stays")
    for command in (app.command(), [sys.executable, "-c", UPLOAD, app.path_of("east")], app.command("--remove")):
        subprocess.run(command, env=releases("0.4.0"), check=True)
    await obstore.head_async(bucket, "passport")
    await obstore.delete_async(bucket, ["passport", "wanted"])
    roles = ("keeper", "auditor", "scribe", "controller", "web")
    upgrade(app.lab, *(node.name for role in roles for node in app.lab.nodes(role=role)))

    async def named():
        answer = app.adopt()
        assert answer["outcome"] != "done"
        return "such as 'passport', 'wanted'." in " ".join(answer["problems"])

    async def is_withheld():
        async with app.guard() as opened:
            with pytest.raises(guard.Unavailable) as refusal:
                await opened.get("media", "passport")
        return "from before an upgrade" in str(refusal.value)

    for probe in (is_withheld, named, is_withheld):
        await app.until(probe, 180)
    async with app.guard() as opened:
        await opened.put("media", "later", body=guard.Payload(b"later"))
        assert [(await opened.get("media", name)).body.read() for name in ("logo", "later")] == [b"stays", b"later"]
        await opened.delete("media", "passport")
    app.must("adopt", "--remove", "media")
    app.must("adopt")
    async with app.guard() as opened:
        assert (await opened.get("media", "wanted")).body.read() == b"wanted"
        with pytest.raises(guard.NotFound):
            await opened.get("media", "passport")
