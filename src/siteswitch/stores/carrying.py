"""What carried puts and the transactions of adopted tables ask of a site's database, besides `Rows`."""

from collections.abc import Sequence
from typing import Protocol, cast

from siteswitch.protocol.keys import Revision
from siteswitch.protocol.transactions import Carried, Census, rows_of
from siteswitch.protocol.versions import Version
from siteswitch.runtime import sealing
from siteswitch.stores.sharded import Stores


class Carrying(Protocol):
    async def apply_whole(self, revisions: Sequence[Revision], life: str) -> bool:
        """In one transaction, add those that are neither here nor lost. They do not replicate.

        False if it has refused them all, because the database is no longer in that life.
        """

    async def copy_in_life(self, revisions: Sequence[Revision], life: str) -> bool:
        """`copy_in`, but only in that life. False if it has refused some or all."""

    async def sealing_keys(self, more: Sequence[bytes] = ()) -> list[bytes]:
        """All of them, once these have been added."""

    async def census(self, backends: Sequence[str], versions: Sequence[Version]) -> Census:
        """A backend that it does not find running has ended, and all that it committed is found."""

    async def outdate_snapshots(self) -> None:
        """No REPEATABLE READ transaction that is open now may seal any more. It would not see a later refusal."""


def can_carry(stores: Stores) -> bool:
    """Another package's adapter need not."""
    return hasattr(stores.rows[0], "apply_whole")


def carrying(stores: Stores, shard: int = 0) -> Carrying:
    return cast(Carrying, stores.rows[shard])


def unsealed(transaction: Carried, keys: Sequence[bytes]) -> list[Revision]:
    """Empty if its values have left the journal, or if no key opens them."""
    values = sealing.unseal(keys, transaction.intent.names, transaction.sealed)
    rows = rows_of(transaction.intent) if values else []
    return [Revision(row.key, row.version, row.deleted, value) for row, value in zip(rows, values or (), strict=True)]
