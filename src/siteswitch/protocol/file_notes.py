"""A transaction that deletes or replaces a file says so in a note, which commits and travels with its rows.

From that commit on, the note decides what the file is. The file's key is brought into line afterwards, by anyone.
"""

import json
from collections.abc import Sequence

from msgspec import Struct

from siteswitch.protocol.keys import Key
from siteswitch.protocol.versions import Version

STAGED_PREFIX, STAGED_DATA = ".siteswitch-", b"\0siteswitch staged"
"""A user may give a file such a name, but not such data."""


def lock_name(key: Key) -> str:
    """Of the advisory lock that a transaction takes on a file."""
    return json.dumps(["siteswitch", *key])


class FileChange(Struct, frozen=True, omit_defaults=True):
    """The body of a note."""

    over: Version
    """The change removes the key's versions up to this one, lost ones included. A later one is somebody else's."""
    staged: str = ""
    """For a replacement, the name of a file of the same kind that has the new bytes."""
    old: tuple[str, ...] = ()
    """For a replacement, the digests of the old bytes, since a repair may give those a new version."""
    earlier: tuple[str, ...] = ()
    """The staged files of earlier replacements that could not be finished. They go too."""


class FileNote(Struct, frozen=True):
    """A committed change, and how far its key has followed it."""

    key: Key
    change: FileChange
    applies: bool
    """The key still has what the change removes. For a replacement, that includes having nothing."""
    discarded: bool
    """Its staged file has been deleted."""

    @property
    def is_unfinished(self) -> bool:
        return self.applies and not self.discarded


def deciding(notes: Sequence[FileNote]) -> FileNote | None:
    """Which of one key's notes, given newest first, readers must follow in place of the key.

    A delete that committed after a replacement, and had not seen it, removes only the bytes that were replaced.
    """
    replacement = next((note for note in notes if note.change.staged), None)
    replacement = replacement if replacement and replacement.applies else None
    deletes = [note for note in notes if note.applies and not note.change.staged]
    if replacement and replacement.is_unfinished:
        deletes = [note for note in deletes if replacement.change.staged in note.change.earlier]
    return deletes[0] if deletes else replacement


def changed_files(row: bytes) -> list[Key]:
    """Those for which this data of an adopted row carries such a note. See `numbered` in the tables' carrying.sql."""
    notes = json.loads(row)["notes"] if row.startswith(b'{"notes"') else ()
    return [(note["kind"], note["name"]) for note in notes if "over" in note["body"]]
