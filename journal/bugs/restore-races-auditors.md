# A restore from a dump can deadlock with an auditor (open)

**How it showed.** `pg_restore --clean` beside running auditors can exit with errors. The runbook says to run it again, and tests/adoption/test_dumps.py gives it three tries.

**Cause.** A deadlock with an auditor, by that test's account. We have not reproduced it: 20 restores in a row on a standby, with a write before each, all succeeded.

**Fix.** None. A shorter `deadlock_timeout` for the harness's connections would usually make them the ones that give way. We did not try it, since no test would show its effect, and it would also fail commits that now win such a race.

**Cost.** None.

**Test.** `test_a_restore_beside_the_auditors_needs_only_one_try` makes those 20 restores. It is an expected failure that is not strict, as it usually passes.
