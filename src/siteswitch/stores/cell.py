"""A cell is one shard with the stores that serve its keys. One cell's trouble must not reach another."""

from collections.abc import Mapping
from dataclasses import dataclass, replace
from typing import cast

from siteswitch.config import BodyStore
from siteswitch.runtime.limiter import Limiter, Priority
from siteswitch.stores.base import Bodies, Casebook, Rows
from siteswitch.stores.limited import Limited


@dataclass(frozen=True)
class Cell:
    index: int
    rows: Rows
    bodies: Mapping[BodyStore, Bodies]
    """Several cells may share one store, so a listing can name other cells' keys."""
    findings: Casebook
    limiters: Mapping[str, Limiter]
    """By store. Cells that share a store share its limiter."""
    unlimited: "Cell | None" = None
    """In a cell that `at` has made, the one that it was made from."""

    def at(self, priority: Priority) -> "Cell":
        """The cell for work of this priority. Its rows need no window, since a process has only a few connections."""
        cell = self.unlimited or self
        if priority <= Priority.LIVE:
            return replace(cell, unlimited=cell)
        limited = {name: Limited(name, store, self.limiters[name], priority) for name, store in cell.bodies.items()}
        return replace(cell, bodies=cast(Mapping[BodyStore, Bodies], limited), unlimited=cell)
