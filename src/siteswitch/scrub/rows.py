"""Compares one cell's rows between the sites, and with their checksums. An audit asks for it, and so does a guest,
which mends only its own."""

from siteswitch.protocol.cases import Finding
from siteswitch.protocol.keys import Key, Revision
from siteswitch.protocol.versions import NEWER_THAN_ANY
from siteswitch.replication.evict import evict_if_possible
from siteswitch.replication.losses import list_then_lose, loss_of
from siteswitch.runtime.tasks import each, together
from siteswitch.scrub.compare import agreed, differ, owed
from siteswitch.scrub.walk import Job, Unsettled, Walk, cursor_of, key_of
from siteswitch.site.guest import is_guest, note_mended
from siteswitch.site.notices import doubt_keys
from siteswitch.stores.base import Rows


async def compare_rows(job: Job, cursor: str) -> Walk:
    site, after, size = job.site, key_of(cursor), job.page_size
    shards = {site.name: job.cell.rows}
    if job.with_peer:
        shards[site.peer_name] = site.peer.cells[job.cell.index].rows
    mended = _mended_sites(job, shards)
    while True:
        # A page is a range of keys, as far as every site's answers reach.
        scans = await together(rows.scan(after, size) for rows in shards.values())
        through = min((scan[-1].key for scan in scans if len(scan) == size), default=None)
        damaged = await together(shards[name].damaged(after, through, size) for name in mended)
        through = min((keys[-1] for keys in damaged if len(keys) == size), default=through)
        heads = [{head.key: head for head in scan if not through or head.key <= through} for scan in scans]
        spoiled = {name: set(keys) for name, keys in zip(mended, damaged, strict=True)}
        ours, theirs = heads[0], heads[-1]
        unlike = [key for key in ours.keys() | theirs.keys() if ours.get(key) != theirs.get(key)]
        suspects = {key for key in unlike if differ([ours.get(key), theirs.get(key)], job.horizon)}
        suspects.update(key for keys in damaged for key in keys if not through or key <= through)
        await _mend_all(job, shards, sorted(suspects), spoiled)
        yield through and cursor_of(through), max(map(len, heads))
        if not (after := through):
            return


def _mended_sites(job: Job, shards: dict[str, Rows]) -> list[str]:
    return [job.site.name] if is_guest(job.site) else list(shards)


async def _mend_all(job: Job, shards: dict[str, Rows], keys: list[Key], spoiled: dict[str, set[Key]]) -> None:
    mended: list[Finding] = []

    async def mend(key: Key) -> None:
        mended.extend(await _mend(job, shards, key, {name for name in spoiled if key in spoiled[name]}))

    # Before, in case this process dies, and after, in case a guest has compared meanwhile.
    if tells_guests := bool(keys) and job.acting and not is_guest(job.site):
        await note_mended(job.site, shards.values())
    try:
        await each(keys, mend, at_once=16)
    finally:
        await job.report(mended)
        if tells_guests:
            await note_mended(job.site, shards.values())


async def _mend(job: Job, shards: dict[str, Rows], key: Key, spoiled: set[str]) -> list[Finding]:
    site, horizon = job.site, job.horizon
    found = await together(rows.heads([key]) for rows in shards.values())
    heads = {name: stored.get(key) for name, (_, stored) in zip(shards, found, strict=True)}
    if not spoiled and not differ(list(heads.values()), horizon):
        return []
    good = {r.version: r for history in await together(rows.history(key) for rows in shards.values()) for r in history}
    await job.confirm(*(site.stores_of(name).cells[job.cell.index] for name in shards), through=horizon)
    if last_delete := agreed((head.last_delete if head else 0 for head in heads.values()), horizon):
        good.setdefault(last_delete, Revision(key, last_delete, deleted=True))
    current = agreed((head.version if head else 0 for head in heads.values()), horizon)
    if lost := current > max(good, default=0):
        if is_guest(site):
            raise Unsettled(f"the writer has no good row of {key[1]!r} either, which takes an audit")
        finding = Finding(job.operation, key, current, "lost", ("rows",), note="no site has a good copy")
        await job.report([finding])
        if job.acting:
            body = next(head.body for head in heads.values() if head)  # So that it goes with the loss.
            await list_then_lose(site, [loss_of(Revision(key, current, body=body))], [finding])

    findings = []
    for name in _mended_sites(job, shards):
        needed, behind = owed(head := heads[name], good.values(), horizon)
        if name not in spoiled and not behind:
            continue
        if job.acting:
            await shards[name].mend([key], needed)
            await evict_if_possible(site.stores_of(name), [(key, NEWER_THAN_ANY)])
            await doubt_keys(site, [key], name)
        version = needed[0].version if needed else head.version if head else 0
        note = f"{name}'s row was {'changed behind the guard' if name in spoiled else 'behind'}"
        if needed and needed[0].deleted and head and not head.deleted:
            findings.append(Finding(job.operation, key, version, "resurrected", ("rows",), "removed", note))
        elif not lost:
            findings.append(
                Finding(job.operation, key, version, "stale", ("rows",), "restored" if needed else "removed", note)
            )
    return findings
