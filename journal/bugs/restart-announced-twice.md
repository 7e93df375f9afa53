# A restart that was announced twice gave a false alarm

**Found by** the simulator's seed 112, on a step towards the [quicker takeovers](../quicker-takeovers.md), which only moved its timing. It has not been shown on real stores.

**How it showed.** A put was listed as `maybe_lost`, "in flight when its database restarted". The restart had come 11 s before the put, which had been refused. The repair removed the line.

**Cause.** An auditor saw the new incarnation, and stalled. The scribe announced and admitted it, and the journal forgot it once the site's marks had passed the announcement.
The auditor's own announcement then counted as another restart, and put every open write in doubt.

**Fix.** An announcement says at which mark it is out of date. Past that mark the scribe declines it, and the caller looks at the database again. One that reports a rollback is never declined.
Keeping every shard's last life in the journal would also work, but each heartbeat carries that state. The scribe's memory would not outlast its term.

**Cost.** A watcher whose view of the journal is older than its site's marks needs one more round trip.

**Test.** `test_a_restart_that_is_announced_again_puts_no_later_write_in_doubt`, in tests/simulation/test_incarnations.py, fails without the fix.
