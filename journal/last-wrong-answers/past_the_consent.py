"""West's store loses a body just after the last of several counts. Run it with tests/simulation on PYTHONPATH."""

import asyncio

from steps import FILE, write
from test_armed import offences

from siteswitch.scribe import consent
from siteswitch_lab.simulation.layout import MIXED, Layout


async def lose_after_the_count(scene, counts):
    await scene.arm()
    await asyncio.sleep(3)
    count = consent._count

    async def count_and_lose(*arguments):
        tallies = [await count(*arguments) for _ in range(counts)]
        scene.faults.loses_data = True
        scene.world.storage.sites["west"].bodies["blobs"].lose([(FILE, version)])
        return tallies[-1]

    consent._count = count_and_lose
    with scene.faults.lagging("rows", 600):
        version = await write(scene.clients, FILE, padding=2 * MIXED)
        with scene.faults.isolated("east"):
            failover = await scene.fired()
    print("RESULT", counts, "counts:", failover.outcome, failover.counts)


if __name__ == "__main__":
    for counts in (1, 2, 5):
        offences(lose_after_the_count, counts, layout=Layout(carry_bytes=MIXED))
