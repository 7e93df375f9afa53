"""A stock Wagtail site, installed from PyPI, with editors at work through a switch, a failover and a rejoin."""

import asyncio
import collections
import contextlib
import itertools
import json
import os
import random
import struct
import subprocess
import sys
import zlib
from importlib import metadata

import aiohttp
import asyncpg
import pytest
from pools.fetch import WAGTAIL

pytestmark = pytest.mark.bare

EDITORS = 6
TOKEN = "t" * 32
TABLES = ["wagtail*", "taggit_*", "home_*", "auth_*", "django_admin_log", "django_content_type", "django_session"]
SETTINGS = """
import os
from .base import *

DEBUG, SECRET_KEY, ALLOWED_HOSTS = False, os.environ["SECRET_KEY"], ["*"]
WAGTAILADMIN_UNSAFE_PAGE_DELETION_LIMIT = 1000
LOGGING = {"version": 1, "handlers": {"log": {"class": "logging.StreamHandler"}}, "root": {"handlers": ["log"]}}
LOGGING["disable_existing_loggers"] = False

MIDDLEWARE.insert(0, "siteswitch.django.middleware.GuardMiddleware")
DATABASES = {"default": {"ENGINE": "siteswitch.django.postgresql", "NAME": os.environ["PGDATABASE"]}}
INSTALLED_APPS = list(dict.fromkeys([*INSTALLED_APPS, "django.contrib.postgres"]))
CACHES = {"default": {"BACKEND": "siteswitch.django.cache.RedisCache", "LOCATION": os.environ["REDIS_URL"]}}
STORAGES["default"] = {"BACKEND": "siteswitch.django.storage.Storage", "OPTIONS": {"kind": "media"}}
SITESWITCH_CONFIG, SITESWITCH_SITE = os.environ["SITESWITCH_CONFIG"], os.environ["SITESWITCH_SITE"]
"""
URLS = '\nurlpatterns.insert(0, path("files/", include("siteswitch.django.urls")))\n'
SET_UP = f"""
from django.test import Client
from home.models import HomePage
for number in range({EDITORS}):
    HomePage.objects.get(depth=2).add_child(instance=HomePage(title="Section", slug=f"e{{number}}"))
    (client := Client()).force_login(User.objects.create_superuser(f"e{{number}}"))
    print(client.cookies["sessionid"].value)
"""
UNREADABLE = """
import json
from siteswitch.guard import Missing
from wagtail.images.models import Image, Rendition
names = []
for row in (*Image.objects.all(), *Rendition.objects.all()):
    try:
        row.file.storage.open(row.file.name).close()
    except (Missing, FileNotFoundError):
        names.append(row.file.name)
print(json.dumps(names))
"""
PAGES = """SELECT p.slug, parent.slug, p.id FROM wagtailcore_page p
           JOIN wagtailcore_page parent ON parent.path = left(p.path, -4) WHERE p.slug LIKE '{}%'"""
IMAGES = "SELECT title, id FROM wagtailimages_image WHERE title LIKE '{}%'"


def png(chance):
    def chunk(kind, data):
        return struct.pack(">I", len(data)) + kind + data + struct.pack(">I", zlib.crc32(kind + data))

    lines = b"".join(b"\0" + chance.randbytes(48) for _ in range(16))
    header = chunk(b"IHDR", struct.pack(">IIBBBBB", 16, 16, 8, 2, 0, 0, 0))
    return b"\x89PNG\r\n\x1a\n" + header + chunk(b"IDAT", zlib.compress(lines)) + chunk(b"IEND", b"")


@pytest.fixture(scope="module")
def wagtail(app, django_site, tmp_path_factory):
    """The project that `wagtail start` makes, with the manual's settings. Returns the editors' sessions."""
    packages, django_site.code = tmp_path_factory.mktemp("packages"), tmp_path_factory.mktemp("site")
    wanted = WAGTAIL, f"django=={metadata.version('django')}"
    subprocess.run([sys.executable, "-m", "pip", "install", "--quiet", "--target", packages, *wanted], check=True)
    path = {"PYTHONPATH": str(packages)}
    start = [sys.executable, "-m", "wagtail.bin.wagtail", "start", "config", django_site.code]
    subprocess.run(start, env=os.environ | path, check=True)
    (django_site.code / "config/settings/dev.py").write_text(SETTINGS)
    with (django_site.code / "config/urls.py").open("a") as urls:
        urls.write(URLS)
    for file in app.path.parent.glob("django*.toml"):
        text = file.read_text()
        file.write_text(text.replace('"wiki_*"', json.dumps(TABLES[:3])[1:-1]))
    for site, environment in django_site.environments.items():
        environment |= path
        django_site.manage(site, "migrate")
    sessions = django_site.shell("east", SET_UP).split()[-EDITORS:]
    assert len(app.must("adopt", "--overwrite-standby")["tables"]) > 40
    for site in django_site.environments:
        django_site.start(site)
    return sessions


class Editor:
    """Works in a section of its own, since Wagtail's tree is not safe for two at once. Before each action it checks
    that the writer shows all that was acknowledged, nothing that was refused, and an unanswered save whole or not."""

    def __init__(self, app, site, name, session):
        self._app, self._site, self._name, self._chance = app, site, name, random.Random(name)
        self._cookie = {"Cookie": f"sessionid={session}; csrftoken={TOKEN}", "X-CSRFToken": TOKEN}
        self._numbers, self._possible = itertools.count(), None
        self.answers, self.working = collections.Counter(), asyncio.Lock()

    async def run(self):
        async with aiohttp.ClientSession(headers=self._cookie, cookie_jar=aiohttp.DummyCookieJar()) as self._http:
            while True:
                async with self.working:
                    for site in ("east", "west"):
                        with contextlib.suppress(aiohttp.ClientError, OSError, asyncpg.PostgresConnectionError):
                            if await self._send(self._site.url(site) + "/writable") == 200:
                                await self._act(site)
                                break
                await asyncio.sleep(0.05)

    async def _send(self, url, fields=None, file=None):
        form = aiohttp.FormData(fields or {})
        if file:
            form.add_field("file", file, filename=f"{fields['title']}.png", content_type="image/png")
        method, data = ("GET", None) if fields is None else ("POST", form)
        async with self._http.request(method, url, data=data, allow_redirects=False) as response:
            await response.read()
        return (
            await self._send(response.headers["Location"], fields, file) if response.status == 307 else response.status
        )

    async def _act(self, site):
        rows = await self._app.rows(site, PAGES.format(self._name))
        images = dict(await self._app.rows(site, IMAGES.format(self._name)))
        before = {slug: parent for slug, parent, _ in rows}, set(images)
        assert self._possible is None or before in self._possible
        action, path, fields, after = self._choose(*before, {slug: id_ for slug, _, id_ in rows} | images)
        file = png(self._chance) if action in ("add image", "replace image") else None
        self._possible, status = [before, after], "none"
        try:
            status = await self._send(f"{self._site.url(site)}/admin/{path}/", fields, file)
        finally:
            self.answers[action, status] += 1
        self._possible = {302: [after], 503: [before]}.get(status, self._possible)

    def _choose(self, tree, images, ids):
        def below(top):
            return {top}.union(*(below(slug) for slug, parent in tree.items() if parent == top))

        chance, new = self._chance, f"{self._name}-{next(self._numbers)}"
        page, other = chance.choice(sorted(tree)), chance.choice(sorted(tree))
        image, named = chance.choice(sorted(images) or [None]), {"title": new, "slug": new, "action-publish": "1"}
        choices = [("add page", f"pages/add/home/homepage/{ids[page]}", named, (tree | {new: page}, images))] * 3
        choices += [("add image", "images/add", {"title": new}, (tree, images | {new}))]
        if page != self._name:
            rest = {slug: parent for slug, parent in tree.items() if slug not in below(page)}
            renamed = {new if s == page else s: new if parent == page else parent for s, parent in tree.items()}
            choices += [("delete page", f"pages/{ids[page]}/delete", {}, (rest, images))]
            choices += [("rename page", f"pages/{ids[page]}/edit", named, (renamed, images))]
        if page != self._name and other not in below(page) and other != tree[page]:
            moved = tree | {page: other}, images
            choices += [("move page", f"pages/{ids[page]}/move/{ids[other]}/confirm", {}, moved)] * 4
        if image:
            choices += [("delete image", f"images/{ids[image]}/delete", {}, (tree, images - {image}))]
            choices += [("replace image", f"images/{ids[image]}", {"title": new}, (tree, images - {image} | {new}))]
            choices += [("view image", f"images/{ids[image]}", None, (tree, images))]  # It makes a rendition.
        return chance.choice(choices)


@pytest.mark.timeout(900)
async def test_wagtail_loses_nothing_in_a_switch_a_failover_and_a_rejoin(app, django_site, wagtail):
    editors = [Editor(app, django_site, f"e{number}", session) for number, session in enumerate(wagtail)]
    working = asyncio.gather(*(editor.run() for editor in editors))

    def answers():
        return sum((editor.answers for editor in editors), collections.Counter())

    def failures():
        return sum(n for (_, status), n in answers().items() if status in (500, 504))

    async def saves(count):
        """Waits until so many more have been acknowledged."""

        async def enough():
            assert not working.done(), working.result()
            return sum(n for (_, status), n in answers().items() if status == 302) >= goal

        goal = count + sum(n for (_, status), n in answers().items() if status == 302)
        await app.until(enough, 180)

    async def check(*sites):
        """Returns the files that rows name and that cannot be read. Each has a finding."""
        await saves(3 * EDITORS)
        async with contextlib.AsyncExitStack() as pause:
            for editor in editors:
                await pause.enter_async_context(editor.working)
            if len(sites) > 1:
                await app.agree(
                    "wagtailcore_page", "wagtailcore_revision", "wagtailimages_image", "wagtailredirects_redirect"
                )
            for site in sites:
                said = await asyncio.to_thread(django_site.manage, site, "fixtree", "--noinput")
                assert said.count("No problems found") == 2, said
            unreadable = json.loads(
                (await asyncio.to_thread(django_site.shell, app.writer, UNREADABLE)).splitlines()[-1]
            )
            assert [c for c in app.must("conflicts", "list")["conflicts"] if c["kind"].startswith("table:")] == []
            listed = (
                {key for (kind, key), line in app.report().items() if kind == "media" and line["state"] == "open"}
                if unreadable
                else set()
            )
            assert set(unreadable) <= listed
        return unreadable

    await saves(8 * EDITORS)
    for _ in range(3):
        async with aiohttp.request("GET", f"{django_site.url(app.standby)}/readable"):  # As a load balancer would.
            pass
        await asyncio.to_thread(app.switch)
        await saves(EDITORS)
    assert await check("east", "west") == []
    assert {status for (action, status) in answers() if action != "view image"} == {302}

    for store in ("rows", "blobs"):
        app.lab.stall(store)
    await asyncio.sleep(20)
    lost, failed = app.writer, failures()
    await asyncio.to_thread(app.lab.kill, lost)
    await asyncio.to_thread(django_site.kill, lost)
    assert failed == 0
    failed = failures()  # For a moment, Django outlived its database.
    assert (await asyncio.to_thread(app.fail_over))["complete"]
    assert await check(app.writer)
    library, cookie = f"{django_site.url(app.writer)}/admin/images/", {"Cookie": f"sessionid={wagtail[0]}"}
    async with (
        contextlib.AsyncExitStack() as pause
    ):  # Wagtail fails if an image is deleted while it makes the thumbnail.
        for editor in editors:
            await pause.enter_async_context(editor.working)
        async with aiohttp.request("GET", library, headers=cookie) as response:
            assert response.status == 200

    for store in ("rows", "blobs"):
        app.lab.unstall(store)
    await asyncio.to_thread(app.lab.start, lost)
    await asyncio.to_thread(django_site.start, lost)
    await asyncio.to_thread(app.rejoin)
    assert await check("east", "west") == []
    working.cancel()
    await asyncio.gather(working, return_exceptions=True)
    assert failures() == failed
    assert len({action for action, status in answers() if status == 302}) == 7
    app.must("adopt")
