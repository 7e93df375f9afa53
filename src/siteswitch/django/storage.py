"""Uploads, as keys of one kind. A file that is lost or missing raises `Missing`, and is never taken for absent."""

import contextlib
import io
import posixpath
import tempfile
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from functools import partial
from gzip import GzipFile
from pathlib import PurePosixPath
from typing import Any, Self, TypeVar

from django.conf import settings
from django.core.exceptions import ImproperlyConfigured
from django.core.files import File, storage
from django.urls import reverse
from django.utils.deconstruct import deconstructible
from django.utils.module_loading import import_string

from siteswitch.django import signatures, uploads
from siteswitch.django.changes import Change, after_commit, deciding_note, finish_earlier, version_of
from siteswitch.django.postgresql.base import open_transaction
from siteswitch.django.postgresql.holding import Effect, HoldingWrapper
from siteswitch.django.scope import current, expect_first_run, guard
from siteswitch.guard import (
    Condition,
    ConditionFailed,
    InvalidRequest,
    Key,
    Missing,
    NotFound,
    Overtaken,
    Payload,
    SyncGuard,
    Unavailable,
)
from siteswitch.payload import CHUNK_BYTES
from siteswitch.protocol.journal import Fate
from siteswitch.protocol.versions import NEWER_THAN_ANY

T = TypeVar("T")

_URL_SECONDS = 3600


def _spool(chunks: Iterable[bytes]) -> Any:
    file = tempfile.SpooledTemporaryFile(CHUNK_BYTES)  # noqa: SIM115 - the caller closes it
    for chunk in chunks:
        file.write(chunk)
    file.seek(0)
    return file


class _Unreadable(Missing, OSError):
    """Code that shows a placeholder for a file that it cannot open, as Wagtail's does, catches `OSError`."""


def _missing(why: str) -> Missing:
    if not (scope := current()).lists_files:
        return Missing(why)
    scope.forbid_caching()
    return _Unreadable(why)


@contextlib.contextmanager
def _needed_by_the_page() -> Iterator[None]:
    """A page that lacks a file is unavailable, whoever catches the error. The operators of a template's `if` do."""
    try:
        yield
    except Unavailable as error:
        (scope := current()).forbid_caching()
        if scope.request and scope.request.is_safe and not scope.lists_files:
            scope.request.lacked = error
        raise


class _Fetched(File):  # type: ignore[type-arg]
    """Django would reopen a closed file by its name, on this machine's own disk."""

    def __init__(self, name: str, mode: str, fetch: Callable[[str], tuple[Any, int]]) -> None:
        file, self.size = fetch(mode)
        super().__init__(file, name)
        self._fetch, self.mode = fetch, mode

    def open(self, mode: str | None = None, *_: Any, **__: Any) -> Self:
        if self.closed:
            self.file, self.size = self._fetch(mode or self.mode)
            self.mode = mode or self.mode
        self.seek(0)
        return self


def _is_writer() -> bool:
    return guard().run(lambda opened: opened.absence.is_writer())


def _stays_taken(key: Key) -> bool:
    """A file that is not found may have been given up, or have only the bytes that a lost replacement has deleted."""
    head = guard().run(lambda opened: opened.absence.head(key))
    return bool(head and not head.deleted) or guard().run(lambda opened: opened.absence.stays_taken(key))


def _confirm_absence(key: Key) -> None:
    """Finding no file is no delete: its tombstone may be unconfirmed, or the other site may have a write that this one
    has not seen. A new tombstone covers both."""
    delete = partial(SyncGuard.delete, guard(), *key, condition=Condition(exists=False, below=NEWER_THAN_ANY))
    while True:
        with contextlib.suppress(Overtaken):
            with contextlib.suppress(ConditionFailed):  # A file has been saved since, and comes after this delete.
                current().writing(delete)
            return


def _defer(effect: Effect) -> bool:
    """False if no transaction is open. That of a request may end meanwhile, on another thread."""
    with request.lending if (request := current().request) else contextlib.nullcontext():
        if connection := open_transaction():
            connection.effects.append(effect)
    return connection is not None


@dataclass
class _Absence(Effect):
    """A transaction has deleted a file that this site does not have. The other may, so its tombstone must wait."""

    key: Key
    writes = True

    def settle(self, fate: Fate) -> None:
        if fate == Fate.COMMITTED:
            after_commit(partial(_confirm_absence, self.key))


@dataclass
class _Need(Effect):
    """A transaction was told that a missing file exists. It may commit only if it has then deleted or replaced that."""

    key: Key
    error: Missing

    def prepare(self, connection: HoldingWrapper) -> None:
        raise self.error

    def settle(self, fate: Fate) -> None:
        pass


@deconstructible(path="siteswitch.django.storage.Storage")
class Storage(storage.Storage):
    def __init__(self, kind: str, url_seconds: int | None = _URL_SECONDS, gzip: bool = False) -> None:
        """A file's URL is signed, and lasts `url_seconds`. With None, whoever knows its name may fetch it.

        With `gzip`, as in django-storages, `open` decompresses a file that its old bucket held compressed.
        """
        self.kind, self.url_seconds, self.gzip = kind, url_seconds, gzip

    def _read(self, read: Callable[[str, str], T], name: str) -> T:
        note = deciding_note((self.kind, name))
        while True:
            with contextlib.suppress(FileNotFoundError):
                if not note:
                    return self._read_key(read, name)
                if note.change.staged:  # It goes once the key has been written, or if it is given up.
                    return self._read_key(read, note.change.staged, staged=True)
                # At the standby, a later file of this name may be yet to arrive.
                self._settle(name)
            before, note = note, deciding_note((self.kind, name))
            if note == before:  # Or else a change has begun or ended meanwhile.
                if note and note.change.staged:  # It went because the key was written, and that write may be lost.
                    self._settle(name)
                raise FileNotFoundError(name)

    def _read_key(self, read: Callable[[str, str], T], name: str, *, staged: bool = False) -> T:
        try:
            with contextlib.suppress(NotFound):
                found = read(self.kind, name)
                if guard().run(lambda opened: opened.absence.is_contested((self.kind, name))):
                    raise Missing("Two files were saved under its name, and their conflict has not been settled yet.")
                return found
            self._settle(name, staged=staged)
            return read(self.kind, name)
        except Missing as error:
            raise _missing(str(error)) from error
        except (NotFound, InvalidRequest) as error:
            raise FileNotFoundError(name) from error

    def _settle(self, name: str, *, staged: bool = False) -> None:
        try:
            guard().run(lambda opened: opened.absence.settle((self.kind, name), staged=staged))
        except Missing as error:
            raise _missing(str(error)) from error

    def get_available_name(self, name: str, max_length: int | None = None) -> str:
        """A row must not share its file's name with a row that this site has missed. While no name can be shown to be
        free, a model's field gets a random one, as it would if its own were taken."""
        if max_length and not guard().run(lambda opened: opened.absence.knows_every_name()):
            folder, file = posixpath.split(name)
            ending = "".join(PurePosixPath(file).suffixes)
            name = posixpath.join(folder, self.get_alternative_name(file.removesuffix(ending), ending))
        return super().get_available_name(name, max_length)

    def is_name_available(self, name: str, max_length: int | None = None) -> bool:
        """The name of a file that was given up stays taken, since a row may still have it.

        A model's field, which gives a `max_length`, keeps whatever name it gets. So it never takes that of a file whose
        delete is waiting: its row would name the old bytes from the commit until they were replaced.
        """
        key = self.kind, name
        if (max_length and len(name) > max_length) or self._is_taken(name):
            return False
        if self._change(name):
            return max_length is None
        if deciding_note(key):
            current().writing(partial(finish_earlier, key))
        return not _stays_taken(key)

    def _open(self, name: str, mode: str = "rb") -> "File[Any]":
        return _Fetched(name, mode, partial(self._contents, name))

    @_needed_by_the_page()
    def _contents(self, name: str, mode: str) -> tuple[Any, int]:
        if set(mode) - set("rbt"):
            raise ValueError("A stored file cannot be changed in place. Save it again.")
        file, headers = self._found(self.fetch, name)
        if self.gzip and headers.get("Content-Encoding") == "gzip":
            with file, GzipFile(mode="rb", fileobj=file) as unpacked:
                file = _spool(iter(lambda: unpacked.read(CHUNK_BYTES), b""))
        size = file.seek(0, io.SEEK_END)
        file.seek(0)
        return file if "b" in mode else io.TextIOWrapper(file, encoding="utf-8"), size

    def fetch(self, name: str) -> tuple[Any, dict[str, str]]:
        """The stored bytes, and the headers that they had in an adopted bucket."""
        current().read(self.kind)
        if change := self._change(name):
            return _spool(change.read().chunks()), {}
        found = self._read(guard().get, name)
        return _spool((found.body or Payload()).chunks()), found.headers or {}

    def _change(self, name: str) -> Change | None:
        """The transaction that has deleted or replaced a file sees that at once."""
        change = connection.effect((self.kind, name)) if (connection := open_transaction()) else None
        return change if isinstance(change, Change) else None

    def _save(self, name: str, content: "File[Any]") -> str:
        expect_first_run()
        self._expect_its_own_terms()
        body = Payload.collect(chunk.encode() if isinstance(chunk, str) else chunk for chunk in content.chunks())
        change = self._change(name)
        if change and change.body is None and _defer(Change(change.key, change.version, change.earlier, body)):
            return name
        with current().outcome.saving():
            while not uploads.add((self.kind, name), body):
                name = self.get_available_name(name, max_length=len(name) + 8)
        return name

    def delete(self, name: str) -> None:
        """In a transaction, it waits for the commit: until then the rows may still name the file."""
        expect_first_run()
        key, outcome = (self.kind, name), current().outcome
        outcome.expect_not_undone()  # Its rows may still name the file, whatever transaction is open by now.
        if (change := self._change(name)) and _defer(Change(change.key, change.version, change.earlier)):
            return
        earlier = current().writing(partial(finish_earlier, key))
        if open_transaction():
            version = current().writing(partial(version_of, key))
            exists = version or earlier or _stays_taken(key) or guard().run(lambda one: one.absence.lost_bodies(key))
            if _defer(Change(key, version, earlier) if exists else _Absence(key)):
                return
        outcome.expect_not_undone(in_any_thread=True)
        current().expect_no_hidden_request()
        try:
            guard().delete(*key)
        except NotFound:
            _confirm_absence(key)
        for one in earlier:
            with contextlib.suppress(NotFound):
                guard().delete(self.kind, one)

    def exists(self, name: str) -> bool:
        try:
            self._size(name)
        except FileNotFoundError:
            return False
        except Missing as error:
            self._count_on(name, error)
            return True
        return self._keep(name)

    def _count_on(self, name: str, error: Missing) -> None:
        """A missing file may turn out never to have existed, so nobody may skip an upload because of it."""
        (scope := current()).forbid_caching()
        if scope.lists_files or (scope.request and scope.request.is_safe):
            return
        if not _defer(_Need((self.kind, name), error)):
            raise error

    def _found(self, read: Callable[[str], T], name: str) -> T:
        found = read(name)
        if not self._keep(name):
            raise FileNotFoundError(name)
        return found

    def _keep(self, name: str) -> bool:
        """False if the request that saved it has failed, and has removed it."""
        if self._change(name) or not _is_writer():
            return True
        uploads.keep((self.kind, name))
        return self._is_taken(name)  # That request may have ended just now.

    def _is_taken(self, name: str) -> bool:
        try:
            self._size(name)
        except FileNotFoundError:
            return False
        except Missing:
            current().forbid_caching()  # Its name is still taken, but it may turn out never to have existed.
        return True

    @_needed_by_the_page()
    def size(self, name: str) -> int:
        return self._found(self._size, name)

    def _size(self, name: str) -> int:
        current().read(self.kind)
        if change := self._change(name):
            return change.read().size
        return self._read(guard().size, name)

    @_needed_by_the_page()
    def url(self, name: str | None) -> str:
        """So that a page is unavailable while a file that it links to is. A deleted file is just a dead link."""
        assert name
        self._expect_its_own_terms()
        with contextlib.suppress(FileNotFoundError, _Unreadable):
            self._size(name)
        path = reverse("siteswitch-file", args=[self.kind, name])
        return path + signatures.query_for(self.kind, name, self.url_seconds, usual_seconds(self.kind))

    def _expect_its_own_terms(self) -> None:
        """The view that serves files knows only `STORAGES`, and asks no signature of a kind that is public there."""
        if self.url_seconds is not None and usual_seconds(self.kind) is None:
            raise ImproperlyConfigured(
                f"STORAGES makes every file of the kind {self.kind} public, so this storage cannot keep one private. "
                "List it in STORAGES too, or give it a kind of its own, or `url_seconds=None`."
            )


def usual_seconds(kind: str) -> int | None:
    """The strictest that `STORAGES` gives the kind. The URLs of any other storage say how long they last."""
    backends = {alias: import_string(given["BACKEND"]) for alias, given in settings.STORAGES.items()}
    # Another class's storage is never made here, since it may lack settings that this program has no use for.
    ours = [alias for alias, made in backends.items() if not isinstance(made, type) or issubclass(made, Storage)]
    stores = (storage.storages[alias] for alias in ours)
    given = [one.url_seconds for one in stores if isinstance(one, Storage) and one.kind == kind] or [_URL_SECONDS]
    return min((seconds for seconds in given if seconds is not None), default=None)
