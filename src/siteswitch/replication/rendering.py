"""Makes a body again from its row, which spares the link. The row's digest says whether that gave the same bytes."""

import asyncio
import logging
import pkgutil
from collections.abc import Sequence
from functools import cache

from siteswitch.config import Config
from siteswitch.payload import Payload
from siteswitch.protocol.keys import Revision
from siteswitch.protocol.messages.transfers import Absent, Part, Wanted
from siteswitch.replication.source import Source
from siteswitch.stores.cell import Cell

log = logging.getLogger(__name__)
_POLL_S, _MOST_POLL_S = 0.004, 0.1
_renderer = cache(pkgutil.resolve_name)


def render(config: Config, revision: Revision) -> Payload | None:
    function = config.kinds[revision.key[0]].render
    return Payload(_renderer(function)(revision.data)) if function else None


def is_rendered_here(config: Config, kind: str) -> bool:
    return kind in config.kinds and config.kinds[kind].render_at_standby


class Rendering:
    """A source that waits for the cell's own rows and renders them. The other site sends what comes out differently,
    and bodies so large that they go in pieces. A repair has its rows already, and renders every kind that it can."""

    def __init__(self, config: Config, cell: Cell, other: Source, *, at_standby: bool = True) -> None:
        self._config, self._cell, self._other, self._at_standby = config, cell, other, at_standby
        self._kinds = {name for name, k in config.kinds.items() if (k.render_at_standby if at_standby else k.render)}

    async def read(self, wanted: Sequence[Wanted], max_bytes: int) -> list[Part | Absent]:
        ours = {item.version: item for item in wanted if item.key[0] in self._kinds and not item.span}
        parts: dict[int, Part | Absent] = {}
        for revision in await self._rows(list(ours.values())) if ours else ():
            if (body := self._render(revision)) and body.digest == ours[revision.version].digest:
                parts[revision.version] = body.read()
        while rest := [item for item in wanted if item.version not in parts]:
            parts.update(zip((item.version for item in rest), await self._other.read(rest, max_bytes), strict=False))
        return [parts[item.version] for item in wanted]

    async def _rows(self, wanted: list[Wanted]) -> list[Revision]:
        waiting, poll_s = [(item.key, item.version) for item in wanted], _POLL_S
        while self._at_standby:
            held = await self._cell.rows.holds(waiting)
            if waiting := [object_ for object_ in waiting if object_[1] not in held]:
                # The watermark passes a row that the other site has collected, and that one will never come.
                passed = min((await self._cell.rows.marks())["rows"])
                waiting = [object_ for object_ in waiting if object_[1] > passed]
            if not waiting:
                break
            await asyncio.sleep(poll_s)
            poll_s = min(1.5 * poll_s, _MOST_POLL_S)
        return await self._cell.rows.revisions([item.version for item in wanted])

    def _render(self, revision: Revision) -> Payload | None:
        try:
            return render(self._config, revision)
        except Exception:  # The application's code must not stop the copying.
            log.exception("%s %r cannot be rendered, so it is copied", *revision.key)
            return None
