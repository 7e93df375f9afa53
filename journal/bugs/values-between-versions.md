# Between PostgreSQL 16 and 18, one value stopped the standby's tables

**Found by** independent checks of the gateway and of other systems' bug reports.

**How it showed.** An infinite interval did, and so did the word "added" in a search column.

**Cause.** 16 has no infinite interval, and 18 has newer stemmers. Neither site knew the other's version.

**Fix.** Each database records the other's major version. The writer refuses an infinite interval while that is 16. While they differ, a generated `tsvector` is each site's own, as its searches need.

**Cost.** A composite value that has an interval is also refused if any of its text says `infinity`.

**Test.** `test_a_value_that_the_other_site_s_version_lacks_is_refused` and the one after it, in tests/stores/test_numbers_and_versions.py.
