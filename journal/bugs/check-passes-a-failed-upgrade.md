# `check` passed while a schema's upgrade kept failing

**Found by** an independent check of the operator's tools.

**How it showed.** After an upgrade whose migration failed at both sites, every transaction was refused, and `check` exited 0.

**Cause.** `check` only compared one site's schema with the other's, and both were equally old.

**Fix.** Each of a database's three schemas is a problem while an earlier release is the last to have upgraded it.

**Cost.** Two small queries in each review of a database.

**Test.** `test_an_upgrade_that_keeps_failing_is_a_problem`, in tests/stores/test_upgrade.py.
