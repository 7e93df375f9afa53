# A reader's `add` outlasted an edit's `cache.set`

**Found by.** An independent check of the clients.

**How it showed.** Edits called `save` and `cache.set`, and readers filled misses with `add`. After 10 of 10 edits the writer served the old text.

**Cause.** `add` replaced the void entry that waited for the commit, and the commit then spared the result as a lock.

**Fix.** `add` fails on an entry that waits for a commit. A committed `set` that finds its entry gone evicts whatever has the key, and a refused one removes its entry.

**Cost.** If the process dies before its commit ends, `add` fails on that key until it is set, deleted or times out.

**Test.** In `tests/adoption/test_django_answers.py`, `a_reader_s_add_never_outlasts_a_committed_set`.
