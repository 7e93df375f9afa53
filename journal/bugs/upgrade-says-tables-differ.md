# Half-way through an upgrade, `check` said that the tables differ

**Found by** the test of a rolling upgrade from 0.4.0. The fix for [K59](k59-half-migrated-switch.md) caused it, and it was never released.

**How it showed.** Once a scribe had been upgraded, `check` named a blocker until the controllers were: one site's `id` had a default, and the other's had none. It advised running migrations.

**Cause.** A controller describes its own site's tables, and asks the other site's scribe for theirs. The new description says more, and travelled in the old field.

**Fix.** It has a field of its own. The old one keeps its words, for as long as a controller of 0.4.0 may read it.

**Cost.** Each table is described twice.

**Test.** `test_it_is_upgraded_one_process_at_a_time_under_load[0.4.0]` in tests/packaging/test_upgrade.py.
