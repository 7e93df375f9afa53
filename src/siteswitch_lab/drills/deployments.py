"""Other shapes of deployment, and their routine upkeep."""

import time
from collections import Counter

from siteswitch_lab.drills.base import (
    expect_no_failed_write,
    expect_writes,
    findings,
    lose_writer,
    repair,
    switch_under_load,
)
from siteswitch_lab.judge.trial import Trial
from siteswitch_lab.plan import HARNESS_ROLES


def bare_site(trial: Trial) -> None:
    """A site with no content store and no cache goes through a switch, a failover, a rejoin and an audit."""
    trial.premise(set(trial.info["sites"][trial.writer]["stores"]) == {"rows", "blobs"}, "only rows and blobs")
    switch_under_load(trial)
    found = findings(trial, lose_writer(trial, 3, "rows", "blobs"))
    trial.premise(found["lost"] > 0, "a lost write")
    repair(trial)
    trial.settle(drained=True)
    trial.require(trial.command("check"), "done")
    trial.require(trial.command("audit"), "done")
    switch_under_load(trial)


def rolling_restart(trial: Trial) -> None:
    """Every harness process is stopped and started in turn, under load, and no write fails."""
    nodes = [node["name"] for node in trial.info["nodes"] if node["role"] in HARNESS_ROLES]
    with trial.load(delete_share=0.2):
        for name in nodes:
            time.sleep(1)
            trial.fault("restart", name)
            trial.expect(
                trial.wait_until(lambda: trial.command("check").exit_code == 0), f"`check` passes after {name}"
            )
        time.sleep(3)
    writes = [call for call in trial.calls() if call.method != "GET"]
    # Those three are answers to what was asked: nothing to delete, a lost race, a false condition.
    failed = Counter(f"{w.method} {w.status}" for w in writes if not w.acknowledged and w.status not in (404, 409, 412))
    trial.expect(not failed, f"none of {len(writes)} writes fails", dict(failed))
    switch_under_load(trial)


def rolling_upgrade(trial: Trial) -> None:
    """The next release replaces this one process by process, with switches and a rollback. No write fails."""
    nodes = [node["name"] for node in trial.info["nodes"] if node["role"] in HARNESS_ROLES]
    webs = [node["name"] for node in trial.info["nodes"] if node["role"] == "web"]
    level = trial.status()["level"]

    def roll(fault: str, names: list[str]) -> None:
        for name in names:
            trial.fault(fault, name)
            trial.expect(
                trial.wait_until(lambda: trial.command("check").exit_code == 0), f"`check` passes after {name}"
            )

    trial.fault("upgrade", *webs[::2])  # The load has no balancer, so those are restarted between loads.
    with trial.load(delete_share=0.2):
        roll("upgrade", nodes[::2])
        trial.require(trial.command("upgrade", "--finish"), "refused")
        trial.switch()
        roll("downgrade", nodes[::2])
        trial.switch()
        roll("upgrade", nodes)
        trial.require(trial.command("upgrade", "--finish"), "refused")
    trial.fault("upgrade", *webs[1::2])
    trial.wait_until(lambda: trial.command("upgrade").exit_code == 0)
    with trial.load(delete_share=0.2):
        time.sleep(2)
        trial.expect(trial.status()["level"] == level, "the level stays until the upgrade is finished")
        trial.require(trial.command("upgrade", "--finish"), "done")
        trial.require(trial.command("rekey"), "done")
        trial.expect(trial.status()["level"] == level + 1, "the level has risen")
        trial.switch()
    expect_no_failed_write(trial)
    trial.fault("downgrade", "witness")
    time.sleep(3)
    trial.expect("witness" not in trial.status()["places_answering"], "the earlier release is shut out")
    expect_writes(trial, "without the witness")
    trial.fault("upgrade", "witness")
    trial.expect(trial.wait_until(lambda: "witness" in trial.status()["places_answering"]), "the witness is back")
