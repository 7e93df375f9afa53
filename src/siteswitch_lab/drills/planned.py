"""Planned switches and harmless commands, reduced from public bug reports."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait

from siteswitch_lab.drills.backdoor import Backdoor
from siteswitch_lab.drills.base import stall, switch_under_load, unstall
from siteswitch_lab.judge.record import epoch_of
from siteswitch_lab.judge.trial import Trial
from siteswitch_lab.judge.workload import key_at

LIMIT_SECONDS = 60


def hung_database(trial: Trial) -> None:
    """The writer's database hangs while a switch drains, and wakes after the deadline.

    After patroni #3106 and repmgr #503.
    """
    _hang_database(trial, "check")


def hung_fence(trial: Trial) -> None:
    """The writer's database hangs once a switch has begun to fence it, and wakes after the deadline."""
    _hang_database(trial, "fence")


def _hang_database(trial: Trial, step: str) -> None:
    old = trial.writer
    databases = [node["name"] for node in trial.info["nodes"] if (node["place"], node["role"]) == (old, "rows")]
    with trial.load(), ThreadPoolExecutor(1) as background:
        trial.fault("lag", "rows", 2)  # Keeps the switch busy for long enough to be hit.
        time.sleep(4)
        running = background.submit(trial.command, "switch", "--to", trial.standby)
        trial.wait_for_operation(running.done, step)
        trial.fault("pause", *databases)
        trial.premise(not running.done(), "a switch still running when the database hangs")
        waking = trial.now() + LIMIT_SECONDS + 2
        trial.expect(bool(wait([running], LIMIT_SECONDS).done), f"the switch ends within {LIMIT_SECONDS} s of the hang")
        time.sleep(max(0, waking - trial.now()))
        trial.fault("lag", "rows", 0)
        trial.fault("resume", *databases)
        switch = trial.require(running.result(), "aborted", "done")
        trial.settle()
        time.sleep(3)
        trial.settle()
        trial.expect(trial.writer == switch.result["writer"], "the site that the switch named is the one that writes")
    switch_under_load(trial)


def aborted_switches(trial: Trial) -> None:
    """Switches wait for a stalled store and are aborted: in good time, and just as the store catches up."""
    with trial.load(), ThreadPoolExecutor(1) as background:
        for store, catches_up in (("rows", False), ("blobs", False), ("rows", True), ("blobs", True)):
            stall(trial, store)
            time.sleep(3)
            running = background.submit(trial.command, "switch", "--to", trial.standby)
            trial.premise(bool(trial.wait_for_operation(running.done, "drain")), "a switch that waits for the standby")
            time.sleep(1)
            if catches_up:
                unstall(trial, store)
            trial.command("abort", "--via", trial.dice.choice(list(trial.target.urls)))
            trial.require(running.result(), "aborted", *["done"] * catches_up)
            unstall(trial, store)
            trial.settle()
    switch_under_load(trial)


def busy_housekeeping(trial: Trial) -> None:
    """Switches finish while vacuum and heartbeats keep the stores busy.

    After redis #4027, where background traffic kept a drain from ever ending.
    """
    stop = threading.Event()

    def vacuum() -> None:
        while not stop.wait(0.2):
            for site in trial.target.urls:
                Backdoor(trial.info, site).vacuum()

    with trial.load(), ThreadPoolExecutor(1) as background:
        vacuuming = background.submit(vacuum)
        try:
            for _ in range(4):
                time.sleep(4)
                trial.switch()
            time.sleep(2)
        finally:
            stop.set()
        vacuuming.result()


def preflight(trial: Trial) -> None:
    """A dry run passes an empty store, and not one missing file or an unfinished first copy.

    After GitLab #273194 and ceph #29094.
    """
    standby = trial.standby
    files = trial.send("GET", [key_at("media", number) for number in trial.workload.files])
    trial.premise(all(read.status == 404 for read in files), "a site with no files")
    trial.require(trial.command("switch", "--to", standby, "--dry-run"), "done")

    def expect_not_caught_up(what: str) -> None:
        result = trial.command("switch", "--to", standby, "--dry-run").result
        trial.expect(
            result.get("outcome") == "refused" and bool(result.get("reason")),
            f"{what} is refused, with a reason",
            result,
        )

    stall(trial, "blobs")
    trial.premise(trial.send("PUT", [key_at("media", 0)])[0].acknowledged, "one file that cannot be copied")
    time.sleep(5)
    expect_not_caught_up("a dry run with one file missing")
    unstall(trial, "blobs")
    trial.settle(drained=True)

    stall(trial, "rows", "content", "blobs")
    for name in ("wipe", "start"):
        trial.fault(name, standby)
    trial.wait_for_stores(standby)
    with trial.load():
        time.sleep(5)
        expect_not_caught_up("a dry run toward a site whose first copy is unfinished")
        unstall(trial, "rows", "content", "blobs")
        trial.rejoin()
    switch_under_load(trial)


def harmless_commands(trial: Trial) -> None:
    """Every status, report and dry run under load changes no epoch and refuses no write.

    After pulsar #16661.
    """
    standby = trial.standby
    commands = [("status",), ("report",), ("history",), ("check",), ("conflicts", "list"), ("reconcile", "--dry-run")]
    commands += [(move, "--to", standby, "--dry-run") for move in ("switch", "failover")]
    with trial.load(conditional_share=0):
        time.sleep(2)
        for site in trial.target.urls:
            for name, *args in commands:
                trial.command(name, *args, "--via", site)
        time.sleep(2)
    writes = [call for call in trial.calls() if call.method != "GET"]
    epochs = {epoch_of(call.version) for call in writes if call.acknowledged}
    trial.expect(len(epochs) == 1, "every write is in one epoch", epochs)
    # Finding nothing to delete, or losing a race for a hot key, has nothing to do with the commands.
    statuses = [call.status for call in writes if not call.acknowledged and call.status not in (404, 409)]
    trial.expect(not statuses, "no write is refused or left unanswered", statuses[:20])
    switch_under_load(trial)
