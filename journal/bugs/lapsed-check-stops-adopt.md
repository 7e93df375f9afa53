# A check that no longer held stopped adopt

**Found by** an [independent check](../checks/table-fixes.md) of [the fix for lapsed checks](lapsed-checks.md).

**How it showed.** With an old row under `CHECK (due >= now())`, `adopt` stopped, saying that the other site could not store it. That went for a first copy, and for the run after a migration.

**Cause.** `adopt` tried each row's checks as a commit does, though the standby sets a lapsed one aside.

**Fix.** If no settings let a batch of its rows pass, `adopt` tries again without the checks that depend on more than the row. Text that does not read back still stops it.

**Still open.** A rejoin's replays and `--keep stranded` try every check, as a new write would.

**Cost.** The check becomes `NOT VALID` at the standby.

**Test.** `test_a_check_that_no_longer_holds_stops_no_adoption` and the expected failure after it, in tests/adoption/test_access.py.
