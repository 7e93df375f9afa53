"""The standby is dead for a minute, and comes back with a Cassandra that has a third of a core. Is it catching up?

python cold_standby.py RATE SECONDS
"""

import sys
import time
from pathlib import Path
from tempfile import mkdtemp

from siteswitch_lab.drills.starved import starved
from siteswitch_lab.judge.runs import lab_for
from siteswitch_lab.judge.trial import Trial
from siteswitch_lab.judge.workload import Workload


def main():
    workload = Workload(range(20_000), range(0), float(sys.argv[1]), 0, 0, 0, 0, zipf=None)
    with lab_for(workload, None, web=1) as lab:
        trial = Trial(lab, Path(mkdtemp()), workload, lambda _: None)
        trial.settle(drained=True)
        lab.kill("west")
        with trial.load(writes_per_second=200):
            time.sleep(60)
        with trial.load():
            lab.start("west")
            trial.wait_for_stores("west")
            began, sent = time.monotonic(), lab.traffic()
            with starved(lab, "west-content-0", 0.3):
                while time.monotonic() - began < float(sys.argv[2]):
                    west = trial.status().get("sites", {}).get("west", {})
                    behind = west.get("stores", {}).get("content", {}).get("behind_keys")
                    print(
                        f"{time.monotonic() - began:.0f} s: {behind} keys behind. {west.get('note', '')[:200]}",
                        flush=True,
                    )
                    if behind is not None and behind < 300:
                        break
                    time.sleep(5)
        print({way: bytes_.get("content", 0) - sent[way].get("content", 0) for way, bytes_ in lab.traffic().items()})


if __name__ == "__main__":
    main()
