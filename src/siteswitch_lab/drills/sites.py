"""Whole places freeze, vanish, lose their disks, or stop all at once."""

import itertools
import random
import time

from siteswitch.journal.bookmark import Bookmark
from siteswitch.journal.log import FILE_NAME
from siteswitch_lab.drills.base import (
    expect_writes,
    findings,
    lose_writer,
    repair,
    stall,
    switch_under_load,
    unstall,
)
from siteswitch_lab.judge.trial import Trial
from siteswitch_lab.judge.workload import key_at
from siteswitch_lab.link.conditions import COPIED_STORES
from siteswitch_lab.plan import PRODUCT_ROLES
from siteswitch_lab.servers import server_for

CATCH_UP_SECONDS = 8


def frozen_site(trial: Trial) -> None:
    """The writer freezes with requests in hand, and wakes after a failover."""
    old = trial.writer
    with trial.load(stray_share=0.4, delete_share=0.15):
        trial.fault("lag", "rows", 2)
        time.sleep(5)
        trial.fault("pause", old)
        trial.survey(trial.failover())
        time.sleep(4)
        trial.fault("lag", "rows", 0)
        trial.fault("resume", old)
        time.sleep(5)
        trial.rejoin()
    switch_under_load(trial)


def second_failover(trial: Trial) -> None:
    """The new writer is lost too, before the old one has rejoined."""
    first = trial.writer
    lose_writer(trial, 4, "rows", "blobs")
    stall(trial, *COPIED_STORES)
    with trial.load():
        trial.fault("start", first)
        trial.wait_for_stores(first)
        time.sleep(3)
        trial.fault("kill", trial.writer)
        failover = trial.failover()
        time.sleep(2)
    trial.survey(failover)
    unstall(trial, *COPIED_STORES)
    repair(trial)
    switch_under_load(trial)


def standby_away(trial: Trial) -> None:
    """The standby is dead for a minute; the writer carries on, and the standby catches up by itself."""
    with trial.load():
        time.sleep(3)
        trial.fault("kill", trial.standby)
        time.sleep(5)
        expect_writes(trial, "without the standby")
        time.sleep(55)
        trial.fault("start", trial.standby)
        trial.settle()
    switch_under_load(trial)


def burnt_site(trial: Trial) -> None:
    """The lost site returns with empty disks; the operator gives up on its data, and it is rebuilt."""
    old = trial.writer
    failover = lose_writer(trial, 4, "content", "blobs")
    trial.premise(findings(trial, failover)["dangling"] > 10, "rows whose bodies are gone for good")
    trial.fault("wipe", old)
    with trial.load():
        trial.require(trial.command("reconcile", "--give-up-on", old), "done")
        returned = trial.now()
        trial.fault("start", old)
        trial.require(trial.command("switch", "--to", old), "refused")
        trial.rejoin()
    calls = trial.calls()
    existing = {(call.kind, call.key) for call in calls if call.phase == "survey" and call.status == 200}
    existing -= {(call.kind, call.key) for call in calls if call.method == "DELETE"}
    reads = [c for c in calls if c.site == old and c.sent > returned and (c.kind, c.key) in existing]
    denied = sorted({read.key for read in reads if read.status == 404})
    trial.expect(not denied, f'none of {len(reads)} reads at {old} of a key that exists is "not found"', denied[:10])
    switch_under_load(trial)


def blackouts(trial: Trial) -> None:
    """Everything is killed at once and started again, with each place going first in turn."""
    places = [*trial.target.urls, "witness"]
    with trial.load():
        for order in list(itertools.permutations(places))[::2]:
            time.sleep(4)
            trial.fault("kill", *places)
            for place in order:
                trial.fault("start", place)
                time.sleep(2)
            trial.settle()
            expect_writes(trial, "after everything has started again")
    switch_under_load(trial)


def power_cuts(trial: Trial) -> None:
    """Each place in turn loses power, and then all at once. Their keepers forget that their disks are current."""
    places = [*trial.target.urls, "witness"]
    with trial.load():
        for dark in (*([place] for place in places), places):
            time.sleep(4)
            trial.fault("kill", *dark)
            for keeper in (node for place in dark for node in trial.lab.nodes(place, "keeper")):
                Bookmark(server_for(trial.lab.folder, keeper).disk / FILE_NAME).erase()
            trial.fault("start", *dark)
            trial.settle()
            expect_writes(trial, f"once {', '.join(dark)} has power again")
    switch_under_load(trial)


def scrambled_starts(trial: Trial) -> None:
    """Everything is killed at once, and the nodes are started one by one in a random order, three times."""
    names, draw = [node["name"] for node in trial.info["nodes"]], random.Random(trial.workload.seed)
    with trial.load():
        for _ in range(3):
            time.sleep(4)
            trial.fault("kill", *trial.target.urls, "witness")
            for name in draw.sample(names, len(names)):
                trial.fault("start", name)
            trial.settle()
            expect_writes(trial, "after everything has started again")
    switch_under_load(trial)


def new_witness(trial: Trial) -> None:
    """A witness is added while the site runs, and then replaced by an empty one. Each carries a failover."""
    with trial.load():
        time.sleep(2)
        trial.fault("add", "witness", witness=True)
        for node in trial.info["nodes"]:
            if node["role"] in PRODUCT_ROLES:
                trial.fault("kill", node["name"])
                trial.fault("start", node["name"])
                expect_writes(trial, f"after {node['name']} has learnt of the witness")
        trial.settle()
    for replaced in (False, True):
        with trial.load():
            if replaced:
                trial.fault("wipe", "witness")
                expect_writes(trial, "without the witness")
                trial.fault("start", "witness")
            time.sleep(CATCH_UP_SECONDS)
        failover = lose_writer(trial, 2, "rows")
        trial.expect(failover.result["complete"], "the witness makes the report complete")
        repair(trial)
    switch_under_load(trial)


def no_witness(trial: Trial) -> None:
    """With no witness, a cut stops writes, and going on alone takes the operator's word."""
    old, new, probe = trial.writer, trial.standby, [key_at("page", trial.workload.pages[-1])]
    with trial.load(stray_share=0.3):
        trial.fault("lag", "rows", 2)
        time.sleep(5)
        trial.fault("cut", old, new)
        trial.expect(not trial.send("PUT", probe)[0].acknowledged, "a write during the cut is not acknowledged")
        trial.require(trial.command("failover", "--to", new, "--via", new), "refused")
        trial.fault("kill", old)
        # The survivor cannot tell a site that died from one that was told to go on alone.
        failover = trial.failover("--confirm-down", old, outcome="needs_attention")
        trial.expect(failover.result["complete"] is False, "the report says that it is incomplete")
        trial.survey(failover)
        expect_writes(trial, "at a site that goes on alone")
        trial.expect(trial.send("DELETE", probe)[0].status == 503, "a site that writes alone refuses deletes")
        trial.fault("lag", "rows", 0)
        trial.fault("heal")
        trial.fault("start", old)
        trial.rejoin()
        trial.settle()
        trial.expect(trial.send("DELETE", probe)[0].status in (204, 404), "deletes are taken again after the rejoin")
    switch_under_load(trial)


def two_places_lost(trial: Trial) -> None:
    """The last site goes on alone only if the operator accepts that the others may have deleted without it."""
    old, new, probe = trial.writer, trial.standby, [key_at("page", trial.workload.pages[-1])]
    word = "--confirm-down", old, "--confirm-down", "witness"
    with trial.load(stray_share=0.3):
        trial.send("PUT", probe)
        time.sleep(3)
        trial.fault("cut", new, old)
        trial.fault("cut", new, "witness")
        trial.expect(trial.send("DELETE", probe)[0].acknowledged, "the other two places take a delete")
        trial.fault("kill", old, "witness")
        trial.fault("heal")
        trial.require(trial.command("failover", "--to", new, "--via", new, *word), "refused")
        trial.expect(trial.send("GET", probe, new)[0].status == 503, "the site that missed it serves nothing")
        trial.fault("start", old, "witness")
        trial.settle()
        time.sleep(3)
        trial.fault("kill", "witness")
        trial.fault("kill", old)
        trial.survey(trial.failover(*word, "--accept-missed-deletes", outcome="needs_attention"))
        expect_writes(trial, "at a site that goes on alone")
        trial.fault("start", old, "witness")
        trial.rejoin()
        trial.settle()
    switch_under_load(trial)
