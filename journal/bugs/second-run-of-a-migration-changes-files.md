# A migration's second run changed files

**Found by.** An independent check of the clients and Django, on a lab.

**How it showed.** A migration moved files and updated their rows. After a switch, the new writer's run of it deleted the files that the rows named.

**Cause.** The second run's changes to rows are undone, and those to files were not. Only a standby refused them.

**Fix.** The storage refuses to save or delete during such a run, so the step is passed over as at a standby.

**Cost.** None. [A step's own calls to the guard](migration-step-calls-the-guard-twice.md) are refused likewise.

**Test.** `tests/adoption/test_django_answers.py::test_a_failover_between_the_two_runs_of_a_migration_changes_no_row_twice`.
