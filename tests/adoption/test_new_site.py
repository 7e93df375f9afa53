"""Adopted tables and buckets come along to a new site."""

import json
import runpy
import subprocess
import sys
from pathlib import Path

import obstore
from msgspec.structs import replace

from siteswitch.stores.s3.bodies import S3Bodies
from siteswitch_lab import configs

SCHEMA = """
CREATE TABLE authors (id serial PRIMARY KEY, name text UNIQUE);
CREATE TABLE notes (id serial PRIMARY KEY, author int NOT NULL REFERENCES authors, words text)
"""
ADOPT = '\n[adopt]\ntables = ["authors", "notes"]\nbuckets.media = { site = "east", bucket = "uploads" }\n'
ROWS = "SELECT t::text FROM notes t UNION ALL SELECT t::text FROM authors t ORDER BY 1"


async def test_a_new_site_is_filled_takes_the_standbys_seat_and_then_the_writes(app, tmp_path):
    lab = app.lab
    runpy.run_path(str(Path(__file__).parents[2] / "examples/django_site/on_lab.py"))["_make_bucket"](lab)
    blobs = replace(lab.config().places["east"].blobs, bucket="uploads")
    await obstore.put_async(S3Bodies(blobs)._client(blobs.endpoints[0], None), "old.txt", b"from before")
    await app.everywhere(SCHEMA)
    await app.sql(
        "east",
        "INSERT INTO authors (name) VALUES ('ann'); INSERT INTO notes SELECT n, 1 FROM generate_series(1001, 1300) n",
    )
    app.configure(ADOPT)
    app.must("adopt")
    await app.write("INSERT INTO notes (author, words) VALUES (1, 'early')", "DELETE FROM notes WHERE id = 1001")

    lab.add("north")
    app.configure(ADOPT)
    app.path_of("north").write_text(configs.path_of(lab.folder, "north").read_text() + ADOPT)
    app.must("place", "add", "north")

    async def north_lacks_only_the_tables():
        problems = lab.run("status")[1]["sites"]["north"]["problems"]
        return "It has no whole copy of authors, notes yet." in problems

    async def north_is_ready():
        return lab.run("status")[1]["sites"]["north"]["ready"]

    def migrate():
        """With a tool that leaves a trace and never connects, so that it is stopped at the standby."""
        command = [sys.executable, "-m", "siteswitch", "-c", app.path, "--json", "migrate", "touch", tmp_path / "ran"]
        answer = json.loads(subprocess.run(command, capture_output=True).stdout)
        return answer["outcome"], answer["reason"].partition(",")[0], (tmp_path / "ran").exists()

    assert migrate() == ("refused", "north is a guest", False)
    await app.until(north_lacks_only_the_tables, 120)
    assert "north is not ready" in app.must_refuse("place", "replace", "west", "--with", "north")
    await app.write("INSERT INTO authors (name) VALUES ('bob'); UPDATE notes SET words = 'edited' WHERE id = 1002")
    await app.sql("north", SCHEMA)
    await app.until(north_is_ready, 120)
    await app.write("DELETE FROM notes WHERE id = 1003")
    app.must("place", "replace", "west", "--with", "north")
    assert migrate() == ("refused", "west is a guest", False)
    app.must("place", "remove", "west")
    assert migrate()[::2] == ("needs_attention", True)
    await app.write("INSERT INTO notes (author, words) VALUES (1, 'under the new key')")

    expected = await app.rows("east", ROWS)
    app.must("switch", "--to", "north")
    assert await app.rows("north", ROWS) == expected
    await app.write("INSERT INTO notes (author, words) VALUES (1, 'at north')")
    [(by_east,), (by_north,)] = await app.rows(
        "north", "SELECT id FROM notes WHERE words IN ('early', 'at north') ORDER BY 1"
    )
    assert by_east % 2 != by_north % 2
    async with app.guard() as opened:
        assert (await opened.get("media", "old.txt")).body.read() == b"from before"
    app.must("switch", "--to", "east")
    assert await app.rows("east", ROWS) == await app.rows("north", ROWS)
    app.must("adopt")
