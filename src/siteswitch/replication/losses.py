"""The one way to record a loss.

A loss has three records. The journal's makes it count at both sites, the shard's sets its row aside, and its finding
tells the operator. A process may die between any two, so the order matters, and each of the two orders has a name here.
"""

from collections.abc import Sequence

from msgspec.structs import replace

from siteswitch.protocol.basis import intent_of
from siteswitch.protocol.cases import DAMAGE, Finding
from siteswitch.protocol.election import rival_voids
from siteswitch.protocol.findings import Ending, end
from siteswitch.protocol.journal import Carriage, Intent, Loss
from siteswitch.protocol.keys import Revision
from siteswitch.protocol.ledger import Ledger
from siteswitch.protocol.lost_writes import REPLACED
from siteswitch.protocol.messages.scribes import Lose
from siteswitch.protocol.transactions import LEFT_OUT, is_left_out, is_row, transaction_of
from siteswitch.protocol.versions import NEWER_THAN_ANY, Version, show
from siteswitch.replication.evict import evict_if_possible
from siteswitch.runtime.faults import Fault
from siteswitch.site import Site
from siteswitch.site.notices import doubt_keys
from siteswitch.stores.base import Rows
from siteswitch.stores.sharded import Stores

_REFUSED = Ending("removed", "it was never acknowledged, and its database came back without it")


def loss_of(committed: Revision) -> Loss:
    """The loss of a write whose intent is not at hand. It keeps the write's idempotency key and its basis."""
    return Loss(intent_of(committed), certain=True)


def finding_of(loss: Loss, operation: str) -> Finding:
    """A shard's record of a loss has neither its time nor its carriage."""
    intent = loss.intent
    line = Finding(operation, intent.key, intent.version, loss.finding, ("rows",), note=transaction_note(intent))
    not_early = bool(intent.at) and not loss.certain and intent.carriage != Carriage.EARLY
    return replace(line, sealed_actor=intent.sealed_actor, not_early=not_early)


def transaction_note(intent: Intent) -> str:
    return f"in transaction {show(transaction_of(intent))}" if intent.part else ""


async def list_then_lose(site: Site, losses: list[Loss], findings: Sequence[Finding]) -> None:
    """For a write that a site still serves. Its finding comes first, so that it never vanishes unlisted."""
    await record_findings(site.stores, findings)
    await lose_then_list(site, losses)


async def lose_then_list(
    site: Site, losses: list[Loss], findings: Sequence[Finding] = (), judged_under: str | None = None
) -> None:
    """For a row that is missing. It may yet arrive until the journal calls it lost, so its finding comes second.

    A loss that is left with no finding is listed by `recovery/losses/accounts.py`.
    """
    await _record(site, losses, judged_under)
    await set_aside(site.stores, losses)
    await evict_if_possible(site.stores, [(loss.intent.key, NEWER_THAN_ANY) for loss in losses])
    await doubt_lost(site, losses)
    await record_findings(site.stores, findings)


async def doubt_lost(site: Site, losses: Sequence[Loss]) -> None:
    """Once they have been set aside. A process may hold rows that list their keys."""
    puts = (loss.intent for loss in losses if not (loss.moot or loss.intent.deleted))
    await doubt_keys(site, [put.key for put in puts if not is_row(put.key)])


async def declare_moot(site: Site, losses: Sequence[Loss]) -> None:
    """Tells both sites that later writes have replaced these recorded losses, so that neither need keep them."""
    await _record(site, [replace(loss, moot=True) for loss in losses])


async def _record(site: Site, losses: list[Loss], judged_under: str | None = None) -> None:
    move = site.journal.state.operation if judged_under is None else judged_under
    if not await site.journal.amend(Lose(site.name, losses, move)):
        raise Fault("the writes have moved since these rows were judged")


async def applicable(site: Site, losses: list[Loss]) -> list[Loss]:
    """Those of the journal's losses that this site must set aside. See `Loss.refused_by`.

    A site that went on by itself may have taken a write that was open then for committed, and acknowledged its resend.
    The other history's refusal must not undo that. So its rejoin carries such a delete over, and replays such a put.
    """
    kept = [loss for loss in losses if not loss.refused_by]
    upheld = await _upheld(site, {loss.intent.version for loss in losses if loss.refused_by and loss.intent.deleted})
    for loss in (loss for loss in losses if loss.refused_by and loss.intent.version not in upheld):
        intent, rows = loss.intent, site.stores.shard(loss.intent.key)
        if loss.refused_by == site.name:
            await rows.note_undone([intent.version])
            kept += [loss] if await _may_have_returned(rows, intent) else []
        elif not any(intent.version <= fork for fork, _ in rival_voids(await rows.voids(), site.journal.state)):
            kept.append(loss)
        elif not intent.deleted:
            kept += [replace(loss_of(held), damage=True) for held in await rows.revisions([intent.version])]
    return kept


async def _upheld(site: Site, deletes: set[Version]) -> set[Version]:
    """Those that a rejoin has carried over from a rival history, further on in the journal."""
    journal, upheld = site.journal, set[Version]()
    if deletes and min(deletes) < max(journal.state.failovers, default=0):
        async for batch in journal.replay(Ledger(max(min(deletes), journal.tip.start)), journal.tip.safe):
            upheld |= deletes.intersection(intent.version for intent in batch.upheld)
    return upheld


async def lift_refusals(rows: Rows, upheld: Sequence[Intent | Revision]) -> None:
    """Before the database is given these. It may have recorded its own refusal of such a delete as a loss."""
    if deletes := [one.version for one in upheld if one.deleted]:
        await rows.lift_undone(deletes)


async def _may_have_returned(rows: Rows, refused: Intent) -> bool:
    """A later backup, or a copy from the other site, can give a database the row of a write that it had refused."""
    return (await rows.record()).owed["rows"] > refused.version or bool(await rows.sizes([refused.version]))


async def take_refusals(site: Site, rows: Rows, source: Rows, page: int) -> None:
    """For a full copy, which passes over the part of the journal that has these refusals."""
    after = 0
    while versions := await source.list_undone(after, page):
        held = await rows.revisions(sorted(set(versions).difference(await source.sizes(versions))))
        losses = [Loss(replace(intent_of(r), request=None), False, True, refused_by=site.peer_name) for r in held]
        await set_aside(site.stores, await applicable(site, losses))
        await rows.note_undone(versions)
        after = versions[-1]
    await lift_kept_refusals(rows, source, page)


async def lift_kept_refusals(rows: Rows, source: Rows, page: int) -> None:
    """Of the deletes that the source has kept. If that only lags, the journal refuses them again."""
    after = 0
    while versions := await rows.list_undone(after, page):
        await lift_refusals(rows, await source.revisions(versions))
        after = versions[-1]


async def set_aside(stores: Stores, losses: Sequence[Loss]) -> None:
    """Makes one site's records of losses that the journal has, by name or by a void range."""
    await list_damage(stores, losses)
    await stores.by_shard(losses, lambda loss: loss.intent.key, lambda rows, part: rows.strand(part))
    await stores.by_shard([loss for loss in losses if loss.moot], lambda loss: loss.intent.key, _release_moot)


async def _release_moot(rows: Rows, losses: list[Loss]) -> None:
    await rows.release([(_REFUSED if one.refused_by else REPLACED).of(one.intent.version) for one in losses])


async def list_damage(stores: Stores, losses: Sequence[Loss]) -> None:
    """Lists the losses that a restart or a restore caused. Only the journal's record has that cause."""

    def line(loss: Loss) -> Finding:
        note = "it was in flight when its database restarted" if loss.at_restart else ""
        finding = replace(finding_of(loss, DAMAGE), note=note, written_at=loss.intent.at, restored_at=loss.restored_at)
        return end(finding, Ending("removed", LEFT_OUT)) if is_left_out(loss) else finding

    await record_findings(stores, [line(loss) for loss in losses if (loss.at_restart or loss.damage) and not loss.moot])


async def record_findings(stores: Stores, findings: Sequence[Finding]) -> None:
    """The same report may have listed such a write before, for its body. That finding must not outrank its loss."""
    if findings:
        known = await stores.findings_of(list({finding.key: None for finding in findings}))
        beneath = {line.identity: line.reopened + 1 for line in known if not line.is_loss}
        await stores.casebook.record([replace(f, reopened=beneath.get(f.identity, f.reopened)) for f in findings])
