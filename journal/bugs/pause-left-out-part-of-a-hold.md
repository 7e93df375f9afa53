# The reported pause left out part of a hold

**Found by** [a check as a new user and an operator](../checks/as-a-user.md).

**How it showed.** A controller was killed while its `pause` hooks held requests, and was started again. Clients waited 12.7 s, and the switch reported 4.5 s.
Also, `rehearse --max-pause-s 4` passed while it predicted 8.4 s, behind a slow `resume` hook.

**Cause.** The controller that took over timed the hold from its own run of the hooks. The rehearsal never compared its prediction with the limit.

**Fix.** If the record shows a hold and no release, the pause starts from the recorded steps and the time for which nobody tended the switch. A rehearsal that outlasts the limit needs attention.

The hold is put on record before its first hook runs, and an absence counts however long it was. Without that, the simulator reported 2.3 s for a hold of 8.6 s, and 1.4 s for one of 363 s.

**What remains.** A `resume` hook is not cut short at the limit, since it must release the requests. The shipped hold ends by itself then, so the figure can be too high: it said 8.6 s where clients waited 4.0 s.

**Cost.** One more write of the record before the `pause` hooks.

**Test.** `count_the_hold_that_nobody_tended`, the two that call it, and `rehearse_a_slow_release`, in tests/simulation/test_pause_hooks.py. The fix was not run again on a lab.
