# A copied keeper that had been forced to vote was believed from then on

**Found by** a reading of [the fix for copied keepers](keeper-and-database-go-back.md), and then shown in the simulator.

**How it showed.** A failover with `--confirm-down` made a copied keeper vote, and that election broke off. The next try found a quorum, and its report said "complete" without an acknowledged write.

**Cause.** The doubt belonged to the one election that had lacked a quorum. The keeper forgot that it was a copy as soon as it voted.

**Fix.** It stays a copy, across restarts, until a scribe's entries have joined its chain or its peers vouch for it. Until then it counts in no quorum and grants no lease, so every try is forced as the first was.
We first had it tell the candidate that it was a copy. But a retry was then judged by other rules than the first try, and could ask for the wrong place in `--confirm-down`.

**Cost.** None.

**Tests.** `test_a_copied_keeper_that_was_forced_to_vote_is_still_doubted_in_the_next_election` and the one after it, in tests/simulation/test_old_disks.py.
