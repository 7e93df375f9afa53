# An armed failover ended at one failed save

**Found by** [a second reading](../checks/second-reading-of-0.7.0.md), in the simulator.

**How it showed.** The new site's database stopped for a second as writes were to open. The failover ended `needs_attention`, and its `before` hook ran later, after its `after` hook.

**Cause.** The controller saves the operation's record before the hooks, and a fault there ended the operation.

**Fix.** It goes on if the database does not answer. The journal says whether the old site is still out, which is what the hooks need.

**Cost.** A controller that was taken over, and cannot reach the database, may run a hook that its successor runs too.

**Test.** `test_it_outlasts_a_restart_of_its_own_database` in tests/simulation/test_armed.py.
