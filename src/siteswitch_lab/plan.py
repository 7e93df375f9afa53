"""What a lab consists of: its nodes and their addresses. Once the lab is up, only whole places can be added."""

import os
import re
from collections import Counter
from typing import Annotated, Literal

import msgspec
from msgspec import Meta, Struct, field
from msgspec.structs import replace

from siteswitch.config.settings import CarryBytes, Replication
from siteswitch.protocol.shares import Share
from siteswitch_lab.errors import UsageError

SITES = ("east", "west")
PLACES = (*SITES, "witness")
CORES_VARIABLE = "SITESWITCH_LAB_CORES"
CARRY_VARIABLE = "SITESWITCH_LAB_CARRY_BYTES"
REPLICATION_VARIABLE = "SITESWITCH_LAB_REPLICATION"
POSTGRES_VARIABLE = "SITESWITCH_LAB_POSTGRES"
BARE = {"carry_bytes": 0}
"""The options of a lab in which a failover loses every write that trails."""

Way = Literal["stores", "mixed", "journal"]
WAYS: dict[Way, Replication] = {
    "stores": Replication(rows="store", content="store"),
    "mixed": Replication(rows="journal", content="store"),
    "journal": Replication(rows="journal", content="journal"),
}
"""With the last, each site has a Cassandra of its own, and PostgreSQL is not set up for logical replication."""

Size = Literal["small", "ha"]
Role = Literal[
    "keeper", "scribe", "auditor", "controller", "relay", "web",
    "rows", "content", "blobs", "cache", "etcd",
    "reader", "meter",
]  # fmt: skip
HARNESS_ROLES: tuple[Role, ...] = ("keeper", "scribe", "auditor", "controller", "relay")
STORE_ROLES: tuple[Role, ...] = ("rows", "content", "blobs", "cache")
SITE_ROLES: tuple[Role, ...] = ("keeper", "scribe", "auditor", "controller", "web", *STORE_ROLES)
"""What a whole site needs."""
TOOL_ROLES: tuple[Role, ...] = ("reader", "meter")
"""What `bench scale` needs on other machines: read load, and a measure of each node's processor time and memory."""
PRODUCT_ROLES: tuple[Role, ...] = (*HARNESS_ROLES, "web")
_CARRIERS: tuple[Role, ...] = ("rows", "content", "blobs", "auditor")
"""What sends or takes the stores' data between the sites."""

# Each role's first port for each service; more nodes of the role on one host count up from there. None is a well-known
# port, which a server of the machine's own might hold on every address.
_PORTS: dict[Role, dict[str, int]] = {
    "keeper": {"main": 13000, "http": 13100},
    "scribe": {"main": 13200, "http": 13300},
    "auditor": {"main": 13400, "http": 13500},
    "controller": {"main": 13600, "http": 13700},
    "web": {"main": 13800},
    "rows": {"main": 13900, "patroni": 14000},
    "content": {"main": 14100, "internode": 14200},
    "blobs": {"main": 14300, "peer": 14400, "admin": 14500},
    "cache": {"main": 14600},
    "etcd": {"main": 14700, "peer": 14800},
    "relay": {"main": 15200, "http": 15300},
    "reader": {"main": 15400},
    "meter": {"main": 15500},
}
_NODES_PER_ROLE_AND_HOST = 100
_NODES_PER_BLOCK = 253

Count = Annotated[int, Meta(ge=0)]
Shards = Annotated[int, Meta(ge=1, le=256)]
Minutes = Annotated[int, Meta(ge=1, le=10_000)]
_MiB = Annotated[int, Meta(ge=16, le=1 << 20)]


class Memory(Struct, frozen=True, forbid_unknown_fields=True):
    """For each process of a role: held pages, the cache's entries, PostgreSQL's buffers and Cassandra's heap."""

    web: _MiB | None = None
    cache: _MiB | None = None
    rows: _MiB | None = None
    content: _MiB | None = None


def _carry_bytes() -> int | None:
    text = os.environ.get(CARRY_VARIABLE)
    try:
        return int(msgspec.convert(text, CarryBytes, strict=False)) if text else None
    except msgspec.ValidationError as error:
        raise UsageError(f"{CARRY_VARIABLE} must be a number of bytes: {error}.") from error


def _way() -> Way:
    text = os.environ.get(REPLICATION_VARIABLE) or "stores"
    if way := next((way for way in WAYS if way == text), None):
        return way
    raise UsageError(f"{REPLICATION_VARIABLE} must be one of {', '.join(WAYS)}.")


class Options(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    size: Size = "small"
    witness: bool = True
    content: bool = True
    """Without a content store, the pages' bodies go in the blob store."""
    cache: bool = True
    shards: Shards = 1
    bucket_per_shard: bool = False
    """Each shard then has a blob cluster of its own."""
    cells: bool = False
    """Each shard then has web processes and cache nodes of its own, and its web processes hold its pages."""
    pages: Count = 0
    media: Count = 0
    pages_list_files: bool = False
    carry_bytes: CarryBytes | None = field(default_factory=_carry_bytes)
    """None leaves the product's default."""
    replication: Way = field(default_factory=_way)
    stores_only: bool = False
    postgres: Annotated[str, Meta(pattern=r"^1[678](,1[678])?$")] = field(
        default_factory=lambda: os.environ.get(POSTGRES_VARIABLE) or "18"
    )
    """PostgreSQL's major version, or the first site's and then the others'."""
    superuser: bool = True
    """Without one, the harness has a role of its own in PostgreSQL, with only the rights that it needs."""
    sql_connections: Count = 0
    """What each database allows for an application, beyond the hundred that it has to spare."""
    store_tls: bool = False
    """The stores then take clients over TLS alone."""
    web: Annotated[int, Meta(ge=1, le=32)] | None = None
    """Web processes in each site. By default, it follows the number of cores."""
    relays: Annotated[int, Meta(ge=0, le=16)] = 0
    lags: bool = False
    """On many machines, what a store gets from the other site then passes a link that can hold it."""
    memory_mib: Memory = Memory()
    small_disks: bool = False
    """No disk holds two databases. So Patroni rewinds a former primary, or else deletes it before it copies another."""
    load_minutes: Minutes = 60
    """On many machines, how long each waits for any stage of the others' loading."""

    def __post_init__(self) -> None:
        if "16" in self.postgres and self.size == "ha" and self.replication == "stores":
            raise UsageError("PostgreSQL 16 under Patroni cannot have a subscription. Add --replication mixed.")


class Node(Struct, frozen=True, kw_only=True):
    name: str
    place: str
    role: Role
    index: int
    """Its number among the nodes of its role and place."""
    host: str
    slot: int
    """Its number among the nodes of its role and host."""

    def port(self, service: str = "main") -> int:
        return _PORTS[self.role][service] + self.slot

    def at(self, service: str = "main") -> str:
        return f"{self.host}:{self.port(service)}"

    @property
    def address(self) -> str:
        return self.at()


class Plan(Struct, frozen=True, kw_only=True):
    format: Literal[1] = 1
    options: Options
    nodes: list[Node]
    block: tuple[int, int] | None = None
    """(A, B) on one machine: nodes are at 127.A.B.*, and each place reaches the others at one of the next three."""
    here: str | None = None
    """On many machines, the host that this folder belongs to."""
    added: dict[str, tuple[int, int]] = {}
    """The places that came later. Each reaches the others at the second of three in a block of its own."""

    @property
    def places(self) -> list[str]:
        return [place for place in (*PLACES, *self.added) if any(node.place == place for node in self.nodes)]

    @property
    def sites(self) -> list[str]:
        return [*SITES, *(place for place in self.added if self.select(place, "rows"))]

    @property
    def local(self) -> list[Node]:
        """The nodes that run on this machine."""
        here = [node for node in self.nodes if self.here in (None, node.host)]
        return [node for node in here if not (self.options.stores_only and node.role in PRODUCT_ROLES)]

    @property
    def linked(self) -> list[Node]:
        """On many machines, the nodes that have a link before them."""
        return [node for node in self.nodes if self.options.lags and node.role in _CARRIERS]

    @property
    def runs_a_link(self) -> bool:
        return bool(self.block) or any(node.host == self.here for node in self.linked)

    def select(self, place: str | None = None, role: str | None = None) -> list[Node]:
        return [node for node in self.nodes if place in (None, node.place) and role in (None, node.role)]

    @property
    def stores_can_replicate(self) -> bool:
        return self.options.replication != "journal"

    def ring_of(self, site: str) -> list[Node]:
        """The Cassandra cluster that this site's nodes belong to."""
        return [
            node
            for at in (SITES if self.stores_can_replicate and site in SITES else [site])
            for node in self.select(at, "content")
        ]

    def shard(self, site: str, shard: int) -> list[Node]:
        """The database nodes of one shard. Without Patroni, the first is the primary."""
        nodes = self.select(site, "rows")
        size = len(nodes) // self.options.shards
        return nodes[shard * size : (shard + 1) * size]

    def shard_of(self, node: Node) -> int:
        return node.index * self.options.shards // len(self.select(node.place, "rows"))

    def blob_clusters(self, site: str) -> list[list[Node]]:
        """One for the site, or one for each shard."""
        nodes = self.select(site, "blobs")
        size = len(nodes) // (self.options.shards if self.options.bucket_per_shard else 1)
        return [nodes[start : start + size] for start in range(0, len(nodes), size)]

    def share_of(self, web: Node) -> Share:
        """The keys that a web process is sent, in a lab with cells."""
        members = len(self.select(web.place, "web")) // self.options.shards
        return Share(*divmod(web.index, members), members)

    def has_its_machine(self, node: Node) -> bool:
        """A store that shares its machine with no other node may size itself to fill it."""
        neighbours = [other for other in self.nodes if other.host == node.host and other.role != "meter"]
        return self.block is None and neighbours == [node]

    def has_patroni(self, site: str) -> bool:
        return bool(self.select(site, "etcd"))

    def host_from(self, place: str | None, node: Node) -> str:
        """Where a process in `place` dials the node. Clients and operators are in no place."""
        return node.host if place in (None, node.place) else self.proxy_host(str(place), node)

    def proxy_host(self, place: str, node: Node) -> str:
        if self.block is None:
            return node.host
        block, offset = (self.added[place], 2) if place in self.added else (self.block, 1 + PLACES.index(place))
        return f"127.{block[0]}.{block[1] + offset}.{node.host.rpartition('.')[2]}"

    def targets(self, *names: str) -> list[Node]:
        """The nodes on this machine that have these names or are in these places."""
        for name in names:
            if not any(name in (node.name, node.place) for node in self.local):
                places = ", ".join(dict.fromkeys(node.place for node in self.local))
                raise UsageError(f"No node or place here is named {name!r}. Give {places} or a node from `lab info`.")
        return [node for node in self.local if node.name in names or node.place in names]


def peer_of(site: str) -> str:
    return SITES[1] if site == SITES[0] else SITES[0]


def cores() -> int:
    """What a lab and its loads are sized for. Whoever pins a lab to fewer cores states this, to keep the same load."""
    return int(os.environ.get(CORES_VARIABLE) or len(os.sched_getaffinity(0)))


def name_nodes(wanted: list[tuple[str, Role, str]]) -> list[Node]:
    """Give each (place, role, host) a name and ports."""
    counts: Counter[tuple[str, Role]] = Counter()
    nodes = []
    for place, role, host in wanted:
        index, slot = counts[place, role], counts[host, role]
        if slot >= _NODES_PER_ROLE_AND_HOST:
            raise UsageError(f"{host} can hold at most {_NODES_PER_ROLE_AND_HOST} nodes of the role {role}.")
        nodes.append(Node(name=f"{place}-{role}-{index}", place=place, role=role, index=index, host=host, slot=slot))
        counts.update([(place, role), (host, role)])
    return nodes


def on_one_machine(options: Options, block: tuple[int, int]) -> Plan:
    site: dict[Role, int] = {"keeper": 1, "scribe": 1, "auditor": 2, "controller": 1, "content": 1, "blobs": 1}
    if options.size == "ha":
        site = {"keeper": 3, "scribe": 2, "auditor": 3, "controller": 2, "content": 3, "blobs": 3, "etcd": 3}
    site["cache"] = 2 if options.size == "ha" else 1
    site["cache"] *= options.cache
    site["content"] *= options.content
    site["blobs"] *= options.shards if options.bucket_per_shard else 1
    site["rows"] = 2 * options.shards
    site["web"] = options.web or max(2, min(6, cores() // 4))
    if options.cells:
        site["cache"] *= options.shards
        site["web"] = options.web or 2 * options.shards
        if site["web"] % options.shards:
            raise UsageError(f"With cells, each of the {options.shards} shards needs as many web processes.")
    site["relay"] = options.relays
    roles = [(place, role) for place in SITES for role, count in site.items() for _ in range(count)]
    if options.witness:
        roles += [("witness", "keeper")] * site["keeper"]
    if len(roles) > _NODES_PER_BLOCK:
        raise UsageError(f"That is {len(roles)} nodes, and a lab on one machine has at most {_NODES_PER_BLOCK}.")
    wanted = [(place, role, f"127.{block[0]}.{block[1]}.{2 + n}") for n, (place, role) in enumerate(roles)]
    return Plan(options=options, nodes=name_nodes(wanted), block=block)


def with_place(plan: Plan, name: str, block: tuple[int, int], *, witness: bool) -> Plan:
    """It has as many nodes as the first site, or as many keepers. Its addresses come last, so no other node moves."""
    assert plan.block
    if name in (*plan.places, "clients") or not re.fullmatch("[a-z][a-z0-9-]{0,30}", name):
        raise UsageError("Give the new place a name of small letters, digits and dashes that the lab has not used.")
    if name == "witness" and not witness:
        raise UsageError("Only a witness can have that name.")
    roles = [node.role for node in plan.select(SITES[0], "keeper" if witness else None)]
    if (first := len(plan.nodes)) + len(roles) > _NODES_PER_BLOCK:
        raise UsageError(f"A lab on one machine has at most {_NODES_PER_BLOCK} nodes.")
    hosts = (f"127.{plan.block[0]}.{plan.block[1]}.{2 + first + number}" for number in range(len(roles)))
    nodes = name_nodes([(name, role, host) for role, host in zip(roles, hosts, strict=True)])
    options = replace(plan.options, witness=plan.options.witness or name == "witness")
    added = plan.added if name in PLACES else plan.added | {name: block}
    return replace(plan, options=options, nodes=[*plan.nodes, *nodes], added=added)
