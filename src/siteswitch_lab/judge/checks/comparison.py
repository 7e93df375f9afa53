"""A report may gain lines until the stores have been compared, so the comparison has the report's five minutes."""

from siteswitch_lab.judge.checks.refusals import UNDER_LOAD_SECONDS
from siteswitch_lab.judge.checks.reports import MAX_REPORT_SECONDS
from siteswitch_lab.judge.history import History
from siteswitch_lab.judge.pauses import gaps
from siteswitch_lab.judge.verdicts import COMPARED, Ledger


def check(history: History, ledger: Ledger) -> None:
    for step in (step for step in history.record.steps if step.role == "comparison"):
        seconds = step.end - step.start
        ledger.evidence["comparisons watched"] += 1
        ledger.note(COMPARED, "seconds", round(seconds))
        offered = sorted(call.start for call in history.record.calls if call.method != "GET")
        idle = (min(end, step.end) - max(start, step.start) for start, end in gaps(offered, (step.start, step.end)))
        if not step.result["ended"]:
            ledger.offend(COMPARED, None, f"the comparison had not ended {seconds:.0f} s after `{step}`")
        elif seconds > MAX_REPORT_SECONDS:
            ledger.offend(COMPARED, None, f"the comparison ended {seconds:.0f} s after `{step}`")
        elif max(idle) > UNDER_LOAD_SECONDS:
            ledger.offend(COMPARED, None, f"the load had stopped before the comparison of `{step}` ended")
