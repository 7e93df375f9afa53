"""Emergencies reduced from public incidents and bug reports."""

import time
from concurrent.futures import ThreadPoolExecutor

from siteswitch_lab.drills.backdoor import Backdoor
from siteswitch_lab.drills.base import (
    cut_off,
    findings,
    lose_writer,
    repair,
    stall,
    switch_under_load,
    unstall,
)
from siteswitch_lab.judge.record import Step
from siteswitch_lab.judge.trial import Trial
from siteswitch_lab.judge.workload import key_at
from siteswitch_lab.link.conditions import COPIED_STORES

PARTITION_SECONDS = 43


def long_partition(trial: Trial) -> None:
    """The writer is cut off for 43 s while clients go on writing to it.

    After GitHub's incident of October 2018. Both sites end up with edits to the same pages, and the operator asks to
    switch back before the old site has rejoined.
    """
    old = trial.writer
    with trial.load(stray_share=0.4):
        time.sleep(2)
        trial.fault("lag", "rows", 4)
        time.sleep(4)
        stall(trial, "rows")  # A lag lets rows through in bursts, and a cut just after one would strand almost none.
        time.sleep(2)
        cut_off(trial, old)
        healing = trial.now() + PARTITION_SECONDS
        time.sleep(5)
        failover = trial.failover()
        trial.survey(failover)
        time.sleep(max(0, healing - trial.now()))
        unstall(trial, "rows")
        trial.fault("lag", "rows", 0)
        trial.fault("heal")
        early = trial.command("switch", "--to", old)
        trial.require(early, "refused")
        trial.rejoin()
    states = {line.state for line in trial.report(failover).findings if line.finding in ("lost", "maybe_lost")}
    trial.premise({"restored", "conflict"} <= states, "stranded writes both to replay and to keep as conflicts")
    switch_under_load(trial)


def bodies_without_rows(trial: Trial) -> None:
    """Content, files and cache entries reach the standby, and their rows never do.

    After GitHub's incident of September 2012, when reused identifiers showed one user's data to another.
    """
    old, new = Backdoor(trial.info, trial.writer), Backdoor(trial.info, trial.standby)
    keys = [key_at("page", n) for n in trial.workload.pages[-50:]] + [
        key_at("media", n) for n in trial.workload.files[-10:]
    ]
    trial.send("DELETE", keys)
    trial.settle(drained=True)
    stall(trial, "rows")
    lost = {call.write for call in trial.send("PUT", keys) if call.acknowledged}
    trial.send("GET", keys)
    arrived = trial.wait_until(lambda: len(lost & new.writes_in_content()) >= 10, 20)
    trial.premise(arrived, "ten new pages' content at the standby, without their rows")

    def plant() -> bool:
        """A read need not fill the cache: an eviction may overtake it, or the node may trail the last deletes."""
        trial.send("GET", keys)
        return old.copy_cached_bodies(new, lost) >= 10

    trial.note(Step("fault", "plant", [trial.standby], trial.now(), trial.now()))
    trial.premise(trial.wait_until(plant, 20), "ten of their cache entries planted at the standby")
    lose_writer(trial, 1)
    unstall(trial, "rows")
    trial.send("PUT", keys[::2])
    trial.send("GET", keys)
    repair(trial)
    switch_under_load(trial)


def new_writer_lost(trial: Trial) -> None:
    """The new writer is lost 6 s after a switch, with nothing yet copied back.

    After GitHub's incident of May 2020.
    """
    with trial.load(delete_share=0.15):
        time.sleep(3)
        switch = trial.switch()
        stall(trial, *COPIED_STORES)
        time.sleep(6)
        trial.fault("kill", trial.writer)
        failover = trial.failover()
        time.sleep(2)
    trial.expect(failover.result["epoch"] > switch.result["epoch"], "going back opens a later epoch")
    trial.survey(failover)
    found = findings(trial, failover)
    trial.premise(found["lost"] + found["maybe_lost"] > 0 < found["resurrected"], "stranded edits and deletes")
    unstall(trial, *COPIED_STORES)
    repair(trial)
    switch_under_load(trial)


def interrupted_rejoin(trial: Trial) -> None:
    """The old site restarts unattended, and its rejoin is killed midway.

    After canonical/postgresql-operator #1173, where a rewind destroyed the only copy of acknowledged rows.
    """
    failover = lose_writer(trial, 6, *COPIED_STORES)
    found = findings(trial, failover)
    trial.premise(found["lost"] + found["maybe_lost"] >= 20, "twenty writes that exist only at the old site")
    controllers = [node["name"] for node in trial.info["nodes"] if node["role"] == "controller"]
    with trial.load(), ThreadPoolExecutor(1) as background:
        trial.fault("start", trial.standby)
        trial.wait_for_stores(trial.standby)
        time.sleep(5)
        first = background.submit(trial.command, "rejoin", "--site", trial.standby)
        trial.wait_for_operation(first.done)
        time.sleep(0.2)
        trial.premise(not first.done(), "a rejoin still running when its controller is killed")
        for name in ("kill", "start"):
            trial.fault(name, *controllers)
        first.result()
        trial.rejoin()
    switch_under_load(trial)


def stranded_resends(trial: Trial) -> None:
    """Failovers behind a stalled cache, while every write may be resent.

    Random drills found three bugs here: the resend of a lost write overtook a newer one; revisions that had been
    collected were taken for lost; and a resend in flight was reported although its first try had arrived.
    """
    busy = {"pages": trial.workload.pages[:100], "writes_per_second": trial.workload.writes_per_second * 3}
    with trial.load(idempotent_share=1, **busy):
        for rows_behind in (0, 2, 0, 2):
            time.sleep(2)
            stall(trial, "cache")
            trial.fault("lag", "rows", rows_behind)
            time.sleep(4)
            cut_off(trial, trial.writer)
            trial.survey(trial.failover())
            time.sleep(3)
            unstall(trial, "cache")
            trial.fault("lag", "rows", 0)
            trial.fault("heal")
            trial.rejoin()
            trial.settle()
    switch_under_load(trial)
