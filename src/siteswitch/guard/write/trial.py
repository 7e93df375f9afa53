"""A write of each kind that goes the whole way, and changes nothing.

Its intent is made safe, its body is stored, and its row passes the fence. There it meets a condition that no key can
satisfy, so it ends like any refused write: it is never seen, and the sweeper removes its body. One that committed would
leave a key, or a tombstone for good, among the application's own. So the database is also given a row to store, wait
for and take back, since one whose disk is full or whose replica is gone can still judge a condition.
"""

import contextlib
from dataclasses import replace

from siteswitch.guard.errors import ConditionFailed, GuardError
from siteswitch.guard.lease import Lease
from siteswitch.guard.write.writes import Writer
from siteswitch.payload import Payload
from siteswitch.protocol.keys import TRIAL, Body, Condition, Revision, Write
from siteswitch.runtime.tasks import Tasks, together
from siteswitch.site import Site
from siteswitch.site.trials import trial_key
from siteswitch.stores.base import StoreError

_NEVER = Condition(one_of=())
_BODY = Payload(b"siteswitch tried a write here")


async def write_each_kind(site: Site, cell: int) -> None:
    """Raises `StoreError` unless every one gets as far as its condition."""
    scoped = replace(site, tasks=Tasks())
    writer = Writer(scoped, lease := Lease(scoped, ""))

    async def write(kind: str) -> None:
        store = site.config.kinds[kind].body
        revision = Revision(trial_key(site.stores, kind, cell), 0, body=store and Body(store, _BODY.size, _BODY.digest))
        try:
            with contextlib.suppress(ConditionFailed):
                await writer.write(Write(revision, _NEVER, TRIAL), _BODY if store else None)
        except GuardError as error:
            raise StoreError(f"one of kind `{kind}` failed: {error.__cause__ or error}") from error

    try:
        await lease.changed.until(lambda: (state := lease.holder.state) and state.writer == site.name, 1.0)
        # Kinds that keep their bodies in the same store take the same path.
        kinds = {kind.body: name for name, kind in site.config.kinds.items()}.values()
        await together([*map(write, kinds), site.stores.rows[cell].try_write()])
    finally:
        scoped.tasks.cancel()
