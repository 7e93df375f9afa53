# K51: a writer restored to before a table's adoption stopped protecting it

**Found by** an independent check of adopted tables and Django, used as an application would.

**How it showed.** Commits were acknowledged with version 0, and a switch that said none was lost left them behind.

**Cause.** Only each database knew what was adopted. An empty table has no heads to give it away, and the comparison of the sites took a table that either protects for protected.

**Fix.** The journal holds a generation of adoptions. A database of an earlier one serves and commits nothing until its auditors have given it the other site's adoptions. See [the design](../generations-of-adoptions.md).

**Cost.** After such a restore the tables wait for the other site's database, or for `adopt`.

**Test.** `test_a_writer_restored_to_before_an_adoption_protects_the_table_again` and `test_rows_that_the_harness_knows_nothing_of_are_left_for_the_operator` in tests/adoption/test_generations.py.
