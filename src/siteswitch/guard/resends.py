"""A resend's first try may have its row here and yet lack its body, which a failover or a store's disk has lost.

The resend has the bytes, so it is acknowledged only once they are here.
"""

from msgspec.structs import replace

from siteswitch.payload import Payload
from siteswitch.protocol.keys import Condition, Write
from siteswitch.protocol.requests import giving_up, request_for
from siteswitch.replication.tombstones import undeleted
from siteswitch.stores.base import StoreError
from siteswitch.stores.sharded import Stores
from siteswitch.stores.wholeness import is_whole


async def complete_first_try(stores: Stores, resend: Write, body: Payload) -> Write | None:
    """Puts its body back if that is missing. If the first try has been given up, returns a write to make in its place,
    which commits only if the key is as the giving up left it."""
    assert resend.request and resend.revision.body
    key, named, rows = resend.revision.key, resend.revision.body, stores.shard(resend.revision.key)
    if not (first := (await rows.remembered([resend.request])).get(resend.request)):
        raise StoreError("its first try has been set aside meanwhile")
    head = (await stores.heads([key])).get(key)
    if head and head.body == named and not await is_whole(stores, (key, head.version), named):
        await stores.cell(key).bodies[named.store].put((key, head.version), body, replace=True)
        await undeleted(stores, [head])  # A delete may have removed the bytes while they were being put back.
    if not (given_up := (await rows.remembered([giving_up(first)])).get(giving_up(first))):
        return None
    return replace(resend, condition=Condition(below=given_up + 1), request=request_for("send again", first))
