# A short freeze of the witness stopped an armed failover for good

**Found by** an independent check of the armed failover.

**How it showed.** The witness's keeper stood still for 3 s after the writer had died. The failover neither fired nor declined, and `status` said that it was armed.

**Cause.** A keeper that had been frozen counted no silence until a scribe spoke to it again.

**Fix.** It counts from its waking. The trigger still waits for one keeper that has run all along, without which the election would decline. `status` says when none has, or when a place's keepers have restarted. The trigger also waited for good behind an unfinished failover that only the lost site could have ended, and now waits only for its own site's.

**Cost.** None.

**Test.** `test_a_keeper_that_was_frozen_counts_from_its_waking` in tests/simulation/test_armed.py.
