"""What is left over when one site's tables are copied to make the other's.

Only `check` looks for these: a file that serves one purpose, such as an operator's, works with the rest unfinished.
"""

from collections.abc import Iterator

import msgspec

from siteswitch.config import Config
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


def slips(config: Config) -> Iterator[str]:
    yield from _placeholders(config, "")
    yield from unclear_urls(config)
    users: dict[object, str] = {}
    for name, place in config.places.items():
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
