# TRUNCATE, unlogged tables and sequences that no column owns

## The problem

Stock Synapse could not be adopted. Two of its tables are unlogged, it numbers its streams by sequences that no column owns, and it truncates. Test suites and migration tools truncate too.

## TRUNCATE

Each deleted row needs a tombstone, and the rows are gone when the trigger runs.

| Option | Verdict |
| --- | --- |
| A `BEFORE TRUNCATE` trigger that reads the rows | It needs a new trigger on every adopted table, and a confined read of all of it. |
| One tombstone for the whole table | It would be a new kind of record, for the journal, the failover and the rejoin. |
| **The kind's heads name the rows** | Chosen. The commit is then an ordinary delete, and has its limit of 250,000 rows. |

The heads name every row only after the first copy, and under the present primary key. Until then it is refused.

A study had said that the heads also solve REPEATABLE READ, where `TRUNCATE` removes rows that the snapshot does not show. They do not, since they are read in the same snapshot, and those rows would have lived on at the standby.
No function can take a newer snapshot there. So the guard compares a digest of the heads with the present ones, on its own connection, while the table's lock keeps them still. If they differ, the client is told to run it again.
The highest version would not do as a digest, since transactions commit out of their versions' order.

`RESTART IDENTITY` sets a sequence back, which is put right as any such change is. That differs from plain PostgreSQL, and keeps the promise that no number is handed out twice.

## Unlogged tables

A crash would empty the table and leave its heads. Each row is logged as a revision anyway, so little was being saved, and `adopt` makes the table logged. Synapse's two refer to each other, and our first version, which changed parents first, stopped at them. The keys among such tables are now set aside meanwhile.
We did not build the other way, which is to refill it after each crash.

## Sequences that no column owns

After a failover, such a sequence must be above every number that a row holds. Synapse checks that as it starts. But it draws in one transaction and inserts in another, and only one draw in 32 gets a transaction id.

| Option | Verdict |
| --- | --- |
| Announce a ceiling in the journal, 1,000 ahead | The study's design. The writer takes the standby's numbers too, so it would chase its own ceiling. If it passed over those, it would repeat numbers after a restore. |
| Carry only the sequences that have moved | A later transaction may replace the row that carried them before the standby places it. |
| **The last row of every transaction carries them all** | Chosen. It needs no new record and no round trip, and all that holds for a column's sequence holds for these. |

The cost is one look at each such sequence in every commit, and about 35 bytes for each. That suits dozens, and not thousands.
A guest, or a restored standby, takes them before it takes a table. At first it did not, and a failover to it would have counted from 1.
They count by 2 like the others, so one with another increment, as Hibernate's 50, is refused by name.

## Advisory locks, and observing

Locks needed nothing more: a site that does not write [already grants none](../docs/gateway.md#what-a-sql-client-sees). The differential test now takes them, and truncates, draws and uses unlogged tables, at both levels of isolation.

`adopt --observe` now also counts transactions that are too large or leave a `WITH HOLD` cursor, and names what nothing would copy. It still cannot tell of a `TRUNCATE` of too many rows, of a key that is too long, or of a migration that would be refused.

## Synapse is not yet proven

[A patch](variants/synapse-and-wagtail-drills.patch) adds stock Synapse 1.167.1 and Wagtail to the drills behind the gateway, and a script that times a page and a save of each beside plain PostgreSQL's.
On a plain server, both install, save and read, and the checks of `adopt` find nothing against their 177 and 53 tables but missing keys, which `--add-keys` gives.
Synapse's drill has run once on a lab. `adopt --observe --add-keys` passed, and `adopt` stopped at the unlogged tables above. It has not run since that fix, so no move has been tried under it. Wagtail's drill and the script have not run on a lab at all.
