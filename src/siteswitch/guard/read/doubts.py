"""Which listed keys a process must read again before it serves the rows that list them.

It keeps no index from a key to those rows. Each held copy has the moment at which its links were checked, and a read
compares that with the notices that have come since, which nearly always are none.
"""

from collections import OrderedDict
from typing import Any

from siteswitch.guard.read.held import Copy
from siteswitch.protocol.keys import Key, key_hash
from siteswitch.protocol.leases import Holder
from siteswitch.site.notices import Notice, is_reset, read_notice
from siteswitch.stores.base import NOTICE_ID_BYTES, NOTICES_KEPT

Moment = int
"""The holder's era, and then a count of notices."""
UNCHECKED: Moment = -1

HASH_BITS = 32
_HASH_MASK = (1 << HASH_BITS) - 1
_ERA_SHIFT = 40
_MOST_KEPT = 200_000


class Doubts:
    def __init__(self, holder: Holder, cells: int) -> None:
        self._holder, self._cells = holder, cells
        self._count = 0
        self._floor: Moment = 0
        """What was checked before this may have had a notice that is forgotten."""
        self._of_hashes: OrderedDict[int, Moment] = OrderedDict()
        self._of_cells: dict[int, Moment] = {}
        self._proved: OrderedDict[Key, Moment] = OrderedDict()
        self._heard: OrderedDict[bytes, None] = OrderedDict()
        self._rollbacks: dict[int, Moment] = {}
        """By cell. Its keys may have lost their rows, but their bodies need not be read again."""
        holder.on_rollback = self._note_rollback

    @property
    def now(self) -> Moment:
        return self._holder.era << _ERA_SHIFT | self._count

    def hear(self, notices: list[bytes], *, first: bool) -> Moment:
        """Take one node's news, the newest first. If some may be missing, it returns a moment that is not 0, and the
        node cannot vouch for links that were checked before that."""
        gap = len(notices) >= NOTICES_KEPT
        for packed in notices:
            if (id_ := packed[:NOTICE_ID_BYTES]) not in self._heard and not is_reset(packed):
                notice = read_notice(packed)
                if first and notice.cell is not None:
                    gap = True  # It may be very old, and the cell's watermarks and findings say by now what was lost.
                else:
                    _put(self._heard, id_, None)
                    self.note(notice)
        return self.begin_anew() if gap else 0

    def begin_anew(self) -> Moment:
        """A moment that is later than every check so far."""
        self._count += 1
        return self.now

    def note(self, notice: Notice) -> None:
        self._count += 1
        for hashed in notice.hashes:
            self._floor = max(self._floor, _put(self._of_hashes, hashed, self.now) or 0)
        if notice.cell is not None:
            self._of_cells[notice.cell] = self.now

    def _note_rollback(self, cell: int) -> None:
        self._count += 1
        self._rollbacks[cell] = self.now

    def clears(self, copy: Copy[Any], since: Moment = 0) -> bool:
        """Whether none of the keys that it lists has been doubted since they were checked."""
        if copy.checked < max(self._holder.era << _ERA_SHIFT, self._floor, since):
            return not copy.links
        hashes = (link & _HASH_MASK for link in copy.links)
        return all(max(self._doubted_at(h), self._rollbacks.get(h % self._cells, 0)) <= copy.checked for h in hashes)

    def has_heard_of(self, key: Key) -> bool:
        return key_hash(key) in self._of_hashes

    def is_open(self, key: Key) -> bool:
        """It has been doubted, and this process has not read it since. Nothing else will do for it."""
        return bool(self._count) and self._doubted_at(key_hash(key)) > self._proved.get(key, 0)

    def prove(self, key: Key, began: Moment) -> None:
        _put(self._proved, key, began)

    def _doubted_at(self, hashed: int) -> Moment:
        return max(self._of_hashes.get(hashed, 0), self._of_cells.get(hashed % self._cells, 0))


def _put(kept: OrderedDict[Any, Any], name: object, value: object) -> Moment | None:
    """Returns the value that it had to forget, if any."""
    kept[name] = value
    kept.move_to_end(name)
    return kept.popitem(last=False)[1] if len(kept) > _MOST_KEPT else None
