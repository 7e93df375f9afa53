"""Whom a store serves. Each store keeps this record, so that no other deployment, site or shard can use it by mistake.

A deployment's id is random, and the journal holds it. A name in the configuration would be copied along with the file,
and a copied file is how a second deployment comes to point at the first one's stores.

Each return to backups begins a new history, and adds its first epoch and a random number to the id. Two histories can
use the same versions for different writes, so a store may come only from this history or from one that led to it.
"""

from typing import NamedTuple

from msgspec import Struct

from siteswitch.protocol.naming import shard_name


class History(NamedTuple):
    epoch: int
    number: int


def with_history(deployment: str, history: History) -> str:
    return f"{deployment}+{history.epoch}.{history.number:x}"


def histories(deployment: str) -> list[History]:
    """Those that began from backups, oldest first."""
    parts = (part.partition(".") for part in deployment.split("+")[1:])
    return [History(int(epoch), int(number, 16)) for epoch, _, number in parts]


def root(deployment: str) -> str:
    return deployment.partition("+")[0]


def led_to(earlier: str, later: str) -> bool:
    return later.startswith(f"{earlier}+")


def is_given_up(recorded: str, expected: str) -> bool:
    return root(recorded) == root(expected) and expected not in ("", recorded) and not led_to(recorded, expected)


class Owner(Struct, frozen=True):
    deployment: str
    """Empty while the journal has no id, or cannot be asked."""
    site: str
    sites: tuple[str, ...]
    """When the record was made. The other site may have been replaced since."""
    shards: int
    serves: tuple[int, ...] = ()
    """The shards whose data it holds, from 0, unless it holds that of all."""


def mismatch(recorded: Owner, expected: Owner) -> str:
    """Why a store with that record must not be used, if it must not."""
    if is_given_up(recorded.deployment, expected.deployment):
        return f"it holds a history that was given up ({recorded.deployment}, while this one is {expected.deployment})"
    if root(expected.deployment) not in ("", root(recorded.deployment)):
        return f"it belongs to another deployment ({recorded.deployment}, while this one is {expected.deployment})"
    if recorded.site != expected.site:
        return f"it belongs to {_site(recorded)}, but is listed for {_site(expected)}"
    if (recorded.shards, recorded.serves) != (expected.shards, expected.serves):
        return f"it holds {_shards(recorded)}, but is listed for {_shards(expected)}"
    return ""


def _site(owner: Owner) -> str:
    return f"{owner.site}, of the sites {' and '.join(owner.sites)}"


def _shards(owner: Owner) -> str:
    names = " and ".join(map(shard_name, owner.serves))
    return f"{names} of {owner.shards}" if names else f"all {owner.shards} shards"
