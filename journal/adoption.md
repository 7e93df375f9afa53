# Adopting tables that the harness does not own

Since 0.4.0 transactions [travel in the journal](whole-transactions.md). What is said below of grouping and replaying them is why.

## The problem

The harness knew one table, its own, in which a key's revisions are only ever added. Replication, the fence, the report and the repair
all lean on that: they can act in any order, and a lost write can be moved aside. An application's tables are updated in place, have
unique and foreign keys, and change several rows in one transaction. The site must not stop while they are taken in.

## Options

Only the third was built, so the first two are argued and not measured.

| Option | Why, or why not |
| --- | --- |
| Have the application keep its data in the harness's table. | No joins, constraints or ORM. That is a rewrite, not an adoption. |
| Replicate its tables with PostgreSQL's own publication. | The cheapest in space. But one row that breaks a unique key stops the whole stream; a delete cannot run ahead of it; and the old site keeps no earlier image from which to undo a lost update. The report and the repair would each need a second form. |
| Make each row a key. Triggers turn a transaction into revisions at the writer, and revisions back into rows at the standby. | Chosen. Everything above the store is unchanged. Each row is stored again, and its lock is held for a round trip. |

## What follows from it

- **The intents come at the commit.** Only then are the rows known, cascades and the application's own triggers included. Statement triggers
  note names, and the rows are read once, at the end. The guard runs the deferred constraints first, so a doomed commit leaves no intent.
- **The fence is a deferred trigger**, which refuses a commit that still has unsealed changes. Observing is the same trigger, counting.
- **A row that does not fit waits in a list.** Revisions arrive in any order, so a unique value may be taken for a moment. Failing would stop
  replication, and dropping the row would be silent.
- **A transaction's delete waits for its fate.** A lone delete is applied by a failover unless it is known to be refused. For a transaction
  that would turn an undecided change of primary key into a lost row.
- **Sequences are odd at one site and even at the other.** Copying their values at a switch would serve a planned move. After a failover
  it would hand out the numbers of lost rows again, and each replay would be a conflict.
- **The first copy keeps no position.** It gives a revision to each row that differs from its head. So resuming, auditing and carrying a
  schema change across are one loop, at the price of reading the table again.
- **A bucket is copied, and not used in place**, since the harness names each body by its version. Until the copy ends, whoever touches a key
  fetches it first, so the application can move to the guard before it.
- **Django's cache is voided by table.** The harness cannot know which rows went into an entry, but it sees which tables a request read.

## What went wrong

- Pages of the first copy were sized in rows, which a table of large rows cannot bear. They are sized by the last page's bytes.
- A replay that got no answer was taken for a conflict. So was one that only needed a migration.
- Cached whole numbers were stored bare so that `incr` would work, and so outlived a delete. Now only `incr` makes one bare.
- Observed tables were known only to the writer, so the empty standby passed for a copy. [A new user's try](newcomer.md) found it.
- An unfinished bucket was marked at both sites. After a failover in the middle, `adopt` asked for a switch back, and the switch asked for `adopt`.

[The manual](../docs/adoption.md#what-changes-for-the-tables) has the timings. The slowest case for its size is a bucket of small files, at about 120 a second
on an overloaded machine: each is a write of its own, and is then copied to the standby.

With the machine quieter, the same 5,000 small files took 16 s, or about 300 a second, with no change to the code. Most of that gap had been the load.

## Where a bucket of small files spends its time

We guessed at the harness: a journal entry, a commit and an eviction for each file, and a wait at the end of each page of the listing.
We timed each stage inside the command, and the same blob store with no harness. Each run copied 5,000 new files on the small lab,
at load averages of 72 to 123, so only the ratios carry over.

| | 16 KiB files | 2 KiB files |
| --- | --- | --- |
| `adopt`, seconds | 33, 43, 39, and 36 under the profiler | 13, 17 |
| The store alone: 5,000 uploads and then 5,000 reads, 128 at once | 30, 23 (before the last two) | 5.8, 5.4 |
| One file's read from the old bucket, mean ms | 285 to 424 | 36 |
| Its upload | 286 to 366 | 78 |
| Its intent | 98 to 109 | 108 |
| Its commit and eviction | 11 to 17 | 23 to 26 |

The guess was wrong. With 16 KiB files the store is the limit: Garage alone took 130 to 270 uploads a second, with 8, 32, 128 or 384 at once.
It took 1,300 to 1,500 of 2 KiB, which it keeps in its index and not each in a synced file. The command's own profile is flat, at 1.5 to 2.8 ms
of CPU for each file.

| Option | Verdict |
| --- | --- |
| 384 files at once, not 128 | With 2 KiB files, 22 and 15 s against 13 and 17. The time moved to waiting for the standby. A longer queue also stands in front of the application's own uploads. |
| No wait at the end of each page | Not built. The 128 workers were idle for at most 6% of the time. |
| Have the store copy the object itself | Not built. The bytes must be read for their digest anyway, and the S3 client copies only within a bucket. |

So the copying stays as it is.

## A transaction kept without the one that it built on

A failover undid everything after the first transaction that was *known* lost. Reading suggested that one of unknown outcome needs the same,
and real stores showed it. A guard commits a transfer from 70 to 71 and dies before it tells the scribe. A second transfer, from 71 to 72, has
its fate, so an auditor copies it. After the failover the three balances were 100, 100 and 101, and the report named row 70 alone.

| Option | Verdict |
| --- | --- |
| Copy no transaction while an earlier one is open | Then a row that is present came in commit order. But a skipped stream, a full copy and a fetch of a newer head each break that order too. Not built. |
| Undo only those that share a row with it | A foreign key, or a value that was read, is a dependency with no shared row. |
| **Undo everything after it** | Taken. An intent stays open for at most about 3 s, so that much more may be reported and replayed, though it had arrived. |

The same script found a second fault by reading. `reconcile --give-up-on` groups rows by their stranded revisions, and the first transfer has none,
so it would have replayed the second alone. A loss does not store its transaction. Adding that needs a migration, so when giving up, any
row with a lost write that no site holds makes its group a conflict.

## Parts of transactions at the standby

The independent check summed balances at the standby, 3 s after a stall of rows ended, and found 188 rows that did not add up. That was once in about
1,100 looks, and never at the writer. The manual had warned only of deletes coming first. But the auditors copy by slice and in steps, and
a new subscription starts ahead of them, so any row can come before any other.

| Option | Verdict |
| --- | --- |
| Copy each transaction in one statement | A later transaction still shows an earlier one's change to a shared row, without its other rows. |
| Refuse reads while a copied row lies above the watermark | It misses the rows that a new subscription brings, and a copy that lands between the check and the query. |
| Place rows in the tables only up to the watermark | Deletes must still go first, or the standby must refuse all reads until the rows have reached the last delete. A failover would have more to do before it opens. |
| Say that the standby is no snapshot | Taken. The promise on deletes already rules one out, short of refusing reads whenever rows trail. |

We built none of the first three.

## A deleted row joins two transactions

Under load, one lost transaction moved money and inserted a note, and a later one deleted the note and moved money between two other accounts.
The first became a conflict and the second was replayed: a voucher redeemed that was never issued. Groups were made only of keys with an open
finding, and a deleted row has none. Now every row of a transaction joins its group: the lost ones from `losses`, and the deleted ones from
their tombstones. `tests/adoption/test_losses.py` has the pair.

That left three holes, since a transaction was known only by its stranded rows. Each gave a wrong balance on real stores.

- One whose rows were *all* deleted, such as the exchange of one voucher for another that is then redeemed, did not join its neighbours.
- When giving up on a site, nothing said that a deleted row had come from a transaction that was gone.
- A row that is deleted, added and deleted again keeps only its second tombstone, so the first transaction's link was swept away.

| Option | Verdict |
| --- | --- |
| Read the transactions from the old site's tombstones | They miss one that only added rows, and are not there when giving up. |
| Take losses with consecutive versions for one transaction | A tombstone that has been swept looks like the end of a transaction. |
| A new column in `losses` | It stalls a rolling upgrade. |
| Keep each loss's place and its transaction's size in `expected` and `size` | Taken. A row of a table uses neither, and older processes ignore both. An intent grows by one byte. |

Nothing names the row of a swept revision. It can only be one that was deleted later, so its transaction joins all of those. That may make
needless conflicts where an application deletes the same primary key again and again. Losses that an older release recorded are grouped as before.

## A writer with empty tables

The independent check wiped the writer's database and followed the manual: create the tables, and run `adopt`. In between, the writer served the
empty tables, and the guard acknowledged 1,281 commits that no trigger had seen. `adopt` then refused, for those rows. Our tests had wiped only the standby.

There were two wrong guesses. Reads at the writer were let through "since a report lists what is lacking", but no report lists a table that is not adopted.
And a commit with no trigger was taken for a change to tables that nobody had adopted, which is also what a lost trigger looks like.

| Option | Verdict |
| --- | --- |
| Refuse whenever `adopt.tables` names a table that is not adopted | The application must run on the guard before the first `adopt`. |
| Note the tables as unfinished when `adopt` installs its schema | It misses a backup from before a table was adopted. |
| Refuse while the harness holds live rows of a table that is not adopted here | Taken. It needs no new state. |

That search took `expect_read` from 0.24 to 0.58 ms, in one run each, and to 0.9 to 1.1 ms with 50 tables. But once the schema is there, a row that arrives
for such a table is listed as unplaced. So a process now searches once in each life of the database and the schema, and again whenever a row has no place.
With 50 tables it takes 0.24 to 0.45 ms, in three medians of 3,000 calls at a load average near 50, with the stores on a RAM disk. The benchmark, with its two tables, gave 0.29 ms at a load of 80. A commit that wrote something and has no intent now costs one more query. Django's `migrate` is exempt, since it must make the tables.
A failover to a site whose first copy is unfinished used to serve half a table, and now serves none.

## Refused transactions kept the missing rows out

In one of five restores of the writer's database, the independent check saw the site refuse all writes for 70 s, until it failed over. Each of the application's
twelve connections locked rows, waited 2 s for the database to take its commit, was refused, and began again. The auditors wait only half a second for a lock.

| Option | Verdict |
| --- | --- |
| End the transactions that hold the rows, as at the standby | The database does not know that it is behind, and at a healthy writer they must not be ended. |
| Check before each transaction begins | It misses applications that call only `commit`. |
| After one such refusal, a guard checks before it journals | Taken. A refused transaction then holds its locks only for its own statements, and a healthy site pays nothing. |

An application that kept those rows locked by itself still held the site up, until [the first option was taken after all](bugs/locked-rows-hold-up-a-restored-writer.md).

## A migration while rows are on their way

Our tests had migrated only when both sites were level. With rows stalled across the migration, and then a failover, three things went wrong.

| What happened | Now |
| --- | --- |
| A column was renamed at both sites before an update to it arrived. The new writer kept the old value and reported the row. `adopt` then took the table as the truth, copied the old value over the new at both sites, and said `done`. | `adopt` copies a row that does not fit only if the table agrees with it in every column. It cannot tell a rename from a drop and an add, so both need the old column back for a moment. |
| Django adds a column with a default and drops the default at once. A lost insert from before that broke `NOT NULL`, and became a conflict that could not be kept. | It gets `attmissingval`, which is what PostgreSQL gives the older rows. A rewrite of the table forgets that value, and the row then needs a default. |
| A lost write set a new column. Undoing it placed the older revision, which lacks the column, so the lost value stayed. | Such a row is removed and inserted again. |

The independent check added a fourth. Lost rows with a column that both sites had since dropped stayed open for good, and `rejoin` advised giving them up. Such a column is now
left out, unless it may be a rename, and the advice names the column.

We did not reset every column that a revision lacks. While a column is dropped at the writer and not yet at the standby, that would blank values that the standby still serves.

## A conflict that left one row behind

The independent check then saw one row of a transfer replayed alone. We first suspected the grouping, which had changed that day. The grouping was right, and the whole group had become a conflict.
But a finding ends only once its key is fit to serve, and that row's older revision did not fit its table. So the others were recorded as conflicts and it stayed open. A group is drawn from the
open findings, so the next pass found a group of one, with nothing changed since, and replayed it. A store's fault while one member was being settled would have done the same.

| Option | Verdict |
| --- | --- |
| Record the conflict though the row does not fit | Its finding is the only line that says so. It also leaves the case of a fault. |
| Look for conflicts among the members that are no longer open | The operator may have resolved them by then. |
| Record a group's conflicts in one statement, and only if every member ends | Chosen. The others stay open until the row fits. |
