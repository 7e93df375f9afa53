"""Seeds with spot checks that act at once, since a storm's 18 keys and 25 seconds never reach their real thresholds.

Usage: python eager_spot_checks.py FIRST END
"""

import sys
from collections import Counter

from siteswitch.auditor import spot_checks
from siteswitch_lab.simulation.run import run_seeds

spot_checks._MANY, spot_checks._PATIENCE_S, spot_checks._UNREAD_PATIENCE_S = 3, 0.3, 0.3
counts = Counter()
for outcome in run_seeds(range(int(sys.argv[1]), int(sys.argv[2])), jobs=4):
    harmed = any(word in path for path in outcome.reached for word in ("wiped", "worth", "corrupted", "restored from"))
    noticed = any("has lost the body" in path for path in outcome.reached)
    counts.update(seeds=1, harmed=harmed, noticed=noticed, failed=bool(outcome.offences))
    counts.update(voided=any("checked in full" in path for path in outcome.reached))
    if outcome.offences or (noticed and not harmed):
        print(outcome.seed, outcome.offences[:1] or "noticed a loss, though no store was harmed", flush=True)
print(dict(counts))
