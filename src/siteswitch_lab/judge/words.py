"""Steps and verdicts, for a person at a terminal."""

from collections import Counter

from rich.console import Console
from rich.table import Table
from rich.text import Text

from siteswitch_lab.judge.record import Step
from siteswitch_lab.judge.verdicts import Verdict
from siteswitch_lab.progress import console as progress

OFFENCES_SHOWN = 5
_STYLES = {"pass": "bold green", "fail": "bold red", "inconclusive": "bold yellow", "not_tested": "dim"}


def counted(counts: dict[str, int]) -> str:
    return ", ".join(f"{count:,} {name.replace('_', ' ')}" for name, count in counts.items() if count) or "nothing"


def describe(step: Step) -> str | None:
    """One line, or None for a step that is not worth one."""
    seconds = f"{step.end - step.start:.1f} s"
    match step.role:
        case "fault":
            return f"fault: {step}"
        case "survey":
            return f"read {step.result['keys']:,} keys at {' and '.join(step.args)} in {seconds}"
        case "command" if step.name == "report" and not step.result:
            return f"report: {counted(Counter(f'{line.finding} ({line.state})' for line in step.findings))}"
        case "command":
            details = [step.result.get(field) for field in ("outcome", "reason", "broken")]
            return f"{step}: {'; '.join([*(str(detail) for detail in details if detail), seconds])}"
        case "comparison":
            return f"{step}: the stores are {'' if step.result['ended'] else 'NOT '}compared after {seconds}"
        case "expectation" | "premise" if not step.result["held"]:
            return f"NOT SO: {step}"
    return None


def log_step(step: Step) -> None:
    if line := describe(step):
        progress.print(f"{step.end:7.1f} s  {line}", soft_wrap=True)


def show_verdicts(console: Console, verdicts: list[Verdict]) -> None:
    table = Table(box=None, show_header=False, padding=(0, 1))
    for verdict in verdicts:
        text = Text(verdict.promise)
        if verdict.verdict != "not_tested" and verdict.evidence:
            text.append("\n" + "; ".join(f"{name}: {count:,}" for name, count in verdict.evidence.items()), "dim")
        for offence in verdict.offences[:OFFENCES_SHOWN]:
            text.append(f"\n{offence.key!r}: {offence.why}" if offence.key else f"\n{offence.why}", "red")
        if verdict.offence_count > OFFENCES_SHOWN:
            text.append(f"\nand {verdict.offence_count - OFFENCES_SHOWN:,} more", "red")
        for doubt in verdict.doubts[:OFFENCES_SHOWN]:
            text.append(f"\n{doubt}", "yellow")
        table.add_row(Text(verdict.verdict.replace("_", " "), _STYLES[verdict.verdict]), text)
    console.print(table)
