# Generations of adoptions

K51, K57 and K64 came from one fact: only each database knew which tables were adopted, and a restore takes that knowledge back. The options were weighed by reading; only the last was built.

| Where the record could live | Why not, or why |
| --- | --- |
| The other site's database alone | A restored site cannot tell that it must ask, and would have to ask after every restart, even with the other site down. |
| A key for each table, like any other | It would be refilled by the usual means, but also be lost in failovers and listed in reports. |
| Each table in the journal's state | Every heartbeat and lease carries the state, and an application may have hundreds of tables. |
| One number in the journal, and the rest in both databases | **Chosen.** |

`adopt` raises the number in both databases and then in the journal, so a healthy database is never behind. The journal's number is written into a database before it is admitted after a restart, and before its site rejoins or is promoted.
Readers and commits already wait for those, so the check is local, and holds in SQL for guards of any release.

The version at which a table was last let go tells one adoption from the next: revisions up to it are forgotten, and are never sought as lost. It is a bookmark, since the tables' schema is dropped with the last of them.

## What a restored site does by itself

The promise is that a standby is refilled with no operator, so its auditors catch up. They delete a table's rows only if those were the harness's own copies, under an adoption that has ended,
and the other site has audited all of a later one. A table with rows from before its adoption is left for `adopt --overwrite-standby`.

The first version also caught up a database that had been lost, as soon as it had the tables' schema. That would have raced the operator's own `adopt`, so such a database is left alone.

## Limits

Adoptions and removals by earlier releases raised no generation, so a restore to before one of those is noticed only as it was: by the rows that arrive, and by the comparison before a switch.
If both databases are restored to before the same change, the tables wait for `adopt`.
