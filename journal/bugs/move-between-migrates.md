# A move between the two sites' `migrate` changed the rows twice, or never let the migration run

**Found by.** An independent check of the clients and Django, on a lab.

**How it showed.** A migration multiplied prices by 100 at the writer. After a switch or a failover, `migrate` at the other site did it again, and every command exited 0. One that added a column and filled it was refused at the new writer for good.

**Cause.** Each site keeps its own `django_migrations`, so the rows travelled and the record did not. Whether to leave the rows alone was decided by who was the writer at that moment.

**Fix.** A migration with steps that change rows leaves a note in its own transaction. A database that has got that note from elsewhere runs the migration as a standby does, whatever its role.

**Cost.** Such a migration crosses the link even if it changes no row. One that an earlier release ran has no note. A migration that arrived from the other site, and is then unapplied with `--fake` and applied again, changes no adopted row, and logs a warning that says so.

**Test.** `tests/adoption/test_django_answers.py::test_a_failover_between_the_two_runs_of_a_migration_changes_no_row_twice`.
