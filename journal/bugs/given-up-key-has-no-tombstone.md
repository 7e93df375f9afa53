# A key that was given up with nothing left had no tombstone

**Found by** the simulator, in seeds 60820 and 60937.

**How it showed.** A file answered 404, and its line said "removed", but no site had any record of a removal.

**Cause.** Its newest write was lost by a restored site, and the other had collected the revision beneath it. A give-up wrote a tombstone only over a dangling row. We first took the checker's rules to be at fault.

**Fix.** The give-up writes one if the key has nothing at either site, and the journal says that earlier revisions may have been collected. It writes none while the other site cannot be asked, since that site may have the earlier revision.

**Cost.** A resend of that put is refused, as after any delete.

**Test.** `test_a_key_that_is_given_up_with_nothing_left_gets_a_tombstone`, in tests/simulation/test_collected_revisions.py.
