# Replicating rows: an append-only table and one subscription

Rows reach the other site by two routes at once. PostgreSQL's logical replication brings most of them. The harness
brings the rest: every delete, straight from the journal, and whatever the stream missed. Both routes must be able to
deliver the same write in any order.

The figures are from `rows/replication.py`: two PostgreSQL 18.6 servers on one 32-core machine, no link and no replica,
draining a backlog of 30,000 writes of 2 KB, Zipf 0.8. Other work shared the machine. The load average was 9 to 19 in the
first run and 75 to 85 in the second.

## Revisions or head rows

| Rows applied a second | 1 write a transaction | 10 writes a transaction |
| --- | --- | --- |
| Head rows, updated in place, no triggers | 60,751 and 42,642 | 73,582 and 63,369 |
| **Append-only revisions, with the trigger that raises the head** | 21,106 and 8,862 | 13,357 and 9,716 |

Head rows are three to seven times as fast, and wrong. In both runs, once a second copier wrote to the same table:

- An older update overwrote a newer tombstone, so the deleted page held its text again.
- A row that both routes inserted stopped the stream. After 20 s and 40 apply errors, the row behind it had not arrived.

With inserts only, a revision is a fact that can arrive twice, and the head is the highest of them. The worst rate seen
is still four times the peak of 2,000 writes a second.

## One subscription or four

| Rows applied a second | 1 write a transaction | 10 writes a transaction |
| --- | --- | --- |
| **One, asynchronous commit** | 21,106 and 8,862 | 13,357 and 9,716 |
| One, synchronous commit | 3,352 and 1,192 | 9,030 and 3,424 |
| Four by key hash, synchronous commit | 4,922 and 2,214 | 8,433 and 5,118 |
| Four by key hash, asynchronous commit | 25,163 and 18,189 | 32,034 and 26,116 |

An asynchronous subscriber can lose what it applied in a local failover, so the first plan was four synchronous ones. They
barely held the peak on a busy disk. Instead, the watermark does the waiting: `holds` and `advance` end with a synchronous
commit, which makes everything earlier in the log durable, once for a whole batch. A mark is stored beside the rows, so a
failover that loses rows also loses the mark that spoke for them.

Four asynchronous subscriptions are faster again, but need four slots, four decoders of the whole log and four things
to repair. One is enough for a shard.

## When the apply worker takes its locks

A revision is admitted under its key's lock. The obvious place is a trigger that fires row by row. But the worker then
holds locks while it waits for the rest of a transaction, and a site that dies leaves it waiting for a minute, at the very
moment when a failover needs those keys. With the trigger firing at once, the test that cuts the link in the middle of a
transaction fails: `copy_in` gets no answer in 5.8 s.

So the trigger is deferred to the commit, and `revisions` has no unique index, since a duplicate's insert would wait in the
same way. The trigger deletes its own row if the version is already there.

Locks are 1,024 stripes, not one for each key: 60,000 advisory locks do not fit PostgreSQL's default lock table.

## Repairing the stream

Every repair makes a new slot and a new subscription, and the auditors fill the gap from the journal. Reusing either keeps
a replication origin's position, and after a restore of the peer that position is in the future, so the stream would
silently skip rows. The new slot's name is a hash of the old subscription's identity, so racing auditors agree without a
lock across the link. A healthy `follow` took 83 to 91 ms across the 80 ms link.

Only commits are published. Otherwise a full copy into a wiped site would send every row back again.

Under Patroni, with about 400 writes a second, we killed each site's primary and then paused one. All 161,320 acknowledged
writes were at both sites afterwards, through the same failover slot. Writes stopped for 20 s after the kill and 26 s after
the pause. We had not expected that a new primary sends nothing while its old primary is down: `synchronized_standby_slots`
makes it wait for that node. It is the right setting, since the other site must not get a write that a takeover could
undo, and it means that the auditors' copying has to carry the full load.
