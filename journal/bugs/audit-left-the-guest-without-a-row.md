# The prescribed audit left the guest without a row

**Found by** an independent check of disks and stores, on labs of 0.7.0. The records had it as a lead.

**How it showed.** The writer lost a row behind the guard, and the guest was filled from it. The audit that the manual prescribes restored the row at both sites. The guest then took a seat and the writes, and answered 404.

**Cause.** An audit mends the two seated sites' databases directly, so the journal tells the guest nothing.

**Fix.** An audit leaves a bookmark at both sites before and after it mends rows. A guest is [whole only by a comparison of its own](../whole-guests.md) that began later, and that compares its rows with the writer's.

**Cost.** After such an audit the guest reads every head across the link again, within its `--mbit`.

**Test.** `test_a_guest_takes_the_row_that_an_audit_has_mended`, in tests/simulation/test_whole_guests.py.
