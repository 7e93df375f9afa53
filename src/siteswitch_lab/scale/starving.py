"""A rehearsal's machine whose host gives most of its time to others."""

import subprocess
import threading

from siteswitch_lab.folder import Folder
from siteswitch_lab.nodes import Nodes

STOLEN, PERIOD_S = 0.58, 0.02
"""As a scribe's machine had in a real run. That is too little for an auditor or a primary to leave its work, and comes
in pieces too short for a ping to notice."""
ENVIRONMENT = {"SITESWITCH_LAB_STOLEN": str(STOLEN)}
"""For the command that starts the machine. Its harness processes then count that much: see skew/sitecustomize.py."""


class Starving:
    """Once the command that starts the machine has ended, all its processes stop for that share of every period."""

    def __init__(self, folder: Folder, starting: subprocess.Popen[bytes]) -> None:
        self._folder, self._starting, self._over = folder, starting, threading.Event()
        self._thread = threading.Thread(target=self._starve)
        self._thread.start()

    def end(self) -> None:
        self._over.set()
        self._thread.join()

    def _starve(self) -> None:
        while self._starting.poll() is None:
            if self._over.wait(0.5):
                return
        if not self._starting.returncode:
            nodes = Nodes(self._folder, list(self._folder.plan.local))
            with nodes.fitful(STOLEN * PERIOD_S, (1 - STOLEN) * PERIOD_S):
                self._over.wait()
