# A role that could create in a schema had its code run as a table's owner

**Found by** [a trial of the rights](../checks/rights.md), whose fixes had left three cases.

**How it showed.** A table's generated column calls `helper(varchar)`, and means its owner's `helper(text)`. Another role makes `public.helper(varchar)`, and commits a row. Its function runs as the owner. So did an overload of one of PostgreSQL's own functions that was made just after the harness had looked for such.

**Cause.** The harness ran a table's code under a guess at the application's search path, and took a schema off it only once it saw a suspect object there. No look at objects can be complete, or stay true.

**Fix.** The path now depends on rights. It has only schemas in which nobody without the owner's rights may create, or has code. A table or a type of such a role's counts only if it has a namesake that it could be taken for: at first any did, and so a table that changed hands stopped the standby. A `GRANT` or `ALTER SCHEMA` that could open one waits for the transactions that have it on their paths, and a schema that has changed since a snapshot is left out.

Our first version left the schema out and ran the code anyway, naming only functions whose text mentioned something in it. An independent check broke that: with `citext` in `public`, an index's `$1 = 'admin'` quietly found the operator for `text`, and a query found a row at one site and not at the other. The older narrowing had the same fault. A temporary view could also have stood in for a table that was left out. So a function that seeks names by its caller's path is now not run at all while a likely schema is open. `adopt` and `check` name it, and the `GRANT` that would open the schema is refused.

We also thought of trusting the database's owner, as PostgreSQL's own advice does. But an application often owns its database, and would then reach any table that a superuser owns.

**Cost.** A database that was first made before PostgreSQL 15 lets everyone create in `public`. If its tables' checks, indexes, domains or defaults use PL/pgSQL, it needs a `REVOKE`, or a `SET search_path` on those functions.

**Test.** In tests/adoption/test_access.py, from `test_a_schema_is_not_opened_while_a_table_s_functions_may_seek_names_in_it` to `test_a_schema_is_opened_only_once_no_path_has_it`.

**A later easing opened it again.** To let another role own a table in the schema, a type counted only if it had a namesake. But the owner of a domain can rename it with no right to create, after the snapshot in which we looked.
An independent check showed that. Now only the types of tables, views and arrays need a namesake, and `test_a_type_that_another_role_could_rename_after_the_snapshot_closes_its_schema` holds the rest.
