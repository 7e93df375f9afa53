"""Everything that a client needs to know about a lab."""

from typing import Any

import msgspec

from siteswitch_lab import configs, processes
from siteswitch_lab.folder import Folder
from siteswitch_lab.link import conditions, control
from siteswitch_lab.plan import HARNESS_ROLES, Node


def describe(folder: Folder) -> dict[str, Any]:
    plan = folder.plan
    link = msgspec.to_builtins(conditions.read(folder), order="deterministic")
    return {
        "stores_only": plan.options.stores_only,
        "config": str(folder.config),
        "console": f"https://{plan.select(role='controller')[0].at('http')}",
        "ca_file": str(folder.ca_file),
        "tokens": {role: folder.secret(role) for role in ("viewer", "operator")},
        "sites": {site: _site(folder, site) for site in plan.sites},
        "nodes": [_node(folder, node) for node in plan.nodes],
        "link": link | {"pid": processes.pid_of(folder, control.NAME)} if plan.block else None,
    }


def _site(folder: Folder, site: str) -> dict[str, Any]:
    stores = configs.stores(folder, site, Node.at, folder.secret)
    return {
        "urls": [f"http://{node.address}" for node in folder.plan.select(site, "web")],
        "stores": stores | {"rows": stores["rows"][0] | {"shards": stores["rows"]}},
    }


def _node(folder: Folder, node: Node) -> dict[str, Any]:
    return {
        "name": node.name,
        "place": node.place,
        "role": node.role,
        "address": node.address,
        "http": node.at("http") if node.role in HARNESS_ROLES else None,
        "pid": processes.pid_of(folder, node.name),
        "data_dir": str(folder.data / node.name),
        "log": str(folder.log(node.name)),
    }
