# The resend of a given-up upload overwrote a later edit that a failover had lost

**Found by** an independent check of the core, on a lab.

**How it showed.** `--give-up-on` rolled an upload back. A later edit was acknowledged, and a second failover lost it. The upload's resend then got 200 under a new version, and `rejoin` made the edit a conflict.

**Cause.** Such a resend is written anew if the key is as the give-up left it. That condition looked only at the head, and a lost write is not in the head.

**Fix.** The resend gets 412 if the key has a loss above the give-up, other than its own.

**Cost.** One more query for such a resend.

**Test.** `test_an_upload_that_was_given_up_is_not_written_again_over_a_lost_edit` in tests/simulation/test_resent_bodies.py.
