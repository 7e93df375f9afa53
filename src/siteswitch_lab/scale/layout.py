"""Lays Lorewiki out in cells over machines that have 4 GiB a core and 24 GB of free disk."""

import itertools
import math
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from typing import Any, NamedTuple

import tomli_w

from siteswitch.runtime.batcher import batches
from siteswitch_lab.errors import UsageError
from siteswitch_lab.plan import SITES, Role

_PAGES_PER_CELL, _FILES_PER_CELL = 1_000_000, 10_000_000
_CELLS_PER_RELAY, _RELAYS_PER_MACHINE = 4, 5


class Machine(NamedTuple):
    cores: int
    roles: tuple[Role, ...]
    is_replica: bool = False


def _relays(cells: int) -> int:
    return max(2, math.ceil(cells / _CELLS_PER_RELAY))


def _central(cells: int) -> list[Machine]:
    if cells == 1:
        return [Machine(4, ("keeper", "etcd", "scribe", "controller", "relay"))]
    others: list[tuple[Role, ...]] = [("scribe",), ("controller",), ("scribe", "controller")]
    relays: list[Role] = ["relay"] * _relays(cells)
    if len(relays) > len(others):  # So many would leave a keeper's machine no room for a host that takes time from it.
        apart = [Machine(6, tuple(some)) for some in batches(relays, _RELAYS_PER_MACHINE)]
        return [Machine(6, ("keeper", "etcd", *roles)) for roles in others] + apart
    return [Machine(6, ("keeper", "etcd", *roles, *relays[2 - n :: 3])) for n, roles in enumerate(others)]


def _packed(cells: int) -> list[Machine]:
    """A cell's readers are beside its web processes, so that a held read crosses no network."""
    front = Machine(6, ("web", "web", "web", "reader", "reader", "reader", "cache", "blobs"))
    primary, replica = Machine(4, ("rows", "auditor", "blobs")), Machine(4, ("rows", "content", "blobs"), True)
    return _central(cells) + [front, primary, replica] * cells


def _thin(cells: int) -> list[Machine]:
    cell = Machine(4, ("web", "web", "web", "reader", "cache", "rows", "auditor", "content", "blobs"))
    return _central(cells) + [cell] * cells


def _spread(cells: int) -> list[Machine]:
    """Those that send nothing to the other site come last."""
    once: list[tuple[Role, ...]] = [("keeper",), ("keeper",), ("keeper",), ("scribe",), ("scribe", "etcd")]
    once += [("controller", "etcd"), ("controller", "etcd")]
    once += [("relay",)] * _relays(cells)
    each: dict[Role, int] = {"auditor": 1, "content": 1, "rows": 2, "blobs": 3, "cache": 1, "web": 3}
    of_cells = [Machine(1, (role,)) for role, count in each.items() for _ in range(count * cells)]
    return [Machine(2, roles) for roles in once] + of_cells


@dataclass(frozen=True)
class Shape:
    site: Callable[[int], list[Machine]]
    cells: int
    data_share: float
    memory_mib: Mapping[str, int]

    def machines(self, clients: int = 0) -> dict[str, list[Machine]]:
        """The first client runs the benchmark. If the sites have no readers, the other clients read."""
        site = self.site(self.cells)
        readers = 0 if any("reader" in machine.roles for machine in site) else max(1, clients - 1)
        return {
            "clients": [Machine(3 if self.cells == 1 else 8, ()), *[Machine(1, ("reader",))] * readers],
            "witness": [
                Machine(1 if self.cells == 1 else 2, ("keeper",)) for machine in site if "keeper" in machine.roles
            ],
            **dict.fromkeys(SITES, site),
        }

    def needs(self) -> list[dict[str, Any]]:
        return [
            {"place": place, "cores": cores, "count": len(list(alike))}
            for place, machines in self.machines().items()
            for cores, alike in itertools.groupby(sorted((machine.cores for machine in machines), reverse=True))
        ]


_FULL_CELL = {"web": 2400, "cache": 1000, "rows": 1024, "content": 1024}
_THIN_CELL = {"web": 256, "cache": 256, "content": 1024}
SPREAD = Shape(_spread, 4, 1, {})
RUNS = {
    "A": Shape(_packed, 1, 1, _FULL_CELL),
    "B": Shape(_thin, 40, 0.01, _THIN_CELL),
    "C": Shape(_packed, 40, 1, _FULL_CELL),
    "D": Shape(lambda cells: _spread(cells) + [Machine(1, ("reader",))] * cells, 40, 0.01, _THIN_CELL),
}
"""journal/full-size/README.md gives each one's question."""


def inventory(shape: Shape, machines: Mapping[str, Sequence[str]], **settings: Any) -> str:
    """A machine is given as NAME, or as NAME:CORES in any order. The first of a size get the central roles, and those
    beyond the need are left out. Replicas come last, so that no cell has two of the slowest."""
    hosts = []
    for place, wanted in shape.machines(len(machines["clients"])).items():
        if (count := len(machines[place])) < len(wanted):
            raise UsageError(f"With {shape.cells} cells, {place} needs {len(wanted)} machines, and has {count}.")
        free = [given.partition(":")[::2] for given in machines[place]]
        names = {}
        for number, machine in sorted(enumerate(wanted), key=lambda numbered: numbered[1].is_replica):
            if not (fit := next((one for one in free if one[1] in ("", str(machine.cores))), None)):
                raise UsageError(f"With {shape.cells} cells, {place} needs more machines of {machine.cores} cores.")
            free.remove(fit)
            names[number] = fit[0]
        hosts += [{"names": [names[n]], "place": place, "roles": [*one.roles, "meter"]} for n, one in enumerate(wanted)]
    data = shape.cells * shape.data_share
    sizes = {"shards": shape.cells, "pages": round(data * _PAGES_PER_CELL), "media": round(data * _FILES_PER_CELL)}
    switches = dict.fromkeys(("cells", "bucket_per_shard", "pages_list_files", "lags", "small_disks"), True)
    return tomli_w.dumps({"format": 1, **sizes, **switches, "memory_mib": shape.memory_mib, **settings, "hosts": hosts})
