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

A truncated table has a new file, which an auditor used to note a moment later. That changed the table's row in `adopted`, and so failed, with 40001, a REPEATABLE READ commit that had met no other. The differential test caught it once, on a busy machine. The truncating commit now notes the file itself.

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

## What stays refused

[Stock Synapse and Wagtail](real-applications.md) need neither of these. Each is refused with its cause, and has a test of that. What follows is reasoned, and nothing of it was built.

**SERIALIZABLE.** PostgreSQL may refuse such a transaction at its `COMMIT`, but a failover applies it from the moment that it has its place. So its verdict must come before the place.
Only `PREPARE TRANSACTION` gives that: a prepared transaction is never the one that is cancelled. It would take:

- `max_prepared_transactions`, a second flush for each commit, and a refusal of `NOTIFY` and temporary tables in such a transaction.
- A seal in two parts. The revisions must be added before the `PREPARE`, and so need their versions before the place, as a large transaction's do. The fence must be passed after it, from another session.
- Someone to end a prepared transaction whose guard has died, since it keeps its locks across a restart. The census, the gate's closing and the rejoin all look for backends, and it has none.
- Keeping the harness's own tables out of the conflict graph. They are read in the application's transaction, so two commits of unrelated rows could cancel each other.
- The model, and simulator rules for each of those.

**Partitioned tables.** A write to a leaf escapes the root's triggers, so each leaf needs its own, with the root as the kind. A study tried that much, and rows arrived. It would also take:

- Leaves that come and go. A dropped leaf leaves no tombstones, so only an empty one could be dropped or attached, and each new leaf's bound must reach the standby before its rows. Those who partition in order to drop old leaves would stay refused.
- Timestamps in primary keys, since the key must include the partitioning column.
- Reads that are not confined. A table with children counts as having code, and a confined read [costs tens of milliseconds](real-applications.md#repeatable-read).
- Every check that goes by one relation's oid, locks or file: `vet_commit`, `description`, the rules and the restores.
