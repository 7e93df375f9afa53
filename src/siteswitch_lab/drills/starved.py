"""A store with a small part of one processor, and auditors with a backlog to put on it, or switches to make."""

import os
import signal
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress

import psutil

from siteswitch_lab.drills.base import expect_writes, switch_under_load
from siteswitch_lab.judge.trial import RECOVERY_SECONDS, Trial
from siteswitch_lab.judge.workload import Sizes
from siteswitch_lab.lab import Lab

_PERIOD_SECONDS = 0.1
SHARE, LEAST_SHARE = 0.35, 0.12
"""With the least, a Cassandra that is still compiling its code fails the writes with no auditor running."""
BACKLOG_SECONDS = 20
MOST_FAILED = 0.05


@contextmanager
def starved(lab: Lab, name: str, share: float) -> Iterator[None]:
    """Hold the node to one processor, and let it run for only this share of each tenth of a second.

    Under root it also comes first there, so that other jobs do not shrink that share.
    """
    process, processors, over = psutil.Process(lab.pid(name)), os.sched_getaffinity(0), threading.Event()

    def hold_to(allowed: set[int], nice: int) -> None:
        for thread in process.threads():
            with suppress(ProcessLookupError, PermissionError):
                os.sched_setaffinity(thread.id, allowed)
                os.setpriority(os.PRIO_PROCESS, thread.id, nice)

    def stutter() -> None:
        while not over.wait(share * _PERIOD_SECONDS):
            process.send_signal(signal.SIGSTOP)
            time.sleep((1 - share) * _PERIOD_SECONDS)
            process.send_signal(signal.SIGCONT)

    hold_to({sorted(processors)[process.pid % len(processors)]}, nice=-15)
    stutterer = threading.Thread(target=stutter)
    stutterer.start()
    try:
        yield
    finally:
        over.set()
        stutterer.join()
        hold_to(processors, nice=0)


def starved_files(trial: Trial) -> None:
    """Ten switches while one site's Garage is starved. It then dies just as its site has taken over."""
    sick, store = trial.standby, f"{trial.standby}-blobs-0"

    def openings() -> int:
        """`status` would tell of one too late."""
        return sum(
            trial.lab.log(node.name).read_text().count("opened epoch") for node in trial.lab.nodes(sick, "scribe")
        )

    with trial.load(file_share=0.2, file_sizes=Sizes(4096)), ThreadPoolExecutor(1) as background:
        with starved(trial.lab, store, SHARE):
            for _ in range(10):
                time.sleep(3)
                trial.switch()
            time.sleep(3)
            before = openings()
            running = background.submit(trial.command, "switch", "--to", sick)
            trial.wait_until(lambda: running.done() or openings() > before, RECOVERY_SECONDS, every=0.005)
        trial.fault("kill", store)
        reason = trial.require(running.result(), "done", "aborted").result["reason"]
        trial.premise(
            went_back := "switched back" in reason, "a Garage that dies between a switch's opening and its end"
        )
        if went_back:
            expect_writes(trial, "at the old site while the other's Garage is dead")
        trial.fault("start", store)
    switch_under_load(trial)


def famished_content(trial: Trial) -> None:
    """As `starved-content`, with 12% of a core in place of 35%. It is known to fail."""
    starved_content(trial, LEAST_SHARE)


def starved_content(trial: Trial, share: float = SHARE) -> None:
    """The writer's auditors come back to a backlog on a slow Cassandra. They finish, and writes go on meanwhile."""
    site, pages = trial.writer, {"file_share": 0, "delete_share": 0, "listing_share": 0, "zipf": 0}
    auditors = [node.name for node in trial.lab.nodes(site, "auditor")]

    def caught_up() -> bool:
        behind = trial.status().get("sites", {}).get(site, {}).get("stores", {}).get("content", {})
        return behind.get("behind_seconds") is not None and behind["behind_seconds"] < BACKLOG_SECONDS / 2

    trial.fault("kill", *auditors)
    with trial.load(writes_per_second=1000, reads_per_write=0, **pages):
        time.sleep(BACKLOG_SECONDS)
    with trial.load(writes_per_second=10, **pages):
        time.sleep(10)  # For Cassandra to put that load away.
        with starved(trial.lab, f"{site}-content-0", share):
            alone = trial.now()
            time.sleep(10)
            trial.fault("start", *auditors)
            began = trial.now()
            done = trial.wait_until(caught_up, RECOVERY_SECONDS)
            ended = trial.now()
    writes = [call for call in trial.calls() if call.method == "PUT"]
    trial.premise(all(c.status < 500 for c in writes if alone < c.start < began), "a store that bore the writes alone")
    trial.expect(done, f"the auditors catch up while the store is slow: they were given {ended - began:.0f} s")
    beside = [call for call in writes if began < call.start < ended]
    failed = sum(call.status >= 500 or call.status <= 0 for call in beside)
    trial.expect(
        failed <= MOST_FAILED * len(beside), f"19 writes in 20 succeed meanwhile: {failed} of {len(beside)} failed"
    )
    switch_under_load(trial)
