"""Copies a bucket until a whole listing agrees with the harness.

Code that has no guard yet may go on changing the bucket, and a file may have been copied long ago, by a read.
"""

from collections import Counter
from collections.abc import AsyncIterator, Awaitable, Callable, Collection
from contextlib import suppress
from functools import partial
from operator import itemgetter
from typing import Any

from siteswitch.adoption.job import Job, patiently
from siteswitch.guard.originals import Archived, Originals
from siteswitch.protocol.keys import MAX_NAME_BYTES, Head
from siteswitch.protocol.originals import Original, original_of
from siteswitch.runtime.tasks import each
from siteswitch.runtime.window import each_by_size

_PAGE = 1000
_PASSES = 4
_GROUPS = 1 << 16
_PROBLEMS = {
    "long": f"names in {{kind}}'s bucket are over {MAX_NAME_BYTES} bytes, such as {{name!r}}. Rename them.",
    "unread": "objects in {kind}'s bucket cannot be read under the names that are listed, such as {name!r}. "
    "Rename any whose name begins or ends with a slash.",
    "archived": "objects in {kind}'s bucket are archived, such as {name!r}. All the others are copied. Restore them, "
    "or move them out of the bucket, and run `adopt` again.",
    "clash": "files of {kind} were written both through the guard and in the bucket, such as {name!r}. The guard's "
    "copy is served. Save the bucket's through the guard if you want it, and remove it from the bucket.",
    "emptied": "files of {kind} were copied from a bucket that is now empty, such as {name!r}. Put its objects back, "
    "or delete those files through the guard.",
    "changing": "files of {kind} changed in the bucket during the last listing, such as {name!r}. Make the bucket "
    "read-only.",
}

File = tuple[Head, Original | None]


async def _with_originals(job: Job, heads: Collection[Head]) -> list[File]:
    wanted = [(head.key, head.version) for head in heads if not head.deleted]
    data = {found.version: found.data for found in await patiently(partial(job.site.stores.revisions, wanted))}
    return [(head, original_of(data.get(head.version, b""))) for head in heads]


async def files_of(job: Job, kind: str) -> AsyncIterator[list[File]]:
    for rows in job.site.stores.rows:
        after = kind, ""
        while heads := [head for head in await patiently(partial(rows.scan, after, _PAGE)) if head.key[0] == kind]:
            yield await _with_originals(job, heads)
            after = heads[-1].key


def _beacon_name(kind: str) -> str:
    return f"-adopted-{kind.encode().hex()}"


async def record_finished(job: Job, kind: str, *, finished: bool) -> None:
    """In each site's blob store too, since a database that is lost or restored forgets it."""
    for site in job.sites:
        blobs = job.site.stores_of(site).cells[0].bodies["blobs"]
        await patiently(partial(blobs.set_beacon, job.site.journal.tip.last if finished else 0, _beacon_name(kind)))


async def _was_finished(job: Job, kind: str) -> bool:
    """Any one record of it is enough."""
    for site, tables in job.sites.items():
        adopted, blobs = (await tables.adopted()).get(kind), job.site.stores_of(site).cells[0].bodies["blobs"]
        if (adopted and adopted.whole) or await blobs.beacon(_beacon_name(kind)):
            return True
    return False


class FirstCopy:
    def __init__(self, job: Job, originals: Originals, kind: str) -> None:
        self._job, self._originals, self._kind, self._bucket = job, originals, kind, originals.buckets[kind]
        self._tally = job.buckets[kind] = {"objects": 0, "copied": 0}
        self._trouble = Counter[str]()
        self._examples: dict[str, str] = {}
        self._finished = False

    async def run(self) -> bool:
        """False if it has added to the job's problems."""
        # From then on the operator may empty the bucket, so what it lacks means nothing.
        self._finished = await patiently(partial(_was_finished, self._job, self._kind))
        for _ in range(_PASSES):
            self._trouble.clear()
            listed = await self._follow_listing()
            if not self._finished:
                await self._follow_deletes(listed)
            if not self._trouble["changing"]:
                break
        self._job.problems += [
            f"{count:,} {_PROBLEMS[what].format(kind=self._kind, name=self._examples[what])}"
            for what, count in self._trouble.items()
        ]
        return not self._trouble

    def _note(self, what: str, name: str) -> None:
        self._trouble[what] += 1
        self._examples[what] = name

    def _is_ours(self, original: Original | None) -> bool:
        return original is not None and original.source == self._bucket.source

    async def _follow_listing(self) -> Counter[int]:
        """Copies what is new or replaced. Returns the sums of the listed originals' names."""
        job, kind, sums, sent = self._job, self._kind, Counter[int](), 0
        self._tally["objects"] = 0
        async for page in self._bucket.pages():
            heads = await patiently(partial(job.site.stores.heads, [(kind, item["path"]) for item in page]))
            files = {head.key[1]: (head, original) for head, original in await _with_originals(job, heads.values())}
            due, written = list[Any](), list[Any]()
            for item in page:
                head, original = files.get(item["path"], (None, None))
                if len(item["path"].encode()) > MAX_NAME_BYTES:
                    self._note("long", item["path"])
                elif not head or (original and self._is_ours(original)):
                    _add(sums, item["path"])
                    if not original or original.etag != item["e_tag"]:
                        due.append({**item, "over": head.version if head else 0})
                elif not original and not head.last_delete and not self._finished:
                    written.append(item)
            await each(written, partial(self._patiently, self._check_clash), at_once=8)
            if due:
                await each_by_size(due, itemgetter("size"), partial(self._patiently, self._copy), 128)
                await job.pace("blobs", sent)
                sent = job.site.journal.tip.last
            self._tally["objects"] += len(page)
            job.progress(f"{kind}: {self._tally['objects']:,} objects listed, {self._tally['copied']:,} copied")
        return sums

    async def _patiently(self, work: Callable[[Any], Awaitable[None]], item: Any) -> None:
        async def attempt() -> None:
            try:
                await work(item)
            except Archived:
                self._note("archived", item["path"])

        await patiently(attempt)

    async def _copy(self, item: Any) -> None:
        key = self._kind, item["path"]
        if await self._originals.copy(key, item["over"]):
            self._tally["copied"] += 1
            self._note("changing", key[1])
        elif item["size"] and not await self._job.site.stores.heads([key]):
            self._note("unread", key[1])  # An empty one is a folder's marker.

    async def _check_clash(self, item: Any) -> None:
        """The guard copies a file before it replaces it. So an object that no revision matches came later."""
        site, key = self._job.site, (self._kind, item["path"])
        history = await site.stores.shard(key).history(key)
        etags = [original.etag for revision in history if (original := original_of(revision.data))]
        if item["e_tag"] in etags or (not etags and len(history) >= site.config.retention.revisions):
            return
        # A failover may have lost that copy, and only its replacement is replayed.
        digests = await tables.lost_digests(key) if (tables := site.stores.tables(key)) else []
        digests += [revision.body.digest for revision in history if revision.body]
        if (found := await self._bucket.read(key[1])) and found[1].digest not in digests:
            self._note("clash", key[1])

    async def _follow_deletes(self, listed: Counter[int]) -> None:
        """Sums stand for the names, so that a bucket of any size fits in memory. A read confirms each absence."""
        held = Counter[int]()
        async for page in self._held():
            for head in page:
                _add(held, head.key[1])
        if not (differing := {group for group in held if held[group] != listed[group]}):
            return

        async def follow(head: Head) -> None:
            if not self._tally["objects"]:
                self._note("emptied", head.key[1])
                return
            with suppress(Archived):  # So it is still there.
                if not await self._bucket.read(head.key[1]) and await self._originals.copy(head.key, head.version):
                    self._note("changing", head.key[1])

        async for page in self._held():
            doubtful = [head for head in page if hash(head.key[1]) % _GROUPS in differing]
            await each(doubtful, lambda head: patiently(partial(follow, head)), at_once=32)

    async def _held(self) -> AsyncIterator[list[Head]]:
        """Less those from before both sites' databases last went backwards, when every record that the copy had been
        finished may have been lost."""
        forgotten = min(site.rolled_back for site in self._job.site.journal.state.sites.values())
        async for page in files_of(self._job, self._kind):
            yield [head for head, original in page if self._is_ours(original) and head.version > forgotten]


def _add(sums: Counter[int], name: str) -> None:
    sums[hash(name) % _GROUPS] += hash(name)
