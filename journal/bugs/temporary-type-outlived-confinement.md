# Confined code left a type behind for the harness

**Found by** an independent audit of who can run code as the harness.

**How it showed.** A check made a temporary domain named `text`. The harness's next statement on that connection ran the domain's check.

**Cause.** PostgreSQL seeks types in `pg_temp` first, unless the search path names it.

**Fix.** Every connection's and function's path ends in `pg_temp`. Connections that need no schema no longer have `public` on theirs.

**Cost.** None.

**Test.** `test_no_table_s_code_runs_as_the_harness`, in tests/stores/test_planted_code.py.
