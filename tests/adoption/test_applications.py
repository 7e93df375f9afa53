"""Stock applications behind the gateway, with only their settings changed, on a lab whose harness is no superuser.

MediaWiki is Debian's: `apt-get install --no-install-recommends mediawiki php-cli php-pgsql php-redis`. If its package
is only unpacked, give that folder as MEDIAWIKI_ROOT.
"""

import asyncio
import contextlib
import itertools
import json
import os
import re
import signal
import subprocess
import sys
from importlib import metadata
from pathlib import Path

import aiohttp
import psutil
import pytest
from pools.fetch import WAGTAIL

from siteswitch.stores.postgres.schemas import script
from siteswitch_lab import configs, gateways
from siteswitch_lab.binaries import fetch_other, program
from siteswitch_lab.servers.postgres import unprivileged

pytestmark = pytest.mark.bare

SITES = ("east", "west")
WEB_PORT, CACHE_PORT = 8100, 8379
PASSWORD = "a-long-lab-password"
FAILURES = (aiohttp.ClientError, TimeoutError, KeyError, ValueError)


class Application:
    """A subclass has `configure`, `install`, `migrate`, `server`, `prepare`, `save`, `read` and `titles`."""

    def __init__(self, app, folder, session):
        self.app, self.folder, self.session, self._processes = app, folder, session, {}
        self.hosts = {site: gateways.host_of(app.lab, site) for site in SITES}

    def environment(self, site):
        return {"PATH": os.environ["PATH"], "HOME": str(self.folder / site)}

    def run(self, site, *command):
        done = subprocess.run(command, env=self.environment(site), cwd=self.folder, capture_output=True, text=True)
        assert done.returncode == 0, (done.stdout + done.stderr)[-3000:]

    def keep_running(self, site, name, command):
        """As systemd would."""
        if not (process := self._processes.get((site, name))) or process.poll() is not None:
            with self.app.lab.log(f"{name}-{site}").open("ab") as log:
                options = {"env": self.environment(site), "cwd": self.folder, "start_new_session": True}
                self._processes[site, name] = subprocess.Popen(command, stdout=log, stderr=log, **options)

    def close(self):
        for process in self._processes.values():
            if process.poll() is None:
                jobs = psutil.Process(process.pid).children(recursive=True)  # A job has a group of its own.
                os.killpg(process.pid, signal.SIGKILL)
                process.wait()
                for job in jobs:
                    with contextlib.suppress(psutil.NoSuchProcess):
                        job.kill()

    async def writer(self):
        """As a load balancer would find it."""
        while True:
            for site, host in self.hosts.items():
                with contextlib.suppress(*FAILURES):
                    async with self.session.get(f"http://{host}:{gateways.HTTP_PORT}/writable"):
                        self.keep_running(site, "application", self.server(site))
                        return site
            await asyncio.sleep(0.2)

    async def ask(self, site, method, path, **options):
        async with self.session.request(method, f"http://{self.hosts[site]}:{WEB_PORT}{path}", **options) as response:
            return await (response.json() if response.content_type == "application/json" else response.text())

    async def patiently(self, call, *arguments):
        async with asyncio.timeout(300):
            while True:
                try:
                    return await call(await self.writer(), *arguments)
                except FAILURES as error:
                    print(repr(error))
                    await asyncio.sleep(0.5)


class Gitea(Application):
    """A save is an issue with an attachment in S3. Repositories are on local disk, so its one is empty."""

    titles = "SELECT name FROM site.issue"

    def environment(self, site):
        path = f"{fetch_other('gitea=1.25')}:{os.environ['PATH']}"
        return super().environment(site) | {"PATH": path, "USER": "nobody", "GITEA_WORK_DIR": str(self.folder / site)}

    def configure(self, site, port=gateways.SQL_PORT):
        host = self.hosts[site]
        (self.folder / f"{site}-{port}.ini").write_text(f"""RUN_USER = nobody
            [server]\nHTTP_ADDR = {host}\nHTTP_PORT = {WEB_PORT}\nDISABLE_SSH = true\nOFFLINE_MODE = true
            [database]\nDB_TYPE = postgres\nHOST = {host}:{port}\nNAME = {configs.DATABASE}\nSCHEMA = site
            USER = site\nPASSWD = {PASSWORD}
            [attachment]\nSTORAGE_TYPE = minio\nMINIO_ENDPOINT = {host}:{gateways.S3_PORT}\nMINIO_BUCKET = media
            MINIO_ACCESS_KEY_ID = {gateways.ACCESS_KEY}\nMINIO_SECRET_ACCESS_KEY = {gateways.secret_key(self.app.lab)}
            [cache]\nADAPTER = redis\nHOST = redis://{host}:{CACHE_PORT}
            [security]\nINSTALL_LOCK = true\nSECRET_KEY = alike\nPASSWORD_HASH_ALGO = pbkdf2$10$50
            [cron.update_checker]\nENABLED = false""")
        return unprivileged("gitea", "-c", str(self.folder / f"{site}-{port}.ini"))

    async def install(self):
        for site in SITES:
            self.run(site, *self.configure(site), "migrate")
        account = ["--username=alice", f"--password={PASSWORD}", "--email=alice@example.org"]
        self.run("east", *self.configure("east"), "admin", "user", "create", "--must-change-password=false", *account)
        # As it was before its last migration.
        await self.app.everywhere("ALTER TABLE site.comment ALTER tree_path TYPE varchar(255)")
        await self.app.everywhere("UPDATE site.version SET version = version - 1")

    async def migrate(self, site, port):
        self.run(site, *self.configure(site, port), "migrate")
        width = "SELECT character_maximum_length FROM information_schema.columns WHERE column_name = 'tree_path'"
        assert await self.app.rows(site, width) == [(4000,)]

    def server(self, site):
        return unprivileged("gitea", "-c", str(self.folder / f"{site}-{gateways.SQL_PORT}.ini"), "web")

    async def api(self, site, method, path, **options):
        login = {"Authorization": aiohttp.encode_basic_auth("alice", PASSWORD)}
        return await self.ask(site, method, f"/api/v1{path}", headers=login, **options)

    async def prepare(self, site):
        if not await self.api(site, "GET", "/user/repos"):
            await self.api(site, "POST", "/user/repos", json={"name": "lore"})
        (self.folder / "west/data").mkdir(parents=True, exist_ok=True)
        self.run(site, "cp", "-a", "east/data/gitea-repositories", "west/data")

    async def save(self, site, title):
        issue = await self.api(site, "POST", "/repos/alice/lore/issues", json={"title": title})
        (form := aiohttp.FormData()).add_field("attachment", text_of(title), filename="words.txt")
        return (await self.api(site, "POST", f"/repos/alice/lore/issues/{issue['number']}/assets", data=form))["uuid"]

    async def read(self, site, saved):
        return await self.ask(site, "GET", f"/attachments/{saved}")


class MediaWiki(Application):
    titles = "SELECT page_title FROM site.page"
    root = Path(os.environ.get("MEDIAWIKI_ROOT", "/"))
    code = root / "usr/share/mediawiki"

    def environment(self, site):
        settings = str(self.folder / site / "LocalSettings.php")
        return super().environment(site) | {"MW_CONFIG_FILE": settings, "PHP_CLI_SERVER_WORKERS": "4"}

    def configure(self, site, settings):
        with (self.folder / site / "LocalSettings.php").open("a") as file:
            file.write(settings)

    async def install(self):
        for site, host in self.hosts.items():
            (self.folder / site).mkdir()
            database = self.app.lab.nodes(site, "rows")[0]
            options = {"dbtype": "postgres", "dbserver": database.host, "dbport": database.port()}
            options |= {"dbname": configs.DATABASE, "dbschema": "site", "dbuser": "site", "dbpass": PASSWORD}
            options |= {"confpath": self.folder / site, "server": f"http://{host}:{WEB_PORT}", "scriptpath": ""}
            given = [f"--{name}={value}" for name, value in options.items()]
            self.run(site, "php", self.code / "maintenance/install.php", *given, f"--pass={PASSWORD}", "Lab", "Alice")
            self.configure(
                site,
                f"""$wgPingback = $wgUseInstantCommons = $wgEnableEmail = false; $wgRateLimits = [];
                $wgSecretKey = 'alike'; $wgCacheDirectory = false;
                $wgDBserver = '{host}'; $wgDBport = getenv('PORT') ?: {gateways.SQL_PORT};
                $wgObjectCaches['redis'] = ['class' => 'RedisBagOStuff', 'servers' => ['{host}:{CACHE_PORT}']];
                $wgMainCacheType = $wgParserCacheType = $wgSessionCacheType = 'redis';""",
            )

    async def migrate(self, site, port):
        extension = self.code / "extensions-core/OATHAuth/extension.json"
        self.configure(site, f"wfLoadExtension('OATHAuth', '{extension}');")
        self.run(site, "env", f"PORT={port}", "php", self.code / "maintenance/update.php", "--quick")
        assert await self.app.rows(site, "TABLE site.oathauth_users") == []

    def server(self, site):
        return ["php", "-d", "opcache.enable_cli=1", "-S", f"{self.hosts[site]}:{WEB_PORT}", "-t", self.code]

    async def api(self, site, **fields):
        return dict(await self.ask(site, "POST", "/api.php", data=fields | {"format": "json", "formatversion": "2"}))

    async def prepare(self, site):
        await self.api(site, action="query")

    async def save(self, site, title):
        edit = await self.api(site, action="edit", title=title, text=text_of(title), token="+\\")
        return edit["edit"]["newrevid"]

    async def read(self, site, saved):
        return (await self.api(site, action="parse", oldid=saved, prop="wikitext"))["parse"]["wikitext"]


class Python(Application):
    """From PyPI. Its `install` makes the tables on the databases themselves, and it has no later migration."""

    def environment(self, site):
        return super().environment(site) | {"PYTHONPATH": f"{self.folder / 'packages'}:{self.folder}"}

    def fetch(self, *wanted):
        pip = [sys.executable, "-m", "pip", "install", "--quiet", "--target", self.folder / "packages"]
        subprocess.run([*pip, *wanted], check=True)

    async def install(self):
        self.unpack()
        for site in SITES:
            database = self.app.lab.nodes(site, "rows")[0]
            self.configure(site, database.host, database.port())
            self.update(site)

    async def migrate(self, site, port):
        self.configure(site, self.hosts[site], port)
        self.update(site)
        self.configure(site, self.hosts[site], gateways.SQL_PORT)


class Synapse(Python):
    """A save is a message. It writes at REPEATABLE READ, and numbers its streams by sequences that no column owns."""

    titles = "SELECT json::json->'content'->>'title' FROM site.event_json"
    token = room = ""

    def unpack(self):
        self.fetch("matrix-synapse==1.167.1", "psycopg2-binary")
        (self.folder / "signing.key").write_text(f"ed25519 lab {'A' * 43}")

    def configure(self, site, host, port):
        login = {"user": "site", "password": PASSWORD, "dbname": configs.DATABASE, "host": host, "port": port}
        listener = {"port": WEB_PORT, "bind_addresses": [self.hosts[site]], "type": "http"}
        settings = {
            "server_name": "lab.test",
            "report_stats": False,
            "trusted_key_servers": [],
            "federation_domain_whitelist": [],
            "listeners": [listener | {"resources": [{"names": ["client"]}]}],
            "database": {"name": "psycopg2", "args": login},
            "media_store_path": str(self.folder / site / "media"),
            "signing_key_path": str(self.folder / "signing.key"),
            "macaroon_secret_key": "alike",
            "enable_registration": True,
            "enable_registration_without_verification": True,
            "rc_message": {"per_second": 1000, "burst_count": 1000},
        }
        (self.folder / f"{site}.yaml").write_text(json.dumps(settings))

    def update(self, site):
        tool = [sys.executable, "-m", "synapse._scripts.update_synapse_database", "--run-background-updates"]
        self.run(site, *tool, "--database-config", f"{site}.yaml")

    def plain_server(self, site):
        return [sys.executable, "-m", "synapse.app.homeserver", "-c", f"{site}.yaml"]

    def server(self, site):
        """It keeps rows in its memory, so it is a job, and starts afresh after each move."""
        job = [sys.executable, "-m", "siteswitch", "-c", self.app.path_of(site), "run", f"--site={site}", "--"]
        return [
            "env",
            "-u",
            "PYTHONPATH",
            *job,
            "env",
            f"PYTHONPATH={self.folder / 'packages'}",
            *self.plain_server(site),
        ]

    async def api(self, site, method, path, **fields):
        login = {"Authorization": f"Bearer {self.token}"} if self.token else {}
        return await self.ask(site, method, f"/_matrix/client/v3{path}", headers=login, json=fields or None)

    async def prepare(self, site):
        account = {"password": PASSWORD, "auth": {"type": "m.login.dummy"}}
        self.token = self.token or (await self.api(site, "POST", "/register", **account))["access_token"]
        self.room = (await self.api(site, "POST", "/createRoom", name="Lore"))["room_id"]

    async def save(self, site, title):
        message = {"msgtype": "m.text", "body": text_of(title), "title": title}
        return (await self.api(site, "PUT", f"/rooms/{self.room}/send/m.room.message/{title}", **message))["event_id"]

    async def read(self, site, saved):
        return (await self.api(site, "GET", f"/rooms/{self.room}/event/{saved}"))["content"]["body"]


class Wagtail(Python):
    """A save publishes a page, in a section that no other editor is using. test_wagtail.py has Django's package."""

    titles = "SELECT title FROM site.wagtailcore_page"
    accounts = """
from django.test import Client
from home.models import HomePage
(client := Client()).force_login(User.objects.create_superuser("alice"))
sections = [HomePage.objects.get(depth=2).add_child(instance=HomePage(title="Section", slug=n)).id for n in "abcde"]
open("accounts", "w").write(" ".join(map(str, [client.cookies["sessionid"].value, *sections])))"""

    def environment(self, site):
        return super().environment(site) | {"DJANGO_SETTINGS_MODULE": f"config.settings.{site}"}

    def unpack(self):
        self.fetch(WAGTAIL, f"django=={metadata.version('django')}")
        self.run(
            "east",
            "env",
            "-u",
            "DJANGO_SETTINGS_MODULE",
            sys.executable,
            "-m",
            "wagtail.bin.wagtail",
            "start",
            "config",
            ".",
        )

    def configure(self, site, host, port):
        database = {"ENGINE": "django.db.backends.postgresql", "NAME": configs.DATABASE, "HOST": host, "PORT": port}
        database |= {"USER": "site", "PASSWORD": PASSWORD, "ATOMIC_REQUESTS": True}
        database |= {"CONN_MAX_AGE": None, "CONN_HEALTH_CHECKS": True}
        (self.folder / f"config/settings/{site}.py").write_text(
            "from .base import *\n"
            f"SECRET_KEY, ALLOWED_HOSTS, DATABASES = 'alike', ['*'], {{'default': {database}}}\n"
            "INSTALLED_APPS = list(dict.fromkeys([*INSTALLED_APPS, 'django.contrib.postgres']))\n"
        )

    def update(self, site):
        self.run(site, sys.executable, "-B", "manage.py", "migrate")

    async def install(self):
        await super().install()
        self.run("east", sys.executable, "-B", "manage.py", "shell", "-c", self.accounts)
        session, *sections = (self.folder / "accounts").read_text().split()
        self.headers = {"Cookie": f"sessionid={session}; csrftoken={'t' * 32}", "X-CSRFToken": "t" * 32}
        self.sections = list(zip("abcde", sections, strict=True))

    def server(self, site):
        address = f"--bind={self.hosts[site]}:{WEB_PORT}"
        return [sys.executable, "-B", "-m", "gunicorn", "config.wsgi", address, "--threads=4"]

    plain_server = server

    async def prepare(self, site):
        await self.ask(site, "GET", "/")

    async def save(self, site, title):
        slug, number = section = self.sections.pop(0)
        page = {"title": title, "slug": title, "search_description": text_of(title), "action-publish": "1"}
        url = f"http://{self.hosts[site]}:{WEB_PORT}/admin/pages/add/home/homepage/{number}/"
        try:
            async with self.session.post(url, data=page, headers=self.headers, allow_redirects=False) as response:
                assert response.status == 302
        finally:
            self.sections.append(section)
        return f"/{slug}/{title}/"

    async def read(self, site, saved):
        return re.findall('name="description" content="(.*?)"', await self.ask(site, "GET", saved))[0]


def text_of(title):
    return f"[[{title} and more]] " + "é" * (10_000_000 if title == "Large" else 5_000)


@pytest.fixture(
    scope="module",
    params=[
        pytest.param((Gitea, 2, 2), id="gitea briefly"),
        pytest.param((Gitea, 4, 30), id="gitea", marks=pytest.mark.long),
        pytest.param((MediaWiki, 4, 30), id="mediawiki", marks=pytest.mark.long),
        pytest.param((Synapse, 4, 30), id="synapse", marks=pytest.mark.long),
        pytest.param((Wagtail, 4, 30), id="wagtail", marks=pytest.mark.long),
    ],
)
def drill(request):
    """The application, its editors, and the saves between two moves."""
    if request.param[0] is MediaWiki and not MediaWiki.code.exists():
        pytest.skip("Debian's MediaWiki is not installed")
    return request.param


@pytest.fixture(scope="module")
def lab_options(drill):
    return {"content": False, "superuser": False, "web": 1, "pages": 0, "media": 0, "carry_bytes": None}


@pytest.fixture
async def application(drill, app, tmp_path):
    await app.everywhere(f"CREATE USER site PASSWORD '{PASSWORD}'; CREATE SCHEMA AUTHORIZATION site")
    caches = {site: f"redis://{gateways.host_of(app.lab, site)}:{CACHE_PORT}" for site in SITES}
    app.configure('\n[adopt]\ntables = ["*"]\n' + gateways.settings(app.lab, caches))
    async with contextlib.AsyncExitStack() as stack:
        connector, patience = aiohttp.TCPConnector(force_close=True), aiohttp.ClientTimeout(60)
        session = aiohttp.ClientSession(connector=connector, timeout=patience, raise_for_status=True)
        application = drill[0](app, tmp_path, await stack.enter_async_context(session))
        stack.callback(application.close)
        for site, host in application.hosts.items():
            cache = [program("valkey-server"), "--bind", host, "--port", str(CACHE_PORT), "--save", ""]
            application.keep_running(site, "application-cache", cache)
            stack.enter_context(gateways.serving(app.lab, site, app.path_of(site), workers=1 + (drill[1] > 2)))
        await application.install()
        yield application


async def adopt_as_told(app):
    """It runs the SQL that each refusal names."""
    for told in (f"ALTER ROLE {configs.PLAIN_USER} SUPERUSER", f"GRANT site TO {configs.PLAIN_USER}"):
        assert told in " ".join(app.must("adopt", "--add-keys", outcome="refused")["problems"])
        await app.everywhere(told)
        if "SUPERUSER" in told:
            app.must("adopt", "--add-keys", "--observe")
            await app.everywhere(told.replace("SUPERUSER", "NOSUPERUSER"))
    app.must("adopt", "--overwrite-standby")


async def test_every_save_outlives_an_upgrade_a_switch_a_failover_and_a_rejoin(drill, app, application, request):
    numbers, saved, stop = itertools.count(), {}, asyncio.Event()

    async def edit():
        while not stop.is_set():
            try:
                site, title = await application.writer(), f"Save-{next(numbers)}"
                saved[title] = site, await application.save(site, title)
            except FAILURES as error:
                print(site, title, repr(error)[:300])
                await asyncio.sleep(0.5)

    async def saves_go_on():
        before = len(saved)
        async with asyncio.timeout(300):
            while sum(site == app.writer for site, _ in list(saved.values())[before:]) < drill[2]:
                await asyncio.sleep(0.1)

    await adopt_as_told(app)
    await application.migrate("west", gateways.MIGRATIONS_PORT)
    await application.migrate("east", gateways.SQL_PORT)
    app.must("adopt")
    await application.patiently(application.prepare)
    async with asyncio.TaskGroup() as editors:
        for _ in range(drill[1]):
            editors.create_task(edit())
        await saves_go_on()
        await asyncio.to_thread(app.switch)
        await saves_go_on()
        with pytest.raises(FAILURES):
            await application.save("east", "Refused")
        for other in ("east", "witness"):
            app.lab.cut("west", other)
        assert (await asyncio.to_thread(app.fail_over))["complete"]
        await saves_go_on()
        app.lab.heal()
        await asyncio.to_thread(app.rejoin)
        await saves_go_on()
        stop.set()

    async def expect_every_save():
        titles = {title for (title,) in await app.rows(app.writer, application.titles)}
        assert saved.keys() <= titles and "Refused" not in titles
        for title, (_, name) in saved.items():
            assert await application.patiently(application.read, name) == text_of(title)

    if drill[0] is Gitea and request.node.get_closest_marker("long"):  # It goes in parts.
        saved["Large"] = app.writer, await application.patiently(application.save, "Large")
    print(len(saved), "saves were acknowledged, of", next(numbers))
    await expect_every_save()
    tables = await app.rows("east", "SELECT format('site.%I', tablename) FROM pg_tables WHERE schemaname = 'site'")
    await app.agree(*(name for (name,) in tables))
    app.switch()
    await expect_every_save()


async def test_the_manual_and_check_each_name_every_right(app):
    manual = (Path(__file__).parents[2] / "docs/stores.md").read_text().split("```sql")[1].partition("```")[0]
    async with app.connect() as connection:

        async def fixes(role):
            async with connection.transaction():
                await connection.execute(f"SET LOCAL ROLE {role}")
                lacking = await connection.fetch(script("rights"), True)
                return [row[1].partition(" run ")[2].removesuffix(".") for row in lacking]

        await connection.execute(manual.replace("harness", "by_manual").replace("shop", configs.DATABASE))
        await connection.execute("CREATE ROLE by_check")
        granting = await fixes("by_check")
        assert granting
        await connection.execute(";".join(granting))
        assert [await fixes(role) for role in ("by_manual", "by_check", configs.PLAIN_USER)] == [[], [], []]
        await connection.execute(f"REVOKE pg_signal_backend FROM {configs.PLAIN_USER}")
    await app.until(lambda: asyncio.to_thread(lambda: "GRANT pg_signal_backend" in str(app.lab.run("check")[1])))
