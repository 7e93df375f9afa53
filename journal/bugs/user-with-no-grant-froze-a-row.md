# K155: a database user with no grant froze a row

**Found by** an independent check of what the code assumes of PostgreSQL.

**How it showed.** The user called `seal_rows` with a high version. The owner's DELETE of that row then got 40001 at every try.

**Cause.** `seal_rows` believed any version of the epoch.

**Fix.** It needs the guard's [proof](../access.md) for that very version, in that transaction.

**Cost.** A hash for each commit.

**Test.** `test_no_part_of_the_schemas_lets_a_user_in` and `test_a_proof_serves_one_purpose_in_one_transaction` in tests/adoption/test_access.py.
