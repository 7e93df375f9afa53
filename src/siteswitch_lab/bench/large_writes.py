"""Writes of tens of KB on a link with room to spare, where copying must be bound by neither latency nor itself."""

import time

from siteswitch_lab.bench.base import Benchmark, Figures, benchmark
from siteswitch_lab.bench.behind import catch_up_figures
from siteswitch_lab.bench.emergency import emergency_figures
from siteswitch_lab.bench.pause import AFTERMATH_SECONDS, WARM_UP_SECONDS
from siteswitch_lab.drills.base import NO_FAILOVER, NO_MOVE, stall, unstall
from siteswitch_lab.judge.trial import Trial
from siteswitch_lab.judge.verdicts import PLANNED
from siteswitch_lab.judge.workload import Sizes, Workload

PUT_SHARE = 0.95  # The rest are deletes.


@benchmark
def large_pages() -> Benchmark:
    """Write 150 pages of 40 KB a second on 150 Mbit/s, stall rows and content for 7 s, and switch."""

    def script(trial: Trial) -> None:
        with trial.load():
            time.sleep(WARM_UP_SECONDS)
            stall(trial, "rows", "content")
            time.sleep(7)
            unstall(trial, "rows", "content")
            trial.require(trial.command("switch", "--to", trial.standby), "done", "aborted")
            time.sleep(AFTERMATH_SECONDS + 1)

    workload = Workload(range(5000), range(100), 150 / PUT_SHARE, file_share=0, page_sizes=Sizes(40_000), mbit=150)
    return Benchmark(workload, script, catch_up_figures, untested=NO_FAILOVER)


@benchmark
def large_files() -> Benchmark:
    """Upload 80 files of 70 KB a second for 21 s, at 160 ms and 600 Mbit/s, and see how far the standby trails."""

    def script(trial: Trial) -> Figures:
        with trial.load():
            time.sleep(21)
            behind = trial.status()["sites"][trial.standby]["stores"]["blobs"]["behind_seconds"]
        stopped = trial.now()
        trial.settle(drained=True)
        return {"behind_seconds": behind, "drained_after_seconds": round(trial.now() - stopped, 1)}

    return Benchmark(_uploads(80, 70_000, rtt_ms=160, mbit=600), script, untested=NO_MOVE)


@benchmark
def lagging_rejoin() -> Benchmark:
    """Upload 27 files of 90 KB a second, part the sites for 12 s, fail over, and rejoin while blobs lag by 4 s."""

    def script(trial: Trial) -> None:
        with trial.load():
            time.sleep(WARM_UP_SECONDS)
            trial.fault("cut", trial.writer, trial.standby)
            time.sleep(12)
            trial.survey(trial.failover())
            trial.fault("lag", "blobs", 4)
            trial.fault("heal")
            trial.rejoin()
        trial.fault("lag", "blobs", 0)

    return Benchmark(_uploads(27, 90_000), script, emergency_figures, untested=(PLANNED,))


def _uploads(per_second: float, size: int, rtt_ms: float | None = None, mbit: float | None = None) -> Workload:
    rate, sizes = per_second / PUT_SHARE, Sizes(size)
    return Workload(range(100), range(2000), rate, file_share=PUT_SHARE, file_sizes=sizes, rtt_ms=rtt_ms, mbit=mbit)
