"""The product's configuration files. They alone send traffic over the link: in each, other places are at proxies."""

from collections.abc import Callable
from pathlib import Path
from typing import Any
from urllib.parse import quote, urlencode

import msgspec
import tomli_w

from siteswitch.config import BodyStore
from siteswitch_lab.folder import Folder, write_private
from siteswitch_lab.plan import HARNESS_ROLES, PRODUCT_ROLES, SITES, WAYS, Node, Plan

USER = "siteswitch"
PLAIN_USER = "harness"
"""The harness's role in PostgreSQL, if it is not to be the superuser."""
DATABASE = KEYSPACE = BUCKET = "lorewiki"
REGION = "garage"


def page_store(plan: Plan) -> BodyStore:
    return "content" if plan.select(role="content") else "blobs"


def path_of(folder: Folder, name: str) -> Path:
    """The file of a harness or web node, or of a place as a whole."""
    return folder.conf / f"{name}.toml"


def write_all(folder: Folder) -> None:
    plan = folder.plan
    files = {folder.config: _config(folder, None) | {"token": f"file:{folder.secrets / 'operator'}"}}
    files |= {path_of(folder, place): _config(folder, place) for place in plan.places}
    for node in plan.local:
        if node.role in PRODUCT_ROLES:
            files[path_of(folder, node.name)] = _config(folder, node.place, node)
    for path, config in files.items():
        write_private(path, tomli_w.dumps(config))


def stores(folder: Folder, site: str, at: Callable[[Node], str], secret: Callable[[str], str]) -> dict[str, Any]:
    """How to connect to a site's stores, given how to write an address and a secret."""
    plan = folder.plan
    trusted = {"ca_file": str(folder.ca_file)} if plan.options.store_tls else {}

    def url(nodes: list[Node], wanted: str = "") -> str:
        query = urlencode(({"target_session_attrs": wanted} if wanted else {}) | rows_tls(folder), quote_via=quote)
        user = USER if plan.options.superuser else PLAIN_USER
        return f"postgresql://{user}@{','.join(map(at, nodes))}/{DATABASE}?{query}".removesuffix("?")

    def shard(nodes: list[Node]) -> dict[str, str]:
        if plan.has_patroni(site):
            return {"primary": url(nodes, "read-write"), "replica": url(nodes, "prefer-standby")}
        return {"primary": url(nodes[:1])} | ({"replica": url(nodes[1:])} if nodes[1:] else {})

    def bucket(nodes: list[Node]) -> dict[str, Any]:
        return {
            "endpoints": [f"{'https' if trusted else 'http'}://{at(node)}" for node in nodes],
            "bucket": BUCKET,
            "region": REGION,
            "access_key": secret("blobs-key"),
            "secret_key": secret("blobs-secret"),
            **trusted,
        }

    clusters = plan.blob_clusters(site)
    rows: list[dict[str, Any]] = [
        shard(plan.shard(site, n)) | {"password": secret("rows")} for n in range(plan.options.shards)
    ]
    for table, nodes in zip(rows[1:], clusters[1:], strict=False):
        table["blobs"] = bucket(nodes)
    every = {
        "rows": rows,
        "content": {
            "hosts": [at(node) for node in plan.select(site, "content")],
            "datacenter": site,
            "keyspace": KEYSPACE,
            "user": USER,
            "password": secret("content"),
            **trusted,
        },
        "blobs": bucket(clusters[0]),
        "cache": {
            "nodes": [at(node) for node in plan.select(site, "cache")],
            "password": secret("cache"),
            **({"by_shard": True} if plan.options.cells else {}),
            **trusted,
        },
    }
    return {role: table for role, table in every.items() if plan.select(site, role)}


def rows_tls(folder: Folder) -> dict[str, str]:
    """libpq's parameters for any client of the databases."""
    return {"sslmode": "verify-full", "sslrootcert": str(folder.ca_file)} if folder.plan.options.store_tls else {}


def few_of(addresses: list[str], turn: int) -> list[str]:
    """Any node of a body store answers any request, so each of many processes needs only a few."""
    return addresses if len(addresses) <= 3 else [addresses[(3 * turn + n) % len(addresses)] for n in range(3)]


def _config(folder: Folder, home: str | None, reader: Node | None = None) -> dict[str, Any]:
    plan, way = folder.plan, folder.plan.options.replication

    def at(node: Node, service: str = "main") -> str:
        if node.role == "cache" and reader and reader.role == "auditor":
            # Even at its own site, so that the lab can hold the evictions that follow replication.
            return f"{plan.proxy_host(reader.place, node)}:{node.port()}"
        return f"{plan.host_from(home, node)}:{node.port(service)}"

    def secret(name: str) -> str:
        return f"file:{folder.secrets / name}"

    places: dict[str, dict[str, Any]] = {place: {} for place in plan.places}
    for node in plan.nodes:
        if node.role in HARNESS_ROLES:
            addresses = {"address": at(node), "http": at(node, "http")}
            places[node.place].setdefault(f"{node.role}s", {})[node.name] = addresses
    for site in plan.sites:
        # There is no load balancer, so each web process redirects to its own counterpart, which spreads the load.
        web = plan.select(site, "web")
        places[site]["url"] = f"http://{web[reader.index % len(web) if reader else 0].address}"
        places[site] |= stores(folder, site, at, secret)
        if reader and reader.role == "web":
            places[site]["blobs"]["endpoints"] = few_of(places[site]["blobs"]["endpoints"], reader.index)
    return {
        "format": 1,
        "first_writer": SITES[0],
        # Shards already spread the auditors' work, and each slice of each reads the whole journal.
        **({"slices": 1} if plan.here and plan.options.shards > 1 else {}),
        **({} if plan.options.carry_bytes is None else {"carry_bytes": plan.options.carry_bytes}),
        **({} if way == "stores" else {"replication": msgspec.to_builtins(WAYS[way])}),
        "kinds": {"page": {"body": page_store(plan), "render": "lorewiki.render:render"}, "media": {"body": "blobs"}},
        "tls": {
            "ca_file": str(folder.ca_file),
            "cert_file": str(folder.cert_file),
            "key_file": str(folder.key_file),
        },
        "tokens": {role: {"role": role, "secret": secret(role)} for role in ("viewer", "operator")},
        "places": places,
    }
