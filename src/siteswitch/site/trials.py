"""Trying one store with a read, or with a write that leaves nothing behind. Auditors and guards do it alike."""

import asyncio
import contextlib
import itertools
from collections.abc import Awaitable, Callable
from dataclasses import dataclass

from siteswitch.config import ConfigError
from siteswitch.protocol import readiness
from siteswitch.protocol.cases import Problem
from siteswitch.protocol.journal import SiteState, State, Store
from siteswitch.protocol.keys import Key
from siteswitch.runtime import clock
from siteswitch.runtime.faults import FAULTS, Undeletable
from siteswitch.stores.base import NodeSilent, Rows, StoreError
from siteswitch.stores.sharded import Stores

LIMIT_S = 5.0
"""As long as a guard waits for a commit."""
_FENCE_S = 3.0
_SILENT_NODES = 4
"""A starved node answers between its silences, and so may be chosen again."""


@dataclass(frozen=True)
class Part:
    """One of a site's stores."""

    name: str
    store: Store
    indexes: tuple[int, ...]
    """The cells that it serves. For a cache node, its own number."""


def parts_of(stores: Stores) -> dict[str, Part]:
    """By name. A store that several cells share is there once."""
    parts = [Part(f"rows {cell.index}", "rows", (cell.index,)) for cell in stores.cells]
    for store in stores.bodies:
        sharing: dict[int, list[int]] = {}
        for cell in stores.cells:
            sharing.setdefault(id(cell.bodies[store]), []).append(cell.index)
        parts += [Part(f"{store} {c[0]}" if len(sharing) > 1 else store, store, tuple(c)) for c in sharing.values()]
    parts += [Part(f"cache {index}", "cache", (index,)) for index in range(len(stores.caches))]
    return {part.name: part for part in parts}


async def attempt(where: str, what: str, work: Awaitable[object], limit_s: float = LIMIT_S) -> list[Problem]:
    """An outage, in the store's own words, if the work fails."""
    try:
        async with asyncio.timeout(limit_s):
            await work
    except ConfigError as error:
        return [Problem(where, str(error), "Give the secret to every process, and to `check` if none runs.", "outage")]
    except Undeletable as error:
        problem = f"It takes writes, but removes no deleted body: {str(error).rstrip('.')}."
        return [Problem(where, problem, "Give its key the right to delete objects.", "degraded")]
    except FAULTS as error:
        reason = str(error).rstrip(".") or f"it does not answer in {limit_s:.0f} s"
        fix = "Start it, make room in it, or correct its address, password or rights."
        return [Problem(where, f"It takes no {what}: {reason}.", getattr(error, "fix", "") or fix, "outage")]
    return []


def _running(why: str, fix: str) -> StoreError:
    """The failure of a store that answers, and so needs no starting."""
    error = StoreError(why)
    error.fix = fix
    return error


def trial_key(stores: Stores, kind: str, cell: int) -> Key:
    keys = ((kind, f"siteswitch-trial-{number}") for number in itertools.count())
    return next(key for key in keys if stores.shard_index(key) == cell)


async def try_read(stores: Stores, part: Part, site: SiteState | None) -> None:
    cell = stores.cells[part.indexes[0]]
    key = trial_key(stores, "siteswitch", cell.index)
    if part.store == "rows":
        floors, _ = await cell.rows.heads([key])
        least = max(site.marks.get("rows", 0), site.owed(cell.index)) if site else 0
        if site and (floors.tombstones < site.floor or floors.rows < least):
            why = "its rows have gone backwards, or are still being copied, and are not yet whole"
            raise _running(why, "Wait for this site's auditors to refill them. Their log says if they cannot.")
    elif part.store != "cache":
        await cell.bodies[part.store].get((key, 0))


async def try_write(stores: Stores, part: Part, name: str, site: str, state: Callable[[], State | None]) -> None:
    """A site serves without its cache, so that is not tried."""
    if part.store == "rows":
        await (rows := stores.rows[part.indexes[0]]).try_write()
        await _expect_fence(rows, part.indexes[0], site, state)
    elif part.store != "cache":
        bodies = stores.cells[part.indexes[0]].bodies[part.store]
        for _ in range(_SILENT_NODES):
            with contextlib.suppress(NodeSilent):
                await bodies.try_write(name)
                return
            name += "+"  # As a real write does, it goes to another node, under a name that the first cannot touch.
        await bodies.try_write(name)


async def _expect_fence(rows: Rows, shard: int, site: str, state: Callable[[], State | None]) -> None:
    """The fence and the journal disagree for a moment at each new epoch, which is no problem."""
    deadline = clock.now() + _FENCE_S
    while known := state():
        extent = await rows.extent()
        if not (fault := readiness.of_fence(site, shard, known, extent.epoch, extent.writable)):
            return
        if clock.now() > deadline:
            raise _running(fault, "The database runs. See first to any problem of the scribes and the keepers.")
        await asyncio.sleep(0.1)
