"""A failover that an operator has armed beforehand."""

import time
from datetime import datetime

from siteswitch_lab.drills.base import cut_off, expect_writes, repair, stall, unstall
from siteswitch_lab.judge.record import Step
from siteswitch_lab.judge.trial import StuckError, Trial
from siteswitch_lab.link.conditions import COPIED_STORES

AROUND_SECONDS = 4
_FIRING_SECONDS = 120


def arm(trial: Trial, lose_at_most: int) -> None:
    trial.require(trial.command("arm", "--to", trial.standby, "--lose-at-most", str(lose_at_most)), "done")
    armed = trial.command("status").result.get("armed") or {}
    trial.expect(armed.get("to") == trial.standby, "`status` says that it is armed", armed)


def await_firing(trial: Trial, outcome: str) -> Step:
    """Records the failover as if it had been ordered when it fired, so that the checker holds it to the same."""
    site = trial.standby

    def has_ended() -> bool:
        return bool((trial.command("status", "--via", site).result.get("disarmed") or {}).get("reason"))

    if not trial.wait_until(has_ended, _FIRING_SECONDS):
        trial.expect(False, "the armed failover fires, and ends")
        raise StuckError
    history = trial.command("history", "--via", site).result["operations"]
    fired = [operation for operation in history if operation["type"] == "failover"][-1]
    start = trial.now() - (time.time() - datetime.fromisoformat(fired["started"]).timestamp())
    exit_code = {"done": 0, "refused": 3}.get(fired["outcome"], 5)
    step = trial.note(Step("command", "failover", ["--to", site], start, start + fired["seconds"], exit_code, fired))
    trial.require(step, outcome)
    if outcome == "done":
        trial.writer = site
        trial.failovers.append(step)
        trial.report(step)
    return step


def cut_the_power(trial: Trial, lose_at_most: int) -> Step:
    arm(trial, lose_at_most)
    with trial.load():
        time.sleep(AROUND_SECONDS)
        trial.fault("kill", trial.writer)
        time.sleep(2 * AROUND_SECONDS)  # Asking for the status would compete with it.
        failover = await_firing(trial, "done")
        expect_writes(trial, "with no operator")
    trial.survey(failover)
    return failover


def armed_failover(trial: Trial) -> None:
    """An armed failover declines a loss beyond its consent; armed again, it answers a power cut with no operator."""
    arm(trial, 0)
    with trial.load(file_share=0.3):
        time.sleep(2)
        stall(trial, *COPIED_STORES)
        time.sleep(AROUND_SECONDS)
        cut_off(trial, trial.writer)
        declined = await_firing(trial, "refused")
        trial.expect("would lose" in declined.result["reason"], "it names the loss", declined.result["reason"])
        unstall(trial, *COPIED_STORES)
        trial.fault("heal")
        expect_writes(trial, "at the old site, with no operator")
    trial.settle(drained=True)
    status = trial.command("status").result
    trial.expect(status["armed"] is None and status["disarmed"]["cause"] == "declined", "declining disarms it", status)
    cut_the_power(trial, 1_000_000)
    repair(trial)
    trial.expect(trial.command("status").result["armed"] is None, "firing disarms it")
