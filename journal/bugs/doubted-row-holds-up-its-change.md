# A doubted row held up its acknowledged change

**Found by** the simulator, in seed 60859, and an independent check on a lab (K149).

**How it showed.** After the rejoin an acknowledged update stayed lost, and the writer refused all SQL.

**Cause.** A key's older losses go on past one whose row neither site has, but adopted rows were left out of that rule.

**Fix.** The rule holds for them too.

**Cost.** None.

**Test.** `test_a_row_that_neither_site_has_holds_up_no_older_change`, in tests/simulation/test_lost_keys.py.
