# Does disk use level off?

The data does, in every store, and so does the journal. Four kinds of bookkeeping outlast a run of 30 minutes. The
[manual](earlier-figures.md#disk-use-under-steady-edits) has the figures of the last run.

In the first three runs, `storage/levelling.py` sent 700 writes a second to 2,000 pages and 100 files on a small lab: 90% edits, 5% files of 16 KB
and 5% deletes, each with an idempotency key. Other work shared the 32 cores and the disk, at load averages of 40 to 120.

## Two runs that we stopped

1. **Repeated sweeps filled the queue.** A deleted body was removed nine more times in a day, four of them in the first
   three minutes, and those stood in line before new work. After 5 minutes, 25,000 removals were overdue at one site. Now
   there are four repeats, and new garbage goes first.
2. **One slow store held up everything.** One loop retired rows and then emptied the queue, in batches that waited for both
   body stores. Garage took 12 to 16 s for 100 deletes, and Cassandra 0.3 s for 1,900. (This lab ran at a low priority.) The
   rows were retired only every few minutes, and reached 130,000 revisions where about 6,000 are kept on purpose. Deleted
   text stayed that long too. Now retiring and each store's sweep are separate duties.

## The third run

1,254,080 writes were acknowledged, and 3,727 were answered 503. Sizes are MiB at the writing site.

| Minute | 5 | 10 | 15 | 20 | 25 | 30 |
| --- | --- | --- | --- | --- | --- | --- |
| Revisions, rows | 8,253 | 8,327 | 9,591 | 11,037 | 11,183 | 10,358 |
| Revisions | 137 | 140 | 140 | 146 | 140 | 134 |
| PostgreSQL's log | 833 | 1,025 | 1,025 | 1,025 | 1,025 | 1,025 |
| A keeper | 34 | 64 | 93 | 113 | 114 | 114 |
| Cassandra's data | 29 | 39 | 38 | 46 | 70 | 82 |
| Idempotency keys | 32 | 64 | 96 | 127 | 160 | 191 |
| Removal queue | 20 | 36 | 54 | 72 | 91 | 108 |
| Garage's blocks | 244 | 482 | 707 | 930 | 1,146 | 1,360 |
| Garage's index | 27 | 54 | 77 | 105 | 130 | 156 |

- At most 6,300 revisions are kept on purpose, 3 for each key, besides each key's newest tombstone. The rest are the last
  few seconds of writes.
- The keeper levels off at its retention of a million records.
- Cassandra held under 100 MiB of 2 GB written. It still drifts up, as it keeps a tombstone for each removed body.
- Idempotency keys are kept for 2 hours, and deleted bodies stay in the queue for a day. Neither limit was reached.
- The harness removes the files: at minute 21 the bucket listed 5,650 objects (88 MiB) of about 44,000 written, nearly all of
  them waiting for a sweep that was under 3 minutes behind. But at minute 30 Garage still had the blocks of every minute
  that we looked at but the first. We did not find out why, or whether it catches up on a quiet disk.

## The fourth run

Two things had changed. Garage got four workers that never rest, where one had rested two thirds of the time. And a sweep that is
hours away now waits in a table that packs many to a row. We also cut uploads from 35 a second to 21, which one node is known to
keep up with, so this run does not show that 35 would level off. It had 8 cores to itself, and ran for 45 minutes: 1,886,387 writes were
acknowledged and none failed. `storage/levelling.jsonl` has every minute.

- Garage's blocks were level from minute 11, at 255 MiB at both sites. It frees a block ten minutes after its last use.
- The removal queue was level from minute 15, at 50,000 rows.
- The keeper, the revisions and Cassandra were at minute 45 where they had been at minute 25.

Idempotency keys cannot level off in 30 minutes, since the interface promises them for an hour. To see them expire, we cut their
time to 32 minutes just after minute 30 (`storage/shorten.py`). The rows then stood at 1,340,000 to the end. The table's size did
not: 199 MiB at minute 32, 235 at 38 and 39, and 250 at 45, about half as fast as before. We take that for space that waits for
vacuum, but stopped too soon to see it level.

## What a fault leaves behind

**One open finding stopped the collection of every superseded revision,** since a repair may fall back on an older one. Only the finding's own key needs that, so `retire` is now given those keys, and leaves their
entries in its queue. A bound on the version would have been simpler, but holds back every key just the same. Above 2,000 open findings a shard still stops, so that the list stays small.

**Void ranges stayed in the journal's state for good,** and made every later rejoin read all the old losses and put off its early repair. The scribe now drops them once both sites are members and have passed them. Three things
had relied on their staying. A restored database gets them from the older entries that it reads again, or in a full copy from the other site's table. A cache node that was away must pass a required mark. A repair asks the database.
