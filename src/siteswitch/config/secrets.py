"""Passwords, tokens and certificates, which are read only when they are needed."""

import os
from pathlib import Path

from siteswitch.config.mistakes import ConfigError


class Secret:
    """A value given as `env:NAME`, `file:PATH` or literally. It is read when needed and never printed."""

    def __init__(self, source: str, folder: Path = Path()) -> None:
        self._source = source
        self._folder = folder

    def reveal(self) -> str:
        # A slip such as `ENV: NAME` must not become a secret that anyone can guess.
        scheme, _, name = (part.strip() for part in self._source.partition(":"))
        scheme = scheme.lower()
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


def authority(ca_file: Path) -> str:
    """Certificates are ASCII, and `ssl` takes nothing else. The comments in a bundle often are not."""
    try:
        text = ca_file.read_text(encoding="ascii", errors="ignore")
    except OSError as error:
        raise ConfigError(f"The `ca_file` {ca_file} cannot be read: {error.strerror}.") from error
    if "CERTIFICATE-----" not in text:  # Given none, `ssl` would trust the machine's own authorities.
        raise ConfigError(f"The `ca_file` {ca_file} holds no certificate. Save it as PEM, in UTF-8.")
    return text
