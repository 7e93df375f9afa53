# A lost rollback was replayed over a whole file

**Found by** an independent check of interrupted repairs, at `35bcc30`.

**How it showed.** A rollback passed over a file's third and second uploads. A failover lost it and the third, and the new site served the second. `rejoin` rolled that back, and listed no conflict.

**Cause.** The repair looked for returned bodies only if the rollback's request named the present head.

**Fix.** A rollback is recognised by its [basis](../basis.md). It is a conflict if a site has any body that it gave up, or that a lost rollback beneath it did. It is not replayed before the other site has been asked or given up on.

**Cost.** One more query for each key with a lost rollback.

**Test.** `test_a_lost_rollback_is_a_conflict_if_any_version_that_it_gave_up_is_back`, in tests/simulation/test_second_faults.py.
