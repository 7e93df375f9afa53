"""Tells how much processor time and memory the nodes on its machine have used, and what they have logged."""

import ipaddress
import json
import os
import re
import shutil
import statistics
import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import suppress
from typing import Any

import psutil

from siteswitch_lab import processes
from siteswitch_lab.folder import Folder
from siteswitch_lab.link import control
from siteswitch_lab.plan import PRODUCT_ROLES, Node
from siteswitch_lab.scale.counters import Counters
from siteswitch_lab.scale.service import ask_all, serve
from siteswitch_lab.servers import server_for

Reading = dict[str, tuple[float, float, float, int]]
"""By node: when, its processor seconds, those of its whole machine, and the memory that it shares with nothing."""


_WARNING = re.compile(r'^.*\b(?:WARN|WARNING|ERROR|FATAL|PANIC|Traceback|level":"(?:warning|error))\b.*$', re.MULTILINE)
_FINISHED = re.compile(
    r'^\{"time":([\d.]+),.*"message":"cell (\d+): (\w+) finished(?: \(scrub \w+ (\w+) \d+( \w+)?)?', re.MULTILINE
)
_TOLD = re.compile(r'^\{"time":([\d.]+),.*"level":"info".*"message":"(.{0,400})', re.MULTILINE)
"""What the product says of its own work, such as how long each part of a cell's took."""
_LINES_TOLD = 200
_NUMBERS = re.compile(r"\d+")
_LOG_BYTES = 1 << 20
_KINDS_OF_WARNING = 8


class _Meter:
    def __init__(self, folder: Folder, node: Node) -> None:
        self._folder, self._name = folder, node.name
        self._read_to = defaultdict(int, {log.stem: log.stat().st_size for log in folder.logs.iterdir()})
        self._servers = [server_for(folder, node) for node in folder.plan.local if node.role != "meter"]
        pythons = [server for server in self._servers if server.node.role in PRODUCT_ROLES]
        # A loopback address shares its machine, whose other programs then say nothing of the lab's sending.
        began = 0 if ipaddress.ip_address(node.host).is_loopback else folder.plan_file.stat().st_mtime
        self._counters = Counters(began, lambda: [pid for server in pythons for pid in server.roots()])

    def __call__(self, order: dict[str, Any]) -> Any:
        if "loading" in order:
            return self._loading()
        return {"usage": self._usage(), "news": self._news() if order["news"] else None}

    def _news(self) -> dict[str, Any]:
        """Since the last call."""
        logs, timings = dict(self._logs()), self._folder.timings
        found = (line for text in logs.values() for line in _FINISHED.findall(text))
        return {
            "machine": self._name,
            "loaded_at": timings.stat().st_mtime if timings.exists() else None,
            "samples": self._counters.take(),
            "finished": [(walk + store or what, int(cell), float(at)) for at, cell, what, walk, store in found],
            "told": [(name, *line) for name, text in logs.items() for line in _TOLD.findall(text)[:_LINES_TOLD]],
            "warnings": [warning for name, text in logs.items() for warning in _warnings(name, text)],
        }

    def _loading(self) -> dict[str, float]:
        folder = self._folder
        lines = folder.timings.read_text().splitlines() if folder.timings.exists() else []
        disks = {"disk": folder.path} | ({"wal disk": folder.wal} if folder.wal.exists() else {})
        free = {f"free GB of {name}": round(shutil.disk_usage(path).free / 1e9, 1) for name, path in disks.items()}
        return free | {f"seconds for {name}": seconds for name, seconds in map(json.loads, lines)}

    def _usage(self) -> Reading:
        times, parents, reading = psutil.cpu_times(), processes.all_parents(), {}
        machine = sum(times) - times.idle - times.iowait
        for server in self._servers:
            if roots := server.roots():
                seconds, memory = 0.0, 0
                for member in processes.family(roots, parents):
                    with suppress(psutil.Error):
                        process = psutil.Process(member)
                        seconds += sum(process.cpu_times()[:4])
                        # The proportional size would take a web process's lock for as long as a read may last.
                        memory += (sizes := process.memory_info()).rss - sizes.shared
                reading[server.node.name] = time.monotonic(), seconds, machine, memory
        return reading

    def _logs(self) -> Iterator[tuple[str, str]]:
        names = [control.NAME, *(server.node.name for server in self._servers)]
        for name in (name for name in names if self._folder.log(name).exists()):
            with self._folder.log(name).open("rb") as log:
                log.seek(max(self._read_to[name], log.seek(0, os.SEEK_END) - _LOG_BYTES))
                yield name, log.read().decode(errors="replace")
                self._read_to[name] = log.tell()


def _warnings(node: str, log: str) -> Iterator[dict[str, Any]]:
    """Those that differ only in numbers count as one."""
    kinds = defaultdict(list)
    for line in _WARNING.findall(log):
        kinds[_NUMBERS.sub("", line)[:100]].append(line)
    for alike in sorted(kinds.values(), key=len, reverse=True)[:_KINDS_OF_WARNING]:
        yield {"node": node, "times": len(alike), "first": alike[0][:400]}


def read_all(folder: Folder, *, news: bool = False) -> tuple[Reading, list[dict[str, Any]]]:
    addresses = [node.address for node in folder.plan.select(role="meter")]
    parts = ask_all(folder, addresses, {"news": news}).values()
    reading = {name: values for part in parts for name, values in part["usage"].items()}
    return reading, [part["news"] for part in parts if news]


def loading(folder: Folder) -> dict[str, Any]:
    """How long the machines took over each part of the load, and what room it left them."""
    found = defaultdict(list)
    for part in ask_all(folder, [node.address for node in folder.plan.select(role="meter")], {"loading": 1}).values():
        for name, value in part.items():
            found[name].append(value)
    return {
        name: {"machines": len(values), "least": min(values), "median": statistics.median(values), "most": max(values)}
        for name, values in found.items()
    }


def usage(folder: Folder, before: Reading, after: Reading) -> dict[str, dict[str, Any]]:
    """For each site's role. `machine` counts the kernel's work and the node's neighbours too."""
    rates = defaultdict(list)
    for node in folder.plan.nodes:
        if node.name in before and node.name in after and after[node.name][1] >= before[node.name][1]:
            seconds, own, machine = (after[node.name][n] - before[node.name][n] for n in range(3))
            rates[f"{node.place} {node.role}"].append((own / seconds, machine / seconds, after[node.name][3]))
    return {
        role: {
            "nodes": len(nodes),
            "cores": round(sum(own for own, _, _ in nodes), 2),
            "busiest": round(max(own for own, _, _ in nodes), 2),
            "machine": round(statistics.fmean(machine for _, machine, _ in nodes), 2),
            "busiest_machine": round(max(machine for _, machine, _ in nodes), 2),
            "most_mib": max(memory for _, _, memory in nodes) >> 20,
        }
        for role, nodes in rates.items()
    }


if __name__ == "__main__":
    serve(_Meter)
