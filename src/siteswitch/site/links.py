"""The one loader for links. Reads, reports and repairs all ask here, and `protocol/links.py` has the rule.

It takes a few queries of each shard, however many links it is given.
"""

from collections.abc import Awaitable, Callable, Iterable, Sequence
from functools import partial

from siteswitch.protocol.findings import by_key, is_gone
from siteswitch.protocol.journal import Store
from siteswitch.protocol.keys import Head, Key, Link, no_head
from siteswitch.protocol.links import Facts, Verdict, is_pinned, judge
from siteswitch.protocol.versions import Version
from siteswitch.runtime.tasks import each, together
from siteswitch.site.lost_keys import Current, passed_losses, read_current
from siteswitch.site.wholeness import by_sample, is_whole, unservable
from siteswitch.stores.sharded import Stores

Look = Callable[[Sequence[Head]], Awaitable[set[Version]]]
"""The versions of those whose bodies cannot be served."""
Read = Callable[[int, list[Key]], Awaitable[Current]]


async def no_look(_: Sequence[Head]) -> set[Version]:
    """For a caller that sees to the bodies itself."""
    return set()


def sampling(look: Look, vouched: Version) -> Look:
    """Of the bodies up to the version that every cell's watermarks have `vouched` for, it reads a sample."""

    async def check(heads: Sequence[Head]) -> dict[Version, None]:
        return dict.fromkeys(await look(heads)) if heads else {}

    async def sampled(heads: Sequence[Head]) -> set[Version]:
        old, new = ([head for head in heads if (head.version <= vouched) == is_old] for is_old in (True, False))
        return {version for found in await together([by_sample(check, old), check(new)]) for version in found}

    return sampled


async def judge_links(
    stores: Stores,
    links: Iterable[Link],
    look: Look | None = None,
    *,
    read: Read | None = None,
    is_arriving: Callable[[Head], bool] = lambda _: False,
) -> dict[Link, Verdict]:
    """Without a `look` it reads each body. A reader passes a `read` that it can believe."""

    async def from_rows(shard: int, links: list[Link]) -> dict[Link, Facts]:
        keys = list({link.key: None for link in links})
        current = await (read(shard, keys) if read else read_current(stores, shard, keys, newest_only=True))
        heads = {key: current.heads.get(key) or no_head(key) for key in keys}
        passed = await passed_losses(stores, shard, [link for link in links if link.key not in current.lost], heads)
        gone = await _gone(
            stores, [k for k in links if heads[k.key].deleted and heads[k.key].version < k.version], heads
        )
        return {k: Facts(heads[k.key], current.states.get(k.key) or passed.get(k), is_gone=k in gone) for k in links}

    async def has_stand_in(link: Link) -> bool:
        head = facts[link].head
        if not (link.version < head.version and is_arriving(head)):
            return False
        if not is_pinned(link, head):
            return True
        for older in (await stores.shard(link.key).history(link.key, data=False))[1:]:
            if older.version >= link.version and await is_whole(stores, (link.key, older.version), older.body):
                return True
        return False

    by_shard: dict[int, list[Link]] = {}
    for link in dict.fromkeys(links):
        by_shard.setdefault(stores.shard_index(link.key), []).append(link)
    facts = {k: f for part in await together(from_rows(*part) for part in by_shard.items()) for k, f in part.items()}
    live = {f.head: None for link, f in facts.items() if f.head.body and f.head.version >= link.version}
    lacking = await (look or partial(unservable, stores))(list(live)) if live else set()
    if doubted := [link for link, known in facts.items() if known.head.version in lacking]:
        for link, stands_in in zip(doubted, await each(doubted, has_stand_in, at_once=64), strict=True):
            facts[link] = facts[link]._replace(lacks_body=True, has_stand_in=stands_in)
    return {link: judge(link, known) for link, known in facts.items()}


async def _gone(stores: Stores, links: Sequence[Link], heads: dict[Key, Head]) -> set[Link]:
    """Of these links to absent keys, those to a lost creation that no repair will bring back."""
    findings = await stores.findings_of(list({link.key: None for link in links}))
    lost = by_key(finding for finding in findings if finding.is_loss and finding.version > heads[finding.key].version)
    ended = {key: max(finding.version for finding in of_key) for key, of_key in lost.items() if is_gone(of_key)}
    return {link for link in links if link.version <= ended.get(link.key, 0)}


def faults(heads: Iterable[Head], verdicts: dict[Link, Verdict]) -> dict[Key, set[Store]]:
    """The heads that cannot be served until something that they list has been repaired, with the stores at fault."""
    found = {head.key: {store for link in head.links if (store := verdicts[link].fault)} for head in heads}
    return {key: at_fault for key, at_fault in found.items() if at_fault}


async def links_given_up(stores: Stores, keys: Sequence[Key]) -> dict[Key, list[Key]]:
    """What each key lists that a give-up has left absent."""
    heads = await stores.heads(keys)
    listed = {link.key for head in heads.values() for link in head.links}
    absent = listed - {key for key, head in (await stores.heads(listed)).items() if not head.deleted}
    gone = {finding.key for finding in await stores.findings_of(sorted(absent), "given_up")}
    return {key: [link.key for link in head.links if link.key in gone] for key, head in heads.items()}


async def links_to_losses(stores: Stores, absent: Iterable[Link]) -> list[Link]:
    """For keys that are absent or deleted at these versions, links to their lost creations that may yet come back."""
    since = {link.key: link.version for link in absent}
    found = await stores.by_shard(since, lambda key: key, lambda rows, part: rows.newest_losses(part))
    links = [Link(key, version) for part in found for key, version in part.items() if version > since[key]]
    verdicts = await judge_links(stores, links, no_look)
    return [link for link in links if verdicts[link].awaits or not verdicts[link].is_dead]
