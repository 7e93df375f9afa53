# A failover's hooks took it past five minutes

**Found by** a review of the code.

**How it showed.** In the simulator, with a hung database, a failover answered after 326 s with two hung `after` hooks of 60 s, and after 474 s with one of 400 s.

**Cause.** It reserved time for the longest hook, though hooks of different `order` run in turn. And nothing limited them.

**Fix.** It reserves their sum, up to 180 s. Together they get that, or what is left of the five minutes if that is more.

**Test.** `test_the_five_minutes_include_hooks_that_run_in_turn_or_may_take_longer`, in tests/simulation/test_deadline.py.
