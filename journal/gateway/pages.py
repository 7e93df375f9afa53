"""A page and a save of Synapse and of Wagtail beside a busy writer: on the database itself, and then through a gateway.

Run it from the repository's root: `pytest -s -p tests.adoption.conftest -p tests.conftest journal/gateway/pages.py`.
"""

import asyncio
import itertools
import statistics
import time

import psycopg
import pytest
from tests.adoption import test_applications as stock

from siteswitch_lab import configs, gateways

WRITERS, RATE, PAGES, SAVES = 25, 200, 100, 15
NUMBERS = itertools.count()
application = stock.application


@pytest.fixture(scope="module", params=[stock.Synapse, stock.Wagtail])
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
        for _ in range(count + 3):
            began = time.perf_counter()
            await call()
            times.append(time.perf_counter() - began)
        return round(1000 * statistics.median(times[3:]), 1)

    application.close()
    application.configure("east", host, port)
    cache = [stock.program("valkey-server"), "--bind", application.hosts["east"], "--port", str(stock.CACHE_PORT)]
    application.keep_running("east", "application-cache", [*cache, "--save", ""])
    application.keep_running("east", "application", application.plain_server("east"))
    await application.patiently(application.prepare)
    saved = await application.save("east", f"Page-{next(NUMBERS)}")
    is_synapse = isinstance(application, stock.Synapse)  # One event would come from its memory.
    page = f"/rooms/{getattr(application, 'room', '')}/messages?dir=b&limit=10"
    writers = [asyncio.create_task(write(row)) for row in range(WRITERS)]
    began = time.monotonic()
    save_ms = await median_ms(SAVES, lambda: application.save("east", f"Page-{next(NUMBERS)}"))
    page_ms = await median_ms(
        PAGES, lambda: application.api("east", "GET", page) if is_synapse else application.read("east", saved)
    )
    assert not any(writer.done() for writer in writers)
    for writer in writers:
        writer.cancel()
    await asyncio.gather(*writers, return_exceptions=True)
    return {"page_ms": page_ms, "save_ms": save_ms, "commits_per_s": round(len(commits) / (time.monotonic() - began))}


@pytest.mark.timeout(1200)
async def test_pages(app, application):
    await app.everywhere("SET ROLE site; CREATE TABLE site.busy (id int PRIMARY KEY, n int)")
    await app.sql("east", "INSERT INTO site.busy SELECT generate_series(0, 99), 0")
    database, name = app.lab.nodes("east", "rows")[0], type(application).__name__
    for _ in range(3):
        print("\nRESULT", name, "plain", await measure(application, database.host, database.port()))
    app.must("adopt", "--add-keys", "--overwrite-standby")
    for _ in range(3):
        print("\nRESULT", name, "gateway", await measure(application, application.hosts["east"], gateways.SQL_PORT))
