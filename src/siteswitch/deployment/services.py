"""The files of deploy/, filled in for systemd, HAProxy and Prometheus. files/ links to them."""

import json
import re
from collections import Counter
from collections.abc import Iterator
from itertools import groupby
from pathlib import Path

from siteswitch.config import Config, ConfigError
from siteswitch.deployment.inventory import (
    GATEWAY_HEALTH_PORT,
    GUARD_HEALTH_PORT,
    Inventory,
    Machine,
    address,
    is_loopback,
)

FILES = Path(__file__).with_name("files")
_HEALTH_PORTS = {"guard": GUARD_HEALTH_PORT, "gateway": GATEWAY_HEALTH_PORT}
_SERVER = re.compile(r"    server (east|west)-\S+ \S+(.*\n)")


def _shipped(name: str) -> str:
    return (FILES / name).read_text(encoding="utf-8")


def units(inventory: Inventory, name: str, place: str, machine: Machine) -> list[str]:
    """Those to enable. The timers run on the first machine that has a controller."""
    found = ["siteswitch.target", *(f"siteswitch@{node}.service" for _, node, _ in machine.nodes(name))]
    found += [f"siteswitch-{front}@{place}.service" for front in ("guard", "gateway") if front in machine.runs]
    if name == next(other for _, other, its in inventory.each() if "controller" in its.runs):
        found += ["siteswitch-audit.timer", "siteswitch-rehearse.timer"]
    return found


def unit_files(config: Config, machine: Machine) -> dict[str, str]:
    texts = {path.name: path.read_text(encoding="utf-8") for path in (FILES / "systemd").iterdir()}
    gateway = texts["siteswitch-gateway@.service"]
    if not config.gateway.secret_key:
        gateway = re.sub(r" --s3 \S+", "", gateway)
    elif not config.adopt.tables:
        gateway = re.sub(r" --(sql|migrations) \S+", "", gateway)
    texts["siteswitch-gateway@.service"] = gateway
    if not is_loopback(machine.local):
        texts["siteswitch-guard@.service"] = texts["siteswitch-guard@.service"].replace(" --plain", "")
    hosts = {"127.0.0.1": machine.local, "0.0.0.0": machine.host}
    return {
        name: re.sub(r"(127\.0\.0\.1|0\.0\.0\.0):(\d+)", lambda found: address(hosts[found[1]], int(found[2])), text)
        for name, text in texts.items()
    }


def balancer(inventory: Inventory, site: str) -> str:
    """A shipped file is east's copy. Its lines about west stand for each other site."""
    serving = [machine for _, _, machine in inventory.each() if machine.web]
    servers = {place: dict(_servers(place, machines)) for place, machines in inventory.machines.items()}
    others = [place for place in servers if place != site and servers[place]]
    if not (servers[site] and others):
        raise ConfigError(f"{inventory.path}: a balancer needs machines with `web` ports at both sites.")
    name = _balancers_file(inventory, serving)
    text = f"# {site}'s copy of {name}, written from the inventory.\n\n" + _shipped(name).partition("\n\n")[2]
    if name == "haproxy-cells.cfg":
        for variable, count in zip(("cells", "members"), _cells(inventory), strict=True):
            text = re.sub(rf"(proc\.{variable} int\()\d+", rf"\g<1>{count}", text)
    sites, lines = {"east": [site], "west": others}, []
    for run, same in groupby(
        text.splitlines(keepends=True), lambda line: (found := _SERVER.match(line)) and found.groups()
    ):
        if run:
            lines += [f"    server {one} {at}{run[1]}" for place in sites[run[0]] for one, at in servers[place].items()]
            continue
        for line in same:
            rule = re.fullmatch(r"(    use-server )(east|west)(-.*\n)", line)
            lines += [rule[1] + place + rule[3] for place in sites[rule[2]]] if rule else [line]
    return "".join(lines).replace("Siteswitch-Impatient east\n", f"Siteswitch-Impatient {site}\n")


def _balancers_file(inventory: Inventory, serving: list[Machine]) -> str:
    names = {
        "haproxy-gateway.cfg" if "gateway" in one.runs else "haproxy.cfg" if one.cell is None else "haproxy-cells.cfg"
        for one in serving
    }
    if len(names) > 1:
        raise ConfigError(
            f"{inventory.path}: one balancer cannot serve these machines. Of those with `web` ports, either all run a "
            "gateway or none does, and either all have a `cell` or none has."
        )
    if "haproxy-gateway.cfg" not in names and any("gateway" in one.runs for _, _, one in inventory.each()):
        raise ConfigError(
            f"{inventory.path}: the balancer asks each application's own gateway which site writes. Put `gateway` in "
            "the `runs` of each machine that has `web` ports."
        )
    return names.pop()


def _servers(place: str, machines: dict[str, Machine]) -> Iterator[tuple[str, str]]:
    members: Counter[int] = Counter()
    for name, machine in machines.items():
        for port in machine.web:
            if machine.cell is None:
                yield f"{place}-{name}-{port}", address(machine.host, port)
            else:
                yield f"{place}-{machine.cell}-{members[machine.cell]}", address(machine.host, port)
                members[machine.cell] += 1


def _cells(inventory: Inventory) -> tuple[int, int]:
    """How many there are, and the members of each."""
    members = Counter((place, machine.cell) for place, _, machine in inventory.each() for _ in machine.web)
    shards = {place: len(inventory.settings["places"][place]["rows"]) for place, _ in members}
    if len(set(members.values())) > 1 or members.keys() != {(at, cell) for at in shards for cell in range(shards[at])}:
        raise ConfigError(
            f"{inventory.path}: each site needs a `cell` for each shard, from 0, and each cell as many `web` ports."
        )
    return max(shards.values()), max(members.values())


def prometheus(inventory: Inventory) -> dict[str, str]:
    nodes: dict[str, list[str]] = {place: [] for place in inventory.machines}
    guards: dict[str, list[str]] = {place: [] for place in inventory.machines}
    for place, name, machine in inventory.each():
        nodes[place] += [at["http"] for _, _, at in machine.nodes(name)]
        ports = [port for front, port in _HEALTH_PORTS.items() if front in machine.runs] or machine.web
        guards[place] += [address(machine.host, port) for port in ports]
    jobs = iter((nodes, guards))

    def targets(_: re.Match[str]) -> str:
        groups = [{"labels": {"place": place}, "targets": found} for place, found in next(jobs).items()]
        return "".join(f"      - {json.dumps(group)}\n" for group in groups)

    text = re.sub(r"(      - labels: .*\n        targets: .*\n)+", targets, _shipped("prometheus.yml"))
    return {"prometheus.yml": text, "alerts.yml": _shipped("alerts.yml")}
