# Carrying each transaction in the journal

## The problem

Until 0.3.0 each row of an adopted table was a key like any other. Its name left the site before the commit, its value followed by
replication, and `rejoin` replayed what a failover had lost. A stock Wagtail site showed that this cannot be made right. With rows stalled and the writer lost:

- The delete of a page's only child was applied, since deletes always are, and its parent's update was lost. Adding a page there then failed.
- Eight actions of an editor made 23 conflicts, and a lost page could not be put back once it had a new sibling.

[The earlier entry](adoption.md) records five repairs to the grouping and the replay. Each closed one case, and the next check found another.
A commit already waited for the other site, so the rows now go with it.

## The design

A transaction is one intent. It draws a version for each of its rows and names them all, and its sealed values lie beside it in the entry.

| Question | Options | Chosen |
| --- | --- | --- |
| Who keeps the order? | Each reader of the journal stops at the first undecided transaction, as the design has it. Or the scribe holds a commit's record back until all earlier ones have theirs. | The scribe. The guard, the follower, the drain and the promotion then need no rule of their own: they apply what is committed as they read it, and a failover leaves out whatever is open. |
| Does replication bring the rows too? | Yes, and the higher version wins. Or no. | No. A new subscription starts ahead of the journal, and the stream brings transactions that a failover must leave out. Either shows the standby a part of one. It also sends each byte twice. |
| Must a refusal be safe before it is told? | | No. That is needed only if something may apply an undecided transaction, and nothing does. A refused one can at worst be listed as `maybe_lost`. |
| How is a left-out transaction recorded? | A `Loss` for each row, or its fate alone. | Its fate, from which each reader works out the losses. The losses of 200,000 rows would span 100 entries, and a scribe that died among them would leave a transaction half lost. |
| Where is the key? | In the configuration, or derived from the databases' passwords, or in the databases. | In the databases. The witness reads the same configuration, and passwords change. The writer's auditor makes a random key and gives it to the standby first, so there is no step to forget. |
| How are values erased? | Collect the journal early, or store the values apart. | Apart, in a table with `secure_delete`, and the write-ahead log is cut after each erasure. The names stay, so a restored database can still fetch those rows from the other site. |

The second and third rows depart from the design's rule 26, and the first moves one of its duties.

## The price

`siteswitch bench adopt`, one run each on the small lab at 80 ms. 0.3.0's figures are from a quiet machine with a million rows, and the new ones from a busy one
(load averages of 42 to 82) with 400,000, so only those that the link decides compare well.

| | 0.3.0 | Now |
| --- | --- | --- |
| A commit of 1 row, and of 100 | 97 ms, 121 ms | 186 ms, 193 ms |
| A commit that deletes | 238 ms | 314 ms |
| A commit of 10,000 rows | 1.7 s | 1.2 s |
| Commits a second from 64 tasks, and from 64 threads | 586, 270 | 286, 166 |
| 20,000 rows that had not arrived: failover, `rejoin` | 1.8 s and lost, 19 s | 5.7 s and none lost, 4.9 s |
| 200,000 rows updated, or deleted | Refused | 18 s, 12 s |
| The slowest other commit meanwhile | | 438 ms, 487 ms |
| Until the standby shows those | | 24 s, 18 s more |

## A large transaction

Three things would have let 200,000 rows stall everyone else.

- **The order.** Later commits wait for an earlier one's outcome. So a large one draws its versions, sends its values and adds its revisions first, and takes its place only then.
  It holds its rows' locks throughout and reads nothing more, so it cannot depend on any transaction that overtakes it.
- **The keys' locks.** There are 1,024, held to the commit, and it would take them all. Its revisions are added in one statement that takes none. The lock on each
  head's row orders it, and the other writers of heads now check that the head is still the one that they read.
- **The readers.** Each delete used to go to every lease holder. Now only the first does, since a reader waits for the whole transaction anyway.

The standby applies it in one statement, and later transactions wait there. If it or a later one deletes, the standby serves no reads meanwhile.
That takes 60 to 85 us a row, and the profile is flat: 43 to 59% adds the revisions and heads, their trigger included, and the rest places the rows. We left it so.

## A request is one transaction, and what follows it

`ATOMIC_REQUESTS` alone was not enough. Wagtail deletes a replaced image's file before its transaction commits, and deletes other files and writes redirects in `on_commit`.
A fence between those steps left half of a save.

| Option | Verdict |
| --- | --- |
| Run `on_commit` work inside the transaction | Mail would go out for a commit that is then refused. |
| Carry files' deletes in the transaction | It covers files only, and readers would need each one by name. |
| Send what is left to the other site | The process may have no way there, and a callback cannot be sent. |
| Delete files after the commit, and let a switch wait | Chosen. A commit with such work tells the scribe first, in a local call. A switch refuses new ones, waits up to 5 s for the others, and only then fences. Other writes go on meanwhile, and a site with no such work waits for nothing. |

One editor of `tests/adoption/test_wagtail.py` made 45 random saves with each setting, at 80 ms and load averages of 70 to 82. These are medians of 2 to 14 requests, in ms.
Deleting or replacing an image still pays for each file's delete.

| | Publish a page | Move one | Rename one | Delete one | Add an image | Delete one |
| --- | --- | --- | --- | --- | --- | --- |
| One transaction, two runs | 433, 420 | 337, 358 | 670 | 546, 531 | 486, 462 | 582, 982 |
| A commit for each step | 1,449 | 736 | 1,719 | 459 | 458 | 956 |

On the same site `clearsessions` deleted 200,000 sessions in 17 s, and the standby showed that 15 s later.

## What went wrong

- The simulator's promise merged a transaction's own versions into what it had read, and so passed with the scribe's order removed. Taking out the safeguard showed it.
- A restart that lost two open transactions had the first refused as absent, and the second, whose guard had already reported its commit, then recorded.
  The scribe now settles all that are placed together.
- Keepers erased values that only a site which had been given up on still lacked. That site could take over, and kept later transactions without them (seed 5).
- A transaction that stayed open through a failover and a move back committed on top of a row that had been undone (seeds 19 and 1096). We first took that for a fault of the
  simulated application, which makes no read check. It was real, and such a transaction is now refused.
- The scribe listed what it left out at its own site alone, so a failover just then listed it again (seed 54). Waiting until the outcome was safe did not help. Now whoever sets such a row aside lists it.
- An independent check failed over between the two steps of widening a column. The new writer served the rows that it could not replace, took transfers on top of them, and the
  balances no longer added up. We had kept the old rule that a misfit holds nothing else up. Now its transaction and all later ones wait, and the site serves no tables meanwhile.
  Only the placing waits. Stopping the follower instead would hold up every delete of a page, and the failover itself.
- A first key that was made while the other site was fenced never reached it. A failover back to that site could then read no values, and applied only the deletes (seeds 7001620 and 7001804). Transactions now wait until a fenced site has the key too, or has been given up on.
- Only a key's newest tombstone was kept for good. When a failover undid that one, the old site had forgotten the delete before it (six seeds, such as 7000627). The rows were right, but the heads differed.
- Rows that trade unique values were retried only 100 at a time, which left the others out of the standby's table for two seconds.
- An undone row falls back on its earlier revision, and during a table's first copy it may have none. So rows of a table that is still being filled are put back, as the copies are.

- A writer gave its first key to the standby, and died before it had kept a copy. The standby took over and sealed with it, and a failover back could open nothing (seed 10000092). The writer now keeps the key first, in a form that seals nothing.

## A database that was restored past erased values

It cannot apply those transactions, and used to apply the later ones and serve the result. With the old site down, that broke the one promise that adoption makes. The simulator did not see it, since its check was off after any restore.

| Option | Verdict |
| --- | --- |
| Stop at the first transaction that is lacking, and list all later ones as lost | The state is one that the writer had, but the later ones' acknowledged deletes come back. |
| Keep the values for longer | A backup can be of any age. |
| Leave the shard unpromoted | Adoption has one shard, so pages and files would be down too, and a rejoin needs a finished failover. |
| **Apply the later ones, and serve no tables until the missing rows are back or given up** | Chosen. No commit can have built on the hole, so the repair may put the rows back as they were, and nobody settles conflicts by hand. |

The state is derived from the losses, so it needs no step to clear it, and holds at both sites.

## What is left

- A failover that too few places answer cannot know the last outcomes. The deletes of those transactions stand, and their other rows become conflicts.
