# Numbers were handed out again after a takeover, a restore or a restart of their sequence

**Found by** independent checks of the gateway and of spare servers.

**How it showed.** Up to 65 numbers that `nextval` alone had drawn went to two clients each. A sequence that was restarted repeated its numbers until its transaction committed.

**Cause.** PostgreSQL logs one draw in 33, and only that one waits for the replica or reaches the journal. Sequences were put right only before an insert into their own table, and at the commit.

**Fix.** In each new life, and while it is made whole, a database passes 33 draws for each connection that it allows, beyond the highest number that anyone knows. A sequence is put right after `TRUNCATE`, at the end of a definition, and before an insert whose default uses it.

**Cost.** Each restart skips 66 times `max_connections` numbers, but no more than a sixteenth of those that are left. The margin does not cover a transaction that draws more than that and has not committed when its database is lost. Sending every draw through the journal would, at a round trip between the sites for each. Nothing runs before a `setval` backwards, or between it and a bare `nextval`, so that transaction can still repeat numbers.

**Test.** `test_a_database_that_has_forgotten_its_last_draws_goes_on_above_them` and the one before it, in tests/stores/test_numbers_and_versions.py, and `test_a_restored_writer_hands_out_no_number_again`, in tests/adoption/test_like_postgres.py.

An independent check of the fix found one more way, with no fault: `DISCARD SEQUENCES` before the `RESTART`, in the transaction that has already drawn. The fix relies on `currval`, which that forgets. It is open.
