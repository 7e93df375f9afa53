"""A voided history's deletes stand, and the puts that it replaced and collected are gone. Neither kind is a loss.

So no repair looks at them. Their resends must still be recognised. And a resend or a replay that this site took
meanwhile stands where its first try stood, so it is set aside if such a delete came after that try.
"""

from collections.abc import Sequence
from itertools import chain

from siteswitch.protocol.cases import Finding
from siteswitch.protocol.findings import Ending, conflict_over, end
from siteswitch.protocol.journal import UNCONFIRMED, Intent, Loss, State
from siteswitch.protocol.keys import Key, Revision
from siteswitch.protocol.messages.scribes import Uphold
from siteswitch.protocol.transactions import is_row
from siteswitch.protocol.versions import Version, show
from siteswitch.replication.losses import finding_of, list_then_lose, loss_of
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
    answers = [_answer(intent, state) for intent in answered]
    named = {intent.version for intent in answered}
    for rows in site.stores.rows:
        after, below = void
        while page := await rows.between(after, below, _PAGE):
            after = page[-1].version
            deletes = await rows.revisions([one.version for one in page if one.deleted and not is_row(one.key)])
            answers += await _take_back_copies(site, state, rows, deletes, first_tries)
            untold = (one for one in deletes if one.request and one.version not in named)
            answers += (Intent(one.key, state.opened, request=one.request, origin=UNCONFIRMED) for one in untold)
    for some in batches(list({answer.request: answer for answer in answers}.values()), _PAGE):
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


def _answer(first: Intent, state: State) -> Intent:
    """A request of a void version is forgotten, so each is remembered under the version that opened this epoch."""
    return Intent(first.key, state.opened, request=first.request, origin=first.origin or first.version)


async def _take_back_copies(
    site: Site, state: State, rows: Rows, deletes: list[Revision], first_tries: dict[Key, list[Intent]]
) -> list[Intent]:
    """Uncovers each delete whose key serves a mere copy of a write from before it. Returns the answers for resends."""
    _, heads = await rows.heads(list({delete.key: None for delete in deletes}))
    answers: list[Intent] = []
    for delete in deletes:
        if (head := heads[delete.key]).deleted or head.last_delete != delete.version:
            continue
        sent = {i.request: i for i in first_tries.get(head.key, ()) if i.request and i.version < delete.version}
        resent = await rows.remembered(list(sent))
        copies: dict[Version, Revision] = {}
        for one in reversed(await rows.history(head.key, data=False)):
            is_resend = one.request in sent or one.version in resent.values()  # Up to 0.5.0, a revision had no request.
            if one.version > delete.version and (is_resend or 0 < one.basis < delete.version):
                copies[one.version] = one
        lines = await site.stores.findings_of([head.key]) if head.version in copies else []
        # Release 0.5.0 listed such a delete as a conflict, which is the operator's to settle.
        if head.version in copies and all(line.stranded != delete.version for line in lines):
            losses = list(map(loss_of, copies.values()))
            await list_then_lose(site, losses, [_line(loss, delete.version, state) for loss in losses])
            answers += (_answer(sent[request], state) for request in resent)
    return answers


def _line(copy: Loss, delete: Version, state: State) -> Finding:
    """The delete's author saw the first try of a resend, but perhaps not the lost write that a replay repeats."""
    why, version = f"it only repeats a write from before the delete {show(delete)}", copy.intent.version
    ending = conflict_over(version, why) if copy.intent.basis else Ending("removed", why)
    return end(finding_of(copy, state.operation), ending)
