# Catching up, failing over and repairing in less time

Every figure is one run of `catching-up/timeline.py`, which wraps `siteswitch bench`, on a 32-thread virtual machine that ran
nothing else. Its host was shared, and no runs alternated, so a difference of a tenth means little. The lab's servers were also
tuned between the first run of each table and the rest.

## A switch that starts 30 s behind

It took 103 s. The lag of each store through the switch showed why.

- **Rows.** One PostgreSQL worker applies the stream. It took under twice the write rate, and so gained less than a second a second.
  The auditors could copy far faster, but waited for as long as anything was arriving.
- **Content.** Cassandra's hints trickle in, and that too counted as arriving.
- **Files.** As the watermarks rose, both sites swept the superseded files, and the standby's blob store fell 21 s behind again.

| Arrangement | Command, s | Pause, s | Client errors |
| --- | --- | --- | --- |
| Copy content that only trickles, and only each key's newest body | 107 | 1.53 | 262 |
| Copy everything after 5 s, drop the stream's backlog, sweep nothing during a switch | 66 | 0.38 | 0 |
| And a batch that turns 5 s old while it waits is copied too | 25.3 | 0.35 | 0 |
| The same from 50 s behind, with 96 files in flight in place of 48 | 32.7 | 0.32 | 555 |
| **From 30 s behind, with 256 pages in flight in place of 512** | 25.4 | 0.36 | 0 |

An earlier try at copying after 5 s had given 78 s and a longer pause. It left the stream as it was, so at the fence the stream was
still delivering rows that had been copied long before. Now the rows lane subscribes afresh once it has copied a late backlog. That
is the path that a lost slot already took, and the journal names every row in the gap.

In the 66 s run the rows and cache watermarks stood still for 35 s, until the heir took the work over. We did not find the cause.
The next change may or may not have removed it. It did not recur in three runs, in two of which we watched for slow statements and saw none.

The 555 errors were refusals of pages, 6 to 12 s into the switch. Each copy is also a read and a replicated write at the writer's
Cassandra, so we halved the copies in flight. That cost no time. We did not run it again from 50 s behind.

The target of 20 s is still missed. The switch keeps 24 or 25 of the 32 threads busy, and no single process is at its limit.
Reading the peer's content in batches is the next thing to try.

### With lanes that back off

These runs alternated, between `4657207` and the [new lanes](congestion.md), which also read the peer's content sixteen bodies to a request, with 384 in flight.
The host was starving the machine, by a different amount in each run. Every verdict was `pass`.

| Lanes | CPU-seconds spent waiting for the host | Command, s | Pause, s | Client errors |
| --- | --- | --- | --- | --- |
| Old | 180 | 26.3 | 0.52 | 0 |
| New | 614 | 49.3 | 0.83 | 2,133 |
| New | 768 | 48.4 | 1.01 | 72 |
| New | 840 | 79.1 | 1.31 | 5,854 |
| Old | 871 | 58.1 | 0.93 | 11,845 |
| Old | 1,498 | 115.9 | 5.71 | 27,546 |

The times follow the host, and show neither a gain nor a loss. The target is still missed, and the new lanes have no run on a quiet machine.

No one store is the limit: content and files both trailed until the last seconds. In the new runs the window on the standby's Garage kept narrowing, so its
requests took over half a second, while that on its Cassandra was mostly wide open. An auditor used half a core. With no other load, content is copied at 3,000 to 5,000 pages a second
([copying.py](catching-up/copying.py)), and batched reads saved no processor time there. What to try next is the blob store's rate of uploads, and not letting the
heir take the files over while they are still seconds behind: their lag rose again at the end of every run.

### What held the copies back

We logged each phase of each step, and the windows once a second. All of this is from a machine that other work overloaded three to six times, with the
lab in memory, so it shows mechanisms and no more.

**The pacer.** It halved the copies in flight whenever one look found this site's keeper 60 ms behind the other's. With the link idle, 12 of 193 looks did,
and only once two in a row. Each look in between gave back 5%, so the limit stayed at 4 to 20 copies throughout. The window on the other site's store grows only
while requests wait for it, so it stayed at its narrowest too. At 1,000 writes a second, files took 46 s to catch up, and 17 s with the pacer off (one run each).
The pacer now [wants a second look](congestion.md), and in the one later run whose log we read, it never left its upper limit.

**Taking turns.** A content lane looked for 2,000 bodies, then fetched the missing ones in waves, and stored each wave while little was on the link. A third
of those that it looked for had been deleted since. Now it asks the rows about deletes first, and works on two parts of 350 at a time. These are the seconds
to catch up with 28 s of the standard mix at 900 writes a second, with no load meanwhile, on one lab and mostly in turn:

| | Content | Files |
| --- | --- | --- |
| One step at a time | 19.2, 15.9, 17.2, 23.6, 23.0 | 9.1, 10.2, 8.0, 12.0, 10.0 |
| **Two parts at a time** | 11.0, 16.3, 18.7, 19.4, 15.5 | 7.9, 10.8, 11.0, 9.5, 10.4 |

The ranges overlap. Files, in parts of 64, gained nothing, since one lane already keeps Garage busy. They still go a step at a time.

| Also suspected | What we found |
| --- | --- |
| A hot spot in the auditor | None. A copy costs it about 0.3 ms, spread over the driver, three windows and the event loop. |
| Cassandra doing the work twice | It does. Each copy is replicated back to the writer, and its hint still arrives later. The keyspace spans both sites, so no write stays in one. |
| Looking for files that are then copied anyway | A tenth to a third of a step, and the other lane uploads meanwhile. It must stay: in Garage a second upload that breaks off leaves no copy. |
| A slow start | 2 to 3 s for content, mostly a new session to the other site's Cassandra. Files began within a second. |

**Skipping what `retention.revisions` would remove anyway** was not built. These are the bodies in 30 s of the standard load, from drawing its keys:

| | Written | Not deleted since, as now | Each key's newest three | Each key's newest |
| --- | --- | --- | --- | --- |
| Pages | 54,000 | 36,600 | 25,400 | 13,600 |
| Files | 3,000 | 2,140 | 1,740 | 1,060 |

Deletes already spare us most of a busy key's versions. To skip one safely, the three after it must be whole here before the mark passes it, and so a lane
would have to copy out of order, or hold its mark through the whole backlog. That would save a fifth of the files.

### On a quiet machine

`bench behind`, with the same logging: one run from before both changes, then three with them. Every verdict was `pass`, with no failed write.

| | CPU-seconds waiting for the host | Command, s | Pause, s | Write p99, ms | Caught up after, s: rows | content | files |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 95 | 31.7 | 0.38 | 753 | 24 | 26 | 24 |
| After | 126 | 25.3 | 0.30 | 471 | 23 | 21 | 21 |
| After | 14 | 23.9 | 0.39 | 465 | 21 | 23 | 19 |
| After | 27 | 24.0 | 0.30 | 452 | 23 | 19 | 16 |

The last three columns are from samples 2 s apart. An earlier run of the old code took 26.2 s, so the gain may be smaller than this suggests. **The target of 20 s is still missed.**

Here the pacer had one false alarm, in the old run, which held it at 100 copies or fewer for the second half. The lanes copied about 38,000 rows, 33,000 pages and 3,900 files. Pages that
were looked for fell from 111,000 to 66,000. An auditor used 0.7 of a core, and a fifth of the machine was idle.

Files are no longer last. The two rows lanes spent 33 to 38 s between them in `fetch_rows`, at 0.75 s for 800 rows: it crosses the link three or four times, one
after another, and then stores. Two parts at a time should help there too, and is not built. The lanes would all have to end by 17 s, so that alone is not enough.

### Whole steps: dropped

A step of rows crosses the link up to five times whatever its size, and ends with its page of the journal, at about 800 rows. So we [let a late lane read on](catching-up/whole-steps.patch) until its step
is full, at up to 2,000. These runs of `bench behind` alternated, six at `be96a6c` and six at `4b9fddc`. They are sorted by how starved the machine was. Every verdict was `pass`.

| Steps | CPU-seconds waiting for the host | Command, s | Caught up after, s: rows | content | Client errors |
| --- | --- | --- | --- | --- | --- |
| As they are | 6 | 22.9 | 21.0 | 17.5 | 0 |
| Whole | 85 | 24.6 | 21.4 | 22.2 | 0 |
| As they are | 108 | 28.6 | 23.8 | 25.9 | 0 |
| As they are | 174 | 28.4 | 24.8 | 24.8 | 0 |
| Whole | 244 * | 23.2 | 18.7 | 20.5 | 0 |
| As they are | 326 * | 26.2 | 21.8 | 24.3 | 21 |
| As they are | 409 * | 39.8 | 26.4 | 29.0 | 0 |
| As they are | 431 * | 37.2 | 28.5 | 31.0 | 0 |
| Whole | 436 | 39.6 | 25.8 | 33.9 | 220 |
| Whole | 452 * | 39.4 | 26.6 | 31.1 | 0 |
| Whole | 472 * | 38.5 | 25.1 | 33.4 | 438 |
| Whole | 1,082 | 79.4 | 70.2 | 61.3 | 18,621 |

\* At `be96a6c`. The wait includes a run of `bench pause`.

Rows may arrive a second or two sooner, but content is then last, and the command is no quicker. The times follow the host far more than the change.

### Copying only the newest body: dropped

It saves copies, but lets a watermark pass a body that the site does not hold. Say that a page lists version 1 of a file, and version
2's row has arrived but not its bytes. If version 1 was skipped, a failover leaves the page unavailable, and the page is below every
watermark, so the report omits it. This is from reading the rules, not from a failing seed. Older revisions would also be no use for a rollback.

## The emergency, with 60,000 keys

| Stalled | Arrangement | Open, s | Report, s | Repair, s | Controller, MiB |
| --- | --- | --- | --- | --- | --- |
| Rows and bodies | Before | 2.8 | 7.2 | 68 | 397 |
| | Auditors leave the work to the promotion and the report; files are repaired beside pages | 2.9 | 6.8 | 44.0 | 197 |
| | And each batch of losses is set aside once it is safe | 2.3 | 5.4 | 38.8 | 202 |
| | **And 5 pages of 600 findings at once, in place of 3 of 1,000** | 2.3 | 5.7 | 43.9 | 219 |
| Bodies | Before | 1.1 | 5.7 | 48 | 294 |
| | **All of those, with a plain write to mend content** | 1.3 | 5.7 | 29.4 | 203 |

The promotion used to find every loss, make them all safe, and only then set them aside. Those steps now overlap.

We guessed that the repair was waiting on round trips, and that more pages at once would help. It did not, and may have cost a little.
The controller uses one core throughout. Its profile is flat: each replay is an ordinary write through the guard, at about 0.5 ms.
Going faster means sharing the findings among processes. The first 8 to 10 s of each repair are the old site catching up,
of which the slowest part is its newly started Cassandra.

## The report of 600,000 keys

| Arrangement | Report, s | Controller, MiB |
| --- | --- | --- |
| Before: 250,000 versions to a pass | 24.6 | 423 |
| 150,000 to a pass; `status` keeps hashes in place of keys; two `malloc` arenas | 29.1 | 264 |
| **220,000 to a pass, each freed before the next is read** | 28.1 | 251 |

The last two runs wrote their keys at 3,500 and 3,800 a second. We expected two passes fewer to save several seconds, and they saved one
at most. So the memory target is met at a cost of about 3.5 s, whose source we have not found.

## A fault on the way

Renaming an argument of `ensure` broke the full copy of a body store. The simulator failed on it within ten seeds, and so did the drill `preflight`.
