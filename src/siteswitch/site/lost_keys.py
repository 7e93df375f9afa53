"""Whether a key is lost. Reads, listings, links, conditions and reports ask here, and `loss_states` has the rule."""

from collections import Counter
from collections.abc import Mapping, Sequence
from typing import NamedTuple

from siteswitch.protocol.journal import Intent, Loss
from siteswitch.protocol.keys import Head, Key, Link, no_head
from siteswitch.protocol.loss_states import WITHHOLDING, LossState, may_be_acknowledged, state_of
from siteswitch.protocol.lost_writes import dossiers
from siteswitch.protocol.versions import Version
from siteswitch.stores.base import Floors
from siteswitch.stores.sharded import Stores

_JUDGED_FIRST = 8


class Current(NamedTuple):
    floors: Floors
    heads: dict[Key, Head]
    data: dict[Key, bytes]
    lost: dict[Key, list[Intent]]
    """The lost keys, each with its lost puts in version order."""
    states: dict[Key, LossState]
    """Of the newest of those."""


async def read_current(
    stores: Stores, shard: int, keys: Sequence[Key], most_bytes: int | None = None, *, newest_only: bool = False
) -> Current:
    """One query, unless a key has an unreleased loss above its head.

    With `newest_only`, older lost puts may be left out, and a key costs the same however many it has.
    """
    floors, heads, data, beneath = await stores.rows[shard].read(list(dict.fromkeys(keys)), most_bytes)
    lost: dict[Key, list[Intent]] = {}
    states: dict[Key, LossState] = {}
    covered = {key: heads.get(key) or no_head(key) for key in beneath}
    above = {key: head.version for key, head in covered.items()}
    for put, state in (
        await _withholding(stores, shard, above, covered, _JUDGED_FIRST if newest_only else None)
    ).items():
        lost.setdefault(put.key, []).append(put)
        states[put.key] = state
    return Current(floors, heads, data, lost, states)


async def passed_losses(
    stores: Stores, shard: int, links: Sequence[Link], heads: Mapping[Key, Head]
) -> dict[Link, LossState]:
    """The links to a lost version that has yet to be settled against another upload. No delete may cover it."""
    passed = [k for k in links if heads[k.key].last_delete < k.version < heads[k.key].version]
    if not passed:
        return {}
    rows, since = stores.rows[shard], dict[Key, Version]()
    listed = (loss.intent for loss in await rows.lost(sorted({link.version for link in passed})))
    unreleased = {put.version: put.key for put in listed if _differs(put, heads[put.key])}
    # A loss is not released while a later one that replaced it is unsettled, and its links wait for that one too.
    for end in await rows.ends(list(unreleased)) if unreleased else ():
        del unreleased[end.version]
    for version, key in unreleased.items():
        since[key] = min(since.get(key, version), version - 1)
    found = await _withholding(stores, shard, since, heads, _JUDGED_FIRST)
    newest = {put.key: put for put in found}
    waiting = (k for k in passed if k.version in unreleased and k.key in newest and k.version <= newest[k.key].version)
    return {link: found[newest[link.key]] for link in waiting}


def _differs(put: Intent, head: Head) -> bool:
    return put.version > head.version or put.body != head.body


async def _withholding(
    stores: Stores, shard: int, above: dict[Key, Version], heads: Mapping[Key, Head], at_first: int | None
) -> dict[Intent, LossState]:
    """The lost puts above these versions that withhold their keys, each key's in version order. It judges the newest
    few `at_first`, and goes on to more only while none of them does."""
    found: dict[Intent, LossState] = {}
    most = at_first
    while above:
        losses = await stores.rows[shard].losses_above(list(above.items()), most)
        found |= await _awaited(
            stores, shard, [one for one in losses if _differs(one.intent, heads[one.intent.key])], heads
        )
        if not most:
            break
        counts, decided = Counter(loss.intent.key for loss in losses), {put.key for put in found}
        above = {key: version for key, version in above.items() if counts[key] == most and key not in decided}
        most *= _JUDGED_FIRST
    return found


async def _awaited(
    stores: Stores, shard: int, losses: Sequence[Loss], heads: Mapping[Key, Head]
) -> dict[Intent, LossState]:
    """The puts among these, which are in version order, whose states withhold their keys."""
    rows, state = stores.rows[shard], stores.known_state()
    voids = [] if all(loss.certain for loss in losses) else await rows.voids()
    if not (losses := [one for one in losses if may_be_acknowledged(one, heads[one.intent.key], voids, state)]):
        return {}
    oldest = {loss.intent.key: loss.intent.version for loss in reversed(losses)}
    findings = await stores.casebook.findings_from(list(oldest.items()))
    if not voids and any(finding.state == "conflict" for finding in findings):
        voids = await rows.voids()
    known, puts = dossiers(findings), {loss.intent: loss for loss in losses}
    ends = {end.version: end for end in await rows.ends([put.version for put in puts])}
    found = {p: state_of(puts[p], heads[p.key], known[p.key], ends.get(p.version), voids, state) for p in puts}
    if ended := [p for p in puts if found[p] not in (*WITHHOLDING, "untold") and p.version > heads[p.key].version]:
        # An end vouches only for a head that is read after it, since a replay may have come in between.
        _, now = await rows.heads(list({put.key: None for put in ended}))
        found |= {put: "open" for put in ended if now.get(put.key, no_head(put.key)) != heads[put.key]}
    return {put: found[put] for put in puts if found[put] in WITHHOLDING}
