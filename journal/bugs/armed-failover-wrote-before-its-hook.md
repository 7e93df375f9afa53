# An armed failover wrote before its `before` hook, or skipped it

**Found by** an independent check of the armed failover, and a reading of the known issues.

**How it showed.** The witness dropped out for 8 s as the epoch opened, and a write was then acknowledged 6 s before the hook ended. If it dropped out a moment later, the hook never ran.

**Cause.** The gate was in the memory of the one term that opened the epoch. The controller asked once whether the old site was still out, and took no answer for a no.

**Fix.** The failover's record says that its hooks are owed. Every term that inherits the failover asks the controllers for that record, and holds the first write while one of them answers that they are. The controller waits for a quorum, and runs the hooks even if the failover has had to answer first. If a site's only scribe dies in the hook, writes wait until it is back, as they do at any other time. The runbook had said otherwise.

**Cost.** A scribe that takes over during an armed failover waits up to 3 s for a frozen controller.

**Test.** `test_the_first_write_waits_for_the_before_hook_though_the_witness_drops_out` and `test_a_restarted_scribe_waits_for_the_before_hook`, in tests/simulation/test_armed.py.
