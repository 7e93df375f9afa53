# K173: a generated column differed after a switch

**Found by** an independent check of the SQL gateway.

**How it showed.** With `bytea_output = escape`, a digest had another value at the standby, while `audit` said that the sites agreed.

**Cause.** The standby computed generated columns under the harness's settings.

**Fix.** The writer computes each such column again, and [carries the settings](../confining.md#settings) that give the stored value. Rows that an earlier release placed keep their values until they are written again.

**Cost.** As for K172.

**Test.** `test_rows_are_placed_under_the_settings_that_they_were_written_under` in tests/adoption/test_access.py.
