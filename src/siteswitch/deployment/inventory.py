"""The inventory: a configuration that lists machines in place of nodes, and leaves out what can be made up."""

import ipaddress
import re
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Annotated, Any, Literal, get_args

from msgspec import Meta, Struct, field

from siteswitch.config import Role
from siteswitch.config.loading import read_toml, refuse, shaped

Table = dict[str, Any]
Program = Literal["keeper", "scribe", "auditor", "controller", "relay", "guard", "gateway", "balancer"]
Host = Annotated[
    str,
    Meta(
        pattern=r"^([A-Za-z0-9-]{1,63}(\.[A-Za-z0-9-]{1,63})*|[0-9A-Fa-f:]*:[0-9A-Fa-f]*:[0-9A-Fa-f]+|::)\Z",
        description="a host's name or IP address, with no port, `_` or final dot",
    ),
]
ROLES: tuple[Role, ...] = get_args(Role)
_PORTS: dict[Role, int] = {"keeper": 7100, "scribe": 7200, "auditor": 7300, "controller": 7400, "relay": 7700}
"""Each serves HTTP on the next port."""
GUARD_HEALTH_PORT, GATEWAY_HEALTH_PORT = 7501, 7600
_ALL_PORTS: dict[str, tuple[int, ...]] = {
    **{role: (port, port + 1) for role, port in _PORTS.items()},
    "guard": (7500, GUARD_HEALTH_PORT),
    "gateway": (6432, 6433, 9000, GATEWAY_HEALTH_PORT),
    "balancer": (8080,),
}
LOCAL_PACKAGE = re.compile(r"(?!.*://)(?P<file>.+\.(whl|tar\.gz))(?P<extras>\[[\w ,.-]+\])?")
_REMOTE_PACKAGE = re.compile(r"(?!.*\bfile:).+://.+|[A-Za-z0-9][\w.-]*(\[[\w ,.-]+\])? *([<>=!~;].*)?")
"""A URL, or a name in an index."""
_NAME = re.compile(r"[A-Za-z0-9][A-Za-z0-9_-]{0,62}")
"""These become the names of files, units and HAProxy's servers."""


def address(host: str, port: int) -> str:
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"


def is_loopback(host: str) -> bool:
    return host in ("localhost", "::1") or host.startswith("127.")


def _is_every_address(host: str) -> bool:
    return host in ("0.0.0.0", "::")


def _is_mistyped_address(host: str) -> bool:
    try:
        return not ipaddress.ip_address(host)
    except ValueError:
        return ":" in host or host.rpartition(".")[2].isdecimal()


class Machine(Struct, frozen=True, forbid_unknown_fields=True):
    host: Host
    runs: list[Program] = field(default_factory=list)
    web: list[Annotated[int, Meta(ge=1, le=65535)]] = field(default_factory=list)
    """The ports of the application's processes."""
    cell: Annotated[int, Meta(ge=0)] | None = None
    """The cell that those processes belong to. They are its next members, in the inventory's order."""
    local: Host = "127.0.0.1"
    """Where the application finds the guard or the gateway."""

    def names(self) -> list[str]:
        """Those by which it is called over TLS."""
        return [self.host] if is_loopback(self.local) or _is_every_address(self.local) else [self.host, self.local]

    def nodes(self, name: str) -> Iterator[tuple[Role, str, Table]]:
        """A node is named after its machine, so that no edit of another machine can change its identity."""
        for role in (role for role in ROLES if role in self.runs):
            at = {"address": address(self.host, _PORTS[role]), "http": address(self.host, _PORTS[role] + 1)}
            yield role, f"{name}-{role}", at


class _Place(Struct, frozen=True):
    machines: dict[str, Machine]


class _Own(Struct, frozen=True):
    """The keys that an inventory does not share with a configuration."""

    packages: Annotated[list[str], Meta(min_length=1, description="a list that begins with siteswitch's wheel")]
    places: dict[str, _Place]
    tokens: dict[str, Literal["viewer", "operator"]] = field(
        default_factory=lambda: {"oncall": "operator", "dashboard": "viewer"}
    )
    clients: list[str] = field(default_factory=list)
    stores_ca: Path | None = None


@dataclass(frozen=True)
class Inventory:
    path: Path
    machines: dict[str, dict[str, Machine]]
    """By place, and then by name."""
    packages: list[str]
    tokens: dict[str, Literal["viewer", "operator"]]
    clients: list[str]
    stores_ca: Path | None
    settings: Table
    """The rest of the file, with each place's nodes in place of its machines."""

    def each(self) -> Iterator[tuple[str, str, Machine]]:
        for place, machines in self.machines.items():
            for name, machine in machines.items():
                yield place, name, machine


def read(path: Path) -> Inventory:
    table: Table = read_toml(path, dict)
    own = shaped(path, _own_part(table), _Own)
    settings = {key: value for key, value in table.items() if key == "places" or key not in _Own.__struct_fields__}
    machines = {name: place.machines for name, place in own.places.items()}
    inventory = Inventory(path, machines, own.packages, own.tokens, own.clients, own.stores_ca, settings)
    checks = _bad_names, _bad_addresses, _bad_packages, _contradictions
    refuse(path, [*_made_up_keys(table), *(mistake for check in checks for mistake in check(inventory))])
    for place in settings["places"].values():
        del place["machines"]
        place["keepers"] = {}
    for place, name, machine in inventory.each():
        for role, node, at in machine.nodes(name):
            settings["places"][place].setdefault(f"{role}s", {})[node] = at
    return inventory


def _own_part(table: Table) -> Table:
    part = {key: value for key, value in table.items() if key in _Own.__struct_fields__}
    if isinstance(places := part.get("places"), dict):
        part["places"] = {
            name: {key: place[key] for key in place.keys() & {"machines"}} if isinstance(place, dict) else place
            for name, place in places.items()
        }
    return part


def _made_up_keys(table: Table) -> Iterator[str]:
    for key in sorted(table.keys() & {"tls", "token"}):
        yield f"`{key}` is written for each machine. Remove it."
    for name, place in table["places"].items():
        for role in (role for role in ROLES if f"{role}s" in place):
            yield f"`places.{name}.{role}s` is written from the machines. Put `{role}` in a machine's `runs` instead."


def _bad_names(inventory: Inventory) -> Iterator[str]:
    machines = [name for _, name, _ in inventory.each()]
    for name in [*inventory.machines, *machines, *inventory.tokens, *inventory.clients]:
        if not _NAME.fullmatch(name):
            yield f"The name {name!r} may have only letters, digits, `-` and `_`, and 63 at most."
    hosts = [machine.host for _, _, machine in inventory.each()]
    for what, names in {"name": machines, "host": hosts}.items():
        for name, uses in Counter(map(str.lower, names)).items():
            if uses > 1:
                yield f"{uses} machines have the {what} `{name}`. List each machine once, with all that it runs."
    if "operator" not in inventory.tokens.values():
        yield '`tokens` has no operator. Add one, such as oncall = "operator".'


def _bad_addresses(inventory: Inventory) -> Iterator[str]:
    for place, name, machine in inventory.each():
        key = f"places.{place}.machines.{name}"
        for part, host in {"host": machine.host, "local": machine.local}.items():
            if _is_mistyped_address(host):
                yield f"`{key}.{part}` is {host}, which is neither a name nor an IP address."
        if machine.host.lower() == "localhost" or _is_every_address(machine.host):
            yield f"`{key}.host` is {machine.host}. Give the name or address by which the other machines reach it."
        users = {port: program for program in machine.runs for port in _ALL_PORTS[program]}
        for port, uses in Counter(machine.web).items():
            if port in users:
                yield f"`{key}.web` has port {port}, which its {users[port]} uses. Give the application another."
            elif uses > 1:
                yield f"`{key}.web` has port {port} twice. Give each process its own."


def _bad_packages(inventory: Inventory) -> Iterator[str]:
    for package in inventory.packages:
        if not (LOCAL_PACKAGE.fullmatch(package) or _REMOTE_PACKAGE.fullmatch(package)):
            yield f"`packages` has {package!r}, which no machine would find. Name its wheel, from `pip wheel`."
    if not any("://" in one or "siteswitch" in one for one in inventory.packages):
        yield "`packages` lacks siteswitch's wheel. Make it in a clone, with `pip wheel --no-deps .`."


def _contradictions(inventory: Inventory) -> Iterator[str]:
    for place, machines in inventory.machines.items():
        is_site = "rows" in inventory.settings["places"][place]
        running = {program for machine in machines.values() for program in machine.runs}
        for role in ("keeper", "scribe", "auditor", "controller") if is_site else ("keeper",):
            if role not in running:
                yield f"No machine of `places.{place}` runs a {role}. Add it to the `runs` of one."
        if not is_site and (running - {"keeper"} or any(machine.web for machine in machines.values())):
            yield f"`places.{place}` has no `rows`, so it is a witness, whose machines run only a keeper."
    for place, name, machine in inventory.each():
        if "guard" in machine.runs and not inventory.clients:
            yield f'`places.{place}.machines.{name}` runs a guard that nobody could use. Add clients = ["NAME"].'
