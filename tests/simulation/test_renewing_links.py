"""Among many cells, pages whose links are in doubt share their queries though their reads come one by one.

For the counts themselves: python tests/simulation/test_renewing_links.py CELLS READS_A_SECOND
"""

import asyncio
import itertools
import random
import sys
from functools import partial

from test_held import ask, calls_of, fill, write

from siteswitch.guard import Share
from siteswitch.guard.read import filling, renewing
from siteswitch.runtime.tasks import each
from siteswitch.site.notices import doubt_keys
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script

WEB, READS = "east-web-0", 400


async def read_doubted_pages(cells, reads_per_s, world, clients, faults, operator):
    renewing._EDITS_PER_S, filling._BETWEEN_PASSES_S = 0, 3600  # The script has a process of its own.
    names = (("page", f"n{number}") for number in itertools.count())
    pages = list(itertools.islice((key for key in names if Share(0).has(key, cells)), READS))
    files, dice = [("media", f"listed-{number}") for number in range(3 * cells)], random.Random(0)
    await each(files, partial(write, clients, links=()), 50)
    await each(pages, lambda page: write(clients, page, links=(dice.choice(files),)), 50)
    await asyncio.sleep(3)
    await fill(world, WEB, Share(0))
    await world.ask(WEB, doubt_keys(world.services[WEB]._site, files), 10)
    doubts = world.services[WEB].reader.freshness.doubts
    assert await ask(world, WEB, pages[0])
    for file in files:  # As after a gap in the notices: no file is suspect, and no page's last check stands.
        doubts.prove(file, doubts.now)
    calls, reads, waits = calls_of(world, WEB), [], []

    async def read(page):
        began = world.loop.now
        assert await ask(world, WEB, page)
        waits.append(world.loop.now - began)

    for page in pages[1:]:
        reads.append(asyncio.create_task(read(page)))
        await asyncio.sleep(dice.expovariate(reads_per_s))
    await asyncio.gather(*reads)
    world.storage.weather.hold = None
    queries = sum(count for label, count in calls.items() if not label.startswith("cache"))
    print(f"{queries:.0f} queries for {len(waits)} reads, which took {sum(waits) / len(waits):.3f} s on average")
    assert queries < 0.6 * READS and max(waits) < 0.2


def measure(cells, reads_per_s):
    return run_script(partial(read_doubted_pages, cells, reads_per_s), Layout(shards=cells, caches=cells), 0)


def test_a_read_costs_well_under_one_query():
    assert measure(10, 2000).offences == []


if __name__ == "__main__":
    measure(*map(int, sys.argv[1:]))
