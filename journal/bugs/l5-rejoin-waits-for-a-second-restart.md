# A rejoin never ended after the writer's database had restarted twice

**Found by** the simulator, in seed 505492084 of 0.4.0.

**How it showed.** One shard's watermarks stood still at both sites for good.

**Cause.** The check of a restarted database waited for the outcomes of the open intents. The database restarted again. The scribe would settle those intents only once the new life had been checked, and the check of the old life never returned.

**Fix.** The check looks at the database's life as it waits, and starts again. This is the same bug as the slow check of a restarted database, and has the same fix and test.

**Cost.** None.
