"""The example Django site in a browser, from before its adoption to after it. The tests share a lab, in order."""

import gzip
import html
import re
import shutil
import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import aiohttp
import pytest

from siteswitch.guard import NotFound

pytestmark = pytest.mark.bare

EXAMPLE = Path(__file__).parents[2] / "examples" / "django_site"
TOKEN = "t" * 32
LISTINGS = """
from django.core.cache import cache
from django.http import HttpResponse
from django.test import Client, override_settings
from django.urls import include, path
from siteswitch.django import lists_files

(client := Client()).force_login(User.objects.get(username="root"))
form = client.get(f"/admin/wiki/attachment/{Attachment.objects.get(page='Pictured').pk}/change/")
print(form.status_code, "late.txt?signature" in form.text)

def gallery(request):
    cache.set("gallery", urls := [one.file.url for one in Attachment.objects.filter(page__in=["Pictured", "Old"])])
    return HttpResponse(len(urls))

class urls:
    urlpatterns = [path("strict", gallery), path("listing", lists_files(lambda request: gallery(request)))]
    urlpatterns += [path("files/", include("siteswitch.django.urls"))]

with override_settings(ROOT_URLCONF=urls):
    print(client.get("/strict").status_code, (page := client.get("/listing")).status_code, page.text)
print(cache.get("gallery"))
"""
MIXED_MIGRATION = """
import uuid
from django.db import migrations, models

def fill(apps, editor):
    for edit in apps.get_model("wiki", "Edit").objects.all():
        edit.token, edit.summary = uuid.uuid4(), edit.summary + "+"
        edit.save()
    apps.get_model("wiki", "Edit").objects.create(page_id="Old", token=uuid.uuid4(), summary="added")

def add(apps, editor):
    apps.get_model("auth", "Group").objects.create(name="Editors")

class Migration(migrations.Migration):
    dependencies = [("wiki", "{after}"), ("auth", "__latest__")]
    operations = [
        migrations.AddField("edit", "token", models.UUIDField(null=True)),
        migrations.RunPython(fill),
        migrations.RunPython(add),
        migrations.RunSQL("UPDATE wiki_edit SET summary = summary || '#'; SET CONSTRAINTS ALL IMMEDIATE"),
        migrations.AlterField("edit", "token", models.UUIDField(unique=True)),
    ]
"""


class Browser:
    def __init__(self, site):
        self._site = site

    async def send(self, site, path, data=None):
        async with (
            aiohttp.ClientSession(cookies={"csrftoken": TOKEN}, headers={"X-CSRFToken": TOKEN}) as session,
            session.request(
                "GET" if data is None else "POST",
                path if path.startswith("http") else self._site.url(site) + path,
                data=data,
                allow_redirects=False,
            ) as response,
        ):
            return response.status, response.headers.get("Location") or await response.text()

    async def edit(self, site, title, text, file=None):
        form = aiohttp.FormData({"text": text}, quote_fields=False)
        if file:
            form.add_field("file", file[1].encode(), filename=file[0])
        assert (await self.send(site, f"/wiki/{title}/", form))[0] == 302

    async def links(self, site, title):
        status, page = await self.send(site, f"/wiki/{title}/")
        assert status == 200, page
        return [html.unescape(link) for link in re.findall(r'<li><a href="([^"]+)"', page)]

    async def files(self, site, title):
        return sorted([(await self.send(site, link))[1] for link in await self.links(site, title)])

    async def titles(self, site):
        status, page = await self.send(site, "/")
        return re.findall(r'/">([^<]+)</a></li>', page) if status == 200 else status


@pytest.fixture
def browser(django_site):
    return Browser(django_site)


@pytest.fixture(scope="module")
def plain(django_site, tmp_path_factory):
    """The example with the manual's diff taken back."""
    diff = re.search(r"```diff\n(.*?)```", (django_site.code / "../../docs/django.md").read_text(), re.DOTALL)[1]
    assert len(re.findall(r"^[+-](?![+-])", diff, re.MULTILINE)) < 30
    copy = shutil.copytree(django_site.code, tmp_path_factory.mktemp("plain") / "site")
    subprocess.run(["git", "apply", "--reverse", "--unidiff-zero"], input=diff, text=True, cwd=copy, check=True)
    assert [file.name for file in copy.rglob("*.py") if "siteswitch" in file.read_text().lower()] == ["on_lab.py"]
    return copy


async def test_a_plain_site_is_adopted_with_its_rows_and_files(app, django_site, browser, plain):
    adopted, django_site.code = django_site.code, plain
    for site in ("east", "west"):
        django_site.manage(site, "migrate")
    django_site.start("east")
    await browser.edit("east", "Old", "from before", ("kept é+%.txt", "one"))
    await browser.edit("east", "Older", "from before", ("untouched.txt", "two"))
    await browser.edit("east", "Doomed", "from before", ("doomed.txt", "three"))
    assert app.must("adopt", "--observe")["buckets"]["media"]["objects"] == 3
    await browser.edit("east", "Old", "bypassing")
    bypasses = app.must("adopt", "--observe")["bypasses"]
    assert {found["table"] for found in bypasses} == {"wiki_page", "wiki_edit"}

    django_site.code = adopted
    django_site.start("east")
    django_site.start("west")
    await browser.edit("east", "Old", "guarded", ("kept é+%.txt", "one again"))
    assert await browser.files("east", "Old") == ["one", "one again"]
    [doomed] = await browser.links("east", "Doomed")
    assert (await browser.send("east", "/wiki/Doomed/delete", {}))[0] == 302
    assert app.must("adopt", "--observe")["bypasses"] == bypasses

    assert "first copy of media" in app.fail_over("needs_attention")["reason"]
    app.rejoin()
    assert "Switch back to east" in app.must("adopt", "--overwrite-standby", outcome="refused")["problems"][0]
    app.switch()

    assert app.must("adopt", "--overwrite-standby")["buckets"] == {"media": {"objects": 3, "copied": 1}}
    for site in ("east", "west"):
        assert await browser.titles(site) == ["Old", "Older"]
        assert await browser.files(site, "Older") == ["two"]
        assert (await browser.send(site, doomed))[0] == 404
    [link] = await browser.links("west", "Older")
    assert (await browser.send("west", link.partition("?")[0]))[0] == 404
    assert [(await browser.send(site, "/writable"))[0] for site in ("east", "west")] == [200, 503]
    assert await browser.send("west", "/wiki/Old/?a=b", {}) == (307, f"{django_site.url('east')}/wiki/Old/?a=b")


async def test_no_switch_goes_to_a_site_where_django_cannot_log_in(app, django_site, browser):
    async def is_refused():
        await browser.send(app.standby, "/readable")
        return "takes no login" in app.lab.run("switch", "--to", app.standby, "--dry-run")[1]["reason"]

    await app.sql(app.standby, "ALTER ROLE wiki PASSWORD 'another'")
    try:
        await app.until(is_refused)
    finally:
        await app.sql(app.standby, f"ALTER ROLE wiki PASSWORD '{django_site.environments[app.standby]['PGPASSWORD']}'")
    assert app.lab.run("switch", "--to", app.standby, "--dry-run")[1]["outcome"] == "done"


def test_metrics_count_the_commits_of_every_worker(django_site, monkeypatch, tmp_path):
    monkeypatch.setenv("PROMETHEUS_MULTIPROC_DIR", str(tmp_path))
    code = "from wiki.models import Page; Page.objects.create(title='Counted').delete()"
    django_site.shell("east", code)
    metrics = django_site.shell("east", "from django.test import Client; print(Client().get('/metrics').text)")
    assert 'siteswitch_guard_requests_total{operation="commit",outcome="ok"} 2.0' in metrics


def test_only_the_writer_answers_a_read_that_a_balancer_has_marked_for_it(django_site):
    code = """from django.test import Client
paths = "/serving", "/writable?site", "/wiki/Old/"
print(*(Client().get(path, headers={"Siteswitch-Site": "writer"}).status_code for path in paths))"""
    answers = [django_site.shell(site, code).splitlines()[0] for site in ("east", "west")]
    assert answers == ["200 200 200", "200 503 503"]


def test_a_write_s_answer_gives_the_epoch_and_only_the_writer_answers_a_read_that_names_it(django_site):
    write = """from django.test import Client
answer = Client().post("/wiki/Named/", {"text": "text"})
print(answer.status_code, answer.get("Siteswitch-Epoch"))"""
    assert django_site.shell("west", write).split() == ["307", "None"]
    status, epoch = django_site.shell("east", write).split()
    assert status == "302" and int(epoch) > 0
    read = f"""from django.test import Client
marks = [{{"Siteswitch-Site": "writer", "Siteswitch-Epoch": named}} for named in ("{epoch}", "999999", "x")]
print(*(Client().get("/wiki/Named/", headers=headers).status_code for headers in marks))"""
    assert [django_site.shell(site, read).splitlines()[0] for site in ("east", "west")] == [
        "200 200 200",
        "503 503 503",
    ]
    django_site.shell("east", "Page.objects.get(title='Named').delete()")


def test_a_get_that_commits_gives_the_epoch_too(django_site):
    code = """from django.http import HttpResponse
from django.test import RequestFactory
from siteswitch.django.middleware import GuardMiddleware
from wiki.models import Page
for work in (Page.objects.count, lambda: Page.objects.create(title="Confirmed")):
    answer = GuardMiddleware(lambda _: HttpResponse(work()))(RequestFactory().get("/"))
    print(answer.status_code, "Siteswitch-Epoch" in answer)
Page.objects.get(title="Confirmed").delete()"""
    assert django_site.shell("east", code).splitlines()[:2] == ["200 False", "200 True"]


async def test_a_delete_that_was_given_up_in_gunicorn_s_queue_is_not_run(django_site, browser):
    await browser.edit("east", "Kept", "text")
    request = f"POST /wiki/Kept/delete HTTP/1.0\r\nCookie: csrftoken={TOKEN}\r\nX-CSRFToken: {TOKEN}\r\n\r\n"
    with socket.create_connection(django_site.environments["east"]["ADDRESS"].split(":")) as client:
        with django_site.frozen("east"):
            client.sendall(request.encode())
            client.shutdown(socket.SHUT_WR)
        assert client.recv(100).split()[1] == b"503"
    assert (await browser.send("east", "/wiki/Kept/"))[0] == 200
    assert (await browser.send("east", "/wiki/Kept/delete", {}))[0] == 302


HIDDEN = pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="The server tells nothing of its client.")


@pytest.mark.parametrize(("body_bytes", "hides"), [(0, False), (300_000, False), pytest.param(0, True, marks=HIDDEN)])
def test_a_delete_that_was_given_up_in_another_server_s_queue_spares_a_later_write(django_site, body_bytes, hides):
    """The view never reads the body. One of that size does not fit in the server's socket, so it hides the hang-up."""
    code = rf"""
import io, socket
from wsgiref.simple_server import make_server
from config.wsgi import application

request = b"POST /wiki/Queued/delete HTTP/1.0\r\nHost: 127.0.0.1\r\nCookie: csrftoken={TOKEN}\r\n"
request += b"X-CSRFToken: {TOKEN}\r\nContent-Length: {body_bytes}\r\n\r\n" + bytes({body_bytes})
def site(environ, respond):
    return application(environ | {{"wsgi.input": io.BytesIO()}} if {hides} else environ, respond)
def is_spared(gives_up):
    with make_server("127.0.0.1", 0, site) as server, socket.create_connection(server.server_address) as client:
        client.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1 << 20)
        client.sendall(request)
        gives_up and client.close()
        Page.objects.create(title="Queued", text="later")
        server.handle_request()
    return bool((left := Page.objects.filter(title="Queued")) and left.delete())
print(all(is_spared(True) for _ in range(10)), all(is_spared(False) for _ in range(10)))"""
    # A busy site may refuse a delete, so each is tried ten times.
    if (spared := django_site.shell("east", code).splitlines()[0]) == "False False":
        pytest.fail("The page is gone, though it was saved after the delete's client had hung up.")
    assert spared == "True False"


async def test_commands_and_the_admin_write_through_the_guard_and_old_code_cannot(app, django_site, plain):
    login = """from django.test import Client
User.objects.create_superuser("root", password="secret")
client = Client()
client.post("/admin/login/", {"username": "root", "password": "secret"})
print(client.post("/admin/wiki/page/add/", {"title": "Admin", "text": "x"}).status_code)"""
    assert django_site.shell("east", login) == "302"
    assert len(await app.agree("auth_user", "django_session", "django_admin_log")) == 3
    assert "WrongSite" in django_site.shell("west", "Page.objects.update(text='')", check=False)
    adopted, django_site.code = django_site.code, plain
    assert "siteswitch refuses" in django_site.shell("east", "Page.objects.update(text='')", check=False)
    django_site.code = adopted


def test_a_lone_statement_writes_through_the_guard_however_it_begins(django_site):
    code = r"""
from django.db import connection
update = "UPDATE wiki_page SET text = text || '!' WHERE title = 'Admin'"
with connection.cursor() as cursor:
    cursor.execute(f"CREATE FUNCTION pg_temp.edit() RETURNS void LANGUAGE sql AS $${update}$$")
    for start in ("/* a tag */ ", "-- a remark\n", "/* a /* nested */ one */", "SET work_mem = '5MB'; "):
        cursor.execute(start + update)
    cursor.execute("SELECT pg_temp.edit()")
    cursor.execute("/* not in a transaction */ VACUUM wiki_page")
print(Page.objects.get(title="Admin").text)"""
    assert django_site.shell("east", code) == "x!!!!!"


def test_a_request_is_one_transaction_and_a_file_goes_only_once_that_has_committed(django_site):
    code = """
from django.core.files.base import ContentFile
from django.core.files.storage import default_storage as files
from django.http import HttpResponse
from django.test import Client, override_settings
from django.urls import path

def save(request, ending):
    Page.objects.create(title="Half")
    files.delete(name)
    Page.objects.filter(title="Half").update(text="saved")
    return HttpResponse(status=int(ending))

class urls:
    urlpatterns = [path("<ending>", save)]

name = files.save("replaced.txt", ContentFile(b"old"))
with override_settings(ROOT_URLCONF=urls):
    for ending in ("raises", "200"):
        status = Client(raise_request_exception=False).post(f"/{ending}").status_code
        print(status, list(Page.objects.filter(title="Half").values_list("text", flat=True)), files.exists(name))
Page.objects.filter(title="Half").delete()"""
    assert django_site.shell("east", code).splitlines()[:2] == ["500 [] True", "200 ['saved'] False"]


async def test_the_standby_s_cache_serves_no_deleted_row(app, django_site, browser):
    await browser.edit("east", "Secret", "text")
    await app.agree("wiki_page")
    django_site.shell("west", "from django.core.cache import cache; cache.delete('titles')")
    assert "Secret" in await browser.titles("west")
    await browser.edit("east", "Unseen", "text")
    await app.agree("wiki_page")
    assert "Unseen" in await browser.titles("west")
    django_site.shell("east", "Session.objects.all().delete()")
    await app.agree("django_session")
    cached = "from django.core.cache import cache; print(cache.get('titles'))"
    assert "Secret" in django_site.shell("west", cached), "it is served from the cache"
    app.lab.stall("rows")
    assert (await browser.send("east", "/wiki/Secret/delete", {}))[0] == 302
    assert "Secret" not in await browser.titles("west")
    app.lab.unstall("rows")


async def test_a_delete_voids_a_cached_number_and_a_counter_but_not_a_tally(app, django_site, browser):
    await browser.edit("east", "Counted", "text")
    code = """if True:
        from django.core.cache import cache
        from siteswitch.django import reading
        with reading():
            cache.set("number", len(Page.objects.get(title="Counted").text))
            cache.add("counter", 5, 600)
            cache.add("tally", 0, 600)
            print(cache.get("number") is not None, cache.incr("counter"), cache.decr("counter", 2))
        Page.objects.filter(title="Counted").delete()
        with reading():
            print(cache.get("number"), cache.get("counter"), cache.incr("tally"))"""
    assert django_site.shell("east", code).split() == ["True", "6", "4", "None", "None", "1"]


@pytest.mark.parametrize(
    "read",
    [
        "cursor.execute('SELECT secret_text() FROM wiki_edit LIMIT 1')",
        """cursor.execute('SELECT "secret_text"() FROM "wiki_edit" LIMIT 1')""",
        """cursor.execute('SELECT "secrets"."text" FROM "wiki_edit", "secrets" LIMIT 1')""",
        "cursor.callproc('secret_text')",
    ],
)
async def test_the_cache_serves_no_deleted_row_that_a_function_or_a_view_had_read(app, django_site, read):
    await app.sql(
        "east",
        """CREATE VIEW secrets AS SELECT text FROM wiki_page WHERE title = 'Hidden'; GRANT SELECT ON secrets TO PUBLIC;
           CREATE FUNCTION secret_text() RETURNS text LANGUAGE sql AS 'TABLE secrets'""",
    )
    code = f"""if True:
        from django.core.cache import cache
        from django.db import connection
        from siteswitch.django import reading
        Page.objects.create(title="Hidden", text="secret")
        with reading(), connection.cursor() as cursor:
            {read}
            cache.set("hidden", cursor.fetchone()[0])
            print(cache.get("hidden"))
        Page.objects.filter(title="Hidden").delete()
        with reading():
            print(cache.get("hidden"))"""
    try:
        assert django_site.shell("east", code).split() == ["secret", "None"]
    finally:
        await app.sql("east", "DROP FUNCTION secret_text; DROP VIEW secrets")


def test_a_worker_s_add_succeeds_once_and_its_next_job_can_cache_again(django_site):
    code = """if True:
        from django.core.cache import cache
        from django.db import close_old_connections
        text = Page.objects.create(title="Job", text="secret").text
        Page.objects.filter(title="Job").delete()
        print(cache.add("lock", "mine"), cache.add("lock", "mine"), cache.add("hits", 0), cache.incr("hits"))
        cache.set("text", text)
        print(cache.get("text"))
        close_old_connections()
        print(cache.get_or_set("text", lambda: Page.objects.filter(title="Job").count()), cache.get("text"))"""
    assert django_site.shell("east", code).split() == ["True", "False", "True", "1", "None", "0", "0"]


def test_a_store_that_dies_during_a_request_makes_it_unavailable_and_a_bug_does_not(django_site):
    code = """if True:
        from django.core.handlers.exception import convert_exception_to_response
        from django.db import connection
        from django.test import RequestFactory
        from siteswitch.django.cache import RedisCache
        from siteswitch.django.middleware import GuardMiddleware
        from siteswitch.django.scope import guard

        guard().wait_readable(10)
        def database(request):
            connection.close()
            connection.cursor().execute("SELECT pg_terminate_backend(pg_backend_pid())")
        def cache(request):
            RedisCache("unix:///nonexistent", {}).get("key")
        for method, view in (("GET", database), ("GET", cache), ("GET", lambda _: 1 / 0), ("POST", database)):
            site = GuardMiddleware(convert_exception_to_response(view))
            print(site(RequestFactory().generic(method, "/")).status_code)"""
    assert django_site.shell("east", code).split() == ["503", "503", "500", "503"]


async def test_a_failover_leaves_no_wrong_answer_and_a_rejoin_repairs_it(app, django_site, browser):
    app.lab.stall("blobs")
    await browser.edit("east", "Pictured", "text", ("late.txt", "late"))
    [link] = await browser.links("east", "Pictured")
    await app.agree("wiki_page", "wiki_attachment")
    app.lab.stall("rows")
    await browser.edit("east", "Lost", "text", ("lost.txt", "lost"))
    [lost_link] = await browser.links("east", "Lost")
    assert "Lost" in await browser.titles("east")
    await app.agree("wiki_page", "wiki_attachment")
    for path in ("/wiki/Lost/", lost_link):  # The standby has its rows, and has not heard of its file.
        assert (await browser.send("west", path))[0] == 503
    app.lab.cut("east", "west")
    app.lab.cut("east", "witness")
    app.fail_over()

    assert app.report()["media", "attachments/late.txt"]["finding"] == "dangling"
    for path in ("/wiki/Pictured/", link, lost_link):
        assert (await browser.send("west", path))[0] == 503
    assert (await browser.send("west", "/wiki/Lost/"))[0] == 503  # Its rows are here, and its file is not.
    assert app.report()["media", "attachments/lost.txt"]["finding"] == "lost"
    assert django_site.shell("west", LISTINGS).split() == ["200", "True", "503", "200", "3", "None"]
    assert (await browser.send("west", "/wiki/Older/delete", {}))[0] == 302
    assert await browser.titles("east") == 503
    assert "Unavailable" in django_site.shell("east", "print(Page.objects.count())", check=False)
    is_lost = "from siteswitch.django import guard; print(guard().is_lost('media', 'attachments/lost.txt'))"
    assert "Unavailable" in django_site.shell("east", is_lost, check=False)
    await browser.edit("west", "Lost", "written anew", ("lost.txt", "another"))

    app.lab.heal()
    app.lab.unstall("rows")
    app.lab.unstall("blobs")
    app.rejoin()
    for site in ("east", "west"):
        assert await browser.titles(site) == ["Admin", "Lost", "Old", "Pictured", "Unseen"]
        assert await browser.files(site, "Pictured") == ["late"]
        assert await browser.files(site, "Lost") == ["another", "lost"]
    assert app.must("conflicts", "list")["conflicts"] == []


async def test_a_migration_crosses_both_sites(app, django_site, tmp_path):
    adopted, django_site.code = django_site.code, shutil.copytree(django_site.code, tmp_path / "site")
    with (django_site.code / "wiki/models.py").open("a") as models:
        models.write("    stars = models.IntegerField(default=3)\n\n\nclass Tag(models.Model):\n")
        models.write("    pages = models.ManyToManyField(Page)\n")
    django_site.manage(app.writer, "makemigrations")
    for site in (app.writer, app.standby):
        django_site.manage(site, "migrate")
    assert "wiki_tag_pages" in app.must("adopt")["tables"]
    app.switch()
    django_site.shell(app.writer, "Tag.objects.create().pages.add('Old'); Attachment.objects.update(stars=4)")
    assert len(await app.agree("wiki_tag", "wiki_tag_pages")) == 2
    await app.agree("wiki_attachment", "auth_permission", "django_content_type")

    after = max(file.stem for file in (django_site.code / "wiki/migrations").glob("0*.py"))
    (django_site.code / "wiki/migrations/0003_mixed.py").write_text(MIXED_MIGRATION.format(after=after))
    django_site.manage(app.writer, "migrate")
    await app.agree("auth_group")
    code = "from django.core.management import call_command as run; run('migrate'); Page.objects.update(text='')"
    said = django_site.shell(app.standby, code, check=False)
    assert "0003_mixed... OK" in said and "WrongSite" in said
    edits = await app.agree("wiki_edit", "auth_group")
    assert sum("+#," in row for row in edits) == len(edits) - 2 > 0
    assert app.must("adopt")["tables"]["wiki_edit"] == {"rows": len(edits) - 1, "copied": 0, "mended": 0}
    await app.everywhere("ALTER TABLE wiki_edit DROP token")  # The later tests run the example's own models.
    django_site.code = adopted


QUERYING_CHECK = """
from django.core import checks, management
from django.db import connection
checks.register(lambda **_: connection.cursor().execute("SELECT FROM pg_type WHERE false") and [] or [])
management.call_command("migrate", "--plan", skip_checks=False)"""


async def test_migrate_s_system_checks_may_query_a_standby_that_waits_for_it(app, django_site):
    await app.sql(app.standby, "UPDATE siteswitch_tables.adopted SET whole = false WHERE kind = 'table:wiki_page'")
    try:
        assert "Unavailable" in django_site.shell(app.standby, "Page.objects.count()", check=False)
        assert "Planned operations" in django_site.shell(app.standby, QUERYING_CHECK)
    finally:
        await app.sql(app.standby, "UPDATE siteswitch_tables.adopted SET whole = true WHERE kind = 'table:wiki_page'")


async def test_after_removal_the_plain_site_has_everything(app, django_site, browser, plain):
    assert app.must("adopt", "--remove")["buckets"] == {"media": {"objects": 105}}  # With the lab's own.
    django_site.code = plain
    django_site.start("east")
    assert await browser.files("east", "Old") == ["one", "one again"]
    assert await browser.files("east", "Lost") == ["another", "lost"]
    listing = "from django.core.files.storage import default_storage as s; print(s.listdir('attachments')[1])"
    assert "doomed" not in (names := django_site.shell("east", listing)) and "late.txt" in names
    await browser.edit("east", "Free", "text")


async def test_a_folder_of_a_bucket_is_adopted_whatever_its_objects_are_called(app, django_site):
    files = {"empty": b"", "a b/ü?#.txt": b"odd", "large": b"x" * (9 << 20)} | {f"n/{n}": b"n" for n in range(1100)}
    others = {"folder/n/": b"", "folder/" + "long" * 70: b"long", "folders": b"outside"}
    client = django_site.s3()

    def put(key, body):
        client.put_object(Bucket="uploads", Key=key, Body=body)

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(put, [*(f"folder/{name}" for name in files), *others], [*files.values(), *others.values()]))
    source = '\n[adopt.buckets.media]\nsite = "east"\nbucket = "{}"\nprefix = "folder/"\n'
    app.configure(source.format("absent"))
    assert "adopt.buckets.media" in app.must("adopt", outcome="refused")["problems"][0]
    app.configure(source.format("uploads"))
    assert "over 255 bytes" in app.must("adopt", outcome="needs_attention")["problems"][0]
    assert "first copy of media" in app.lab.run("switch", "--to", app.standby)[1]["reason"]
    client.delete_object(Bucket="uploads", Key="folder/" + "long" * 70)
    assert app.must("adopt")["buckets"]["media"]["copied"] == 0
    async with app.guard(app.standby) as standby:
        assert {name: (await standby.get("media", name)).body.read() for name in files} == files
        with pytest.raises(NotFound):
            await standby.get("media", "s")


def test_a_compressed_file_is_served_with_its_headers_and_opened_as_before(app, django_site):
    headers = {"ContentType": "text/css", "ContentEncoding": "gzip"}
    django_site.s3().put_object(Bucket="uploads", Key="folder/style", Body=gzip.compress(b"body{}"), **headers)
    app.must("adopt")
    code = """if True:
        import gzip
        from django.core.files.storage import default_storage
        from django.test import Client
        from siteswitch.django.storage import Storage
        response = Client().get(default_storage.url("style"))
        print(response["Content-Type"], response["Content-Encoding"], gzip.decompress(response.getvalue()).decode())
        print(Storage("media", gzip=True).open("style", "r").read())"""
    django_site.code = EXAMPLE
    assert django_site.shell(app.writer, code).split() == ["text/css", "gzip", "body{}", "body{}"]
    call_off_a_delete = """if True:
        from siteswitch.django import changes, uploads
        uploads._store_again(key := ("media", "style"), [before := changes.version_of(key)])
        assert changes.version_of(key) > before\n"""
    assert django_site.shell(app.writer, call_off_a_delete + code).split() == ["text/css", "gzip", "body{}", "body{}"]
