"""Passwords, tokens and certificates, which are read only when they are needed."""

import contextlib
import os
import ssl
from pathlib import Path

import msgspec

from siteswitch.config.mistakes import ConfigError

_FOR_EVERY_PROGRAM = {"AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "PGPASSWORD"}


class Secret:
    """A value given as `env:NAME`, `file:PATH` or literally. It is read when needed and never printed."""

    def __init__(self, source: str, folder: Path = Path()) -> None:
        self._source = source
        self._folder = folder
        # A slip such as `ENV: NAME` must not become a secret that anyone can guess.
        scheme, _, self._name = (part.strip() for part in source.partition(":"))
        self._scheme = scheme.lower()

    @property
    def variable(self) -> str | None:
        return self._name if self._scheme == "env" else None

    def reveal(self) -> str:
        scheme, name = self._scheme, self._name
        if scheme == "env" and name not in os.environ:
            raise ConfigError(f"The secret {self._source} cannot be read: the variable is not set.")
        try:
            if scheme == "env":
                return os.environ[name].rstrip("\r\n")
            if scheme == "file":
                return (self._folder / name).read_text(encoding="utf-8-sig").strip()
        except OSError as error:
            raise ConfigError(f"The secret {self._source} cannot be read: {error.strerror}.") from error
        except UnicodeDecodeError:  # The error would quote the secret.
            raise ConfigError(f"The secret {self._source} cannot be read: save it as UTF-8.") from None
        return self._source


def environment_without(*settings: object) -> dict[str, str]:
    """This process's environment, less the variables that hold any secret of these settings. Those that AWS's and
    PostgreSQL's own tools read are meant for every program."""
    found: list[object] = []
    msgspec.to_builtins(settings, enc_hook=found.append)
    withheld = {each.variable for each in found if isinstance(each, Secret)}
    return {name: os.environ[name] for name in os.environ if name not in withheld - _FOR_EVERY_PROGRAM}


def authority(ca_file: Path) -> str:
    """Certificates are ASCII, and `ssl` takes nothing else. The comments in a bundle often are not."""
    try:
        text = ca_file.read_text(encoding="ascii", errors="ignore")
    except OSError as error:
        raise ConfigError(f"The `ca_file` {ca_file} cannot be read: {error.strerror}.") from error
    if "CERTIFICATE-----" not in text:  # Given none, `ssl` would trust the machine's own authorities.
        raise ConfigError(f"The `ca_file` {ca_file} holds no certificate. Save it as PEM, in UTF-8.")
    return text


class Authority:
    """A store's `ca_file` as it is now. While the file cannot be used, as in mid-copy, the last good one serves."""

    def __init__(self, ca_file: Path | None) -> None:
        self._file = ca_file
        self._stamp: tuple[int, int, int] | None = None
        self._text: str | None = None

    def get(self) -> str | None:
        if self._file and self._text is None:
            self._text = authority(self._file)
        elif self._file:
            with contextlib.suppress(OSError, ConfigError):
                if (stamp := ((found := self._file.stat()).st_ino, found.st_mtime_ns, found.st_size)) != self._stamp:
                    self._stamp, text = stamp, authority(self._file)
                    ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT).load_verify_locations(cadata=text)
                    self._text = text
        return self._text
