"""The auditor's own processor time for each key, and its memory for a cell of the full size. No store is involved."""

import resource
import time

from siteswitch.protocol.keys import Body, Head
from siteswitch.scrub.compare import RANGES, Inventory, Tally, hash_of
from siteswitch.stores.object_names import name_of, object_of

KEYS, CELL = 500_000, 11_000_000


def timed(name, work, count=KEYS):
    began = time.process_time()
    result = work()
    print(f"{name}: {(time.process_time() - began) / count * 1e6:.2f} us a key")
    return result


def tally_of(objects):
    tally = Tally(0, 14_000_000)
    for object_ in objects:
        tally.add(0, hash_of(*object_))
    return tally.of(0)[1]


def inventory_of(ranges):
    inventory = Inventory(0, RANGES)
    while ranges:
        inventory.add(ranges.pop())
    return inventory


def peak_mib():
    return resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10


before = peak_mib()
tally = timed("hash and tally", lambda: tally_of((("media", f"File-{n}"), n) for n in range(CELL)), CELL)
inventory = timed("make the inventory", lambda: inventory_of(tally), CELL)
print(f"{CELL:,} keys took {peak_mib() - before} MiB")
heads = [Head(("media", f"File-{n}"), n, False, 0, Body("blobs", 1, b""), ()) for n in range(KEYS)]
assert timed("look up the heads", lambda: inventory.sort(heads))[1] == []
names = [name_of((head.key, head.version)) for head in heads]
timed("parse the listed names", lambda: [object_of(name) for name in names])
