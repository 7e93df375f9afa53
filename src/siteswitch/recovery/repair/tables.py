"""Repairs the findings of adopted tables. Lost transactions that share a row are replayed together, or not at all.

Whether a stranded write is there, and what becomes of one that is not, is decided as for any key. So the findings are
gone over twice: once to gather the writes, and once they have been replayed, to say how each ended.
"""

import contextlib
from collections.abc import Sequence
from functools import partial
from typing import TYPE_CHECKING

import msgspec

from siteswitch.guard.errors import ConditionFailed, Unavailable
from siteswitch.guard.transactions import Transactions
from siteswitch.guard.writes import Writer
from siteswitch.network.calls import Unreachable
from siteswitch.protocol.cases import LOST, Finding
from siteswitch.protocol.findings import OPEN, Ending, conflict_over
from siteswitch.protocol.journal import Fate, Intent
from siteswitch.protocol.keys import Key, Result, Revision
from siteswitch.protocol.transactions import MAX_ROWS, Change, in_transaction, table_of
from siteswitch.protocol.versions import Version, show
from siteswitch.recovery.repair.columns import Unmigrated, what_is_lacking, without_dropped_columns
from siteswitch.recovery.repair.groups import group_rows, unreleased_losses
from siteswitch.recovery.repair.means import Means, request_for
from siteswitch.recovery.repair.page import repair_page
from siteswitch.runtime.batcher import batches
from siteswitch.runtime.faults import FAULTS
from siteswitch.runtime.retry import persist
from siteswitch.runtime.tasks import each
from siteswitch.site import Site
from siteswitch.stores.base import Floors, NotSent

if TYPE_CHECKING:
    from siteswitch.stores.postgres.tables import Tables

Group = list[Change]

_PAGE = 1_000
_AT_ONCE = 4
_CHANGED = "a row of its transaction has changed since"


class _Data(msgspec.Struct):
    """A tombstone that came from the journal has none."""

    transaction: tuple[Version, int] = (0, 0)
    """Its first version, and how many rows it has."""
    row: msgspec.Raw = msgspec.Raw()


def _data(revision: Revision) -> _Data:
    return msgspec.json.decode(revision.data or b"{}", type=_Data)


def _intent_of(revision: Revision) -> Intent:
    first, size = _data(revision).transaction
    return Intent(revision.key, revision.version, part=size and revision.version - first + 1, parts=size)


def change_for(revision: Revision, below: Version, request: bytes, origin: Version) -> Change:
    image = None if revision.deleted else bytes(_data(revision).row).decode()
    return Change(*revision.key, image, None, None, None, below, request, origin)


def _intents(group: Group) -> list[Intent]:
    return in_transaction(
        [Intent((c.kind, c.name), deleted=c.image is None, request=c.request, origin=c.origin) for c in group]
    )


async def write_rows(site: Site, writer: Writer, groups: Sequence[Group]) -> None:
    """All the groups or none, each as a transaction of its own. Raises `ConditionFailed` with the reason."""
    tables, journal = site.stores.tables(), Transactions(site, writer)
    assert tables

    async def write(groups: Sequence[Group], *, checked: bool) -> None:
        parts = [(change, part, len(group)) for group in groups for part, change in enumerate(group)]
        first, floors = await journal.intend([intent for group in groups for intent in _intents(group)])
        numbered = [c._replace(version=v, first=v - part, size=size) for v, (c, part, size) in enumerate(parts, first)]
        try:
            problem = await tables.replay(numbered, floors, checked=checked)
        except NotSent:
            problem = Result.FENCED.name
        await journal.settle(first, len(parts), Fate.REFUSED if problem else Fate.COMMITTED)
        await _raise(site, problem, numbered)

    done = await _replayed(site, groups)  # By a try with no answer.
    groups = [[change for change in group if change.request not in done] for group in groups]
    if not (changes := [change for group in groups for change in group]):
        return
    await _raise(site, await tables.replay(changes, Floors(0, 0)), changes)
    if len(changes) <= MAX_ROWS:
        await write(groups, checked=True)
    else:
        for start in range(0, len(changes), _PAGE):
            await write([changes[start : start + _PAGE]], checked=False)


async def _replayed(site: Site, groups: Sequence[Group]) -> set[bytes]:
    return await site.stores.rows[0].remembered([change.request for group in groups for change in group])


async def _raise(site: Site, problem: str | None, changes: Sequence[Change]) -> None:
    if problem in (Result.FENCED.name, Result.DUPLICATE.name):
        raise Unreachable("the database did not take the rows")
    if problem == "SCHEMA":
        raise Unmigrated(f"at {site.name}, {await what_is_lacking(site.stores, changes)}")
    if problem:
        raise ConditionFailed(_CHANGED if problem in Result.__members__ else problem)


def _packs(groups: list[Group]) -> list[list[Group]]:
    packs: list[list[Group]] = []
    rows = _PAGE
    for group in groups:
        if (rows := rows + len(group)) > _PAGE:
            packs.append([])
            rows = len(group)
        packs[-1].append(group)
    return packs


def _all_or_none(ended: list[Finding], groups: list[set[tuple[str, Key]]]) -> list[Finding]:
    """A group falls only once all its findings can end. The next pass would take those left open for the whole."""
    names = {(finding.operation, finding.key) for finding in ended}
    waiting = set().union(*(group for group in groups if not group <= names))
    return [f for f in ended if f.state in ("restored", "removed") or (f.operation, f.key) not in waiting]


class RowsRepairer:
    def __init__(self, means: Means) -> None:
        self._means, self._stores, self._give_up = means, means.site.stores, means.give_up
        self._gathered: dict[Version, tuple[Revision, Version, bool]] = {}
        """Each stranded write, the version that its client was told, and whether a later one waits."""
        self._ended: dict[Version, Ending] = {}
        self.obstacle = ""
        """What keeps a row out of its table until that is changed, if anything."""

    @property
    def _tables(self) -> "Tables":
        tables = self._stores.tables()
        assert tables
        return tables

    async def repair(self, findings: Sequence[Finding]) -> list[Finding]:
        """It needs all the open findings of adopted tables at once."""
        self._ended.clear()
        groups: list[set[tuple[str, Key]]] = []
        for operation in {finding.operation for finding in findings} if self._means.peer or self._give_up else ():
            self._gathered.clear()
            lost = [finding for finding in findings if finding.operation == operation and finding.finding in LOST]
            settled = {f.key for f in await self._in_pages(lost) if f.state == "removed"}
            found = await self._replay_gathered({finding.key for finding in lost} - settled)
            groups += [{(operation, key) for key in members} for members in found]
        return _all_or_none(await self._in_pages(findings), groups)

    async def _in_pages(self, findings: Sequence[Finding]) -> list[Finding]:
        repair = partial(repair_page, self._means, self._gather, self._unplaced)
        pages = await each(batches(findings, _PAGE), repair, _AT_ONCE)
        return [finding for page in pages for finding in page]

    async def _gather(self, revision: Revision, intent: Intent, later: bool) -> Ending:
        self._gathered[revision.version] = revision, intent.first_version, later
        return self._ended.get(revision.version, OPEN)

    async def _unplaced(self, found_at: dict[Key, Version], _at_peer: bool) -> dict[Key, Ending]:
        unplaced = {key: why for key, (_, why) in (await self._tables.unplaced()).items() if key in found_at}
        if unplaced and not self._give_up:
            (kind, name), why = min(unplaced.items())
            self.obstacle = f"at {self._means.site.name}, row {name} of {table_of(kind)} does not fit: {why}"
        return dict.fromkeys(unplaced, Ending("given_up", "its table cannot take it") if self._give_up else OPEN)

    async def _replay_gathered(self, keys: set[Key]) -> list[set[Key]]:
        """Returns the keys, grouped as they stand or fall."""
        writes = {revision.key: (revision, origin, later) for revision, origin, later in self._gathered.values()}
        requests = {key: request_for("replay", origin) for key, (_, origin, _) in writes.items()}
        heads = await self._stores.heads(writes)  # First, or another run's replay could pass for a change.
        replayed = await self._stores.rows[0].remembered(list(requests.values()))
        changes = [change_for(r, r.version, requests[key], origin) for key, (r, origin, _) in writes.items()]
        if self._means.peer:
            changes = await without_dropped_columns(self._stores, self._means.peer, changes)
        change_of = {(change.kind, change.name): change for change in changes}
        waiting: list[Group] = []
        lost, stranded = await unreleased_losses(self._stores, keys), await self._stranded(keys)
        gone = keys - writes.keys()
        if self._give_up:
            gone |= {intent.key for intent in lost if intent.version not in stranded}
        groups = await group_rows(self._means, keys, lost, stranded.values())
        for members in groups:
            group = [change_of[key] for key in sorted(members & writes.keys())]
            self._restored([change for change in group if change.request in replayed])
            group = [change for change in group if change.request not in replayed]
            if members & gone:
                if self._give_up:
                    await self._conflict(group, "a row of its transaction, or of one that shares a row, is gone")
            elif any(
                writes[key][2] or (key in heads and heads[key].version >= change.below)
                for change in group
                for key in [(change.kind, change.name)]
            ):
                await self._conflict(group, _CHANGED)
            elif group:
                waiting.append(group)
        await self._write_all(sorted(waiting, key=lambda group: min(change.below for change in group)))
        return groups

    async def _stranded(self, keys: set[Key]) -> dict[Version, Intent]:
        """These keys' stranded writes, each with its place in its transaction."""
        found: dict[Version, Intent] = {}

        async def read(page: Sequence[Key]) -> None:
            for stores in self._means.everywhere:
                found.update({revision.version: _intent_of(revision) for revision in await stores.stranded(page)})

        await each(list(batches(sorted(keys), _PAGE)), read, _AT_ONCE)
        return found

    async def _write_all(self, waiting: list[Group]) -> None:
        """One may need another's row, or the unique value that another frees, so go round while any gets in."""
        reasons: dict[Version, ConditionFailed] = {}

        async def write(groups: list[Group]) -> None:
            try:
                with contextlib.suppress(Unavailable, *FAULTS):
                    await persist(partial(write_rows, self._means.site, self._means.writer, groups), 5)
                    self._restored([change for group in groups for change in group])
            except ConditionFailed as error:
                if len(groups) == 1:
                    reasons[groups[0][0].below] = error
                else:
                    await write(groups[: len(groups) // 2])
                    await write(groups[len(groups) // 2 :])

        before = None
        while waiting and len(waiting) != before:
            before = len(waiting)
            reasons.clear()
            await each(_packs(waiting), write, _AT_ONCE)
            waiting = [group for group in waiting if group[0].below not in self._ended]
        # One that a fault or a missing migration has kept out may be what the others need.
        unmigrated = [error for error in reasons.values() if isinstance(error, Unmigrated)]
        if unmigrated and not self._give_up:
            self.obstacle = str(unmigrated[0])
        elif all(group[0].below in reasons for group in waiting):
            # Another run may have got in between a try's look at the requests and its look at the heads.
            done = await _replayed(self._means.site, waiting)
            for group in waiting:
                if all(change.request in done for change in group):
                    self._restored(group)
                else:
                    await self._conflict(group, str(reasons[group[0].below]))

    def _restored(self, changes: list[Change]) -> None:
        self._ended |= {change.below: Ending("restored", f"{show(change.below)} was replayed") for change in changes}

    async def _conflict(self, group: Group, why: str) -> None:
        await self._stores.copy_in(self._gathered[change.below][0] for change in group)
        self._ended |= {c.below: conflict_over(c.below, why) for c in group}
