"""One node of each role fails, in each place, on a lab that replicates everything."""

import re
import time
from collections.abc import Callable, Sequence
from functools import partial

from obstore.exceptions import BaseError

from siteswitch_lab.drills.backdoor import Backdoor
from siteswitch_lab.drills.base import expect_writes, switch_under_load
from siteswitch_lab.judge.record import show_version
from siteswitch_lab.judge.trial import Trial
from siteswitch_lab.judge.workload import key_at
from siteswitch_lab.link.conditions import COPIED_STORES
from siteswitch_lab.plan import SITE_ROLES
from siteswitch_lab.servers import server_for
from siteswitch_lab.servers.patroni import Patroni

DOWN_SECONDS = 3
# At the writer, enough of each to strike the scribe in office, the primary, and the Garage node that its peers prefer.
_STRUCK = {"scribe": 2, "rows": 2, "blobs": 3}


def _each_node(trial: Trial, episode: Callable[[str], None], roles: Sequence[str] = SITE_ROLES) -> None:
    names = [f"{trial.writer}-{role}-{n}" for role in roles for n in range(_STRUCK.get(role, 1))]
    names += [*(f"{trial.standby}-{role}-0" for role in roles), "witness-keeper-0"]
    # With fewer uploads and deletes, the spaces between them would be measured as gaps. So would the end of the load.
    with trial.load(file_share=0.15, delete_share=0.15):
        time.sleep(2)
        for name in names:
            episode(name)
            for site in trial.target.urls:
                trial.wait_for_stores(site)
            # The next fault must find a replica that Patroni may promote.
            server_for(trial.lab.folder, trial.lab.nodes(trial.writer, "rows")[0]).settle()
            trial.settle()
            time.sleep(2)
    switch_under_load(trial)


def _go_without(trial: Trial, name: str, fault: str, cure: str) -> None:
    trial.fault(fault, name)
    time.sleep(DOWN_SECONDS)
    expect_writes(trial, f"without {name}")
    trial.fault(cure, name)


def killed_nodes(trial: Trial) -> None:
    """One node of each role is killed in turn, and writes go on without it."""
    _each_node(trial, lambda name: _go_without(trial, name, "kill", "start"))


def frozen_nodes(trial: Trial) -> None:
    """One node of each role is frozen in turn, and wakes after the others have moved on."""
    _each_node(trial, lambda name: _go_without(trial, name, "pause", "resume"))


def wiped_nodes(trial: Trial) -> None:
    """One node of each role in turn comes back with an empty disk."""
    _each_node(trial, lambda name: _go_without(trial, name, "wipe", "start"))


def filled_nodes(trial: Trial) -> None:
    """The disk of one node of each role that has one is full in turn, and writes go on without it."""
    _each_node(trial, lambda name: _go_without(trial, name, "fill", "free"), ("keeper", *COPIED_STORES))


def restored_nodes(trial: Trial) -> None:
    """One node of each role in turn comes back with an old copy of its disk."""

    def episode(name: str) -> None:
        trial.fault("snapshot", name)
        time.sleep(DOWN_SECONDS)
        _go_without(trial, name, "kill", "restore")

    _each_node(trial, episode)


def stores_go_back(trial: Trial) -> None:
    """A site's only copy of a store is restored from an old disk, and is repaired from the other site."""
    # The writer's rows are left out: losing those loses acknowledged writes, which takes a failover.
    names = [f"{trial.standby}-{role}-0" for role in ("rows", "content", "blobs")]
    names += [f"{trial.writer}-{role}-0" for role in ("content", "blobs", "cache")]
    for name in names:
        trial.fault("snapshot", name)
        with trial.load(file_share=0.2, delete_share=0.15):
            time.sleep(4)
        trial.settle(drained=True)
        with trial.load():
            trial.fault("restore", name)
            time.sleep(5)
            trial.settle()
    switch_under_load(trial)


def restored_primary(trial: Trial) -> None:
    """The primary returns on an old disk: first before Patroni has replaced it, and then after."""
    patroni = Patroni(trial.lab.folder, trial.lab.nodes(trial.writer, "rows")[0])
    with trial.load():
        for replaced in (False, True):
            name = patroni.leader()
            trial.fault("snapshot", name)
            for _ in range(3):
                time.sleep(1)
                Backdoor(trial.info, trial.writer).end_log_segment()
            if replaced:
                trial.fault("kill", name)
                expect_writes(trial, f"without {name}")
            trial.fault("restore", name)
            expect_writes(trial, f"once {name} is back")
            patroni.settle()
            trial.settle()
    switch_under_load(trial)


def hasty_wipes(trial: Trial) -> None:
    """Each site's Garage nodes are wiped in turn, too fast to refill. The lost files come back with no operator."""
    with trial.load(file_share=0.15, delete_share=0.15):
        time.sleep(5)
    for site in (trial.writer, trial.standby):
        trial.settle(drained=True)
        with trial.load(file_share=0):
            for node in trial.lab.nodes(site, "blobs"):
                trial.fault("wipe", node.name)
                time.sleep(DOWN_SECONDS)
                trial.fault("start", node.name)
                time.sleep(2)
        whole = trial.wait_until(partial(_has_every_file, trial, site), 60)
        trial.expect(whole, f"{site}'s files come back unread, within 60 s")
        logs = (trial.lab.log(auditor.name).read_text() for auditor in trial.lab.nodes(site, "auditor"))
        trial.premise(
            any(re.search("bodies had vanished|checking all of shard", log) for log in logs),
            f"a file with no copy left at {site}",
        )
    switch_under_load(trial)


def _has_every_file(trial: Trial, site: str) -> bool:
    """It reads at the other site, since a read that fails would raise the alarm."""
    reads = trial.send("GET", [key_at("media", n) for n in trial.workload.files], trial.target.other(site))
    try:
        stored = {name.rpartition("/")[2] for name in Backdoor(trial.info, site).blobs()}
    except BaseError:  # An object's blocks are gone, or the node has yet to reach its peers again.
        return False
    return all(f"{read.key}.{show_version(read.version)}" in stored for read in reads if read.status != 404)
