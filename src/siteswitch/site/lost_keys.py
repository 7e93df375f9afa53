"""The one rule for whether a key is lost. Reads, listings, links, conditions and reports all ask it.

A key is lost while a put above its head is lost, may have been acknowledged, and awaits its repair or an operator's
choice. What lies beneath that put is then no answer. A replay, a later write or a delete raises the head, and a give-up
or a choice ends the finding.
"""

from collections.abc import Collection, Iterable, Mapping, Sequence
from typing import NamedTuple

from siteswitch.protocol.cases import DAMAGE, Finding, FindingState
from siteswitch.protocol.findings import UNSETTLED
from siteswitch.protocol.journal import Intent, Loss
from siteswitch.protocol.keys import Head, Key, Link, no_head
from siteswitch.protocol.lost_writes import Case, dossiers, missed_a_delete
from siteswitch.protocol.versions import Version, epoch_of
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
        for put in await _awaited(stores, shard, losses, covered, UNSETTLED):
            lost.setdefault(put.key, []).append(put)
    return Current(floors, heads, data, lost)


async def lost_links(stores: Stores, links: Iterable[Link], states: Collection[FindingState] = UNSETTLED) -> set[Link]:
    """Those whose key is lost, and those to a lost version that has yet to be settled against another upload.

    A link that a delete covers is never lost. Only lost writes whose findings are in these `states` count.
    """
    by_shard: dict[int, list[Link]] = {}
    for link in dict.fromkeys(link for link in links if link.version):
        by_shard.setdefault(stores.shard_index(link.key), []).append(link)
    found = await together(_lost_links(stores, shard, part, states) for shard, part in by_shard.items())
    return {link for part in found for link in part}


async def _lost_links(stores: Stores, shard: int, links: list[Link], states: Collection[FindingState]) -> list[Link]:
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
    stores: Stores, shard: int, losses: Sequence[Loss], heads: Mapping[Key, Head], states: Collection[FindingState]
) -> list[Intent]:
    """The puts among these that may have been acknowledged, and that may yet take the place of these heads."""
    rows = stores.rows[shard]
    voids = [] if all(loss.certain for loss in losses) else await rows.voids()

    def needed_no_outcome(put: Intent) -> bool:
        """Releases up to 0.5.0 acknowledged a client's put as it committed."""
        state = stores.known_state()
        return bool(state and not 0 < state.confirms_from < put.version and not (put.origin or put.part))

    def may_be_acknowledged(loss: Loss) -> bool:
        """A put that awaited its outcome in vain was acknowledged to nobody, unless a failover has voided that."""
        put = loss.intent
        overtaken = 0 < put.basis < heads[put.key].version
        in_doubt = needed_no_outcome(put) or any(put.version < below for _, below in voids)
        return loss.certain or (in_doubt and not overtaken)

    if not (puts := [loss.intent for loss in losses if not loss.intent.deleted and may_be_acknowledged(loss)]):
        return []
    findings = await stores.findings_of(list({put.key: None for put in puts}))
    known = dossiers(findings)
    if not voids and any(finding.state == "conflict" for finding in findings):
        voids = await rows.voids()

    def ends_it(finding: Finding, put: Intent) -> bool:
        """A conflict withholds nothing that its author had missed: a delete, or what a repair's copy has overtaken."""
        head = heads[put.key]
        if finding.state == "conflict" and put.version > head.version:
            is_older = put.basis and (not put.origin or put.first_version < head.version)
            # Only a delete contests a known commit above the head, and its void may be on record at the other site.
            is_contested = finding.finding == "lost" and head.last_delete
            if is_older or is_contested or missed_a_delete(Case(finding, None, None, head, None), voids):
                return True
        return finding.state not in states

    def counts(put: Intent) -> bool:
        """One that was in flight as its database restarted was settled then, so no failover has voided its outcome.
        One that its own site replaced gets no finding."""
        lines, head = known[put.key].of_write(put.version), heads[put.key]
        if not lines and put.version < head.version and epoch_of(put.version) == epoch_of(head.version):
            return False
        return put.version in certain or needed_no_outcome(put) or all(line.operation != DAMAGE for line in lines)

    certain = {loss.intent.version for loss in losses if loss.certain}
    puts = list(filter(counts, puts))
    ended = {end.version for end in await rows.ends([put.version for put in puts])}
    ended |= {put.version for put in puts if any(ends_it(f, put) for f in known[put.key].of_write(put.version))}
    if cleared := [put for put in puts if put.version in ended and put.version > heads[put.key].version]:
        # An end vouches only for a head that is read after it, since a replay may have come in between.
        _, now = await rows.heads(list({put.key: None for put in cleared}))
        ended -= {put.version for put in cleared if now.get(put.key, no_head(put.key)) != heads[put.key]}
    return [put for put in puts if put.version not in ended]
