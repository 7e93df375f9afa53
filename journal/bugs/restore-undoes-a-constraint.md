# A restore undid a constraint unseen, or was mistaken for a migration

**Found by** an independent check of the fixes of K196 and K197.

**How it showed.** A database that was restored to before a CHECK took rows that broke it. An update of a key missed its cascade to a dropped table. A restore of the application's tables that broke off after its first `DROP CONSTRAINT` passed for a migration. And a migration that dropped a constraint stopped the site beside any `pg_restore`.

**Cause.** Of the rules, only new cascades were noted. Who had dropped a constraint was guessed from who was connected.

**Fix.** Any change to a table's shape or policies leaves a note with their digests. A restored table that differs from its last note is not served, unless it only lacks a column. These notes have a key of their own: among those of rewrites, one would make rows from before a later rename count as converted. The event triggers record each constraint that `pg_restore` itself drops, and nothing is served until it is back. A commit is refused if it changes a key that a dropped table follows.

A trigger on `sql_drop` would see dropped triggers and unique indexes too. We did not add one, since the upgrade would then need a superuser. So those are laid to `pg_restore` if they go while it is connected. A restore of the application's tables alone that breaks off when it has dropped only such rules, and none of the harness's triggers, still passes for a migration.

**Cost.** Between a migration and `adopt`, a commit describes each changed table twice more. That was not measured.

**Test.** In tests/adoption/test_dumps.py, `test_a_migration_beside_a_restore_of_another_table_stops_no_commit` and the three after it.
