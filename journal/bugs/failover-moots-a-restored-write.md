# A failover dropped a write that a restore had lost, as replaced

**Found by** an independent check of the core, on a lab.

**How it showed.** A restore of the new writer lost an acknowledged edit, and someone edited the older text. Both rows reached the fenced site, whose controller was down. A failover back to that site listed nothing for the first edit, and dropped its only row.

**Cause.** A report passes over a loss if a later write of its epoch has arrived, unless the loss has a finding. A restore does not end the epoch, and the finding was only at the lost site.

**Fix.** The journal's record of such a loss now says that it is damage, and whoever sets the write aside lists it. The promotion does so before the report looks. That change was made against a false alarm, and cures this too.

**Cost.** None. A loss that an auditor of 0.3.0 or 0.4.0 recorded lacks that mark, so for it the other site must still have heard of the finding.

**Test.** The case "an edit that arrives" in tests/simulation/test_restored_rivals.py.
