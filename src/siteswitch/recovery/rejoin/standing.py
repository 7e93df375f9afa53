"""A voided history's deletes stand, and the puts that it replaced and collected are gone. Neither kind is a loss.

So no repair looks at them. Their resends must still be recognised, and a copy that has undone such a delete be listed.
"""

from collections.abc import Sequence
from itertools import chain

from siteswitch.protocol.cases import Finding
from siteswitch.protocol.findings import conflict_over, end
from siteswitch.protocol.journal import UNCONFIRMED, Intent, State
from siteswitch.protocol.keys import Key, Revision
from siteswitch.protocol.messages.scribes import Uphold
from siteswitch.protocol.transactions import is_row
from siteswitch.protocol.versions import Version, show
from siteswitch.replication.losses import record_findings
from siteswitch.runtime.batcher import batches
from siteswitch.site import Site
from siteswitch.stores.base import Rows

_PAGE = 1_000


async def honour_voided(
    site: Site, state: State, void: tuple[Version, Version], answered: Sequence[Intent], tries: Sequence[Intent]
) -> None:
    """`answered` has those of them that the voided entries name, with a request. The tombstones are here already.

    `tries` has every write of that history that a client may have resent, losses included.
    """
    first_tries: dict[Key, list[Intent]] = {}
    for intent in tries:
        first_tries.setdefault(intent.key, []).append(intent)
    # A request of a void version is forgotten, so each is remembered under the version that opened this epoch.
    answers = [Intent(i.key, state.opened, request=i.request, origin=i.origin or i.version) for i in answered]
    named = {intent.version for intent in answered}
    for rows in site.stores.rows:
        after, below = void
        while page := await rows.between(after, below, _PAGE):
            after = page[-1].version
            deletes = await rows.revisions([one.version for one in page if one.deleted and not is_row(one.key)])
            await _list_undone(site, state, rows, deletes, first_tries)
            untold = (one for one in deletes if one.request and one.version not in named)
            answers += (Intent(one.key, state.opened, request=one.request, origin=UNCONFIRMED) for one in untold)
    for some in batches(answers, _PAGE):
        await uphold(site, list(chain(*await site.stores.by_shard(some, lambda answer: answer.key, _unknown))))
        for stores in (site.stores, site.peer):
            await stores.by_shard(some, lambda answer: answer.key, _remember)


async def uphold(site: Site, intents: list[Intent]) -> None:
    """Call it before a database takes them. One that is restored is made whole from the journal alone."""
    if intents:
        await site.journal.amend(Uphold(site.name, intents))


async def _unknown(rows: Rows, answers: list[Intent]) -> list[Intent]:
    known = await rows.remembered([answer.request for answer in answers if answer.request])
    return [answer for answer in answers if answer.request not in known]


async def _remember(rows: Rows, answers: list[Intent]) -> None:
    await rows.apply(await _unknown(rows, answers))


async def _list_undone(
    site: Site, state: State, rows: Rows, deletes: list[Revision], first_tries: dict[Key, list[Intent]]
) -> None:
    """A delete becomes a conflict if its key serves a resend or a replay of a write from before it."""
    _, heads = await rows.heads(list({delete.key: None for delete in deletes}))
    for delete in deletes:
        if (head := heads[delete.key]).deleted or head.last_delete != delete.version:
            continue
        sent = [i.request for i in first_tries.get(head.key, ()) if i.request and i.version < delete.version]
        replayed = any(0 < revision.basis < delete.version for revision in await rows.revisions([head.version]))
        if not replayed and head.version not in (await rows.remembered(sent)).values():
            continue
        if all(line.stranded != delete.version for line in await site.stores.findings_of([head.key])):
            why = f"it is a delete, but {show(head.version)} overwrote it, and only repeats an earlier write"
            revived = Finding(state.operation, head.key, head.version, "resurrected", ("rows",))
            await record_findings(site.stores, [end(revived, conflict_over(delete.version, why))])
