"""A shard under Patroni gets a database back, with no operator, whichever disks it loses in turn."""

import asyncio
import contextlib
import os
import signal

import asyncpg
import pytest

from siteswitch_lab.servers.patroni import Patroni

pytestmark = pytest.mark.long
SENDER = "SELECT pid FROM pg_stat_replication WHERE state = 'streaming'"


async def query(lab, statement):
    """At east's primary, as soon as there is one."""
    shard = lab.config().places["east"].rows[0]
    async with asyncio.timeout(90):
        while True:
            with contextlib.suppress(
                OSError,
                asyncpg.CannotConnectNowError,
                asyncpg.InvalidCatalogNameError,
                asyncpg.TargetServerAttributeNotMatched,
            ):
                options = {"password": shard.password.reveal(), "target_session_attrs": "primary", "timeout": 2}
                connection = await asyncpg.connect(shard.primary, **options)
                try:
                    return await connection.fetchval(statement)
                finally:
                    connection.terminate()
            await asyncio.sleep(0.2)


async def until(condition):
    async with asyncio.timeout(60):
        while not condition():
            await asyncio.sleep(0.02)


def names(lab):
    """The primary's and its synchronous replica's, once there are both."""
    patroni = Patroni(lab.folder, lab.nodes("east", "rows")[0])
    patroni.settle()
    return sorted((node.name for node in patroni.members), key=lambda name: name != patroni.leader())


async def loops(lab, count):
    """Returns once each node's Patroni has been round its loop that often."""
    logs = [lab.log(node.name) for node in lab.nodes("east", "rows")]
    wanted = {log: log.read_text().count("no action") + count for log in logs}
    await until(lambda: all(log.read_text().count("no action") >= times for log, times in wanted.items()))


async def detect_in(lab, seconds, after_loops=0):
    await loops(lab, after_loops)
    Patroni(lab.folder, lab.nodes("east", "rows")[0]).control("edit-config", "--set", f"detection_seconds={seconds}")
    await loops(lab, 2)


async def test_a_replica_takes_over_though_it_lacks_much_log_but_never_before_the_detection_time(make_lab):
    lab = make_lab(size="ha", stores_only=True, content=False, cache=False)
    await query(lab, "CREATE TABLE kept AS SELECT 1")
    old, new = names(lab)
    await detect_in(lab, 15)
    lab.pause(old)
    await asyncio.sleep(5)
    lab.resume(old)
    assert names(lab) == [old, new]
    await detect_in(lab, "null", after_loops=5)  # Suspicion takes half as long to fade as it took to grow.

    os.kill(await query(lab, SENDER), signal.SIGSTOP)
    await query(lab, "SELECT pg_logical_emit_message(false, 'unsent', repeat('x', 20000000), true)")
    await asyncio.sleep(3)  # The leader publishes its position every second.
    assert "this replica takes over" not in lab.log(new).read_text()
    lab.kill(old)
    assert await query(lab, "SELECT count(*) FROM kept") == 1
    assert "this replica takes over" in lab.log(new).read_text()


async def test_a_shard_outlives_the_loss_of_its_new_primary_while_the_old_one_is_copied_afresh(make_lab):
    lab = make_lab(size="ha", stores_only=True, content=False, cache=False)
    await query(lab, "CREATE TABLE kept AS SELECT repeat('x', 1000) FROM generate_series(1, 100000)")
    for moment in ("Removing data directory", "replica has been created"):
        old, new = names(lab)
        seen = lab.log(old).stat().st_size
        # The old primary dies with 50 MB of log that the new one lacks.
        os.kill(await query(lab, SENDER), signal.SIGSTOP)
        await query(lab, "SELECT pg_logical_emit_message(false, 'unsent', repeat('x', 50000000), true)")
        lab.kill(old)
        lab.start(old)
        await until(lambda: moment.encode() in lab.log(old).read_bytes()[seen:])  # noqa: B023
        lab.wipe(new)
        lab.start(new)
        assert await query(lab, "SELECT count(*) FROM kept") == 100000

    primary, replica = names(lab)
    lab.wipe(replica, primary)
    lab.start(replica)
    lab.start(primary)
    assert await query(lab, "SELECT to_regclass('kept')") is None
    assert len(names(lab)) == 2
