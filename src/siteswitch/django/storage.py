"""Uploads, as keys of one kind. A file that is lost or missing raises `Missing`, and is never taken for absent."""

import contextlib
import io
import mimetypes
import tempfile
from collections.abc import Iterable, Iterator
from gzip import GzipFile
from typing import Any

from django.core import signing
from django.core.files import File, storage
from django.db import connections, transaction
from django.http import FileResponse, Http404, HttpRequest
from django.urls import reverse
from django.utils.deconstruct import deconstructible
from django.utils.http import urlencode

from siteswitch.django.postgresql.base import DatabaseWrapper
from siteswitch.django.scope import current, guard
from siteswitch.guard import Condition, ConditionFailed, InvalidRequest, Missing, NotFound, Overtaken, Payload
from siteswitch.payload import CHUNK_BYTES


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


@deconstructible(path="siteswitch.django.storage.Storage")
class Storage(storage.Storage):
    def __init__(self, kind: str, url_seconds: int | None = 3600, gzip: bool = False) -> None:
        """A file's URL is signed, and lasts `url_seconds`. With None, whoever knows its name may fetch it.

        With `gzip`, as in django-storages, `open` decompresses a file that its old bucket held compressed.
        """
        self.kind, self.url_seconds, self.gzip = kind, url_seconds, gzip
        self.signer = signing.TimestampSigner(salt=f"siteswitch {kind}")

    @contextlib.contextmanager
    def _reading(self, name: str) -> Iterator[None]:
        current().read(self.kind)
        try:
            yield
        except Missing as error:
            raise _missing(str(error)) from error
        except (NotFound, InvalidRequest) as error:
            if isinstance(error, NotFound) and guard().is_lost(self.kind, name):
                raise _missing("The file was lost in a failover, and has not been repaired yet.") from error
            raise FileNotFoundError(name) from error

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
        with self._reading(name):
            found = guard().get(self.kind, name)
        return _spool((found.body or Payload()).chunks()), found.headers or {}

    def _save(self, name: str, content: "File[Any]") -> str:
        body = Payload.collect(chunk.encode() if isinstance(chunk, str) else chunk for chunk in content.chunks())
        while True:
            try:
                current().noting(lambda: guard().put(self.kind, name, body=body, condition=Condition(exists=False)))  # noqa: B023
            except (ConditionFailed, Overtaken):
                name = self.get_available_name(name, max_length=len(name) + 8)
            else:
                return name

    def delete(self, name: str) -> None:
        """In a transaction, it waits for the commit: until then the rows may still name the file."""
        guarded = (one for one in connections.all(initialized_only=True) if isinstance(one, DatabaseWrapper))
        if connection := next((one for one in guarded if one.in_atomic_block), None):
            connection.on_commit(lambda: self.delete(name))
            return
        scope = current()
        with contextlib.suppress(NotFound):
            guard().delete(self.kind, name)
            scope.committed = True

    def exists(self, name: str) -> bool:
        try:
            self.size(name)
        except FileNotFoundError:
            return False
        except Missing:
            pass  # Its name is still taken.
        return True

    def size(self, name: str) -> int:
        with self._reading(name):
            return guard().size(self.kind, name)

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
