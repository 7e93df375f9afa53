"""The figure to beat: Patroni's own switchover, in one PostgreSQL cluster that has a node at each site.

The comparison favours Patroni. It moves only a database, and only its replication crosses the link: etcd and its own
API answer with no delay.
"""

import asyncio
import contextlib
import itertools
import random
import tempfile
import time
from collections.abc import AsyncIterator, Iterator
from typing import Any

import asyncpg
import uvloop

from siteswitch_lab import credentials, lifecycle, processes
from siteswitch_lab.configs import DATABASE, USER
from siteswitch_lab.folder import Folder
from siteswitch_lab.judge.bodies import PAGE_BYTES
from siteswitch_lab.judge.pauses import gaps
from siteswitch_lab.judge.trial import Trial
from siteswitch_lab.link import control
from siteswitch_lab.plan import SITES, Node, Options, Plan, Role, name_nodes, peer_of
from siteswitch_lab.servers.etcd import Etcd
from siteswitch_lab.servers.patroni import Patroni

WRITERS = 40
APART_SECONDS = 2
RETRY_SECONDS = 0.02
_FAILURES = (asyncpg.PostgresError, asyncpg.InterfaceError, asyncpg.InternalClientError, OSError)


class _Stretched(Patroni):
    @property
    def members(self) -> list[Node]:
        return self.plan.select(role="rows")

    def _settings(self) -> dict[str, Any]:
        settings = super()._settings()
        settings["scope"] = "stretched"
        settings["etcd3"]["hosts"] = [node.address for node in self.plan.select(role="etcd")]
        settings["bootstrap"]["dcs"]["synchronous_mode"] = False
        across = self.plan.proxy_host(peer_of(self.node.place), self.node)
        settings["postgresql"] |= {"connect_address": f"{across}:{self.node.port()}", "parameters": {}, "callbacks": {}}
        return settings

    def settle(self) -> None:
        self.wait("to have a streaming replica", lambda: self.leader() and self._member("state", "streaming"))

    def take_over(self) -> None:
        self.control("switchover", f"--leader={self.leader()}", f"--candidate={self.node.name}")
        self.wait("to lead", lambda: self.leader() == self.node.name)
        self.settle()


@contextlib.contextmanager
def _cluster(link: dict[str, Any]) -> Iterator[list[_Stretched]]:
    """The leader first."""
    block = lifecycle.free_block()
    wanted: list[tuple[str, Role]] = [*((site, "rows") for site in SITES), ("witness", "etcd")]
    nodes = name_nodes([(*node, f"127.{block[0]}.{block[1]}.{2 + n}") for n, node in enumerate(wanted)])
    with tempfile.TemporaryDirectory(prefix="siteswitch-patroni-") as scratch:
        folder = Folder(scratch)
        folder.create(Plan(options=Options(), nodes=nodes, block=block))
        credentials.install(folder)
        etcd, members = Etcd(folder, nodes[-1]), [_Stretched(folder, node) for node in nodes[:-1]]
        try:
            control.start(folder)
            etcd.launch()
            etcd.finish()
            for member in members:
                member.launch()
                member.wait("to have a leader", member.leader)
            members[1].settle()
            with control.changing(folder) as conditions:
                conditions.rtt_ms, conditions.mbit = link["rtt_ms"], link["mbit"]
            yield members
        finally:
            processes.kill(processes.freeze(lambda: [pid for member in members for pid in member.roots()]))
            for member in members:
                member.release()
            lifecycle.down(folder)


class _Writers:
    """They insert a page's worth each time, and look for the primary again after any failure."""

    def __init__(self, members: list[_Stretched], rate: float) -> None:
        hosts = ",".join(member.node.address for member in members)
        self._url = f"postgresql://{USER}@{hosts}/{DATABASE}?target_session_attrs=primary&sslmode=disable"
        self._password = members[0].folder.secret("rows")
        self._interval = WRITERS / rate
        self._numbers = itertools.count()
        self.acknowledged: dict[int, float] = {}

    @contextlib.asynccontextmanager
    async def connected(self) -> AsyncIterator[Any]:
        connection = await asyncpg.connect(self._url, password=self._password)
        try:
            yield connection
        finally:
            connection.terminate()

    async def write(self) -> None:
        while True:
            await asyncio.sleep(RETRY_SECONDS + random.random() * self._interval)
            with contextlib.suppress(*_FAILURES):
                async with self.connected() as connection:
                    for due in itertools.count(time.monotonic(), self._interval):
                        await asyncio.sleep(due - time.monotonic())
                        number = next(self._numbers)
                        insert = "INSERT INTO edits VALUES ($1, $2)"
                        await connection.execute(insert, number, random.randbytes(PAGE_BYTES))
                        self.acknowledged[number] = time.monotonic()


async def _measure(trial: Trial, members: list[_Stretched], rate: float, switches: int) -> list[float]:
    writers, spans = _Writers(members, rate), []
    async with writers.connected() as connection:
        await connection.execute("CREATE TABLE edits (number bigint PRIMARY KEY, text bytea)")
    async with asyncio.TaskGroup() as tasks:
        writing = [tasks.create_task(writers.write()) for _ in range(WRITERS)]
        await asyncio.sleep(APART_SECONDS)
        for switch in range(1, switches + 1):
            start = time.monotonic()
            await asyncio.to_thread(members[switch % 2].take_over)
            await asyncio.sleep(APART_SECONDS)
            spans.append((start, time.monotonic()))
        for task in writing:
            task.cancel()
    async with writers.connected() as connection:
        kept = {row[0] for row in await connection.fetch("SELECT number FROM edits")}
    trial.premise(kept >= writers.acknowledged.keys(), "Patroni's switchovers, with no acknowledged write lost")
    moments = sorted(writers.acknowledged.values())
    return [round(max(end - start for start, end in gaps(moments, span)), 4) for span in spans]


def switchover_pauses(trial: Trial, rate: float, switches: int) -> list[float]:
    """The longest gap between acknowledged writes in each switchover, over a link like the trial's."""
    with _cluster(trial.info["link"]) as members:
        return uvloop.run(_measure(trial, members, rate, switches))
