"""Uploads, as keys of one kind. A file that is lost or missing raises `Missing`, and is never taken for absent."""

import contextlib
import io
import mimetypes
import tempfile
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
from siteswitch.django.postgresql.holding import Effect
from siteswitch.django.scope import current, guard
from siteswitch.guard import (
    Condition,
    ConditionFailed,
    GuardError,
    InvalidRequest,
    Key,
    Missing,
    NotFound,
    Overtaken,
    Payload,
    SyncGuard,
)
from siteswitch.payload import CHUNK_BYTES
from siteswitch.protocol.journal import Fate
from siteswitch.protocol.versions import Version

T = TypeVar("T")

_ABSENT = Condition(exists=False)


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


def _remove(delete: Callable[..., object], kind: str, name: str, version: Version) -> None:
    """Only that version. Whatever has the name by now is somebody else's."""
    with contextlib.suppress(NotFound, ConditionFailed):
        delete(kind, name, condition=Condition(one_of=(version,)))


@dataclass
class _Change(Effect):
    """A file that a transaction has deleted, and the one that it has since saved under that name, if any."""

    key: Key
    version: Version
    body: Payload | None = None
    writes = True

    def read(self) -> Payload:
        if self.body is None:
            raise FileNotFoundError(self.key[1])
        return self.body

    def settle(self, fate: Fate) -> None:
        if fate != Fate.COMMITTED:
            return None
        if self.body is None:
            return _remove(guard().delete, *self.key, self.version)
        try:
            guard().put(*self.key, body=self.body, condition=Condition(one_of=(self.version,)))
        except (ConditionFailed, Overtaken):  # Somebody else has deleted it, or has taken its name.
            guard().put(*self.key, body=self.body, condition=_ABSENT)
        except GuardError:  # The old bytes must not pass for the new.
            _remove(guard().delete, *self.key, self.version)
            raise


@deconstructible(path="siteswitch.django.storage.Storage")
class Storage(storage.Storage):
    def __init__(self, kind: str, url_seconds: int | None = 3600, gzip: bool = False) -> None:
        """A file's URL is signed, and lasts `url_seconds`. With None, whoever knows its name may fetch it.

        With `gzip`, as in django-storages, `open` decompresses a file that its old bucket held compressed.
        """
        self.kind, self.url_seconds, self.gzip = kind, url_seconds, gzip
        self.signer = signing.TimestampSigner(salt=f"siteswitch {kind}")

    def _read(self, read: Callable[[str, str], T], name: str) -> T:
        current().read(self.kind)
        try:
            with contextlib.suppress(NotFound):
                return read(self.kind, name)
            guard().run(lambda opened: opened.absence.settle((self.kind, name)))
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
        if not super().is_name_available(name, max_length):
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
            connection.effects.append(_Change(change.key, change.version, body))
            return name
        scope = current()
        if scope.request:
            scope.writing(scope.request.hold_off_switch)
        while True:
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
            with contextlib.suppress(NotFound):
                guard().delete(self.kind, name)
        elif change := self._change(name):
            connection.effects.append(_Change(change.key, change.version))
        else:
            look = partial(guard().run, lambda opened: opened.version_to_change(self.kind, name))
            if (version := current().writing(look)) or self._was_ever_lost(name):
                connection.effects.append(_Change((self.kind, name), version))

    def exists(self, name: str) -> bool:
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
        if self.url_seconds is None:
            return path
        return f"{path}?{urlencode({'signature': self.signer.sign(name).removeprefix(name)})}"


@transaction.non_atomic_requests
def serve(request: HttpRequest, kind: str, name: str) -> FileResponse:
    stores = (storage.storages[alias] for alias in storage.storages.backends)
    store = next((one for one in stores if isinstance(one, Storage) and one.kind == kind), None)
    try:
        signed = name + request.GET.get("signature", "")
        if not store or (store.url_seconds is not None and store.signer.unsign(signed, store.url_seconds) != name):
            raise FileNotFoundError(name)
        file, headers = store.fetch(name)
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
