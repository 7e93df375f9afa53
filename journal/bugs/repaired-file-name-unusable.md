# A restored Django file could never be saved under its name again

**Found by.** An independent check of the clients and Django, on a lab.

**How it showed.** After a rejoin had restored a file, a job that deleted and saved it always got another name.

**Cause.** A name stayed taken if it had ever been lost, however that had ended.

**Fix.** It stays taken only if its newest lost put was not restored.

**Cost.** None.

**Test.** `tests/adoption/test_django_answers.py::test_a_failover_between_the_two_runs_of_a_migration_changes_no_row_twice`.
