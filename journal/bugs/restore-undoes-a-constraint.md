# A restore undid a constraint unseen, or was mistaken for a migration

**Found by** an independent check of the fixes of K196 and K197.

**How it showed.** A database that was restored to before a CHECK took rows that broke it. An update of a key missed its cascade to a dropped table. A restore of the application's tables that broke off after its first `DROP CONSTRAINT` passed for a migration. And a migration that dropped a constraint stopped the site beside any `pg_restore`.

**Cause.** Of the rules, only new cascades were noted. Who had dropped a constraint was guessed from who was connected.

**Fix.** Any change to a table's shape or policies leaves a note with their digests. A restored table that differs from its last note is not served, unless it only lacks a column. These notes have a key of their own: among those of rewrites, one would make rows from before a later rename count as converted. The event triggers record each constraint that `pg_restore` itself drops, and nothing is served until it is back. A commit is refused if it changes a key that a dropped table follows.

That left two cases. A restore of the application's tables alone passed for a migration if it broke off when it had dropped only triggers, policies or unique indexes. And a migration that dropped those beside any `pg_restore` stopped the site. Since 0.7.0 the rules are [listed as they are made](../definitions.md#rules-are-listed-as-they-are-made), which replaces both the record of dropped constraints and the look at who is connected.

**Cost.** Between a migration and `adopt`, a commit describes each changed table twice more. That was not measured.

**Test.** In tests/adoption/test_dumps.py, `test_a_migration_beside_a_restore_of_another_table_stops_no_commit` and the three after it.
