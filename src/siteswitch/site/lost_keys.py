"""Whether a key is lost. Reads, listings, links, conditions and reports ask here, and `loss_states` has the rule."""

from collections.abc import Collection, Iterable, Mapping, Sequence
from typing import NamedTuple

from siteswitch.protocol.journal import Intent, Loss
from siteswitch.protocol.keys import Head, Key, Link, no_head
from siteswitch.protocol.loss_states import AWAITING_REPAIR, WITHHOLDING, LossState, may_be_acknowledged, state_of
from siteswitch.protocol.lost_writes import dossiers
from siteswitch.protocol.versions import Version
from siteswitch.runtime.tasks import together
from siteswitch.stores.base import Floors
from siteswitch.stores.sharded import Stores


class Current(NamedTuple):
    floors: Floors
    heads: dict[Key, Head]
    data: dict[Key, bytes]
    lost: dict[Key, list[Intent]]
    """The lost keys, each with its lost puts in version order."""


async def read_current(stores: Stores, shard: int, keys: Sequence[Key], most_bytes: int | None = None) -> Current:
    """One query, unless a key has an unreleased loss above its head."""
    floors, heads, data, beneath = await stores.rows[shard].read(list(dict.fromkeys(keys)), most_bytes)
    lost: dict[Key, list[Intent]] = {}
    if covered := {key: heads.get(key) or no_head(key) for key in beneath}:
        losses = await stores.rows[shard].losses_above([(key, head.version) for key, head in covered.items()])
        for put in await _awaited(stores, shard, losses, covered, WITHHOLDING):
            lost.setdefault(put.key, []).append(put)
    return Current(floors, heads, data, lost)


async def lost_links(stores: Stores, links: Iterable[Link], *, in_conflict: bool = True) -> set[Link]:
    """Those whose key is lost, and those to a lost version that has yet to be settled against another upload.

    A link that a delete covers is never lost. A write that waits only for an operator counts if `in_conflict`.
    """
    states = WITHHOLDING if in_conflict else AWAITING_REPAIR
    by_shard: dict[int, list[Link]] = {}
    for link in dict.fromkeys(link for link in links if link.version):
        by_shard.setdefault(stores.shard_index(link.key), []).append(link)
    found = await together(_lost_links(stores, shard, part, states) for shard, part in by_shard.items())
    return {link for part in found for link in part}


async def _lost_links(stores: Stores, shard: int, links: list[Link], states: Collection[LossState]) -> list[Link]:
    rows, keys = stores.rows[shard], list({link.key: None for link in links})
    _, found, _, beneath = await rows.read(keys, None)
    heads = {key: found.get(key) or no_head(key) for key in keys}
    links = [link for link in links if heads[link.key].last_delete < link.version]
    since, unreleased = {key: heads[key].version for key in beneath}, dict[Version, Key]()
    if passed := sorted({link.version for link in links if link.version < heads[link.key].version}):
        listed = (loss.intent for loss in await rows.lost(passed))
        unreleased = {put.version: put.key for put in listed if put.body != heads[put.key].body}
    # A loss is not released while a later one that replaced it is unsettled, and its links wait for that one too.
    for end in await rows.ends(list(unreleased)) if unreleased else ():
        del unreleased[end.version]
    for version, key in unreleased.items():
        since[key] = min(since.get(key, version), version - 1)

    def differs(put: Intent) -> bool:
        return put.version > heads[put.key].version or put.body != heads[put.key].body

    losses = [loss for loss in await rows.losses_above(list(since.items())) if differs(loss.intent)] if since else []
    newest = {put.key: put.version for put in await _awaited(stores, shard, losses, heads, states)}
    lost = {key for key, version in newest.items() if version > heads[key].version}
    return [k for k in links if k.key in lost or (k.version in unreleased and k.version <= newest.get(k.key, 0))]


async def _awaited(
    stores: Stores, shard: int, losses: Sequence[Loss], heads: Mapping[Key, Head], states: Collection[LossState]
) -> list[Intent]:
    """The puts among these that are in one of these states."""
    rows, state = stores.rows[shard], stores.known_state()
    voids = [] if all(loss.certain for loss in losses) else await rows.voids()
    if not (losses := [one for one in losses if may_be_acknowledged(one, heads[one.intent.key], voids, state)]):
        return []
    findings = await stores.findings_of(list({loss.intent.key: None for loss in losses}))
    if not voids and any(finding.state == "conflict" for finding in findings):
        voids = await rows.voids()
    known, puts = dossiers(findings), {loss.intent: loss for loss in losses}
    ends = {end.version: end for end in await rows.ends([put.version for put in puts])}
    found = {p: state_of(puts[p], heads[p.key], known[p.key], ends.get(p.version), voids, state) for p in puts}
    awaited = {put for put in puts if found[put] in states}
    if ended := [p for p in puts if p not in awaited and found[p] != "untold" and p.version > heads[p.key].version]:
        # An end vouches only for a head that is read after it, since a replay may have come in between.
        _, now = await rows.heads(list({put.key: None for put in ended}))
        awaited.update(put for put in ended if now.get(put.key, no_head(put.key)) != heads[put.key])
    return [put for put in puts if put in awaited]
