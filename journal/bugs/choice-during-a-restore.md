# A choice that was made while the writer's database caught up lost a write, or undid a delete

**Found by** an independent check of the operator's tools.

**How it showed.** `--keep stranded` said that the write was kept and wrote nothing. In another run it wrote over a delete.

**Cause.** The order believed a database that was not whole. A refused try left its request remembered, and a key with no row was taken to have no tombstone.

**Fix.** A conflict is settled only in a database that is whole, and a write to a key that had no row requires that it still has none.

**Cost.** The command must wait for the database.

**Test.** `test_no_conflict_is_settled_in_a_database_that_is_not_whole` in tests/simulation/test_custody.py.
