# A table that was set unlogged was served empty after a crash

**Found by** an independent check of the gateway and adopted tables.

**How it showed.** After a restart the writer served no rows, and an insert replaced an acknowledged row at both sites.

**Cause.** Nothing refused `SET UNLOGGED`, and the check after a restart looks only at the revisions.

**Fix.** The check that ends each definition refuses it. A table that 0.7.0 let become so takes no commit, is not served empty, and gets its rows back from their heads. `check` says to run `adopt`, which makes it logged.

**Cost.** After the upgrade such a table takes no commit until `adopt`.

**Test.** `test_an_unlogged_table_of_an_earlier_release_is_not_served_empty_and_gets_its_rows_back`, in tests/stores/test_kept_tables.py.
