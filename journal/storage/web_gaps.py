"""What one of two web processes costs as it is killed, or stopped in order, and which writes make up each gap.

Usage: python web_gaps.py FOLDER     # The lab goes under $TMPDIR.
"""

import os
import sys
import time
from pathlib import Path

from siteswitch_lab.drills.base import workload
from siteswitch_lab.judge import record, runs
from siteswitch_lab.judge.pauses import gaps, kind_of

spans = []


def script(trial):
    with trial.load(file_share=0.15, delete_share=0.15):
        time.sleep(5)
        for fault in 4 * ["kill", "restart"]:
            began = trial.now()
            trial.fault(fault, "east-web-0")
            if fault == "kill":
                time.sleep(3)
                trial.fault("start", "east-web-0")
            time.sleep(2)
            spans.append((fault, began, trial.now()))
            time.sleep(2)


if __name__ == "__main__":
    with runs.lab_for(workload(100), None, web=2) as lab:
        judged = runs.run(lab, "web-gaps", script, workload(100), Path(sys.argv[1]), tell=lambda _: None)
    print(*(verdict for verdict in judged.verdicts if verdict.verdict == "fail"), sep="\n")
    print("at a load average of", round(os.getloadavg()[0]))
    writes = [call for call in record.load(judged.folder).calls if call.method != "GET" and not call.attempt]
    for fault, *span in spans:
        for kind in ("media", "delete"):
            calls = [call for call in writes if kind_of(call) == kind]
            done = [call for call in calls if call.acknowledged]
            start, end = max(gaps(sorted(call.end for call in done), span), key=lambda gap: gap[1] - gap[0])
            slowest = max(call.end - call.start for call in done if span[0] < call.end < span[1])
            failed = [call.status for call in calls if not call.acknowledged and start - 0.1 < call.start < end - 0.1]
            print(f"{fault:8} {kind:7} gap {end - start:.2f} s, slowest {slowest:.2f} s, failed in the gap: {failed}")
