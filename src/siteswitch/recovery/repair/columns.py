"""Stranded rows that were written under another schema than their table now has."""

from collections.abc import Sequence

import msgspec

from siteswitch.guard.errors import ConditionFailed
from siteswitch.protocol.transactions import Change, table_of
from siteswitch.stores.sharded import Stores

_values = msgspec.json.Decoder(dict[str, str | None]).decode


class Unmigrated(ConditionFailed):
    """The writer lacks a row's table, or one of its columns."""


async def _columns(stores: Stores, changes: Sequence[Change]) -> dict[str, set[str]]:
    tables = stores.tables()
    assert tables
    return {kind: await tables.columns(kind) for kind in {change.kind for change in changes}}


async def what_is_lacking(stores: Stores, changes: Sequence[Change]) -> str:
    columns = await _columns(stores, changes)
    for change in changes:
        if not columns[change.kind]:
            return f"the table {table_of(change.kind)} is missing, or not adopted"
        if unknown := _values(change.image or "{}").keys() - columns[change.kind]:
            return f"the table {table_of(change.kind)} lacks the column {min(unknown)}"
    return "a table was being changed"


async def without_dropped_columns(here: Stores, peer: Stores, changes: Sequence[Change]) -> list[Change]:
    """Those that neither site has. If the table also has a column that the row lacks, one may have been renamed."""
    ours, theirs = await _columns(here, changes), await _columns(peer, changes)

    def fitted(change: Change) -> Change:
        columns, values = ours[change.kind], _values(change.image or "{}")
        if not columns or columns != theirs[change.kind] or not columns < values.keys():
            return change
        return change._replace(image=msgspec.json.encode({name: values[name] for name in columns}).decode())

    return [fitted(change) for change in changes]
