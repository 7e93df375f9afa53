"""Lists the writes that this site lacks now, and changes nothing.

It takes the journal's intents above the watermarks and looks for each in the stores, so its cost follows the lag.
"""

from collections.abc import Iterable, Sequence

from siteswitch.config import BodyStore
from siteswitch.protocol.cases import Lagging, LaggingWrite
from siteswitch.protocol.journal import DURABLE, Intent, Lane, Store
from siteswitch.protocol.ledger import Ledger
from siteswitch.protocol.tips import Tips, newest, voting
from siteswitch.protocol.transactions import rows_of
from siteswitch.protocol.versions import Version
from siteswitch.replication.bodies import missing_bodies
from siteswitch.replication.tombstones import objects_of
from siteswitch.replication.trust import watch
from siteswitch.runtime.tasks import together
from siteswitch.site import Site
from siteswitch.stores.sharded import Stores

_MOST = 100_000


async def lagging(site: Site) -> Lagging:
    journal, stores = site.journal, site.stores
    # An acknowledged write is known to some keeper of any quorum. Most can be checked while they are being asked.
    survey = site.tasks.spawn(journal.survey())
    trusted, start = await watch.trusted_marks(site), journal.tip.start
    marks = await stores.marks() | trusted
    ledger = Ledger(max(start, min(marks[store] for store in DURABLE)))
    writes: list[LaggingWrite] = []

    async def check_through(tips: Tips) -> None:
        while tips and ledger.read < newest(tips).last and len(writes) < _MOST:
            batch = await journal.read_toward(ledger, tips)
            committed = [*batch.committed, *(one.intent for one in batch.transactions)]
            writes.extend(await _lacking(stores, marks, _keyed(committed), committed=True))

    await journal.refresh_nearest()
    near = journal.roster[site.name]
    await check_through({keeper: tip for keeper, tip in voting(journal.tips).items() if keeper in near})
    await check_through(tips := await survey)
    writes += await _lacking(stores, marks, _keyed(ledger.open.values()), committed=False)
    unsure = "a site may have gone on alone" if journal.decisive(tips) else "fewer than two places answer"
    doubts = [
        not site.knows_every_write(tips) and f"{unsure}, so there may be newer writes",
        any(marks[store] < start for store in DURABLE) and f"{site.name} is being copied in full",
        any(store not in trusted for store in DURABLE) and f"a store at {site.name} may have lost older writes unseen",
        await stores.flaw(),
        len(writes) >= _MOST and f"the list ends at {_MOST:,} writes",
    ]
    return Lagging(sorted(writes, key=lambda write: write.version)[:_MOST], "; ".join(d for d in doubts if d))


def _keyed(intents: Iterable[Intent]) -> list[Intent]:
    """A transaction counts as a write of each of its rows."""
    return [write for intent in intents for write in (rows_of(intent) if intent.names else [intent])]


async def _lacking(
    stores: Stores, marks: dict[Lane, Version], intents: Sequence[Intent], *, committed: bool
) -> list[LaggingWrite]:
    async def without(store: Store) -> set[Version]:
        unverified = [intent for intent in intents if intent.version > marks[store]]
        if store == "rows":
            return {intent.version for intent in unverified} - await stores.holds(objects_of(unverified))
        assert store in ("content", "blobs")
        return await without_body(store, [i for i in unverified if i.body and i.body.store == store])

    async def without_body(store: BodyStore, unverified: list[Intent]) -> set[Version]:
        missing = await missing_bodies(stores, store, unverified) if unverified else []
        heads = await stores.heads(intent.key for intent in missing)
        return {i.version for i in missing if not (i.key in heads and heads[i.key].last_delete > i.version)}

    lacks = dict(zip(DURABLE, await together(map(without, DURABLE)), strict=True))
    return [
        LaggingWrite(intent.key, intent.version, at_fault, committed)
        for intent in intents
        if (at_fault := tuple(store for store in DURABLE if intent.version in lacks[store]))
    ]
