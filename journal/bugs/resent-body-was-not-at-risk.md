# A body that a resend had put back was missing from `at_risk_keys`

**Found by** the work on what the keepers may erase.

**How it showed.** Both sites had lost a file's body, and its client sent the put again. The writer stored the body and acknowledged it. The standby still lacked it, and `at_risk_keys` was 0.

**Cause.** `status` counts the writes above the standby's watermarks. A watermark passes a body that has a finding, and a resend makes no new write.

**Fix.** That finding stays open until both sites have the body. So `status` looks at the bodies of the open findings, and counts those that only the writer has. If there are over 100, or the stores take over a second, it counts every open `dangling` line.

**Cost.** While such findings are open beside a standby, `status` reads up to 100 bodies at each site. In a large repair the figure is too high by what both sites have or both lack.

**Test.** `test_status_counts_a_body_that_a_resend_has_put_back_at_the_writer_alone`, in tests/simulation/test_resent_bodies.py.
