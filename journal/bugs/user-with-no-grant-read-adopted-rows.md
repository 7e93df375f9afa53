# K152: a database user with no grant read adopted rows

**Found by** an independent check of what the code assumes of PostgreSQL.

**How it showed.** `note` and `rows_to_carry` returned a whole row past row security, and `written_since` returned primary keys.

**Cause.** The guard works in the application's session, so its functions were open to that session's user.

**Fix.** Rows go only to a call that has the guard's [proof](../access.md). A migration's functions need a table's owner, and name keys only to one who sees every row.

**Cost.** One more query for each commit.

**Test.** `test_no_part_of_the_schemas_lets_a_user_in` and `test_the_upgrade_closes_what_the_release_left_open` in tests/adoption/test_access.py.
