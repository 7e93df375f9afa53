"""Judges a record of one-row commits against the table that they have left.

Each insert or update appends a word of its own to the row's text, and returns the whole text. So every answer shows
the row's history up to that commit, and the table must continue that history.
"""

from collections import Counter
from collections.abc import Mapping, Sequence
from typing import Literal

from msgspec import Struct


class Edit(Struct):
    verb: Literal["insert", "update", "delete"]
    word: str
    row: int
    """An insert has one only once it is acknowledged."""
    site: str
    start: float
    end: float = 0
    outcome: Literal["acknowledged", "refused", "unknown"] = "unknown"
    text: str | None = None
    """What it returned. None if it found no row."""


def breaches(edits: Sequence[Edit], first_rows: range, table: Mapping[int, str]) -> dict[str, list[object]]:
    """For each promise, what breaks it. The `first_rows` began empty. Only rows that were inserted are deleted."""
    acknowledged = [edit for edit in edits if edit.outcome == "acknowledged"]
    deletes = [edit for edit in edits if edit.verb == "delete"]
    may_be_gone = {edit.row for edit in deletes if edit.outcome != "refused"}
    may_show = {edit.word for edit in edits if edit.verb != "delete" and edit.outcome != "refused"}
    shown = Counter(word for text in table.values() for word in text.split())
    numbers = Counter([*first_rows, *(edit.row for edit in acknowledged if edit.verb == "insert")])

    def lasts(edit: Edit) -> bool:
        seen = (edit.text or "").split()
        if edit.row not in table:
            return edit.row in may_be_gone
        return seen[-1:] == [edit.word] and table[edit.row].split()[: len(seen)] == seen

    return {
        "every acknowledged change lasts, after those that it saw": [
            *(edit for edit in acknowledged if edit.verb != "delete" and not lasts(edit)),
            *(edit for edit in acknowledged if edit.text is None),
            *(row for row in first_rows if row not in table),
        ],
        "no deleted row comes back": [edit for edit in deletes if edit.outcome == "acknowledged" and edit.row in table],
        "no refused change takes effect": [word for word in shown if word not in may_show],
        "no change takes effect twice": [word for word, count in shown.items() if count > 1],
        "no number is handed out twice": [row for row, count in numbers.items() if count > 1],
    }
