"""The report of a failover: every key whose newest write before it is lost, dangling or was put right in time.

The journal names every write that the old site can have made, and the promotion has recorded which rows were absent.
So the cost follows the lag, not the size of the stores, and running it again gives the same lines.
"""

from functools import partial

from msgspec.structs import replace

from siteswitch.operations.crew import Crew
from siteswitch.operations.run import Run
from siteswitch.protocol.cases import Finding
from siteswitch.protocol.journal import DURABLE, PendingFailover
from siteswitch.protocol.keys import Key
from siteswitch.protocol.messages.scribes import Lose
from siteswitch.recovery.report.closing import close_window
from siteswitch.recovery.report.window import PAGE, WindowReader, passes
from siteswitch.runtime import clock
from siteswitch.runtime.batcher import batches
from siteswitch.runtime.faults import FAULTS
from siteswitch.runtime.retry import persist
from siteswitch.runtime.tasks import each, together
from siteswitch.site import Site

_DEADLINE_S = 240.0


async def write_report(run: Run, failover: PendingFailover, reader: WindowReader) -> str:
    """Returns what the report cannot know, if anything."""
    site, deadline = run.site, clock.now() + _DEADLINE_S - run.refresh().seconds
    run.step("report")
    while True:
        records = await persist(lambda: together(cell.rows.record() for cell in site.stores.cells), _DEADLINE_S)
        doubt = await _report_since(run, failover, reader, deadline)
        since, unknown = await close_window(site, failover, records, deadline)
        if since is None:
            return doubt or unknown
        failover = replace(failover, since=since)


async def _report_since(run: Run, failover: PendingFailover, reader: WindowReader, deadline: float) -> str:
    site, parts, through = run.site, passes(failover), run.site.journal.tip.last
    checked = unchecked = 0
    crew = Crew(site)
    mustered = site.tasks.spawn(crew.muster())

    async def report_on(part: int) -> None:
        window = await persist(partial(reader.read, failover, through, part), _DEADLINE_S)
        await mustered
        total = checked + len(window.written.keys() | window.lost.keys()) * (parts - part)

        async def check(keys: list[Key]) -> None:
            nonlocal checked, unchecked
            try:
                call = window.part(failover.operation, keys)
                findings, moot = await persist(partial(crew.do, call), deadline - clock.now())
                window.moot += moot
            except FAULTS:
                unchecked += len(keys)
                newest = [max(window.intents(key), key=lambda intent: intent.version) for key in keys]
                findings = [Finding(failover.operation, i.key, i.version, "maybe_lost", DURABLE) for i in newest]
            await persist(lambda: site.stores.casebook.record(findings), _DEADLINE_S)
            checked += len(keys)
            run.advance(checked, total)

        await each(window.pages(), check, crew.at_once)
        # A later failover could not tell, once a delete has removed the write that replaced them.
        for moot in batches(window.moot, PAGE):
            await persist(partial(site.journal.amend, Lose(site.name, list(moot))), _DEADLINE_S)

    for part in range(parts):
        await report_on(part)
    unfinished = await persist(lambda: _check_tables(site, failover.operation), _DEADLINE_S)
    late = f"a store did not answer, so {unchecked:,} keys are listed as maybe lost unchecked" if unchecked else ""
    doubt = failover.doubt or await persist(partial(_check_rows, site, failover), _DEADLINE_S)
    return "; ".join(filter(None, [doubt, unfinished, late]))


async def _check_rows(site: Site, failover: PendingFailover) -> str:
    """The report takes the promotion's word for which rows are here, and the promotion moved their mark."""
    gone_back = (await site.stores.marks())["rows"] < failover.opened
    return f"{site.name}'s database has gone backwards since it took over, and may lack more" if gone_back else ""


async def _check_tables(site: Site, operation: str) -> str:
    """Lists the rows that are here but that their adopted tables cannot take. Returns what was never copied."""
    if not (tables := site.stores.tables()):
        return ""
    await site.stores.casebook.record(
        [
            Finding(operation, key, version, "dangling", ("rows",), note=problem)
            for key, (version, problem) in (await tables.unplaced()).items()
        ]
    )
    unfinished = (await tables.standing()).unfinished
    return unfinished and f"{site.name} may lack older data, since {unfinished}"
