"""What a site can apply with nothing from the other: deletes, refusals and losses."""

from collections.abc import Sequence
from typing import TypeVar

from msgspec.structs import replace

from siteswitch.protocol.cases import DAMAGE, Finding
from siteswitch.protocol.findings import End, Ending, end
from siteswitch.protocol.journal import Intent, Loss
from siteswitch.protocol.keys import Head
from siteswitch.protocol.ledger import Batch
from siteswitch.protocol.lost_writes import REPLACED
from siteswitch.protocol.messages.scribes import Lose
from siteswitch.protocol.requests import passing_over
from siteswitch.protocol.transactions import LEFT_OUT, is_left_out
from siteswitch.protocol.versions import NEWER_THAN_ANY
from siteswitch.site import Site
from siteswitch.stores.base import Garbage, ObjectId, Rows
from siteswitch.stores.cell import Cell
from siteswitch.stores.damage import record_losses
from siteswitch.stores.sharded import Stores

W = TypeVar("W", Intent, Head)


def objects_of(intents: Sequence[Intent]) -> list[ObjectId]:
    return [(intent.key, intent.version) for intent in intents]


def evictions_of(batch: Batch) -> list[ObjectId]:
    """What must leave a cache before readers can forget this batch's deletes and losses."""
    lost = [(loss.intent.key, NEWER_THAN_ANY) for loss in batch.losses]
    return objects_of([intent for intent in batch.committed if intent.deleted]) + lost


async def apply_tombstones(stores: Stores, batch: Batch, cells: Sequence[Cell] = ()) -> None:
    """Apply what needs nothing from the other site: deletes, idempotency keys, refusals and losses.

    With `cells`, the batch has only their keys.
    """
    for above, below in batch.state.voids if batch.state else ():
        if batch.state and batch.since < max(below, batch.state.opened):  # An opening may void an older range too.
            for cell in cells or stores.cells:
                await cell.rows.void(above, below)
    remembered = [intent for intent in batch.committed if intent.deleted or intent.request]
    remembered += [Intent(i.key, i.version, request=passing_over(v)) for i in remembered for v in i.passed_over]
    await stores.by_shard(remembered, lambda intent: intent.key, lambda rows, part: rows.apply(part))
    await list_damage(stores, batch.losses)
    await stores.by_shard(batch.losses, lambda loss: loss.intent.key, lambda rows, part: rows.strand(part))
    moot = [loss.intent for loss in batch.losses if loss.moot]
    await stores.by_shard(moot, lambda intent: intent.key, _release_moot)
    await discard_bodies(stores, batch.refused)


async def _release_moot(rows: Rows, intents: list[Intent]) -> None:
    await rows.release([End(intent.version, "removed", REPLACED) for intent in intents])


async def list_damage(stores: Stores, losses: Sequence[Loss]) -> None:
    """Before they are set aside, so that each is listed with its cause."""

    def line(loss: Loss) -> Finding:
        intent, note = loss.intent, "it was in flight when its database restarted" if loss.at_restart else ""
        finding = Finding(DAMAGE, intent.key, intent.version, loss.finding, ("rows",), note=note, written_at=intent.at)
        finding = replace(finding, restored_at=loss.restored_at)
        return end(finding, Ending("removed", LEFT_OUT)) if is_left_out(loss) else finding

    if lines := [line(loss) for loss in losses if (loss.at_restart or loss.damage) and not loss.moot]:
        await record_losses(stores, lines)


async def discard_bodies(stores: Stores, intents: Sequence[Intent | Head]) -> None:
    await stores.discard(Garbage(i.body.store, (i.key, i.version)) for i in intents if i.body)


async def undeleted(stores: Stores, intents: Sequence[W]) -> list[W]:
    """Those that no delete has removed since. The others' bodies are discarded, for their rows may never come."""
    heads = await stores.heads(intent.key for intent in intents)
    gone = {i.version: i for i in intents if i.key in heads and heads[i.key].last_delete > i.version}
    await discard_bodies(stores, list(gone.values()))
    return [intent for intent in intents if intent.version not in gone]


async def lose(site: Site, losses: list[Loss]) -> None:
    """Record them in the journal, and set them aside here at once."""
    await site.journal.amend(Lose(site.name, losses))
    await apply_tombstones(site.stores, batch := Batch(losses=losses))
    await site.stores.evict(evictions_of(batch), failed=set())
