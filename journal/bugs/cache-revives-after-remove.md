# `adopt --remove` brought void cache entries back

**Found by.** An independent check of the clients and Django, on a lab.

**How it showed.** An entry that a delete had voided was served again, with its deleted row, after the removal and after the next `adopt`.

**Cause.** The tokens are dropped with the last adopted table, and an absent token equals the one from before the first delete.

**Fix.** Dropping them changes the era, and adopting a table changes its token.

**Cost.** The cache starts empty after the last removal.

**Test.** `tests/adoption/test_bucket_changes.py::test_what_was_cached_before_a_delete_stays_void_once_nothing_is_adopted`.
