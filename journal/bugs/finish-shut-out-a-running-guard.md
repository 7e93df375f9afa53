# `upgrade --finish` shut out a guard that was running

**Found by** an independent check of upgrades.

**How it showed.** Just after a controller had restarted, the command was done although a web process ran the old release. That process then answered 503 to everything.

**Cause.** It took the guards from the first controller that answered, which had yet to hear from any. It also passed over a guard that was frozen.

**Fix.** It asks every controller of each site, and waits until one has run for 6 s. It is refused if none can say, or if a guard of the old release has fallen silent in the last 30 s without saying that it was stopping.

**Cost.** After an old guard is killed, the command is refused for 30 s.

**Test.** `test_an_upgrade_is_not_finished_beside_an_old_guard_that_nobody_has_just_heard` in tests/simulation/test_needs.py.
