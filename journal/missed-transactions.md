# What a rejoin does with a missed transaction

A site that goes on alone, or from a backup, can miss acknowledged transactions. Three promises then pull apart: a deleted row never returns, no part of a transaction is applied, and no later acknowledged write is lost. Independent checks on labs broke one of them with each design but the last.

| Design | Result |
| --- | --- |
| Deletes stand, and other rows become conflicts | A row that was moved between tables was in neither, and its delete had no line (K61). |
| Every row becomes a conflict | Both sites served the deleted row (K146). |
| Replay only the transactions that delete, with triggers and cascades | Four of six cases were corrupted: rows lost to a cascade, half a transfer, a refund paid twice, a later value set to null. |
| Replay all as one if triggers add nothing, or else the deletes alone | Three of the six still served the row: a later reference, a key used again, a trigger's insert. And K61 was back. |
| Replay each that fits, with no triggers. Keep the others whole, and withhold what they deleted. | Chosen |

We had assumed that nothing says which rows belong together, since that part of the journal is void. But the keepers retain the entries that they drop. A row's earlier forms may have been collected, so transactions that share a row go together. With no entries, all do.

**How to withhold.** SQL has no "unavailable" for one row. Refusing the tables would stop a site for one conflict. Hiding the row beneath a live head would need a special case in placing, audits, restores and full copies. We tried neither. A tombstone needs none, and the conflict stays open beside it. So a reader does see the delete of a transaction that no longer fits without its other rows, until an operator settles them. We found no way to show less, short of serving the row or refusing the table.

**Later rows that refer to it** are acknowledged writes, so no cascade runs unasked. Their foreign key is broken until the conflict is settled, and it cannot be settled while they remain. Our first version let that cascade delete rows whose own move to another parent was still a conflict, as an independent check showed. Such a choice is now refused.

**A `DELETE` that matched nothing** may have been meant for a missed row. It leaves a bookmark, which the replay reads once it has locked its tables, so that no such statement is still open. If a table stays locked for 10 s, nothing more is replayed, and the deleted rows are withheld.

**A key that is deleted and inserted again** in one transaction has a single revision. A second one, for a tombstone, would change how every transaction is counted, placed and undone. A flag in the intent is gone once the keepers forget the void range, and earlier releases could not decode it among the rows' names. We tried neither. The mark is in the revision's data, where earlier releases ignore it. That revision is not collected while the other site, unless it was given up on, has yet to verify it.
