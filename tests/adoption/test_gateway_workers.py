"""`gateway --workers`. The tests share a lab, in order."""

import asyncio
import contextlib

import psutil
import psycopg
import pytest
from prometheus_client.parser import text_string_to_metric_families
from tests.adoption.test_gateway import TABLES, Gateways

from siteswitch_lab import http
from siteswitch_lab.errors import LabError
from siteswitch_lab.gateways import HTTP_PORT, host_of, serving, settings


def sessions_of(process, port):
    return sum(link.laddr.port == port and link.status == "ESTABLISHED" for link in process.net_connections())


async def test_each_worker_takes_its_share_of_clients_and_cancels_reach_them_all(app):
    await app.everywhere(TABLES)
    app.configure('\n[adopt]\ntables = ["notes"]\n' + settings(app.lab))
    app.must("adopt")
    gateways = Gateways(app)
    with serving(app.lab, "east", app.path_of("east"), workers=3) as first, contextlib.ExitStack() as stack:
        clients = [stack.enter_context(gateways.connect("east", autocommit=True)) for _ in range(6)]
        workers = [psutil.Process(first.pid), *psutil.Process(first.pid).children()]
        assert [sessions_of(worker, clients[0].info.port) for worker in workers] == [2, 2, 2]
        for number, client in enumerate(reversed(clients)):
            client.execute("INSERT INTO notes VALUES (%s)", [str(number)])
            sleeping = asyncio.create_task(asyncio.to_thread(client.execute, "SELECT pg_sleep(600)"))
            await app.until(lambda: app.rows("east", "SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep'"))
            await asyncio.to_thread(client.cancel_safe)
            with pytest.raises(psycopg.errors.QueryCanceled):
                await sleeping
    assert not any(worker.is_running() for worker in workers)
    assert len(await app.agree("notes")) == 6


async def test_a_cancel_that_reaches_another_worker_stops_no_commit(app):
    placing = "SELECT FROM pg_locks WHERE relation = 'siteswitch.revisions'::regclass AND NOT granted AND pid = {}"
    gateways = Gateways(app)
    with serving(app.lab, "east", app.path_of("east"), workers=2), gateways.connect("east", autocommit=True) as client:
        async with app.connect() as blocker, blocker.transaction():
            await blocker.execute("LOCK siteswitch.revisions IN SHARE MODE")
            committing = asyncio.create_task(asyncio.to_thread(client.execute, "INSERT INTO notes VALUES ('late')"))
            await app.until(lambda: app.rows("east", placing.format(client.info.backend_pid)))
            await asyncio.to_thread(client.cancel_safe)
        await committing
    assert len(await app.agree("notes")) == 7


async def test_the_metrics_count_each_workers_commits_and_wait_for_no_frozen_one(app):
    def commits():
        page = http.get(f"http://{host_of(app.lab, 'east')}:{HTTP_PORT}/metrics")
        return {
            sample.labels["worker"]: sample.value
            for family in text_string_to_metric_families(page.decode())
            for sample in family.samples
            if sample.name == "siteswitch_guard_requests_total"
            and (sample.labels["operation"], sample.labels["outcome"]) == ("commit", "ok")
        }

    gateways = Gateways(app)
    with serving(app.lab, "east", app.path_of("east"), workers=3) as first:
        for number in range(3):
            with gateways.connect("east", autocommit=True) as client:
                for _ in range(number + 1):
                    client.execute("INSERT INTO notes VALUES (gen_random_uuid())")
        assert commits() == {"0": 1, "1": 2, "2": 3}
        (frozen := psutil.Process(first.pid).children()[0]).suspend()
        try:
            assert commits() in ({"0": 1, "1": 2}, {"0": 1, "2": 3})
        finally:
            frozen.resume()
        assert commits() == {"0": 1, "1": 2, "2": 3}


@pytest.mark.parametrize("killed", [0, 1])
async def test_the_workers_end_together(app, killed):
    with pytest.raises(LabError), serving(app.lab, "east", app.path_of("east"), workers=3) as first:
        workers = [psutil.Process(first.pid), *psutil.Process(first.pid).children()]
        workers[killed].kill()
        first.wait(60)

    def has_ended(worker):
        with contextlib.suppress(psutil.NoSuchProcess):
            return worker.status() == psutil.STATUS_ZOMBIE
        return True

    await app.until(lambda: asyncio.to_thread(all, map(has_ended, workers)))
