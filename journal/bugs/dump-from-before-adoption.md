# A dump from before the first `adopt` left the tables unprotected

**Found by** an independent check of the operator's tools.

**How it showed.** After the runbook's `pg_restore --clean` of such a dump, either site served a deleted row. The standby acknowledged 721 commits in 10 s, and none was copied.

**Cause.** `--clean` drops only what its dump has. The record of adopted tables outlasted it, and said that all was whole, of tables that were gone. The new ones had no triggers, and nothing looked for a table by its name.

**Fix.** A database that has that record, but not its trigger on the heads, is refused, with the statement that drops the record. It is then like any database from before an adoption.
A commit to a table that bears an adopted one's name and is another is refused too, which covers `DROP TABLE` and `CREATE TABLE`.

A view that was added later named two of the harness's tables, and so made that restore fail half-way. The test caught it, and the view now asks a function.

**Cost.** One look at the catalog for each table and index that a commit has written. The operator drops the record, since a superuser may be in the middle of a restore.

**Tests.** tests/adoption/test_dumps.py.
