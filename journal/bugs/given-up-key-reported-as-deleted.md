# A key that `--give-up-on` removed was reported as deleted by a user

**Found by** reasoning about an earlier fix, and then shown in the simulator.

**How it showed.** If the command was cut short and the next repair came over two hours later, the line ended as `removed`, not `given_up`.

**Cause.** Only the removal's remembered request told it from a user's delete.

**Fix.** The tombstone carries that request as its data, and a key keeps its newest tombstone for good. The remembered request is still asked for, since a tombstone that a failover applied from the journal has no data. So the old fault needs such a failover too.

**Cost.** 16 bytes for each key that is given up.

**Test.** `test_a_file_that_giving_up_removed_is_not_taken_for_one_that_a_user_deleted` in tests/simulation/test_giving_up.py.
