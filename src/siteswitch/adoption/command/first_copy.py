"""Copies a bucket until a whole listing agrees with the harness.

Code that has no guard yet may go on changing the bucket, and a file may have been copied long ago, by a read.
"""

from collections import Counter
from collections.abc import AsyncIterator
from contextlib import suppress
from functools import partial
from itertools import compress

from siteswitch.adoption.buckets.originals import predates_records
from siteswitch.adoption.command.files import File, Files, Troubles
from siteswitch.adoption.command.job import Job, patiently
from siteswitch.guard.errors import ConditionFailed, NotFound, Overtaken
from siteswitch.payload import Payload
from siteswitch.protocol.keys import MAX_NAME_BYTES, Condition, Revision, Write
from siteswitch.protocol.originals import Original
from siteswitch.runtime.tasks import each
from siteswitch.runtime.window import each_by_size
from siteswitch.stores.adopted_bucket import Archived, Listed

_PASSES = 4
_GROUPS = 1 << 16
_MISNAMED = f"names in {{kind}}'s bucket are empty or over {MAX_NAME_BYTES} bytes, such as {{names}}. Rename them."
_EMPTIED = (
    "files of {kind} were copied from a bucket that is now empty, such as {names}. Put its objects back. Only if they "
    "were meant to go, delete those files through the guard."
)
_CHANGING = "files of {kind} changed in the bucket during the last listing, such as {names}. Make the bucket read-only."
_UNEXPLAINED = (
    "files of {kind} are from before an upgrade and are not in the bucket, such as {names}. They may have been deleted "
    "there after an `adopt --remove`, so they are not served. Delete those that you do not want through the guard. "
    "Then `adopt --remove {kind}` writes any others to the bucket, and `adopt` copies them."
)
_DELETED_TOO = (
    "files of {kind} were written through the guard and deleted in the bucket, such as {names}. The guard still serves "
    "them. Delete those that you do not want through the guard, and run it again, which names none of these twice."
)
_NAMED_ONCE = 1_000
ARCHIVED = (
    "objects in {kind}'s bucket are archived, such as {names}. All the others are copied. Restore them, or move them "
    "out of the bucket, and run it again."
)
CLASH = (
    "files of {kind} were written both through the guard and in the bucket, as far as the records show, such as "
    "{names}. Both are left as they are, and the guard serves its own change, which may be a delete. Save the bucket's "
    "object through the guard if you want it, and remove it from the bucket either way."
)
GIVEN_UP = (
    "files of {kind} were given up, and the bucket has objects of their names, such as {names}. Both are left as they "
    "are. Save the object through the guard if you want it, and remove it from the bucket either way."
)


class FirstCopy:
    def __init__(self, job: Job, files: Files, *, finished: bool) -> None:
        """Once it has been `finished`, what the bucket lacks means nothing."""
        self._job, self._files, self._finished = job, files, finished
        self._kind, self._bucket = files.kind, files.bucket
        self._tally = job.buckets[self._kind] = {"objects": 0, "copied": 0}

    async def run(self) -> bool:
        """False if it has added to the job's problems."""
        for _ in range(_PASSES):
            self._troubles, self._named = Troubles(self._kind), list[File]()
            listed = await self._follow_listing()
            if not self._finished:
                await self._follow_deletes(listed)
            if _CHANGING not in self._troubles.counts:
                break
        if not self._finished and await self._files.has_no_past():
            await self._name_unexplained()
        await each(self._named, self._files.note_named, at_once=32)
        self._job.problems += self._troubles.sentences()
        return not self._troubles.counts

    async def _follow_listing(self) -> Counter[int]:
        """Copies what is new or replaced. Returns the sums of the listed names whose removal would matter."""
        job, sums, sent = self._job, Counter[int](), 0
        self._tally["objects"] = 0
        async for page in self._bucket.pages():
            files = await self._files.named([item.name for item in page])
            due, alike = list[tuple[Listed, File | None]](), list[tuple[Listed, File]]()
            for item in page:
                file = files.get(item.name)
                if not 1 <= len(item.name.encode()) <= MAX_NAME_BYTES:
                    self._troubles.note(_MISNAMED, item.name)
                    continue
                if not (file and file.changed) or file.awaits_its_object:
                    _add(sums, item.name)
                if not (file and file.agreed_on(item.etag)):
                    due.append((item, file))
                else:
                    alike.append((item, file))
            due += compress(alike, await each(alike, lambda one: patiently(partial(self._needs_headers, *one)), 32))
            if due:
                await each_by_size(due, lambda d: d[0].size, lambda d: patiently(partial(self._follow, *d)), 128)
                await job.pace("blobs", sent)
                sent = job.site.journal.tip.last
            self._tally["objects"] += len(page)
            job.progress(f"{self._kind}: {self._tally['objects']:,} objects listed, {self._tally['copied']:,} copied")
        return sums

    async def _needs_headers(self, item: Listed, file: File) -> bool:
        """Notes any clash. A date shows no change that came within its second."""
        if self._finished and any(agreed.modified == int(item.modified) for agreed in file.agreed):
            return False
        if file.changed and await self._files.has_others_headers(item, file):
            self._note_clash(file)
        return not file.changed and await self._bucket.has_new_headers(item, file.agreed)

    def _note_clash(self, file: File) -> None:
        """The operator is told to remove its object, so that will be no news."""
        self._troubles.note(CLASH, file.head.key[1])
        self._named.append(file)

    async def _follow(self, item: Listed, file: File | None) -> None:
        """For an object that is not the one on record."""
        if file and await self._files.is_in_doubt(file, finished=self._finished):
            self._troubles.note(GIVEN_UP, item.name)
            return
        try:
            found = await self._bucket.read(item.name)
        except Archived:
            self._troubles.note(ARCHIVED, item.name)
            return
        if found and file and file.changed and not await self._is_unrecorded_copy(file, *found):
            return
        if found:
            await self._files.originals.put((self._kind, item.name), *found, over=file.head.version if file else 0)
            self._tally["copied"] += 1
        self._troubles.note(_CHANGING, item.name)

    async def _is_unrecorded_copy(self, file: File, original: Original, payload: Payload) -> bool:
        """Release 0.3.0 copied objects with no ETag and no headers, so each is copied once more. Notes any clash.

        That waits until the first copy is finished, since the guard may have saved the same bytes, and a delete in the
        bucket must not take those.
        """
        head = file.head
        lost, same = await self._files.lost_digests(file), bool(head.body and payload.matches(head.body))
        if (not same or await self._files.contradicts(original, head)) and payload.digest not in lost:
            self._note_clash(file)
        if not self._finished or file.agreed or lost or head.links or not same:
            return False
        return [revision.data for revision in await self._job.site.stores.revisions([(head.key, head.version)])] == [
            b""
        ]

    async def _follow_deletes(self, listed: Counter[int]) -> None:
        """Sums stand for the names, so that a bucket of any size fits in memory. A read confirms each absence."""
        held = Counter[int]()
        async for page in self._held():
            for file in page:
                _add(held, file.head.key[1])
        if not (differing := {group for group in held if held[group] != listed[group]}):
            return
        async for page in self._held():
            if await self._files.was_finished():  # By another run, meanwhile.
                return
            doubtful = [file for file in page if hash(file.head.key[1]) % _GROUPS in differing]
            await each(doubtful, lambda file: patiently(partial(self._follow_delete, file)), at_once=32)

    async def _follow_delete(self, file: File) -> None:
        head = file.head
        if file.changed:  # Nothing says which came later.
            if not await self._bucket.find(head.key[1]) and self._troubles.note(_DELETED_TOO, head.key[1], _NAMED_ONCE):
                self._named.append(file)
            return
        if not self._tally["objects"]:
            self._troubles.note(_EMPTIED, head.key[1])
            return
        # An archived object is still there, and a key that has changed is the guard's.
        with suppress(Archived, ConditionFailed, NotFound, Overtaken):
            if not await self._bucket.read(head.key[1]):
                delete = Write(Revision(head.key, 0, deleted=True), Condition(one_of=(head.version,)))
                receipt = await self._job.writer.write(delete)
                await self._files.agree(head.key, receipt.version, Original.absent(self._bucket.source))
                self._troubles.note(_CHANGING, head.key[1])

    async def _name_unexplained(self) -> None:
        """Nothing tells an upload that is awaiting its first copy from one that was given back and then deleted."""

        async def look(name: str) -> None:
            if not await patiently(partial(self._bucket.find, name)):
                self._troubles.note(_UNEXPLAINED, name)

        state = self._job.site.journal.state
        async for page in self._files.pages():
            await each([f.head.key[1] for f in page if f.changed and predates_records(f.head, state)], look, at_once=32)

    async def _held(self) -> AsyncIterator[list[File]]:
        async for page in self._files.pages():
            held = (file for file in page if file.awaits_its_object or not (file.changed or file.head.deleted))
            yield [file for file in held if not self._files.may_have_been_finished(file)]


def _add(sums: Counter[int], name: str) -> None:
    sums[hash(name) % _GROUPS] += hash(name)
