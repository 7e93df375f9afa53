"""Looking up host names, and connecting by them.

A look-up cannot be cancelled, and waits many seconds for a name server that is gone. Event loops run look-ups on a few
shared threads, so a lost site's names would hold up every other. Here a name has a thread of its own, and one look-up
at a time, which all its callers share. While its name server is silent, a name keeps the addresses that it last had.
"""

import asyncio
import contextlib
import functools
import ipaddress
import os
import socket
import ssl
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future
from typing import Any, TypeVar

P = TypeVar("P", bound=asyncio.BaseProtocol)

_PATIENCE_S = 0.1
"""A look-up that has taken this long is waited for only by those who know no address."""
_SILENT_S = 1.0


class _Name:
    """It is shared by all the event loops of a process."""

    def __init__(self, host: str) -> None:
        self._host, self._lock = host, threading.Lock()
        self._known: list[str] = []
        self._silent = False
        self._looking: tuple[float, Future[list[str] | OSError]] | None = None

    async def addresses(self) -> list[str]:
        began, looking = self._begin()
        ending = asyncio.wrap_future(looking)
        try:
            await asyncio.wait([ending], timeout=began + _PATIENCE_S - time.monotonic())
            if isinstance(found := self._known or await ending, OSError):
                raise socket.gaierror(*found.args)
            return found
        finally:
            ending.cancel()

    def is_silent(self) -> bool:
        is_due = not self._looking or time.monotonic() - self._looking[0] > _SILENT_S
        if is_due and time.monotonic() - self._begin()[0] > _SILENT_S:
            self._silent = True  # Only an overdue look-up sets it, since a new one may have cleared it already.
        return self._silent

    def _begin(self) -> tuple[float, Future[list[str] | OSError]]:
        with self._lock:
            if not self._looking or self._looking[1].done():
                looking: Future[list[str] | OSError] = Future()
                looking.set_running_or_notify_cancel()  # So that a caller who gives up ends it for no other.
                threading.Thread(target=self._look, args=[looking], name=f"finding {self._host}", daemon=True).start()
                self._looking = time.monotonic(), looking
            return self._looking

    def _look(self, looking: Future[list[str] | OSError]) -> None:
        try:
            found = socket.getaddrinfo(self._host, None, socket.AF_UNSPEC, socket.SOCK_STREAM)
        except (OSError, UnicodeError) as error:
            if getattr(error, "errno", None) == socket.EAI_NONAME:
                self._known, self._silent = [], False
            looking.set_result(error if isinstance(error, OSError) else OSError(socket.EAI_NONAME, str(error)))
        else:
            self._known, self._silent = list(dict.fromkeys(str(entry[4][0]) for entry in found)), False
            looking.set_result(self._known)


_names: dict[str, _Name] = {}
os.register_at_fork(after_in_child=_names.clear)  # A child lacks the threads, so their look-ups would never end.


@functools.cache
def _is_address(host: str) -> bool:
    with contextlib.suppress(ValueError):
        ipaddress.ip_address(host)
        return True
    return False


def _name(host: str) -> _Name:
    return _names.get(host) or _names.setdefault(host, _Name(host))


async def addresses_of(host: str) -> list[str]:
    """Its IP addresses, the preferred one first. Raises `OSError`."""
    return [host] if _is_address(host) else await _name(host).addresses()


def is_silent(host: str) -> bool:
    """Whether its name server has stopped answering. Asking keeps that current, and never waits."""
    return not _is_address(host) and _name(host).is_silent()


async def dial(protocol: Callable[[], P], host: str, port: int, **options: Any) -> tuple[asyncio.Transport, P]:
    """In place of the event loop's `create_connection`."""
    loop, (*earlier, last) = asyncio.get_running_loop(), await addresses_of(host)
    if options.get("ssl"):
        options.setdefault("server_hostname", host)
    for address in earlier:
        try:
            return await loop.create_connection(protocol, address, port, **options)
        except ssl.SSLError:  # It was reached, and the next address's failure would hide why it was refused.
            raise
        except OSError:
            continue
    return await loop.create_connection(protocol, last, port, **options)


class Dialling:
    """The running event loop, for a driver that takes one and connects through it."""

    def __init__(self) -> None:
        self._loop = asyncio.get_running_loop()

    def __getattr__(self, name: str) -> Any:
        return getattr(self._loop, name)

    async def create_connection(self, protocol: Callable[[], P], *address: Any, **options: Any) -> tuple[Any, P]:
        return await (dial if address else self._loop.create_connection)(protocol, *address, **options)
