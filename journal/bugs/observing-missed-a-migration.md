# `adopt --observe` did not list a migration that adoption would refuse

**Found by** the review of the last wrong answers.

**How it showed.** An `ALTER TABLE` that changed values passed unlisted while its table was observed.

**Cause.** An observed table has no heads to compare the values with.

**Fix.** Each command that rewrites an observed table for a column's type is listed, as `ALTER TYPE`.

**Cost.** One that keeps every value is listed too.

**Test.** `test_observing_lists_a_change_of_type_that_may_change_values`, in tests/stores/test_kept_tables.py.
