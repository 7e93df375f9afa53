"""Certificates and tokens that change while a process runs.

Each new connection uses the files of `tls` as they are then, so an application's guard needs no signal. Open
connections go on until an authority is taken out, since a stolen key is shut out only by that.
"""

import asyncio
import contextlib
import logging
import re
import signal
import ssl
from collections.abc import Callable
from pathlib import Path
from weakref import WeakSet

from siteswitch.config import Config, ConfigError, Tls, load
from siteswitch.config.secrets import secrets_in

log = logging.getLogger(__name__)

RETIRE_S = 10.0
"""A connection that must end gets this long to finish its calls."""
_LOOK_S = 1.0

_Stamp = tuple[int, int, int, int] | None


def _stamp(path: Path) -> _Stamp:
    with contextlib.suppress(OSError):
        return (found := path.stat()).st_ino, found.st_mtime_ns, found.st_ctime_ns, found.st_size
    return None


class FollowedTokens:
    """The secrets by which this process knows its callers. One that has been replaced on disk stops working.

    Files count once two looks in a row find them alike, or at SIGHUP, so that a half-written one locks nobody out.
    """

    def __init__(self) -> None:
        self.takers: list[Callable[[Config], None]] = []
        """Each is given the configuration as it is now, and raises `ConfigError` to keep what it had."""
        self.misfit = ""
        """Why the secrets in use are not those in the files."""
        self._seen: dict[Path, _Stamp] = {}
        self._taken: dict[Path, _Stamp] = {}

    def follow(self, config: Config) -> None:
        self._config = config
        asyncio.get_running_loop().add_signal_handler(signal.SIGHUP, self._take_in)
        self._look()

    def _look(self) -> None:
        asyncio.get_running_loop().call_later(_LOOK_S, self._look)
        if self.takers:
            config = self._config
            files = [config.source, *(one.file for one in secrets_in((config.tokens, config.clients, config.gateway)))]
            earlier, self._seen = self._seen, {path: _stamp(path) for path in files if path}
            if self._taken != self._seen == earlier:
                self._taken = self._seen
                self._take_in()

    def _take_in(self) -> None:
        try:
            self._config = load(self._config.source) if self._config.source else self._config
            for take_in in self.takers:
                take_in(self._config)
            self.misfit = ""
        except ConfigError as error:
            self.misfit = str(error)
            log.error("the tokens stay as they were: %s", error)


TOKENS = FollowedTokens()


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

    def _read_stamps(self) -> list[_Stamp]:
        return [_stamp(path) for path in self._paths]


_RENEWED = WeakSet[Renewed]()


def in_use(tls: Tls) -> list[Renewed]:
    """This process's contexts, as a new connection would find them."""
    contexts = [renewed for renewed in _RENEWED if renewed.tls == tls]
    for renewed in contexts:
        renewed.get()
    return contexts
