"""Seconds to copy a backlog of files over an idle link, with the auditors of each source tree in turn.

Usage: python wide_link.py SRC_FOLDER...     # The lab goes under $TMPDIR.
"""

import os
import sys
import tempfile
import time
from pathlib import Path

from siteswitch_lab.judge import runs
from siteswitch_lab.judge.trial import Trial
from siteswitch_lab.judge.workload import Workload

if __name__ == "__main__":
    files = Workload(range(100), range(3000), 300, 0, file_share=1, delete_share=0, zipf=None, max_writes=3000)
    with runs.lab_for(files, None, web=2) as lab, tempfile.TemporaryDirectory() as folder:
        trial = Trial(lab, Path(folder), files, lambda _: None)
        auditors = [node.name for node in lab.nodes("west", "auditor")]
        for source in sys.argv[1:]:
            trial.settle(drained=True)
            lab.kill(*auditors)
            with trial.load():
                time.sleep(11)
            os.environ["PYTHONPATH"] = source
            lab.start(*auditors)
            began = time.monotonic()
            del os.environ["PYTHONPATH"]
            while trial.status()["sites"]["west"]["stores"]["blobs"]["behind_keys"] != 0:
                time.sleep(0.2)
            print(
                f"{source}: {time.monotonic() - began:.1f} s at a load average of {os.getloadavg()[0]:.0f}", flush=True
            )
