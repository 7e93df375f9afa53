# A `--keep stranded` that a failover had lost could not be made again

**Found by** reading the code for [another bug](replay-overrules-a-choice.md), and then shown in the simulator.

**How it showed.** If the key had been edited since the failover, each try was refused, with the advice to run it again. With the old site gone for good, the stranded write could never be kept.

**Cause.** A choice has an idempotency key of its own. The database took the second try for a client's resend of a lost write, which commits only if the key is unchanged.

**Fix.** That rule skips a write whose condition has `below`, which marks a repair that has compared the key itself. The choice now has one.

**Cost.** None.

**Test.** `test_a_choice_that_a_failover_lost_can_be_made_again_after_an_edit` in tests/simulation/test_choices.py.
