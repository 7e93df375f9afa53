"""Only one order at a time may settle a conflict.

A claim raises the finding's rank by one step. Of two findings of one rank the casebook keeps the first, so of two
orders that read the same conflict only one gets it.
"""

from collections.abc import Sequence

from msgspec.structs import replace

from siteswitch.operations.run import Ended, Run, site_running
from siteswitch.protocol.cases import Finding
from siteswitch.site import Site

_OUTCOMES_S = 10.0
_AGAIN = "See `conflicts list` once it has ended."


async def claim(run: Run, conflicts: Sequence[Finding]) -> list[Finding]:
    """All of these, which are of one key, or none. That of an order which has ended is taken over."""
    site, mine = run.site, run.operation.id
    for other in sorted({conflict.claim for conflict in conflicts} - {"", mine}):
        operation = await site.stores.casebook.operation(other)
        if operation and not operation.outcome and site_running(site, operation) == site.name:
            raise Ended("refused", "Another order is settling that conflict.", _AGAIN)
    claimed = [_with_claim(conflict, mine) for conflict in conflicts]
    await site.stores.casebook.record(claimed)
    held = [line for line in await site.stores.findings_of([conflicts[0].key], "conflict") if line in claimed]
    if len(held) < len(claimed):
        earlier = {conflict.identity: conflict.claim for conflict in conflicts}
        await site.stores.casebook.record([_with_claim(line, earlier[line.identity]) for line in held])
        raise Ended("refused", "Another order is settling that conflict.", _AGAIN)
    return held


async def let_go(site: Site, held: Sequence[Finding]) -> None:
    await site.stores.casebook.record([_with_claim(conflict, "") for conflict in held])


async def await_outcomes(site: Site) -> None:
    """The order that had the claim before may have left a write under way."""
    journal = site.journal
    await journal.survey()
    last = journal.tip.last
    if not await journal.changed.until(lambda: journal.state.settled >= last, _OUTCOMES_S):
        why = "An earlier order's write may still be under way."
        raise Ended("refused", why, "Run the same command again.")


def _with_claim(conflict: Finding, operation: str) -> Finding:
    return replace(conflict, claim=operation, reopened=conflict.reopened + 1)
