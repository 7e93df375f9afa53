# A held page that listed a deleted file went down with the database

**Found by.** An independent check of the guard, Lorewiki and the read path.

**How it showed.** With the primary killed, such pages were 503.

**Cause.** Release 0.4.0 looked up a held page's files again, and a deleted one had no entry in the cache.

**Fix.** A held page now asks about its files only after a notice. This had been done before the bug was listed.

**Cost.** None.

**Test.** `tests/simulation/test_silent_stores.py::test_a_held_page_that_lists_a_deleted_file_outlasts_its_database`, which fails on 0.4.0.
