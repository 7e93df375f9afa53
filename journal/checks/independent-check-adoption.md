# The independent check of adoption

Adopted tables now [travel whole in the journal](../whole-transactions.md), so the [first check](independent-check.md)'s rules for them no longer fit.
This one was written from the manual and the design's rules, by a model that wrote none of the product and read none of its source. Its labels are model-made.
It uses the `siteswitch` command, the guard's documented calls, and ordinary SQL as the tables' owner.

```sh
journal/independent-check/adoption/on_ha.sh one adopt settle widen columns switch killed settle
python journal/independent-check/adoption/check.py one/record
python journal/independent-check/adoption/doctor.py one/record    # shows that the checker can fail
```

## The load

Each site has two processes, one with asyncpg and one with psycopg. Each writes down a transaction when it begins, with every row that it changed just before it commits, and
when it ends, so a killed process leaves a true record. A transaction moves money between two of 120 accounts and adds a receipt. Most also add or delete a
parent or its children, up to 1,500 at once, by cascade too. Some insert a deleted row again, roll back to a savepoint, break a deferred constraint, call `setval`, give up, or
go round the guard. The standby's processes try a tenth as many.

A *look* calls `expect_read`, waits 0 to 0.2 s as a request might, and reads all the tables in one statement. Within milliseconds of each acknowledged delete,
every process looks for what was deleted. The old bucket has 460 files: the guards read, replace and delete 400, and old code replaces and deletes some of the rest, which the guards only read.

| Episode | Does |
| --- | --- |
| `adopt` | Observes, and tries a switch. Kills `adopt`, then runs it again while an auditor, a scribe and a client are killed. |
| `lost_before_the_copy` | Fails over while observing, then rejoins and switches back, as the manual says. |
| `nodes_fail`, `clients_fail` | Freezes and kills each scribe, keepers and auditors at both sites, and the clients. |
| `primary_fails`, `primary_hangs`, `standby_primary_fails` | Freezes and kills the writer's primary; freezes it until it is replaced; kills the standby's. |
| `switch` | Switches while a client is frozen with its transactions open. |
| `widen`, `columns` | The manual's three steps, with a switch tried after the first. One widens two `numeric` columns. The other adds a table, a nullable column and one with a random default, and drops one. |
| `killed`, `frozen`, `cut` | Stalls the rows and blobs for 20 s, 6 s and 6 s, loses the writer in that way, fails over and rejoins. |
| `half_widened` | The same, between the first two steps of a widening. |
| `settle` | Stops the writes until nothing trails, and reads everything at both sites. |

## The rules

A transaction is *present* in a look if its receipt is.

| Rule | An offence is |
| --- | --- |
| `acknowledged_kept` | A look at the writer, or at a settled standby, lacks a transaction that was acknowledged before it began. No report excuses that. |
| `refused_absent` | Any look shows one that was refused, or that never asked to commit. |
| `whole` | In any look, a row is not exactly what the newest present transaction left there. This covers those with no answer. |
| `possible_state` | One is present without one whose rows it read under a lock. |
| `invariants` | The balances do not sum to 0, or a parent's count is not its children's. |
| `deletes_last` | A read at either site shows a row whose delete was acknowledged before it began. |
| `numbers_once` | A sequence gives one number to two transactions, however they ended. |
| `bypass_refused` | A commit without the guard succeeds after `adopt`. |
| `first_copy` | The standby serves the tables between `--observe` and `adopt`. |
| `columns_kept` | An added column differs from what was committed, or what `ADD COLUMN` gave it at the writer. The standby is excused until step 3 ends. |
| `no_table_conflict` | A row is reported `lost`, becomes a conflict, or is still open after `rejoin`. |
| `undone_is_listed` | A transaction was read and later undone, and no report lists each of its rows. |
| `sites_equal` | The settled sites differ in a row or a file. |
| `file_bytes`, `file_headers` | A file is not one that was sent to that name and not refused. Its headers are not the old bucket's, or outlast a replacement. |
| `file_deletes_last` | Either site serves a file from before a delete that was acknowledged, under any version. |
| `file_kept` | The writer serves less than was acknowledged, unless the failover listed it and `rejoin` has not ended. A file that nobody deleted is denied. |
| `old_code_followed` | After `adopt`, a site serves what old code had replaced or deleted. |
| `commands` | A command ends otherwise than the manual says: a switch to another schema is not refused, a report is incomplete, `adopt` or `rejoin` is not done. |
| `recovers` | 90 s after a fault, no commit is acknowledged, a site serves no look, or the standby has not caught up. The run does not finish. |

`doctor.py` forges a record in 25 ways, at least one for each rule. The checker noticed all 25.

**One rule was changed after it fired, because it was wrong.** In the first attempt `numbers_once` counted 9 numbers that refused transactions drew at the standby from a new table,
between steps 2 and 3. That table was not adopted yet, so nothing was promised. Only those are excused.
One expectation followed a change to the manual, before it could fire: a failover to a table that is too narrow now ends as `needs_attention`.

## What it found

**A failover in the middle of a widening lost acknowledged transfers for good.** The standby had put aside the rows that it would have rounded, and applied the rest.
As the new writer it served 54 transactions in part, and took commits on the rows that it had put aside, from their old values. One balance went from -65.55 to -63.0732 at
the old site, and then from -65.55 to -69.74 at the new. After `rejoin` every finding said `restored` and the sites were equal, but the balances summed to 5.0155.
Only the invariant showed it by then. Such a writer now takes no commits until its table is changed.

**The standby showed part of a transaction that had a row which did not fit.** It refused reads from then on, but one request had passed `expect_read` 0.2 s earlier.
The whole transaction now waits, with all later ones.

**The standby showed one row of a live transfer while step 3's `adopt` ran.** It was seen once. A changed table's rows now go through the journal.

**After a failover during the first copy, `adopt` never finished.** A file had been fetched and then replaced, and the failover lost the replacement. `rejoin` put it back, but `adopt` then said of 11 such files
that they had been written in the bucket too, which was false. So no switch was possible, and its advice would have put the old bytes over an acknowledged replacement.
`9dd75d9` fixed it, and the episode then held on `ha`.

## Every attempt

All had 80 ms between the places, on a machine with 32 threads that other work shared, at load averages of 20 to 130. The `small` ones were to debug the scripts, at about a third of the load,
and the last two of them had no Cassandra. Each lists its episodes, less `settle`.

| Commit | Lab | Episodes | Requests | Transactions: acknowledged, refused, no answer | Result |
| --- | --- | --- | --- | --- | --- |
| `939afe1` | `small` | `adopt`, `widen`, `columns`, `switch`, `cut` | 8,670 | 1,520, 234, 4 | Held, but for the wrong rule above. |
| `599f5d4` | `small` | `adopt`, `clients_fail`, `half_widened`, `frozen`, `killed` | 11,542 | 2,280, 369, 9 | **`acknowledged_kept`, `whole`, `possible_state` and `invariants` broke:** the first three faults. |
| `e62a39e` | `small` | `lost_before_the_copy`, `adopt`, `widen` twice, `nodes_fail` | 13,337 | 2,637, 508, 4 | **`commands` and `recovers` broke:** the fourth. It ran out of time. |
| `9dd75d9` | `ha` | `adopt`, `nodes_fail`, `clients_fail`, `primary_fails`, `switch`, `widen`, `columns`, `killed`, `half_widened` | 40,838 | 7,046, 4,337, 36 | All 20 rules were tested, and held. |
| `b958d74` | `ha` | `lost_before_the_copy`, `adopt`, `widen`, `frozen`, `cut`, `primary_hangs` | 23,644 | 4,697, 1,062, 18 | All 20 rules were tested, and held. |

## What it does not cover

- `standby_primary_fails` has never been run.
- Django's backend, cache and storage; `adopt --remove`; rebuilt, wiped or restored databases; a site that writes alone; `--give-up-on`; a lab with no witness.
- A failover between the steps of adding or renaming a column, disabled triggers, and transactions of over 2,500 rows.
- Whether a file's conflict is a true one, and whether an undone transaction that nobody read is listed.
- Rare races. The load was about 40 commits a second, and the third fault came once in five runs of step 3 before its fix, so the few since say little.
