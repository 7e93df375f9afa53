"""Both sites have been restored from backups. The keepers are empty, or their journal does not reach back so far."""

import asyncio
import contextlib
import time
from collections.abc import Iterable, Mapping

from siteswitch.operations.run import LAPSE_S, Ended, Run, counted
from siteswitch.protocol.cases import Problem
from siteswitch.protocol.messages.scribes import GiveUpSince
from siteswitch.protocol.operations import Failover
from siteswitch.protocol.trust import Record, Verified
from siteswitch.protocol.versions import Version
from siteswitch.runtime import clock
from siteswitch.runtime.faults import FAULTS
from siteswitch.runtime.retry import persist
from siteswitch.runtime.tasks import together
from siteswitch.scribe.bridging import without_journal
from siteswitch.scrub.copy import accept_backup
from siteswitch.site import Site
from siteswitch.stores.base import Rows

_PEER_S = 2.0
_WHOLE_S = 120.0
_POLL_S = 0.25
_WAY_OUT = (
    "Bring back the keepers' disks. If they are gone, `failover --to SITE --accept-backup` goes on from that site's "
    "data, and gives up every later write and delete."
)


async def lost_journal(site: Site) -> Problem | None:
    """It costs nothing while any keeper has an epoch."""

    async def keepers_are_empty() -> bool:
        tips = await site.journal.survey()
        return site.journal.decisive(tips) and not any(tip.state for tip in tips.values())

    async def sign() -> str:
        if why := await without_journal(site.stores.rows):
            return why
        async with asyncio.timeout(_PEER_S):
            return await without_journal(site.peer.rows)

    if not any(tip.state for tip in site.journal.tips.values()):
        with contextlib.suppress(*FAULTS):
            # The keepers are asked again, since the first epoch may have opened while the databases answered.
            if await keepers_are_empty() and (why := await sign()) and await keepers_are_empty():
                return Problem("journal", why, _WAY_OUT, "outage")
    return None


def start_over_without_journal(run: Run) -> None:
    """Lets a failover that was taken over go on as a new one. With no journal, only the wall clock dates it."""
    if not abs(time.time() - run.operation.started) < LAPSE_S:
        why = "Its controller stopped before any epoch opened, and nothing shows that the order still holds."
        raise Ended("unknown", why, "See `status` before you decide again.")
    run.resumed = False


async def accept_old_databases(run: Run, order: Failover) -> Ended | None:
    """At the writer. None unless it has a database that is older than the journal, and waits for a full copy."""
    site = run.site
    own = await _older_than_the_journal(site, dict(enumerate(site.stores.rows)))
    if not own:
        return None
    standing, peer = site.journal.state.sites[site.peer_name].standing, site.peer_name
    is_asked = standing != "abandoned" and peer not in order.confirm_down
    if is_asked:  # Nothing is given up while the other site may have it, even one that has yet to rejoin.
        try:
            both = await _older_than_the_journal(site, {shard: site.peer.rows[shard] for shard in own})
        except FAULTS as error:
            why = f"{peer} may have a whole copy, but cannot be asked: {error}."
            return Ended("refused", why, f"Start its databases. If they are gone, add --confirm-down {peer}.")
        if not (own := {shard: own[shard] for shard in both}):
            next_step = "Watch `status`." if standing == "member" else f"Run `rejoin --site {peer}`."
            return Ended("refused", f"{peer} has a whole copy, so nothing need be given up.", next_step)
    shards = counted(len(own), "shard")
    if order.dry_run:
        return Ended("done", f"{shards} would go on from the backups. Later writes and deletes may be lost unlisted.")
    run.operation.complete = False
    await _give_up_requests(site, min(record.mark("rows") for record in own.values()))
    with_peer = is_asked and standing == "member"
    await together(accept_backup(site.stores.rows[shard], one.life, with_peer=with_peer) for shard, one in own.items())
    deadline = clock.now() + _WHOLE_S
    while not (whole := await _are_whole(site, own)) and clock.now() < deadline:
        await asyncio.sleep(_POLL_S)
    doing = "went on from the backups" if whole else "will go on from the backups once the auditors have caught up"
    happened = f"{shards} {doing}. Nothing lists what came between the backups and the journal's start."
    next_step = "Once `status` shows both sites ready, read `report --operation damage` for the rest, and run `audit`."
    return Ended("needs_attention", happened, next_step)


async def _give_up_requests(site: Site, above: Version) -> None:
    """The backups lack the idempotency keys of the gap. Every guard knows that before they take a write, or a resend
    from the gap would pass for a new write, and undo later ones."""
    if site.journal.state.level >= 2:
        version = await persist(lambda: site.journal.amend(GiveUpSince(site.name, above)), _WHOLE_S)
        await site.journal.await_cleared(version, site.journal.state.voters, _WHOLE_S)


async def _older_than_the_journal(site: Site, shards: Mapping[int, Rows]) -> dict[int, Record]:
    records = dict(zip(shards, await together(rows.record() for rows in shards.values()), strict=True))
    return {shard: one for shard, one in records.items() if one.mark("rows") < site.journal.tip.start}


async def _are_whole(site: Site, shards: Iterable[int]) -> bool:
    records = await together(site.stores.rows[shard].record() for shard in shards)
    return all(isinstance(record.state("rows", site.journal.tip.start), Verified) for record in records)
