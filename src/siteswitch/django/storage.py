"""Uploads, as keys of one kind. A file that is lost or missing raises `Missing`, and is never taken for absent."""

import contextlib
import io
import math
import mimetypes
import secrets
import tempfile
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from gzip import GzipFile
from typing import Any, TypeVar

from django.core import signing
from django.core.files import File, storage
from django.db import transaction
from django.http import FileResponse, Http404, HttpRequest
from django.urls import reverse
from django.utils.deconstruct import deconstructible
from django.utils.http import urlencode

from siteswitch.django.postgresql.base import open_transaction
from siteswitch.django.postgresql.holding import Effect, HoldingWrapper
from siteswitch.django.scope import current, expect_first_run, guard
from siteswitch.guard import (
    Condition,
    ConditionFailed,
    Guard,
    GuardError,
    InvalidRequest,
    Key,
    Missing,
    NotFound,
    OutcomeUnknown,
    Overtaken,
    Payload,
    Refused,
    SyncGuard,
    Unavailable,
)
from siteswitch.payload import CHUNK_BYTES
from siteswitch.protocol.journal import Fate
from siteswitch.protocol.keys import MAX_NAME_BYTES, Head
from siteswitch.protocol.versions import Version
from siteswitch.stores.postgres.replacements import Replacement

T = TypeVar("T")

_ABSENT = Condition(exists=False)
_URL_SECONDS = 3600
_REPLACING_S = 10.0
_RETRYING_S, _AGAIN_S = 60.0, 0.5
_retries = ThreadPoolExecutor(1, "siteswitch files")
"""A process that exits waits for them."""


def _spool(chunks: Iterable[bytes]) -> Any:
    file = tempfile.SpooledTemporaryFile(CHUNK_BYTES)  # noqa: SIM115 - the caller closes it
    for chunk in chunks:
        file.write(chunk)
    file.seek(0)
    return file


class _Unreadable(Missing, OSError):
    """Code that shows a placeholder for a file that it cannot open, as Wagtail's does, catches `OSError`."""


class _Taken(Refused):
    pass


def _missing(why: str) -> Missing:
    if not (scope := current()).lists_files:
        return Missing(why)
    scope.forbid_caching()
    return _Unreadable(why)


def _remove(delete: Callable[..., object], kind: str, name: str, version: Version | None = None) -> None:
    """Given a version, only that one. Whatever has the name by now is somebody else's."""
    with contextlib.suppress(NotFound, ConditionFailed):
        delete(kind, name, condition=None if version is None else Condition(one_of=(version,)))


def _take_back(key: Key, request: str, version: Version) -> None:
    if guard().run(lambda opened: opened.absence.condemn(key, request, version)):
        _remove(partial(SyncGuard.delete, guard()), *key, version)


def _unseen(write: Callable[..., object], *key: str, **options: Any) -> None:
    """A write that changes nothing which the application reads, and so does not count as its request's."""
    try:
        write(guard(), *key, **options)
    except OutcomeUnknown as error:
        raise Unavailable("The file could not be stored.") from error


_put_unseen, _delete_unseen = partial(_unseen, SyncGuard.put), partial(_unseen, SyncGuard.delete)


def _until_unraced(attempt: Callable[[], None]) -> None:
    while True:
        with contextlib.suppress(ConditionFailed, Overtaken):
            return attempt()


def _head(key: Key) -> Head | None:
    return guard().run(lambda opened: opened.absence.head(key))


def _version(key: Key) -> Version:
    return guard().run(lambda opened: opened.version_to_change(*key))


def _tenure() -> str | None:
    return guard().run(lambda opened: opened.absence.tenure())


def _changers(key: Key) -> set[str]:
    return guard().run(lambda opened: opened.absence.owners(key, change=True))


def _lost_digests(key: Key) -> list[bytes]:
    return guard().run(lambda opened: opened.absence.lost_digests(key))


def _stays_taken(key: Key) -> bool:
    """A file that is not found may have been given up, or have only the bytes that a lost replacement has deleted."""
    return bool((head := _head(key)) and not head.deleted) or guard().run(
        lambda opened: opened.absence.stays_taken(key)
    )


def _replacements(key: Key) -> list[Replacement]:
    return guard().run(lambda opened: opened.absence.replacements(key))


def _defer(effect: Effect) -> bool:
    """False if no transaction is open. That of a request may end meanwhile, on another thread."""
    with request.lending if (request := current().request) else contextlib.nullcontext():
        if connection := open_transaction():
            connection.effects.append(effect)
    return connection is not None


def _unfinished(noted: list[Replacement]) -> Replacement | None:
    return noted[0] if noted and noted[0].stands_in and not noted[0].discarded else None


def _await_changes(key: Key, deadline: float | None = None) -> None:
    """A transaction's locks go at its commit, before its files have changed. So whoever gets them next waits here.

    A delete whose transaction has stopped making progress is called off. It is never finished, since the other site may
    have used the file since.
    """
    late, deadline = _changers(key), deadline or time.monotonic() + _REPLACING_S
    left = {owner: _changes_left(owner) for owner in late}
    while late and not _unfinished(_replacements(key)):  # A staged file gives the right answer meanwhile.
        if time.monotonic() > deadline:
            before, left = left, {owner: _changes_left(owner) for owner in late}
            for owner in late:
                if left[owner] == before[owner]:
                    _call_off(key, owner)
            deadline = time.monotonic() + _REPLACING_S
        time.sleep(0.05)
        late &= _changers(key)


def _transaction_of(owner: str) -> str:
    return owner.partition("-")[0]


def _changes_left(owner: str) -> int:
    return guard().run(lambda opened: opened.absence.count_changes(_transaction_of(owner)))


def _call_off(key: Key, owner: str) -> None:
    if version := guard().run(lambda opened: opened.absence.spare(key, owner, change=True)):
        with contextlib.suppress(Missing):
            _store_again(key, [version])
    guard().run(lambda opened: opened.absence.forget_unsettled(owner))


def _store_again(key: Key, condemned: list[Version]) -> None:
    """A removal that is under way is conditional on its version, and so leaves the new one."""

    def attempt() -> None:
        if (found := guard().get(*key)).version in condemned:
            _unseen(SyncGuard.run, work=lambda opened: opened.absence.store_again(key, found.version, found.body))

    with contextlib.suppress(NotFound):
        _until_unraced(attempt)


def _finish_replacements(key: Key) -> list[str]:
    """One that has committed would otherwise put its bytes after the caller's change. It gets time to make its commit
    safe and end by itself. After that its process may have died, or may only have stalled.

    Returns the staged files that must go with the key, since the new bytes are missing.
    """
    deadline = time.monotonic() + _REPLACING_S
    while (late := _unfinished(noted := _replacements(key))) and time.monotonic() < deadline:
        time.sleep(0.05)
    left = [one.staged for one in noted if not one.discarded]
    if late:
        guard().expect_write()
        try:
            body = guard().get(key[0], late.staged).body
        except (Missing, NotFound):
            return left
        version = late.version if _version(key) == late.version else 0
        with contextlib.suppress(_Taken):
            _Change(key, version, [], body, late.staged).carry_out(_put_unseen, _delete_unseen)
    for staged in left:
        _remove(_delete_unseen, key[0], staged)
    _await_changes(key, deadline)
    return []


@dataclass
class _Change(Effect):
    """A file that a transaction has deleted, and the one that it has since saved under that name, if any.

    The key keeps the old bytes until the commit, and the process may die just then. So the new ones are first staged
    under another name, and the transaction notes that this stands in for the key until the key has them.
    """

    key: Key
    version: Version
    """0 if the key has none, and yet its name is taken: the file is lost, or another stands in for it."""
    earlier: list[str]
    """What earlier transactions have left staged for it."""
    body: Payload | None = None
    staged: str = ""
    _owner = ""
    """The name under which others wait for it."""
    _prepared_in: str | None = None
    """The site's tenure as the writer."""
    writes = True

    def read(self) -> Payload:
        if self.body is None:
            raise FileNotFoundError(self.key[1])
        return self.body

    def prepare(self, connection: HoldingWrapper) -> None:
        current().writing(partial(self._prepare, connection))

    def _prepare(self, connection: HoldingWrapper) -> None:
        if self.body is not None and (not connection.try_lock(self.key) or self._is_overtaken()):
            raise Overtaken("Another request has replaced this file meanwhile. Try again.")
        if self.body is not None and connection.takes_notes():
            # A report that lists it must say which file it is.
            staged = f".siteswitch-{secrets.token_hex(16)}-{self.key[1]}"
            self.staged = staged.encode()[:MAX_NAME_BYTES].decode(errors="ignore")
            _put_unseen(self.key[0], self.staged, body=self.body)
            digests = {(head := _head(self.key)) and head.body and head.body.digest, *_lost_digests(self.key)}
            old = [digest.hex() for digest in digests if digest and digest != self.body.digest]
            connection.note(self.key, {"over": self.version, "old": old, "staged": self.staged})
        self._prepared_in = _tenure()
        others = (one._owner for one in connection.effects if isinstance(one, _Change) and one._owner)
        self._owner = f"{_transaction_of(next(others, secrets.token_hex(8)))}-{secrets.token_hex(8)}"
        guard().run(lambda opened: opened.absence.note_unsettled(self.key, self._owner, change=True))

    def _is_overtaken(self) -> bool:
        """The notes come first, since one ceases to stand in only once the key has a new version."""
        _await_changes(self.key)
        rival = _unfinished(_replacements(self.key))
        return bool(rival and rival.staged not in self.earlier) or _version(self.key) not in (0, self.version)

    def settle(self, fate: Fate) -> None:
        retrying = False
        try:
            if fate == Fate.COMMITTED:
                self._condemn()
                self.carry_out(guard().put, guard().delete)
        except Refused as error:
            retrying = isinstance(error, Unavailable) and self._retry_later()
            raise OutcomeUnknown(f"The transaction was committed, but a file's change was not. {error}") from error
        except OutcomeUnknown:
            retrying = self._retry_later()
            raise
        finally:
            if not retrying:
                self._let_go()
        if self.staged and fate != Fate.UNKNOWN:
            with contextlib.suppress(GuardError):  # Nothing reads it any more, and it goes with the file.
                SyncGuard.delete(guard(), self.key[0], self.staged)

    def _let_go(self) -> None:
        if self._owner:
            with contextlib.suppress(GuardError):  # The next to want the file then waits in vain, once.
                guard().run(lambda opened: opened.absence.forget_unsettled(self._owner))

    def _retry_later(self) -> bool:
        """To others it then looks like a change that has stalled: they wait for it, finish it or call it off."""
        try:
            _retries.submit(self._retry, time.monotonic() + _RETRYING_S)
        except RuntimeError:  # The process is exiting.
            return False
        return True

    def _retry(self, deadline: float) -> None:
        """Not once the writes have moved, since the other site may have used the file without waiting for this.

        The staged file stays, since the key may owe its new bytes to a put that was never confirmed.
        """
        while True:
            try:
                if _tenure() == self._prepared_in and self._owner in _changers(self.key):
                    self._condemn()
                    self.carry_out(_put_unseen, _delete_unseen)
                break
            except Refused as error:
                if not isinstance(error, Unavailable) or time.monotonic() > deadline:
                    break
            time.sleep(_AGAIN_S)
        self._let_go()

    def _condemn(self) -> None:
        if self.body is None and self._owner:
            may = guard().run(lambda opened: opened.absence.condemn(self.key, self._owner, self.version, change=True))
            if not may:
                raise _Taken("It took so long that another request has been told that the file exists.")

    def carry_out(self, put: Callable[..., object], delete: Callable[..., object]) -> None:
        """A put alone would leave the old bytes to be served at the standby, and after a failover.

        Another process may be doing the same, so each write is conditional on the head that was seen.
        """
        if self.version:
            _remove(delete, *self.key, self.version)
        else:
            _until_unraced(partial(self._remove_lost, delete))
        for staged in self.earlier:
            _remove(delete, self.key[0], staged)
        if self.body is not None:
            _until_unraced(partial(self._put, put))
        elif (head := _head(self.key)) and not head.deleted and head.last_delete < self.version:
            raise _Taken("The file has been stored again meanwhile.")

    def _is_new(self, head: Head) -> bool:
        return self.body is not None and head.body is not None and head.body.digest == self.body.digest

    def _remove_lost(self, delete: Callable[..., object]) -> None:
        """A repair may have brought it back meanwhile. Any other bytes are somebody else's."""
        with contextlib.suppress(NotFound):
            if not (head := _head(self.key)) or head.deleted:
                delete(*self.key, condition=_ABSENT)
            elif head.body and not self._is_new(head) and head.body.digest in _lost_digests(self.key):
                delete(*self.key, condition=Condition(one_of=(head.version,)))

    def _put(self, put: Callable[..., object]) -> None:
        """Whoever finishes this for a stalled process deletes the staged file before it changes the key again."""
        head = _head(self.key)
        if self.staged and (staged := _head((self.key[0], self.staged))) and staged.deleted:
            return
        if not head or head.deleted:
            put(*self.key, body=self.body, condition=Condition(exists=False, below=(head.version if head else 0) + 1))
        elif not self._is_new(head):
            raise _Taken("Another file has been given its name.")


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
        noted = _replacements((self.kind, name))
        while True:
            if noted and noted[0].stands_in:
                with contextlib.suppress(FileNotFoundError):  # It goes once the key has been written.
                    return self._read_key(read, noted[0].staged, staged=True)
            try:
                found = self._read_key(read, name)
            except FileNotFoundError:
                before, noted = noted, _replacements((self.kind, name))
                if noted[:1] == before[:1]:  # Or else a replacement has deleted it meanwhile.
                    raise
                continue
            if not (noted and noted[0].stands_in):
                return found
            before, noted = noted, _replacements((self.kind, name))
            if noted[:1] == before[:1]:  # These are the old bytes, and the new ones were given up.
                raise FileNotFoundError(name)

    def _read_key(self, read: Callable[[str, str], T], name: str, *, staged: bool = False) -> T:
        try:
            with contextlib.suppress(NotFound):
                return read(self.kind, name)
            guard().run(lambda opened: opened.absence.settle((self.kind, name), staged=staged))
            return read(self.kind, name)
        except Missing as error:
            raise _missing(str(error)) from error
        except (NotFound, InvalidRequest) as error:
            raise FileNotFoundError(name) from error

    def is_name_available(self, name: str, max_length: int | None = None) -> bool:
        """The name of a file that was given up stays taken, since a row may still have it.

        A model's field, which gives a `max_length`, keeps whatever name it gets. So it never takes that of a file whose
        delete is waiting: its row would name the old bytes from the commit until they were replaced.
        """
        if max_length is None:
            self._catch_up(name)
        if (max_length and len(name) > max_length) or self._is_taken(name):
            return False
        return max_length is None if self._change(name) else not _stays_taken((self.kind, name))

    def _open(self, name: str, mode: str = "rb") -> "File[Any]":
        if set(mode) - set("rbt"):
            raise ValueError("A stored file cannot be changed in place. Save it again.")
        file, headers = self._found(self.fetch, name)
        if self.gzip and headers.get("Content-Encoding") == "gzip":
            with file, GzipFile(mode="rb", fileobj=file) as unpacked:
                file = _spool(iter(lambda: unpacked.read(CHUNK_BYTES), b""))
        opened = File(file if "b" in mode else io.TextIOWrapper(file, encoding="utf-8"), name)
        opened.size = file.seek(0, io.SEEK_END)
        file.seek(0)
        return opened

    def fetch(self, name: str) -> tuple[Any, dict[str, str]]:
        """The stored bytes, and the headers that they had in an adopted bucket."""
        current().read(self.kind)
        if change := self._change(name):
            return _spool(change.read().chunks()), {}
        found = self._read(guard().get, name)
        return _spool((found.body or Payload()).chunks()), found.headers or {}

    def _change(self, name: str) -> _Change | None:
        """The transaction that has deleted or replaced a file sees that at once."""
        change = connection.effect((self.kind, name)) if (connection := open_transaction()) else None
        return change if isinstance(change, _Change) else None

    def _save(self, name: str, content: "File[Any]") -> str:
        expect_first_run()
        body = Payload.collect(chunk.encode() if isinstance(chunk, str) else chunk for chunk in content.chunks())
        change = self._change(name)
        if change and change.body is None and _defer(_Change(change.key, change.version, change.earlier, body)):
            return name
        with current().outcome.saving():
            return self._add(name, body)

    def _add(self, name: str, body: Payload) -> str:
        scope = current()
        request = scope.request
        while True:
            if request:
                scope.writing(partial(request.expect_file, (self.kind, name)))
            put = partial(SyncGuard.put, guard(), self.kind, name, body=body, condition=_ABSENT)
            try:
                version = scope.writing(put).version
            except (ConditionFailed, Overtaken):
                name = self.get_available_name(name, max_length=len(name) + 8)
                continue
            if request and not scope.outcome.took_effect:  # Or else a committed row may name it.
                scope.outcome.files.append(partial(_take_back, (self.kind, name), request.name, version))
            return name

    def delete(self, name: str) -> None:
        """In a transaction, it waits for the commit: until then the rows may still name the file."""
        expect_first_run()
        key, outcome = (self.kind, name), current().outcome
        outcome.expect_not_undone()  # Its rows may still name the file, whatever transaction is open by now.
        if (change := self._change(name)) and _defer(_Change(change.key, change.version, change.earlier)):
            return
        earlier = current().writing(partial(_finish_replacements, key))
        if open_transaction():
            version = current().writing(partial(_version, key))
            exists = version or earlier or _lost_digests(key) or _stays_taken(key)
            if not exists or _defer(_Change(key, version, earlier)):
                return
        outcome.expect_not_undone(in_any_thread=True)
        for one in (name, *earlier):
            _remove(guard().delete, self.kind, one)

    def exists(self, name: str) -> bool:
        self._catch_up(name)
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

    def _catch_up(self, name: str) -> None:
        """A request that only reads, and has waited for no lock, may see a file until its delete is acknowledged."""
        request, connection = current().request, open_transaction()
        if request and request.is_safe and not (connection and connection.has_locked_rows()):
            return
        if not self._change(name) and _tenure() is not None:
            _await_changes((self.kind, name))

    def _found(self, read: Callable[[str], T], name: str) -> T:
        self._catch_up(name)
        found = read(name)
        if not self._keep(name):
            raise FileNotFoundError(name)
        return found

    def _keep(self, name: str) -> bool:
        """Whoever finds a file may go on to name it in a row. So a request that has just saved it must not remove it,
        should it fail. If it is doing so already, this stores the file again. False if that is too late."""
        if self._change(name) or _tenure() is None:
            return True
        key, own = (self.kind, name), request.name if (request := current().request) else ""

        async def spare(opened: Guard) -> list[Version]:
            return [await opened.absence.spare(key, owner) for owner in await opened.absence.owners(key) - {own}]

        if any(condemned := guard().run(spare)):
            _store_again(key, condemned)
        return self._is_taken(name)  # That request may have ended just now.

    def _is_taken(self, name: str) -> bool:
        try:
            self._size(name)
        except FileNotFoundError:
            return False
        except Missing:
            current().forbid_caching()  # Its name is still taken, but it may turn out never to have existed.
        return True

    def size(self, name: str) -> int:
        return self._found(self._size, name)

    def _size(self, name: str) -> int:
        current().read(self.kind)
        if change := self._change(name):
            return change.read().size
        return self._read(guard().size, name)

    def url(self, name: str | None) -> str:
        """So that a page is unavailable while a file that it links to is. A deleted file is just a dead link."""
        assert name
        with contextlib.suppress(FileNotFoundError, _Unreadable):
            self._size(name)
        path = reverse("siteswitch-file", args=[self.kind, name])
        usual = _usual_seconds(self.kind) == self.url_seconds
        if usual and self.url_seconds is None:
            return path
        query = {} if usual else {"seconds": str(math.inf if self.url_seconds is None else self.url_seconds)}
        query["signature"] = _signer(self.kind, query.get("seconds")).sign(name).removeprefix(name)
        return f"{path}?{urlencode(query)}"


def _usual_seconds(kind: str) -> int | None:
    """The strictest that `STORAGES` gives the kind. The URLs of any other storage say how long they last."""
    stores = (storage.storages[alias] for alias in storage.storages.backends)
    given = [one.url_seconds for one in stores if isinstance(one, Storage) and one.kind == kind] or [_URL_SECONDS]
    return min((seconds for seconds in given if seconds is not None), default=None)


def _signer(kind: str, seconds: str | None) -> signing.TimestampSigner:
    return signing.TimestampSigner(salt=f"siteswitch {kind}" if seconds is None else f"siteswitch:{(kind, seconds)}")


def _check_signature(request: HttpRequest, kind: str, name: str) -> None:
    if (usual := _usual_seconds(kind)) is not None:
        signed, seconds = name + request.GET.get("signature", ""), request.GET.get("seconds")
        if (signer := _signer(kind, seconds)).unsign(signed) != name:
            raise signing.BadSignature
        signer.unsign(signed, usual if seconds is None else float(seconds))  # type: ignore[arg-type]


@transaction.non_atomic_requests
def serve(request: HttpRequest, kind: str, name: str) -> FileResponse:
    try:
        _check_signature(request, kind, name)
        file, headers = Storage(kind).fetch(name)
    except (FileNotFoundError, signing.BadSignature) as error:
        raise Http404 from error
    content_type = mimetypes.guess_type(name)[0] or "application/octet-stream"
    response = FileResponse(file, content_type=content_type, filename=name)
    for header, value in headers.items():
        response[header] = value.encode().decode("latin-1")  # The same bytes as the bucket sent.
    # Users' files come from the site's own origin, so they must not run as its pages.
    response["Content-Security-Policy"] = "sandbox"
    response["X-Content-Type-Options"] = "nosniff"
    return response
