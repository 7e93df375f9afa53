"""Certificates and tokens that change while a process runs.

Each new connection uses the files of `tls` as they are then, so an application's guard needs no signal. Open
connections go on until an authority is taken out, since a stolen key is shut out only by that. Tokens are read again at
SIGHUP, since a half-edited configuration must not lock anybody out.
"""

import asyncio
import contextlib
import logging
import re
import signal
import ssl
from collections.abc import Callable
from weakref import WeakSet

from siteswitch.config import Config, ConfigError, Tls, load

log = logging.getLogger(__name__)

RETIRE_S = 10.0
"""A connection that must end gets this long to finish its calls."""

ON_HANGUP: list[Callable[[Config], None]] = []
"""Each is given the file as it is now, and raises `ConfigError` to keep what it had."""


def reload_on_hangup(config: Config) -> None:
    def reload() -> None:
        try:
            for take_in in ON_HANGUP:
                take_in(load(config.source) if config.source else config)
        except ConfigError as error:
            log.error("the tokens stay as they were: %s", error)
        else:
            log.info("reloaded on SIGHUP")

    asyncio.get_running_loop().add_signal_handler(signal.SIGHUP, reload)


def _authorities(loaded: list[bytes]) -> set[bytes]:
    return set(re.findall(rb"-----BEGIN [^-]*CERTIFICATE-----([^-]*)-----END", b"".join(loaded[-1:])))


class Renewed:
    """A TLS context that follows its files. While they do not fit, as in mid-copy, the last good one serves."""

    def __init__(self, tls: Tls, make: Callable[[], ssl.SSLContext]) -> None:
        self._paths, self._make = [path for path in (tls.ca_file, tls.cert_file, tls.key_file) if path], make
        self._stamps = self._read_stamps()
        self._context = make()
        self.tls, self.misfit = tls, ""
        self.loaded = self._read_certificates()
        """The certificate and the authorities that are in use, and why those in the files are not."""
        self._withdrawals = 0
        _RENEWED.add(self)

    def withdrawals(self) -> int:
        """How often an authority has been taken out. A connection from before the last time must end."""
        self.get()
        return self._withdrawals

    def get(self) -> ssl.SSLContext:
        if (stamps := self._read_stamps()) != self._stamps:
            self._stamps = stamps
            try:
                trusted, self._context = _authorities(self.loaded), self._make()
                self.loaded, self.misfit = self._read_certificates(), ""
                self._withdrawals += not trusted or not trusted <= _authorities(self.loaded)
            except ConfigError as error:
                self.misfit = str(error)
                log.warning("the earlier certificate stays in use: %s", error)
        return self._context

    def for_server(self) -> ssl.SSLContext:
        """A listener keeps one context for good, so this one hands each handshake to the newest."""

        def choose(connection: ssl.SSLSocket | ssl.SSLObject, *_: object) -> None:
            connection.context = self.get()

        first = self._make()
        first.sni_callback = choose
        return first

    def _read_certificates(self) -> list[bytes]:
        with contextlib.suppress(OSError):  # They have changed again, which the next look will see.
            return [path.read_bytes() for path in (self.tls.cert_file, self.tls.ca_file) if path]
        return []

    def _read_stamps(self) -> list[tuple[int, int, int]]:
        with contextlib.suppress(OSError):
            return [((found := path.stat()).st_ino, found.st_mtime_ns, found.st_size) for path in self._paths]
        return []


_RENEWED = WeakSet[Renewed]()


def in_use(tls: Tls) -> list[Renewed]:
    """This process's contexts, as a new connection would find them."""
    contexts = [renewed for renewed in _RENEWED if renewed.tls == tls]
    for renewed in contexts:
        renewed.get()
    return contexts
