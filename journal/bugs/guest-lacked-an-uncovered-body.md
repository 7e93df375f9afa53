# A guest took a seat without the bodies that a lost write had covered

**Found by** an independent check of new places, on labs of 0.7.0.

**How it showed.** Four files were overwritten while the standby was cut off, and the guest was filled meanwhile. A failover and a give-up took each back to its first version. The guest was ready and took a seat, and after the next failover all four were dangling.

**Cause.** A full copy takes the rows beneath an undecided write, but only each head's body. A loss uncovers the older revision with no new write, so no lane copied its body, and a guest never compared its stores.

**Fix.** A guest is [whole only by a comparison of its own](../whole-guests.md), which begins after the last failover, loss or give-up.

**Cost.** A guest is not ready until that comparison has ended.

**Test.** `test_a_guest_fetches_the_body_that_a_lost_write_had_covered`, in tests/simulation/test_whole_guests.py.
