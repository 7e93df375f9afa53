# A failover's report waited for an opening that had been voided

**Found by** the simulator, in seed 400060 at `2be51c3`. It has not been shown on real stores.

**How it showed.** A failover opened writes and then stayed at its `report` step. `rejoin` and `reconcile` waited behind it, and no body was checked or copied at the new site. It was still so when the seed ended, three minutes later.

**Cause.** The report begins as soon as any keeper shows the failover's opening, so that it can read the journal during the promotion. That opening reached only the witness, and was never safe.
The scribe sealed again under a higher epoch. The report kept the first opening, and its workers asked for it ten times a second, each time to hear that the journal no longer waited for it.

**Fix.** The report starts again whenever the journal names another opening for its failover.

**Cost.** None.

**Test.** `test_a_report_follows_a_failover_that_has_to_seal_a_second_time` in tests/simulation/test_restarted_seizure.py. Without the fix its failover does not end.
