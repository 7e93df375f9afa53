"""Rows and tombstones that 0.5.0 wrote, which lack today's marks. The tests share a lab, in order."""

import asyncio
import json
import shutil
import subprocess
import sys

import pytest

from siteswitch import guard
from siteswitch_lab.lab import Lab

pytestmark = pytest.mark.bare

SCHEMA = """
    CREATE TABLE app_notes (id int PRIMARY KEY, body text);
    CREATE FUNCTION doubled(n int) RETURNS int IMMUTABLE RETURN 2 * n;
    CREATE TABLE app_sums (n int PRIMARY KEY, twice int GENERATED ALWAYS AS (doubled(n)) STORED)"""
CLIENT = """
import asyncio, pathlib, sys, asyncpg
from siteswitch import guard
async def main(path, site, url, password):
    async with guard.connect(guard.load_config(pathlib.Path(path)), site) as opened:
        await opened.wait_readable(60)
        connection = await asyncpg.connect(url, password=password, server_settings={"search_path": "public"})
        %s
asyncio.run(main(*sys.stdin.read().splitlines()))
"""
# As a failover or a full copy of that release left it.
STRIP = """SET search_path = siteswitch; SELECT allow_changes();
           UPDATE revisions SET data = '' WHERE deleted; UPDATE revisions r SET checksum = checksum(r) WHERE deleted"""


@pytest.fixture(scope="module")
def module_lab(releases, tmp_path_factory):
    lab = Lab(tmp_path_factory.mktemp("lab"))
    try:
        command = [sys.executable, "-m", "siteswitch", "lab", "up", "--web=1", "--no-content", "--dir", lab.folder.path]
        subprocess.run(command, env=releases("0.5.0"), check=True)
        yield lab
    finally:
        lab.down()
        for part in ("data", "copies"):
            shutil.rmtree(lab.folder.path / part, ignore_errors=True)


@pytest.fixture(scope="module", autouse=True)
def _upgraded(app, releases):
    """The release gives a file up, and later commits a transaction that its standby misses."""

    def run(*words):
        command = [sys.executable, "-m", "siteswitch", "-c", app.path, *words, "--json", "--yes"]
        return json.loads(subprocess.run(command, env=releases("0.5.0"), stdout=subprocess.PIPE).stdout)

    def client(code):
        given = "\n".join([str(app.path_of(app.writer)), app.writer, *app.login(app.writer)])
        subprocess.run([sys.executable, "-c", CLIENT % code], input=given, text=True, env=releases("0.5.0"), check=True)

    def until(probe):
        asyncio.run(app.until(probe, 90))

    async def has_rejoined():
        return run("rejoin", "--site", "east")["outcome"] == "done"

    app.configure('\n[adopt]\ntables = ["app_*"]\n')
    client("await opened.put('media', 'deleted', body=guard.Payload(b'a')); await opened.delete('media', 'deleted')")
    app.lab.stall("blobs")
    client("await opened.put('media', 'given up', body=guard.Payload(b'never copied'))")
    until(lambda: app.rows("west", "SELECT FROM siteswitch.heads WHERE position('given up'::bytea IN key) > 0"))
    for other in ("west", "witness"):
        app.lab.cut("east", other)
    app.writer = run("failover", "--to", "west", "--via", "west")["writer"]
    assert run("reconcile", "--give-up-on", "east", "--via", "west")["counts"]["given_up"] == 1
    app.lab.heal()
    app.lab.unstall("blobs")
    until(has_rejoined)

    asyncio.run(app.everywhere(f"{SCHEMA}; {STRIP}"))
    asyncio.run(
        app.sql("west", "INSERT INTO app_notes VALUES (1, 'private'), (2, 'old'); INSERT INTO app_sums VALUES (1)")
    )
    assert run("adopt")["outcome"] == "done"
    app.lab.kill("east")
    missed = (
        "DELETE FROM app_notes WHERE id = 1; INSERT INTO app_notes VALUES (1, 'new'); UPDATE app_notes SET body = 'a'"
    )
    client(f"async with opened.transaction(connection): await connection.execute({missed!r})")
    app.lab.kill("west", "witness")
    app.lab.start("east")
    forced = "--confirm-down", "west", "--confirm-down", "witness", "--accept-missed-deletes"
    app.must("failover", "--to", "east", "--via", "east", *forced, outcome="needs_attention")
    app.lab.start("west", "witness")


async def test_a_row_whose_key_a_missed_transaction_may_have_freed_is_withheld(app):
    await app.write("UPDATE app_notes SET body = 'since' WHERE id = 2")
    app.rejoin()
    served = await app.agree("app_notes")
    for name, keep in ("1", "stranded"), ("2", "current"):
        app.must("conflicts", "resolve", "table:app_notes", name, "--keep", keep)
    assert served == ["(2,since)"]
    assert await app.agree("app_notes") == ["(1,a)", "(2,since)"]


async def test_the_name_of_a_file_that_was_given_up_stays_taken(app):
    async with app.guard() as opened:
        assert [await opened.absence.stays_taken(("media", name)) for name in ("given up", "deleted")] == [True, False]
        await opened.put("media", "given up", body=guard.Payload(b"another"))
        await opened.delete("media", "given up")
        assert not await opened.absence.stays_taken(("media", "given up"))


async def test_a_switch_is_refused_until_the_generated_values_have_been_compared(app):
    assert "generated values of app_sums" in app.must_refuse("switch", "--to", app.standby)
    app.must("adopt")
    app.switch()
