# `status` said that a failover to a fenced site would lose nothing

**Found by** an independent check of the operator's tools.

**How it showed.** The old writer came back with an empty bucket, and had not rejoined. `at_risk_keys` and the dry run both said 0, and a failover to it then left a file unavailable.

**Cause.** The count believed the marks that the site had published before it was lost.

**Fix.** The count is unknown while the other site is `fenced` or `rejoining`. We first made it unknown for a silent site too, but a writer that is alone must still count its own writes.

**Cost.** `status` gives no figure between a site's return and the end of its rejoin.

**Test.** `test_the_risk_of_failing_over_to_a_fenced_site_is_unknown` in tests/simulation/test_at_risk.py.
