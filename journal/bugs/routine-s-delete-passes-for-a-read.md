# A function's `DELETE` that matched nothing passed for a read

**Found by** reading Django's backend, in an independent check of the ways in.

**How it showed.** In autocommit, `SELECT purge()` succeeded without waiting until every reader knew of the earlier delete of the same rows.

**Cause.** Such a statement reached the guard only if the database refused it, and the database refuses only a change.

**Fix.** A `CALL`, or a `SELECT` that begins with a function, runs in a transaction that the guard commits. A procedure that commits by itself, and a `DO` block, still cannot.

**Cost.** A few more queries for each such statement.

**Test.** See `a_routine_s_delete_that_finds_nothing_waits_too`, in tests/adoption/answering.py.
