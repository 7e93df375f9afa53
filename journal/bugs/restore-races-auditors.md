# A restore from a dump can fail beside the auditors

**Found by** the tests of restores, which had been [given three tries](../steady-ci.md).

**How it showed.** `pg_restore --clean` beside running auditors could exit with errors. We had blamed a deadlock, and have seen none in 227 restores with nodes stopped at random.
One of the first 34 on a writer failed, and for another reason: it could not make the primary key of `sealing_keys`.

**Cause.** A connection counts as vetted for 5 s, which can outlast a restore's dropping and making of the tables. An auditor then added a key to a table that had no index yet.

**Fix.** Each insert that Python sends with `ON CONFLICT` now names its index, so PostgreSQL refuses it until that exists. None of the next 126 restores failed, which is too few to prove much.

Those inside the functions of the schema `siteswitch` now name theirs too (`test_a_connection_that_was_vetted_before_a_restore_settles_and_commits_nothing`). So do those for adopted tables.

**Cost.** Not measured. Such an insert fails while a restore has yet to make its index.

**Test.** `test_a_connection_that_was_vetted_before_a_restore_puts_no_second_key_into_its_table`. Each restore in test_dumps.py has one try again. So has each of the 20 in `test_a_restore_beside_the_auditors_needs_only_one_try`, which seldom failed before the fix and so proves little by itself.
