"""Deleted bytes that come back by a store's own means. They must never be served, and must be removed again."""

import time
from collections.abc import Callable

from siteswitch_lab.drills.backdoor import Backdoor
from siteswitch_lab.drills.base import cut_off, stall, switch_under_load, unstall
from siteswitch_lab.judge.record import Key, Kind
from siteswitch_lab.judge.trial import Trial
from siteswitch_lab.judge.workload import key_at

VICTIMS = 20
DEFAULT_GRACE_SECONDS = 864_000


def _write_victims(trial: Trial, kind: Kind) -> tuple[list[Key], set[int]]:
    numbers = trial.workload.pages if kind == "page" else trial.workload.files
    keys = [key_at(kind, number) for number in numbers[-VICTIMS:]]
    return keys, {call.write for call in trial.send("PUT", keys) if call.acknowledged}


def _delete(trial: Trial, keys: list[Key]) -> None:
    trial.premise(all(call.acknowledged for call in trial.send("DELETE", keys)), "every delete acknowledged")


def _expect_gone(trial: Trial, keys: list[Key], writes: set[int], look: Callable[[Backdoor], set[int]]) -> None:
    doors = [Backdoor(trial.info, site) for site in trial.target.urls]
    statuses = {call.status for site in trial.target.urls for call in trial.send("GET", keys, site)}
    trial.expect(statuses == {404}, "both sites answer not found", statuses)
    trial.require(trial.command("audit"), "done")
    gone = trial.wait_until(lambda: not any(look(door) & writes for door in doors))
    trial.expect(gone, "the deleted bytes have left both sites' stores")


def late_blob(trial: Trial) -> None:
    """A file is deleted while its copy is on the way, and the copy lands after a switch.

    After ceph #29235.
    """
    stall(trial, "blobs")
    keys, writes = _write_victims(trial, "media")
    trial.premise(writes <= Backdoor(trial.info, trial.writer).writes_in_blobs(), "the files are in the writer's store")
    time.sleep(2)
    _delete(trial, keys)
    with trial.load(file_share=0):
        time.sleep(3)
        trial.switch("--drain-timeout-s", "30")
        unstall(trial, "blobs")
        time.sleep(3)
    _expect_gone(trial, keys, writes, Backdoor.writes_in_blobs)


def careless_copy(trial: Trial) -> None:
    """After a switch, someone copies the old bucket over the new one, deleted files and all."""
    keys, writes = _write_victims(trial, "media")
    old_bucket = Backdoor(trial.info, trial.writer).blobs()
    with trial.load(file_share=0):
        time.sleep(3)
        trial.switch()
        _delete(trial, keys)
        time.sleep(3)
    new = Backdoor(trial.info, trial.writer)
    trial.expect(trial.wait_until(lambda: not new.writes_in_blobs() & writes, 30), "the deleted files are removed")
    bucket = new.bucket()

    def copy() -> bool:
        """A repeat of the removal must not do the scrubber's work. One that is under way can still take the files."""
        new.forget_removals()
        for path, blob in old_bucket.items():
            bucket.put(path, blob)
        return bool(new.writes_in_blobs() & writes)

    trial.premise(trial.wait_until(copy, 30), "deleted files back in the writer's store")
    _expect_gone(trial, keys, writes, Backdoor.writes_in_blobs)


def expired_tombstones(trial: Trial) -> None:
    """Pages are deleted while the old site is away for longer than Cassandra keeps tombstones.

    After scylladb #8970. With no grace there are no hints either, and a read of every replica spreads the old cells.
    """
    old = Backdoor(trial.info, trial.writer)
    keys, writes = _write_victims(trial, "page")
    trial.settle(drained=True)
    old.set_tombstone_grace(0)
    with trial.load(pages=trial.workload.pages[:-VICTIMS]):
        time.sleep(3)
        cut_off(trial, trial.writer)
        trial.survey(trial.failover())
        _delete(trial, keys)
        new = Backdoor(trial.info, trial.writer)
        trial.expect(
            trial.wait_until(lambda: not new.writes_in_content() & writes), "deleted content leaves the writer"
        )
        # The old node must be given up for dead, or the deletes would still be waiting in its connection.
        time.sleep(20)
        trial.premise(writes <= old.writes_in_content(), "the old site still holds the deleted content")
        trial.fault("heal")
        trial.premise(trial.wait_until(new.read_every_replica), "a read of every replica")
        trial.rejoin()
    _expect_gone(trial, keys, writes, Backdoor.writes_in_content)
    new.set_tombstone_grace(DEFAULT_GRACE_SECONDS)
    switch_under_load(trial)
