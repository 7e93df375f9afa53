# A switch was `done` though the application could not write

**Found by.** A review of the project's own records.

**How it showed.** On a lab, west's web processes were killed during the drain, and the switch ended `done`. `check` was clean beside a guard with a wrong key for its bucket. On a real PostgreSQL, a deferred trigger failed every commit while the trial passed.

**Cause.** After the move only the auditors' guard wrote. A guard tried its stores only once a load balancer had asked for its health, because the S3 client did not survive a fork. The trial's row was taken back before deferred triggers ran.

**Fix.** A switch also holds a roll call after the move, and goes back if no guard of the application can write. Every guard tries its stores at a roll call. The trial runs deferred triggers at once. It still commits no row, but it does commit, and waits for the disk and the replica.

**Cost.** A switch's command takes up to 1.5 s longer, with writes open. Every guard needs the secrets of all its site's stores. A guard that has never connected is still unknown.

**Test.** `test_a_guard_that_nobody_asks_for_its_health_is_tried_too` and the next, in tests/readiness/test_unfit_sites.py, and `test_the_trial_fails_on_what_would_fail_only_at_the_commit`, in tests/stores/test_postgres.py.
