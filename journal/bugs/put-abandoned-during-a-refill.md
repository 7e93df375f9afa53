# A put that was abandoned during a refill was listed as maybe lost

**Found by** the simulator, in seed 119 with `--lose-data` at `2be51c3`. It has not been shown on real stores.

**How it showed.** The writer's database had been wiped and was waiting for its full copy, so it refused every put. Some guards' word of that never reached the scribe.
Those puts got `maybe_lost` lines under `damage`, though their clients had been refused, and only `--give-up-on` closed them.

**Cause.** The scribe presumed every abandoned intent committed for as long as the database was not whole. That is right for an intent from before the restore.
One that got its place after the restore was announced can only have gone to this incarnation, which has lost nothing since.

**Fix.** An intent is presumed only if it is older than what the database owes, or if the database is not whole and has restarted since. Any other is refused once its late commit has been blocked, as at a whole database.

**Cost.** None. It rests on the stated assumption that a database which goes backwards also restarts.

**Test.** `test_a_put_abandoned_during_a_refill_is_listed_only_if_the_database_has_restarted_since` in tests/simulation/test_refills.py. Its case with no restart fails without the fix.
