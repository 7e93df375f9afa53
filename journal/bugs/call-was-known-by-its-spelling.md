# Django's backend knew a call only by its usual spelling

**Found by** an independent check of the clients, on a lab.

**How it showed.** In autocommit at a lagging standby, `cursor.callproc("purge")`, or a `SELECT purge()` or `DO` after a comment, deleted nothing and succeeded. The row then arrived and stayed (A21, B4). With the standby down, `SELECT pg_catalog.setval(...)` and `SELECT setval(...) FROM "t"` succeeded, and after a failover the next id was 2 instead of 900001 (A6).

**Cause.** A statement got the guard's commit only if its text began with a call. The pattern skipped no comments, and left out every name that began with `pg_` and every query with `FROM "`, to spare the ORM. `callproc` never came to that check.

**Fix.** The rule is turned round. With comments and quoted text taken out, a query is a call if it names, anywhere, a function that is not known to be harmless. `CALL`, `DO`, `EXECUTE` and `EXPLAIN` always are, in any statement of the text. `callproc` takes the same path as `execute`.

Two other rules were considered and not tried. To wrap every query that is not `is_plain` would wrap the ORM's date and window functions. To spare whatever the ORM has compiled would miss a `Func` that writes.

**Cost.** A query with a function that the list lacks, such as one of PostGIS, pays for a transaction in autocommit. That was not timed.

**Still open.** A `DELETE` that matches nothing passes no guard between a raw `BEGIN` and `COMMIT`, or in `cursor.stream`. By reading, the same holds for a `setval` there, for `cursor.copy`, and for a function that the query does not name, as behind a view. A transaction around `stream` or `copy` would also take in the caller's own work on files, which needs the connection that the stream is holding.

**Later.** The patterns [went altogether](django-guessed-what-writes.md).

**Test.** `a_call_passes_the_guard_however_it_is_spelled` in tests/adoption/answering.py.
