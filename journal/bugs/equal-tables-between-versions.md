# Equal tables were refused between PostgreSQL 16 and 18

**Found by** independent checks of the gateway and of other systems' bug reports.

**How it showed.** `adopt` said that tables differed if they had a `NOT NULL` domain, or a rule that named a column `json`.

**Cause.** From 17 on, that `NOT NULL` is listed among the domain's constraints, and some more words are printed in quotes.

**Fix.** Both are taken out before the comparison, and the domain's `NOT NULL` is compared apart. The stored digests keep their form, so an upgrade marks no table as changed.

**Cost.** None.

**Test.** `test_the_same_definitions_compare_equal_between_versions_and_other_bounds_do_not`, in tests/stores/test_numbers_and_versions.py.
