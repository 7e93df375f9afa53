# `rejoin` closed an acknowledged write as never committed

**Found by** an independent check of faults that the project's records had only reasoned.

**How it showed.** The old site came back on a backup from between the put's intent and its commit. The line ended as `removed`, and the file read 404.

**Cause.** That nothing showed a restore was taken for proof that there had been none.

**Fix.** A put is [acknowledged only once its outcome is safe](../acknowledging-later.md). Release 0.5.0 used [receipts](../receipts.md) instead, which a snapshot of the keeper's disk defeated.

**Cost.** A second round trip for each put.

**Test.** `test_no_put_is_acknowledged_that_could_be_taken_for_one_that_never_committed` in tests/simulation/test_custody.py.
