"""Leaves other cells' records out of what a keeper sends to an auditor.

Sent whole, the bytes and their decoding would grow as the cells times the writes. A reader never relies on a record
being left out, so whatever the sieve is unsure of goes to all. And it splits no entry twice, whoever asks: a keeper has
more urgent work than to help a reader that is far behind.
"""

import heapq
from collections import defaultdict

from msgspec import msgpack
from msgspec.structs import replace

from siteswitch.protocol.journal import Entry, Records
from siteswitch.protocol.keys import Cells, key_hash
from siteswitch.protocol.versions import Version

_ALL = -1
_MOST_BYTES, _BYTES_OF_A_PART = 48 << 20, 100
_MOST_OPEN = 100_000
_NOTHING = msgpack.encode(Records())
"""Unlike no bytes at all, it tells that the site is being written to."""
_decode = msgpack.Decoder(Records).decode

_Parts = dict[int, bytes]
"""Packed records, by their cell or `_ALL`."""


def _size(parts: _Parts) -> int:
    return sum(map(len, parts.values())) + _BYTES_OF_A_PART * (2 + len(parts))


class Sieve:
    def __init__(self) -> None:
        self._split: dict[tuple[Version, int, int], _Parts] = {}
        """By the entry's version and checksum, and the number of cells."""
        self._lowest_first: list[tuple[Version, int, int]] = []
        self._bytes, self._forgotten_through = 0, 0
        self._open: dict[Version, int] = {}
        """The `key_hash` of each intent whose fate has yet to be split."""

    def sift(self, entry: Entry, cells: Cells) -> Entry:
        """A damaged entry goes as it is, so that its reader finds it out."""
        if not entry.packed or not entry.intact:
            return entry
        if (parts := self._split.get(name := (entry.version, entry.checksum or 0, cells.among))) is None:
            if entry.version <= self._forgotten_through:
                return entry
            self._keep(name, parts := self._parts_of(entry.records(), cells.among))
        wanted = [parts[cell] for cell in (_ALL, *sorted(cells.indexes)) if cell in parts] or [_NOTHING]
        packed = wanted[0] if len(wanted) == 1 else _joined(wanted)
        return replace(entry, packed=packed, deletes=(), delete_fates=()).sealed()

    def _parts_of(self, records: Records, cells: int) -> _Parts:
        parts = defaultdict[int, Records](Records)
        if len(self._open) > _MOST_OPEN:
            self._open.clear()
        for intent in records.intents:
            if intent.concerns_all:
                parts[_ALL].intents.append(intent)
            else:
                self._open[intent.version] = hashed = key_hash(intent.key)
                parts[hashed % cells].intents.append(intent)
        carried = dict(records.carried)
        for version, fate in records.fates:
            part = parts[self._open.pop(version) % cells if version in self._open else _ALL]
            part.fates.append((version, fate))
            if version in carried:
                part.carried[version] = carried.pop(version)
        for loss in records.losses:
            parts[_ALL if loss.intent.concerns_all else key_hash(loss.intent.key) % cells].losses.append(loss)
        for intent in records.upheld:
            parts[key_hash(intent.key) % cells].upheld.append(intent)
        if carried or records.placed:
            parts[_ALL].carried |= carried
            parts[_ALL].placed = records.placed
        return {cell: msgpack.encode(part) for cell, part in parts.items()}

    def _keep(self, name: tuple[Version, int, int], parts: _Parts) -> None:
        self._split[name] = parts
        self._bytes += _size(parts)
        heapq.heappush(self._lowest_first, name)
        while self._bytes > _MOST_BYTES:
            self._bytes -= _size(self._split.pop(lowest := heapq.heappop(self._lowest_first)))
            self._forgotten_through = max(self._forgotten_through, lowest[0])


def _joined(packed: list[bytes]) -> bytes:
    """A ledger takes its oldest open intent to be the first that it was given."""
    whole, *others = map(_decode, packed)
    for part in others:
        whole.intents += part.intents
        whole.fates += part.fates
        whole.losses += part.losses
        whole.upheld += part.upheld
        whole.carried |= part.carried
        whole.placed |= part.placed
    whole.intents.sort(key=lambda intent: intent.version)
    return msgpack.encode(whole)
