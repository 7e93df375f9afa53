# After a restore, an extension's table served the rows of a fresh installation

**Found by** [reading](../checks/rights.md), and then reproduced on a lab.

**How it showed.** An extension's script inserts 200 rows. One was deleted before `adopt`. Afterwards one was edited, one deleted and one added. After `pg_restore --clean`, the writer served both deleted rows and the old value, and lacked the added row.

**Cause.** `pg_dump` leaves out such a table's triggers, and all rows that its extension does not mark. The auditors refill a restored table only if it lacks one of its oldest hundred rows, and those were all there.

**Fix.** A restored table of an extension gets its triggers again, is emptied, and is filled from its heads. During a first copy the writer's is not emptied, since a row may have no head yet.

**Cost.** The whole table is placed after each such restore. Unless the extension is dropped first, `pg_restore --clean` ends with four errors, since the table's triggers keep their function from being dropped. The rows are right either way.

**Test.** `test_an_extension_s_table_has_the_committed_rows_after_a_restore`, in tests/adoption/test_dumps.py.
