"""Harness nodes and Lorewiki, started as an operator would start them."""

import struct
import sys
from dataclasses import asdict
from pathlib import Path

import psutil

from siteswitch_lab import configs, releases
from siteswitch_lab.processes import python_environment
from siteswitch_lab.servers.base import Server

_SKEW = Path(__file__).parent.with_name("skew")


class Product(Server):
    def python(self, package: str, *arguments: str) -> list[str]:
        return [sys.executable, "-m", package, "-c", str(configs.path_of(self.folder, self.node.name)), *arguments]

    def environment(self) -> dict[str, str]:
        self.skew_clock(None)
        return python_environment(_SKEW, *releases.path_for(self.folder, self.node.name)) | {
            "SITESWITCH_LAB_CLOCK": str(self._clock)
        }

    def skew_clock(self, offset_s: float | None) -> None:
        """With None, it only makes sure that there is an offset. The offset outlives restarts."""
        with self._clock.open("ab") as file:
            file.truncate(8)
        if offset_s is not None:
            with self._clock.open("r+b") as file:
                file.write(struct.pack("q", round(offset_s * 1e9)))

    @property
    def _clock(self) -> Path:
        return self.folder.run / f"{self.node.name}.clock"


class Harness(Product):
    def prepare(self) -> list[str]:
        return self.python("siteswitch", "serve", self.node.name, "--data-dir", str(self.disk))


class Web(Product):
    def prepare(self) -> list[str]:
        command = self.python("lorewiki", "--site", self.node.place, "--listen", self.node.address)
        if self.plan.options.cells:
            command += [f"--{name}={number}" for name, number in asdict(self.plan.share_of(self.node)).items()]
        if mib := self.plan.options.memory_mib.web:
            command.append(f"--held-mib={mib}")
        elif self.plan.has_its_machine(self.node):
            command.append(f"--held-mib={psutil.virtual_memory().total * 3 // 5 >> 20}")
        return command


class Tool(Server):
    """A part of `bench scale`."""

    def prepare(self) -> list[str]:
        module = f"siteswitch_lab.scale.{self.node.role}"
        return [sys.executable, "-m", module, str(self.folder.path), self.node.name]

    def environment(self) -> dict[str, str]:
        return python_environment()
