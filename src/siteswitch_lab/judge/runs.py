"""What the demo, the drills and the benchmarks share: a lab, a folder under runs/, and a judgement at the end."""

import contextlib
import shutil
import signal
import sys
import tempfile
import time
from collections.abc import Callable, Collection, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import msgspec

from siteswitch_lab.errors import LabError
from siteswitch_lab.judge import pauses, plot, record, words
from siteswitch_lab.judge.checker import judge
from siteswitch_lab.judge.record import Record, Step
from siteswitch_lab.judge.trial import Adopted, StuckError, Trial
from siteswitch_lab.judge.verdicts import Outcome, Promise, Verdict, overall
from siteswitch_lab.judge.workload import Workload
from siteswitch_lab.lab import Lab

RESULT_FORMAT = 1
EXIT_CODES: dict[Outcome, int] = {"pass": 0, "fail": 1, "inconclusive": 7}
LOG_TAIL_BYTES = 2 << 20


@dataclass
class Judged:
    name: str
    folder: Path
    record: Record
    verdicts: list[Verdict]

    @property
    def verdict(self) -> Outcome:
        return overall(self.verdicts)

    def summary(self) -> dict[str, Any]:
        return {
            "format": RESULT_FORMAT,
            "name": self.name,
            "verdict": self.verdict,
            "promises": msgspec.to_builtins(self.verdicts),
            "requests": len(self.record.calls),
            "switches": len(self.record.commands("switch")),
            "failovers": len(self.record.commands("failover")),
            "write_gaps": pauses.around_faults(self.record),
            "record": str(self.folder),
            "page": str(self.folder / "index.html"),
        }


@contextlib.contextmanager
def lab_for(workload: Workload, existing: Path | None, size: str = "small", **options: Any) -> Iterator[Lab]:
    """The lab in that folder, or else a new one that holds the workload's keys and is removed afterwards."""
    if existing:
        yield Lab(existing)
        return
    options = {"size": size, "pages": workload.pages.stop, "media": workload.files.stop, **options}
    if workload.held_mib:
        options["memory_mib"] = {"web": workload.held_mib}
    scratch = Path(tempfile.mkdtemp(prefix="siteswitch-"))
    previous = signal.signal(signal.SIGTERM, lambda number, _: sys.exit(128 + number))
    try:
        with Lab.up(scratch, **options) as lab:
            yield lab
    finally:
        signal.signal(signal.SIGTERM, previous)
        # The lab's own errors point to its logs, so those stay.
        for bulky in ("data", "copies") if isinstance(sys.exception(), LabError) else (".",):
            shutil.rmtree(scratch / bulky, ignore_errors=True)


def run(
    lab: Lab,
    name: str,
    script: Callable[[Trial], None],
    workload: Workload,
    runs: Path,
    *,
    untested: Collection[Promise] = (),
    tell: Callable[[Step], None] = words.log_step,
    adopted: Adopted | None = None,
    resolve: bool = False,
) -> Judged:
    folder = new_folder(runs, name)
    trial, passed = Trial(lab, folder, workload, tell, adopted), False
    try:
        with contextlib.suppress(StuckError):
            with trial.running(name, untested):
                script(trial)
            if resolve:
                trial.resolve_some_conflicts()
        judged = judge_folder(folder)
        passed = judged.verdict == "pass"
        return judged
    finally:
        if not passed:
            _keep_logs(Path(trial.info["config"]).parent / "logs", folder / "logs")


def new_folder(runs: Path, name: str) -> Path:
    runs.mkdir(parents=True, exist_ok=True)
    return Path(tempfile.mkdtemp(prefix=f"{time.strftime('%Y%m%d-%H%M%S')}-{name}-", dir=runs.resolve()))


def judge_folder(folder: Path) -> Judged:
    recorded = record.load(folder)
    name = next((step.name for step in recorded.steps if step.role == "plan"), folder.name)
    return publish(Judged(name, folder, recorded, judge(recorded)))


def publish(judged: Judged) -> Judged:
    save(judged.folder / "verdicts.json", judged.summary())
    (judged.folder / "index.html").write_text(plot.page(judged.name, judged.record, judged.verdicts), encoding="utf-8")
    return judged


def save(path: Path, result: dict[str, Any]) -> None:
    path.write_bytes(msgspec.json.format(msgspec.json.encode(result)))


def _keep_logs(source: Path, target: Path) -> None:
    target.mkdir()
    for log in source.glob("*.log"):
        with log.open("rb") as whole, (target / log.name).open("wb") as tail:
            whole.seek(max(0, log.stat().st_size - LOG_TAIL_BYTES))
            shutil.copyfileobj(whole, tail)
