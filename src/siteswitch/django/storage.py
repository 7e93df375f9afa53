"""Uploads, as keys of one kind. A file that is lost or missing raises `Missing`, and is never taken for absent."""

import contextlib
import io
import math
import mimetypes
import secrets
import tempfile
import time
from collections.abc import Callable, Iterable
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
from siteswitch.django.scope import current, guard
from siteswitch.guard import (
    Condition,
    ConditionFailed,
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
from siteswitch.protocol.versions import Version
from siteswitch.stores.postgres.replacements import Replacement

T = TypeVar("T")

_ABSENT = Condition(exists=False)
_URL_SECONDS = 3600
_REPLACING_S = 10.0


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


def _remove(delete: Callable[..., object], kind: str, name: str, version: Version = 0) -> None:
    """Given a version, only that one. Whatever has the name by now is somebody else's."""
    with contextlib.suppress(NotFound, ConditionFailed):
        delete(kind, name, condition=Condition(one_of=(version,)) if version else None)


def _put_unseen(key: Key, body: Payload | None, condition: Condition | None = None) -> None:
    """A put that changes nothing which the application reads, and so does not count as its request's write."""
    try:
        SyncGuard.put(guard(), *key, body=body, condition=condition)
    except OutcomeUnknown as error:
        raise Unavailable("The file could not be stored.") from error


def _replacements(key: Key) -> list[Replacement]:
    return guard().run(lambda opened: opened.absence.replacements(key))


def _left_staged(key: Key) -> list[str]:
    """Waits for a replacement that has committed, which would otherwise put its bytes after the caller's change.

    One that takes longer has lost its process.
    """
    deadline = time.monotonic() + _REPLACING_S
    while (noted := _replacements(key)) and noted[0].stands_in and not noted[0].discarded:
        if time.monotonic() > deadline:
            break
        time.sleep(0.05)
    return [one.staged for one in noted if not one.discarded]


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
    writes = True

    def read(self) -> Payload:
        if self.body is None:
            raise FileNotFoundError(self.key[1])
        return self.body

    def prepare(self, connection: HoldingWrapper) -> None:
        if self.body is not None and connection.takes_notes():
            self.staged = f".siteswitch-{secrets.token_hex(16)}"
            current().writing(partial(_put_unseen, (self.key[0], self.staged), self.body))
            connection.note(self.key, {"over": self.version, "staged": self.staged})

    def settle(self, fate: Fate) -> None:
        if fate == Fate.COMMITTED:
            try:
                self.carry_out()
            except Refused as error:
                raise OutcomeUnknown(f"The transaction was committed, but a file's change was not. {error}") from error
        if self.staged and fate != Fate.UNKNOWN:
            with contextlib.suppress(GuardError):  # Nothing reads it any more, and it goes with the file.
                SyncGuard.delete(guard(), self.key[0], self.staged)

    def carry_out(self) -> None:
        """A put alone would leave the old bytes to be served at the standby, and after a failover."""
        _remove(guard().delete, *self.key, self.version)
        for staged in self.earlier:
            _remove(guard().delete, self.key[0], staged)
        if self.body is not None:
            guard().put(*self.key, body=self.body, condition=_ABSENT)


@deconstructible(path="siteswitch.django.storage.Storage")
class Storage(storage.Storage):
    def __init__(self, kind: str, url_seconds: int | None = _URL_SECONDS, gzip: bool = False) -> None:
        """A file's URL is signed, and lasts `url_seconds`. With None, whoever knows its name may fetch it.

        With `gzip`, as in django-storages, `open` decompresses a file that its old bucket held compressed.
        """
        self.kind, self.url_seconds, self.gzip = kind, url_seconds, gzip

    def _read(self, read: Callable[[str, str], T], name: str) -> T:
        current().read(self.kind)
        noted = _replacements((self.kind, name))
        while True:
            if noted and noted[0].stands_in:
                with contextlib.suppress(FileNotFoundError):  # It goes once the key has been written.
                    return self._read_key(read, noted[0].staged, staged=True)
            try:
                return self._read_key(read, name)
            except FileNotFoundError:
                before, noted = noted, _replacements((self.kind, name))
                if noted[:1] == before[:1]:  # Or else a replacement has deleted it meanwhile.
                    raise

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

    def _was_ever_lost(self, name: str) -> bool:
        return guard().run(lambda opened: opened.absence.was_ever_lost((self.kind, name)))

    def is_name_available(self, name: str, max_length: int | None = None) -> bool:
        """The name of a file that was given up stays taken, since a row may still have it.

        A model's field, which gives a `max_length`, keeps whatever name it gets. So it never takes that of a file whose
        delete is waiting: its row would name the old bytes from the commit until they were replaced.
        """
        if (max_length and len(name) > max_length) or self._is_taken(name):
            return False
        return max_length is None if self._change(name) else not self._was_ever_lost(name)

    def _open(self, name: str, mode: str = "rb") -> "File[Any]":
        if set(mode) - set("rbt"):
            raise ValueError("A stored file cannot be changed in place. Save it again.")
        file, headers = self.fetch(name)
        if self.gzip and headers.get("Content-Encoding") == "gzip":
            with file, GzipFile(mode="rb", fileobj=file) as unpacked:
                file = _spool(iter(lambda: unpacked.read(CHUNK_BYTES), b""))
        opened = File(file if "b" in mode else io.TextIOWrapper(file, encoding="utf-8"), name)
        opened.size = file.seek(0, io.SEEK_END)
        file.seek(0)
        return opened

    def fetch(self, name: str) -> tuple[Any, dict[str, str]]:
        """The stored bytes, and the headers that they had in an adopted bucket."""
        if change := self._change(name):
            return _spool(change.read().chunks()), {}
        found = self._read(guard().get, name)
        return _spool((found.body or Payload()).chunks()), found.headers or {}

    def _change(self, name: str) -> _Change | None:
        """The transaction that has deleted or replaced a file sees that at once."""
        change = connection.effect((self.kind, name)) if (connection := open_transaction()) else None
        return change if isinstance(change, _Change) else None

    def _save(self, name: str, content: "File[Any]") -> str:
        body = Payload.collect(chunk.encode() if isinstance(chunk, str) else chunk for chunk in content.chunks())
        if (change := self._change(name)) and change.body is None and (connection := open_transaction()):
            connection.effects.append(_Change(change.key, change.version, change.earlier, body))
            return name
        scope = current()
        while True:
            if scope.request:
                scope.writing(partial(scope.request.expect_file, (self.kind, name)))
            put = partial(SyncGuard.put, guard(), self.kind, name, body=body, condition=_ABSENT)
            try:
                version = scope.writing(put).version
            except (ConditionFailed, Overtaken):
                name = self.get_available_name(name, max_length=len(name) + 8)
                continue
            if scope.request and not scope.outcome.took_effect:  # Or else a committed row may name it.
                scope.outcome.files.append(
                    partial(_remove, partial(SyncGuard.delete, guard()), self.kind, name, version)
                )
            return name

    def delete(self, name: str) -> None:
        """In a transaction, it waits for the commit: until then the rows may still name the file."""
        if not (connection := open_transaction()):
            _Change((self.kind, name), 0, _left_staged((self.kind, name))).carry_out()
        elif change := self._change(name):
            connection.effects.append(_Change(change.key, change.version, change.earlier))
        else:
            look = partial(guard().run, lambda opened: opened.version_to_change(self.kind, name))
            earlier = _left_staged((self.kind, name))
            change = _Change((self.kind, name), current().writing(look), earlier)
            if change.version or change.earlier or self._was_ever_lost(name):
                connection.effects.append(change)

    def exists(self, name: str) -> bool:
        """The caller may go on to name the file in a row. So if another request has just saved it, and may yet fail and
        remove that version, this stores it again."""
        while self._is_taken(name):
            if self._change(name):
                return True
            if not self._is_unsettled(name):
                return self._is_taken(name)  # That request may have ended just now.
            with contextlib.suppress(NotFound, ConditionFailed, Overtaken):
                found = guard().get(self.kind, name)
                _put_unseen((self.kind, name), found.body, Condition(one_of=(found.version,)))
                return True
        return False

    def _is_unsettled(self, name: str) -> bool:
        own = request.name if (request := current().request) else ""
        return guard().writable() and guard().run(lambda opened: opened.absence.is_unsettled((self.kind, name), own))

    def _is_taken(self, name: str) -> bool:
        try:
            self.size(name)
        except FileNotFoundError:
            return False
        except Missing:
            current().forbid_caching()  # Its name is still taken, but it may turn out never to have existed.
        return True

    def size(self, name: str) -> int:
        if change := self._change(name):
            return change.read().size
        return self._read(guard().size, name)

    def url(self, name: str | None) -> str:
        """So that a page is unavailable while a file that it links to is. A deleted file is just a dead link."""
        assert name
        with contextlib.suppress(FileNotFoundError, _Unreadable):
            self.size(name)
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
