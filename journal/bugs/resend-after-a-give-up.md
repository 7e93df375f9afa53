# A resend undid a delete after a give-up, or after going on from backups

**Found by** an independent check of the known limits (K129).

**How it showed.** After an incomplete failover a user deleted one page and edited another. Older resends got 504 until `--give-up-on`, and then brought the page back and overwrote the edit.

**Cause.** The rule for unseen first tries lasted only while a site was awaited. A give-up ends the wait, and so does the rejoin of a site that has lost its journal, but neither tells the writer anything.

**Fix.** The journal's state lists each void range as `untold`. Only two things take it off: a rejoin in which both sites' keepers have kept their disks since the fork, or two hours of the journal's time, after which no idempotency key from before the failover is valid. Meanwhile no put with a key is acknowledged early, since a failover would apply it without the rule.

**Cost.** For up to two hours after such a failover, a delete with an idempotency key, or such a put of a key that has changed since, gets 504 unless it names the current version.

**Test.** See `test_a_resend_after_a_give_up_overwrites_no_later_edit` and the next, in tests/simulation/test_acknowledgements.py.
