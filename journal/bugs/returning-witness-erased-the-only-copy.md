# A witness that returned after a lone failover erased the only copy of carried puts

**Found by** an independent check of disks and stores, on labs of 0.7.0.

**How it showed.** The standby had the journal but not the puts, and went on alone while the witness was down. The witness came back whole, and erased its parcels within two seconds. The give-up then removed 20 of 20 files that had been acknowledged as carried.

**Cause.** Keepers erased up to both sites' watermarks, and a watermark also passes a write that has only a finding.

**Fix.** [One horizon](../one-horizon.md) bounds all erasing, and stands still from a failover until its repair has ended.

**Cost.** Parcels, journal, transactions' values and old revisions stay until the rejoin or the give-up has ended, where they used to go as the old site caught up.

**Test.** `test_a_witness_that_returns_keeps_the_only_copy_of_a_put`, in tests/simulation/test_erasing.py. The simulator's rule `custody` now judges each erasure.
