# `status` said that a failover to a dead site would lose nothing

**Found by** an independent check of the operator's tools (K227).

**How it showed.** The standby was dead and its disks were wiped, and `at_risk_keys` was 0.

**Cause.** The count believed the marks that the site had last published.

**Fix.** It is unknown unless the other site answers as a standby, and none of its stores for rows or bodies fails.

**Cost.** A writer that is alone [used to count its own writes](nothing-at-risk-while-alone.md), and now gives no figure. Nor is there one while a single shard of the standby is down.

**Test.** `test_the_risk_is_unknown_while_the_standby_or_one_of_its_stores_is_silent`, in tests/simulation/test_at_risk.py.
