"""A shard's two database nodes fail in the ways that tempt Patroni to promote the wrong one."""

import signal
import time
from contextlib import suppress
from functools import partial

import psutil

from siteswitch_lab import processes
from siteswitch_lab.configs import DATABASE
from siteswitch_lab.drills.base import expect_writes, switch_under_load
from siteswitch_lab.judge.record import Step
from siteswitch_lab.judge.trial import Trial
from siteswitch_lab.judge.workload import key_at
from siteswitch_lab.servers.patroni import Patroni
from siteswitch_lab.waiting import wait_for

_ALONE_SECONDS = 25
"""Longer than a dead leader's key lasts."""


def _wake_the_old_primary(trial: Trial, primary: Patroni, replica: Patroni) -> None:
    trial.fault("pause", primary.node.name)
    expect_writes(trial, f"without {primary.node.name}")
    # Its server wakes well before its Patroni, and meanwhile answers as a primary.
    patroni, *server = primary.roots()
    processes.send(processes.family(server) - {patroni}, signal.SIGCONT)
    time.sleep(5)
    trial.fault("resume", primary.node.name)


def _senders(member: Patroni, doing: str = "") -> set[int]:
    """The server's processes that answer the other node: its probe, and its stream if this is the primary."""
    found = set[int]()
    for pid in processes.family(member.roots()):
        with suppress(psutil.Error):
            title = " ".join(psutil.Process(pid).cmdline())
            found |= {pid} if "walsender" in title and doing in title and DATABASE not in title else set()
    return found


def _cut_from_each_other(trial: Trial, primary: Patroni, replica: Patroni) -> None:
    """Each stops answering the other, and still answers the guards and etcd."""
    senders, end = set[int](), time.monotonic() + 5
    while time.monotonic() < end:
        senders |= _senders(primary) | _senders(replica)
        processes.send(senders, signal.SIGSTOP)
        time.sleep(0.5)
    trial.premise(len(senders) >= 3, "the stream and both probes cut")
    expect_writes(trial, "while the two database nodes are cut from each other")
    trial.fault("resume", primary.node.name, replica.node.name)


def _return_alone(fault: str, trial: Trial, whole: Patroni, harmed: Patroni) -> None:
    trial.fault("snapshot", harmed.node.name)
    _settle(trial, whole)  # To copy a disk freezes its node.
    time.sleep(2)
    trial.fault("kill", whole.node.name, harmed.node.name)
    trial.fault(fault, harmed.node.name)
    trial.fault("start", harmed.node.name)
    time.sleep(_ALONE_SECONDS)
    trial.fault("start", whole.node.name)
    expect_writes(trial, f"once {whole.node.name} is back")


def _settle(trial: Trial, patroni: Patroni) -> None:
    time.sleep(2)
    patroni.settle()
    trial.settle()


def database_takeovers(trial: Trial) -> None:
    """The primary freezes, is cut from its replica, and dies while that returns on an old or empty disk."""
    members = [Patroni(trial.lab.folder, node) for node in trial.lab.folder.plan.shard(trial.writer, 0)]
    logs = [trial.lab.log(node.name) for role in ("auditor", "scribe") for node in trial.lab.nodes(trial.writer, role)]

    def rollbacks() -> int:
        return sum(log.read_text().count("has gone backwards") for log in logs)

    before = rollbacks()
    old_disk, empty_disk = partial(_return_alone, "restore"), partial(_return_alone, "wipe")
    with trial.load(file_share=0.15, delete_share=0.15):
        for episode in (_wake_the_old_primary, _cut_from_each_other, old_disk, empty_disk):
            _settle(trial, members[0])
            leader = members[0].leader()
            episode(trial, *sorted(members, key=lambda member: member.node.name != leader))
        _settle(trial, members[0])
    trial.expect(rollbacks() == before, "no database goes backwards")
    switch_under_load(trial)


def restarted_replica(trial: Trial) -> None:
    """The replica freezes and is restarted, and the primary loses its disk. The operator has the replica lead."""
    members = [Patroni(trial.lab.folder, node) for node in trial.lab.folder.plan.shard(trial.writer, 0)]
    with trial.load(file_share=0.15, delete_share=0.15):
        _settle(trial, members[0])
        leader = members[0].leader()
        [name] = [member.node.name for member in members if member.node.name != leader]
        trial.fault("pause", name)
        time.sleep(2)
        trial.fault("kill", leader, name)
        trial.fault("wipe", leader)
        trial.fault("start", name)
        asks = f"patronictl failover --candidate {name}"
        wait_for(trial.lab.folder, f"{name} to ask for the operator", lambda: asks in trial.lab.log(name).read_text())
        members[0].control("failover", "--candidate", name)
        expect_writes(trial, f"once {name} has taken over")
        trial.fault("start", leader)
        _settle(trial, members[0])
    # What the primary committed while its replica was frozen went with its disk.
    trial.require(trial.command("reconcile", "--give-up-on", trial.standby), "done")
    switch_under_load(trial)


def stalled_replica(trial: Trial) -> None:
    """The replica stalls while writes get no answer and are read, and then takes over without them."""
    members = [Patroni(trial.lab.folder, node) for node in trial.lab.folder.plan.shard(trial.writer, 0)]
    with trial.load(file_share=0.15, delete_share=0.15):
        for _ in range(2):
            _settle(trial, members[0])
            leader = members[0].leader()
            primary, replica = sorted(members, key=lambda member: member.node.name != leader)
            # Only the stream stops. A replica that answered nothing would be dropped, and writes would go on.
            processes.send(_senders(primary, "streaming"), signal.SIGSTOP)
            trial.note(Step("fault", "pause", [replica.node.name], trial.now(), trial.now()))
            keys = [key_at("page", n) for n in trial.workload.pages[:8]]
            unanswered = [(call.kind, call.key) for call in trial.send("PUT", keys) if call.status == 504]
            trial.premise(bool(unanswered), "a write that the database did not answer")
            trial.send("GET", unanswered)
            trial.fault("kill", primary.node.name)
            trial.fault("resume", replica.node.name)
            expect_writes(trial, f"once {replica.node.name} has taken over")
            trial.fault("start", primary.node.name)
        _settle(trial, members[0])
    switch_under_load(trial)
