"""Gives a guest the writer's adoptions. The operator creates the tables there, empty, and its auditors fill them."""

import logging

from siteswitch.adoption.following import adoptions
from siteswitch.adoption.tables.database import Tables
from siteswitch.protocol.transactions import TABLE, table_of
from siteswitch.site import Site

log = logging.getLogger(__name__)
_WHOLE_S, _FILES_S = 30.0, 5.0


async def _lacking(own: Tables, theirs: Tables) -> list[str]:
    """The kinds of which the writer has a whole copy, and this site has none."""
    mine = await own.adopted()
    wanted = (kind for kind, one in (await theirs.adopted()).items() if one.enforced and one.whole)
    return sorted(kind for kind in wanted if not (kind in mine and mine[kind].enforced and mine[kind].whole))


async def what_is_lacking(site: Site) -> str:
    if (own := site.stores.tables()) and (theirs := site.peer.tables()) and (kinds := await _lacking(own, theirs)):
        return f"It has no whole copy of {', '.join(map(table_of, kinds))} yet."
    return ""


async def take_adoptions(site: Site, own: Tables) -> None:
    if site.name in site.journal.state.sites or not (theirs := site.peer.tables()):
        return
    generation, kinds = await theirs.generation(), await _lacking(own, theirs)
    if not kinds and await own.generation() >= generation:
        return
    wanted, layout = await theirs.layout(), await own.layout()
    kinds = [
        kind for kind in kinds if not kind.startswith(TABLE) or adoptions.fits(site, table_of(kind), layout, wanted)
    ]
    await site.journal.survey()
    await adoptions.await_rows(site, own, written := site.journal.tip.last, _WHOLE_S)
    await site.journal.changed.until(lambda: site.journal.state.sites[site.name].verified >= written, _FILES_S)
    async with own.turn(alone=True):
        await adoptions.follow_releases(own, theirs)
        if kinds:
            await own.install()
            await own.set_patterns(wanted.patterns)
        if await own.installed():
            await adoptions.keep_sequences(site, own, wanted)
        for kind in kinds:
            if kind.startswith(TABLE):
                log.info("filling %s", table_of(kind))
                await adoptions.adopt_again(site, own, table_of(kind), wanted)
            else:
                await own.expect_copy(kind)
                if (await site.stores.marks())["blobs"] >= written:
                    await own.mark_whole(kind)
        if not await _lacking(own, theirs):
            await own.set_generation(generation)
