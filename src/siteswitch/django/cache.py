"""Django's Redis cache, less whatever may hold deleted or lost data.

An entry remembers each table that its request had read, with that table's token. It is served only while those tokens
stand. And every key is prefixed with the era, so a site starts afresh when the writer moves.

A transaction that has written may yet be refused. So what it stores is a void entry, which its commit replaces.
"""

import contextlib
import hashlib
import operator
import pickle
import secrets
from collections.abc import Callable, Hashable, Iterable
from dataclasses import dataclass
from functools import partial
from typing import Any, NamedTuple

from django.core.cache.backends import redis
from django.core.cache.backends.base import DEFAULT_TIMEOUT
from redis import RedisError

from siteswitch.django.postgresql.base import DatabaseWrapper, open_transaction
from siteswitch.django.postgresql.holding import Effect
from siteswitch.django.scope import VOID, current, token_of
from siteswitch.guard import GuardError
from siteswitch.protocol.journal import Fate

_FORMAT = 2
_ABSENT = object()
_IF_UNCHANGED = "if redis.sha1hex(redis.call('GET', KEYS[1]) or '') ~= ARGV[1] then return 0 end "
_SWAP = _IF_UNCHANGED + "redis.call('SET', KEYS[1], ARGV[2], 'KEEPTTL') return 1"
_DROP = _IF_UNCHANGED + "return redis.call('DEL', KEYS[1])"


class _Entry(NamedTuple):
    pickled: bytes
    sources: dict[str, str]
    added: bool
    """It came from `add`, so it may be a lock, and keeps its key even when void."""


@dataclass
class _AtTheEnd(Effect):
    key: Hashable
    then: Callable[[Fate], object]
    entry: _Entry | None = None
    """What the transaction itself finds in place of the void entry, whose `VOID` source is its key."""

    def settle(self, fate: Fate) -> None:
        with contextlib.suppress(RedisError, GuardError):  # The void entry stays.
            self.then(fate)


def _digest(raw: bytes) -> str:
    return hashlib.sha1(raw, usedforsecurity=False).hexdigest()


def _writing() -> DatabaseWrapper | None:
    return connection if (connection := open_transaction()) and connection.wrote else None


def _entry_of(stored: tuple[Any, ...]) -> _Entry:
    entry = _Entry(*stored)
    if VOID in entry.sources and (connection := open_transaction()):
        pending = connection.effect(entry.sources[VOID])
        return (isinstance(pending, _AtTheEnd) and pending.entry) or entry
    return entry


def _unwrap(stored: Any) -> Any:
    if not isinstance(stored, tuple):
        return stored
    entry, scope = _entry_of(stored), current()
    view = scope.view()
    if any(token_of(view, kind) != token for kind, token in entry.sources.items()):
        return _ABSENT
    scope.depend_on(entry.sources)
    return pickle.loads(entry.pickled)


class RedisCache(redis.RedisCache):
    def make_key(self, key: Any, version: int | None = None) -> str:
        return super().make_key(f"siteswitch{_FORMAT}:{current().view().era}:{key}", version)

    def get(self, key: Any, default: Any = None, version: int | None = None) -> Any:
        value = _unwrap(super().get(key, _ABSENT, version))
        return default if value is _ABSENT else value

    def get_many(self, keys: Iterable[Any], version: int | None = None) -> dict[Any, Any]:
        found = ((key, _unwrap(stored)) for key, stored in super().get_many(keys, version).items())
        return {key: value for key, value in found if value is not _ABSENT}

    def has_key(self, key: Any, version: int | None = None) -> bool:
        return self.get(key, _ABSENT, version) is not _ABSENT

    def set(self, key: Any, value: Any, timeout: Any = DEFAULT_TIMEOUT, version: int | None = None) -> None:
        self._store(self.make_and_validate_key(key, version), value, timeout, added=False)

    def set_many(self, data: dict[Any, Any], timeout: Any = DEFAULT_TIMEOUT, version: int | None = None) -> list[Any]:
        for key, value in data.items():
            self.set(key, value, timeout, version)
        return []

    def add(self, key: Any, value: Any, timeout: Any = DEFAULT_TIMEOUT, version: int | None = None) -> bool:
        raw, stored = self._load(name := self.make_and_validate_key(key, version))
        if raw and _unwrap(stored) is _ABSENT and not _Entry(*stored).added:
            self._drop(name, _digest(raw))
        return self._store(name, value, timeout, added=True)

    def get_or_set(self, key: Any, default: Any, timeout: Any = DEFAULT_TIMEOUT, version: int | None = None) -> Any:
        """Django's would `add`, and the key would then stay empty from a delete until its timeout."""
        if (value := self.get(key, _ABSENT, version)) is _ABSENT:
            self.set(key, value := default() if callable(default) else default, timeout, version)
        return value

    def incr(self, key: Any, delta: int = 1, version: int | None = None) -> int:
        if (number := self._count(name := self.make_and_validate_key(key, version), delta)) is None:
            raise ValueError(f"Key '{key}' not found.")
        if connection := _writing():
            undo = partial(self._uncount, name, delta)
            connection.effects.append(_AtTheEnd(object(), undo))
        return number

    def delete(self, key: Any, version: int | None = None) -> bool:
        self._evict_at_the_end(self.make_and_validate_key(key, version))
        return super().delete(key, version)

    def delete_many(self, keys: Iterable[Any], version: int | None = None) -> None:
        for key in (keys := list(keys)):
            self._evict_at_the_end(self.make_and_validate_key(key, version))
        super().delete_many(keys, version)

    def _client(self, name: str) -> Any:
        return self._cache.get_client(name, write=True)

    def _dump(self, entry: _Entry) -> bytes:
        return self._cache._serializer.dumps(tuple(entry))  # type: ignore[attr-defined, no-any-return]

    def _load(self, name: str) -> tuple[bytes | None, Any]:
        raw = self._client(name).get(name)
        return raw, raw and self._cache._serializer.loads(raw)  # type: ignore[attr-defined]

    def _drop(self, name: str, digest: str) -> None:
        self._client(name).eval(_DROP, 1, name, digest)

    def _swap(self, name: str, digest: str, entry: _Entry) -> bool:
        return bool(self._client(name).eval(_SWAP, 1, name, digest, self._dump(entry)))

    def _store(self, name: str, value: Any, timeout: Any, *, added: bool) -> bool:
        scope, client, seconds = current(), self._client(name), self.get_backend_timeout(timeout)
        if seconds == 0:
            return not client.exists(name) if added else bool(client.delete(name))
        if added and type(value) is int and value == 0:  # It starts a tally, and comes from no row.
            return bool(client.set(name, 0, ex=seconds, nx=True))
        pickled = pickle.dumps(value, pickle.HIGHEST_PROTOCOL)  # First, since pickling a query set runs its query.
        entry, connection, mark = _Entry(pickled, scope.entry_sources(), added), _writing(), secrets.token_hex(8)
        raw = self._dump(_Entry(pickle.dumps(None), {VOID: mark}, added) if connection else entry)
        if not client.set(name, raw, ex=seconds, nx=added):
            return False
        if connection:
            pending = _AtTheEnd(mark, lambda fate: self._publish(name, _digest(raw), pending.entry, fate), entry)
            connection.effects.append(pending)
        if scope.request:
            scope.outcome.entries.append(partial(self._take_out, name, _digest(raw), added))
        return True

    def _publish(self, name: str, digest: str, entry: _Entry | None, fate: Fate) -> None:
        """If the key was filled again meanwhile, that was from the rows as they stood before the commit."""
        assert entry
        if (
            fate != Fate.REFUSED
            and not (fate == Fate.COMMITTED and self._swap(name, digest, entry))
            and not entry.added
        ):
            self._evict(name, fate)

    def _take_out(self, name: str, digest: str, added: bool, refused: bool) -> None:
        """What `add` made may say that the request has been seen, which must hold unless it was refused whole."""
        if refused or not added:
            with contextlib.suppress(RedisError):
                self._drop(name, digest)

    def _evict_at_the_end(self, name: str) -> None:
        """Until the commit, a reader can fill the key again from the old rows."""
        if connection := _writing():
            connection.effects.append(_AtTheEnd((self, name), partial(self._evict, name)))

    def _evict(self, name: str, fate: Fate) -> None:
        """It spares a lock, and an entry that waits for another commit."""
        raw, stored = self._load(name) if fate != Fate.REFUSED else (None, None)
        if raw and isinstance(stored, tuple) and not (entry := _Entry(*stored)).added and VOID not in entry.sources:
            self._drop(name, _digest(raw))

    def _count(self, name: str, delta: int) -> int | None:
        """Redis counts a tally by itself. Any other number keeps its sources, and is no longer taken for a lock."""
        while True:
            raw, stored = self._load(name)
            if not raw:
                return None
            if type(stored) is int:
                with contextlib.suppress(ValueError):
                    return int(self._cache.incr(name, delta))
                return None
            if (value := _unwrap(stored)) is _ABSENT:
                if _Entry(*stored).sources.get(VOID, "never") == "never":
                    self._drop(name, _digest(raw))
                return None
            number = operator.index(value) + operator.index(delta)
            entry = _Entry(pickle.dumps(number), _entry_of(stored).sources, added=False)
            if (connection := open_transaction()) and (mark := _Entry(*stored).sources.get(VOID)):
                pending = connection.effect(mark)
                assert isinstance(pending, _AtTheEnd)
                pending.entry = entry
                return number
            if self._swap(name, _digest(raw), entry):
                return number

    def _uncount(self, name: str, delta: int, fate: Fate) -> None:
        if fate == Fate.REFUSED:
            self._count(name, -delta)
