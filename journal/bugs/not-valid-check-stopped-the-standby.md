# One row that a `NOT VALID` check refused stopped the standby's tables

**Found by** an independent check of the gateway and adopted tables.

**How it showed.** An update of another column, or `adopt` after a new column, sent a row from before the check. Every later transaction waited behind it.

**Cause.** Only checks that depend on settings or code were set aside for a committed row.

**Fix.** So is each that is not validated, of the table or of a domain, and PostgreSQL 18's `NOT NULL ... NOT VALID`.

**Cost.** A brief exclusive lock at the standby for each such row.

**Test.** `test_a_rule_that_is_not_valid_keeps_out_no_committed_row_and_binds_later_ones`, in tests/stores/test_numbers_and_versions.py.
