"""What a WSGI server tells of a request's client.

A server runs every request in its queue, even minutes after the client has given up on it.
"""

import math
import os
import shutil
import socket
import stat
import tempfile
import time
import weakref
from collections.abc import Callable, Mapping
from contextlib import suppress
from functools import partial
from typing import Any, BinaryIO, cast

from django.conf import settings
from django.http import HttpRequest

from siteswitch.guard import Unavailable
from siteswitch.network.hang_ups import has_closed, waited_s

_LONG_WAIT_S, _DRAINED_S = 5.0, 1.0
_ONE_WINDOW_BYTES = 16 << 10
"""A body of this size arrives whole in a socket that nobody reads."""


def hang_up_of(environ: Mapping[str, Any]) -> Callable[[], bool] | None:
    """WSGI has no word for it. gunicorn and waitress have their own, and uWSGI's input is the socket itself."""
    if client := environ.get("gunicorn.socket"):
        return lambda: has_closed(client.fileno())
    with suppress(KeyError, AttributeError, OSError):
        if stat.S_ISSOCK(os.fstat(descriptor := environ["wsgi.input"].fileno()).st_mode):
            return partial(has_closed, descriptor)
    return environ.get("waitress.client_disconnected")


def expect_client(has_hung_up: Callable[[], bool]) -> None:
    """A write that was given up must not replace one that has been acknowledged since."""
    if has_hung_up():
        raise Unavailable("The client has hung up.")


def take_in_the_rest(request: HttpRequest) -> None:
    """A hang-up comes behind the body, so it stays with the client for as long as a large one is unread.

    The view can still read what it had left.
    """
    rest = tempfile.SpooledTemporaryFile(settings.FILE_UPLOAD_MAX_MEMORY_SIZE, dir=settings.FILE_UPLOAD_TEMP_DIR)  # noqa: SIM115
    try:
        shutil.copyfileobj(request._stream, rest)
    except OSError as error:
        rest.close()
        raise Unavailable("The rest of the request could not be read.") from error
    rest.seek(0)
    request._stream = cast(BinaryIO, rest)
    weakref.finalize(request, rest.close)


def hides_its_wait(environ: Mapping[str, str]) -> bool:
    """The rest of a large body arrives once gunicorn has read the headers, and `waited_s` then counts from there."""
    return "HTTP_TRANSFER_ENCODING" in environ or int(environ.get("CONTENT_LENGTH") or 0) > _ONE_WINDOW_BYTES


class Backlog:
    """Once a queue is as long as its clients' patience, every request begins too late to be answered.

    So if it `sheds`, it refuses the older half of such a queue, for as long as the wait that was given up. A stall that
    has ended looks the same at first, so it waits until clients are still giving up some seconds later.
    """

    def __init__(self, *, sheds: bool = True) -> None:
        self._sheds = sheds
        self._longest_s = self._until = 0.0
        self._long_since = math.inf
        """When a client was first found to have given up, since the queue last drained."""

    def admit(self, client: socket.socket) -> None:
        wait_s, now = waited_s(client), time.monotonic()
        if wait_s < _DRAINED_S:
            self._long_since = math.inf
        try:
            expect_client(partial(has_closed, client.fileno()))
        except Unavailable:
            if self._sheds and wait_s > _LONG_WAIT_S:
                self._long_since = min(self._long_since, now)
                if now - self._long_since >= _LONG_WAIT_S:
                    self._longest_s, self._until = wait_s / 2, now + wait_s
            raise
        if now < self._until and wait_s > self._longest_s:
            raise Unavailable("This site has more requests than it can answer in time. Try again.")
