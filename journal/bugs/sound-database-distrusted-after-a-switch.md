# A sound database was taken to have gone backwards

**Found by** the simulator, in seeds 710700029 at `47b0925` and 810000032 at `da50c3d`. It has not been shown on real stores.

**How it showed.** One site's database was restored with a put in flight. The writes were switched to the other site, whose database then restarted, and was refused until it had been checked in full.

**Cause.** Such a put is presumed to have committed, though no site may have its row. A switch goes on without it if its key has a later row, and moves no watermark.
So until the follower had passed it too, the search that admits a restarted database took the missing row for a sign of a restore.

**Fix.** The search passes over a row from before the other site's last move if its key has a later one here. The site's own newer commits must all be there, as before.

**Cost.** One more read of heads when a row is missing.

**Test.** `test_a_database_is_not_distrusted_for_a_write_that_a_switch_passed_over` in tests/simulation/test_false_alarms.py.
