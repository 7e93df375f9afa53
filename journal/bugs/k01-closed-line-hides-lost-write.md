# A closed line hid an acknowledged write from the next failover's report

**Found by** an independent check of switches, failovers and repairs.

**How it showed.** An edit was acknowledged, and a second was in flight in a power cut. `reconcile` closed the second's line. The next failover's complete report left the page out, and `rejoin` destroyed the first edit.

**Cause.** The report skipped every loss at or below any other line of its key, and a loss with no open line was released.

**Fix.** The report skips a loss only if that very version has a finding, and only a recorded end releases one. See [each write's own record](../each-write.md).

**Cost.** A report stores a finding for each lost write, not one for each key.

**Test.** `test_a_closed_line_of_a_later_put_hides_no_lost_write` in tests/simulation/test_custody.py.
