"""A hole is a committed row of an adopted table that a restored database lacks, and whose value has left the journal.

Later transactions may have built on it, and their deletes must stand, so they are applied. If the row is then recorded
as lost, the tables are in no state that the writer ever had. They can be neither read nor changed until the row has
been put back from the other site, or an operator has given it up.
"""

from msgspec.structs import replace

from siteswitch.protocol.journal import Carriage, Intent


def as_hole(row: Intent, transaction: Intent) -> Intent:
    """No other write is its own origin, so a store keeps this mark with the loss.

    If only a recovery has decided its transaction, the row keeps the placement. See `Loss.finding`.
    """
    only_placed = transaction.carriage == Carriage.APPLIED
    return replace(row, origin=row.version, placement=transaction.placement if only_placed else None)


def is_hole(intent: Intent) -> bool:
    return intent.origin == intent.version
