# `check` failed for good after a move was taken back

**Found by** an independent check of new places.

**How it showed.** A third site took a seat and gave it back. `check` then objected to the keyspace that the first two share, and advised the setting that was already in force.

**Cause.** After any change of sites the journal carries all rows and content, whatever the file says. The check took that for the operator's choice.

**Fix.** If the file leaves content to the store, the keyspace may have replicas at the other member. Going back to the stores' own replication was rejected, since the rows' subscriptions have been dropped by then.

**Cost.** Such a pair still sends each page twice.

**Test.** `test_a_keyspace_may_be_shared_with_the_other_member_after_a_change_of_seats` in tests/stores/test_database_checks.py.
