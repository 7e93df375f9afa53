"""Six switches under a lasting lag of the blob store: python lagged.py --dir LAB"""

import time

from siteswitch_lab.bench.base import Benchmark, benchmark
from siteswitch_lab.bench.pause import switch_figures
from siteswitch_lab.drills.base import NO_FAILOVER
from siteswitch_lab.judge.workload import Workload


@benchmark
def lagged():
    def script(trial):
        trial.fault("lag", "blobs", 3)
        with trial.load():
            for _ in range(6):
                time.sleep(trial.dice.uniform(4, 8))
                trial.require(trial.command("switch", "--to", trial.standby), "done", "aborted")
            time.sleep(2)
        trial.fault("lag", "blobs", 0)

    return Benchmark(Workload(range(1000), range(1000), 60, file_share=0.3), script, switch_figures, NO_FAILOVER)


if __name__ == "__main__":
    lagged()
