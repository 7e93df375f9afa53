"""What a process keeps of the keys that it has read, within a budget of memory.

A key's bytes never change under one version, so a copy is checked against its digest once. Nothing here says that a
copy is current: `freshness` does, for each read.
"""

from collections import OrderedDict
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from typing import Any, Generic, TypeVar

from msgspec import Struct

from siteswitch.guard.read.found import Found
from siteswitch.protocol.keys import Key
from siteswitch.protocol.versions import Version

T = TypeVar("T")

_COPY_BYTES = 450
_LINK_BYTES = 56
"""What a copy takes besides its value and its name, and what each key that it lists adds. Both were measured."""
_DROPS_KEPT = 10_000


@dataclass(frozen=True, eq=False)
class Form(Generic[T]):
    """A way to hold a key, such as the finished response for it. Make each once, and use it for every read."""

    make: Callable[[str, Found], T]
    """From the key's name and what was found, and nothing else. Readers share the result, so none may change it."""
    size: Callable[[T], int] = len  # type: ignore[assignment]
    """The bytes of memory that a result takes."""
    share: float = 1.0
    """The most of the budget that this form may take, so that many files read once do not push out the pages."""
    uses_data: bool = True
    """If false, `make` never looks at the `data` or `headers` that were found, and filling does not fetch them."""


class Copy(Struct, Generic[T], gc=False):
    key: Key
    form: Form[T]
    version: Version
    value: T
    links: tuple[int, ...]
    """For each key that it lists, the version and then the bits of the `key_hash`."""
    checked: int
    """When those were last known to be whole, by the clock of `doubts`."""
    size: int
    homes: tuple[int, ...] = ()
    """Its key's cache nodes, once they have been worked out."""


class _Shelf:
    """The copies in one form, least recently read first."""

    def __init__(self) -> None:
        self.copies: OrderedDict[Key, Copy[Any]] = OrderedDict()
        self.size = 0


class Held:
    def __init__(self, budget_bytes: int) -> None:
        self._budget = budget_bytes
        self._shelves: dict[Form[Any], _Shelf] = {}
        self.size = 0
        self.drops = 0
        """How many times `drop` has been called. A read notes it as it begins, and gives it to `keep`."""
        self._dropped: OrderedDict[Key, int] = OrderedDict()

    def __len__(self) -> int:
        return sum(len(shelf.copies) for shelf in self._shelves.values())

    def use(self, key: Key, form: Form[T]) -> Copy[T] | None:
        if (shelf := self._shelves.get(form)) and (copy := shelf.copies.get(key)):
            shelf.copies.move_to_end(key)
            return copy
        return None

    def peek(self, key: Key, form: Form[T]) -> Copy[T] | None:
        """Like `use`, but it does not count as a read."""
        return shelf.copies.get(key) if (shelf := self._shelves.get(form)) else None

    def keys(self) -> list[Key]:
        return [key for shelf in self._shelves.values() for key in shelf.copies]

    def has_room(self, form: Form[Any]) -> bool:
        """Whether some is left for copies that nobody has asked for yet. The last part is kept for those asked for."""
        taken = shelf.size if (shelf := self._shelves.get(form)) else 0
        return self.size < 0.9 * self._budget and taken < 0.9 * form.share * self._budget

    def keep(self, copy: Copy[T], drops: int) -> None:
        """`copy.size` is that of its value. It is not kept if its key has been dropped since its read began."""
        key, form = copy.key, copy.form
        copy.size += _COPY_BYTES + len(key[1]) + _LINK_BYTES * len(copy.links)
        limit = form.share * self._budget
        if self._dropped.get(key, 0) > drops or self.drops - drops >= _DROPS_KEPT or copy.size > limit:
            return
        shelf = self._shelves.get(form) or self._shelves.setdefault(form, _Shelf())
        # An edit takes the old copy's place. New places run out, and to make more stops a full process for 0.1 s.
        growth = copy.size - (older.size if (older := shelf.copies.get(key)) else 0)
        shelf.copies[key] = copy
        shelf.copies.move_to_end(key)
        shelf.size += growth
        self.size += growth
        while shelf.size > limit:
            self._remove(form, next(iter(shelf.copies)))
        while self.size > self._budget:
            largest = max(self._shelves, key=lambda form: self._shelves[form].size)
            self._remove(largest, next(iter(self._shelves[largest].copies)))

    def drop(self, keys: Iterable[Key]) -> None:
        """These may have been deleted, so their bytes must go, and so must those of the reads that are under way."""
        for key in keys:
            self.drops += 1
            self._dropped[key] = self.drops
            self._dropped.move_to_end(key)
            if len(self._dropped) > _DROPS_KEPT:
                self._dropped.popitem(last=False)
            for form in list(self._shelves):
                self._remove(form, key)

    def drop_others(self, key: Key, version: Version) -> None:
        """Drop the key's copies that are not of this version."""
        for form, shelf in list(self._shelves.items()):
            if (copy := shelf.copies.get(key)) and copy.version != version:
                self._remove(form, key)

    def _remove(self, form: Form[Any], key: Key) -> None:
        if (shelf := self._shelves.get(form)) and (copy := shelf.copies.pop(key, None)):
            shelf.size -= copy.size
            self.size -= copy.size
            if not shelf.copies:
                del self._shelves[form]
