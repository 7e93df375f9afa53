"""Tables that 0.4.0 adopted, under today's nodes. The tests share a lab, in order."""

import asyncio
import shutil
import subprocess
import sys

import pytest
from earlier import upgrade

from siteswitch_lab.lab import Lab

pytestmark = pytest.mark.bare

SCHEMA = """
    CREATE TABLE app_items (id serial PRIMARY KEY, count int);
    CREATE TABLE app_sales (id int PRIMARY KEY);
    CREATE TABLE app_codes (id int PRIMARY KEY, code bpchar);
    CREATE FUNCTION take_stock() RETURNS trigger LANGUAGE plpgsql AS
        'BEGIN UPDATE public.app_items SET count = count - 1; RETURN NEW; END';
    CREATE TRIGGER always AFTER INSERT ON app_sales FOR EACH ROW EXECUTE FUNCTION take_stock();
    ALTER TABLE app_sales ENABLE ALWAYS TRIGGER always"""


@pytest.fixture(scope="module")
def module_lab(releases, tmp_path_factory):
    lab = Lab(tmp_path_factory.mktemp("lab"))
    try:
        command = [sys.executable, "-m", "siteswitch", "lab", "up", "--web=1", "--dir", lab.folder.path]
        subprocess.run(command, env=releases("0.4.0"), check=True)
        yield lab
    finally:
        lab.down()
        for part in ("data", "copies"):
            shutil.rmtree(lab.folder.path / part, ignore_errors=True)


async def test_a_table_that_the_release_could_not_keep_exactly_must_be_compared_again(app, releases):
    await app.everywhere(SCHEMA)
    await app.sql("east", "INSERT INTO app_items (count) VALUES (10); INSERT INTO app_codes VALUES (1, 'a  ')")
    app.configure('\n[adopt]\ntables = ["app_*"]\n')
    subprocess.run(app.command(), env=releases("0.4.0"), check=True)
    app.lab.snapshot("east-rows-0")
    for role in ("keeper", "auditor", "scribe", "controller", "web"):
        upgrade(app.lab, *(node.name for node in app.lab.nodes(role=role)))

    async def changed():
        problems = (await asyncio.to_thread(app.lab.run, "check"))[1].get("problems", [])
        found = {one["problem"].split()[2] for one in problems if "has changed since" in one["problem"]}
        return len(found) > 1 and found

    assert await app.until(changed) == {"app_codes", "app_sales"}
    app.must("adopt")
    assert await app.agree("app_codes") == ['(1,"a  ")']
    # The note of a conversion would stop the writes of a database that is restored to before the upgrade.
    assert await app.rows("east", "SELECT key FROM siteswitch_tables.notes") == []


async def test_a_backup_from_before_the_upgrade_is_upgraded_by_the_running_auditors(app):
    async def sell():
        await app.write("INSERT INTO app_sales VALUES (1)")
        return True

    app.lab.restore("east-rows-0")
    await app.until(sell)
    app.must("adopt")
    app.switch()
    assert await app.agree("app_items") == ["(1,9)"]
