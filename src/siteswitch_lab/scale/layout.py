"""Lays Lorewiki out in cells over small machines, as docs/scale.md advises."""

import math
from collections.abc import Mapping, Sequence

import tomli_w

from siteswitch_lab.errors import UsageError
from siteswitch_lab.plan import SITES, Role

_PAGES_PER_CELL, _FILES_PER_CELL = 1_000_000, 10_000_000
_CELLS_PER_RELAY = 4


def _site(cells: int) -> list[list[Role]]:
    """Each machine's roles. Those that send nothing to the other site come last."""
    once: list[list[Role]] = [["keeper"], ["keeper"], ["keeper"], ["scribe"], ["scribe", "etcd"]]
    once += [["controller", "etcd"], ["controller", "etcd"]]
    relays: list[list[Role]] = [["relay"]] * max(2, math.ceil(cells / _CELLS_PER_RELAY))
    each: list[list[list[Role]]] = [
        [["auditor"]],
        [["content"]],
        [["rows"]] * 2,
        [["blobs"]] * 3,
        [["cache"]],
        [["web"]] * 3,
    ]
    return once + relays + [roles for machines in each for roles in machines * cells]


def inventory(cells: int, machines: Mapping[str, Sequence[str]]) -> str:
    """Machines beyond those needed are left out. The first of the clients runs the benchmark, and the rest read."""
    readers: list[list[Role]] = [["reader"]] * max(1, len(machines["clients"]) - 1)
    wanted: dict[str, list[list[Role]]] = {"clients": [[], *readers], "witness": [["keeper"]] * 3}
    hosts = []
    for place, roles in (wanted | dict.fromkeys(SITES, _site(cells))).items():
        if len(names := machines[place]) < len(roles):
            raise UsageError(f"With {cells} cells, {place} needs {len(roles)} machines, and has {len(names)}.")
        hosts += [{"names": [n], "place": place, "roles": [*r, "meter"]} for n, r in zip(names, roles, strict=False)]
    sizes = {"shards": cells, "pages": cells * _PAGES_PER_CELL, "media": cells * _FILES_PER_CELL}
    switches = dict.fromkeys(("cells", "bucket_per_shard", "pages_list_files", "lags"), True)
    return tomli_w.dumps({"format": 1, **sizes, **switches, "hosts": hosts})
