# `rejoin` closed acknowledged writes when the old site was seeded from the new one

**Found by** an independent check of `ha` labs, seeded sites and rotation.

**How it showed.** 17 uploads that were answered 201 read 404, and their lines said that they had never committed.

**Cause.** The seed's watermarks were ahead, so nothing marked that database as replaced, and its lack of a row was believed.

**Fix.** A copy of the other site's database is [announced as gone back](k33-seeded-standby-keeps-stale-cache.md). And no database's lack of a row closes a line without the keepers' [word](../receipts.md).

**Cost.** As for K11.

**Test.** `test_no_put_is_acknowledged_that_could_be_taken_for_one_that_never_committed` in tests/simulation/test_custody.py.
