"""A site that has never heard of a write takes its resend for a new one, which may overwrite a later write.

That shows only when the first try comes back with the other site. The edit or the delete then becomes a conflict.
"""

from siteswitch.protocol.cases import Finding
from siteswitch.protocol.findings import Ending, conflict_over, end
from siteswitch.protocol.journal import Intent
from siteswitch.protocol.keys import Result, Revision, Write
from siteswitch.protocol.lost_writes import REPLACED
from siteswitch.protocol.versions import show
from siteswitch.replication.losses import finding_of, list_then_lose, loss_of, record_findings
from siteswitch.site import Site
from siteswitch.stores.base import Floors


async def list_overwritten(site: Site, first_try: Finding, first: Intent) -> None:
    """Its request is remembered by now only for its own replay, or for a resend that came first."""
    key, rows = first_try.key, site.stores.shard(first_try.key)
    answer = await rows.preview(Write(Revision(key, 0), request=first.request), Floors(0, 0))
    if answer.result != Result.DUPLICATE or answer.version <= first_try.version:
        return
    between = range(first_try.version + 1, answer.version)
    known = [line for line in await site.stores.findings_of([key]) if line.stranded in between]
    edit = next((r for r in await rows.history(key, data=False) if r.version in between), None)
    if not edit or edit.version < max((line.version for line in known), default=0):
        return
    why = f"{show(answer.version)} overwrote it, and was only a resend of {show(first_try.version)}"
    if not edit.deleted:
        loss = loss_of(edit)
        conflict = end(finding_of(loss, first_try.operation), conflict_over(edit.version, why))
        await list_then_lose(site, [loss], [conflict])
    elif not (head := (await site.stores.heads([key]))[key]).deleted:
        # The tombstone is not set aside, since it still covers what lies beneath it.
        revived = Finding(first_try.operation, key, answer.version, "resurrected", ("rows",))
        # A repair may have written the resend's contents again.
        if head.version == answer.version or (head.body and head.body == first.body):
            ending = conflict_over(edit.version, f"it is a delete, but {why}")
        else:
            ending = Ending("removed", f"{show(edit.version)} was a delete, but {why}; {REPLACED.note}", edit.version)
        await record_findings(site.stores, [end(revived, ending)])
