# Placing rows deadlocked a migration of several tables at the standby

**Found by** the test of a new primary key, in one run of two.

**How it showed.** The manual's second step failed with "deadlock detected".

**Cause.** Placing held one table and waited for another, which the migration held. It waited in turns of half a second, too short to look for a deadlock, so the migration was always the one to find it and be rolled back.

**Fix.** Placing looks after 50 ms, and is rolled back and tried again.

**Cost.** None.

**Test.** `test_placing_gives_way_to_a_migration_of_several_tables` in tests/adoption/test_migrations.py.
