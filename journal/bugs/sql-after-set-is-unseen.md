# Raw SQL that began with SET counted as neither a read nor a write

**Found by** [an independent check of Django](../checks/django.md).

**How it showed.** After `SET LOCAL ...; SELECT ...` the cache went on serving a deleted row. After `SET LOCAL ...; DELETE ...`, a view that caught a database error answered 200 with its delete rolled back.

**Cause.** The backend judged a string of statements by its first word.

**Fix.** A string only steers the session if every statement in it does. In autocommit it gets a transaction if any of them writes.

**Cost.** None.

**Test.** See `sql_after_a_set_counts_as_a_read` and `sql_after_a_set_counts_as_a_write`, in tests/adoption/answering.py.
