# A scratch table stopped a site

**Found by** an independent check of the fixes for restores. The fix for [K26](k26-pg-restore-at-standby.md) caused it, and it was never released.

**How it showed.** After a plain `CREATE TABLE` as the harness's role, every read and write got 503 until the table was dropped.

**Cause.** That role's search path begins with the harness's schema. The vetting took any table there without an index for a sign of a restore that is under way.

**Fix.** It looks only at the tables that the harness's own scripts make.

**Cost.** None.

**Test.** `test_somebody_elses_table_in_the_schema_is_not_taken_for_half_a_restore` in tests/stores/test_vetting.py.
