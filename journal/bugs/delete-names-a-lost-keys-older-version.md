# A delete that named a lost key's older version succeeded

**Found by** a review of the fix for K143.

**How it showed.** The delete's condition was false, and yet the newer write could no longer be replayed. A delete that named the lost version got 412.

**Cause.** Only puts asked whether the key is lost.

**Fix.** Both deletes get 503. One with no version still succeeds.

**Cost.** One more query for each delete that names a version.

**Test.** `test_a_delete_that_names_a_version_of_a_lost_key_is_refused_as_unavailable`, in tests/simulation/test_withheld_keys.py.
