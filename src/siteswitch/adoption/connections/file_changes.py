"""Brings a file's key into line with its transaction's note. See protocol/file_notes.py.

The transaction's own process does so just after the commit. If that dies, stalls or hears no answer, an auditor does,
or the next to change the file. Several may be at it at once, so each write is conditional on the head that was seen.
"""

import asyncio
from contextlib import suppress

from siteswitch.guard.errors import ConditionFailed, NotFound, Overtaken, Refused, Unavailable, asking_the_database
from siteswitch.guard.write.writes import Writer
from siteswitch.payload import Payload
from siteswitch.protocol.file_notes import FileChange, FileNote, deciding
from siteswitch.protocol.keys import Body, Condition, Head, Key, Revision, Write
from siteswitch.protocol.requests import request_for
from siteswitch.protocol.versions import Version
from siteswitch.runtime import clock
from siteswitch.site import Site
from siteswitch.site.wholeness import load_body

HEAD_START_S = 2.0
"""For the transaction's own process, so that its work is seldom done twice."""
_SETTLING_S, _AGAIN_S = 10.0, 0.05


class NameTaken(Refused):
    """Another file has been stored under the name, and stays."""


class FileChanges:
    def __init__(self, site: Site, writer: Writer) -> None:
        self._site, self._stores, self._writer = site, site.stores, writer

    async def deciding(self, key: Key) -> FileNote | None:
        return deciding(await self._notes(key))

    async def finish(self, key: Key, head_start_s: float = HEAD_START_S) -> tuple[str, ...]:
        """Finishes what committed transactions have left undone.

        If a replacement's new bytes are missing, it returns the staged files. The key's next change must remove those.
        """
        with asking_the_database():
            while (note := deciding(notes := await self._notes(key))) and note.is_unfinished:
                if not await self._outlasts_its_commit(note, head_start_s):
                    continue
                body = await self._body((key[0], note.change.staged)) if note.change.staged else None
                if note.change.staged and body is None:
                    return _staged(notes)
                with suppress(NameTaken):
                    await self.carry_out(key, note.change, body)
            if (staged := _staged(notes)) and not await self._needs_no_stand_in(key, staged[0]):
                return staged
            for name in staged:
                await self.discard((key[0], name))
            return ()

    async def carry_out(self, key: Key, change: FileChange, body: Payload | None) -> None:
        """The journal must safely say that the change's transaction has committed. The staged file stays.

        A put alone would leave the old bytes to be served at the standby, and after a failover.
        """
        with asking_the_database():
            while True:
                with suppress(ConditionFailed, Overtaken):
                    await self._remove(key, change, body)
                    for name in change.earlier:
                        await self.discard((key[0], name))
                    if body is not None:
                        await self._put(key, change, body)
                    return

    async def discard(self, staged: Key) -> None:
        with suppress(NotFound, Overtaken):
            await self._writer.write(Write(Revision(staged, 0, deleted=True)))

    async def _outlasts_its_commit(self, note: FileNote, head_start_s: float) -> bool:
        """Waits until no failover can undo the note's transaction. False if the note has ceased to decide by then."""
        began, tables = clock.now(), self._stores.tables(note.key)
        assert tables
        await self._writer.admission.expect()
        latest = await tables.call("latest_version")
        while True:
            is_due = clock.now() >= began + head_start_s and await self._is_settled(note.key, latest)
            if await self.deciding(note.key) != note:
                return False
            if is_due:
                return True
            await _pause(began)

    async def _is_settled(self, key: Key, version: Version) -> bool:
        """Whether the key's database has been checked against the safe outcome of every write up to that version."""
        floors, _ = await self._stores.shard(key).heads([key])
        return min(floors.tombstones, floors.rows, (await self._stores.marks([key]))["rows"]) >= version

    async def _await_settled(self, head: Head, staged: str) -> None:
        """For a put that another has made, and that may not have been answered yet. Its staged file goes if it is."""
        began = clock.now()
        while not (await self._is_discarded(head.key, staged) or await self._is_settled(head.key, head.version)):
            await _pause(began)

    async def _needs_no_stand_in(self, key: Key, staged: str) -> bool:
        """After a failover, a staged file may be this site's only copy of the key's bytes."""
        if head := await self._head(key):
            await self._await_settled(head, staged)
        return not (head and head.body) or await self._body(key) is not None

    async def _remove(self, key: Key, change: FileChange, body: Payload | None) -> None:
        """All who finish one change send one request. So none returns until every reader has heard of the delete."""
        head, version = await self._head(key), change.over
        condition = Condition(one_of=(version,))
        if not head or head.deleted:
            if (head.version if head else 0) < max(await self._lost_bodies(key), default=0) <= version:
                condition = Condition(exists=False)
        elif head.version <= version:
            condition = Condition(one_of=(head.version,))
        elif await self._is_repaired(head, change, body):
            condition = Condition(one_of=(version := head.version,))
        elif head.last_delete < version and body is None:
            raise NameTaken("The file has been stored again meanwhile.")
        tombstone, request = Revision(key, 0, deleted=True), request_for(f"finish {key}", version)
        try:
            await self._writer.write(Write(tombstone, condition, request, first_try=True, knows_losses=True))
        except (ConditionFailed, NotFound) as error:
            if await self._head(key) != head:
                raise Overtaken("The file has been written meanwhile.") from error

    async def _is_repaired(self, head: Head, change: FileChange, body: Payload | None) -> bool:
        """Whether a repair has brought the old bytes back. Any others are somebody else's."""
        if (
            not head.body
            or (body is not None and body.matches(head.body))
            or await self._is_discarded(head.key, change.staged)
        ):
            return False
        lost = await self._lost_bodies(head.key) if head.last_delete <= change.over else {}
        return head.body.digest in lost.values() or head.body.digest.hex() in change.old

    async def _put(self, key: Key, change: FileChange, body: Payload) -> None:
        head, store = await self._head(key), self._site.config.kinds[key[0]].body
        assert store
        if await self._is_discarded(key, change.staged):
            return
        if not head or head.deleted:
            revision = Revision(key, 0, body=Body(store, body.size, body.digest))
            condition = Condition(exists=False, below=(head.version if head else 0) + 1)
            await self._writer.write(Write(revision, condition), body, carry=True)
        elif head.body and body.matches(head.body):
            await self._await_settled(head, change.staged)
        else:
            raise NameTaken("Another file has been given its name.")

    async def _is_discarded(self, key: Key, staged: str) -> bool:
        """Whoever finishes another's replacement deletes the staged file before changing the key again."""
        return bool(staged and (head := await self._head((key[0], staged))) and head.deleted)

    async def _notes(self, key: Key) -> list[FileNote]:
        from siteswitch.adoption.tables.file_notes import notes_of  # It loads the driver.

        with asking_the_database():
            return await notes_of(tables.database, key) if (tables := self._stores.tables(key)) else []

    async def _lost_bodies(self, key: Key) -> dict[Version, bytes]:
        return await tables.lost_bodies(key) if (tables := self._stores.tables(key)) else {}

    async def _head(self, key: Key) -> Head | None:
        return (await self._stores.heads([key])).get(key)

    async def _body(self, key: Key) -> Payload | None:
        head = await self._head(key)
        return await load_body(self._stores, (key, head.version), head.body) if head and head.body else None


def _staged(notes: list[FileNote]) -> tuple[str, ...]:
    return tuple(note.change.staged for note in notes if note.change.staged and not note.discarded)


async def _pause(began: float) -> None:
    if clock.now() > began + _SETTLING_S:
        raise Unavailable("The journal has yet to confirm an earlier change of this file.")
    await asyncio.sleep(_AGAIN_S)
