"""A write of each kind that goes the whole way, and changes nothing.

Its intent is made safe, its body is stored, and its row passes the fence. There it meets a condition that no key can
satisfy, so it ends like any refused write: it is never seen, and the sweeper removes its body. One that committed would
leave a key, or a tombstone for good, among the application's own. So the database is also given a row to store, wait
for and take back, since one whose disk is full or whose replica is gone can still judge a condition.

The journal has it as refused from the start. So while a slow store takes its body, the database's watermark may pass
it, and then bars it as a fence would. Its body has been tried by then, and the rest is tried without one.
"""

import contextlib
from dataclasses import replace
from typing import Any

from siteswitch.config import BodyStore
from siteswitch.guard.errors import ConditionFailed, GuardError
from siteswitch.guard.lease import Lease
from siteswitch.guard.write.waves import Job
from siteswitch.guard.write.writes import Writer
from siteswitch.payload import Payload
from siteswitch.protocol.keys import TRIAL, Body, Condition, Result, Revision, Write
from siteswitch.runtime.tasks import Tasks, together
from siteswitch.site import Site
from siteswitch.site.trials import trial_key
from siteswitch.stores.base import StoreError

_NEVER = Condition(one_of=())
_BODY = Payload(b"siteswitch tried a write here")


class _Outrun(Exception):
    """Its body was stored, and its row was barred."""


class _TrialWriter(Writer):
    async def _explain(self, course: Any, job: Job, settled: int) -> Any:
        if job.intent.body and job.verdict and job.verdict.result == Result.FENCED:
            raise _Outrun
        return await super()._explain(course, job, settled)


async def write_each_kind(site: Site, cell: int) -> None:
    """Raises `StoreError` unless every one gets as far as its condition."""
    scoped = replace(site, tasks=Tasks())
    writer = _TrialWriter(scoped, lease := Lease(scoped, ""))

    async def write(kind: str, store: BodyStore | None) -> None:
        revision = Revision(trial_key(site.stores, kind, cell), 0, body=store and Body(store, _BODY.size, _BODY.digest))
        try:
            with contextlib.suppress(ConditionFailed):
                await writer.write(Write(revision, _NEVER, TRIAL), _BODY if store else None)
        except _Outrun:
            await write(kind, None)
        except GuardError as error:
            raise StoreError(f"one of kind `{kind}` failed: {error.__cause__ or error}") from error

    try:
        await lease.changed.until(lambda: (state := lease.holder.state) and state.writer == site.name, 1.0)
        # Kinds that keep their bodies in the same store take the same path.
        kinds = {kind.body: name for name, kind in site.config.kinds.items()}
        await together([*(write(kind, store) for store, kind in kinds.items()), site.stores.rows[cell].try_write()])
    finally:
        scoped.tasks.cancel()
