# What an answer may claim

## The problem

Independent checks of 0.6.0 found 17 ways (K118 to K134) in which a client was told something of a delete, a commit or a resend that did not stay true.
Each way in had its own part of each rule, and earlier fixes had reached only the way that showed the bug.
Each rule now has one home, which [Internals](../docs/development/internals.md#what-an-acknowledgement-waits-for) lists, and tests/adoption/test_ways_in.py runs each sequence of faults against every way in.

## The choices

| Question | Options | Chosen |
| --- | --- | --- |
| How long is a resend doubted after an incomplete failover? | Until the other site rejoins or is given up, as before. Always for two hours. Or until there is evidence. | Until a rejoin whose keepers kept their disks, or else for two hours. The first undid deletes. The second would have followed every failover without a witness with two hours of 504s. |
| Who waits for the old writer's leases? | Each marked read asks a quorum. Or the new site's first writes wait. | The writes. It cost 3.1 s once in the simulator, where the other costs a round trip on every marked read. |
| Who removes a refused replacement's staged file? | Its process tries again. An auditor, after some time. Or an auditor, on evidence. | On evidence: the transaction's lock is free, and no note names the file. A process may die, and a timer could take the file from a slow transaction. |
| How is a lock told from data, when `add` made both? | Void whatever followed a read. Or only what followed a miss of that key and then a read. | The second. We tried the first, and a lock's next holder could no longer see its token. |

What a read may show has [its own entry](safe-reads.md).

## What went wrong

- We believed that a tombstone for an absent file replaces nothing, and wrote it at once. It exists for the case in which the other site has the file, and there it outlived a rollback.
- We compared every Django connection's server with the guard's, and so refused a second database for good.
- Two tests asserted bugs: that a give-up ends the doubt, and that the resend of a put which a delete replaced is refused.

## What is left

**A SQL `DELETE` that matches nothing leaves no tombstone,** so after an incomplete failover any `DELETE` keeps the rejoin from adding the old site's rows. They become conflicts.
The first such `DELETE` is missed if it comes between the rejoin's look and its replay.

**An application's own connection is checked only if it is passed to `expect_read`.** The guard sees no other.
