"""A resend's first try may have its row here and yet lack its body, which a failover or a store's disk has lost.

The resend has the bytes, so it is acknowledged only once they are here. It stores them before it looks for an order to
give them up, and such an order is saved before it looks for the bytes. So at least one of the two sees the other.
"""

import asyncio
from contextlib import suppress

from msgspec.structs import replace

from siteswitch.guard.errors import ConditionFailed, OutcomeUnknown
from siteswitch.network.calls import Unreachable
from siteswitch.payload import Payload
from siteswitch.protocol.basis import Lineage
from siteswitch.protocol.journal import Carriage, State
from siteswitch.protocol.keys import TRIAL, Body, Head, Key, Write
from siteswitch.protocol.ledger import Ledger
from siteswitch.protocol.lost_writes import Dossier, may_be_replayed
from siteswitch.protocol.operations import Reconcile, Rejoin
from siteswitch.protocol.originals import is_original
from siteswitch.protocol.requests import giving_up, passing_over, relinking, request_for
from siteswitch.protocol.versions import Version
from siteswitch.protocol.writing import is_repair
from siteswitch.replication.restore import put_back
from siteswitch.replication.trust.beacons import note_mended
from siteswitch.site import Site
from siteswitch.site.wholeness import is_whole
from siteswitch.stores.base import StoreError
from siteswitch.stores.sharded import Stores

_NEWEST_OPERATIONS = 200
_WRITTEN_SINCE = "An earlier try was lost and given up, and the key was written after it."

_JOURNAL_S = 1.0


async def complete_first_try(site: Site, resend: Write, body: Payload) -> Write | None:
    """Puts its body back if that is missing. If the first try has been given up, returns a write to make in its place,
    which commits only if the key is as the giving up left it."""
    assert resend.request and resend.revision.body
    stores, key, named = site.stores, resend.revision.key, resend.revision.body
    rows = stores.shard(key)
    if not (first := (await rows.remembered([resend.request])).get(resend.request)):
        raise StoreError("its first try has been set aside meanwhile")
    if head := (await stores.heads([key])).get(key):
        await _put_back(stores, head, first, named, body)
    if await _may_be_given_up(site, key, head.version if head else first):
        raise OutcomeUnknown("An earlier try was committed, but a repair may be giving it up. Send it again.")
    if given_up := (await rows.remembered([giving_up(first)])).get(giving_up(first)):
        given_up = (await rows.remembered([relinking(given_up)])).get(relinking(given_up), given_up)
        return replace(resend, condition=None, request=request_for("send again", first), basis=given_up)
    if await rows.remembered([passing_over(first)]) or any(
        line.version == first and named.store in line.stores for line in await stores.findings_of([key], "given_up")
    ):
        head = (await stores.heads([key])).get(key)
        if not head or head.body != named:
            raise ConditionFailed(_WRITTEN_SINCE)
    return None


async def first_try_stands(stores: Stores, resend: Write) -> bool:
    """For a resend that has no bytes to put back. False if the first try has been given up."""
    assert resend.request
    key, rows = resend.revision.key, stores.shard(resend.revision.key)
    with suppress(StoreError):
        if first := (await rows.remembered([resend.request])).get(resend.request):
            head = (await stores.heads([key])).get(key)
            if head and (head.version != first or await is_whole(stores, (key, first), head.body)):
                return not await rows.remembered([giving_up(first), passing_over(first)])
    raise OutcomeUnknown("An earlier try was committed, but its body is not known to be here. Send it again later.")


async def judge_lost_tries(stores: Stores, write: Write, head: Version) -> Version:
    """Before a client hears that its condition failed at this head. It may have failed only for want of a lost write,
    and an earlier try that was lost with that one takes effect when it is replayed.

    A try that committed, and that a later write replaced, has taken effect whether or not its row ever arrived.
    This returns the version of such a try, or else 0.
    """
    if write.origin or write.revision.deleted or write.request in (None, TRIAL):
        return 0
    key, rows = write.revision.key, stores.shard(write.revision.key)
    try:
        losses = await rows.losses_above([(key, 0)])
        if not (tries := [loss for loss in losses if loss.intent.request == write.request]):
            return 0
        findings = await stores.findings_of([key])
        ends = {end.version: end for end in await rows.ends([one.intent.version for one in tries])}
        if (newest := await stores.newest(key)) and is_original(newest.data):
            head = 0  # A replay passes a mere copy of the adopted bucket's file.
    except StoreError as error:
        raise OutcomeUnknown("The condition does not hold, but an earlier try could not be looked for.") from error
    committed = [] if is_repair(write) else [one.intent for one in tries if one.finding == "lost"]
    listed, known, lineage = {line.version for line in findings}, Dossier(findings), Lineage(losses, {}, None)
    rolled_back = max(lineage.gave_up(loss.intent.version) for loss in losses)

    def was_replaced(version: Version) -> bool:
        """A rollback replaces a write too, but gives it up."""
        end = ends.get(version) or known.end_of(version)
        return bool(end and (end.outcome == "replaced" or (end.outcome == "superseded" and version > rolled_back)))

    if replaced := [intent.first_version for intent in committed if was_replaced(intent.version)]:
        return min(replaced)
    if may_be_replayed(tries, head, {version for version, end in ends.items() if end.state != "restored"}):
        raise OutcomeUnknown("An earlier try was lost, and a repair may yet replay it. Send it again afterwards.")
    if any(i.version not in ends and i.version not in listed for i in committed):
        raise OutcomeUnknown("An earlier try was committed, and no report has said yet whether it is lost.")
    in_doubt = (one for one in tries if not (end := ends.get(one.intent.version)) or end.outcome != "uncommitted")
    if write.condition is None and not (is_repair(write) or committed) and any(in_doubt):  # No condition has failed.
        raise OutcomeUnknown("An earlier try may have taken effect, and the key has been written since. Read the key.")
    return 0


async def _put_back(stores: Stores, head: Head, first: Version, named: Body, body: Payload) -> None:
    """Beneath a later write that lacks its body too, it is what the key would be rolled back to."""
    if await is_whole(stores, (head.key, head.version), head.body):
        return
    if head.body != named:
        history = await stores.shard(head.key).history(head.key, data=False)
        if first < head.last_delete or not any(r.version == first and r.body == named for r in history):
            return  # Or the client has used its idempotency key again, for other bytes.
        head = replace(head, version=first, body=named, links=())
        if await is_whole(stores, (head.key, first), named):
            return
    await put_back(stores, stores.cell(head.key), head, body)
    await note_mended(stores.cell(head.key), [head])


async def _may_be_given_up(site: Site, key: Key, head: Version) -> bool:
    """By a repair that is running: on an operator's word, or by replaying a rollback that a failover lost."""
    if not (unended := await site.stores.findings_of([key], "open")):
        return False
    # An order of the other site's can write nothing here, and may never be heard to end.
    theirs = site.config.places[site.peer_name].controllers
    operations = await site.stores.casebook.operations(_NEWEST_OPERATIONS, routine=False)
    orders = [one.order for one in operations if not (one.outcome or one.order.dry_run or one.controller in theirs)]
    if any(isinstance(order, Reconcile) and order.give_up_on for order in orders):
        return True
    return any(isinstance(order, Reconcile | Rejoin) for order in orders) and any(
        loss.intent.request == giving_up(head)
        for loss in await site.stores.shard(key).lost([line.version for line in unended])
    )


async def may_be_lost(site: Site, state: State | None, put: Write, version: Version) -> bool:
    """A failover may lose the try that committed under this version, unless the standby or the journal has it.

    Neither is believed of a write that has ever had a finding. A watermark passes it, and its parcel may be gone.
    """
    if not state or state.alone:
        return True
    standby, body = state.sites[site.peer_name], put.revision.body
    mark = min(standby.marks.get("rows", 0), standby.marks.get(body.store if body else "rows", 0))
    with suppress(StoreError, Unreachable, TimeoutError):
        if any(line.version == version for line in await site.stores.findings_of([put.revision.key])):
            return True
        if standby.standing == "member" and not standby.has_stale_marks and mark >= version:
            return False
        async with asyncio.timeout(_JOURNAL_S):
            async for batch in site.journal.follow(Ledger(version - 1)):
                if first := next((one for one in batch.committed if one.version == version), None):
                    return first.carriage < Carriage.CARRIED
                if batch.through >= version:
                    break
    return True
