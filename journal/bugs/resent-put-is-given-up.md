# A lost put was called given up, though its resend had succeeded

**Found by** an independent check of lost keys.

**How it showed.** After `--give-up-on`, the report said that the key was lost for good.

**Cause.** Only a replay learned of the resend, and a give-up has no row to replay.

**Fix.** The give-up looks for the write's request among those that are remembered, and in the key's revisions.

**Cost.** A resend whose revision has been collected, over two hours before, is still not seen.

**Test.** `test_a_lost_put_whose_resend_succeeded_is_not_given_up`, in tests/simulation/test_withheld_keys.py.
