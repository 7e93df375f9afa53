# A guest was never ready after a failover that listed a dangling file

**Found by** an independent check of new places, on labs of 0.7.0.

**How it showed.** The rejoin restored the file at both sites. The guest went on saying that it had no good copy, and `place replace` was refused until the key was written again.

**Cause.** `may_scrub` demanded the standing `member`, and a guest is `rejoining`. So it never mended anything, nor noticed what its store lost while it waited.

**Fix.** A guest scrubs like the standby. A guest is [whole only by a comparison of its own](../whole-guests.md), which fetches what it lacks.

**Cost.** Its stores bear the scrubber's usual load.

**Test.** `test_a_guest_fetches_a_file_that_a_rejoin_has_restored` and `test_a_guest_mends_a_body_that_its_store_loses_while_it_waits`, in tests/simulation/test_whole_guests.py.
