# A transaction that was left open slowed every write

**How it showed.** With one idle transaction open on a lab, a write went from 208 database pages to over 5,000 in 13 minutes. `check` said nothing.

**Cause.** Each watermark is a row that changes several times a second, and PostgreSQL must keep every old version for that transaction. Each read and each commit asks for the watermarks, and walked all those versions.

**Fix.** The version is now part of the table's key. Watermarks rise, so the live row is the first that a search from the top meets. `check` names any transaction that has been open for 15 minutes, with the statement that ends it.

| Other option | Why not |
| --- | --- |
| Keep the watermarks in sequences, which have no old versions. | `pg_dump` reads sequences outside its snapshot, so a backup's watermarks would be ahead of its rows. |
| End the transaction. | It may be a backup. |

**Cost.** Each change now adds an index entry, which autovacuum removes. The tables still grow while the transaction lasts, the queues of old revisions and bodies among them.

**Test.** The last in tests/stores/test_postgres_upkeep.py: after 20,000 changes, reading the watermarks takes under 40 pages.
