# An old snapshot put a deleted row into Django's cache

**Found by** an independent check of REPEATABLE READ.

**How it showed.** Outside a request, a transaction read one table. Another client's delete in a second table was acknowledged. The transaction then read that table, and cached the row that its snapshot still showed. Other processes were served it.

**Cause.** Each query took its table's token as it then stood, which was newer than the snapshot.

**Fix.** A transaction's queries take their tokens from before its first.

**Test.** `an_old_snapshot_caches_no_deleted_row`, in tests/adoption/answering.py.
