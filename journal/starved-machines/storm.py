"""Many processes log in at once to a database that has a part of one processor, as after a takeover.

python storm.py LAB CLIENTS SHARE    LAB is the folder of a small lab that is running. A client reads every 2 s.

To stop and wake so many processes would use up that share. So the server has a whole processor, and the clients'
limits are shortened by as much. The seconds that it prints are theirs.
"""

import asyncio
import contextlib
import multiprocessing
import os
import sys
import time
from collections import Counter

from siteswitch.stores.base import StoreError
from siteswitch.stores.postgres import PostgresRows, database
from siteswitch_lab.lab import Lab

SECONDS, PARTS, NODE = 120, 8, "west-rows-0"
lab, clients, share = Lab(sys.argv[1]), int(sys.argv[2]), float(sys.argv[3])
config, served, first_at = lab.config().places["west"].rows[0], Counter(), {}

for name in ("TIMEOUT_S", "_CONNECTING_S", "VETTED_S", "_SLOW_S", "OVERDUE_S"):
    setattr(database, name, share * getattr(database, name))
database.Database.fetch.__kwdefaults__["timeout_s"] = database.TIMEOUT_S
with contextlib.suppress(ImportError):
    from siteswitch.stores.postgres import logins

    logins._OUTLASTS_S *= share


async def read(number, began):
    rows = PostgresRows(config, 1, 1)
    rows._primary.turns = database.Turns(40)
    rows._primary._note_slow_call = lambda: None  # As for a process whose own shard is another.
    while time.monotonic() - began < SECONDS * share:
        with contextlib.suppress(StoreError):
            await rows.read([("page", "any")], 1000)
            served[int((seconds := (time.monotonic() - began) / share) // 10)] += 1
            first_at.setdefault(number, seconds)
            await asyncio.sleep(2 * share)
    await rows.close()


async def read_all(part):
    began = time.monotonic()
    await asyncio.gather(*(read(number, began) for number in range(part, clients, PARTS)))


def run(part):
    """Logging in costs a client more than its server, so they share several processes."""
    asyncio.run(read_all(part))
    return served, first_at


server, everywhere = lab.pid(NODE), os.sched_getaffinity(0)
os.sched_setaffinity(server, {max(everywhere)})  # Its new processes inherit that.
try:
    with multiprocessing.Pool(PARTS, maxtasksperchild=1) as pool:
        for its_served, its_first_at in pool.map(run, range(PARTS), 1):
            served, first_at = served + its_served, first_at | its_first_at
finally:
    os.sched_setaffinity(server, everywhere)
times = sorted(first_at.values()) + [float("inf")] * (clients - len(first_at))
print("reads in each 10 s:", [served[span] for span in range(SECONDS // 10)])
print("half, 90% and all were served after", *(f"{times[int(n * (clients - 1))]:.0f} s" for n in (0.5, 0.9, 1)))
