"""Who cuts and restores machines' power in a large run: a program of the user's, someone outside, or the lab itself."""

import json
import shlex
import subprocess
import sys
import time
from abc import ABC, abstractmethod
from collections.abc import Collection, Mapping
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from siteswitch_lab.errors import LabError
from siteswitch_lab.lab import Lab
from siteswitch_lab.plan import Node, Plan
from siteswitch_lab.servers.base import accepts_connections
from siteswitch_lab.waiting import in_parallel

_REQUESTS = "requests.jsonl"


def silent(nodes: Collection[Node]) -> list[Node]:
    """Those that take no connection."""
    with ThreadPoolExecutor(128) as pool:
        return [node for node, up in zip(nodes, pool.map(accepts_connections, nodes), strict=True) if not up]


class Power(ABC):
    """Hosts are given by their addresses, and times by `time.monotonic`."""

    notice_s = 0.0
    """How long before a cut it must be told."""

    def cut(self, hosts: list[str], at: float) -> float:
        """Return once all are off, with the last moment at which all were surely on."""
        time.sleep(max(0, at - time.monotonic()))
        began = time.monotonic()
        self.switch("off", hosts)
        return began

    @abstractmethod
    def switch(self, action: str, hosts: list[str]) -> None:
        """Turn them `off` or `on`."""


class Hook(Power):
    def __init__(self, command: str) -> None:
        self._command = shlex.split(command)

    def switch(self, action: str, hosts: list[str]) -> None:
        if code := subprocess.run([*self._command, action, *hosts], stdout=2).returncode:
            raise LabError(f"The hook ended `{action}` with exit code {code}.")


class Loopback(Power):
    """Each machine is a loopback address with a lab's folder of its own, beside `hosts.toml` and `secrets`."""

    def __init__(self, folder: Path) -> None:
        self._folder = folder

    def options(self, host: str) -> list[str]:
        """Those of `lab join`."""
        paths = {"inventory": "hosts.toml", "secrets": "secrets", "dir": host, "wal-dir": f"{host}-wal"}
        return [f"--host={host}", *(f"--{name}={self._folder / path}" for name, path in paths.items())]

    def switch(self, action: str, hosts: list[str]) -> None:
        if action == "off":
            return in_parallel(Lab.down, [Lab(self._folder / host) for host in hosts])
        with (self._folder / "joins.log").open("ab") as log:
            join = [sys.executable, "-m", "siteswitch_lab", "join"]
            joins = {host: subprocess.Popen([*join, *self.options(host)], stdout=log, stderr=log) for host in hosts}
        if failed := [host for host, process in joins.items() if process.wait()]:
            raise LabError(f"{', '.join(failed)} could not join. See {log.name}.")
        return None


class Outside(Power):
    """It only writes down what it needs, for `next_request`, and watches the machines' meters until that is done."""

    def __init__(self, plan: Plan, names: Mapping[str, str], folder: Path, notice_s: float, patience_s: float) -> None:
        self._meters, self._names, self._path = plan.select(role="meter"), names, folder / _REQUESTS
        self.notice_s, self._patience_s = notice_s, patience_s
        self._path.write_text("")

    def ask(self, action: str, hosts: Collection[str] = (), in_s: float = 0) -> None:
        places = sorted({meter.place for meter in self._meters if meter.host in hosts})
        request = {"action": action, "at": round(time.time() + in_s, 1), "places": places}
        with self._path.open("a") as file:
            file.write(json.dumps(request | {"hosts": [self._names[host] for host in hosts]}) + "\n")

    def cut(self, hosts: list[str], at: float) -> float:
        self.ask("off", hosts, at - time.monotonic())
        meters, all_on = [meter for meter in self._meters if meter.host in hosts], time.monotonic()
        while True:
            looked = time.monotonic()
            if len(off := silent(meters)) == len(meters):
                return all_on
            all_on = all_on if off else looked
            if looked > at + self._patience_s:
                raise LabError(f"Only {len(off)} of {len(meters)} machines lost power in time.")
            time.sleep(0.1 if looked > at - 2 else 1)

    def switch(self, action: str, hosts: list[str]) -> None:
        self.ask(action, hosts)


def next_request(folder: Path, number: int, seconds: float) -> dict[str, Any]:
    """The request of that number, counting from 1, as soon as a run has made it."""
    path, deadline = folder / _REQUESTS, time.monotonic() + seconds
    while len(lines := path.read_text().split("\n")[:-1] if path.exists() else []) < number:
        if time.monotonic() > deadline:
            return {"action": "wait"}
        time.sleep(0.2)
    request: dict[str, Any] = json.loads(lines[number - 1])
    return {"number": number, "in_seconds": round(request["at"] - time.time(), 1)} | request
