"""The scrubber's decisions, with no I/O.

Each store lists in an order of its own, so listings are never merged. They are compared as sets of tokens. A set that
would outgrow its limit keeps only a range of them, and the rest take another round.
"""

import struct
from collections import defaultdict
from collections.abc import Iterable, Sequence

from msgspec import Struct, msgpack

from siteswitch.protocol.keys import Head, Key, Revision, key_hash
from siteswitch.protocol.versions import Version
from siteswitch.stores.base import Outline
from siteswitch.stores.tokens import NAME_BYTES, STAMPED_BYTES, name_token, stamped_token

RANGES = 256
"""A token's first byte says which range it is in."""
_LEAST_SAMPLE = 128
_SAMPLE_ONE_IN = 500
_SAMPLE_BYTES = 4 << 20
"""Of the small bodies in each page."""
_LARGE_BYTES = 1 << 20
_FEW_UNSTAMPED_BYTES = 1 << 30
_RESTING_NAMES_PER_S = 25
_LEAST_PERIOD_S = 600
_MOST_PERIOD_S = _LEAST_PERIOD_S << 7


Sorted = tuple[list[Outline], list[Outline], list[Outline]]
"""Those whose bodies are listed as they were, are listed with another size or stamp, and are not listed."""


def expected(outlines: Iterable[Outline], *, stamped: bool) -> bytes | None:
    """The tokens that a listing must have for these, packed to wait in memory. None if no listing can vouch for all."""
    if not stamped:
        return msgpack.encode([name_token(key, version) for key, version, _, _ in outlines])
    tokens = [
        None if stamp is None else stamped_token(key_hash(key), version, size, stamp)
        for key, version, size, stamp in outlines
    ]
    return msgpack.encode(tokens) if all(tokens) else None


class Tally:
    """The tokens of a listing, for each cell, in the ranges from `low` up to but not including `high`."""

    def __init__(self, low: int, most: int, width: int = NAME_BYTES) -> None:
        self.low, self.high = low, RANGES
        self._most, self._count, self._width = most, 0, width
        self._cells = defaultdict[int, defaultdict[int, bytearray]](lambda: defaultdict(bytearray))

    def add(self, cell: int, tokens: Iterable[bytes]) -> None:
        low, high, ranges = self.low, self.high, self._cells[cell]
        for token in (kept := [token for token in tokens if low <= token[0] < high]):
            ranges[token[0]] += token
        self._count += len(kept)
        while self._count > self._most and self.high > self.low + 1:
            self.high -= 1
            self._count -= sum(len(ranges.pop(self.high, b"")) for ranges in self._cells.values()) // self._width

    def of(self, cell: int) -> tuple[int, list[bytearray]]:
        """Where the ranges stop, and the cell's tokens, packed a range at a time."""
        return self.high, list(self._cells[cell].values())


class Inventory:
    """One cell's tokens, from every part of a listing."""

    def __init__(self, low: int, high: int, width: int = NAME_BYTES) -> None:
        self.low, self.high, self._width = low, high, width
        self._buckets = defaultdict[int, bytearray](bytearray)
        """By their first two bytes. A set of as many objects would take five times the memory."""

    def add(self, packed: bytearray) -> None:
        buckets = self._buckets
        for (token,) in struct.iter_unpack(f"{self._width}s", packed):
            buckets[token[0] << 8 | token[1]] += token

    def has_all(self, packed: bytes) -> tuple[int, int] | None:
        """If `sort` would find all that were `expected` the same: how many are of this round, and have a stamp."""
        low, high, buckets = self.low, self.high, self._buckets
        ours = [token for token in msgpack.decode(packed) if low <= token[0] < high]
        if [token for token in ours if token not in buckets[token[0] << 8 | token[1]]]:
            return None
        return len(ours), [*map(len, ours)].count(STAMPED_BYTES)

    def sort(self, outlines: Iterable[Outline]) -> Sorted:
        """Other rounds' bodies are in none of its lists."""
        same, changed, absent = list[Outline](), list[Outline](), list[Outline]()
        for outline in outlines:
            key, version, size, stamp = outline
            if self.low <= (token := name_token(key, version))[0] < self.high:
                bucket = self._buckets[token[0] << 8 | token[1]]
                if (at := bucket.find(token)) < 0:
                    absent.append(outline)
                elif self._width == NAME_BYTES or (
                    stamp is not None and bucket.startswith(stamped_token(key_hash(key), version, size, stamp), at)
                ):
                    same.append(outline)
                else:
                    changed.append(outline)
        return same, changed, absent


def sort_listed(outlines: Sequence[Outline], listed: Sequence[tuple[int, bytes] | None]) -> Sorted:
    """As `Inventory.sort`, by the size and stamp that a listing shows for each."""
    same, changed, absent = list[Outline](), list[Outline](), list[Outline]()
    for outline, shown in zip(outlines, listed, strict=True):
        if shown is None:
            absent.append(outline)
        else:
            (same if outline[2] == shown[0] and outline[3] in (shown[1], b"") else changed).append(outline)
    return same, changed, absent


class Sampler(Struct):
    """Picks the listed bodies to read: all of the first few, and then one in many. A listing can outlive the bytes.

    Stores keep large bodies in other ways than small ones. So each doubling of their size has a sample of its own.
    """

    turn: int
    """Each pass picks others."""
    seen: int = 0
    picked: int = 0
    large_seen: dict[int, int] = {}

    def pick(self, outlines: Sequence[Outline]) -> list[Outline]:
        by_size: dict[int, list[Outline]] = {}
        for outline in outlines:
            by_size.setdefault((outline[2] // _LARGE_BYTES).bit_length(), []).append(outline)
        picked = self._pick_small(by_size.pop(0, []))
        for size, large in by_size.items():
            before = self.large_seen.get(size, 0)
            self.large_seen[size] = before + len(large)
            if not before or before // _SAMPLE_ONE_IN < self.large_seen[size] // _SAMPLE_ONE_IN:
                picked.append(large[self.turn % len(large)])
        return picked

    def _pick_small(self, outlines: Sequence[Outline]) -> list[Outline]:
        self.seen += len(outlines)
        due = max(_LEAST_SAMPLE + self.seen // _SAMPLE_ONE_IN - self.picked, 0)
        stride, picked, room = max(len(outlines) // max(due, 1), 1), list[Outline](), _SAMPLE_BYTES
        for outline in outlines[self.turn % stride :: stride][:due]:
            if (size := outline[2]) <= room:
                picked.append(outline)
                room -= size
        self.picked += len(picked)
        return picked


class Doubts(Struct):
    """Of some pages of rows: what is to be read, and how many were compared in each of the ways in `Coverage`."""

    picked: list[Outline] = []
    absent: list[Outline] = []
    changed: list[Outline] = []
    names: int = 0
    sizes: int = 0
    stamps: int = 0
    stamping: int = 0


class Progress(Struct):
    """What a comparison of names takes from one step to the next."""

    sampler: Sampler
    may_read: int
    """Of the bodies that have no stamp."""
    may_read_bytes: int = _FEW_UNSTAMPED_BYTES
    after: Key | None = None
    owed: Version = 0
    """By the store, which rises when it goes backwards."""

    def note(self, doubts: Doubts, picked: list[Outline], page: Sorted) -> None:
        same, changed, absent = page
        unstamped = [one for one in same + changed if one[3] == b""]
        few, listed = self._if_few(unstamped), len(same) + len(changed)
        doubts.names += listed + len(absent)
        doubts.sizes += listed
        doubts.stamps += listed - len(unstamped)
        doubts.stamping += len(few)
        doubts.picked += picked
        doubts.absent += absent
        doubts.changed += sorted({*changed, *few} - {*picked})

    def _if_few(self, unstamped: list[Outline]) -> list[Outline]:
        """None once they have turned out to be many."""
        if not self.may_read:
            return []
        self.may_read_bytes -= sum(one[2] for one in unstamped)
        are_few = len(unstamped) <= self.may_read and self.may_read_bytes >= 0
        self.may_read = self.may_read - len(unstamped) if are_few else 0
        return unstamped if are_few else []


def period_s(keys: int) -> int:
    """How often a store of this size is listed at rest. Cells of like size agree, so they can share their listings."""
    return min(_LEAST_PERIOD_S << (keys // (_LEAST_PERIOD_S * _RESTING_NAMES_PER_S)).bit_length(), _MOST_PERIOD_S)


def differ(heads: Sequence[Head | None], horizon: Version) -> bool:
    """Whether the sites disagree on a key. They are read at different moments, and newer writes are in transit."""
    return max((head.version for head in heads if head), default=0) <= horizon and len(set(heads)) > 1


def agreed(versions: Iterable[Version], horizon: Version) -> Version:
    """What every site's head says is true, even if no site has the revision any more. 0 if they disagree."""
    distinct = set(versions)
    return version if len(distinct) == 1 and (version := min(distinct)) <= horizon else 0


def owed(head: Head | None, good: Iterable[Revision], horizon: Version) -> tuple[list[Revision], bool]:
    """The revisions that a site's head must follow from, the newest first, and whether it is behind them."""
    due = sorted(
        (r for r in good if r.version <= horizon or (head and r.version == head.version)), key=lambda r: -r.version
    )
    needed = due[:1] + [revision for revision in due if revision.deleted][:1]
    return needed, any(r.version > (0 if not head else head.last_delete if r.deleted else head.version) for r in needed)


def is_replaced(version: Version, head: Head | None, superseded_through: Version) -> bool:
    """Whether a delete, or a write that both sites have verified, has taken the place of this version."""
    return bool(head and (version < head.last_delete or version < head.version <= superseded_through))
