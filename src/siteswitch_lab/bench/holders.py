"""What many lease holders cost the keepers, and the deletes that wait for them."""

import asyncio
import multiprocessing
import secrets
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import click
import uvloop

from siteswitch import config
from siteswitch.guard.lease import Lease
from siteswitch.network.caller import TlsNetwork
from siteswitch.site import Site
from siteswitch.stores.connect import connect
from siteswitch_lab import configs
from siteswitch_lab.bench.base import Benchmark, Figures, benchmark
from siteswitch_lab.drills.base import NO_MOVE
from siteswitch_lab.judge.options import Finite
from siteswitch_lab.judge.trial import Trial
from siteswitch_lab.judge.workload import Workload
from siteswitch_lab.plan import SITES

_PER_PROCESS = 125
_START_S = 15


@benchmark
@click.option("--holders", "count", type=click.IntRange(0, 10_000), default=1000, show_default=True, help="In all.")
@click.option("--relays", type=click.IntRange(0, 16), default=4, show_default=True, help="In each site of a new lab.")
@click.option("--seconds", type=Finite(1, 600), default=20.0, show_default=True, help="Of load.")
@click.option("--pages", type=click.IntRange(100, 1_000_000), default=5000, show_default=True, help="To edit.")
def holders(count: int, relays: int, seconds: float, pages: int) -> Benchmark:
    """Delete 100 keys a second while many more holders, each with its own connections, keep their leases."""

    def script(trial: Trial) -> Figures:
        processes, begin = 2 * max(1, count // _PER_PROCESS // 2), time.monotonic() + _START_S
        end = begin + seconds + 5
        with ProcessPoolExecutor(processes, multiprocessing.get_context("spawn")) as pool:
            parts = [
                pool.submit(_hold, configs.path_of(trial.lab.folder, site), site, count // processes, begin, end)
                for site in SITES * (processes // 2)
            ]
            time.sleep(_START_S)
            with trial.load():
                time.sleep(seconds)
            lapsed = sum(part.result() for part in parts)
        trial.expect(not lapsed, "no holder is ever without its lease", lapsed)
        return {"holders_that_lapsed": lapsed}

    workload = Workload(range(pages), range(pages // 10), 200, delete_share=0.5)
    return Benchmark(workload, script, untested=NO_MOVE, lab_options={"relays": relays})


def _hold(path: Path, site: str, count: int, begin: float, end: float) -> int:
    """How many were without a lease at some moment of the load."""

    async def hold() -> int:
        settings = config.load(path)
        stores = connect(settings.places[site])
        sites = [Site.assemble(settings, site, TlsNetwork(settings, site), stores, stores) for _ in range(count)]
        leases, lapsed = [Lease(each, secrets.token_hex(8)) for each in sites], set[Lease]()
        await asyncio.sleep(begin - time.monotonic())
        while time.monotonic() < end:
            lapsed.update(lease for lease in leases if not lease.valid)
            await asyncio.sleep(0.1)
        for each in sites:
            each.tasks.cancel()
        return len(lapsed)

    return uvloop.run(hold())
