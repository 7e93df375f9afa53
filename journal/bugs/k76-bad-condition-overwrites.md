# A condition on `None` overwrote any version

**Found by.** An independent check of the guard, Lorewiki and the read path.

**How it showed.** `Condition(one_of=(None,))` was acknowledged over a version that it did not name. Other bad values failed the rest of their batch.
By the time of the fix, a put with a body was already stopped by its early look at the condition, and other writes were not.

**Cause.** Nothing checked the arguments, and in SQL the comparison with NULL was not false.

**Fix.** Every argument is checked and copied before the write begins.

**Cost.** None.

**Test.** `tests/guard/test_sync.py::test_a_bad_argument_is_refused_and_fails_no_other_write`.
