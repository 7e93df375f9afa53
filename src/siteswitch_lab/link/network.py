"""All the link's listeners, pipes and gates."""

import asyncio
import itertools
import socket
import time
from collections.abc import Callable
from functools import partial
from typing import Any

import msgspec
from msgspec.structs import replace

from siteswitch.network.frames import channel_name
from siteswitch_lab import http
from siteswitch_lab.folder import Folder
from siteswitch_lab.link import conditions, detour
from siteswitch_lab.link.conditions import STORES, Conditions
from siteswitch_lab.link.gate import Gate
from siteswitch_lab.link.pipe import Pipe
from siteswitch_lab.link.relay import Caller, Path, limit_buffer
from siteswitch_lab.plan import HARNESS_ROLES, Node, peer_of
from siteswitch_lab.scale.service import listen
from siteswitch_lab.servers.cassandra import broadcast_host, signature_of

_RECORD_HEADER_BYTES = 5
_LOGIN_ROUND_TRIPS = 8
_AFTER_LOGIN_SECONDS = 1
"""For the work that waited behind a login."""
_REAL_ROUND_TRIP_MS = 80
"""Between many machines. It only sets how long a gate stays open."""

Route = Callable[[bytes], Path | None]


class Network:
    def __init__(self, folder: Folder) -> None:
        self._folder, self._planned_at, self._plan = folder, 0, folder.plan
        self._pipes: dict[tuple[str, str], Pipe] = {}
        self._gates: dict[str, Gate] = {}
        self._lay_pipes()
        self._addresses: set[tuple[str, int]] = set()
        self._servers: list[asyncio.Server] = []  # uvloop closes a server that nothing refers to.
        self._callers: set[Caller] = set()
        self._conditions = conditions.read(folder) if self._plan.block else Conditions()
        self._writers: set[str] = set()
        roles = {node.role for node in self._plan.local}
        self._carried = STORES if self._plan.block or "auditor" in roles else roles

    def _lay_pipes(self) -> None:
        for pair in itertools.product(self._plan.places, self._plan.places):
            self._pipes.setdefault(pair, Pipe())
        for name in ("control", "rows", "content", "blobs", *(f"cache at {site}" for site in self._plan.sites)):
            self._gates.setdefault(name, Gate(self._wake, partial(self._is_busy, name)))

    async def _take_in_new_places(self) -> None:
        if (stamp := self._folder.plan_file.stat().st_mtime_ns) != self._planned_at:
            self._planned_at, self._plan = stamp, Folder(self._folder.path).plan
            self._lay_pipes()
            await self._stand_between_places()

    async def serve(self) -> None:
        self._apply()
        await (self._stand_between_places() if self._plan.block else self._stand_before_this_machine())
        self._servers.append(await asyncio.start_unix_server(self._answer, conditions.SOCKET_NAME))
        while True:
            await asyncio.sleep(0.2)
            self._callers = {caller for caller in self._callers if not caller.finished}
            if (writers := await self._find_writers()) != self._writers:
                self._writers = writers
                self._apply()

    async def _stand_between_places(self) -> None:
        plan = self._plan
        for node, place in itertools.product(plan.nodes, plan.places):
            if node.role == "cache" or (place != node.place and node.role in (*HARNESS_ROLES, *STORES)):
                for service in ("main", "http") if node.role in HARNESS_ROLES else ("main",):
                    address = plan.proxy_host(place, node), node.port(service)
                    await self._listen(address, node, service, self._route(place, node, service))
        for node in plan.select(role="content"):
            address = broadcast_host(plan, node), node.port("internode")
            await self._listen(address, node, "internode", partial(self._cassandra_route, node))

    async def _stand_before_this_machine(self) -> None:
        nodes, ports = [node for node in self._plan.linked if node.host == self._plan.here], []
        host, far = nodes[0].host, peer_of(nodes[0].place)
        for node in nodes:
            for service in ("main", "internode") if node.role == "content" else ("main",):
                ports.append(port := node.port(service))
                await self._listen((host, detour.port_for(port)), node, service, self._route(far, node, service))
        self._servers.append(await listen(self._folder, host, detour.ORDERS_PORT, self._obey))
        detour.install({node.host for node in self._plan.select(far)}, host, ports)

    def _route(self, place: str, node: Node, service: str) -> Route:
        if (node.role, service) == ("auditor", "main"):
            return partial(self._auditor_route, place, node)
        return partial(self._fixed_route, self._path(place, place, node))

    async def _listen(self, address: tuple[str, int], node: Node, service: str, route: Route) -> None:
        if address in self._addresses:
            return
        self._addresses.add(address)

        def accept() -> Caller:
            caller = Caller(node.name, (node.host, node.port(service)), route)
            self._callers.add(caller)
            return caller

        listener = socket.create_server(address)
        limit_buffer(listener)
        self._servers.append(await asyncio.get_running_loop().create_server(accept, sock=listener, backlog=4096))

    def _path(self, caller: str, place: str, node: Node, channel: str = "control") -> Path:
        carries = node.role if node.role in STORES else channel
        if node.role == "cache":
            gate = f"cache at {node.place}" if place == node.place else "control"
        else:
            gate = carries if place != node.place else "control"
        return Path(caller, self._pipes[place, node.place], self._pipes[node.place, place], self._gates[gate], carries)

    @staticmethod
    def _fixed_route(path: Path, _greeting: bytes) -> Path:
        return path

    def _auditor_route(self, place: str, node: Node, greeting: bytes) -> Path | None:
        """Auditors send the stores' data too. The first TLS record of such a connection names its store."""
        if len(greeting) < _RECORD_HEADER_BYTES + int.from_bytes(greeting[3:_RECORD_HEADER_BYTES]):
            return None
        named = (store for store in STORES if channel_name(store).encode() in greeting)
        return self._path(place, place, node, next(named, "control"))

    def _cassandra_route(self, node: Node, greeting: bytes) -> Path | None:
        """A node has one address for all its peers, so only the greeting tells a neighbour from the other site."""
        for peer in self._plan.select(role="content"):
            if signature_of(peer) in greeting:
                return self._path(peer.name, peer.place, node)
        return None

    async def _answer(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self._forget(msgspec.json.decode(await reader.readline(), type=set[str]))
        if self._plan.block:
            await self._take_in_new_places()
        if self._plan.block and (wanted := conditions.read(self._folder)) != self._conditions:
            self._conditions = wanted
            self._writers = await self._find_writers()
        self._apply()
        traffic = {f"{a}>{b}": pipe.carried for (a, b), pipe in self._pipes.items() if a != b}
        writer.write(msgspec.json.encode(traffic))
        writer.close()

    def _obey(self, order: dict[str, Any]) -> None:
        """From the machine on which a command was given."""
        self._forget(set(order["dead"]))
        self._conditions = replace(msgspec.convert(order["conditions"], Conditions), rtt_ms=_REAL_ROUND_TRIP_MS)
        self._apply()

    def _forget(self, dead: set[str]) -> None:
        for caller in self._callers:
            if caller.path and caller.path.caller in dead:
                caller.die()
            if caller.callee and caller.target in dead:
                caller.callee.die()

    def _apply(self) -> None:
        wanted = self._conditions
        for store in STORES:
            lag, stalled = wanted.lags.get(store, 0), store in wanted.stalls
            if store not in self._carried:
                continue
            if store != "cache":
                self._gates[store].set(lag, stalled, wanted.rtt_ms / 1000)
                continue
            for site in self._plan.sites:
                standby = site not in self._writers
                self._gates[f"cache at {site}"].set(lag if standby else 0, stalled and standby, 0)
        for (a, b), pipe in self._pipes.items():
            if a != b and self._plan.block:
                pipe.set(wanted.rtt_ms / 2000, wanted.jitter_ms / 2000, wanted.mbit * 125_000, (a, b) in wanted.cuts)
        self._wake()

    def _wake(self) -> None:
        for caller in list(self._callers):
            caller.wake()
            if caller.callee:
                caller.callee.wake()

    def _is_busy(self, gate: str) -> bool:
        """Whether closing the gate now would hold something a second time, or break off a login."""
        new_since = time.monotonic() - _AFTER_LOGIN_SECONDS - _LOGIN_ROUND_TRIPS * self._conditions.rtt_ms / 1000
        return any(
            caller.held or caller.callee is None or caller.callee.held or caller.connected_at > new_since
            for caller in self._callers
            if caller.path and caller.path.gate is self._gates[gate] and not caller.finished
        )

    async def _find_writers(self) -> set[str]:
        """Asked as a load balancer would ask, and only while it matters: the cache is held at the standby alone."""
        if "cache" not in self._conditions.stalls and not self._conditions.lags.get("cache"):
            return set()
        nodes = self._plan.select(role="web")
        questions = (asyncio.to_thread(http.get, f"http://{node.address}/writable", seconds=0.5) for node in nodes)
        answers = await asyncio.gather(*questions, return_exceptions=True)
        return {node.place for node, answer in zip(nodes, answers, strict=True) if isinstance(answer, bytes)}
