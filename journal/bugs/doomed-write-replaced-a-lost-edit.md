# A repair's write that never committed replaced a lost edit

**Found by** an independent check of interrupted repairs, at `35bcc30`.

**How it showed.** A failover lost an acknowledged upload, and a replay or a choice that was in flight above it. The upload's finding ended as replaced, and its bytes were discarded.

**Cause.** A key's lost writes were settled from the highest version down. The doomed write went first, from its source's row, and then counted as a later write of the same site.

**Fix.** They take turns by [basis](../basis.md). A write replaces only what its basis reaches, and a copy only if the journal says that it committed.

**Cost.** A lost replay waits for the other site if a user's write above its basis is lost too.

**Test.** `test_a_write_of_the_harness_that_never_committed_replaces_no_lost_edit`, in tests/simulation/test_second_faults.py.
