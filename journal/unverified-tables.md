# Tables that may differ, and who may commit to them

Four bugs (K50, K52, K53, K59) had one root: a migration changes a table with no row trigger firing, and nothing recorded what `adopt` had last compared.
The options below were weighed by reading PostgreSQL's behaviour. Only the chosen ones were built, so there are no figures for the others.

## Noticing a change

| Option | Why not, or why |
| --- | --- |
| An event trigger | It sees every rewrite exactly. But it runs inside each of the application's DDL statements, goes into its dumps, and would also flag a check that was added and dropped again. |
| The table's file number | `VACUUM FULL` changes it too, and would make reports incomplete for nothing. |
| The file number and the `xmin` of the columns' catalog rows | **Chosen.** A rewriting `ALTER` changes both, and `VACUUM FULL` only the first. The auditors keep the pair current, so that two harmless changes do not add up. |

`VACUUM FULL` does change a column's row once, when it clears the value that `ADD COLUMN ... DEFAULT` left there. That errs on the safe side.
A database that is restored from a dump has new numbers for everything, so it is compared by names, and keeps whatever had been noted before the dump.

## Telling the other site

The change may be at the writer alone, and the writer may die. Marking the rows themselves would cost no round trip, but a delete has no data to mark.
Writing to the standby's database fails just when the link is cut. So the journal's state lists the changed tables. A guard adds its table before it commits, and an auditor adds one that no commit has touched.
The list is empty except during a migration, which matters because every heartbeat carries the state.

## A new primary key

Starting the adoption afresh would need revisions forgotten under live writes, and a restored database would have to do the same. Deleting the old names in ordinary transactions needs nothing new:
the tombstones travel, and come back after a restore, like any others. Their names may not parse under the new key, or may parse to another row's, so a name is cast only if it is valid and must then equal the row's own.

## Who may commit

K47 needs to know when a transaction began, and `commit(connection)` is the first that the guard may hear of it. Only the database knows, as `now()`.

Stamping the moment at which the fence opens looked exact. But a scribe admits writes a moment before its fence is open, so a request that had waited in `expect_write` could be refused, and the fence also reopens after an aborted switch.
So the standby's auditor stamps the time five times a second, and so does each placing. A transaction that begins after the last stamp has missed no row.
A count of placings, read at the first write, covers a clock that leaps and a placing that had stamped but not yet committed.
