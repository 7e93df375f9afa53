"""Writes of tens of KB on a link with room to spare, where copying must be bound by neither latency nor itself.

Each has a load of its own. The benchmarks of the same names time them.
"""

import time

from siteswitch_lab.drills.base import NO_FAILOVER, NO_MOVE, Drill, stall, unstall
from siteswitch_lab.judge.trial import Trial
from siteswitch_lab.judge.verdicts import PLANNED
from siteswitch_lab.judge.workload import Sizes, Workload

PUT_SHARE = 0.95  # The rest are deletes.
WARM_UP_SECONDS = 5
UPLOAD_SECONDS = 21


def large_pages(trial: Trial) -> None:
    """Write 150 pages of 40 KB a second on 150 Mbit/s, stall rows and content for 7 s, and switch."""
    with trial.load():
        time.sleep(WARM_UP_SECONDS)
        stall(trial, "rows", "content")
        time.sleep(7)
        unstall(trial, "rows", "content")
        trial.switch()
        time.sleep(3)


def large_files(trial: Trial) -> dict[str, float | None]:
    """Upload 80 files of 70 KB a second for 21 s, at 160 ms and 600 Mbit/s. The standby must keep up."""
    with trial.load():
        time.sleep(UPLOAD_SECONDS)
        behind = trial.status()["sites"][trial.standby]["stores"]["blobs"]["behind_seconds"]
    stopped = trial.now()
    trial.settle(drained=True)
    trial.expect(behind is not None and behind < UPLOAD_SECONDS / 4, "the standby keeps up with the files", behind)
    return {"behind_seconds": behind, "drained_after_seconds": round(trial.now() - stopped, 1)}


def lagging_rejoin(trial: Trial) -> None:
    """Upload 27 files of 90 KB a second, part the sites for 12 s, fail over, and rejoin while blobs lag by 4 s."""
    with trial.load():
        time.sleep(WARM_UP_SECONDS)
        trial.fault("cut", trial.writer, trial.standby)
        time.sleep(12)
        trial.survey(trial.failover())
        trial.fault("lag", "blobs", 4)
        trial.fault("heal")
        trial.rejoin()
    trial.fault("lag", "blobs", 0)


def _uploads(per_second: float, size: int, rtt_ms: float | None = None, mbit: float | None = None) -> Workload:
    rate, sizes = per_second / PUT_SHARE, Sizes(size)
    return Workload(range(100), range(2000), rate, file_share=PUT_SHARE, file_sizes=sizes, rtt_ms=rtt_ms, mbit=mbit)


_PAGES = Workload(range(5000), range(100), 150 / PUT_SHARE, file_share=0, page_sizes=Sizes(40_000), mbit=150)
LARGE_PAGES = Drill("large-pages", large_pages, NO_FAILOVER, workload=_PAGES)
LARGE_FILES = Drill("large-files", large_files, NO_MOVE, workload=_uploads(80, 70_000, rtt_ms=160, mbit=600))
LAGGING_REJOIN = Drill("lagging-rejoin", lagging_rejoin, (PLANNED,), workload=_uploads(27, 90_000))
