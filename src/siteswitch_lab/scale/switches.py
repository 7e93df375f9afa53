"""A large run's planned switches. Every order is counted before it is given, whatever becomes of it."""

import time
from collections.abc import Collection
from typing import Any

from siteswitch_lab.bench.base import Figures
from siteswitch_lab.bench.pause import AFTERMATH_SECONDS
from siteswitch_lab.judge.record import Step
from siteswitch_lab.judge.trial import RECOVERY_SECONDS, Trial
from siteswitch_lab.plan import Node, Plan

TRIES = 4
_APART_S = 5


class Switches:
    def __init__(self, trial: Trial) -> None:
        self._trial = trial
        self.tries: list[Figures] = []
        """One that a time limit cut short keeps the outcome `unfinished`."""

    def order(self, phase: str, *options: str) -> Step:
        trial = self._trial
        self.tries.append(noted := {"phase": phase, "to": trial.standby, "at": trial.now(), "outcome": "unfinished"})
        step = trial.command("switch", "--to", trial.standby, *options)
        noted |= {name: step.result.get(name) for name in ("outcome", "reason", "write_pause_seconds")}
        noted["seconds"] = round(step.end - step.start, 1)
        return step

    def move(self, phase: str) -> None:
        """An operator gives a refused or aborted switch again once the standby is ready, a few times at most."""
        trial = self._trial
        for tries_left in reversed(range(TRIES)):
            trial.lift_lags()
            step = trial.require(self.order(phase), "done", *(("refused", "aborted") if tries_left else ()))
            time.sleep(AFTERMATH_SECONDS)
            if step.result["outcome"] == "done":
                break
            trial.wait_until(self.standby_is_ready, RECOVERY_SECONDS)
        trial.draw_lags()
        # A fixed wait would meet the lags, and every timer of the harness, at the same point each time.
        time.sleep(_APART_S - AFTERMATH_SECONDS + trial.dice.uniform(-1, 1))

    def standby_is_ready(self) -> bool:
        return bool(self._trial.status().get("sites", {}).get(self._trial.standby, {}).get("ready"))


def is_struck(plan: Plan, site: str, lost: Collection[Node], result: dict[str, Any]) -> bool:
    """Whether a switch to that site ended as it must when those nodes go at the worst moment. Only a small lab has
    all of a shard on one machine, so on any other a switch must be done, aborted or refused."""
    outcome, reason = result.get("outcome"), str(result.get("reason"))
    gone = [all(node in lost for node in plan.shard(site, number)) for number in range(plan.options.shards)]
    if outcome == "unknown":  # A site that has lost every database cannot record a refusal.
        return all(gone) and "could not be recorded" in reason
    return outcome == "needs_attention" and any(gone) and f"{site} took over, but cannot take" in reason
