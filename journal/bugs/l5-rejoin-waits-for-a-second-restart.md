# A rejoin never ended after the writer's database had restarted twice

**Found by** the simulator, in seed 505492084 of 0.4.0.

**How it showed.** One shard's watermarks stood still at both sites for good.

**Cause.** The check of a restarted database waited for the outcomes of the open intents. The database restarted again. The scribe would settle those intents only once the new life had been checked, and the check of the old life never returned.

**Fix.** The check looks at the database's life as it waits, and starts again. That came with the fix for [the slow check](l1-check-of-restarted-database-takes-minutes.md).

**Cost.** None.

**Test.** `test_a_database_that_restarts_while_it_is_being_checked_serves_again` in tests/simulation/test_custody.py.
