# Deletes stopped cascading as a restore began

**Found by** an independent check of backups and restores (K196).

**How it showed.** During `pg_restore --clean` at the writer, 9 of 127 acknowledged orders kept their child rows.

**Cause.** The dropped foreign keys were taken for a migration.

**Fix.** Nothing commits or is served while an event trigger of ours is missing: a restore drops those first, and makes them last. That evidence outlasts a restore that breaks off, which its connection does not. For a dump without them, they [record what it drops](restore-undoes-a-constraint.md).

**Cost.** Two looks at the catalogs and the sessions for each commit, not measured.

**Test.** `test_nothing_commits_from_the_first_statements_of_a_restore`.
