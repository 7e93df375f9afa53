"""Django's Redis cache, less whatever may hold deleted or lost data.

An entry remembers each table that its request had read, with that table's token. It is served only while those tokens
stand. And every key is prefixed with the era, so a site starts afresh when the writer moves.
"""

import operator
import pickle
from collections.abc import Iterable
from typing import Any, NamedTuple

from django.core.cache.backends import redis
from django.core.cache.backends.base import DEFAULT_TIMEOUT

from siteswitch.django.scope import current, token_of

_FORMAT = 2
_ABSENT = object()
_SWAP = "if redis.call('GET', KEYS[1]) == ARGV[1] then redis.call('SET', KEYS[1], ARGV[2], 'KEEPTTL') end"
_DROP = "if redis.call('GET', KEYS[1]) == ARGV[1] then redis.call('DEL', KEYS[1]) end"


class _Entry(NamedTuple):
    pickled: bytes
    sources: dict[str, str]
    added: bool
    """It came from `add`, so it may be a lock, and keeps its key even when void."""


def _wrap(value: Any, *, added: bool = False) -> Any:
    pickled = pickle.dumps(value, pickle.HIGHEST_PROTOCOL)  # First, since pickling a query set runs its query.
    return tuple(_Entry(pickled, current().sources, added))


def _unwrap(stored: Any) -> Any:
    if not isinstance(stored, tuple):
        return stored
    entry, scope = _Entry(*stored), current()
    view = scope.view()
    if any(token_of(view, kind) != token for kind, token in entry.sources.items()):
        return _ABSENT
    scope.sources = entry.sources | scope.sources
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

    def incr(self, key: Any, delta: int = 1, version: int | None = None) -> int:
        """Redis counts only with a bare number, so the entry becomes one, and no longer remembers its sources."""
        name = self.make_and_validate_key(key, version)
        client = self._cache.get_client(name, write=True)
        while (raw := client.get(name)) is not None:
            stored = self._cache._serializer.loads(raw)  # type: ignore[attr-defined]
            if type(stored) is int:
                return super().incr(key, delta, version)
            if (value := pickle.loads(stored[0]) if _Entry(*stored).added else _unwrap(stored)) is _ABSENT:
                break
            client.eval(_SWAP, 1, name, raw, operator.index(value))
        raise ValueError(f"Key '{key}' not found.")

    def set(self, key: Any, value: Any, timeout: Any = DEFAULT_TIMEOUT, version: int | None = None) -> None:
        super().set(key, _wrap(value), timeout, version)

    def set_many(self, data: dict[Any, Any], timeout: Any = DEFAULT_TIMEOUT, version: int | None = None) -> list[Any]:
        return super().set_many({key: _wrap(value) for key, value in data.items()}, timeout, version)

    def add(self, key: Any, value: Any, timeout: Any = DEFAULT_TIMEOUT, version: int | None = None) -> bool:
        name = self.make_and_validate_key(key, version)
        client = self._cache.get_client(name, write=True)
        if (raw := client.get(name)) is not None:
            stored = self._cache._serializer.loads(raw)  # type: ignore[attr-defined]
            if _unwrap(stored) is _ABSENT and not _Entry(*stored).added:
                client.eval(_DROP, 1, name, raw)
        return super().add(key, _wrap(value, added=True), timeout, version)

    def get_or_set(self, key: Any, default: Any, timeout: Any = DEFAULT_TIMEOUT, version: int | None = None) -> Any:
        """Django's would `add`, and the key would then stay empty from a delete until its timeout."""
        if (value := self.get(key, _ABSENT, version)) is _ABSENT:
            self.set(key, value := default() if callable(default) else default, timeout, version)
        return value
