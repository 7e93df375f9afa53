# Adoption's first install could deadlock with the harness

**Found by** the whole suite: a test of a wiped writer failed once in three runs, with "deadlock detected".

**Cause.** The first install puts a trigger on `heads` and then one on `revisions`, and keeps both locks. A call that takes those tables in the other order closes a cycle, and PostgreSQL ends one of the two.
An upgrade already gave way and tried again, but a new schema was made outside that loop. Nothing is lost: `adopt` or the other call fails.

**Fix.** A new schema is made in the same loop.

**Test.** `test_adoption_s_first_install_gives_way_to_a_commit`, in [test_upgrade.py](../../tests/stores/test_upgrade.py).
