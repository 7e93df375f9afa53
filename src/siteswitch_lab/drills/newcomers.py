"""Drills in which a new site or a new witness takes a seat, and an old one is retired, under load."""

import time
from concurrent.futures import ThreadPoolExecutor

from siteswitch_lab.drills.base import expect_no_failed_write, expect_writes, lose_writer, repair, switch_under_load
from siteswitch_lab.judge.trial import RECOVERY_SECONDS, Trial
from siteswitch_lab.plan import PRODUCT_ROLES

_AWAY_SECONDS = 4


def _add(trial: Trial, name: str, *, witness: bool = False) -> None:
    with trial.load():
        trial.fault("add", name, witness=witness)
    trial.aim_at(*trial.target.urls, *([] if witness else [name]))


def _await_ready(trial: Trial, name: str) -> None:
    def is_ready() -> bool:
        seats = trial.status().get("seats") or {}
        return seats.get("guest") == name and seats["guest_ready"]

    trial.expect(trial.wait_until(is_ready, RECOVERY_SECONDS), f"{name} becomes ready", trial.status().get("sites"))


def _place(trial: Trial, *words: str) -> None:
    trial.require(trial.command("place", *words), "done")


def _pids(trial: Trial, *places: str) -> dict[str, int | None]:
    nodes = (node for place in places for node in trial.lab.nodes(place) if node.role in PRODUCT_ROLES)
    return {node.name: trial.lab.pid(node.name) for node in nodes}


def new_site(trial: Trial) -> None:
    """The site moves to north, which is new, and east is retired. No write fails, and no process is restarted."""
    pids = _pids(trial, "east", "west", "witness")
    _add(trial, "north")
    with trial.load():
        _place(trial, "add", "north", "--mbit", "200")
        trial.expect(trial.status()["sites"]["north"]["state"] == "guest", "`status` shows north as the guest")
        trial.require(trial.command("switch", "--to", "north"), "refused")
        trial.require(trial.command("switch", "--to", "west"), "done")
        _await_ready(trial, "north")
        _place(trial, "replace", "east", "--with", "north")
        time.sleep(2)
        trial.require(trial.command("switch", "--to", "north"), "done")
        time.sleep(2)
    trial.aim_at("west", "north")
    with trial.load():
        _place(trial, "remove", "east")
        time.sleep(2)
    expect_no_failed_write(trial)
    trial.expect(_pids(trial, "east", "west", "witness") == pids, "no process has been restarted")
    trial.fault("kill", "east")
    trial.require(trial.command("check"), "done")
    trial.require(trial.command("audit"), "done")
    failover = lose_writer(trial, 2, "rows", "blobs")
    trial.expect(failover.result["complete"], "the two sites that remain make a complete report")
    repair(trial)


def other_witness(trial: Trial) -> None:
    """The witness is lost for good, and another takes its seat. That one then carries a failover."""
    _add(trial, "observer", witness=True)
    with trial.load():
        trial.fault("kill", "witness")
        _place(trial, "add", "observer")
        _await_ready(trial, "observer")
        _place(trial, "replace", "witness", "--with", "observer")
        _place(trial, "remove", "witness")
        trial.fault("start", "witness")
        time.sleep(2)
    expect_no_failed_write(trial)
    trial.expect("witness" not in trial.status()["places_answering"], "the retired witness counts for nothing")
    failover = lose_writer(trial, 2, "rows")
    trial.expect(failover.result["complete"], "the new witness makes the report complete")
    repair(trial)
    switch_under_load(trial)


def troubled_move(trial: Trial) -> None:
    """Each place loses its power while north fills, and again while a seat is shared. The move ends all the same."""
    _add(trial, "north")
    with trial.load():
        _place(trial, "add", "north", "--mbit", "0.01")
        for place in ("north", "west", "witness", "east"):
            trial.premise(not trial.status()["sites"]["north"]["ready"], f"north is still filling when {place} is lost")
            _lose(trial, place)
        _place(trial, "add", "north")
        _close_puts_in_flight(trial)
        for lost in ("guest", "standby", "witness", "writer"):
            seats = _await_seats(trial)
            _await_ready(trial, seats["guest"])
            _lose_while_shared(trial, seats, lost)
        if (seats := _await_seats(trial))["guest"] == "north":
            _close_puts_in_flight(trial)
            _await_ready(trial, "north")
            _place(trial, "replace", "west", "--with", "north")
    trial.aim_at("east", "north")
    _place(trial, "remove", "west")
    switch_under_load(trial)
    trial.require(trial.command("audit"), "done")


def _lose(trial: Trial, place: str) -> None:
    trial.fault("kill", place)
    if place != trial.writer:
        expect_writes(trial, f"without {place}")
    time.sleep(_AWAY_SECONDS)
    trial.fault("start", place)
    trial.settle()
    expect_writes(trial, f"once {place} is back")


def _close_puts_in_flight(trial: Trial) -> None:
    """The writer's power cut has left them `maybe_lost`, and `place replace` is refused while a finding is open."""
    trial.require(trial.command("reconcile"), "done")


def _await_seats(trial: Trial) -> dict[str, str]:
    """Who has each part, once no seat is shared."""
    trial.settle()
    trial.expect(
        trial.wait_until(lambda: (trial.status().get("seats") or {}).get("shared", 1) is None), "no seat stays shared"
    )
    guest = trial.status()["seats"]["guest"]
    standby = "west" if guest == "north" else "north"
    return {"guest": guest, "standby": standby, "witness": "witness", "writer": trial.writer}


def _lose_while_shared(trial: Trial, seats: dict[str, str], lost: str) -> None:
    def is_shared() -> bool:
        return bool((trial.status().get("seats") or {}).get("shared"))

    trial.fault("lag", "blobs", 1.5)  # The seat stays shared until the guest has caught up.
    with ThreadPoolExecutor(1) as background:
        replacing = background.submit(trial.command, "place", "replace", seats["standby"], "--with", seats["guest"])
        trial.wait_until(lambda: replacing.done() or is_shared(), every=0.02)
        trial.premise(not replacing.done(), f"the seat is shared when the {lost} is lost")
        _lose(trial, seats[lost])
        trial.require(replacing.result(), "done", "aborted", "needs_attention", "unknown")
    trial.fault("lag", "blobs", 0)
