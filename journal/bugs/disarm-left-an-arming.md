# `disarm` was done, and the failover was armed afterwards

**Found by** an independent check of the armed failover.

**How it showed.** The writer's outgoing links dropped during an `arm`, which ended `unknown`. `disarm` then said that no failover was armed. When the links came back it was, and it fired at the next cut.

**Cause.** The arming was only among the writer's unsafe entries. `disarm` saw none, so it left no note at the standby, and it ignored its own failure to reach the journal.

**Fix.** Every `arm` is on record at the standby before it asks the writer, and the note now names them all. If neither the note nor the journal's record can be made, `disarm` ends `needs_attention`.

**Cost.** At a writer that cannot record it, `disarm` now needs attention even if nothing was armed.

**Test.** `test_disarm_ends_an_arming_that_is_not_safe_yet` in tests/simulation/test_armed.py.
