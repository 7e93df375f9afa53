"""Which list of cache nodes a site is using, while its processes may have different ones.

A process evicts only from the nodes of its own list. So it claims that list in the journal, as a name in
`SiteState.required`, and the latest claim stands. A guard with another list then believes no node, and every node is
emptied before it is believed again. Auditors may reach the same nodes at other addresses, so their claims count apart.

One list can lead to different servers, so each node's server is claimed too. site/cache_servers.py does that.
"""

from collections.abc import Mapping
from typing import Literal, get_args

from siteswitch.protocol.versions import Version

Role = Literal["guards", "auditors"]
_ON = " on "


def claim_name(role: Role, digest: str) -> str:
    return f"{role}-cache:{digest}"


def _claims(required: Mapping[str, Version], prefix: str) -> dict[str, Version]:
    return {name: version for name, version in required.items() if name.startswith(prefix)}


def is_overruled(required: Mapping[str, Version], name: str) -> bool:
    """Whether another list has the latest claim."""
    claims = _claims(required, name.partition(":")[0]) if name else {}
    return max(claims.values(), default=0) > claims.get(name, 0)


def is_due(required: Mapping[str, Version], name: str) -> bool:
    return bool(name) and (name not in required or is_overruled(required, name))


def changed_at(required: Mapping[str, Version]) -> Version:
    """The mark that every node must have been emptied at. A first claim changes nothing."""
    by_role = (_claims(required, claim_name(role, "")) for role in get_args(Role))
    return max((max(claims.values()) for claims in by_role if len(claims) > 1), default=0)


def server_claim(node: str, server: str) -> str:
    return f"{node}{_ON}{server}"


def servers(required: Mapping[str, Version]) -> dict[str, str]:
    """By node, the server with the latest claim."""
    claims = sorted((name for name in required if _ON in name), key=required.__getitem__)
    return dict(name.partition(_ON)[::2] for name in claims)


def moved_at(required: Mapping[str, Version], node: str) -> Version:
    """The node may be emptied, and so believed again, only once every lease holder has heard of this version."""
    return max([changed_at(required), *_claims(required, server_claim(node, "")).values()])


def with_claim(required: Mapping[str, Version], name: str, version: Version) -> dict[str, Version]:
    """A server's claim replaces that of the one before, and has its node emptied."""
    node, is_server, _ = name.partition(_ON)
    replaced = _claims(required, server_claim(node, "")) if is_server else {}
    kept = {other: at for other, at in required.items() if other not in replaced}
    return kept | {name: version, node: max(version, required.get(node, 0))}
