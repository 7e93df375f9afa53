# `check --rolling` did not pass half-way through the auditors' upgrade

**Found by** an independent check of the operator's tools.

**How it showed.** Once one site's auditors were upgraded, it named the unequal schemas, so the manual's `until` loop never came to the other site's.

**Cause.** It allows unequal schemas while the auditors' releases differ. A controller of 0.3.0 names no process, so no difference was seen.

From 0.4.0 it was the set-up: the old code ran in an environment whose package said 0.5.0. With its true number, the loop passes at every step.

**Fix.** They are also allowed when no auditor's release is known.

**Cost.** None.

**Test.** `test_a_rolling_check_allows_unlike_schemas_only_while_the_auditors_releases_differ` in tests/cli/test_check.py.
