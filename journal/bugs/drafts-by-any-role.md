# A role with no grant could mark a table as a draft

**Found by** a reading of the fixes for failovers in a migration.

**How it showed.** At the standby, a role with no grant prepared a `DELETE` on a table that was yet to be adopted, and called `note_drafted_tables()`. After a failover the new writer served no tables. The same role could mark every adopted table, by an `ALTER TABLE` of a temporary table whose CHECK changed `siteswitch.columns`.

**Cause.** A lock was taken as proof of a write, but PostgreSQL locks a table as it parses a statement, before it checks any right. And the event trigger believed a setting that it had made at the command's start.

**Fix.** A writer's lock counts only if the role may write to the table, or the backend's statistics show that it has. The event trigger follows only tables that the transaction holds exclusively, and whose columns have changed since it began. A role that may make or change a table which `adopt.tables` names can still make a draft of it, as a migration must. With `track_counts` off, a draft that a role writes only through another's function is not noted.

**Cost.** `ALTER TABLE` reads `pg_locks` once for each table whose columns it changes.

**Test.** `test_only_a_role_that_can_change_a_table_makes_it_a_draft`, in tests/adoption/test_drafts.py, and `test_no_setting_makes_an_adopted_table_a_draft`, in test_access.py.
