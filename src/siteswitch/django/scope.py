"""The process's guard, and what the running request or job has read and written."""

import functools
import hashlib
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from dataclasses import dataclass, field
from pathlib import Path
from typing import TypeVar

from django.conf import settings
from django.core.exceptions import ImproperlyConfigured

from siteswitch.django.sources import kinds_read
from siteswitch.guard import GuardError, SyncGuard, View, connect_sync, load_config

T = TypeVar("T")
F = TypeVar("F", bound=Callable[..., object])

_EVERYTHING, _UNCACHEABLE = "*", "!"


@functools.cache
def guard() -> SyncGuard:
    try:
        path, site = Path(settings.SITESWITCH_CONFIG), settings.SITESWITCH_SITE
    except AttributeError as error:
        raise ImproperlyConfigured("Set SITESWITCH_CONFIG and SITESWITCH_SITE.") from error
    return connect_sync(load_config(path), site)


@dataclass
class Scope:
    pinned: View | None = None
    """A request is checked once, as it begins. Outside one, each read is."""
    sources: dict[str, str] = field(default_factory=dict)
    """Each kind that has been read, with its token from before the first such read."""
    committed: bool = False
    error: GuardError | None = None
    lists_files: bool = False
    """A missing file makes only its own URL unavailable, and not this request."""

    def view(self) -> View:
        return self.pinned or self.noting(guard().expect_read)

    def noting(self, call: Callable[[], T]) -> T:
        """Django turns an error that a middleware raises into a 500 before ours can see it."""
        try:
            return call()
        except GuardError as error:
            self.error = error
            raise

    def read(self, *kinds: str) -> None:
        view = self.view()
        self.sources = {kind: token_of(view, kind) for kind in kinds} | self.sources

    def forbid_caching(self) -> None:
        """No token is ever this one, so whatever is cached from here on is void."""
        self.sources = self.sources | {_UNCACHEABLE: "never"}

    @property
    def cacheable(self) -> bool:
        return _UNCACHEABLE not in self.sources

    def read_sql(self, sql: str) -> None:
        view = self.view()
        kinds = kinds_read(sql, view.tokens) or [_EVERYTHING]
        self.sources = {kind: token_of(view, kind) for kind in kinds} | self.sources


def token_of(view: View, kind: str) -> str:
    if kind == _EVERYTHING:
        return hashlib.sha256(str(sorted(view.tokens.items())).encode()).hexdigest()
    return view.tokens.get(kind, "")


_scope: ContextVar[Scope] = ContextVar("siteswitch")


def current() -> Scope:
    if (scope := _scope.get(None)) is None:
        _scope.set(scope := Scope())
    return scope


def end_job() -> None:
    """Outside `reading`, nothing else says that what has been read will not be cached any more."""
    if not (scope := current()).pinned:
        scope.sources = {}


@contextmanager
def reading() -> Iterator[Scope]:
    """One request or job. Raises `Unavailable` unless this site may serve reads now."""
    reset = _scope.set(scope := Scope(guard().expect_read()))
    try:
        yield scope
    finally:
        _scope.reset(reset)


def lists_files(view: F) -> F:
    """For a view such as a gallery, which should outlast one missing file. Only that file's own URL answers 503."""
    view.lists_files = True  # type: ignore[attr-defined]
    return view
