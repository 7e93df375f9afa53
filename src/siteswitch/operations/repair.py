"""Goes over all the open findings, a page at a time."""

import contextlib
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable
from functools import partial

from siteswitch.guard.errors import WrongSite
from siteswitch.operations.crew import Crew
from siteswitch.operations.run import Ended, Run
from siteswitch.protocol.cases import REPAIR, Finding
from siteswitch.protocol.messages.recovery import Repair
from siteswitch.protocol.transactions import is_row
from siteswitch.recovery.repair.links import unlink
from siteswitch.recovery.repair.means import Means, repair_writer
from siteswitch.recovery.repair.rows import repair_rows
from siteswitch.runtime.faults import FAULTS
from siteswitch.runtime.retry import persist
from siteswitch.runtime.tasks import each_streamed, together
from siteswitch.site import Site
from siteswitch.stores.sharded import Stores

_PAGE = 600
_FILES_PAGE = 50
_FILES_PAGES_AT_ONCE = 5
"""A blob store takes far fewer writes than the others, and the guard refuses them once it is jammed."""

_Repair = Callable[[list[Finding]], Awaitable[list[Finding]]]


async def open_count(site: Site) -> int:
    return sum(lines for (_, state), lines in (await site.stores.casebook.counts()).items() if state == "open")


async def repair_all(run: Run, peer: Stores | None, operations: set[str], *, give_up: bool = False) -> str:
    """Go on until a pass ends no finding, since one key may wait for another that it lists.

    The operations that the findings belong to are added to `operations`. Returns what keeps a row out of an adopted
    table, if anything.
    """
    site, before = run.site, None
    crew = Crew(site)

    def repair(findings: list[Finding]) -> Awaitable[list[Finding]]:
        return crew.do(Repair(findings, peer is not None, give_up, site.journal.tip.last))

    try:
        with repair_writer(site) as writer:
            means = Means(site, writer, peer, give_up)
            while (count := await open_count(site)) and count != before:
                run.step(REPAIR, before := count)
                await crew.muster()
                await _pass(run, repair, crew.at_once, operations)
                await _repair_rows(means, operations)
            if count:
                await _pass(run, partial(unlink, means), _FILES_PAGES_AT_ONCE, operations)
    except WrongSite as error:
        raise Ended("needs_attention", "Writes moved during the repair.", "Run `reconcile` again.") from error
    tables = site.stores.tables()
    misfit = (await tables.standing()).misfit if tables and count else ""
    return misfit and f"at {site.name}, {misfit}"


async def _pass(run: Run, repair: _Repair, at_once: int, operations: set[str]) -> None:
    site, done = run.site, 0

    async def work(page: list[Finding]) -> None:
        nonlocal done
        await _work(site, repair, page, operations)
        done += len(page)
        run.advance(done)

    kinds = [kind for kind in await _open_kinds(site) if not is_row((kind, ""))]
    files = [kind for kind in kinds if kind in site.config.kinds and site.config.kinds[kind].body == "blobs"]
    await together(
        [
            each_streamed(_open_pages(site, files, _FILES_PAGE), work, _FILES_PAGES_AT_ONCE),
            each_streamed(_open_pages(site, (kind for kind in kinds if kind not in files), _PAGE), work, at_once),
        ]
    )


async def _repair_rows(means: Means, operations: set[str]) -> None:
    tables = [kind for kind in await _open_kinds(means.site) if is_row((kind, ""))]
    work = partial(_work, means.site, partial(repair_rows, means), operations=operations)
    await each_streamed(_open_pages(means.site, tables, _PAGE), work, _FILES_PAGES_AT_ONCE)


async def _work(site: Site, repair: _Repair, findings: list[Finding], operations: set[str]) -> None:
    operations.update(finding.operation for finding in findings)
    with contextlib.suppress(*FAULTS):
        await site.stores.casebook.record(await persist(partial(repair, findings), 10))


async def _open_kinds(site: Site) -> list[str]:
    kinds: list[str] = []
    after = None
    while first := await site.stores.casebook.findings(None, ["open"], after=after, limit=1):
        kinds.append(first[0].key[0])
        after = (f"{kinds[-1]}\x01", ""), ""  # Just behind that kind's last key.
    return kinds


async def _open_pages(site: Site, kinds: Iterable[str], size: int) -> AsyncIterator[list[Finding]]:
    for kind in kinds:
        after = (kind, ""), ""
        while found := await site.stores.casebook.findings(None, ["open"], after=after, limit=size):
            if page := [finding for finding in found if finding.key[0] == kind]:
                yield page
            if len(page) < size:
                break
            after = page[-1].key, page[-1].operation
