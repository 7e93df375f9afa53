"""Every command tells the truth about how it ended."""

import math

from siteswitch_lab.judge.history import History
from siteswitch_lab.judge.record import Step, epoch_of
from siteswitch_lab.judge.verdicts import INTERFACE, PLANNED, Ledger

EXIT_CODES = {"done": 0, "refused": 3, "aborted": 4, "needs_attention": 5, "unknown": 6}
ABORT_SECONDS = 10


def check(history: History, ledger: Ledger) -> None:
    for step in (step for step in history.record.steps if step.role == "command"):
        if why := _misbehaved(step):
            ledger.offend(INTERFACE, None, f"`{step}` at {step.start:.1f} s {why}")
        if step.name == "switch" or (step.name == "failover" and "--dry-run" in step.args):
            _check_outcome(history, step, ledger)
        elif step.name == "abort" and step.result.get("outcome") == "done":
            _check_abort(history, step, ledger)


def _misbehaved(step: Step) -> str:
    outcome = step.result.get("outcome")
    if "broken" in step.result:
        return str(step.result["broken"])
    if outcome is not None and EXIT_CODES.get(outcome) != step.exit_code:
        return f"said {outcome} and exited with {step.exit_code}"
    return ""


def _check_abort(history: History, abort: Step, ledger: Ledger) -> None:
    """An `abort` that is done has ended the switch that it names, and any that was seen to drain all the while."""
    running = [step for step in history.record.commands("switch") if step.start < abort.end and abort.start < step.end]
    if len(running) != 1 or not (operation := running[0].result.get("operation")):
        return
    switch, outcome = running[0], running[0].result.get("outcome")
    samples = (step.result for step in history.record.steps if step.name == "status" and step.end < abort.start)
    seen = any((status.get("operation") or {}).get("operation") == operation for status in samples)
    target = switch.args[switch.args.index("--to") + 1]
    unfenced = any(c.site != target and abort.end < c.sent < switch.end for c in history.first_acknowledgements)
    if str(operation) not in abort.result.get("reason", "") and not (seen and unfenced):
        return
    ledger.note(PLANNED, "switches ended by `abort`", 1)
    if outcome == "done":
        ledger.offend(PLANNED, None, f"`{switch}` went ahead, though `abort` was done at {abort.end:.1f} s")
    elif (seconds := switch.end - abort.end) > ABORT_SECONDS:
        ledger.offend(PLANNED, None, f"`{switch}` went on for {seconds:.0f} s after `abort` was done")


def _check_outcome(history: History, step: Step, ledger: Ledger) -> None:
    target, outcome = step.args[step.args.index("--to") + 1], step.result.get("outcome")
    if "--dry-run" in step.args:
        outcome = "that it changed nothing"
    if outcome == "done" and step.result.get("writer") != target:
        ledger.offend(PLANNED, None, f"`{step}` said done, with {step.result.get('writer')} as the writer")
    moves = [s for name in ("switch", "failover") for s in history.record.commands(name) if s is not step]
    unsettled = any(s.start < step.end and (s.end > step.start or s.result.get("outcome") == "unknown") for s in moves)
    if outcome not in ("aborted", "refused", "that it changed nothing") or unsettled:
        return
    until = min((s.start for s in moves if s.start > step.start), default=math.inf)
    before = [c for c in history.first_acknowledgements if c.end < step.start]
    if before and max(before, key=lambda call: call.version).site != target:
        for call in history.first_acknowledgements:
            # A switch whose new site cannot write goes back, and is aborted in a later epoch at the old site.
            went_back = outcome == "aborted" and epoch_of(call.version) < (step.result.get("epoch") or 0)
            if call.site == target and step.start < call.sent and call.end < until and not went_back:
                why = f"`{step}` said {outcome}, yet {target} wrote in epoch {epoch_of(call.version)}"
                ledger.offend(PLANNED, (call.kind, call.key), why)
                break
