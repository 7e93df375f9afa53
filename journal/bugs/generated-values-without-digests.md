# Generated values that a migration computed were not compared

**Found by** an [independent check](../checks/table-fixes.md) and a reading of [the digests of generated values](replaced-generating-function.md).

**How it showed.** A column was added while its function differed between the sites, and `adopt` passed. Once the function was replaced, an update of such a row got 22000. After `SET EXPRESSION` had made a listed row's values equal, `adopt` still named it.

**Cause.** Only a write gave a row digests. After a migration its head had none, or those of values that were gone.

**Fix.** `adopt` carries again each row whose head lacks the digests of the writer's values, and the standby compares those as usual. A row that is listed at the writer is left out, since its value there is not the committed one. Counting such rows in `compare_page` would have made `audit` fail after each upgrade.

**Cost.** `adopt` reads such a table once more. Its first run after an upgrade carries all the rows that 0.6.0 wrote there, which have no digests until then. We have not timed either.

**Test.** `test_adopt_compares_generated_values_that_are_newer_than_their_rows` and the two after it, in tests/adoption/test_access.py.
