# Code that an owner adds while the harness plans a statement ran as the harness

**Found by** a reading of [the confinement](../confining.md).

**How it shows.** A table's owner locks its index by `REINDEX`, and makes statistics on an expression that calls its own function. The harness finds no code in the catalog, and waits for the index while it plans its read. The owner commits, and the planner calls the function with the harness's rights. It takes no luck.

**Cause.** `CREATE STATISTICS`, `CREATE INDEX`, `CREATE CAST` and `ALTER DOMAIN` need no lock that conflicts with a read's.

**Fix.** Those commands now [commit under a lock](../definitions.md#code-commits-under-a-lock) that a statement must get, or else run confined.

**Test.** `test_code_that_is_added_while_the_harness_plans_runs_only_as_the_owner` and the one after it, in tests/adoption/test_access.py.
