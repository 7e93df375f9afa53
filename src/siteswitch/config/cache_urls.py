"""The URL of the application's cache. The Redis client ignores what it cannot read, and then uses database 0."""

import re
from collections.abc import Iterator
from contextlib import suppress
from urllib.parse import parse_qsl, urlsplit

from siteswitch.config.mistakes import ConfigError
from siteswitch.config.settings import Config

UNCLEAR = (
    "`gateway.caches.{}` must be a URL such as redis://HOST:6379/1, whose path is only the database's number. "
    "The gateway empties that whole database."
)


def names_one_database(url: str) -> bool:
    try:
        parts = urlsplit(url)
    except ValueError:
        return False
    options = parse_qsl(parts.query, keep_blank_values=True)
    named = {value for name, value in options if name == "db"}
    if parts.scheme != "unix" and parts.path.strip("/"):
        named.add(parts.path.strip("/"))
    is_whole = parts.scheme in ("redis", "rediss", "unix") and "#" not in url and all(value for _, value in options)
    return is_whole and len(named) <= 1 and all(re.fullmatch("[0-9]{1,9}", one) for one in named)


def unclear_urls(config: Config) -> Iterator[str]:
    for site, url in config.gateway.caches.items():
        with suppress(ConfigError):  # Only that site's gateways need the secret.
            if not names_one_database(url.reveal()):
                yield UNCLEAR.format(site)
