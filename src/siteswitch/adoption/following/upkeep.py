"""An auditor's duties for adopted tables. Each is apart, since a migration's lock can hold up any of them."""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Iterator
from contextlib import suppress
from functools import partial
from typing import NamedTuple

from siteswitch.adoption.connections.file_changes import HEAD_START_S, FileChanges
from siteswitch.adoption.following import adoptions, newcomer, obstacles
from siteswitch.adoption.tables import file_notes
from siteswitch.adoption.tables.database import Tables
from siteswitch.guard.errors import GuardError
from siteswitch.protocol.keys import Key
from siteswitch.protocol.naming import shard_name
from siteswitch.protocol.originals import BEACONS, FINISHED, GIVEN_BACK, beacon_of
from siteswitch.protocol.transactions import TABLE
from siteswitch.recovery.repair.means import repair_writer
from siteswitch.runtime.tasks import each
from siteswitch.site import Site
from siteswitch.stores.base import Floors

log = logging.getLogger(__name__)

_CUT_OFF_S = 5.0


class Duty(NamedTuple):
    name: str
    work: Callable[[], Awaitable[None]]
    pause_s: float
    while_fenced: bool = False


def duties(site: Site) -> Iterator[Duty]:
    for number, shard in enumerate(site.stores.rows):
        if tables := getattr(shard, "tables", None):
            yield Duty(f"watching the locks of {shard_name(number)}", partial(_end_intruders, tables), 1)
    if tables := site.stores.tables():
        yield Duty("marking the standby's tables", partial(_mark_standby, site, tables), 0.2)
        yield Duty("ending the holders of locks", partial(_end_lock_holders, site, tables), 0.5, while_fenced=True)
        yield Duty("clearing the way for rows", partial(_clear_the_way, site, tables), 4 * obstacles.EVERY_S)
        yield Duty("noting the writer's epochs", partial(adoptions.note_writing, site), 0.5)
        yield Duty("watching the tables' definitions", partial(_watch, site, tables), 0.5)
        yield Duty("watching for deferred triggers", partial(_watch_triggers, tables), 0.5)
        yield Duty("catching up with adoptions", partial(adoptions.catch_up, site, tables), 0.5)
        yield Duty("giving a guest the adoptions", partial(newcomer.take_adoptions, site, tables), 1)
        yield Duty("following the other site's sequences", partial(adoptions.follow_numbers, site, tables), 2)
        yield Duty("following the other site's buckets", partial(_follow_buckets, site), 3)
        yield Duty("finishing the changes of files", partial(_finish_file_changes, site, tables), 1)
        yield Duty("discarding staged files", partial(_discard_abandoned, site, tables), 1)


def is_needed(site: Site) -> bool:
    """Whether the duties must keep their pace at rest, since an application changes its tables without the journal's
    knowledge. `adopt` restarts no node, so this process's file need not name them."""
    state = site.journal.state_if_known()
    return bool(site.config.adopt.tables or not state or state.adoptions.generation)


async def _end_intruders(tables: Tables) -> None:
    for user in await tables.end_intruders():
        log.warning("ended a session of the user %r, which held one of the harness's advisory locks", user)


async def _end_lock_holders(site: Site, tables: Tables) -> None:
    """A site that is cut off hears of no failover, so it does not take itself for the writer."""
    if await tables.is_upgraded():
        journal = site.journal
        is_heard = journal.decisive(journal.tips_within(_CUT_OFF_S))
        is_heard = is_heard or journal.decisive(await journal.survey(_CUT_OFF_S))
        for user in await tables.call("end_lock_holders", is_heard and journal.state.writer == site.name):
            log.warning("ended a session of the user %r, which held an advisory lock as the writes moved away", user)


async def _clear_the_way(site: Site, tables: Tables) -> None:
    if site.journal.state.writer != site.name:
        await obstacles.end_obstacles(tables)


async def _mark_standby(site: Site, tables: Tables) -> None:
    if site.journal.state.writer != site.name and await tables.is_upgraded():
        await tables.note_standby()


async def _watch(site: Site, tables: Tables) -> None:
    if await tables.is_upgraded():
        await tables.call("note_storage", timeout_s=30)
    elif await tables.installed():
        return
    if site.journal.state.writer == site.name and not (await tables.standing()).unfilled:
        await adoptions.announce(site, tables)
        if changed := list(site.journal.state.adoptions.changed):
            await tables.call("note_changes_at", changed, site.journal.tip.last)


async def _follow_buckets(site: Site) -> None:
    """A site that was rebuilt gets an adopted bucket's files back with all others, and its beacons in this way."""
    if site.journal.state.sites[site.peer_name].standing != "member" or not (theirs := site.peer.tables()):
        return
    for kind, adopted in (await theirs.adopted()).items():
        if adopted.whole and not kind.startswith(TABLE):
            here, there = (stores.cells[0].bodies["blobs"] for stores in (site.stores, site.peer))
            newest = max([await here.beacon(beacon_of(kind, ending)) for ending in (FINISHED, GIVEN_BACK)])
            if await there.beacon(beacon_of(kind, FINISHED)) > newest:
                for name in (beacon_of(kind, ending) for ending in BEACONS):
                    await here.set_beacon(await there.beacon(name), name)


async def _watch_triggers(tables: Tables) -> None:
    if await tables.is_upgraded():
        await tables.call("watch_deferred_triggers", timeout_s=30)


async def _finish_file_changes(site: Site, tables: Tables) -> None:
    """Those that their transactions' own processes have left. One that fails holds up no other."""
    if not await tables.is_upgraded():
        return
    await file_notes.forget_finished(tables.database)
    if site.journal.state.writer != site.name or not (seen := await file_notes.keys_with_work(tables.database)):
        return
    await asyncio.sleep(HEAD_START_S)
    with repair_writer(site) as writer:

        async def finish(key: Key) -> None:
            try:
                await FileChanges(site, writer).finish(key, head_start_s=0)
            except GuardError as error:
                log.warning("the change of the file %r is still unfinished: %s", key, error)

        await each(sorted(set(seen).intersection(await file_notes.keys_with_work(tables.database))), finish, at_once=8)


async def _discard_abandoned(site: Site, tables: Tables) -> None:
    """The staged files of transactions that never committed, and whose own processes could not remove them."""
    if site.journal.state.writer != site.name or not await tables.is_upgraded():
        return
    for kind in (name for name, kind in site.config.kinds.items() if kind.body):
        for key in await file_notes.staged_files(tables.database, kind):
            if await _has_every_note(site, tables) and await file_notes.is_abandoned(tables.database, key):
                with repair_writer(site) as writer, suppress(GuardError):  # The next round tries again.
                    await FileChanges(site, writer).discard(key)


async def _has_every_note(site: Site, tables: Tables) -> bool:
    """A voided history may yet bring one, and a database that has gone backwards may lack one."""
    standing, state = await tables.standing(), site.journal.state
    is_whole = not standing.shortfall(Floors(0, state.sites[site.name].rows_floor), flawed=bool(standing.gaps))
    return state.writer == site.name and not state.failover and not state.unheard_voids and is_whole
