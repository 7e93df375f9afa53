"""What each loop of a lab costs in a second. The lab must have been started with probe/ on its PYTHONPATH.

python by_loop.py LAB SECONDS
"""

import json
import os
import re
import signal
import sys
import time
from collections import Counter, defaultdict

from siteswitch_lab.lab import Lab

ROLES = ("web", "keeper", "scribe", "auditor", "controller", "relay")
lab, seconds = Lab(sys.argv[1]), float(sys.argv[2])
pids = {lab.pid(node.name): node.role for node in lab.nodes() if node.role in ROLES}


def sample():
    for pid in pids:
        os.kill(pid, signal.SIGUSR1)
    time.sleep(1)
    found = Counter()
    for pid, role in pids.items():
        for key, count in json.loads((lab.folder.run / f"loops-{pid}.json").read_text()).items():
            what, loop = key.rsplit("|", 1)
            found[role, re.sub(r" ?\S+-\S+-\d+", "", loop), what] += count
    return found


before = sample()
time.sleep(seconds - 1)
loops = defaultdict(Counter)
for (role, loop, what), count in (sample() - before).items():
    loops[role, loop][what] = count / seconds
for (role, loop), used in sorted(loops.items(), key=lambda item: (item[0][0], -item[1]["ms"])):
    calls = ", ".join(f"{count:.1f} {what}" for what, count in used.most_common() if " " in what and count > 0.2)
    if used["ms"] > 0.4 or calls:
        print(f"{role:10} {used['ms']:6.1f} ms {used['steps']:6.1f} steps  {loop}: {calls}")
