"""Finds a database that has been restored from a backup of a history that was given up.

A rejoin takes from a void range whatever is to be kept. So once both sites are members, a database that has never been
given the range, and holds anything inside it, is such a backup. Its deletes there do not stand, its puts are no losses,
and it may have retired the revisions beneath them, which only a full copy brings back.
"""

import logging
from collections.abc import Collection

from siteswitch.protocol.journal import Lane
from siteswitch.protocol.naming import shard_name
from siteswitch.protocol.versions import Version
from siteswitch.protocol.voids import is_void
from siteswitch.site import Site
from siteswitch.stores.base import Rows

log = logging.getLogger(__name__)
Range = tuple[Version, Version]
_ORDER: tuple[Lane, ...] = ("rows", "content", "blobs", "cache", "tombstones")
"""The others' full copies wait for the rows, and the tombstones' lane looks again if this is cut short."""


async def abandoned_ranges(site: Site, rows: Rows, voids: Collection[Range]) -> list[Range]:
    if not voids or any(one.standing != "member" for one in site.journal.state.sites.values()):
        return []
    unknown, marks = sorted(set(voids).difference(await rows.voids())), await rows.marks()
    return [
        (above, below)
        for above, below in unknown
        if any(is_void([(above, below)], mark) for lane in marks.values() for mark in lane)
        or await rows.between(above, below, 1)
    ]


async def start_afresh(rows: Rows, shard: int) -> None:
    log.warning(
        "the database of %s is a backup of a history that was given up, and is copied afresh", shard_name(shard)
    )
    for lane in _ORDER:
        await rows.rewind(lane, 0)
