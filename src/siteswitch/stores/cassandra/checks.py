"""What is wrong with a keyspace, or with the nodes of its datacenter."""

import asyncio
import time
from collections.abc import Awaitable, Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from typing import Any

from acsylla.errors import CassErrorServerUnauthorized, CassException  # type: ignore[import-untyped]

from siteswitch.config import ContentConfig
from siteswitch.protocol.cases import Problem
from siteswitch.runtime import clock
from siteswitch.stores.base import StoreError

Execute = Callable[[str, Sequence[Any]], Awaitable[list[tuple[Any, ...]]]]
"""Runs a query at one node."""

GRACE_S = 24 * 3600
"""How long a tombstone stays. It also limits the life of a hint, by which a replica that was away catches up."""
_HINTS_S = 3 * 3600
_ANSWER_S = 3.0
_SKEW_S = 1.0
"""Half of the default time after which a node drops a write that another has sent."""
_FAILURES = (CassException, OSError, StoreError)
_START_THEM = "Start the nodes, and check their addresses, the password and the user's rights."


@dataclass(frozen=True)
class _Node:
    address: str
    settings: dict[str, str] | None
    """None if the user may not read them."""
    ahead_s: tuple[float, float]
    """The least and the most by which its clock is ahead of this process's monotonic one."""


def has_neighbours(replication: Mapping[str, str]) -> bool:
    return any(copies != "1" for datacenter, copies in replication.items() if datacenter != "class")


async def problems(
    config: ContentConfig, hosts: Sequence[Execute], *, replicates: bool = True, beside: str = ""
) -> list[Problem]:
    """`hosts` are in the order of the configuration's. The keyspace may have replicas in the datacenter `beside`."""
    where = f"keyspace {config.keyspace} in {config.datacenter}"
    looks = await asyncio.gather(*map(_look_at, config.hosts, hosts))
    nodes = [look for look in looks if isinstance(look, _Node)]
    found = [Problem(where, look, _START_THEM) for look in looks if isinstance(look, str)]
    if nodes:
        found += _clocks(where, nodes, others_are_down=bool(found))
        found += _commit_logs(where, [node.settings for node in nodes], config.user)
        try:
            found += await _schema(where, config, hosts[looks.index(nodes[0])], replicates, beside)
        except _FAILURES as error:
            found.append(Problem(where, f"The keyspace could not be checked: {error}", _START_THEM))
    return found


async def _settings(execute: Execute) -> dict[str, str] | None:
    query = "SELECT name, value FROM system_views.settings WHERE name IN ('commitlog_sync', 'internode_timeout')"
    try:
        return {row[0]: row[1] for row in await execute(query, ())}
    except CassErrorServerUnauthorized:
        return None


async def why_writes_may_not_last(config: ContentConfig, execute: Execute) -> str:
    """At one node. Nothing, if it has a write on disk before it acknowledges it."""
    return next(
        (f"{found.problem} {found.fix}" for found in _commit_logs("", [await _settings(execute)], config.user)), ""
    )


async def _look_at(address: str, execute: Execute) -> _Node | str:
    try:
        async with asyncio.timeout(_ANSWER_S):
            settings = await _settings(execute)
            asked_at = clock.now()
            [(now_ms,)] = await execute("SELECT toUnixTimestamp(now()) FROM system.local", ())
    except _FAILURES as error:
        return f"The node {address} does not answer: {str(error).rstrip('.') or 'it is silent'}."
    return _Node(address, settings, (now_ms / 1000 - clock.now(), now_ms / 1000 - asked_at))


def _clocks(where: str, nodes: list[_Node], *, others_are_down: bool) -> Iterator[Problem]:
    """Only the nodes' differences count. This machine's clock just helps to say which of them is wrong."""
    own_s = time.time() - clock.now()
    truest = min(nodes, key=lambda node: abs(node.ahead_s[0] - own_s))
    for node in nodes:
        ahead_s, behind_s = node.ahead_s[0] - truest.ahead_s[1], truest.ahead_s[0] - node.ahead_s[1]
        drops = any((each.settings or {}).get("internode_timeout") != "false" for each in (node, truest))
        if drops and max(ahead_s, behind_s) > _SKEW_S:
            skew = f"{ahead_s:.0f} s ahead of" if ahead_s > 0 else f"{behind_s:.0f} s behind"
            problem = (
                f"The clock of {node.address} is {skew} that of {truest.address}, so messages between them expire."
            )
            fix = "Set the clocks, or set `internode_timeout: false` on every node."
            yield Problem(where, problem, fix, "blocker" if others_are_down else "warning")


def _commit_logs(where: str, settings: list[dict[str, str] | None], user: str) -> Iterator[Problem]:
    if any(own and own["commitlog_sync"] == "periodic" for own in settings):
        problem = "Writes are refused, since a node would acknowledge them before they are on disk."
        yield Problem(where, problem, "Set `commitlog_sync` to `group` or `batch` on every node.")
    if None in settings:
        problem = "Writes are refused, since the user may not read whether the nodes have them on disk in time."
        yield Problem(where, problem, f"Run `GRANT SELECT ON system_views.settings TO {user}`.")


async def _schema(where: str, config: ContentConfig, execute: Execute, replicates: bool, beside: str) -> list[Problem]:
    keyspace, found = config.keyspace, []
    query = "SELECT keyspace_name, replication, durable_writes FROM system_schema.keyspaces WHERE keyspace_name IN ?"
    keyspaces = {name: rest for name, *rest in await execute(query, [[keyspace, "system_auth"]])}
    replication, durable = keyspaces.get(keyspace, ({}, False))
    if not (config.datacenter in replication and durable):
        sites = "both sites" if replicates else "this site"
        fix = f"Create it with NetworkTopologyStrategy, replicas in {sites}, and durable writes."
        found.append(Problem(where, "The keyspace has no durable replicas in this datacenter.", fix))
    elif not replicates and (others := sorted(replication.keys() - {"class", config.datacenter, beside})):
        problem = f"The keyspace has replicas in {others[0]} too, so each copy from the journal is sent there as well."
        fix = 'If that is the other site, set `replication.content = "store"`, or give each site its own keyspace.'
        fix += " If it has been replaced, run `place remove`, or take it out with ALTER KEYSPACE."
        found.append(Problem(where, problem, fix))
    query = (
        "SELECT table_name, gc_grace_seconds, default_time_to_live FROM system_schema.tables WHERE keyspace_name = ?"
    )
    for table, grace_s, life_s in await execute(query, [keyspace]):
        if table == "bodies_v1" and has_neighbours(replication) and grace_s < _HINTS_S:
            problem = "Hints expire early, so a replica that was away keeps deleted bodies and misses new ones."
            found.append(
                Problem(where, problem, f"Run `ALTER TABLE {keyspace}.{table} WITH gc_grace_seconds = {GRACE_S}`.")
            )
        if table in ("bodies_v1", "beacons_v1") and life_s:
            problem = f"What is written to {table} expires after {life_s:,} s, by its `default_time_to_live`."
            found.append(
                Problem(where, problem, f"Run `ALTER TABLE {keyspace}.{table} WITH default_time_to_live = 0`.")
            )
    peers = [datacenter for (datacenter,) in await execute("SELECT data_center FROM system.peers_v2", ())]
    return found + list(_accounts(where, keyspaces["system_auth"][0], config.datacenter, peers))


def _accounts(where: str, replication: Mapping[str, str], datacenter: str, peers: list[str]) -> Iterator[Problem]:
    """Every login reads `system_auth`, so a site that lacks a copy of it stops when the other site does."""
    here, elsewhere = 1 + peers.count(datacenter), len(peers) - peers.count(datacenter)
    if "NetworkTopologyStrategy" in replication["class"]:
        copies = int(replication.get(datacenter, 0))
    else:  # The copies go to whichever nodes come next on the ring.
        copies = int(replication["replication_factor"]) - elsewhere
    fix = "Give `system_auth` NetworkTopologyStrategy with up to 3 copies in each site, then run `nodetool repair`."
    if copies < 1:
        problem = f"`system_auth` may have no copy in {datacenter}, so nobody could log in without the other site."
        yield Problem(where, problem, fix, "blocker")
    elif copies < min(3, here):
        yield Problem(where, f"`system_auth` has too few copies in {datacenter} to outlast the loss of a node.", fix)
