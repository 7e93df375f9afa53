# A check that no longer held stopped the standby's tables

**Found by** a reading of how rows are placed.

**How it showed.** With `CHECK (due >= now())`, or a check whose function reads another table, the standby could not place a row that the writer had committed, and then served no tables.

**Cause.** PostgreSQL tries a check whenever a row is stored, even in the replica's role, and the standby stores it later.

**Fix.** If a check of the table or of one of its domains depends on more than the row, and fails, its owner's role drops it. The rows are put, and it is added again as `NOT VALID`, in one transaction. The sites' shapes no longer tell a valid check from one that is not. Refusing such tables at `adopt` would have refused ordinary schemas, and editing the catalog needs a superuser.

**Cost.** That transaction locks the table exclusively. While a long reader is in the way the rows wait, as they did before, and replication goes on. The check stays `NOT VALID` at that site. A table that already had a `NOT VALID` check needs `adopt` again after the upgrade. A rejoin's replays and `--keep stranded` still try every check.

**Test.** `test_a_check_that_no_longer_holds_keeps_out_no_committed_row`, in tests/adoption/test_access.py.
