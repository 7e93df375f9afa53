"""The operator: runs `siteswitch` commands as subprocesses, and turns what they print into steps of the record."""

import contextlib
import os
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Any

import msgspec

from siteswitch_lab.judge.record import Finding, Step

# Longer than anything that is promised: a switch may drain for 300 s and then pause for 60.
HUNG_SECONDS = 420
NO_REPAIR = "SITESWITCH_NO_REPAIR"
"""A failover repairs nothing here unless this is 0, since most runs are about what stays lost until the rejoin."""


class Operator:
    def __init__(self, config: Path, now: Callable[[], float], page_table: str = "") -> None:
        self._command = [sys.executable, "-m", "siteswitch", "-c", str(config)]
        self._now, self._page_table = now, page_table

    def run(self, name: str, *args: str, kill_first_after: float | None = None) -> Step:
        """With `kill_first_after`, the command is killed after that many seconds, and then given again."""
        start, words = self._now(), [name, *args, "--json", "--yes"]
        if kill_first_after is not None:
            with contextlib.suppress(subprocess.TimeoutExpired):
                self._output(words, kill_first_after)
        step, printed = self._step(name, args, words, start)
        try:
            step.result = step.result or msgspec.json.decode(printed.stdout, type=dict[str, Any])
        except msgspec.DecodeError:
            step.result = {"broken": f"printed no JSON object: {printed.stderr[-1000:].decode(errors='replace')}"}
        if words[:2] == ["conflicts", "list"]:
            step.result["conflicts"] = list(map(self._renamed, step.result.get("conflicts", ())))
        return step

    def _renamed(self, line: dict[str, Any]) -> dict[str, Any]:
        """Under the name by which the clients know its key."""
        kind = line.get("kind", "")
        if kind == f"table:{self._page_table}":
            return line | {"kind": "page"}
        return line | {"kind": "row", "key": f"{kind}/{line['key']}"} if kind.startswith("table:") else line

    def report(self, operation: str) -> Step:
        args = ("--operation", operation, "--format", "jsonl")
        step, printed = self._step("report", args, ["report", *args], self._now())
        try:
            lines = msgspec.json.Decoder(dict[str, Any]).decode_lines(printed.stdout)
            step.findings = msgspec.convert(list(map(self._renamed, lines)), list[Finding])
        except msgspec.DecodeError as error:
            step.result = {"broken": f"printed a line that is no finding: {error}"}
        return step

    def _step(
        self, name: str, args: tuple[str, ...], words: list[str], start: float
    ) -> tuple[Step, subprocess.CompletedProcess[bytes]]:
        result = {}
        try:
            printed = self._output(words, HUNG_SECONDS)
        except subprocess.TimeoutExpired:
            printed = subprocess.CompletedProcess(words, -9, b"", b"")
            result = {"broken": f"had not ended after {HUNG_SECONDS} s"}
        return Step("command", name, list(args), start, self._now(), printed.returncode, result), printed

    def _output(self, words: list[str], seconds: float) -> subprocess.CompletedProcess[bytes]:
        env = {NO_REPAIR: "1", **os.environ}
        return subprocess.run(
            [*self._command, *words], stdin=subprocess.DEVNULL, capture_output=True, timeout=seconds, env=env
        )
