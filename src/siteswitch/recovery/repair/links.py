"""Writes again each row that lists a version which will never come back, so that it lists what exists now."""

import contextlib
from collections.abc import Sequence

from siteswitch.guard.errors import ConditionFailed
from siteswitch.protocol.cases import Finding, newest_by_key
from siteswitch.protocol.keys import Head, Key, Link, Write
from siteswitch.protocol.requests import relinking
from siteswitch.recovery.repair.means import Means, over
from siteswitch.recovery.repair.page import Repaired, repair_keys
from siteswitch.site.links import judge_links
from siteswitch.stores.sharded import Stores


async def unlink(means: Means, findings: Sequence[Finding]) -> Repaired:
    stores = means.site.stores
    heads = await stores.heads(finding.key for finding in findings)
    verdicts = await judge_links(stores, (link for head in heads.values() for link in head.links))
    broken = {link for link, verdict in verdicts.items() if verdict.lacks and not verdict.is_replaced}
    waiting = set() if means.give_up else await _awaited(stores, {k for k in broken if not verdicts[k].is_dead})
    stuck = [h for h in heads.values() if not broken.isdisjoint(h.links) and waiting.isdisjoint(h.links)]
    if not means.give_up:
        spared = await _beneath_a_replay(means, stuck)
        stuck = [head for head in stuck if head.key not in spared]
    for revision in await stores.revisions((head.key, head.version) for head in stuck):
        with contextlib.suppress(ConditionFailed):
            if (body := await means.body_of(revision)) or not revision.body:
                write = await over(stores, heads[revision.key], Write(revision, request=relinking(revision.version)))
                await means.write(write, body, [link.key for link in revision.links])
    rewritten = {head.key for head in stuck}
    return Repaired(await repair_keys(means, [f for f in findings if means.give_up or f.key in rewritten]))


async def _beneath_a_replay(means: Means, heads: list[Head]) -> set[Key]:
    """The keys whose lost write may yet be replayed. Writing them again would turn it into a conflict."""
    versions = {head.key: head.version for head in heads}
    unended = await means.site.stores.findings_of(list(versions), "open")
    above = [line for line in unended if line.is_loss and line.version > versions[line.key]]
    stranded = await means.stranded({line.key: None for line in above})
    return {line.key for line in above if not means.peer or line.version in stranded.get(line.key, ())}


async def _awaited(stores: Stores, links: set[Link]) -> set[Link]:
    """The links that a repair may yet meet. Once a lost write has ended, in whatever way, none will bring it back."""
    findings = await stores.findings_of(sorted({link.key for link in links}))
    ended = newest_by_key(f for f in findings if f.state == "given_up" or (f.is_loss and f.state != "open"))
    unsettled = {finding.key for finding in findings if finding.state == "open"}
    return {link for link in links if link.key in unsettled or link.version > ended.get(link.key, 0)}
