# A failover whose controller had died took effect in the middle of a rejoin

**Found by** the simulator, in seed 400161 at `2be51c3`. It has not been shown on real stores.

**How it showed.** A failover went back to a site that had lost power and had not rejoined. Its controller was killed before the seal, and started again at once. Nothing happened for 39 s.
The operator then ran `rejoin` for that site, and the failover sealed the writer a second later.

**Cause.** An order is [taken over only once the site's databases have been checked](k13-restored-order-runs-again.md). Nothing checks a fenced site's restarted database but its rejoin, or that very failover.

**Fix.** A fenced or abandoned site takes a failover over at once, as any site does when no scribe is in office. It must not have written since the order.
The first fix lacked that condition, and an independent check of it pointed out that a restored backup's record would be taken up again. The simulator confirmed that.

**Cost.** If such a site is restored to a backup from the moment of a failover that never sealed, that order is tried again, with all its checks. That takes a restore within five minutes, and in the same epoch.

**Test.** `test_a_failover_back_ends_without_waiting_for_a_rejoin` in tests/simulation/test_failing_back.py. Both cases fail without the fix. `test_a_fenced_site_takes_up_no_failover_that_it_has_written_since` fails with the first fix alone.
