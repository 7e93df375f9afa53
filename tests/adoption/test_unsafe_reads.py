"""Whatever any way in has shown, a failover keeps."""

import contextlib
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import psycopg
import pytest

from siteswitch.adoption.connections.transactions import _Pending
from siteswitch.guard import OutcomeUnknown, SyncGuard, Unavailable, load_config
from siteswitch_lab import gateways, http

pytestmark = pytest.mark.defaults

LOOK, PAY = "SELECT title FROM public.wiki_page", "INSERT INTO public.wiki_page VALUES (%s, 'text')"
JOB = """
import sys
from django.db import IntegrityError, OperationalError, ProgrammingError, connection
from siteswitch.guard import Unavailable
def count(sql):
    cursor = connection.cursor()
    for statement in sql.split("; ", "INSERT" in sql):
        cursor.execute(statement)
    return cursor.rowcount > 0
for title in map(str.strip, sys.stdin):
    try:
        print({}, flush=True)
    except ProgrammingError as error:
        print(f'"{{title}}"' in str(error), flush=True)
    except (IntegrityError, OperationalError, Unavailable) as error:
        print(isinstance(error, IntegrityError) or "55000" in str(error), flush=True)
"""
WAYS = ("query", "stream", "clash", "block", "block's clash", "request", "job", "job's clash")
STATEMENTS = {
    "copy": "CREATE TEMP TABLE {0} (t text); INSERT INTO {0} SELECT title FROM wiki_page WHERE title = '{0}'",
    "new table": "CREATE TEMP TABLE new_{0} AS SELECT FROM wiki_page WHERE title = '{0}'",
    "cast": "SELECT title::text::regclass FROM wiki_page WHERE title = '{0}'",
    "own error": "DO $$BEGIN PERFORM FROM wiki_page WHERE title = '{0}';"
    "IF FOUND THEN RAISE SQLSTATE '55000'; END IF; END$$",
}
WAYS += tuple(f"{whose} {name}" for whose in ("gateway's", "job's") for name in STATEMENTS)
WAYS += ("own connection",)


def _query(connection, sql, title):
    titles = []
    with contextlib.suppress(psycopg.OperationalError):
        titles.extend(row[0] for row in connection.cursor().stream(sql))
    return title in titles


def _clash(connection, title, block=contextlib.nullcontext):
    try:
        with block(connection):
            connection.execute(PAY, [title])
    except (psycopg.errors.UniqueViolation, psycopg.OperationalError, Unavailable) as error:
        return isinstance(error, psycopg.errors.UniqueViolation)


def _count(connection, sql, title):
    try:
        cursor = connection.execute(sql.format(title))
    except psycopg.OperationalError as error:
        return error.sqlstate == "55000"
    except psycopg.errors.UndefinedTable as error:
        return f'"{title}"' in str(error)
    cursor.nextset()
    return cursor.rowcount > 0


def _block(guard, connection, title):
    with contextlib.suppress(Unavailable), guard.transaction(connection):
        return (title,) in connection.execute(LOOK).fetchall()


def _request(url, title):
    with contextlib.suppress(OSError):
        return bool(http.get(f"{url}/wiki/{title}/", seconds=60))


def _job(job, title):
    print(title, file=job.stdin, flush=True)
    return {"True\n": True, "False\n": False}[job.stdout.readline()]


@pytest.fixture(scope="module")
def shown(app, django_site):
    """Whether each way shows a row that was committed just after its site had been cut off. A failover follows."""
    for site in ("east", "west"):
        django_site.manage(site, "migrate")
    app.must("adopt", "--overwrite-standby")
    django_site.start("east")
    path, env = app.path.with_name("django-east.toml"), django_site.environments["east"]
    app.path_of("east").write_text(path.read_text() + gateways.settings(app.lab))

    def direct():
        url, password = app.login("east")
        return stack.enter_context(psycopg.connect(url, password=password, autocommit=True))

    def proxied():
        login = {"user": env["PGUSER"], "password": env["PGPASSWORD"], "dbname": env["PGDATABASE"]}
        address = {"host": gateways.host_of(app.lab, "east"), "port": gateways.SQL_PORT}
        return stack.enter_context(contextlib.closing(psycopg.connect(**address, **login, autocommit=True)))

    def job(answer):
        command = [sys.executable, "manage.py", "shell", "-v0", "-c", JOB.format(answer)]
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
        return partial(_job, stack.enter_context(subprocess.Popen(command, **pipes, **django_site._options("east"))))

    def look(title):
        with ThreadPoolExecutor(len(ways)) as pool:
            return dict(zip(WAYS, pool.map(lambda way: bool(way(title)), ways), strict=True))

    async def commit_unheard(pending):
        app.lab.cut("east", "west")
        app.lab.cut("east", "witness")
        await commit(pending)
        found.update(look("unsafe"))
        raise OutcomeUnknown

    with contextlib.ExitStack() as stack:
        stack.enter_context(gateways.serving(app.lab, "east", app.path_of("east")))
        guard = stack.enter_context(SyncGuard(load_config(path), "east"))
        ways = [
            partial(_query, proxied(), LOOK),
            partial(_query, proxied(), "SELECT title, repeat('x', 3000000) FROM wiki_page"),
            partial(_clash, proxied()),
            partial(_block, guard, direct()),
            partial(_clash, direct(), block=guard.transaction),
            partial(_request, django_site.url("east")),
            job("Page.objects.filter(title=title).exists()"),
            job("Page.objects.create(title=title)"),
            *(partial(_count, proxied(), sql) for sql in STATEMENTS.values()),
            *(job(f"count({sql!r}.format(title))") for sql in STATEMENTS.values()),
            partial(_query, direct(), LOOK),
        ]
        with guard.transaction(payer := direct()):
            payer.execute(PAY, ["safe"])
        assert look("safe") == dict.fromkeys(WAYS, True)
        commit, found = _Pending.commit, {}
        stack.enter_context(pytest.MonkeyPatch.context()).setattr(_Pending, "commit", commit_unheard)
        with pytest.raises(OutcomeUnknown), guard.transaction(payer):
            payer.execute(PAY, ["unsafe"])
    app.fail_over()
    return found


async def test_a_commit_whose_outcome_no_other_place_has_heard_of_is_shown_and_outlasts_a_failover(app, shown):
    assert shown["own connection"]
    assert ("unsafe",) in await app.rows("west", LOOK), [way for way in WAYS if shown[way]]
