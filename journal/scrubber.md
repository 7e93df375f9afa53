# One scrubber, which compares sets of hashes

## The problem

Release 0.3.0 had six walks through the stores: the audit, the spot checks, a failover's sample, the patrol, and two halves of the full copy. Each
had been added for one case, and none did the plain thing, which is to compare every row with its store after a move.

| Do | 0.3.0 |
| --- | --- |
| Remove any 5 of the standby's 20,000 files, and fail over | "Complete, 0 keys". The sample was the first 128 keys. |
| The same, and switch | They answered 503 for 20 s after a read, or until the walk came by at 32 keys a second. |
| Leave a site with 300 files of 200 KB idle | Its auditors downloaded 7,192 KiB/s, for ever. The walk was paced by keys, not by bytes. |

The design asks for 440 million keys in five minutes, which is 37,000 a second in each of 40 cells.

## How to compare

The three stores list in three orders, so a merge of listings is wrong for real names, though it passes on `File-N`.

| Option | Verdict |
| --- | --- |
| Ask the store about each row | One request for each file. The old audit, which did that, managed 7,600 keys a second when a tenth were files. |
| A sum for each hash bucket, and a second pass for the buckets that differ | It needs the two sides to be equal when all is well, and they never are. A store also holds older revisions, refused writes and bodies that wait for their sweep. Under load nearly every bucket would differ, and be listed twice. Not built. |
| A Bloom filter of the listing | A byte or two for each key, but it passes about one missing body in a hundred. A report must omit none. |
| A Python set of hashes | Exact, but about 70 bytes a key by the sizes of its objects: over 700 MiB for a cell. |
| **Eight bytes of hash for each name, in 65,536 byte arrays** | Chosen. A look-up is one search of about 1.3 KB. A cell of 11 million took 109 MiB. |

The store is listed first, and the rows are then looked up in the result. So the missing keys come straight from the rows, with their names, and
whatever else the store holds does no harm. Past 14 million names a listing drops the upper ranges of its hashes, and those take another round.

A difference is only a suspicion. It counts once a read says "absent" or gives other bytes, and the row, read again, still names that version.
At the standby the writer's row is read too, since Cassandra can bring a removal ahead of its delete. A read that fails confirms nothing:
the step is tried again, and `stores_verified` stays false. A single body that always fails is found by halving its batch, is copied over, and gets
a line only if the new copy then reads.

## Forty cells, one Cassandra

Cassandra lists by token, which has nothing to do with cells. If each cell listed it all, that would be 40 scans. If each took a range of tokens
and asked the rows about every name, that would find strays, but not what is missing. So each cell's auditor lists one range, sorts the hashes by
cell, and holds them for two minutes. Every cell then asks each for its share: 1,600 calls of 200 KB (computed). A test counts that five cells list
each name once between them.

## Speed

The roofline for one cell is the store's listing, then the rows. The auditor's own work is about 16 us a file, or 62,000 a second on one core.

`scrubber/listings.py`, on a small lab with 600,000 pages and 400,000 files, at a load average of 63 on 32 cores. One run.

| Names a second | One request at a time | Four | The lister's own time for each |
| --- | --- | --- | --- |
| Garage | 29,800 | 58,800 | 8.8 us |
| Cassandra | 58,100 | 135,900 | 2.8 us |
| PostgreSQL's heads | 239,000 | | 3.0 us |

One request at a time would have missed the target, since the store and the auditor took turns. Cassandra's range just splits in four. S3 cannot say
where its names lie, and a sample from the rows would have tied the adapter to them. Instead a listing hands the far part of its range to an idle
one, cutting one character above the prefix that its last page had in common. That cost 408 pages for 400.

A script that has since [been replaced](quick-comparison.md), with no store. Each change is by itself.

| | Before | After |
| --- | --- | --- |
| Parse a listed name: one pattern for plain names | 4.7 us | 2.2 us |
| Memory for 11 million: free each range as it is sorted in | 278 MiB | 109 MiB |
| Hash a name, and look up a row | | 1.8 and 2.4 us |

A cell of 10 million files would so take 170 s to list and 66 s to look up: 42,000 a second (computed; not run at that size, nor from a cold disk).

`scrubber/after_a_move.py` removes five files and five pages' content, and times their lines from the `failover` command. The same lab, one run each:

| | Load | All ten listed | `stores_verified` | The busier auditor's peak |
| --- | --- | --- | --- | --- |
| One request at a time | 55 | 26.5 s | 33.7 s | 134 MiB |
| Four | 62 | 21.7 s | 28.1 s | 160 MiB |
| The same, later | 81 | 22.8 s | 31.1 s | 147 MiB |
| Another lab: a million files, five removed | 85 | 28.9 s | 36.3 s | 135 MiB |

The million files went at 35,000 a second, counted from the command, which is just short of the target. The auditor was busy nearly all that time,
on a machine so crowded that it needed about 25 us a key, not 16. In the other runs one auditor did both stores, so four requests gained little. The stores now go to
different auditors, which we have not timed. The last 7 s are a walk through
the rows for those that list a missing file. It must wait for every cell, since a page's files are in others.

## On real cells

The first run on cells of 11 million keys, with one-core machines, showed three faults that a million keys on one large machine had hidden.

| Seen | Cause | Now |
| --- | --- | --- |
| After a planned switch or a cold start, every Cassandra node was at 90 to 100% for minutes, and live puts timed out. | Every comparison ran as fast as it could, and 40 cells made four requests each. | Only an audit and a full copy are urgent. Cells that share a store make one request each, to one replica. |
| The content's listing never ended. | One page that timed out for 10 s ended it, and every cell began again. | A listing waits out a fault for about as long as it has run. Cassandra's page shrinks fourfold after each failure. |
| Garage listed 14,000 names a second, with its three machines 67% busy. | That is 143 us of Garage's for each name. By its source, it keeps a file under 3 KiB inside the index, which a listing reads at a quorum, and the lab's files are that small. | Not mended. Those machines could reach about 21,000 (computed), so 10 million such files take 8 minutes at best. |

For the pace we first meant to set a rate. But no rate suits both a lab and 40 one-core Cassandra nodes, so a cell instead rests in proportion to how long its last request took: it keeps a store busy for 3% of the
time, or 25% after a sign of damage. A site's first 1.5 million names still go briskly, with four requests between all its cells, so that damage among a million keys is listed within a minute of any move.
We first left a failover's comparison unpaced. On those machines it doubled the puts' median, failed a thousand writes and starved the repair, and still could not end in five minutes. So it too yields: one request
at a time in each cell, 40% of that on a shared store, and less while a page takes over twice its best. The design's five minutes then needs a store that lists 50,000 names a second to one request. None that we have does.
A gentle comparison takes hours, so a failover or a sign of damage cancels it and its shared listings.

All our timings had used `File-N`. A name such as `images/Café de Flore, Paris (7).jpg` missed the quick pattern and took 17.7 us to parse, of the 27 that a key may take. One pattern now covers escaped names
too, and `binascii` decodes them: 4.5 us, and 2.1 for a plain name (100,000 names, processor time, one run each at a load average of 95).

## At rest

`scrubber/at_rest.py` counts what the standby's auditors receive from their bucket in a minute: 7,192 KiB/s before, and 43 KiB/s now. The slow walk is paced
by bytes as well as by keys. It would take years to read a large store, so absence is left to the listing, which costs about a thousandth of a
300 KB file for each name. The walk is there for bytes that rot under a sound index.

## Who drives

The auditors know by themselves when a switch or a rejoin has happened. A failover's comparison is driven by a controller instead, with its cursors in the
operation's record, as an audit's are. `stores_verified` is a statement about all cells, and the walk through the links needs a barrier. If auditors had agreed on that
among themselves, each would have polled every shard. The price is that it waits while no controller runs. While a dead shard keeps a failover pending,
the other cells do start by themselves.

The comparison begins only once the journal's part of the report is written. It could have run beside it, but would have taken the same auditors' time.

## What we got wrong

- We meant to repair everything the moment it was seen. But someone who has found damage and runs `audit` expects to see it listed, and a store often brings a
  few bodies back by itself. Fewer than ten that nobody has read wait a minute, as before, unless a move comes.
- With that threshold, a third of 120 files was mended in tens, and the last few waited their minute. Passing it now hurries whatever is found for a while.
- A failed fetch was first recorded as an open finding and forgotten. Once a full copy had brought the body, nothing closed the line, and an open line stops all
  collection. The writer's controller now tries such lines again, ever more rarely.
- A read that misses names only its key. On a hot file the auditor then looked at a newer version, whose body was merely on its way, and reported
  it as damage. At the standby it now reports only what lies below the store's watermark.
- Release 0.3.0 voided a store's watermark at 25 losses. After a switch, 200 missing files would so have cost a second full pass, to fetch what takes a second.
  Now only 25 that cannot be fetched in 3 s do, or 10,000.

## Departures from the design

- A failed sample means reading everything, but the slow walk's one bad body only starts a comparison, with its own sample. Otherwise one rotten file would
  start a read of terabytes.
- Only an audit compares the rows between the sites, and with their checksums. It reads the other site's heads across the link.
