"""Lists a kind's keys, one shard after another, under the rules of a read: no key whose delete was acknowledged, and
nothing from a database that may have gone backwards. A page ends before a lost key, and the next is refused."""

import re
from functools import partial
from itertools import takewhile

from msgspec import Struct

from siteswitch.adoption.buckets.first_copies import is_finished, read_beacons
from siteswitch.guard.errors import InvalidRequest, Unavailable, asking_the_database
from siteswitch.guard.lease import Lease
from siteswitch.guard.read.collected import expect_all_listed
from siteswitch.guard.read.lost import ListingStops, next_lost
from siteswitch.protocol.keys import Head
from siteswitch.protocol.versions import Version
from siteswitch.site import Site

MAX_KEYS = 10_000
_UNDECIDED_S = 0.5
_ATTEMPTS = 4


class Listed(Struct, frozen=True, gc=False):
    name: str
    version: Version
    size: int
    """Of the body."""


class Listing(Struct, frozen=True):
    keys: list[Listed]
    next: str | None
    """Pass it as `after` until it is None. A page may be short, or empty, before the end."""


def cursor_after(name: str, shard: int = 0) -> str:
    """A shard lists its keys in the order of their bytes, and its cursors sort as their names do."""
    return f"{shard}.{name.encode().hex()}"


async def list_keys(site: Site, lease: Lease, kind: str, after: str, limit: int) -> Listing:
    shards = len(site.stores.rows)
    place = re.fullmatch(r"([0-9]{1,9})\.((?:[0-9a-f]{2}){0,511})", after or "0.")
    if not place or int(place[1]) >= shards:
        raise InvalidRequest("`after` must be the `next` of an earlier page.")
    if not 1 <= limit <= MAX_KEYS:
        raise InvalidRequest(f"`limit` must be from 1 to {MAX_KEYS:,}.")
    if not lease.valid:
        await lease.regain()
    shard = int(place[1])
    with asking_the_database():
        await _expect_all_files(site, lease, kind)
        if lease.holder.may_lack_revisions:
            await expect_all_listed(site.stores, lease.holder, shard, kind)
        scanned, live = await _page(site, lease, shard, (kind, bytes.fromhex(place[2]).decode(errors="replace")), limit)
    keys = [Listed(head.key[1], head.version, head.body.size if head.body else 0) for head in live]
    if scanned:
        return Listing(keys, cursor_after(scanned[-1].key[1], shard))
    return Listing(keys, f"{shard + 1}." if shard + 1 < shards else None)


async def _expect_all_files(site: Site, lease: Lease, kind: str) -> None:
    if kind in site.config.adopt.buckets and site.stores.tables():
        assert lease.holder.state
        if not await is_finished(site, lease.holder.state, kind, partial(read_beacons, site, kind)):
            raise Unavailable(f"The first copy of {kind} is not finished, so a list would lack keys. Run `adopt`.")


async def _page(
    site: Site, lease: Lease, shard: int, after: tuple[str, str], limit: int
) -> tuple[list[Head], list[Head]]:
    """The heads, and those of them that are live. A scan brings no floors, so they are read on both sides of it."""
    rows, holder = site.stores.rows[shard], lease.holder

    def is_decided() -> bool:
        return all(head.deleted or holder.judge(head.key, head.version) != "undecided" for head in heads)

    for _ in range(_ATTEMPTS):
        before, _ = await rows.heads([after])
        lost = await next_lost(site.stores, shard, after)  # First, since a repair may end during the scan.
        heads = list(takewhile(lambda head: head.key[0] == after[0], await rows.scan(after, limit)))
        if lost and not (heads := [head for head in heads if head.key < lost]):
            raise ListingStops(lost[1])
        since, _ = await rows.heads([after])
        if not await lease.changed.until(is_decided, _UNDECIDED_S):
            raise Unavailable("A key on this page is being deleted.")
        if all(f.rows >= holder.rows_floor(shard) and f.tombstones >= holder.floor for f in (before, since)):
            return heads, [h for h in heads if not h.deleted and holder.judge(h.key, h.version) == "live"]
    raise Unavailable("This site's database is still catching up.")
