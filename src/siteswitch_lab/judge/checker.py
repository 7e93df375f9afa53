"""From a record to a verdict on each promise."""

import gc

from siteswitch_lab.judge.checks import (
    adopted,
    answers,
    carried,
    comparison,
    conflicts,
    deletes,
    effects,
    fence,
    findings,
    freshness,
    lost_keys,
    refusals,
    repair,
    reports,
    status,
    switches,
)
from siteswitch_lab.judge.history import History
from siteswitch_lab.judge.record import Record
from siteswitch_lab.judge.verdicts import OF_LARGE_RUNS, PROMISES, SCENARIO, Ledger, Verdict


def judge(record: Record) -> list[Verdict]:
    gc.disable()  # The index is millions of small objects, which the collector would walk again and again.
    try:
        history, ledger = History(record), Ledger()
        promises = fence, switches, refusals, reports, findings, deletes, answers, freshness, effects, repair
        for module in (*promises, lost_keys, carried, conflicts, status, adopted, comparison):
            module.check(history, ledger)
    finally:
        gc.enable()
    for step in record.steps:
        if step.role == "expectation":
            ledger.note(SCENARIO, "expectations", 1)
            if not step.result["held"]:
                ledger.offend(SCENARIO, None, f"at {step.start:.1f} s, expected: {step}")
        elif step.role == "premise" and not step.result["held"]:
            ledger.doubt(SCENARIO, f"the run did not bring this about: {step}")
    # The plan is written before the run, so a promise cannot be dropped for want of evidence.
    untested = {name for step in record.steps if step.role == "plan" for name in step.result["untested"]}
    judged = (*PROMISES, *OF_LARGE_RUNS) if record.cells else PROMISES
    return [ledger.verdict(promise, tested=promise.name not in untested) for promise in judged]
