# Code that an owner adds while the harness plans a statement runs as the harness

**This bug is open.**

**Found by** a reading of [the confinement](../confining.md).

**How it shows.** A table's owner locks its index by `REINDEX`, and makes statistics on an expression that calls its own function. The harness finds no code in the catalog, and waits for the index while it plans its read. The owner commits, and the planner calls the function with the harness's rights. It takes no luck.

**Cause.** `CREATE STATISTICS`, `CREATE INDEX`, `CREATE CAST` and `ALTER DOMAIN` need no lock that conflicts with a read's.

**Fix.** None is built. These were weighed:

| Option | Why not |
| --- | --- |
| Look at the catalog again after the statement | The code has run by then, and can drop its own definition. |
| Take a stronger lock | Commits on one table would wait for each other and for autovacuum, and no lock covers a domain or a cast. |
| Have an event trigger lock the table at the end of those commands | The upgrade would need a superuser, and `CREATE INDEX CONCURRENTLY` commits before its end. |
| Confine every statement on another role's table | This would close it. But each commit would make a schema and a function, and only tables with code have been tried so. |

**Test.** `test_code_that_is_added_while_the_harness_plans_runs_only_as_the_owner`, in tests/adoption/test_access.py, is expected to fail. It makes the harness's read itself, on a connection of the harness's role.
