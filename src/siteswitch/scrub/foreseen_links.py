"""Notes which keys a cell's rows list, while the stores are still being compared.

The walk through the links needs every cell's findings, so it comes last. With these notes it reads only the rows that
may be at fault. They report nothing by themselves, and a walk that has none reads every row.
"""

from array import array
from collections.abc import AsyncGenerator
from dataclasses import dataclass

from msgspec import msgpack

from siteswitch.protocol.cases import DAMAGE
from siteswitch.protocol.keys import Key, key_hash
from siteswitch.runtime.retry import Headway
from siteswitch.scrub.pace import sharing_the_loop
from siteswitch.scrub.walk import Job, linking

_MOST_LINKS, _MOST_LINES, _LINES_PAGE = 5_000_000, 200_000, 10_000
_decode_keys = msgpack.Decoder(list[Key]).decode


@dataclass
class _Page:
    rows: int
    owners: bytes
    """For each link, the key of its row, packed."""
    listed: "array[int]"
    """For each link, the hash of the key that it lists."""
    early: list[Key]
    """The rows that list a version which had not arrived."""


class ForeseenLinks:
    def __init__(self, job: Job, basis: object) -> None:
        self.basis = basis
        """As in `Running`. The notes hold only while no database goes backwards."""
        self._job, self._pages = job, list[_Page]()
        self._reached: Key | None = None
        self.task = job.site.tasks.spawn(self._read())

    async def _read(self) -> None:
        job, headway, count = self._job, Headway(), 0
        async for last, heads in linking(job, None):
            links = [(head.key, link) for head in heads for link in head.links]
            there = await headway.step(job.site.stores.heads, [link.key for _, link in links if link.version])
            async with sharing_the_loop():
                if links:
                    early = [own for own, k in links if (there[k.key].version if k.key in there else 0) < k.version]
                    listed = array("I", [key_hash(link.key) for _, link in links])
                    self._pages.append(_Page(len(heads), msgpack.encode([own for own, _ in links]), listed, early))
                self._reached = last
            if (count := count + len(links)) > _MOST_LINKS:
                return

    async def suspects(self) -> tuple[Key | None, int, set[Key]]:
        """How far the notes go, how many rows they have, and those of them that a full walk might find at fault.

        Since a row was noted, it or a key that it lists can have been lost, restored or taken back only with a line in
        a report. So every key with a line is suspect, whatever its state, and so is every row that lists one.
        """
        self.task.cancel()
        job, reached, pages = self._job, self._reached, list(self._pages)
        reported = set[Key]()
        async for keys in _reported(job):
            reported.update(keys)
            if len(reported) > _MOST_LINES:
                return None, 0, set()
        hashes = set(map(key_hash, reported))
        suspects = {key for key in reported if job.site.stores.shard_index(key) == job.cell.index}
        for page in pages:
            async with sharing_the_loop():
                suspects.update(page.early)
                if not hashes.isdisjoint(page.listed):
                    owners = zip(_decode_keys(page.owners), page.listed, strict=True)
                    suspects.update(own for own, hashed in owners if hashed in hashes)
        return reached, sum(page.rows for page in pages), suspects


async def _reported(job: Job) -> AsyncGenerator[list[Key]]:
    for operation in dict.fromkeys([job.operation, DAMAGE]):
        after = None
        while lines := await job.site.stores.casebook.findings(operation, after=after, limit=_LINES_PAGE, each=True):
            yield [line.key for line in lines]
            after = lines[-1].key, lines[-1].operation
