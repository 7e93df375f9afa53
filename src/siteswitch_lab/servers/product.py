"""Harness nodes and Lorewiki, started as an operator would start them."""

import os
import sys

from siteswitch_lab import configs
from siteswitch_lab.servers.base import Server


class _Product(Server):
    def python(self, package: str, *arguments: str) -> list[str]:
        return [sys.executable, "-m", package, "-c", str(configs.path_of(self.folder, self.node.name)), *arguments]

    def environment(self) -> dict[str, str]:
        # A proxy meant for the internet would take traffic around the link.
        inherited = {name: value for name, value in os.environ.items() if not name.lower().endswith("_proxy")}
        return inherited | {"PYTHONUNBUFFERED": "1"}


class Harness(_Product):
    def prepare(self) -> list[str]:
        return self.python("siteswitch", "serve", self.node.name, "--data-dir", str(self.disk))


class Web(_Product):
    def prepare(self) -> list[str]:
        return self.python("lorewiki", "--site", self.node.place, "--listen", self.node.address)
