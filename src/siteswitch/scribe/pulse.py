"""Notices that one of the writer's databases has gone backwards, even while its watermarks stand still.

They do stand still behind an open intent, which is just when the scribe must know whether a missing row proves a
refusal. So it keeps writing a rising number to each shard, and notes the last one in the journal's state. A shard in a
new life serves only after its next pulse, and gets none until it has been searched for the commits since its last.
"""

import logging
import math

from msgspec.structs import replace

from siteswitch.protocol.ledger import Ledger
from siteswitch.protocol.transactions import rows_of
from siteswitch.replication.tombstones import objects_of
from siteswitch.scribe.term import Term
from siteswitch.site import Site

log = logging.getLogger(__name__)
PULSE_S = 0.1
_CLEARED_S = 5.0


async def take_pulse(site: Site, term: Term, shard: int) -> None:
    """If the shard may have lost a commit since the last time, the site's rows are distrusted when this returns."""
    rows = site.stores.rows[shard]
    life = await rows.life()
    if (unsearched := life != term.lives.get(shard)) and await lacks_a_commit(site, term, shard, life):
        log.warning("shard %d lacks a write that it had committed", shard + 1)
        term.distrust(site.name, "rows")
    last = term.state.pulses.get(shard, 0)
    beat = max(term.last.version, last + 1)  # A scribe that is cut off makes no entries, but admitted writes commit.
    if (unsearched or not last) and (distrusted := term.state.sites[site.name].required.get("rows")):
        # The pulse may wipe out the evidence, and lets the shard answer guards that have not heard.
        await term.make_safe(distrusted, math.inf)
        await site.journal.await_cleared(distrusted, term.state.voters, _CLEARED_S)
    term.lives[shard] = life
    intact = await rows.pulse(last, beat, life)
    if not intact:
        log.warning("shard %d has gone backwards, or a replica that is not synchronous has taken over", shard + 1)
        term.distrust(site.name, "rows")
    # The next heartbeat carries it.
    term.state = replace(term.state, pulses=term.state.pulses | {shard: beat if intact else 0})


async def lacks_a_commit(site: Site, term: Term, shard: int, life: str) -> bool:
    """Of those above its watermark that the journal knows of. If it has them all, the watermark moves past them."""
    stores, rows = site.stores, site.stores.rows[shard]

    async def mark() -> int:
        return min((await rows.marks())["rows"])

    end, since = await term.make_all_safe(), await mark()
    through, start = since, site.journal.tip.start
    async for batch in site.journal.replay(Ledger(max(since, start)), end):
        commits = [intent for intent in batch.committed if stores.shard_index(intent.key) == shard]
        commits += [row for transaction in batch.transactions for row in rows_of(transaction.intent)]
        missing = {intent.version for intent in commits} - await rows.holds(objects_of(commits))
        # A row that the auditors have passed meanwhile may have been collected.
        if missing and max(missing) > await mark():
            return True
        through = batch.through
    # A mark that has fallen must stay as evidence of that.
    if since >= max(start, term.state.sites[site.name].rows_floor):
        await rows.advance("rows", None, since, through, life)
    return False
