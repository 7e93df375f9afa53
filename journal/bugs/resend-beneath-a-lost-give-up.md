# After a failover that lost a give-up, a resend of an earlier upload was acknowledged

**Found by** an independent check of [that fix](resend-beneath-a-given-up-write.md), on a lab.

**How it showed.** The writer lost the bodies of two uploads of one name, gave them up while it was cut off from the standby, and was then lost. The earlier upload's resend got 200. After a rollback, `rejoin` replayed that over it. After a removal, which the failover applied, the key was absent.

**Cause.** The replay asked only whether the head's body was back. And only findings said what a give-up had passed over. They are not in the journal, so the new site took the removal for a user's delete.

**Fix.** A lost rollback is a conflict if any revision that it passed over has its body again. The intent of a give-up names those revisions, and each site remembers a request for each of them beside the give-up's own. A resend of one gets 412. Such a request lasts as long as the resend's, and is forgotten if the give-up is itself lost.

**What was considered.** A further tombstone for each revision leaves the same gap if the repair stops between two. Recording the revisions as losses needs their requests, which `Rows` cannot look up by version.

**A revision that has been collected** is not passed over, and its resend gets 200. That is its first answer, and true: a revision is collected only beneath later writes, and never while its key has an open finding or a failover is pending.

**Cost.** One byte in each intent.

**Tests.** `test_a_lost_rollback_is_not_replayed_over_an_earlier_upload_that_was_resent` and `test_a_resend_is_not_acknowledged_beneath_a_removal_that_a_failover_applied`, in tests/simulation/test_resent_bodies.py.
