# A write that never committed was listed as lost

**Found by** the simulator, in seed 7100292 with `--lose-data` at `36441a22`.

**How it showed.** A transaction was placed, and the power failed before it committed. A failover applied it, as it must, but could not read its values: the writer had made a new sealing key after a restore, and the standby did not have it.
Its rows were listed as `lost`, which says that they had committed.

**Cause.** Whatever the journal counts as committed became a certain loss, also where only a recovery had decided so. An early put whose parcel could not be read just after its ruling was listed in the same way.

**Fix.** Such a write is `maybe_lost`. It still withholds its key, or keeps the tables from being served, and only an operator can give it up. A put is recorded as presumed, and a transaction's row keeps its placement.
A shard's record of such a row has no placement, so any hole that is listed again from that record alone is `maybe_lost` too.

**Test.** [test_unproven_commits.py](../../tests/simulation/test_unproven_commits.py) has both cases, which fail without the fix, and a control that is still `lost`.
