"""Leaves other cells' losses out of what a keeper sends to one cell's promotion or report.

A failover records each cell's losses in entries of their own, and every cell's auditor then reads on past them all.
Sent whole, the bytes would grow as the cells times the losses, just when writes are waiting to open.
"""

from msgspec import msgpack
from msgspec.structs import replace

from siteswitch.protocol.journal import Entry
from siteswitch.protocol.keys import key_hash

_LEAST_BYTES = 4 << 10
_MOST_ENTRIES = 2_000


class Sieve:
    def __init__(self) -> None:
        self._known: dict[tuple[int, int | None, int], tuple[set[int], bytes]] = {}
        """For each large entry, the cells of its losses and its other records. So it is decoded only once."""

    def for_cell(self, entry: Entry, cell: int, cells: int) -> Entry:
        """A damaged entry goes as it is, so that its reader finds it out."""
        if len(entry.packed) < _LEAST_BYTES or not entry.intact:
            return entry
        if (name := (entry.version, entry.checksum, cells)) not in self._known:
            if len(self._known) >= _MOST_ENTRIES:
                self._known.clear()
            records = entry.records()
            losers = {key_hash(loss.intent.key) % cells for loss in records.losses}
            self._known[name] = losers, msgpack.encode(replace(records, losses=[])) if losers else b""
        losers, rest = self._known[name]
        return replace(entry, packed=rest).sealed() if losers and cell not in losers else entry
