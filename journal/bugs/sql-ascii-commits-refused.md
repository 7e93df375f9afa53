# A psycopg connection with the encoding `SQL_ASCII` could commit nothing

**Found by.** A check of the project's assumptions against real stores.

**How it showed.** Every commit that changed an adopted table was refused as one that bypassed the guard.

**Cause.** With that encoding psycopg gives text as bytes, so the guard did not see that rows had changed.

**Fix.** The guard decodes the text of its own queries.

**Cost.** None.

**Test.** `tests/adoption/test_exactness.py::test_a_connection_with_no_encoding_commits`.
