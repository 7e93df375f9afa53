"""The pause and the report as the number of keys grows: python keys.py LAB RESULTS

One lab of 10,000 pages and 1,000 files is padded with rows that have no body. Whole pages would not fit the disk.
"""

import asyncio
import multiprocessing
import subprocess
import sys
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

from siteswitch import config
from siteswitch.protocol.keys import Revision
from siteswitch.runtime.retry import persist
from siteswitch.runtime.tasks import together
from siteswitch.stores.connect import connect
from siteswitch.stores.sharded import Stores
from siteswitch_lab import seed
from siteswitch_lab.lab import Lab

STEP = 1000
BENCHMARKS = {
    "pause": ["--rate", "250", "--switches", "5", "--apart-s", "4", "--pages", "10000", "--no-patroni"],
    "emergency": ["--rate", "250", "--stall-s", "15"],
}


def pad(path: Path, starts: range) -> None:
    async def work() -> None:
        sites = [connect(place) for place in config.load(path).places.values() if place.rows]
        for start in starts:
            rows = [Revision(*seed.page_name(i), data=b"stub") for i in range(start, start + STEP)]
            await together(persist(partial(Stores(site).copy_in, rows), 300) for site in sites)
        await together(site.close() for site in sites)

    asyncio.run(work())


if __name__ == "__main__":
    pool = ProcessPoolExecutor(3, multiprocessing.get_context("spawn"))
    with Lab.up(sys.argv[1], pages=10_000, media=1000, web=2) as lab, pool:
        held = 10_000
        for keys in (10_000, 100_000, 1_000_000, 10_000_000):
            list(pool.map(partial(pad, lab.folder.config), [range(held + n * STEP, keys, 3 * STEP) for n in range(3)]))
            held = keys
            for name, options in BENCHMARKS.items():
                where = ["--dir", sys.argv[1], "--runs", sys.argv[2], "--json"]
                with Path(sys.argv[2], f"{name}-{keys}.json").open("w") as result:
                    subprocess.run([sys.executable, "-m", "siteswitch", "bench", name, *options, *where], stdout=result)
