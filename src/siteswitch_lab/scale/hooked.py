"""A lab on many machines, whose power a program of the user's cuts and restores."""

import shlex
import subprocess

from siteswitch_lab.errors import LabError
from siteswitch_lab.lab import Lab
from siteswitch_lab.link import control


class HookedLab(Lab):
    """A target is a place, or a node, which stands for its whole host."""

    def __init__(self, lab: Lab, hook: str) -> None:
        super().__init__(lab.folder.path)
        self._hook = shlex.split(hook)

    def kill(self, *targets: str) -> None:
        self._call("off", targets)

    def start(self, *targets: str) -> None:
        self._call("on", targets)
        self.forget()  # Their links have come back with no lag.

    def forget(self, *places: str) -> None:
        """What these dead places sent, and the links still hold, is lost."""
        if self.folder.plan.options.lags:
            with control.holding(self.folder, places):
                pass

    def _call(self, action: str, targets: tuple[str, ...]) -> None:
        hosts = dict.fromkeys(node.host for node in self.nodes() if node.place in targets or node.name in targets)
        if code := subprocess.run([*self._hook, action, *hosts], stdout=2).returncode:
            raise LabError(f"The hook ended `{action}` with exit code {code}.")
