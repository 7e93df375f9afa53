# `rejoin` closed an acknowledged write as never committed

**Found by** an independent check of faults that the project's records had only reasoned.

**How it showed.** The old site came back on a backup from between the put's intent and its commit. The line ended as `removed`, and the file read 404.

**Cause.** That nothing showed a restore was taken for proof that there had been none.

**Fix.** The site's own keepers take a receipt before a put is acknowledged, and only their word closes the line. See [receipts](../receipts.md).

**Cost.** Each put waits for a local keeper's disk. After a site's keepers have lost their disks, its puts in flight need `--give-up-on`.

**Test.** `test_an_acknowledged_put_is_not_taken_for_one_that_never_committed` in tests/simulation/test_custody.py, and tests/protocol/test_receipts.py.
