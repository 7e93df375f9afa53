"""`siteswitch demo`: the whole story on a lab of its own, with a verdict on each promise."""

import time
from collections import Counter
from pathlib import Path

import click
from rich.console import Console
from rich.padding import Padding
from rich.text import Text

from siteswitch_lab.drills.base import unstall
from siteswitch_lab.judge import options, record, runs, words
from siteswitch_lab.judge.pauses import Pauses
from siteswitch_lab.judge.record import Call, Finding, Step
from siteswitch_lab.judge.trial import Trial
from siteswitch_lab.judge.verdicts import FIVE
from siteswitch_lab.judge.workload import Workload
from siteswitch_lab.link.conditions import COPIED_STORES
from siteswitch_lab.plan import cores

CARRY_BYTES = 8 << 10
"""The load's pages are smaller than this, and its files larger."""
MEANINGS = {
    "dangling": "the row arrived, but not its content or file",
    "lost": "the write never arrived",
    "maybe_lost": "the write never arrived, if it was committed at all",
    "resurrected": "the delete never arrived; the data would have come back",
    "stale": "the row is current, but another store holds an older copy",
    "orphan": "bytes that no row names",
}


class Story:
    def __init__(self, console: Console) -> None:
        self._console = console
        self._chapter, self._rows_stalled_at = 0, 0.0
        self._examples: dict[str, Finding] = {}

    def chapter(self, title: str, text: str) -> None:
        self._chapter += 1
        self._console.print(Text(f"\n{self._chapter}. {title}", "bold"))
        self.say(text)

    def say(self, text: str, style: str = "") -> None:
        self._console.print(Padding(Text(text, style), (0, 0, 0, 3), expand=False))

    def tell(self, step: Step) -> None:
        if step.role == "command" and step.name in ("switch", "failover", "rejoin"):
            outcome = step.result.get("outcome")
            why = "" if outcome == "done" else f": {step.result.get('reason') or step.result.get('broken')}"
            self.say(f"$ siteswitch {step}  ({outcome} in {step.end - step.start:.1f} s{why})", "cyan")
        elif step.role in ("expectation", "premise") and (line := words.describe(step)):
            self.say(line, "red")

    def play(self, trial: Trial) -> None:
        self._planned_switch(trial)
        failover = self._emergency(trial)
        self._read_the_report(trial, failover)
        self._repair(trial, failover)
        self.chapter("The verdict", "Every key is read at both sites. A checker then judges all that the clients saw.")

    def _planned_switch(self, trial: Trial) -> None:
        self.chapter(
            "A planned switch, under load",
            f"Clients edit, upload and delete {trial.workload.writes_per_second:,.0f} times a second in {trial.writer},"
            " read at both sites, and write down every answer. The operator moves the site.",
        )
        with trial.load():
            time.sleep(4)
            switch = trial.switch()
            time.sleep(3)
        pause = Pauses(trial.calls()).by_kind((switch.start, switch.end + 1))["page"]
        self.say(f"Now {trial.writer} writes. The longest gap between two acknowledged edits was {pause:.2f} s.")

    def _emergency(self, trial: Trial) -> Step:
        old, new = trial.writer, trial.standby
        self.chapter(
            "The copying falls behind",
            f"Content and files stop reaching {new}. Then the rows stop too. Small puts also ride in the journal:"
            f" here those of up to {CARRY_BYTES >> 10} KiB, which is every edit and no file. The default is 256 KiB.",
        )
        with trial.load():
            trial.fault("stall", "content")
            trial.fault("stall", "blobs")
            time.sleep(5)
            trial.fault("stall", "rows")
            self._rows_stalled_at = trial.now()
            time.sleep(4)
            at_risk = trial.command("status").result.get("at_risk_keys")
            self.say(f"$ siteswitch status: {at_risk} keys are at risk", "cyan")
            self.chapter(
                f"{old.title()} is lost",
                f"Every process in {old} is killed. It cannot say what it wrote, but the name of each write"
                " reached the journal in the other places before the write happened.",
            )
            trial.fault("kill", old)
            failover = trial.failover()
            time.sleep(2)
        self.say(
            f"Now {new} writes, in epoch {failover.result['epoch']}. Nothing that {old} tries can be acknowledged."
        )
        return failover

    def _read_the_report(self, trial: Trial, failover: Step) -> None:
        self.chapter(
            "The report", "It lists each affected key, with its version (epoch-sequence). The totals, with examples:"
        )
        answers = {(read.kind, read.key): read for read in trial.survey(failover)}
        findings = trial.report(failover).findings
        lost = sum(line.kind == "page" and line.finding == "lost" for line in findings)
        self.say(f"{lost:5,} acknowledged edits were lost. Such a page is unavailable, as is one whose file is.")
        for finding, count in Counter(line.finding for line in findings).most_common():
            self.say(f"{count:5,} {finding}: {MEANINGS.get(finding, '')}")
            # The coldest pages make the plainest examples, since little else has happened to them.
            for line in sorted(findings, key=lambda line: (line.kind, len(line.key), line.key), reverse=True):
                read = answers.get((line.kind, line.key))
                if line.finding == finding and read and record.epoch_of(read.version) < failover.result["epoch"]:
                    self._examples[finding] = line
                    self.say(f"      {line.key} at {line.version}: {read.site} answers {_answer(read)}", "dim")
                    break
        stalled = (c for c in trial.calls() if self._rows_stalled_at < c.start and c.end < failover.start)
        deleted = {(call.kind, call.key) for call in stalled if call.method == "DELETE" and call.acknowledged}
        gone = sum(read.status == 404 for key, read in answers.items() if key in deleted)
        self.say(f"{gone:5,} keys were deleted after the rows had stopped, and stay deleted.")
        trial.premise(gone > 0, "a delete that only the journal brought")

    def _repair(self, trial: Trial, failover: Step) -> None:
        old = trial.standby
        self.chapter(
            f"{old.title()} returns, and the damage is repaired",
            "Its stranded writes are saved, then replayed where the key has not changed since, and otherwise kept as"
            " conflicts. Its databases take a while to start.",
        )
        unstall(trial, *COPIED_STORES)
        trial.fault("start", old)
        trial.rejoin()
        self.say(f"The findings now: {words.counted(Counter(line.state for line in trial.report(failover).findings))}.")
        trial.settle(drained=True)
        notes = {(line.kind, line.key): line.note or line.state for line in trial.report(failover).findings}
        for finding, line in self._examples.items():
            reads = [trial.send("GET", [(line.kind, line.key)], site)[0] for site in trial.target.urls]
            answers = " and ".join(dict.fromkeys(map(_answer, reads)))
            now = notes.get((line.kind, line.key), "") if any(read.status == 503 for read in reads) else ""
            self.say(f"      {line.key} was {finding}; the two sites answer {answers}{now and f' ({now})'}", "dim")


def _answer(read: Call) -> str:
    named = {200: f"with {record.show_version(read.version)}", 404: '"not found"', 503: '"unavailable"'}
    return named.get(read.status, "nothing")


@click.command()
@options.rate(min(500, 25 * cores() + 10))
@options.runs_folder
@options.as_json
def demo(rate: float, runs_folder: Path, as_json: bool) -> None:
    """Move a live site on purpose and in an emergency, repair it, and judge every promise."""
    console = Console(stderr=as_json, markup=False, highlight=False)
    story, workload = Story(console), Workload(range(2000), range(200), rate)
    story.chapter(
        "Two data centers",
        "East and west each run PostgreSQL, Cassandra, a blob store, a cache and the Lorewiki website, 80 ms apart."
        " A small witness stands elsewhere. Starting them is the slow part.",
    )
    with options.inconclusive_on_error(as_json=as_json), runs.lab_for(workload, None, carry_bytes=CARRY_BYTES) as lab:
        judged = runs.run(lab, "demo", story.play, workload, runs_folder, tell=story.tell)
    console.print(Text("\nThe five promises", "bold"))
    words.show_verdicts(console, judged.verdicts[: len(FIVE)])
    console.print(Text("\nAlso checked", "bold"))
    words.show_verdicts(console, judged.verdicts[len(FIVE) :])
    ending = "Every promise held." if judged.verdict == "pass" else f"The verdict is: {judged.verdict}."
    console.print(Text(f"\n{ending}", "bold"), f"Plots and the record: {judged.folder / 'index.html'}", soft_wrap=True)
    options.finish(judged.summary(), as_json=as_json)
