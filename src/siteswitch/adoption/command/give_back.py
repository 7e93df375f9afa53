"""Carries what was changed through the guard back to an adopted bucket, and leaves what was changed there."""

from collections.abc import Sequence
from functools import partial

from siteswitch.adoption.command.files import File, Files, Troubles
from siteswitch.adoption.command.first_copy import ARCHIVED, CLASH, GIVEN_UP
from siteswitch.adoption.command.job import Job, patiently
from siteswitch.adoption.connections.file_changes import FileChanges
from siteswitch.adoption.tables.file_notes import keys_with_work
from siteswitch.protocol.keys import Head
from siteswitch.protocol.originals import Original
from siteswitch.runtime.tasks import each
from siteswitch.site.wholeness import load_body
from siteswitch.stores.adopted_bucket import Archived, are_same

_MISSING = "files of {kind} are missing, such as {names}. Run `audit`."
_MISNAMED = (
    "files of {kind} have names that cannot be written to a bucket, such as {names}. Save them under other names, and "
    "delete them."
)
_ALTERED = (
    "files of {kind} are in the bucket with headers that are not exactly their own, such as {names}. A store may "
    "change a header's spaces or encoding. This does not hold up the removal. Replace any header that matters."
)


class GiveBack:
    def __init__(self, job: Job, files: Files, *, finished: bool) -> None:
        self._job, self._files, self._bucket, self._finished = job, files, files.bucket, finished
        self._tally = job.buckets[files.kind] = {"objects": 0}

    async def run(self) -> bool:
        """False if it has left out a file."""
        self._troubles, self._tally["objects"] = Troubles(self._files.kind), 0
        await patiently(self._finish_changes)
        async for page in self._files.pages():
            await each(page, lambda file: patiently(partial(self._give_back, file)), at_once=32)
            self._tally["objects"] += sum(bool(file.head.body) for file in page)
            self._job.progress(f"{self._files.kind}: {self._tally['objects']:,} files compared with the bucket")
        self._job.problems += self._troubles.sentences()
        return self._troubles.counts.keys() <= {_ALTERED}

    async def _finish_changes(self) -> None:
        """Only Django's storage follows the note of a file that a transaction has deleted or replaced."""
        job, changes = self._job, FileChanges(self._job.site, self._job.writer)
        for key in await keys_with_work(job.here.database) if await job.here.is_upgraded() else ():
            if key[0] == self._files.kind and await changes.finish(key, head_start_s=0):
                self._troubles.note(_MISSING, key[1])

    async def _give_back(self, file: File) -> None:
        name = file.head.key[1]
        listed = await self._bucket.find(name)
        if listed and await self._files.is_in_doubt(file, finished=self._finished):
            self._troubles.note(GIVEN_UP, name)
        elif not file.changed:
            # Old code may have replaced or deleted the object, but a bucket is emptied only after its first copy.
            if not listed and file.head.body and (self._finished or self._files.may_have_been_finished(file)):
                await self._write(file, is_listed=False)
            elif listed and file.agreed_on(listed.etag):
                await self._name_if_altered(file.head, file.agreed)
        elif listed and await self._files.has_others_headers(listed, file):
            self._troubles.note(CLASH, name)
        elif not listed or file.agreed_on(listed.etag):
            await self._write(file, is_listed=bool(listed))
        else:
            try:
                await self._compare(file)
            except Archived:
                self._troubles.note(ARCHIVED, name)

    async def _compare(self, file: File) -> None:
        """With an object that is not the one on record. Its bytes may still show that it is one of the file's own."""
        head = file.head
        found = await self._bucket.read(head.key[1])
        if found and head.body and found[1].matches(head.body) and not await self._files.contradicts(found[0], head):
            await self._files.agree(head.key, head.version, found[0])  # An upload would drop its access rights.
            await self._name_if_altered(head, [found[0]])
        elif not found or found[1].digest in await self._files.lost_digests(file):
            await self._write(file, is_listed=bool(found))
        else:
            self._troubles.note(CLASH, head.key[1])

    async def _write(self, file: File, *, is_listed: bool) -> None:
        head, name, source = file.head, file.head.key[1], self._bucket.source
        if not head.body:
            if is_listed:
                await self._bucket.delete(name)
            await self._files.agree(head.key, head.version, Original.absent(source))
        elif not (is_listed or await self._bucket.can_create(name, head.body.size)):
            self._troubles.note(_MISNAMED, name)
        elif payload := await load_body(self._job.site.stores, (head.key, head.version), head.body):
            headers = await self._files.headers_to_write(head)
            etag = await self._bucket.write(name, payload, headers, public=await self._files.is_public(head))
            stored = await self._bucket.describe(name)
            agreed = stored if stored and stored.etag == etag else Original(source, etag, headers)
            await self._files.agree(head.key, head.version, agreed)
            await self._name_if_altered(head, [agreed])
        elif (newer := (await self._files.named([name])).get(name)) and newer.head.version > head.version:
            await self._give_back(newer)
        else:
            self._troubles.note(_MISSING, name)

    async def _name_if_altered(self, head: Head, agreed: Sequence[Original]) -> None:
        """Every run names it while the bucket has those headers, since the run that wrote it may have broken off."""
        own = await self._files.own_headers(head)
        altered = [one.headers for one in agreed if own is not None and not are_same(own, one.headers)]
        if altered and (found := await self._bucket.describe(head.key[1])) and found.headers in altered:
            self._troubles.note(_ALTERED, head.key[1])
