# K92: a failover whose controller restarted in a `before` hook never happened

**Found by.** An independent check of the operator's tools.

**How it showed.** The hook ran again, the command ended `unknown`, and no site wrote. A switch was dropped in the same
way, and one that was taken over in its trial had no way back.

**Cause.** A move that had been taken over was only ever followed, for fear of starting one that the operator no longer
wanted.

**Fix.** A move that no scribe has had is started, if the epoch is still the order's and its controller left it under
five minutes ago by the journal's clock. Otherwise it is refused. A way back is started within the same time.

**Cost.** None. A switch whose controller dies in the instant between its check and its first call to a scribe still
ends `aborted`.

**Test.** tests/simulation/test_rival_orders.py,
`test_a_move_that_is_taken_over_in_its_hook_goes_on_unless_it_has_lapsed` and the test after it.
