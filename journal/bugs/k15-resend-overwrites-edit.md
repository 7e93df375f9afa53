# After an incomplete report, a resend overwrote a later edit

**Found by** an independent check of faults that the project's records had only reasoned.

**How it showed.** The resend got 200, and the edit was gone. In 0.5.0 the rejoin then listed it as a conflict.

**Cause.** The new site had never heard of the request. The only record of the first try was at a site that was down.

**A wrong guess.** We wrote that no rule could prevent this, since a first try and a resend look the same, and a first try must be accepted. It need not be: "unknown" is a right answer to both.

**Fix.** Until the other site has rejoined, a write with an idempotency key commits only if its key is unchanged since the histories forked. The database checks that in the commit. Otherwise the answer is 504. A write that names the version to replace is exempt, and so is one whose first try this site knows as a loss.

Two siblings went with it. A keyed delete could remove a later edit. And a resend whose condition named a version that only the other site had got 412, though the rejoin then replayed it. That version may be a lost one from before the fork, which we missed at first.

The guard decides after the intent, by a state of the intent's own epoch, since a write can wait in its guard through the whole failover.

**Cost.** A second keyed write to a key needs `If-Match` until the rejoin, and each keyed write takes one more query. The rule ends if the other site is given up, or it would hold for good. At first it came back while that site was rebuilt, which an independent check found: 76 of 86 keyed edits got 504. The journal now remembers the giving up. A resend after that, or one that an earlier release took, still becomes a conflict if that site returns.

The key may also have changed only at the other site, which [a later fix](copies-crossed-a-voided-history.md) covers.

**Tests.** tests/simulation/test_unseen_tries.py. tests/simulation/test_voided_requests.py has the conflicts.
