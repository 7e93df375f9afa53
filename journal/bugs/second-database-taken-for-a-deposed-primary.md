# A second Django database was taken for a deposed primary

**Found by** an independent check of the fixes for K118 and K124. No release had it.

**How it showed.** An alias on another server got 503 for every query. And `none().delete()` was sent to the writer, while an empty delete on a view raised.

**Cause.** Every connection's server was compared with the guard's, and every empty delete sent a `DELETE`.

**Fix.** Only a database that has the harness's schema is compared. The `DELETE` is sent only for a table, and a filter that can match.

**Cost.** None.

**Test.** See `a_database_without_the_harness_is_no_deposed_primary` and `a_delete_that_can_name_no_row_is_no_write`, in tests/adoption/answering.py.
