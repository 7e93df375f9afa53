# A migration that replaces a column was applied twice at the standby

**Found by.** An independent check of clients and connectors, after the list was made. It was never released.

**How it showed.** One Django migration added a column, filled it, dropped the old one and renamed the new. The standby then served each value converted twice.

**Cause.** The writer's converted values arrive under the old name. The standby's step converted them again, and was undone at once from heads that have no such column.

**Fix.** The rows that a step changed stay due until the commit, and are placed again there, in the table's final shape.

**Cost.** Those rows are placed once more. If the steps are in separate migrations and a row is written between the two sites' runs, then by the code it can be wrong at the standby until `adopt`. That was not tried.

**Test.** `tests/adoption/test_django_answers.py::test_a_migration_that_replaces_a_column_is_not_applied_twice`.
