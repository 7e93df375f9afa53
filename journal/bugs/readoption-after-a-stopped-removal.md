# After a stopped `adopt --remove`, `adopt` kept deleted rows at the standby

**Found by.** An independent check of the clients and Django, on a lab.

**How it showed.** The removal was stopped when only the writer had forgotten its revisions. Rows were deleted, `adopt` said that both sites held the same data, and a switch served those rows.

**Cause.** Both sites forgot at once, and `adopt` looked for a half-removed table only at the writer.

**Fix.** The writer forgets last, and `adopt` also refuses a table that is half removed at the standby, until `--remove` has been run again.

**Cost.** The two sites forget in turn, so a removal takes longer. That was not measured.

**Test.** `tests/adoption/test_generations.py::test_a_removal_that_the_standby_has_not_finished_is_not_adopted_over`.
