# At a round trip of 1 s, the writer's gateway refused every connection

**Found by** K128's script, `read_shows_a_commit_that_a_failover_undoes`, which widens a moment with such a link. It had ended so once before, and we had suspected the busy machine.

**How it showed.** "This site cannot be sure that it is still the writer", though its read lease was valid. A read that is marked for the writer and names no epoch got the same.

**Cause.** On a slow link the leader lease ends before it is renewed, and the guard asks the keepers instead. It gave them 1 s, so no try could succeed.

**Fix.** It gives them 1.4 s, half of a read lease. A try that is lost still leaves time for a second.

**Test.** `test_a_round_trip_of_a_second_only_delays_a_read_that_needs_the_writer`, in tests/simulation/test_own_writes.py.
