"""Short digests of a configuration's parts, by which processes tell whether they have loaded the same one.

No secret and no path enters a digest, since each machine may keep those in its own way.
"""

import hashlib
from typing import Any

import msgspec

from siteswitch.config.settings import Config
from siteswitch.protocol.cache_lists import Role, claim_name
from siteswitch.protocol.rollout import SHARDS, SITES

Digests = dict[str, str]
"""By the part's key in the file."""
_APART = {"places", "gateway", "hooks", "tokens", "clients", "token", "tls"}
"""Every other key is shared whole, so that a new one cannot be overlooked. Parts of the first two are shared, and only
controllers use the next two. The rest are secrets and paths, which are read again without a restart."""


def shared_settings(config: Config) -> Digests:
    """What every process of the deployment must agree on."""
    config = config.whole
    parts: dict[str, Any] = {key: getattr(config, key) for key in config.__struct_fields__ if key not in _APART}
    parts["gateway.caches"] = sorted(config.gateway.caches)
    parts[SITES], parts[SHARDS] = config.sites, len(config.places[config.sites[0]].rows)
    for name, place in config.places.items():
        parts[f"places.{name}"] = (
            {role: sorted(nodes) for role, nodes in place.nodes().items()},
            len(place.rows),
            place.content and (place.content.datacenter, place.content.keyspace),
            {key: blobs.bucket for key, blobs in place.buckets().items()},
            place.cache and (len(place.cache.nodes), place.cache.database),
        )
    return {key: _digest(part) for key, part in parts.items()}


def local_settings(config: Config, *, controller: bool) -> Digests:
    """The addresses, which may differ from place to place, and what only a controller uses."""
    parts: dict[str, Any] = {"hooks": config.hooks, "tokens": config.tokens} if controller else {}
    for name, place in config.whole.places.items():
        for role, nodes in place.nodes().items():
            parts[nodes_key(name, role)] = {node: at.address for node, at in nodes.items()}
        parts |= {f"places.{name}.{key}": getattr(place, key) for key in ("url", "rows", "content", "blobs", "cache")}
    return {key: _digest(part) for key, part in parts.items() if part}


def cache_claim(config: Config, site: str, role: Role) -> str:
    """The name by which a process claims its list of the site's cache nodes. Empty if there are none."""
    cache = config.places[site].cache
    return claim_name(role, _digest((cache.nodes, cache.database, cache.by_shard))) if cache else ""


def nodes_key(place: str, role: str) -> str:
    return f"places.{place}.{role}s"


def _digest(part: object) -> str:
    return hashlib.sha256(msgspec.json.encode(part, enc_hook=lambda _: "", order="deterministic")).hexdigest()[:8]
