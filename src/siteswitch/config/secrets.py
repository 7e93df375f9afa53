"""Passwords, tokens and certificates, which are read only when they are needed."""

import contextlib
import os
import re
import ssl
from pathlib import Path

import msgspec

from siteswitch.config.mistakes import ConfigError

PLACEHOLDER = (
    'looks like a placeholder, which nothing here expands. Write "env:NAME" for a variable, or "file:PATH" for a file. '
    "If it is the secret itself, put it in one of those."
)
_FOR_EVERY_PROGRAM = {"AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "PGPASSWORD"}
_TEMPLATE = re.compile(r"\$\{[A-Za-z_][^{}]*\}|\{\{[\w\s.|'\"/-]+\}\}|^\$\(.+\)$|^<[\w .-]+>$|^%[A-Za-z_]\w+%$")
"""What a template leaves where nothing has filled it in."""
_REFERENCE = re.compile(r"\$[A-Za-z_]\w*\Z|(~|\.\.?|/(etc|home|mnt|opt|root|run|secrets?|srv|tmp|usr|var|vault))/")
"""How other programs name a variable or a file."""


class Secret:
    """A value given as `env:NAME`, `file:PATH` or literally. It is read when needed and never printed."""

    def __init__(self, source: str, folder: Path = Path()) -> None:
        self._source = source
        self._folder = folder
        # A slip such as `ENV: NAME` must not become a secret that anyone can guess.
        scheme, _, self._name = (part.strip() for part in source.partition(":"))
        self._scheme = scheme.lower()

    def __eq__(self, other: object) -> bool:
        return isinstance(other, Secret) and (self._source, self._folder) == (other._source, other._folder)

    def __hash__(self) -> int:
        return hash(self._source)

    @property
    def variable(self) -> str | None:
        return self._name if self._scheme == "env" else None

    @property
    def file(self) -> Path | None:
        return self._folder / self._name if self._scheme == "file" else None

    @property
    def lack(self) -> str:
        """Where it should be, if this process does not have it there. It is not read."""
        is_unset = self._scheme == "env" and self._name not in os.environ
        is_unreadable = self._scheme == "file" and not os.access(self._folder / self._name, os.R_OK)
        return self._source if is_unset or is_unreadable else ""

    @property
    def is_placeholder(self) -> bool:
        is_literal = self._scheme not in ("env", "file")
        return is_literal and bool(_TEMPLATE.search(self._source) or _REFERENCE.match(self._source))

    def reveal(self) -> str:
        """Text that only stands for a secret never becomes one, since whoever has seen the template knows it."""
        if self.is_placeholder:
            raise ConfigError(f"A secret {PLACEHOLDER}")
        if _TEMPLATE.fullmatch(value := self._read()):
            raise ConfigError(f"The secret {self._source} holds a placeholder that nothing has filled in.")
        return value

    def _read(self) -> str:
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


def secrets_in(settings: object) -> list[Secret]:
    found: list[object] = []
    msgspec.to_builtins(settings, enc_hook=found.append)
    return [each for each in found if isinstance(each, Secret)]


def environment_without(*settings: object) -> dict[str, str]:
    """This process's environment, less the variables that hold any secret of these settings. Those that AWS's and
    PostgreSQL's own tools read are meant for every program."""
    withheld = {each.variable for each in secrets_in(settings)}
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
