"""What is on record about an adopted bucket: whether its first copy was finished, and where each file last agreed.

A file and its object agree when the one is copied from the other, or both are gone. Whichever side has changed since
then may be carried to the other. If both have, or nothing is on record, only the operator can choose.
"""

import mimetypes
from collections.abc import AsyncIterator, Collection, Sequence
from contextlib import suppress
from dataclasses import dataclass
from functools import partial

from siteswitch.adoption.buckets.originals import Originals
from siteswitch.adoption.buckets.records import Entry, originals_of, record_originals
from siteswitch.adoption.command.job import Job, patiently
from siteswitch.protocol.cases import Finding
from siteswitch.protocol.keys import Head, Key
from siteswitch.protocol.lost_writes import KEY_REMOVED
from siteswitch.protocol.objects import described, recorded
from siteswitch.protocol.originals import FINISHED, GIVEN_BACK, SOURCE, Original, beacon_of, is_original
from siteswitch.protocol.requests import giving_up
from siteswitch.protocol.versions import Version
from siteswitch.runtime.tasks import together
from siteswitch.stores.adopted_bucket import Archived, Listed, are_alike
from siteswitch.stores.base import Bodies

_PAGE = 1000
_NAMED = 20
_TOLD = 0
"""Under this version, which no write has, lies the agreement from which `adopt` has said that both sides departed."""


@dataclass(frozen=True)
class File:
    head: Head
    agreed: Sequence[Original]
    """What the bucket held when the two last agreed. An object that was written back may have two ETags."""
    changed: bool
    """Through the guard, since then. A file with no agreement on record counts as changed."""
    given_up: bool
    """`--give-up-on` removed it or rolled it back, which no user asked for. Removing only a copy is no change."""
    was_named: bool = False
    """`adopt` has told the operator that its object has changed too."""

    @property
    def awaits_its_object(self) -> bool:
        """The guard has replaced it, and its object's removal would be news."""
        return self.changed and not (self.head.deleted or self.was_named) and any(one.etag for one in self.agreed)

    def agreed_on(self, etag: str) -> bool:
        return any(original.etag == etag for original in self.agreed)


class Files:
    def __init__(self, job: Job, originals: Originals, kind: str) -> None:
        self._job, self.originals, self.kind, self.bucket = job, originals, kind, originals.buckets[kind]

    async def named(self, names: Sequence[str]) -> dict[str, File]:
        heads = await patiently(partial(self._job.site.stores.heads, [(self.kind, name) for name in names]))
        return {file.head.key[1]: file for file in await patiently(partial(self._of, heads.values()))}

    async def pages(self) -> AsyncIterator[list[File]]:
        for rows in self._job.site.stores.rows:
            after = self.kind, ""
            while heads := [h for h in await patiently(partial(rows.scan, after, _PAGE)) if h.key[0] == self.kind]:
                yield await patiently(partial(self._of, heads))
                after = heads[-1].key

    async def agree(self, key: Key, version: Version, original: Original) -> None:
        await patiently(lambda: together(self._record(site, [(key, version, original)]) for site in self._job.sites))

    async def note_named(self, file: File) -> None:
        if file.awaits_its_object:
            await self.agree(file.head.key, _TOLD, file.agreed[0])

    async def lost_digests(self, file: File) -> list[bytes]:
        """For a file with no agreement on record: a failover may have lost its copy, and replayed the replacement."""
        key = file.head.key
        return [] if file.agreed else list((await self._job.at(self._job.site.name, key).lost_bodies(key)).values())

    async def own_headers(self, head: Head, *, copied_too: bool = True) -> dict[str, str] | None:
        """Only a file that came through the gateway, or is still as it was copied, has its own."""
        for revision in await self._job.site.stores.revisions([(head.key, head.version)]):
            if revision.body and (description := recorded(revision.data, revision.body.digest)):
                return description.headers if copied_too or not is_original(revision.data) else None
        return None

    async def is_public(self, head: Head) -> bool:
        revisions = await self._job.site.stores.revisions([(head.key, head.version)])
        return any(described(one.data, one.body.digest).public for one in revisions if one.body)

    async def headers_to_write(self, head: Head) -> dict[str, str]:
        if (own := await self.own_headers(head)) is not None:
            return own
        return {"Content-Type": mimetypes.guess_type(head.key[1])[0] or "application/octet-stream"}

    async def contradicts(self, found: Original, head: Head) -> bool:
        """Whether the gateway's client gave it other headers or another ACL. Then equal bytes make no agreement."""
        given = await self.own_headers(head, copied_too=False)
        return given is not None and not await self._is_like(found, head, given)

    async def has_others_headers(self, listed: Listed, file: File) -> bool:
        """Old code has replaced only the headers or the ACL. They are the file's own if a removal broke off."""
        if not (file.agreed_on(listed.etag) and await self.bucket.has_new_headers(listed, file.agreed)):
            return False
        found = await self.bucket.describe(listed.name)
        return bool(found and not await self._is_like(found, file.head, await self.headers_to_write(file.head)))

    async def _is_like(self, found: Original, head: Head, headers: dict[str, str]) -> bool:
        """A bucket's ACLs are read only for a kind that has `public_acls`."""
        has_acls = self._job.site.config.kinds[self.kind].public_acls
        return are_alike(headers, found.headers) and (not has_acls or found.public == await self.is_public(head))

    async def is_in_doubt(self, file: File, *, finished: bool) -> bool:
        """After a give-up, its object may be wanted, or have been deleted. Once the first copy has finished, the guard
        no longer fetches it, and so a delete leaves no record."""
        if file.given_up and file.head.body:
            with suppress(Archived):
                found = await self.bucket.read(file.head.key[1])
                return bool(found and not found[1].matches(file.head.body))
        return file.given_up and (file.changed or finished)

    async def was_finished(self) -> bool:
        """Any one record of it is enough, unless the files were given back later. The operator may then empty the
        bucket."""
        for tables in self._job.sites.values():
            if (adopted := (await patiently(tables.adopted)).get(self.kind)) and adopted.whole:
                return True
        return max(await self._beacons(FINISHED)) > max(await self._beacons(GIVEN_BACK))

    async def has_no_past(self) -> bool:
        """Whether no first copy and no removal is on record. Releases up to 0.4.0 kept none of either."""
        return not any([*await self._beacons(FINISHED), *await self._beacons(GIVEN_BACK)])

    async def was_another(self) -> bool:
        """Whether the copy that was finished last was of another bucket or prefix."""
        return any(source not in (0, self.bucket.source) for source in await self._beacons(SOURCE))

    async def record_finished(self, *, finished: bool) -> None:
        """In each site's blob store too, since a database that is lost or restored forgets it."""
        this, opposite = (FINISHED, GIVEN_BACK) if finished else (GIVEN_BACK, FINISHED)
        version = max(self._job.site.journal.tip.last, max(await self._beacons(opposite)) + 1)
        for site in self._job.sites:
            for suffix, value in ((this, version), (SOURCE, self.bucket.source)):
                await patiently(partial(self._blobs(site).set_beacon, value, beacon_of(self.kind, suffix)))

    async def _beacons(self, suffix: str) -> list[int]:
        name = beacon_of(self.kind, suffix)
        return await together(patiently(partial(self._blobs(site).beacon, name)) for site in self._job.sites)

    def may_have_been_finished(self, file: File) -> bool:
        """Both sites' databases have gone backwards since it was copied, so every record of that may be lost."""
        return file.head.version <= min(site.rolled_back for site in self._job.site.journal.state.sites.values())

    async def _of(self, heads: Collection[Head]) -> list[File]:
        """Either site's record counts, and is copied to a site that has lost it."""
        sites, keys = list(self._job.sites), [head.key for head in heads]
        records = await together(self._read(site, keys) for site in sites)
        by_key: dict[Key, list[Entry]] = {}
        for entry in (entry for record in records for entry in record if entry[2].source == self.bucket.source):
            by_key.setdefault(entry[0], []).append(entry)
        files, newest = [], []
        requests = await self.originals.given_up(heads)
        lines = await self._job.site.stores.findings_of(keys, "given_up")
        for head in heads:
            told = [entry[2] for entry in by_key.get(head.key, ()) if entry[1] == _TOLD]
            entries = [entry for entry in by_key.get(head.key, ()) if _TOLD < entry[1] <= head.version]
            version = max((entry[1] for entry in entries), default=0)
            entries = [entry for entry in entries if entry[1] == version]
            listed = any(_parts(line, head, version) for line in lines if line.key == head.key)
            if version < head.version and (head.key in requests or listed):
                files.append(File(head, [], changed=requests.get(head.key) != giving_up(version), given_up=True))
            else:
                agreed = [entry[2] for entry in entries]
                was_named = any(original in told for original in agreed)
                files.append(File(head, agreed, version != head.version, given_up=False, was_named=was_named))
            newest += entries[-1:]
        for site, record in zip(sites, records, strict=True):
            held = {entry[:2] for entry in record}
            await self._record(site, [entry for entry in newest if entry[:2] not in held])
        return files

    async def _read(self, site: str, keys: Sequence[Key]) -> list[Entry]:
        parts = await self._job.site.stores_of(site).by_shard(
            keys, lambda key: key, lambda _, part: originals_of(self._job.at(site, part[0]).database, part)
        )
        return [entry for part in parts for entry in part]

    async def _record(self, site: str, entries: Sequence[Entry]) -> None:
        await self._job.site.stores_of(site).by_shard(
            entries,
            lambda entry: entry[0],
            lambda _, part: record_originals(self._job.at(site, part[0][0]).database, part),
        )

    def _blobs(self, site: str) -> Bodies:
        return self._job.site.stores_of(site).cells[0].bodies["blobs"]


def _parts(given_up: Finding, head: Head, agreed_at: Version) -> bool:
    """Whether the give-up may be all that parts a file from its object: it took the object's copy, or removed the key.

    The tombstone's request is not enough, since a full copy and a failover make tombstones with none.
    """
    return given_up.version == agreed_at or (
        head.deleted and given_up.note == KEY_REMOVED.note and given_up.version > agreed_at
    )


class Troubles:
    """The files that were left as they are, by the sentence that says why. Each has `{kind}` and `{names}` in it."""

    def __init__(self, kind: str) -> None:
        self._kind = kind
        self.counts: dict[str, int] = {}
        self._names: dict[str, list[str]] = {}

    def note(self, why: str, name: str, most: int = _NAMED) -> bool:
        """Whether its sentence has room for the name."""
        self.counts[why] = self.counts.get(why, 0) + 1
        if has_room := len(names := self._names.setdefault(why, [])) < most:
            names.append(name)
        return has_room

    def sentences(self) -> list[str]:
        return [
            f"{count:,} {why.format(kind=self._kind, names=', '.join(map(repr, sorted(self._names[why]))))}"
            for why, count in self.counts.items()
        ]
