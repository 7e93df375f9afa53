# A switch believed an earlier look at its new site

**Found by** `tests/readiness/test_unfit_sites.py`, once, at a load average of 81.

**How it showed.** The test took west's copy of Cassandra's accounts away. A dry run of a switch then passed, though `status` named the problem two seconds later.

**Cause.** There were two races, and the log cannot tell which was lost. The test changed the schema at east's node, and did not wait for west's to learn of it.
And a switch asked each question again, but took the earlier answer if the new one was slow:

| Question | It waited for | The earlier answer's age |
| --- | --- | --- |
| A store's settings and nodes | 0.3 s | Up to 5 s |
| Whether a node of the harness runs | 0.3 s | About 1 s |
| A guard's own trials, and its new connection | 0.5 s | Up to 15 s |

`check` waited longer for the first two, but could join an asking that had begun before it. The caches of vetting had no part: both commands try the stores on new connections.

**Fix.** Both commands ask for themselves and wait for the answer. A guard still answers a roll call within 0.5 s, but says that it is still trying, and the controller waits up to 12 s for it.
A guard that takes longer counts as unchecked. The test waits for west's node.

**Cost.** With a frozen node in the new site, a switch takes about 3 s longer to begin. The write pause is unchanged.

**What is left.** A guard that is silent for 1.5 s counts as gone. After a switch, the roll call does not wait for slow guards, since a real write has then gone through.
A process's word on its certificate files, and on the addresses that it doubts, may be a second old.

**Test.** `tests/simulation/test_slow_looks.py`. Its five cases all failed before the fix.
