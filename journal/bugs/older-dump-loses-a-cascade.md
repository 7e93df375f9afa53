# Deletes did not cascade around the restore of an older dump

**Found by** an independent check of the fixes of K196 and K197.

**How it showed.** Children of deleted rows were served at both sites, after a restore to before their foreign key, and after the runbook's dropping of their table. A transaction could copy rows out of a table that a restore had made anew. And any `pg_restore` stopped a site whose migration awaited `adopt`.

**Cause.** Only rewrites and lost columns were noted as changes, a dropped table was ignored, and a remade one counted only if it was written. Any change beside a `pg_restore` counted as its work.

**Fix.** A table's description lists its rules and the tables that cascade to it. A new cascade is noted like a rewrite. While a table is dropped, those that cascade to it take no deletes, and while one is remade, nothing commits. Only a rule that has gone is laid to `pg_restore`.

**Cost.** Four more looks at the catalog for each table that a transaction writes, not measured. Other constraints, and updates, were [covered later](restore-undoes-a-constraint.md). Refusing every write beside a dropped table, as we first did, stopped plain inserts after a migration.

**Test.** Four tests in tests/adoption/test_dumps.py, from `test_a_table_that_is_made_anew_takes_no_commit` on.
