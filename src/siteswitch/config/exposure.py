"""Stores whose passwords and data would cross an unknown network in clear."""

import ipaddress
from collections.abc import Iterator
from urllib.parse import parse_qs, urlsplit

from siteswitch.config import Config, Place, Store

_ENCRYPTED = {"require", "verify-ca", "verify-full"}


def exposures(config: Config) -> Iterator[str]:
    for name in () if config.private_network else config.sites:
        for key, store, addresses, fix in _without_tls(config.places[name]):
            if not store.adapter and not all(map(_is_private, addresses)):
                yield (
                    f"`places.{name}.{key}` would be reached without TLS. {fix}, or, if nobody else can see that "
                    "network, put `private_network = true` at the top of the file."
                )


def _without_tls(place: Place) -> Iterator[tuple[str, Store, list[str], str]]:
    for index, shard in enumerate(place.rows):
        for key, url in (("primary", shard.primary), ("replica", shard.replica or "")):
            base, _, query = url.partition("?")
            options = parse_qs(query)
            if options.get("sslmode", [""])[-1] not in _ENCRYPTED:
                hosts = [base.partition("//")[2].partition("/")[0].rpartition("@")[2], *options.get("host", [])]
                yield f"rows[{index}].{key}", shard, ",".join(hosts).split(","), "Add `sslmode=verify-full`"
    if place.content and not place.content.ca_file:
        yield "content", place.content, place.content.hosts, "Set its `ca_file`"
    for key, blobs in place.buckets().items():
        plain = [url.partition("//")[2] for url in blobs.endpoints if url.lower().startswith("http:")]
        yield key, blobs, plain, "Use `https`"
    if place.cache and not place.cache.ca_file:
        yield "cache", place.cache, place.cache.nodes, "Set its `ca_file`"


def _is_private(address: str) -> bool:
    """A name could lead anywhere. A path, or nothing, is a socket on this machine."""
    try:
        host = urlsplit(f"//{address}").hostname or "localhost"
        return host == "localhost" or host.lower().startswith("%2f") or not ipaddress.ip_address(host).is_global
    except ValueError:
        return False
