"""The lab, for Python. Each command of `siteswitch lab` is one method here."""

import json
import subprocess
import sys
from contextlib import AbstractContextManager
from pathlib import Path
from typing import Any, Self

import msgspec

from siteswitch import config
from siteswitch_lab import configs, info, inventory, lifecycle, processes, releases
from siteswitch_lab.errors import LabError, UsageError
from siteswitch_lab.folder import Folder
from siteswitch_lab.link import control
from siteswitch_lab.link.conditions import Conditions, Store
from siteswitch_lab.nodes import Nodes
from siteswitch_lab.plan import PRODUCT_ROLES, Node, Options


class Lab:
    """A handle on the lab in a folder. It holds no state, so any number of threads and processes may each have one.

    A target is the name of a node or of a place.
    """

    def __init__(self, folder: Path | str) -> None:
        self.folder = Folder(folder)
        self.config_path = self.folder.config

    @classmethod
    def up(cls, folder: Path | str, *, rtt_ms: float = 80, mbit: float = 1000, **options: Any) -> Self:
        """Start a lab and return when it is ready. `options` are the fields of `plan.Options`."""
        try:
            checked = msgspec.convert(options, Options)
        except msgspec.ValidationError as error:
            raise UsageError(f"No lab has such options: {error}.") from error
        lab = cls(folder)
        lifecycle.up_on_one_machine(lab.folder, checked, Conditions(rtt_ms=rtt_ms, mbit=mbit))
        return lab

    @classmethod
    def join(
        cls, folder: Path | str, inventory_file: Path, host: str, secrets: Path, wal: Path | None = None, **options: Any
    ) -> Self:
        """Start one host's part of a lab that is spread over many, and return when its processes run."""
        plan, lab = inventory.read(inventory_file, host), cls(folder)
        plan = msgspec.structs.replace(plan, options=msgspec.structs.replace(plan.options, **options))
        lifecycle.up(lab.folder, lambda: plan, plan.__eq__, secrets=secrets, wal=wal)
        return lab

    def down(self) -> None:
        lifecycle.down(self.folder)

    def add(self, name: str, witness: bool = False) -> None:
        lifecycle.add(self.folder, name, witness=witness)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.down()

    def info(self) -> dict[str, Any]:
        return info.describe(self.folder)

    def config(self, reader: str | None = None) -> config.Config:
        """With direct addresses, or as a place or a harness node sees things, through the link."""
        return config.load(configs.path_of(self.folder, reader) if reader else self.config_path)

    def nodes(self, place: str | None = None, role: str | None = None) -> list[Node]:
        return self.folder.plan.select(place, role)

    def urls(self, site: str) -> list[str]:
        return [f"http://{node.address}" for node in self.nodes(site, "web")]

    def pid(self, name: str) -> int | None:
        return processes.pid_of(self.folder, name)

    def data_dir(self, name: str) -> Path:
        return self.folder.data / name

    def log(self, name: str) -> Path:
        return self.folder.log(name)

    def traffic(self) -> control.Traffic:
        return control.traffic(self.folder)

    def run(self, command: str, *arguments: str, timeout_s: float = 900) -> tuple[int, dict[str, Any]]:
        """Run an operator's command with `--json --yes`, and return its exit code and what it printed."""
        words = [command, *arguments]
        end = words.index("--") if "--" in words else len(words)
        words[end:end] = ["--json", "--yes"]
        siteswitch = [sys.executable, "-m", "siteswitch", "-c", str(self.config_path)]
        done = subprocess.run([*siteswitch, *words], capture_output=True, text=True, timeout=timeout_s)
        try:
            return done.returncode, json.loads(done.stdout)
        except ValueError as error:
            raise LabError(f"`siteswitch {command}` printed no JSON:\n{done.stdout}{done.stderr}") from error

    def restart(self, *targets: str) -> None:
        """SIGTERM harness or web nodes, and start them again."""
        self._targets(targets).restart()

    def upgrade(self, *targets: str) -> None:
        """Restart harness or web nodes as a test build of the next release."""
        self._restart_as(targets, next_release=True)

    def downgrade(self, *targets: str) -> None:
        """Restart them as this release again."""
        self._restart_as(targets, next_release=False)

    def _restart_as(self, targets: tuple[str, ...], *, next_release: bool) -> None:
        nodes = [node for node in self.folder.plan.targets(*targets) if node.role in PRODUCT_ROLES]
        for node in nodes:
            releases.choose(self.folder, node.name, next_release=next_release)
        Nodes(self.folder, nodes).restart()

    def kill(self, *targets: str) -> None:
        """SIGKILL nodes or whole places, all at once."""
        self._targets(targets).kill()

    def pause(self, *targets: str) -> None:
        """Freeze nodes or whole places."""
        self._targets(targets).pause()

    def fitful(self, target: str, stopped_s: float, running_s: float) -> AbstractContextManager[None]:
        """For the length of the block, a node is frozen and runs in turn."""
        return self._targets((target,)).fitful(stopped_s, running_s)

    def resume(self, *targets: str) -> None:
        """Wake what was paused."""
        self._targets(targets).resume()

    def start(self, *targets: str) -> None:
        """Start what was killed or wiped."""
        self._targets(targets).start()

    def wipe(self, *targets: str) -> None:
        """Kill nodes or whole places, and empty their disks."""
        self._targets(targets).wipe()

    def fill(self, *targets: str) -> None:
        """Make every write to the disks of nodes or whole places fail, as if they were full."""
        self._targets(targets).fill()

    def free(self, *targets: str) -> None:
        """End a `fill`, and start the servers that it made exit."""
        self._targets(targets).free()

    def snapshot(self, *targets: str) -> None:
        """Copy the disks of nodes or whole places, for `restore`."""
        self._targets(targets).snapshot()

    def restore(self, *targets: str) -> None:
        """Kill nodes or whole places, and start them on their last snapshot."""
        self._targets(targets).restore()

    def clock(self, target: str, offset_s: float) -> None:
        self._targets((target,)).skew_clocks(offset_s)

    def cut(self, sender: str, receiver: str, one_way: bool = False) -> None:
        places = self.folder.plan.places
        if sender == receiver or not {sender, receiver} <= set(places):
            raise UsageError(f"A cut needs two different places, of {', '.join(places)}.")
        with control.changing(self.folder) as link:
            link.cuts |= {(sender, receiver)} if one_way else {(sender, receiver), (receiver, sender)}

    def heal(self) -> None:
        with control.changing(self.folder) as link:
            link.cuts.clear()

    def link(self, rtt_ms: float | None = None, jitter_ms: float | None = None, mbit: float | None = None) -> None:
        with control.changing(self.folder) as link:
            link.rtt_ms = link.rtt_ms if rtt_ms is None else rtt_ms
            link.jitter_ms = link.jitter_ms if jitter_ms is None else jitter_ms
            link.mbit = link.mbit if mbit is None else mbit

    def lag(self, store: Store, seconds: float) -> None:
        with control.holding(self.folder) as link:
            link.lags[store] = seconds

    def stall(self, store: Store) -> None:
        with control.holding(self.folder) as link:
            link.stalls.add(store)

    def unstall(self, store: Store) -> None:
        with control.holding(self.folder) as link:
            link.stalls.discard(store)

    def _targets(self, names: tuple[str, ...]) -> Nodes:
        return Nodes(self.folder, self.folder.plan.targets(*names))
