"""A migration is run again at a site whose rows have been through it: after the writes have moved, or a restore."""

import asyncio
import shutil

import asyncpg
import pytest

pytestmark = pytest.mark.bare

SCHEMA = """SET ROLE wiki;
    CREATE TABLE wiki_prices (id int PRIMARY KEY, price bigint);
    CREATE TABLE wiki_names (id int PRIMARY KEY, name text);
    CREATE VIEW names AS TABLE wiki_names"""
MIGRATION = """
import os, subprocess, sys, uuid
from django.db import migrations
from siteswitch.django import guard
from siteswitch.guard import Payload

def put(apps, editor):
    guard().put("media", f"run-{{uuid.uuid4()}}", body=Payload(b"x"))

def another_client_writes(apps, editor):
    if sql := os.environ.get("MEANWHILE"):
        code = f"from django.db import connection; connection.cursor().execute({{sql!r}})"
        subprocess.run([sys.executable, "manage.py", "shell", "-c", code], check=True)

class Migration(migrations.Migration):
    atomic = {atomic}
    dependencies = [("wiki", "{before}")]
    operations = [{operations}]
"""
MIGRATIONS = {
    "0002_put": (True, "migrations.RunPython(put)"),
    "0003_cents": (
        False,
        """migrations.RunSQL("INSERT INTO wiki_prices VALUES (2, 3)"),
           migrations.RunSQL("ALTER TABLE wiki_prices ADD cents bigint"),
           migrations.RunSQL("UPDATE wiki_prices SET cents = price * 100"),
           migrations.RunSQL("ALTER TABLE wiki_prices DROP price"),
           migrations.RunSQL("ALTER TABLE wiki_prices RENAME cents TO price"),
           migrations.RunSQL("INSERT INTO wiki_prices VALUES (3, 700)"),
           migrations.RunPython(another_client_writes)""",
    ),
    "0004_pages": (True, 'migrations.RunPython(another_client_writes), migrations.RunSQL("TABLE wiki_page")'),
    "0005_view": (True, 'migrations.RunSQL("UPDATE names SET name = upper(name)")'),
}
RUNS = """from siteswitch.django import guard
print(sum(key.name.startswith("run-") for key in guard().keys("media").keys))"""


@pytest.fixture(scope="module")
def moved(app, django_site, tmp_path_factory):
    """Only the old writer has run the migrations."""
    for site in ("east", "west"):
        django_site.manage(site, "migrate")
    asyncio.run(app.everywhere(SCHEMA))
    asyncio.run(app.sql("east", "INSERT INTO wiki_prices VALUES (1, 10); INSERT INTO wiki_names VALUES (1, 'ann')"))
    app.must("adopt", "--overwrite-standby")
    django_site.code, before = (
        shutil.copytree(django_site.code, tmp_path_factory.mktemp("code") / "site"),
        "0001_initial",
    )
    for name, (atomic, operations) in MIGRATIONS.items():
        text = MIGRATION.format(atomic=atomic, before=before, operations=operations)
        (django_site.code / f"wiki/migrations/{name}.py").write_text(text)
        before = name
    django_site.manage("east", "migrate")
    write(app, django_site, "INSERT INTO wiki_page VALUES ('Earliest', 'text')")
    app.replace_scribe()  # What the old writer wrote in a later epoch has been through the migrations too.
    write(app, django_site, "INSERT INTO wiki_page VALUES ('Early', 'text')")
    app.must("adopt")
    app.switch()
    return django_site


def test_a_step_s_own_call_to_the_guard_takes_effect_once(moved):
    moved.manage("west", "migrate", "wiki", "0002")
    assert moved.shell("west", RUNS) == "1"


@pytest.fixture(scope="module")
def said_after_cents(moved):
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("MEANWHILE", "INSERT INTO wiki_names VALUES (2, 'bob')")
        return moved.manage("west", "migrate", "wiki", "0004", check=False)


async def test_a_migration_that_is_not_atomic_converts_no_row_that_was_committed_after_its_rewrite(
    app, said_after_cents
):
    assert await app.rows("west", "TABLE wiki_prices ORDER BY id") == [(1, 1000), (2, 300), (3, 700)]


async def test_no_migration_follows_one_that_is_not_atomic_and_has_passed_over_a_new_row(app, said_after_cents):
    assert "while it ran: 1 in wiki_names (such as 2)" in said_after_cents
    assert await app.rows("west", "SELECT max(name) FROM django_migrations WHERE app = 'wiki'") == [("0003_cents",)]


def test_a_second_run_stops_at_a_row_that_is_committed_while_it_runs(moved, said_after_cents, monkeypatch):
    monkeypatch.setenv("MEANWHILE", "INSERT INTO wiki_page VALUES ('Late', 'text')")
    assert "1 in wiki_page (such as Late)" in moved.manage("west", "migrate", "wiki", "0004", check=False)


def test_a_second_run_stops_at_a_later_row_of_a_table_that_it_reaches_through_a_view(
    moved, said_after_cents, monkeypatch
):
    monkeypatch.setenv("SITESWITCH_LEAVE_ROWS", "wiki.0004_pages")
    said = moved.manage("west", "migrate", check=False)
    assert "SITESWITCH_LEAVE_ROWS=wiki.0005_view" in said
    assert "1 in wiki_names (such as 2)." in said and " in wiki_page" not in said


def write(app, moved, statement):
    moved.shell(app.writer, f"from django.db import connection; connection.cursor().execute({statement!r})")


async def test_adopt_puts_back_the_rows_that_an_earlier_release_let_plain_sql_convert_twice(app, moved):
    """Each site takes a row while it is the writer: the first after its run, and the second before."""
    tenfold = "SET event_triggers = off; ALTER TABLE wiki_prices ALTER price TYPE bigint USING price * 10"
    await app.sql(app.writer, tenfold)
    write(app, moved, "INSERT INTO wiki_prices VALUES (4, 5), (6, 70)")
    app.replace_scribe()
    write(app, moved, "UPDATE wiki_prices SET price = 50 WHERE id = 4")
    app.fail_over("needs_attention")
    write(app, moved, "INSERT INTO wiki_prices VALUES (5, 6)")
    await app.sql(app.writer, tenfold)
    app.rejoin()
    app.must("adopt")
    assert await app.agree("wiki_prices") == ["(1,10000)", "(2,3000)", "(3,7000)", "(4,50)", "(5,60)", "(6,70)"]


async def test_a_new_writer_serves_no_row_that_plain_sql_has_converted_twice(app, moved):
    """The first run passes, since its table is empty."""
    tenfold = "ALTER TABLE wiki_prices ALTER price TYPE bigint USING price * 10"
    write(app, moved, "DELETE FROM wiki_prices")
    await app.sql(app.writer, tenfold)
    write(app, moved, "INSERT INTO wiki_prices VALUES (4, 50)")
    app.fail_over("needs_attention")
    with pytest.raises(asyncpg.InsufficientPrivilegeError, match="as in row 4"):
        await app.sql(app.writer, tenfold)
    assert await app.rows(app.writer, "TABLE wiki_prices") == [(4, 50)]
