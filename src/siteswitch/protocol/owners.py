"""Whom a store serves. Each store keeps this record, so that no other deployment, site or shard can use it by mistake.

A deployment's id is random, and the journal holds it. A name in the configuration would be copied along with the file,
and a copied file is how a second deployment comes to point at the first one's stores.
"""

from msgspec import Struct


class Owner(Struct, frozen=True):
    deployment: str
    """Empty while the journal has no id, or cannot be asked."""
    site: str
    sites: tuple[str, ...]
    shards: int
    serves: tuple[int, ...] = ()
    """The shards whose data it holds, from 0, unless it holds that of all."""


def mismatch(recorded: Owner, expected: Owner) -> str:
    """Why a store with that record must not be used, if it must not."""
    if expected.deployment not in ("", recorded.deployment):
        return f"it belongs to another deployment ({recorded.deployment}, while this one is {expected.deployment})"
    if (recorded.site, recorded.sites) != (expected.site, expected.sites):
        return f"it belongs to {_site(recorded)}, but is listed for {_site(expected)}"
    if (recorded.shards, recorded.serves) != (expected.shards, expected.serves):
        return f"it holds {_shards(recorded)}, but is listed for {_shards(expected)}"
    return ""


def _site(owner: Owner) -> str:
    return f"{owner.site}, of the sites {' and '.join(owner.sites)}"


def _shards(owner: Owner) -> str:
    return (
        f"shard {', '.join(str(shard + 1) for shard in owner.serves)} of {owner.shards}"
        if owner.serves
        else f"all {owner.shards} shards"
    )
