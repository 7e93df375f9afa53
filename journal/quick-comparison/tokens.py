"""What a whole cell's tokens cost in processor time and memory, with no store.  Usage: python tokens.py FILES"""

import os
import resource
import sys
import time
from collections import Counter

from siteswitch.protocol.keys import key_hash
from siteswitch.scrub.compare import RANGES, Inventory, Tally, expected
from siteswitch.stores.tokens import STAMPED_BYTES, stamped_token

FILES, PAGE, spent = int(sys.argv[1]), 2_500, Counter()


def timed(name, work, *arguments, **options):
    began = time.process_time()
    result = work(*arguments, **options)
    spent[name] += time.process_time() - began
    return result


tally, foreseen, inventory = Tally(0, FILES, STAMPED_BYTES), [], Inventory(0, RANGES, STAMPED_BYTES)
for first in range(0, FILES, PAGE):
    outlines = [(("media", f"File-{n}"), 2 * n + 2, 256, os.urandom(8)) for n in range(first, first + PAGE)]
    timed("tally", tally.add, 0, [stamped_token(key_hash(key), *rest) for key, *rest in outlines])
    foreseen.append(timed("expect", expected, outlines, stamped=True))
ranges, tally = tally.of(0)[1], None
while ranges:
    timed("sort into buckets", inventory.add, ranges.pop())
assert all(timed("look up", inventory.has_all, page) for page in foreseen)
print({name: f"{seconds / FILES * 1e6:.2f} us" for name, seconds in spent.items()}, f"load {os.getloadavg()[0]:.0f}")
print(f"peak {resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10} MiB")
