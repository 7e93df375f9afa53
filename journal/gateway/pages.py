"""A page and a save of Synapse and of Wagtail beside a busy writer: on the database itself, and then through a gateway.

Run it from the repository's root: `python journal/gateway/pages.py [-k synapse]`. Each figure is a median, in ms.
"""

import asyncio
import itertools
import json
import statistics
import sys
import time

import psycopg
import pytest

if __name__ == "__main__":
    sys.path.insert(0, ".")
    plugins = ["-p", "tests.adoption.conftest", "-p", "tests.conftest"]
    sys.exit(pytest.main(["-sq", "--durations=0", *plugins, __file__, *sys.argv[1:]]))

from tests.adoption import test_applications as stock

from siteswitch_lab import configs, gateways

WRITERS, RATE, PAGES, SAVES, ROUNDS = 32, 200, 60, 7, 3
NUMBERS = itertools.count()
application = stock.application


@pytest.fixture(scope="module", params=[stock.Synapse, stock.Wagtail], ids=["synapse", "wagtail"])
def drill(request):
    return request.param, 1, 0


@pytest.fixture(scope="module")
def lab_options(drill):
    return {"content": False, "web": 1, "pages": 0, "media": 0}


async def measure(application, host, port):
    commits = []

    async def write(row):
        login = {"host": host, "port": port, "user": "site", "password": stock.PASSWORD, "dbname": configs.DATABASE}
        async with await psycopg.AsyncConnection.connect(**login, autocommit=True) as connection:
            await asyncio.sleep(row / RATE)
            while True:
                update = connection.execute("UPDATE busy SET n = n + 1 WHERE id = %s", [row])
                await asyncio.gather(update, asyncio.sleep(WRITERS / RATE))
                commits.append(time.monotonic())

    async def median_ms(count, call):
        times = []
        for _ in range(count + 1):
            began = time.perf_counter()
            await call()
            times.append(time.perf_counter() - began)
        return round(1000 * statistics.median(times[1:]), 1)

    application.close()
    application.configure("east", host, port)
    cache = [stock.program("valkey-server"), "--bind", application.hosts["east"], "--port", str(stock.CACHE_PORT)]
    application.keep_running("east", "application-cache", [*cache, "--save", ""])
    application.keep_running("east", "application", application.plain_server("east"))
    await application.patiently(application.prepare)
    saved = await application.save("east", f"Page-{next(NUMBERS)}")
    is_synapse = isinstance(application, stock.Synapse)  # One event would come from its memory.
    page = f"/rooms/{getattr(application, 'room', '')}/messages?dir=b&limit=10"
    calls = {
        "save": (SAVES, lambda: application.save("east", f"Page-{next(NUMBERS)}")),
        "page": (
            PAGES,
            lambda: application.api("east", "GET", page) if is_synapse else application.read("east", saved),
        ),
    }
    figures = {f"idle_{name}": await median_ms(*call) for name, call in calls.items()}
    writers = [asyncio.create_task(write(row)) for row in range(WRITERS)]
    await asyncio.sleep(2)
    began, before = time.monotonic(), len(commits)
    for _ in range(ROUNDS):
        for name, call in calls.items():
            figures.setdefault(name, []).append(await median_ms(*call))
    assert not any(writer.done() for writer in writers)
    figures["commits_per_s"] = round((len(commits) - before) / (time.monotonic() - began))
    for writer in writers:
        writer.cancel()
    await asyncio.gather(*writers, return_exceptions=True)
    return figures


@pytest.mark.timeout(1200)
async def test_pages(app, application):
    await app.everywhere("SET ROLE site; CREATE TABLE site.busy (id int PRIMARY KEY, n int)")
    await app.sql("east", "INSERT INTO site.busy SELECT generate_series(0, 99), 0")
    database, name = app.lab.nodes("east", "rows")[0], type(application).__name__
    print("\nRESULT", name, "plain", json.dumps(await measure(application, database.host, database.port())))
    application.close()
    app.lab.link(rtt_ms=1)  # Only to shorten `adopt`.
    app.must("adopt", "--add-keys", "--overwrite-standby")
    app.lab.link(rtt_ms=80)
    gateway = application.hosts["east"], gateways.SQL_PORT
    print("\nRESULT", name, "gateway", json.dumps(await measure(application, *gateway)))
