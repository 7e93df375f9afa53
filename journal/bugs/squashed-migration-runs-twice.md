# A squashed migration changed rows twice

**Found by.** A reading of the Django backend.

**How it showed.** One site ran a migration. The other became the writer, and ran it again as part of a squashed one.

**Cause.** A migration's note was known only by its own name.

**Fix.** A squashed migration also leaves a note for each that it replaces, and looks for theirs. If only some have one, it is refused, since neither keeping nor undoing its changes would be right.

**Cost.** In that case `migrate` must be run without the squashed migration.

**Test.** `tests/adoption/test_django_answers.py::test_a_failover_between_the_two_runs_of_a_migration_changes_no_row_twice`.
