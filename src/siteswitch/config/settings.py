"""Every table and key of the configuration file.

A node's name is its identity. Its address is only how the reader of this file reaches it, so machines in different
places may have files that differ in addresses and in nothing else.
"""

import copy
import re
from collections.abc import Sequence
from pathlib import Path
from typing import Annotated, Any, Literal
from urllib.parse import parse_qsl

from msgspec import Meta, Struct, field
from msgspec.structs import force_setattr

from siteswitch.config import libpq
from siteswitch.config.mistakes import ConfigError, suggest
from siteswitch.config.secrets import Secret
from siteswitch.protocol.operations import MAX_WAIT_S, Moment

Role = Literal["keeper", "scribe", "auditor", "controller", "relay"]
BodyStore = Literal["content", "blobs"]
Hooked = Literal["switch", "rehearse", "failover", "rejoin", "reconcile", "resolve", "audit", "abort"]
Address = Annotated[str, Meta(pattern=r"^[^\s/@,;]+:\d{1,5}$", description='"HOST:PORT"')]
RowsUrl = Annotated[
    str,
    Meta(
        pattern=r"^[\w+]+://(?![^/@]*:[^/@]*@)\S+$",
        description='a URL such as "postgresql://USER@HOST:5432/DATABASE", with the password in `password` instead',
    ),
]
Endpoint = Annotated[str, Meta(pattern=r"^\w+://\S+$", description='a URL such as "https://s3.example.org"')]
SiteUrl = Annotated[str, Meta(pattern=r"(?i)^((https?:)?//\S+)?\Z", description='a URL such as "https://example.org"')]
"""A client would take a bare host for a relative path, and be redirected to another key."""
CarryBytes = Annotated[int, Meta(ge=0, le=1 << 20)]


_SECRET_PARAMETERS = {"password", "sslpassword", "oauth_client_secret", "scram_client_key", "scram_server_key"}
_HOSTS = re.compile(r"((\[[^\]]*\]|[^:,]*)(:[0-9]*)?(,|\Z))*")


def _holds_secret(url: str) -> bool:
    """A password may have a `/`, a `?` or an `@` of its own, which makes its beginning pass for a port."""
    before, _, query = (rest := url.partition("://")[2]).partition("?")
    hosts = before.partition("/")[0].rpartition("@")[2]
    user = (before if _HOSTS.fullmatch(hosts) else rest).rpartition("@")[0]
    names = {name.strip().lower() for name, _ in parse_qsl(query, keep_blank_values=True)}
    return ":" in user or not names.isdisjoint(_SECRET_PARAMETERS)


def _naturally(name: str) -> tuple[list[str | int], str]:
    return [int(part) if index % 2 else part for index, part in enumerate(re.split("([0-9]+)", name))], name


class Section(Struct, frozen=True, forbid_unknown_fields=True, kw_only=True):
    pass


class Node(Section, frozen=True):
    address: Address
    """Where other harness processes call it."""
    http: Address | None = None
    """Where it serves /metrics and, on a controller, the API and the console."""


class Store(Section, frozen=True, kw_only=True):
    adapter: str | None = None
    """The name of another package's adapter, to use in place of the built-in one."""
    options: dict[str, Any] = field(default_factory=dict)
    """That adapter's own settings."""


class RowsConfig(Store, frozen=True):
    """One shard. Each value is a libpq URL without a password; `primary` may list every node that can lead."""

    primary: RowsUrl
    password: Secret
    replica: RowsUrl | None = None
    blobs: "BlobsConfig | None" = None
    """The shard's own blob store, in place of the site's."""

    def __post_init__(self) -> None:
        if any(map(_holds_secret, filter(None, (self.primary, self.replica)))):
            raise ValueError("a URL may hold no secret. Give the password as `password` instead")
        for url in () if self.adapter else filter(None, (self.primary, self.replica)):
            for option in libpq.unsupported(url):
                raise ValueError(
                    f"the harness's PostgreSQL driver cannot do what the URL's `{option}` asks. Remove or correct it. "
                    "To be sure of the server, use `sslmode=verify-full`, with a file as `sslrootcert`"
                )


class ContentConfig(Store, frozen=True):
    hosts: list[Address]
    datacenter: str
    keyspace: str
    user: str
    password: Secret
    ca_file: Path | None = None
    """Turns TLS on. It must have signed each host's certificate, for the host's IP address."""


class BlobsConfig(Store, frozen=True):
    endpoints: list[Endpoint]
    bucket: str
    region: str
    access_key: Secret
    secret_key: Secret
    ca_file: Path | None = None
    """Trusted for `https` endpoints, besides the system's authorities."""

    def __post_init__(self) -> None:
        if any(map(_holds_secret, self.endpoints)):
            raise ValueError("an endpoint may hold no secret. Give the keys as `access_key` and `secret_key` instead")


class CacheConfig(Store, frozen=True):
    nodes: list[Address]
    password: Secret
    ca_file: Path | None = None
    """Turns TLS on. It must have signed each node's certificate."""
    database: Annotated[int, Meta(ge=0)] = 0
    """The harness empties it at times, so nothing else may use it."""
    by_shard: bool = False
    """Each shard has as many of `nodes` to itself, in order. A web process that gets one shard's keys then asks one
    node and not all (journal/held-pages.md). It is off since it needs a node for each shard, and empties the cache."""


class Place(Section, frozen=True):
    """A site has everything here. The witness has only keepers."""

    keepers: dict[str, Node]
    url: SiteUrl = ""
    """The website's address at this site, for redirects."""
    scribes: dict[str, Node] = field(default_factory=dict)
    auditors: dict[str, Node] = field(default_factory=dict)
    controllers: dict[str, Node] = field(default_factory=dict)
    relays: dict[str, Node] = field(default_factory=dict)
    """With any, the site's guards take their read leases through these instead of from the keepers."""
    rows: list[RowsConfig] = field(default_factory=list)
    content: ContentConfig | None = None
    blobs: BlobsConfig | None = None
    cache: CacheConfig | None = None

    def __post_init__(self) -> None:
        """These share their work by their order, which must not depend on how each machine's file lists them."""
        for nodes in (self.scribes, self.auditors, self.controllers):
            for name in sorted(nodes, key=_naturally):
                nodes[name] = nodes.pop(name)

    def buckets(self) -> dict[str, BlobsConfig]:
        """Every blob store of the site, by its key in the file."""
        own = {f"rows[{index}].blobs": shard.blobs for index, shard in enumerate(self.rows) if shard.blobs}
        return ({"blobs": self.blobs} if self.blobs else {}) | own

    def nodes(self) -> dict[Role, dict[str, Node]]:
        return {
            "keeper": self.keepers,
            "scribe": self.scribes,
            "auditor": self.auditors,
            "controller": self.controllers,
            "relay": self.relays,
        }


class Kind(Section, frozen=True):
    body: BodyStore | None = None
    """The store that holds this kind's bodies."""
    render: str | None = None
    """`module:function` that makes a body again from its row's data, bytes to bytes."""
    render_at_standby: bool = False
    """The standby renders every body from its own rows, so that only the rows cross the link. It is off because a store
    that replicates would send the bodies all the same, and it costs the auditors a rendering for each write. Turn it on
    if each site has a store of its own, and the link is narrow. journal/transfer.md has the measurements."""
    public_acls: bool = False
    """The gateway serves a file whose ACL is `public-read` to anyone, and `adopt` keeps that ACL. It is off so that no
    file is published unasked. Turn it on if browsers fetch uploads by plain URLs. See journal/public-files.md."""
    public_prefixes: list[str] = field(default_factory=list)
    """As in a bucket's policy, anyone may read a file whose name begins with one of these, whatever its ACL."""

    def __post_init__(self) -> None:
        if self.render_at_standby and not self.render:
            raise ValueError("`render_at_standby` needs `render`")


class Tls(Section, frozen=True):
    ca_file: Path
    cert_file: Path | None = None
    """With `key_file`, a node's proof that it belongs. It names the host `siteswitch`. Operators need neither."""
    key_file: Path | None = None


class Token(Section, frozen=True):
    role: Literal["viewer", "operator"]
    secret: Secret


class Hook(Section, frozen=True):
    when: list[Moment]
    operations: list[Hooked] = field(default_factory=lambda: ["switch", "failover"])
    command: list[str] = field(default_factory=list)
    """A program and its arguments. It gets the event on standard input."""
    url: Secret | None = None
    """Where to POST the event."""
    health: dict[str, Secret] = field(default_factory=dict)
    """By site, the application's own health check. An operation is not `done` until the writer's has passed."""
    timeout_s: Annotated[float, Meta(gt=0, le=MAX_WAIT_S)] = 10
    order: int = 0
    """Of the hooks with one `when`, those with a lower number end before this one begins."""

    def __post_init__(self) -> None:
        if sum(map(bool, (self.command, self.url, self.health))) != 1:
            raise ValueError("give either `command` or `url`, or else `health`")
        if self.health and self.when != ["after"]:
            raise ValueError('with `health`, `when` must be ["after"]')


class Retention(Section, frozen=True):
    revisions: Annotated[int, Meta(ge=1, le=2**31 - 1)] = 3
    """Revisions kept for each key, the current one included."""
    journal_records: Annotated[int, Meta(ge=100_000, le=10**12)] = 1_000_000
    """Records kept after both sites have verified them, so that a restored store can catch up without a full copy."""
    guest_records: Annotated[int, Meta(ge=100_000, le=10**12)] = 50_000_000
    """The most records that are kept for a site that is being filled. They must outlast its copy of the rows."""
    carried_bytes: Annotated[int, Meta(ge=1 << 20, le=1 << 40)] = 4 << 30
    """The most that a keeper holds of puts' data, as while a site is away. New puts then go bare."""


class Replication(Section, frozen=True):
    """What brings each store's data to the other site. Files always go as with `journal`.

    With `store`, that is the store's own replication, and the auditors add what it has missed. With `journal`, they
    take each carried put from its parcel, and copy each bare one. So a put crosses the link once and not three times,
    PostgreSQL needs no subscription, and each site can have a Cassandra of its own. It is not the default because the
    standby then gets nothing while its auditors are down, and a deployment that has one Cassandra would have to split
    it. Turn it on for a narrow link, or stores that cannot replicate. See journal/journal-or-replication.md.
    """

    rows: Literal["store", "journal"] = "store"
    content: Literal["store", "journal"] = "store"

    def is_by_store(self, store: str) -> bool:
        return {"rows": self.rows, "content": self.content}.get(store) == "store"


class Bucket(Section, frozen=True):
    site: str
    """Where it is. It is reached with the endpoints and keys of that site's `blobs`."""
    bucket: str
    prefix: str = ""
    """A folder. It is not part of a key's name."""


class Adopt(Section, frozen=True):
    tables: list[str] = field(default_factory=list)
    """Names or patterns, such as `shop_*`. Outside the schema `public`, write `SCHEMA.NAME`."""
    buckets: dict[str, Bucket] = field(default_factory=dict)
    """By the kind that their objects become."""
    leave_out: list[str] = field(default_factory=list)
    """Names or patterns of the tables that each site keeps for itself. Any other that is not adopted is a problem."""

    @property
    def patterns(self) -> list[str]:
        """Both lists in one, as `protocol.layouts` reads them and the databases keep them."""
        return [*self.tables, *(f"!{pattern}" for pattern in self.leave_out)]


class Gateway(Section, frozen=True):
    access_key: Secret | None = None
    """With `secret_key`, what the gateway's S3 clients sign with."""
    secret_key: Secret | None = None
    caches: dict[str, Secret] = field(default_factory=dict)
    """By site, the URL of the application's Redis database, which that site's gateways empty after each move."""
    max_file_bytes: Annotated[int, Meta(ge=1, le=5 << 30)] = 1 << 30
    """An upload waits in the temporary directory, twice over if it is in parts, and holds back the watermarks while it
    is stored. So S3's own 5 GiB is not the default. See journal/public-files.md."""


class Config(Section, frozen=True, dict=True):
    format: Literal[1]
    first_writer: str
    places: dict[str, Place]
    kinds: dict[str, Kind]
    tls: Tls
    tokens: dict[str, Token] = field(default_factory=dict)
    """Who may use the controllers, by the name that history records."""
    token: Secret | None = None
    """What the commands present to the controllers."""
    clients: dict[str, Secret] = field(default_factory=dict)
    """The tokens of the applications that may use the guard over HTTP."""
    slices: Annotated[int, Meta(ge=1, le=1024)] = 2
    """How many parts each shard's keys are split into for the auditors. Fixed once the stores hold data."""
    acknowledge_early: bool = True
    """With a witness, a carried put with no rival waits for one round trip, not two. See `protocol/early.py`."""
    carry_bytes: CarryBytes = 256 << 10
    """The largest put whose data rides in the journal, so that no failover loses it. With 0, none does.

    A larger put is acknowledged once the standby has it, while that keeps up. Its row rides all the same, so with 0
    every put is bare, unless `at_risk_seconds` is set."""
    at_risk_seconds: Annotated[float, Meta(ge=0)] | None = None
    """A put that would go bare is refused while the standby trails by more than this, and from a failover until the
    rejoin. With 0, no acknowledged put is ever at one site only. It is unset because it gives up uploads for as long as
    a site is away: set it where a lost upload is worse than a refused one. See journal/uploads.md."""
    detection_seconds: Annotated[float, Meta(ge=0.5, le=2)] = 0.7
    """How long the scribe in office may be silent before a spare replaces it."""
    private_network: bool = False
    """The operator's word that nobody else can see the traffic to the stores, so that they need no TLS."""
    replication: Replication = Replication()
    retention: Retention = Retention()
    adopt: Adopt = field(default_factory=Adopt)
    gateway: Gateway = field(default_factory=Gateway)
    hooks: dict[str, Hook] = field(default_factory=dict)

    def __post_init__(self) -> None:
        if not 2 <= len(self.sites) <= 3 or len(self.places) - len(self.sites) > 2:
            raise ValueError(
                "`places` needs two sites (places with `rows`) and at most one witness, "
                "and may list one more of each for `place add`"
            )
        if self.first_writer not in self.sites:
            raise ValueError(f"`first_writer` must be one of {', '.join(self.sites)}")
        if len({len(self.places[site].rows) for site in self.sites}) != 1:
            raise ValueError("all sites need the same number of `rows` shards")
        for name, place in self.places.items():
            if place.rows and place.cache and place.cache.by_shard and len(place.cache.nodes) % len(place.rows):
                raise ValueError(f"with `by_shard`, {name}'s `cache.nodes` needs as many nodes for each shard")

    @property
    def source(self) -> Path | None:
        """The file that it was loaded from, if it was."""
        return self.__dict__.get("source")

    @property
    def sites(self) -> list[str]:
        return self.__dict__.get("sites") or sorted(name for name, place in self.places.items() if place.rows)

    @property
    def whole(self) -> "Config":
        """With every place that the file lists, even if this one is `narrowed`. `config.relisting` keeps it current."""
        whole: Config = self.__dict__.get("whole", self)
        return whole

    @property
    def edition(self) -> int:
        """How often places have come or gone since the file was loaded."""
        edition: int = self.whole.__dict__.get("edition", 0)
        return edition

    @property
    def least_level(self) -> int:
        """This process talks to no peer below this level. It follows `State.least_level`."""
        least: int = self.whole.__dict__.get("least_level", 0)
        return least

    def shut_out_below(self, level: int) -> None:
        self.whole.__dict__["least_level"] = max(level, self.least_level)

    def narrowed(self, sites: Sequence[str], witness: str, *, by_journal: bool) -> "Config":
        """As one site's processes see it: with two sites, in the order of their seats, and the witness."""
        whole = self.whole
        view = copy.copy(whole)
        force_setattr(view, "places", {name: at for name, at in whole.places.items() if name in (*sites, witness)})
        if by_journal:
            force_setattr(view, "replication", Replication("journal", "journal"))
        view.__dict__.update(source=whole.source, sites=list(sites), whole=whole)
        return view

    def site(self, name: str) -> Place:
        if name not in self.sites:
            raise ConfigError(f"There is no site {name!r}. The sites are {' and '.join(self.sites)}.")
        return self.places[name]

    @property
    def has_parcels(self) -> bool:
        return bool(self.carry_bytes) or self.at_risk_seconds is not None

    def peer_of(self, site: str) -> str:
        return next(name for name in self.sites if name != site)

    def parity_of(self, site: str) -> int:
        """The remainder of the numbers that the site's adopted sequences hand out."""
        return 1 - self.sites.index(site)

    def keepers(self) -> dict[str, tuple[str, ...]]:
        """The keepers' names, by place."""
        return {name: tuple(place.keepers) for name, place in self.places.items()}

    def find(self, name: str) -> tuple[str, Role, Node]:
        """The place, role and addresses of a node."""
        for place_name, place in self.places.items():
            for role, nodes in place.nodes().items():
                if name in nodes:
                    return place_name, role, nodes[name]
        raise ConfigError(f"No node is named {name!r}. {suggest(name, self.node_names())}")

    def node_names(self) -> list[str]:
        return [name for place in self.places.values() for nodes in place.nodes().values() for name in nodes]


def split_address(address: str) -> tuple[str, int]:
    host, _, port = address.rpartition(":")
    if not (host and port.isdecimal() and int(port) < 1 << 16):
        raise ConfigError(f"Write the address {address!r} as HOST:PORT.")
    return host.strip("[]"), int(port)
