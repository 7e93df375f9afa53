# A switch left an acknowledged `setval` in the journal

**Found by** `test_no_number_that_was_reserved_before_a_switch_is_issued_after_it`, in one run of two, once [the handoff carried the sequences' numbers](../late-writes-in-a-drain.md#adopted-tables).

**How it showed.** A client had reserved ids up to 5011, and the new writer issued 4010.

**Cause.** A commit that has moved a sequence tells the journal, and then commits. Only the commit notes the number in the old site's database, and it may come after the fence. A switch asked only that database.
The standby takes the journal's numbers every 2 s, and stops when it becomes the writer. Asking across the link had taken at least a round trip, which usually let the commit come first. A slow gateway would have lost that race too.

**Fix.** A switch also takes the numbers in the old site's last entry, as a failover does.

**Test.** `test_a_switch_takes_a_number_that_only_the_journal_has_yet` in tests/adoption/test_like_postgres.py.
