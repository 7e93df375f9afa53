# A writer's temporary type ran as the table's owner

**Found by** an independent check of [the deputies](../deputies.md). It was there without them too.

**How it showed.** A role with only INSERT made a temporary domain named `text`, with a check. At its commit, the check ran as the table's owner, within the function of a generated column.

**Cause.** siteswitch computes such a column again as the owner, in the writer's session. A function seeks types in that session's temporary schema first, unless its own search path names `pg_temp`.

**Fix.** A table's code is not run in a session that has another role's temporary type, or a temporary relation with a cast or another's name.

**Cost.** Such a session cannot commit to a table that has the application's functions or domains, unless the object belongs to the table's owner. A type in a lasting schema [still gets through](../deputies.md#what-is-left).

**Test.** `test_a_writer_s_temporary_object_does_not_run_as_the_table_s_owner`, in tests/stores/test_other_roles_types.py.
