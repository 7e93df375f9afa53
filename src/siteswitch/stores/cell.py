"""A cell is one shard with the stores that serve its keys. One cell's trouble must not reach another."""

from collections.abc import Mapping
from dataclasses import dataclass

from siteswitch.config import BodyStore
from siteswitch.stores.base import Bodies, Rows


@dataclass(frozen=True)
class Cell:
    index: int
    rows: Rows
    bodies: Mapping[BodyStore, Bodies]
    """Several cells may share one store, so a listing can name other cells' keys."""
