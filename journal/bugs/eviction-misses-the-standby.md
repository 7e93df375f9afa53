# An eviction reaches only the writer's Django cache (open)

**Found by.** Reasoned in the project's own records.

**How it showed.** After an edit and `cache.delete` at the writer, the standby serves the older value until its timeout. Deleted rows are not
affected.

**Cause.** Nothing carries an eviction to the other site.

**Fix.** None. Voiding the standby's entries at every edit of a table would leave it almost no cache, and carrying evictions needs a new kind of
journal entry.

**Cost.** None.

**Test.** `tests/adoption/test_django_answers.py::test_an_eviction_reaches_the_standby_s_cache`, which is expected to fail.
