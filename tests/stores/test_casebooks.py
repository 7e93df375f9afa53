"""The casebooks of several shards as one."""

import pytest
from msgspec.structs import replace

from siteswitch.protocol.cases import Finding
from siteswitch.protocol.keys import key_hash
from siteswitch.protocol.operations import Audit, Operation
from siteswitch.stores.base import StoreError
from siteswitch.stores.casebooks import Casebooks, only, passed_over
from siteswitch_lab.simulation.stores.casebook import MemoryCasebook

LINES = sorted((Finding("f", ("page", str(n)), 5, "lost", ("rows",)) for n in range(30)), key=lambda line: line.key)
RUNNING = Operation("one", Audit(), "", 1)


def lines_of(cell):
    return [line for line in LINES if key_hash(line.key) % 3 == cell]


class Stoppable(MemoryCasebook):
    down = False

    def __getattribute__(self, name):
        if name in ("save", "operation", "operations", "findings", "counts", "changes") and self.down:
            raise StoreError("down")
        return super().__getattribute__(name)


async def test_findings_that_were_all_in_the_first_shard_move_to_their_cells_before_any_is_read(casebook):
    await casebook.record(LINES)
    books = [casebook, MemoryCasebook(), MemoryCasebook()]
    site = Casebooks(books)
    with pytest.raises(StoreError, match="yet to be given its findings"):
        await site.findings(keys=[lines_of(1)[0].key])
    await Casebooks(books).install()
    assert [await book.findings() for book in books] == [lines_of(cell) for cell in range(3)]
    assert (await site.findings(), await site.counts("f")) == (LINES, {("lost", "open"): len(LINES)})
    assert await site.findings(after=(LINES[3].key, "f"), limit=5) == LINES[4:9]
    assert await site.operations(9) == []
    await site.record([replace(line, version=4, state="given_up") for line in LINES])
    assert await site.writes("f") == {"open": len(LINES), "given_up": len(LINES)}
    assert (await site.counts("f"), await site.writes("g")) == ({("lost", "open"): len(LINES)}, {})


async def test_a_record_that_one_copy_has_already_is_saved_and_a_rivals_is_not():
    site = Casebooks(books := [MemoryCasebook() for _ in range(3)])
    await books[2].save(RUNNING)
    assert await site.save(RUNNING)
    await books[0].save(replace(RUNNING, revision=1, controller="a rival"))
    assert not await site.save(replace(RUNNING, revision=1))


async def test_a_shard_that_is_down_hides_no_operation_and_no_other_cells_findings():
    site = Casebooks(books := [Stoppable() for _ in range(3)])
    await site.install()
    await site.record(LINES)
    assert await site.save(RUNNING)
    books[0].down = True
    assert await site.save(ended := replace(RUNNING, revision=1, outcome="done"))
    assert await only(site, [1]).findings() == lines_of(1)
    with pytest.raises(StoreError):
        await site.counts()
    cursor, operations, found = await site.changes("", 100)
    assert (passed_over(cursor), operations, len(found)) == ({0}, [ended], len(LINES) - len(lines_of(0)))

    books[0].down = False
    site = Casebooks(books)
    assert (await site.operation("one"), await site.save(RUNNING)) == (ended, False)
    assert all(operation.outcome for operation in await site.operations(9, routine=False))
    assert (await site.changes(cursor, 100))[2] == lines_of(0)


async def test_a_cell_installs_its_own_casebook_while_the_others_are_down():
    site = Casebooks(books := [Stoppable() for _ in range(3)])
    books[0].down = books[2].down = True
    await only(site, [1]).install()
    with pytest.raises(StoreError, match="down"):
        await site.install()


class Counting(MemoryCasebook):
    given = 0

    async def findings(self, *arguments, **options):
        found = await super().findings(*arguments, **options)
        self.given += len(found)
        return found


@pytest.mark.parametrize("each", [False, True])
@pytest.mark.parametrize("spread", ["evenly", "in runs", "in one cell"])
async def test_pages_of_many_cells_are_whole_and_even_ones_read_little_twice(spread, each):
    site = Casebooks(books := [Counting() for _ in range(8)])
    await site.install()
    keys = [("page", f"{number:05}") for number in range(4000 if spread == "evenly" else 16_000)]
    if spread != "evenly":
        keys = [key for n, key in enumerate(keys) if key_hash(key) % 8 == (n // 2000 if spread == "in runs" else 3)]
    lines = [Finding("f", key, version, "lost", ("rows",)) for key in keys for version in (5, 6)[not each :]]
    await site.record(lines)
    read, after = [], None
    while page := await site.findings("f", after=after, limit=800, each=each):
        assert len(page) == min(800, len(lines) - len(read))
        read, after = read + page, (page[-1].key, "f")
    assert read == lines
    assert spread != "evenly" or sum(book.given for book in books) < 2 * len(lines)
