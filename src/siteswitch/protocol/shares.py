"""Which web processes a load balancer sends a key to. It affects only speed: any process answers any key rightly."""

from dataclasses import dataclass

from siteswitch.protocol.keys import Key, key_hash


def homes(key: Key, cells: int, members: int) -> tuple[int, int, int]:
    """The key's cell, the member of that cell that gets its reads, and the one that stands in for that.

    deploy/haproxy-cells.cfg works out the same.
    """
    quotient, cell = divmod(key_hash(key), cells)
    return cell, quotient % members, (quotient + 1) % members


@dataclass(frozen=True)
class Share:
    """The keys of one of a cell's web processes, with those for which it stands in. Cells and members count from 0."""

    cell: int
    member: int = 0
    members: int = 1

    def has(self, key: Key, cells: int) -> bool:
        cell, *members = homes(key, cells, self.members)
        return cell == self.cell and self.member in members
