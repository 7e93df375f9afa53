"""Carries what was changed through the guard back to an adopted bucket, and leaves what was changed there."""

import mimetypes
from functools import partial

from siteswitch.adoption.files import File, Files, Troubles
from siteswitch.adoption.first_copy import ARCHIVED, CLASH, GIVEN_UP
from siteswitch.adoption.job import Job, patiently
from siteswitch.guard.file_changes import FileChanges
from siteswitch.protocol.keys import Head
from siteswitch.protocol.objects import recorded
from siteswitch.protocol.originals import Original
from siteswitch.runtime.tasks import each
from siteswitch.stores.adopted_bucket import Archived, Listed
from siteswitch.stores.postgres.file_notes import keys_with_work
from siteswitch.stores.wholeness import load_body

_MISSING = "files of {kind} are missing, such as {names}. Run `audit`."
_MISNAMED = (
    "files of {kind} have names that cannot be written to a bucket, such as {names}. Save them under other names, and "
    "delete them."
)


class GiveBack:
    def __init__(self, job: Job, files: Files, *, finished: bool) -> None:
        self._job, self._files, self._bucket, self._finished = job, files, files.bucket, finished
        self._tally = job.buckets[files.kind] = {"objects": 0}

    async def run(self) -> bool:
        """False if it has added to the job's problems."""
        self._troubles, self._tally["objects"] = Troubles(self._files.kind), 0
        await patiently(self._finish_changes)
        async for page in self._files.pages():
            await each(page, lambda file: patiently(partial(self._give_back, file)), at_once=32)
            self._tally["objects"] += sum(bool(file.head.body) for file in page)
            self._job.progress(f"{self._files.kind}: {self._tally['objects']:,} files compared with the bucket")
        self._job.problems += self._troubles.sentences()
        return not self._troubles.counts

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
        elif listed and await self._has_others_headers(listed, file):
            self._troubles.note(CLASH, name)
        elif not listed or file.agreed_on(listed.etag):
            await self._write(file, is_listed=bool(listed))
        else:
            try:
                await self._compare(file)
            except Archived:
                self._troubles.note(ARCHIVED, name)

    async def _has_others_headers(self, listed: Listed, file: File) -> bool:
        """Old code has replaced the headers alone. They are the file's own if an earlier run broke off."""
        if not (file.agreed_on(listed.etag) and await self._bucket.has_new_headers(listed, file.agreed)):
            return False
        found = await self._bucket.describe(listed.name)
        return bool(found and found.headers != await self._headers(file.head))

    async def _compare(self, file: File) -> None:
        """With an object that is not the one on record. Its bytes may still show that it is one of the file's own."""
        head = file.head
        found = await self._bucket.read(head.key[1])
        if found and head.body and found[1].matches(head.body):
            await self._files.agree(head.key, head.version, found[0])  # An upload would drop its access rights.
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
            headers = await self._headers(file.head)
            etag = await self._bucket.write(name, payload, headers)
            stored = await self._bucket.describe(name)
            agreed = stored if stored and stored.etag == etag else Original(source, etag, headers)
            await self._files.agree(head.key, head.version, agreed)
        elif (newer := (await self._files.named([name])).get(name)) and newer.head.version > head.version:
            await self._give_back(newer)
        else:
            self._troubles.note(_MISSING, name)

    async def _headers(self, head: Head) -> dict[str, str]:
        """A file that is still as it was copied, or came through the gateway, keeps its own."""
        for revision in await self._job.site.stores.revisions([(head.key, head.version)]):
            if revision.body and (description := recorded(revision.data, revision.body.digest)):
                return description.headers
        return {"Content-Type": mimetypes.guess_type(head.key[1])[0] or "application/octet-stream"}
