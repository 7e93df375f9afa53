# A failover to an old standby makes conflicts of ordinary history

**Found by** an independent check of the core, on a lab. **It is open.**

**How it shows.** A page is written, the writes are switched, and the page is edited. The standby is restored to before all that, and takes over before it has caught up. `rejoin` replays the edit, rightly. But the older write becomes a conflict, or stays open until `--give-up-on` if its revision has been collected. No data is lost.

**Cause.** `replacement` in protocol/lost_writes.py drops a lost write only if the later one was made in the knowledge of it. The journal's state says when each site last wrote, and not whether a switch or a failover ended that.

**What was considered.** Nothing was built. The record of operations could name the switch, but it may have gone backwards with the database, and the state shows only the last move of each site. A sound fix needs the journal to keep how far back all moves were switches. The simulator's custody rule would have to learn the same.

**Test.** tests/simulation/test_old_standby.py, which is expected to fail.
