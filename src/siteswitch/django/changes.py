"""A transaction's deletes and replacements of files, from the storage's calls until just after the commit."""

import contextlib
import secrets
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

import msgspec

from siteswitch.django.postgresql.holding import Effect, HoldingWrapper
from siteswitch.django.scope import current, guard
from siteswitch.django.uploads import unseen
from siteswitch.guard import GuardError, Key, OutcomeUnknown, Overtaken, Payload, Refused, SyncGuard, Unavailable
from siteswitch.protocol.file_notes import STAGED_DATA, STAGED_PREFIX, FileChange, FileNote
from siteswitch.protocol.journal import Fate
from siteswitch.protocol.keys import MAX_NAME_BYTES
from siteswitch.protocol.versions import Version


def deciding_note(key: Key) -> FileNote | None:
    return guard().run(lambda opened: opened.absence.changes.deciding(key))


def finish_earlier(key: Key) -> tuple[str, ...]:
    """A change that has committed would otherwise take effect after the caller's. See `FileChanges.finish`."""
    with unseen():
        return guard().run(lambda opened: opened.absence.changes.finish(key))


def version_of(key: Key) -> Version:
    return guard().run(lambda opened: opened.version_to_change(*key))


@dataclass
class Change(Effect):
    """A file that a transaction has deleted, and the one that it has since saved under that name, if any.

    The key keeps the old bytes until the commit, and the process may die just then. So the transaction carries a note
    of the change, and any new bytes are first staged under another name.
    """

    key: Key
    version: Version
    """0 if the key has none, and yet its name is taken: the file is lost, or another stands in for it."""
    earlier: tuple[str, ...]
    """What earlier transactions have left staged for it."""
    body: Payload | None = None
    _noted: FileChange | None = None
    writes = True

    def read(self) -> Payload:
        if self.body is None:
            raise FileNotFoundError(self.key[1])
        return self.body

    def prepare(self, connection: HoldingWrapper) -> None:
        """The first of a transaction's changes notes them all, in one statement."""
        if not self._noted:
            changes = [effect for effect in connection.last_effects if isinstance(effect, Change)]
            current().writing(partial(_note, connection, changes))

    def stage(self, connection: HoldingWrapper) -> FileChange:
        key = self.key
        if self.body is not None and (not connection.try_lock(key) or self._is_overtaken()):
            raise Overtaken("Another request has replaced this file meanwhile. Try again.")
        lost = guard().run(lambda opened: opened.absence.lost_bodies(key))
        self._noted = FileChange(max([self.version, *lost]), earlier=self.earlier)
        if self.body is not None:
            head = guard().run(lambda opened: opened.absence.head(key))
            old = {*lost.values(), *([head.body.digest] if head and head.body else [])} - {self.body.digest}
            # A report that lists it must say which file it is.
            staged = f"{STAGED_PREFIX}{secrets.token_hex(16)}-{key[1]}".encode()[:MAX_NAME_BYTES].decode(
                errors="ignore"
            )
            self._noted = FileChange(self._noted.over, staged, tuple(digest.hex() for digest in old), self.earlier)
            connection.lock((key[0], staged))  # Until its note has committed, only this keeps an auditor off it.
            with unseen():
                SyncGuard.put(guard(), key[0], staged, data=STAGED_DATA, body=self.body)
        return self._noted

    def _is_overtaken(self) -> bool:
        """The note comes first, since it ceases to decide only once the key has a new version."""
        rival = note.change.staged if (note := deciding_note(self.key)) and note.is_unfinished else ""
        return rival not in ("", *self.earlier) or version_of(self.key) not in (0, self.version)

    def settle(self, fate: Fate) -> None:
        if not (noted := self._noted) or fate == Fate.UNKNOWN:  # If it has committed, an auditor finds its note.
            return
        if fate == Fate.COMMITTED:
            after_commit(lambda: guard().run(lambda one: one.absence.changes.carry_out(self.key, noted, self.body)))
        if noted.staged:
            with contextlib.suppress(GuardError):  # Nothing reads it any more, and an auditor discards it otherwise.
                guard().run(lambda opened: opened.absence.changes.discard((self.key[0], noted.staged)))


def after_commit(change_file: Callable[[], None]) -> None:
    """It is too late for a refusal."""

    def finish() -> None:
        try:
            change_file()
        except Refused as error:
            raise OutcomeUnknown(
                f"The transaction was committed, but a file's change is unfinished. {error}"
            ) from error

    current().note_commit()
    current().writing(finish)


def _note(connection: HoldingWrapper, changes: list[Change]) -> None:
    carried = connection.note_files({change.key: msgspec.to_builtins(change.stage(connection)) for change in changes})
    if not carried and any(change.body is not None for change in changes):
        raise Unavailable(
            "A transaction can replace a file only if it is not SERIALIZABLE, and an adopted table has a row to carry "
            "the change. Save the file under a new name."
        )
