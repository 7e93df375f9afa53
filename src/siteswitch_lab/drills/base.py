"""What a drill is, and the moves that many of them share."""

import time
from collections import Counter
from collections.abc import Callable, Collection, Mapping
from dataclasses import dataclass, field
from typing import Any

from siteswitch_lab.judge.record import Key, Step
from siteswitch_lab.judge.trial import Trial
from siteswitch_lab.judge.verdicts import ONE_WRITER, PLANNED, PRECISE, REPORT, Promise
from siteswitch_lab.judge.workload import LOADS, Workload, key_at, named_load

NO_FAILOVER = (REPORT, PRECISE)
NO_MOVE = (ONE_WRITER, PLANNED, *NO_FAILOVER)


@dataclass(frozen=True)
class Drill:
    name: str
    script: Callable[[Trial], Any]
    untested: Collection[Promise] = ()
    lab: Mapping[str, Any] = field(default_factory=dict)  # Options of `Lab.up` that it depends on.
    workload: Workload | None = None  # Its own, in place of the one that `--load` and `--rate` give.

    @property
    def story(self) -> str:
        return (self.script.__doc__ or "").partition("\n")[0]


def workload(rate: float, seed: int = 0, load: str = "standard") -> Workload:
    """The load's mix, with conditions and resends, on few enough keys to read them all after every failover."""
    pages = max(1000, int(rate * 10))
    conditional = max(0.1, LOADS[load].conditional_share)
    return named_load(load, pages, pages // 10, rate, conditional_share=conditional, idempotent_share=0.2, seed=seed)


def stall(trial: Trial, *stores: str) -> None:
    for store in stores:
        trial.fault("stall", store)


def unstall(trial: Trial, *stores: str) -> None:
    for store in stores:
        trial.fault("unstall", store)


def cut_off(trial: Trial, site: str) -> None:
    for other in (trial.target.other(site), "witness"):
        trial.fault("cut", site, other)


def lose_writer(trial: Trial, seconds_behind: float, *stores: str, **load: float) -> Step:
    """Stall those stores under load, kill the writing site, fail over, and read every key."""
    with trial.load(**load):
        time.sleep(3)
        stall(trial, *stores)
        time.sleep(seconds_behind)
        trial.fault("kill", trial.writer)
        failover = trial.failover()
        time.sleep(3)
    trial.survey(failover)
    unstall(trial, *stores)
    return failover


def expect_writes(trial: Trial, when: str) -> None:
    """That writes go on at all. How long they stopped is measured, and is in the run's `write_gaps`."""
    keys = [key_at("page", n) for n in trial.workload.pages[-4:]] + [key_at("media", trial.workload.files[-1])]
    taken: set[Key] = set()

    def all_taken() -> bool:
        waiting = [key for key in keys if key not in taken]
        taken.update((call.kind, call.key) for call in trial.send("PUT", waiting) if call.acknowledged)
        return len(taken) == len(keys)

    trial.expect(trial.wait_until(all_taken), f"pages and files are written {when}")


def expect_no_failed_write(trial: Trial) -> None:
    writes = [call for call in trial.calls() if call.method != "GET"]
    # Those four are answers to what was asked: another site writes, nothing to delete, a lost race, a false condition.
    failed = Counter(
        f"{w.method} {w.status} at {w.site}" for w in writes if not (w.acknowledged or w.status in (307, 404, 409, 412))
    )
    trial.expect(not failed, f"none of {len(writes)} writes fails", dict(failed))


def findings(trial: Trial, failover: Step) -> Counter[str]:
    return Counter(line.finding for line in trial.report(failover).findings)


def repair(trial: Trial) -> None:
    """Start the lost site and rejoin it, with clients reading there from its first instant."""
    with trial.load():
        trial.fault("start", trial.standby)
        trial.rejoin()


def switch_under_load(trial: Trial) -> None:
    with trial.load():
        trial.settle()
        time.sleep(3)
        trial.switch()
        time.sleep(3)
