"""Cuts, skewed clocks and a full link."""

import itertools
import math
import time
from concurrent.futures import ThreadPoolExecutor

from siteswitch_lab.drills.base import expect_writes, lose_writer, repair, switch_under_load
from siteswitch_lab.judge.trial import Trial

QUICKLY = ("--drain-timeout-s", "6", "--max-pause-s", "15")
Cut = list[tuple[int, int]]  # Directions to drop, among the writer (0), the standby (1) and the witness (2).

ONE_WAY: list[Cut] = [[ends] for ends in itertools.permutations(range(3), 2)]
BOTH_WAYS: list[Cut] = [[(a, b), (b, a)] for a, b in itertools.combinations(range(3), 2)]
ISOLATIONS: list[Cut] = [[ends for [ends] in ONE_WAY if place in ends] for place in range(3)]


def _cut_around_switches(trial: Trial, delay: float | None) -> None:
    """With no delay, the cut comes before the switch. It stays until after the switch either way."""
    with trial.load(stray_share=0.3), ThreadPoolExecutor(1) as background:
        for cut in [*ONE_WAY, *BOTH_WAYS, *ISOLATIONS]:
            time.sleep(2)
            places, words = (trial.writer, trial.standby, "witness"), ("switch", "--to", trial.standby, *QUICKLY)
            if delay is not None:
                switch = background.submit(trial.command, *words)
                trial.wait_for_operation(switch.done)
                trial.wait_until(switch.done, delay, every=0.01)
            for sender, receiver in cut:
                trial.fault("cut", places[sender], places[receiver], one_way=True)
            if delay is None:
                time.sleep(1)
                if cut != ISOLATIONS[0]:
                    expect_writes(trial, "while the writer can reach one other place")
                switch = background.submit(trial.command, *words)
            trial.wait_until(switch.done, 25)
            time.sleep(2)
            trial.fault("heal")
            said = switch.result().result
            trial.settle()
            if said.get("outcome") in ("done", "aborted", "refused"):
                writer = places[said["outcome"] == "done"]
                trial.expect(trial.writer == writer, f"{writer} writes after a switch that is {said['outcome']}")
    switch_under_load(trial)


def cuts_before_switches(trial: Trial) -> None:
    """Each of twelve cuts among the three places, with a switch tried across it."""
    _cut_around_switches(trial, None)


def cuts_during_switches(trial: Trial) -> None:
    """Each of twelve cuts among the three places, as a switch hands over."""
    _cut_around_switches(trial, 0.25)


def cuts_after_switches(trial: Trial) -> None:
    """Each of twelve cuts among the three places, the moment that a switch has ended."""
    _cut_around_switches(trial, math.inf)


def skewed_clocks(trial: Trial) -> None:
    """The sites' clocks are ten minutes apart, one way and then the other, through switches and a failover."""
    for ahead in (trial.writer, trial.standby):
        trial.fault("clock", ahead, 300)
        trial.fault("clock", trial.target.other(ahead), -300)
        switch_under_load(trial)
        switch_under_load(trial)
    lose_writer(trial, 4, "rows", "blobs")
    repair(trial)
    for site in trial.target.urls:
        trial.fault("clock", site, 0)


def thin_link(trial: Trial) -> None:
    """Every link has room for a third of the puts' data. They go bare, none fails, and then they are carried again."""

    def share() -> float:
        return float(trial.status().get("carried_share") or 0)

    mbit = trial.workload.writes_per_second * 0.5 * 16384 * 8 / 1e6 / 3
    with trial.load(file_share=0.5, stray_share=0):
        trial.premise(trial.wait_until(lambda: share() > 0.99), "puts that are carried")
        began = trial.now()
        trial.fault("link", mbit=round(mbit, 1))
        time.sleep(20)
        trial.expect((thin := share()) < 0.9, "some puts go bare", thin)
        trial.fault("link", mbit=1000)
        trial.expect(trial.wait_until(lambda: share() > 0.99), "puts are carried again")
    failed = [c for c in trial.calls() if c.method == "PUT" and c.start > began and not 200 <= c.status < 500]
    trial.expect(not failed, "no put fails", len(failed))


def full_link(trial: Trial) -> None:
    """Uploads ask for three times what the link can carry; writes go on, and the standby catches up afterwards."""
    uploads_mbit = trial.workload.writes_per_second * 0.5 * 16384 * 8 / 1e6
    trial.fault("link", mbit=round(uploads_mbit / 3, 1))
    with trial.load(file_share=0.5, zipf=0):
        time.sleep(20)
        expect_writes(trial, "while the link is full")
        behind = trial.status()["sites"][trial.standby]["stores"]["blobs"]["behind_seconds"]
        trial.premise(behind is None or behind > 2, "files more than 2 s behind")
    trial.fault("link", mbit=1000)
    switch_under_load(trial)
