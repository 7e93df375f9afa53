"""A whole unattended run on one machine, which also plays whoever cuts the power.

To stall its stores, each of its machines needs a network of its own. Those have no route to anywhere else, and no delay
between them.
"""

import os
import subprocess
import sys
import time
from collections.abc import Collection, Sequence
from contextlib import ExitStack
from pathlib import Path

from siteswitch_lab.errors import LabError, UsageError
from siteswitch_lab.folder import Folder, run
from siteswitch_lab.scale import starving
from siteswitch_lab.scale.power import Loopback, next_request
from siteswitch_lab.waiting import in_parallel

ADDRESSES = [f"10.9.0.{number}" for number in range(2, 255)]
"""For machines with networks of their own."""


class Rehearsal:
    def __init__(self, folder: Path, stack: ExitStack, options: Sequence[str], starved: Collection[str] = ()) -> None:
        """The folder is as `Loopback` has it, and the options are those of `bench fleet run`."""
        self._folder, self._stack, self._options = folder, stack, options
        self._starved = starved
        self._starving: dict[str, starving.Starving] = {}
        self._networks: dict[str, int] = {}
        self._runs: dict[str, subprocess.Popen[bytes]] = {}

    def wire(self, hosts: Collection[str]) -> None:
        """Give each a network of its own, on one bridge."""
        self._networks = {name: self._new_network() for name in ("bridge", *hosts)}
        self._ip("bridge", "link add name hub type bridge", "link set hub up")
        for number, host in enumerate(hosts):
            cable = f"link add name port{number} type veth peer name eth0 netns {self._networks[host]}"
            self._ip("bridge", cable, f"link set port{number} master hub up")
            self._ip(host, f"address add {host}/24 dev eth0", "link set eth0 up", "link set lo up")

    def obey(self, hosts: Sequence[str], out: Path) -> None:
        """Start these, of which the first runs the benchmark, and do as it asks until its record is there."""
        self._stack.callback(lambda: in_parallel(self._turn_off, list(self._runs)))
        request, number = {"action": "on", "hosts": hosts}, 0
        while request["action"] != "fetch":
            if request["action"] == "wait" and self._runs[hosts[0]].poll() is not None:
                raise LabError("The benchmark has ended, and left no record.")
            number += request["action"] != "wait"
            if request["action"] == "off":
                time.sleep(max(0, float(str(request["in_seconds"]))))
                in_parallel(self._turn_off, list(request["hosts"]))
            for host in request["hosts"] if request["action"] == "on" else ():
                self._turn_on(host, out, is_heard=host == hosts[0])
            request = next_request(out, number, 5)

    def _turn_on(self, host: str, out: Path, *, is_heard: bool) -> None:
        words = ["bench", "fleet", "run", *Loopback(self._folder).options(host), f"--out={out}", *self._options]
        with (out / f"{host}.log").open("ab") as log:
            to = sys.stderr if is_heard else log
            env = {**os.environ, **(starving.ENVIRONMENT if host in self._starved else {})}
            self._runs[host] = subprocess.Popen(self._python(host, "siteswitch", *words), stdout=to, stderr=to, env=env)
        if host in self._starved:
            self._starving[host] = starving.Starving(Folder(self._folder / host), self._runs[host])

    def _turn_off(self, host: str) -> None:
        if starved := self._starving.pop(host, None):
            starved.end()
        self._runs[host].kill()
        self._runs[host].wait()
        run(self._python(host, "siteswitch_lab", "down", f"--dir={self._folder / host}"))

    def _python(self, host: str, *words: str) -> list[str]:
        return [*self._within(host), sys.executable, "-m", *words]

    def _within(self, host: str) -> list[str]:
        return ["nsenter", "--net", f"--target={self._networks[host]}"] if self._networks else []

    def _ip(self, host: str, *steps: str) -> None:
        for step in steps:
            run([*self._within(host), "ip", *step.split()])

    def _new_network(self) -> int:
        """The process that holds it, which ends with this one."""
        idle = ["unshare", "--net", "sh", "-c", "echo; exec cat"]
        holder = self._stack.enter_context(subprocess.Popen(idle, stdin=subprocess.PIPE, stdout=subprocess.PIPE))
        if not (holder.stdout and holder.stdout.readline()):
            raise UsageError("Only root can give the machines networks of their own. Give --no-stall.")
        return holder.pid
