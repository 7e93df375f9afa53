"""The journal alone: a scribe and its keepers make intents safe across the link, and no store is written."""

import asyncio
import itertools
import time

import click
import uvloop

from siteswitch.protocol.journal import Fate, Intent
from siteswitch.protocol.keys import Body, Key
from siteswitch.protocol.ledger import Ledger
from siteswitch.protocol.messages.scribes import Intend, Settle
from siteswitch.protocol.versions import Version
from siteswitch.site import Site
from siteswitch.site.wiring import open_site
from siteswitch_lab.bench.base import Benchmark, Figures, benchmark, percentiles_ms
from siteswitch_lab.judge.bodies import PAGE_BYTES
from siteswitch_lab.judge.options import Finite
from siteswitch_lab.judge.trial import Trial
from siteswitch_lab.judge.workload import Workload

BATCH = 50
CALL_SECONDS = 10
_BODY = Body("content", PAGE_BYTES, bytes(32))


async def _intend(site: Site, scribe: str, callers: int, seconds: float) -> tuple[dict[Version, Key], Figures]:
    """Each intent is settled as refused, so that it promises nothing about the stores."""
    given: dict[Version, Key] = {}
    waits: list[float] = []
    numbers, start = itertools.count(), time.monotonic()

    async def keep_asking() -> None:
        while (asked := time.monotonic()) < start + seconds:
            keys: list[Key] = [("page", f"Intent-{next(numbers)}") for _ in range(BATCH)]
            reply = await site.network.call(scribe, Intend([Intent(key, body=_BODY) for key in keys]), CALL_SECONDS)
            if reply.answer == "yes":
                waits.append(time.monotonic() - asked)
                versions = range(reply.first, reply.first + BATCH)
                given.update(zip(versions, keys, strict=True))
                await site.network.call(scribe, Settle([(version, Fate.REFUSED) for version in versions]), CALL_SECONDS)

    await asyncio.gather(*(keep_asking() for _ in range(callers)))
    rate = round(len(given) / (time.monotonic() - start))
    return given, {"intents": len(waits) * BATCH, "intents_per_second": rate, "latency_ms": percentiles_ms(waits)}


async def _measure(trial: Trial, callers: int, seconds: float) -> Figures:
    lab = trial.lab
    async with open_site(lab.config(trial.writer), trial.writer) as site:
        ledger = Ledger((await site.stores.marks())["rows"])
        given, figures = await _intend(site, lab.nodes(trial.writer, "scribe")[0].name, callers, seconds)
    trial.expect(len(given) == figures["intents"] > 0, "each intent gets a version of its own", len(given))
    async with open_site(lab.config(trial.standby), trial.standby) as site, asyncio.timeout(120):
        newest = max(given, default=0)
        async for batch in site.journal.follow(ledger):
            for intent in batch.refused:
                if given.get(intent.version) == intent.key:
                    del given[intent.version]
            if batch.through >= newest:
                break
    trial.expect(not given, "the other site reads every intent back", len(given))
    return figures


@benchmark
@click.option("--callers", type=click.IntRange(1, 1000), default=100, show_default=True, help=f"Each sends {BATCH}.")
@click.option("--seconds", type=Finite(1, 60), default=10.0, show_default=True)
def journal(callers: int, seconds: float) -> Benchmark:
    """Send intents straight to the scribe, and read them back at the other site. It leaves the auditors stopped."""

    def script(trial: Trial) -> Figures:
        trial.fault("kill", *(node.name for node in trial.lab.nodes(role="auditor")))
        return uvloop.run(_measure(trial, callers, seconds))

    return Benchmark(Workload(range(0), range(0)), script, checks_itself=True)
