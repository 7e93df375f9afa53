"""The range of versions in which a backup may lack writes, when a journal has begun afresh from it."""

from collections.abc import Container, Mapping

from siteswitch.protocol.journal import Lane
from siteswitch.protocol.versions import Version
from siteswitch.stores.base import Rows

_GAP = "gap in the backup"
ROW_LANES: tuple[Lane, ...] = ("tombstones", "rows")


async def note_gap(rows: Rows, marks: Mapping[Lane, list[Version]], base: Version) -> None:
    """Backups are taken at different moments, and while writes are in flight. An earlier try has moved the marks."""
    if not await gap_below(rows, [base]):
        await rows.set_bookmark(_GAP, f"{min(min(marks[lane]) for lane in ROW_LANES)} {base}")


async def gap_below(rows: Rows, bases: Container[Version]) -> list[tuple[Version, Version]]:
    """The open range in which the shard's backup may lack writes, if a journal began afresh from one of these bases."""
    mark, base = map(int, (await rows.bookmarks()).get(_GAP, "0 0").split())
    return [(mark, base + 1)] if base and base in bases else []
