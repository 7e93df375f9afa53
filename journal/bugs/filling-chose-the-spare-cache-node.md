# A starting process put its cache entries on the spare node

**Found by** CI: just after a lab had started, held pages answered 503 once their database was killed. It failed in three CI runs, and in 2 of 12 other runs.

**How it showed.** Even in runs that passed, a web process had had to renew 4,550 cache entries, about its first two pages of filling.

**Two wrong guesses.** We first blamed a second auditor, for emptying the node again on a mark that it had read before claiming the list of nodes. We moved that read, saw three clean runs, and called it fixed.
It failed again. We then guessed that the reset's several steps voided the tickets. Neither guess had been measured. A log of every reset, ticket and fill settled it in one run: each node was reset once, and no fill was dropped.

**Cause.** At a start the auditors empty each cache node, and the nodes come to be believed some tenths of a second apart. A process whose own node was the later one took its tickets from the spare, and filled that.
A moment later its own node was believed. Reads ask only the first node that is believed, so those entries were never seen, until the second pass 10 s later. This happened to at least one process in both logged runs.
The test failed when it was the process that the test used, and the database died within those 10 s.

**Fix.** While it first fills itself, a process waits up to 5 s for a key's own node before it takes the spare's tickets. The time counts from when the spare could first have been used.
To insist on the own node for all of its patience would have left a process beside a dead node unready for 24 s, and its first pages unfilled.

**Cost.** A process that starts while its own cache node is dead is ready 5 s later. If the node comes later than that, it lacks the entries, as any restarted node does.

**Test.** `test_filling_puts_the_entries_on_the_node_that_will_be_asked` in tests/simulation/test_held.py fails every time without the fix.
