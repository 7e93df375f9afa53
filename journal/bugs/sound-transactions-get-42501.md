# K179: sound transactions were refused as bypassing the guard

**Found by** an independent check of the SQL gateway.

**How it showed.** 42501 followed two SET CONSTRAINTS in one statement, a left-out table's deferred trigger that wrote to an adopted one, and RESET ALL before COMMIT.

**Cause.** The fence took its second run in a statement for the commit. The guard looked for rows only if a setting said so.

**Fix.** The fence also checks that it is deferred as it runs. A table with a deferrable trigger sets that setting, and a lock stands in for it after RESET ALL.

**Cost.** None measured.

**Test.** `test_checking_constraints_twice_in_a_statement_is_no_commit` and `test_deferred_triggers_run_as_at_a_plain_commit` in tests/adoption/test_like_postgres.py.
