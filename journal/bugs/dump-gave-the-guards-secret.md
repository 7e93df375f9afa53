# A role that could dump the database could pass for the guard

**Found by** an independent check of the fix of K151.

**How it showed.** A role with `pg_read_all_data` and `BYPASSRLS` made its own proof, and deleted a file at both sites.

**Cause.** The database checked proofs by a secret that it kept in a table.

**Fix.** The database has only [the digests](../access.md) of each transaction's random proofs.

**Cost.** One more query for each commit, on the harness's connection.

**Test.** `test_a_role_that_only_dumps_the_database_cannot_pass_for_the_guard` in tests/adoption/test_access.py.
