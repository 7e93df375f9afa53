"""A lab over many machines, read from a file that is the same on all of them."""

import ipaddress
import socket
from pathlib import Path
from typing import Annotated, Literal

from msgspec import Meta, Struct
from msgspec.structs import asdict

from siteswitch.config import ConfigError
from siteswitch.config.loading import read_toml
from siteswitch_lab.errors import UsageError
from siteswitch_lab.plan import (
    SITE_ROLES,
    SITES,
    TOOL_ROLES,
    Count,
    Memory,
    Minutes,
    Options,
    Plan,
    Role,
    Shards,
    name_nodes,
)


class _Hosts(Struct, forbid_unknown_fields=True):
    names: list[Annotated[str, Meta(pattern=r"^\S+\Z", description="a host's name or address, with no spaces")]]
    place: Literal["east", "west", "witness", "clients"]
    roles: Annotated[list[Role], Meta(min_length=1)]
    """What each of these hosts runs. A role that is listed twice runs twice."""


class _Inventory(Struct, forbid_unknown_fields=True):
    format: Literal[1]
    hosts: list[_Hosts]
    shards: Shards = 1
    bucket_per_shard: bool = False
    cells: bool = False
    pages: Count = 0
    media: Count = 0
    pages_list_files: bool = False
    store_tls: bool = False
    lags: bool = False
    memory_mib: Memory = Memory()
    small_disks: bool = False
    load_minutes: Minutes = 60


def read(path: Path, here: str) -> Plan:
    try:
        inventory = read_toml(path, _Inventory)
        addresses = {name: _resolve(name) for hosts in inventory.hosts for name in hosts.names}
        if here not in addresses:
            raise ValueError(f"no host is named {here!r}")
        nodes = name_nodes(
            [(h.place, r, addresses[name]) for h in inventory.hosts for name in h.names for r in h.roles]
        )
        witness = any(node.place == "witness" for node in nodes)
        settings = {name: value for name, value in asdict(inventory).items() if name not in ("format", "hosts")}
        options = Options(witness=witness, **settings)
        plan = Plan(options=options, nodes=nodes, here=addresses[here])
        _check(plan)
    except ConfigError as error:
        raise UsageError(str(error)) from error
    except ValueError as error:
        raise UsageError(f"{path}: {error}") from error
    return plan


def names(path: Path) -> dict[str, str]:
    """What the inventory calls the host at each address, in its order."""
    try:
        return {_resolve(name): name for hosts in read_toml(path, _Inventory).hosts for name in hosts.names}
    except (ConfigError, ValueError) as error:
        raise UsageError(str(error)) from error


def _resolve(name: str) -> str:
    try:
        return socket.gethostbyname(name)
    except OSError as error:
        raise ValueError(f"the host {name!r} has no IPv4 address ({error})") from error


def _check(plan: Plan) -> None:
    for site in SITES:
        if missing := [role for role in SITE_ROLES if not plan.select(site, role)]:
            raise ValueError(f"{site} has no host for {', '.join(missing)}")
        for role in ["rows", *["blobs"] * plan.options.bucket_per_shard, *["web", "cache"] * plan.options.cells]:
            if len(plan.select(site, role)) % (shards := plan.options.shards):
                raise ValueError(f"{site} needs the same number of `{role}` nodes for each of {shards} shards")
    if any(node.role not in ("keeper", "meter") for node in plan.select("witness")):
        raise ValueError("the witness can run only keepers")
    if any(node.role not in TOOL_ROLES for node in plan.select("clients")):
        raise ValueError("the clients can run only readers and meters")
    if not plan.options.store_tls and any(ipaddress.ip_address(node.host).is_global for node in plan.nodes):
        raise ValueError("a host has a public address, so the stores need `store_tls = true`")
    if len({(node.host, node.place) for node in plan.nodes}) > len({node.host for node in plan.nodes}):
        raise ValueError("a host can be in only one place")
