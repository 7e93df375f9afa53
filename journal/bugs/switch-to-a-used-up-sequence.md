# A switch went to a site whose sequence was used up

**Found by** an independent check that began from other systems' bug reports.

**How it showed.** A sequence had been widened at the writer only. The switch was done, and each insert then failed.

**Cause.** Nothing compared sequences.

**Fix.** `adopt`, `check` and a switch compare each one's type and bounds.

**Cost.** None.

**Test.** `test_the_same_definitions_compare_equal_between_versions_and_other_bounds_do_not`, in tests/stores/test_numbers_and_versions.py.
