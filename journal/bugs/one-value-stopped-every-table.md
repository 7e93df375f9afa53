# K172: one XML value, or a check on local time, stopped every table at the standby

**Found by** an independent check of the SQL gateway.

**How it showed.** The standby could not place an acknowledged row. It served no table, and none after a failover.

**Cause.** The writer never checked that a value's text reads back, and rows were placed in UTC.

**Fix.** The writer [finds settings](../confining.md#settings) under which a row can be made again, and the revision carries them. If there are none, it refuses the commit.

**Cost.** A look at the catalog for each table of a commit, and another read of the rows where a check or a column depends on settings.

**Test.** `test_rows_are_placed_under_the_settings_that_they_were_written_under` and `test_a_row_that_the_standby_could_not_store_is_refused` in tests/adoption/test_access.py.
