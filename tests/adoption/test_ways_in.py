"""An acknowledged delete lasts, whichever way it came in. Each sequence of faults runs against all of them at once."""

import contextlib
import subprocess
import sys
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import psycopg
import pytest
from adoption.test_gateway_files import through_gateway
from botocore.exceptions import BotoCoreError, ClientError

from siteswitch.guard import GuardError, NotFound, Payload, SyncGuard, Unavailable, epoch_of, load_config, marks
from siteswitch.protocol.leadership import LEAD_S
from siteswitch_lab import gateways, http
from siteswitch_lab.guards import TOKEN, http_guard
from siteswitch_lab.waiting import wait_for

pytestmark = pytest.mark.defaults

SITES = ("east", "west")
FILE_WAYS, ROW_WAYS = ("guard", "http", "lorewiki", "storage", "s3"), ("transaction", "orm", "sql")
WAYS = FILE_WAYS + ROW_WAYS
DELETE = "DELETE FROM public.wiki_page WHERE title = %s"
NOT_ACKNOWLEDGED = (GuardError, OSError, psycopg.Error, BotoCoreError, ClientError)
JOB = """
import sys
from django.core.files.storage import default_storage
from django.db import close_old_connections
from siteswitch.guard import GuardError
print(Page.objects.count(), flush=True)
for name in map(str.strip, sys.stdin):
    close_old_connections()
    try:
        {}
        print("deleted", flush=True)
    except GuardError as error:
        print(repr(error), flush=True)
"""


class Ways:
    """Each deletes at east. A name begins with its way's, and is that of a row or a file accordingly."""

    def __init__(self, app, django_site, stack):
        self.app, self.lab, self._django, self._stack = app, app.lab, django_site, stack
        paths = {site: app.path.with_name(f"django-{site}.toml") for site in SITES}
        self.guards = {site: stack.enter_context(SyncGuard(load_config(paths[site]), site)) for site in SITES}
        app.path_of("east").write_text(paths["east"].read_text() + gateways.settings(self.lab))
        stack.enter_context(gateways.serving(self.lab, "east", app.path_of("east")))
        self.served_guard = stack.enter_context(http_guard(self.lab, "east", plain=True)).url + "/v1"
        self._deletes = {
            "guard": partial(self.guards["east"].delete, "media"),
            "http": partial(self._by_http, self.served_guard),
            "lorewiki": partial(self._by_http, self.lab.urls("east")[0]),
            "storage": self._job("default_storage.delete(name)"),
            "s3": through_gateway(self.lab, "east", tries=1).delete_object,
            "transaction": partial(self.commit, "east", DELETE),
            "orm": self._job("Page.objects.filter(title=name).delete()"),
            "sql": self._by_sql,
        }

    def _by_http(self, url, name):
        headers = {"Authorization": f"Bearer {TOKEN}"}
        http.get(urllib.request.Request(f"{url}/media/{name}", headers=headers, method="DELETE"), seconds=60)

    def session(self):
        env, host = self._django.environments["east"], gateways.host_of(self.lab, "east")
        login = {"user": env["PGUSER"], "password": env["PGPASSWORD"], "dbname": env["PGDATABASE"]}
        return psycopg.connect(host=host, port=gateways.SQL_PORT, **login)

    def _by_sql(self, name):
        with self.session() as connection:
            connection.execute(DELETE, [name])

    def _job(self, statement):
        command = [sys.executable, "manage.py", "shell", "-v0", "-c", JOB.format(statement)]
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
        job = self._stack.enter_context(subprocess.Popen(command, **pipes, **self._django._options("east")))
        assert job.stdout.readline()

        def delete(name):
            print(name, file=job.stdin, flush=True)
            answer = job.stdout.readline()
            assert answer
            if answer != "deleted\n":
                raise OSError(answer)

        return delete

    def connect(self, site):
        url, password = self.app.login(site)
        return psycopg.connect(url, password=password, autocommit=True)

    def commit(self, site, statement, name):
        with self.connect(site) as connection, self.guards[site].transaction(connection):
            connection.execute(statement, [name])

    def create(self, name, site="east"):
        if name.startswith(ROW_WAYS):
            self.commit(site, "INSERT INTO public.wiki_page VALUES (%s, '')", name)
        else:
            self.guards[site].put("media", name, body=Payload.collect([b"bytes"]))
        return name

    def acknowledges(self, name):
        with contextlib.suppress(*NOT_ACKNOWLEDGED):
            self._deletes[name.partition("-")[0]](name)
            return True
        return False

    def has(self, site, name):
        if name.startswith(ROW_WAYS):
            with self.connect(site) as connection:
                self.guards[site].expect_read(connection)
                return bool(connection.execute("SELECT FROM public.wiki_page WHERE title = %s", [name]).rowcount)
        with contextlib.suppress(NotFound):
            return bool(self.guards[site].get("media", name))
        return False

    def serves(self, site, name):
        with contextlib.suppress(Unavailable):
            return self.has(site, name)
        return False

    def until(self, probe):
        wait_for(self.lab.folder, "the sites", probe, retry=(Unavailable,))


@pytest.fixture(scope="module")
def ways(app, django_site):
    for site in SITES:
        django_site.manage(site, "migrate")
    app.must("adopt", "--overwrite-standby")
    with contextlib.ExitStack() as stack:
        yield Ways(app, django_site, stack)


def at_once(step, names):
    """The names of which it is true."""
    with ThreadPoolExecutor(len(names)) as pool:
        return [name for name, is_true in zip(names, pool.map(step, names), strict=True) if is_true]


def at_both_sites(ways, sequence):
    names = at_once(ways.create, [f"{way}-{sequence}" for way in WAYS])
    ways.until(lambda: at_once(partial(ways.has, "west"), names) == names)
    return names


def test_no_site_serves_what_has_been_deleted(ways):
    names = at_both_sites(ways, "plain")
    assert (
        at_once(lambda name: ways.acknowledges(name) and not any(ways.serves(s, name) for s in SITES), names) == names
    )


async def test_a_read_check_gives_up_a_connection_to_another_server(app, ways):
    async with app.guard("east") as guard, app.connect("east") as right, app.connect("west") as wrong:
        await guard.expect_read(right)
        with pytest.raises(Unavailable, match="primary"):
            await guard.expect_read(wrong)
        assert wrong.is_closed()
    with ways.connect("east") as right, ways.connect("west") as wrong:
        ways.guards["east"].expect_read(right)
        with pytest.raises(Unavailable, match="primary"):
            ways.guards["east"].expect_read(wrong)
        assert wrong.closed


def test_a_repeated_delete_waits_for_a_standby_that_is_cut_off(ways):
    def is_served_after_a_repeat(name):
        first = partial(ways.commit, "east", DELETE) if name.startswith(ROW_WAYS) else partial(east.delete, "media")
        pool.submit(first, name)
        while ways.serves("east", name):
            pass
        return ways.acknowledges(name) and ways.serves("west", name)

    names, east = at_both_sites(ways, "repeated"), ways.guards["east"]
    ways.lab.cut("west", "east")
    ways.lab.cut("west", "witness")
    with ThreadPoolExecutor(len(names)) as pool:
        assert at_once(is_served_after_a_repeat, names) == []


def test_a_writer_that_a_failover_could_have_replaced_answers_no_way_in_as_the_writer(ways):
    """Its read lease lasts for seconds more, and the other site's puts would not wait for that."""

    def by_http(url, method="GET", name="guard-read", **options):
        headers = {"Authorization": f"Bearer {TOKEN}", marks.SITE: "writer"}
        request = urllib.request.Request(f"{url}/media/{name}", headers=headers, method=method, **options)
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=60) as answer:
            return answer.headers

    def answers(way):
        try:
            asks[way]()
        except NOT_ACKNOWLEDGED as error:
            return isinstance(error, NotFound) or getattr(error, "code", 0) == 404
        return True

    east, urls = ways.guards["east"], (ways.served_guard, ways.lab.urls("east")[0])
    epochs = {by_http(url, "PUT", data=b"bytes")[marks.EPOCH] for url in urls}
    assert epochs == {str(epoch_of(east.get("media", "guard-read").version))}
    with contextlib.closing(ways.session()) as session:
        session.autocommit = True
        asks = {
            "guard": east.expect_writer,
            "later epoch": partial(east.expect_writer, east.epoch() + 1),
            "http": partial(by_http, urls[0]),
            "lorewiki": partial(by_http, urls[1]),
            "delete": partial(by_http, urls[1], "DELETE", "absent"),
            "s3": partial(through_gateway(ways.lab, "east", tries=1).head_object, "guard-read"),
            "sql": partial(session.execute, "SELECT FROM public.wiki_page"),
        }
        assert at_once(answers, list(asks)) == list(asks)
        ways.lab.cut("east", "west")
        ways.lab.cut("east", "witness")
        time.sleep(2 * LEAD_S)
        assert at_once(answers, list(asks)) == []
    ways.lab.heal()
    asks |= {"sql": lambda: ways.session().close(), "put": partial(ways.create, "guard-healed")}
    asks |= {way: partial(ways._deletes[way], f"{way}-healed") for way in ("storage", "orm")}
    ways.until(lambda: at_once(answers, list(asks)) == list(asks))  # Each process has a lease of its own to regain.


def test_a_failover_undoes_no_delete_whose_rows_have_not_arrived(app, ways):
    names = at_both_sites(ways, "failover")
    ways.lab.stall("rows")
    assert at_once(ways.acknowledges, names) == names
    ways.lab.cut("east", "west")
    ways.lab.cut("east", "witness")
    app.fail_over()
    ways.until(ways.guards["west"].view)
    assert at_once(partial(ways.has, "west"), names) == []


@pytest.fixture(scope="module")
def back_after_the_rejoin(app, ways):
    """East deletes what west wrote unseen, and then west rejoins."""
    ways.lab.heal()
    app.rejoin() if app.writer == "west" else app.must("switch", "--to", "west", "--accept-untried")
    missed = ways.create("sql-missed", "west")
    ways.until(partial(ways.has, "east", missed))
    ways.lab.kill("east")
    ways.commit("west", DELETE, missed)  # For its sake, the rejoin would replay all of west's transactions.
    names = at_once(partial(ways.create, site="west"), [f"{way}-unseen" for way in WAYS])
    ways.lab.kill("west", "witness")
    ways.lab.start("east")
    down = ("--confirm-down", "west", "--confirm-down", "witness", "--accept-missed-deletes")
    app.must("failover", "--to", "east", *down, outcome="needs_attention")
    ways.lab.start("witness")
    for way in (lenient := ("s3", "storage", *ROW_WAYS)):  # The others refuse to delete what is absent.
        ways.until(partial(ways.acknowledges, f"{way}-absent"))
    acknowledged = at_once(ways.acknowledges, names)
    assert {f"{way}-unseen" for way in lenient} <= set(acknowledged)
    ways.lab.start("west")
    assert ways.lab.run("rejoin", "--site", "west")[0] in (0, 5)
    ways.until(ways.guards["east"].view)
    return at_once(partial(ways.has, "east"), acknowledged)


@pytest.mark.parametrize("way", WAYS)
def test_a_rejoin_brings_back_nothing_that_was_deleted_unseen(back_after_the_rejoin, way):
    assert f"{way}-unseen" not in back_after_the_rejoin
