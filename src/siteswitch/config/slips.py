"""What is left over when one site's tables are copied to make the other's, or is pasted from another program's file.

Only `check` looks for these: a file that serves one purpose, such as an operator's, works with the rest unfinished.
"""

import re
from collections.abc import Iterator

import msgspec

from siteswitch.config import Config, Place
from siteswitch.config.cache_urls import unclear_urls
from siteswitch.config.secrets import PLACEHOLDER, Secret


def _placeholders(value: object, key: str) -> Iterator[str]:
    if isinstance(value, Secret) and value.is_placeholder:
        yield f"`{key}` {PLACEHOLDER}"
    elif isinstance(value, list):
        for index, item in enumerate(value):
            yield from _placeholders(item, f"{key}[{index}]")
    elif isinstance(value, dict | msgspec.Struct):
        for name, item in (value if isinstance(value, dict) else msgspec.structs.asdict(value)).items():
            yield from _placeholders(item, f"{key}.{name}" if key else name)


def _misaddressed(place: Place) -> Iterator[tuple[str, str]]:
    """Another package's adapter may name its store in any way."""
    addresses: dict[str, list[str]] = {}
    for index, shard in enumerate(place.rows):
        for key, url in {"primary": shard.primary, "replica": shard.replica}.items():
            if url and not shard.adapter:
                addresses[f"rows[{index}].{key}"] = [url.partition("?")[0]]
                if not url.startswith(("postgresql://", "postgres://")):
                    yield f"rows[{index}].{key}", "must begin with `postgresql://`."
    for key, blobs in place.buckets().items():
        if not blobs.adapter:
            addresses[f"{key}.endpoints"] = blobs.endpoints
            if not all(re.match("(?i)https?://[^,;]+$", endpoint) for endpoint in blobs.endpoints):
                yield f"{key}.endpoints", "must each be one URL that begins with `https://` or `http://`."
            if not re.fullmatch(r"[\w.-]+", blobs.bucket):
                yield f"{key}.bucket", "must be the bucket's name alone, with no `s3://` and no folder."
    addresses["content.hosts"] = place.content.hosts if place.content else []
    addresses["cache.nodes"] = place.cache.nodes if place.cache else []
    for key, listed in addresses.items():
        if not all(0 < int(port) < 1 << 16 for port in re.findall(r":([0-9]+)(?=[,/]|$)", ",".join(listed))):
            yield key, "has a port outside 1 to 65535."
    for name, controller in place.controllers.items():
        if not controller.http:
            yield f"controllers.{name}.http", "is missing, so no command could reach this controller. Add it."


def slips(config: Config) -> Iterator[str]:
    yield from _placeholders(config, "")
    yield from unclear_urls(config)
    users: dict[object, str] = {}
    for name, place in config.places.items():
        yield from (f"`places.{name}.{key}` {words}" for key, words in _misaddressed(place))
        parts = {"scribes": place.scribes, "auditors": place.auditors, "controllers": place.controllers}
        if not place.rows and any([*parts.values(), place.content, place.blobs, place.cache]):
            yield f"`places.{name}` has no `rows`, so it is the witness, and may have only `keepers`."
        used: list[tuple[str, object]] = [
            (f"{role}s.{node_name}", at)
            for role, nodes in place.nodes().items()
            for node_name, node in nodes.items()
            for at in (node.address, node.http)
            if at
        ]
        used += [(f"rows[{index}].primary", shard.primary) for index, shard in enumerate(place.rows)]
        lists: dict[str, object] = dict(parts) if place.rows else {}
        if place.content:
            lists["content.hosts"] = place.content.hosts
            used += [("content.hosts", (host, place.content.keyspace)) for host in set(place.content.hosts)]
        for key, blobs in place.buckets().items():
            lists[f"{key}.endpoints"] = blobs.endpoints
            used += [(key, (endpoint, blobs.bucket)) for endpoint in set(blobs.endpoints)]
        if place.cache:
            used += [("cache.nodes", (node, place.cache.database)) for node in place.cache.nodes]
        yield from (f"`places.{name}.{key}` is empty. Add one." for key, value in lists.items() if not value)
        for key, resource in used:
            if resource in users:
                yield f"`places.{name}.{key}` has the same address as `{users[resource]}`. Give each its own."
            users[resource] = f"places.{name}.{key}"
