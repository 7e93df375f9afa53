"""Whether an adopted bucket's first copy is finished, by the records in this site's database and blob store."""

from collections.abc import Awaitable, Callable
from functools import partial
from typing import NamedTuple

from siteswitch.protocol.journal import State
from siteswitch.protocol.originals import BEACONS, beacon_of, source_of
from siteswitch.protocol.versions import Version
from siteswitch.runtime.tasks import together
from siteswitch.site import Site


class Beacons(NamedTuple):
    source: int
    finished: Version
    given_back: Version
    """0 if a first copy has been finished since."""


async def read_beacons(site: Site, kind: str) -> Beacons:
    blobs = site.stores.cells[0].bodies["blobs"]
    given_back, source, finished = await together(blobs.beacon(beacon_of(kind, ending)) for ending in BEACONS)
    return Beacons(source, finished, given_back if given_back > finished else 0)


async def is_finished(site: Site, state: State, kind: str, beacons: Callable[[], Awaitable[Beacons]]) -> bool:
    if not (tables := site.stores.tables()):
        return False
    if adopted := (await tables.adopted()).get(kind):
        is_current = await tables.generation() >= state.adoptions.generation
        return adopted.whole and adopted.enforced and (is_current or not (await beacons()).given_back)
    # A database that was rebuilt has every file back, and no record. The beacons speak for it, unless they are of
    # another bucket, are older than a removal, or both sites' databases have gone backwards since.
    found, bucket = await beacons(), site.config.adopt.buckets[kind]
    return (
        found.finished > min(one.rolled_back for one in state.sites.values())
        and not found.given_back
        and found.source in (0, source_of(bucket.bucket, bucket.prefix))
        and await tables.generation() >= state.adoptions.generation
        and found.finished > (await tables.releases()).get(kind, 0)
    )


async def unfinished_copies(site: Site, *, for_switch: bool = False) -> str:
    """Names the buckets in the configuration whose files this site is not known to have, if there are any. The lack of
    a record is no good news: a new or rebuilt site has none.

    A switch may go to where the bucket lies, or leave one that has been given back. A seat may not, since the site that
    loses it is about to be erased.
    """
    unfinished = []
    for kind, bucket in site.config.adopt.buckets.items():
        beacons = partial(read_beacons, site, kind)
        is_excused = for_switch and (bucket.site == site.name or (await beacons()).given_back)
        if not (is_excused or await is_finished(site, site.journal.state, kind, beacons)):
            unfinished.append(kind)
    return f"The first copy of {', '.join(unfinished)} is not finished at {site.name}." if unfinished else ""
