# A migration's step that failed at the standby was passed over

**Found by.** Reasoned in the project's own records.

**How it showed.** A `RunPython` step inserted a row and created a table. At the standby it met the writer's row and failed, and `migrate` said OK with no such table.

**Cause.** Any failure of such a step was put down to the writer's rows, which then stood in for all of it.

**Fix.** The writer's note says which steps changed nothing but adopted rows. Only those are passed over.

At first that was judged from the statements' text, with three regular expressions. They missed what a function does behind a `SELECT`, and what a trigger does. The database now counts the rows that the step has changed in any other table or catalog.
Outside a transaction it cannot, so there a statement that may write counts as having changed something else.

**Cost.** Any other step that fails on the writer's rows must be made safe to repeat. What a step does outside the database is not seen.

**Test.** `tests/adoption/test_django_answers.py::test_a_step_that_fails_at_the_standby_is_not_passed_over_unless_it_only_changes_rows`.
