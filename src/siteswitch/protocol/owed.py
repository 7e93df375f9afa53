"""Which bodies a switch's new site may still be *owed* when it opens writes.

A safe parcel proves that a body can be had, whichever one place is lost. So the pause need not wait until the slowest
body store has it. Every row is still proved first. model/owed.pml checks what makes up for that:

- No watermark passes an owed body, so its parcel is not erased, and the new writer's followers go on to copy it.
- A reader that misses one waits for it, and that is no sign of damage.
- The switch is done only once a second drain has found every body in its store. Otherwise it goes back, or
  ends as unknown if a later move has overtaken it.
"""

from collections.abc import Container, Iterable

from siteswitch.protocol.journal import Carriage, Intent, Lane, State
from siteswitch.protocol.versions import ORIGIN, Version

_FROM_LEVEL = 2


def allows_owing(state: State) -> bool:
    return state.level >= _FROM_LEVEL


def may_owe(write: Intent, adopted_buckets: Container[str]) -> bool:
    """For a committed write. An adopted bucket's file is read and replaced under its plain name, so it must be here."""
    is_safe = write.carriage in (Carriage.CARRIED, Carriage.EARLY)
    return is_safe and not write.forwarded and write.key[0] not in adopted_buckets


def may_be_owed(state: State, site: str, version: Version, stores: Iterable[Lane]) -> bool:
    """Whether the writer may still be copying a body of this version into one of these stores, after a switch."""
    if state.writer != site or state.failover or not allows_owing(state):
        return False
    [old] = (other for name, other in state.sites.items() if name != site)
    marks = state.sites[site].marks
    is_awaited = any(ORIGIN <= marks.get(store, 0) < version for store in stores)
    return is_awaited and old.standing == "member" and version <= old.wrote_until
