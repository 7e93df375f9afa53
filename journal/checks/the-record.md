# A recorded check of the core

An independent check ran commit 3391a074 on small labs. It found one wrong answer, and no unlisted loss or undone delete.

## The find

**A resend gets 412 if the put that replaced its first try was lost too, and then replayed** (K131; W7). No data is lost, and the letter of W8 allows it.
It showed in a script, in 4 of 168 short histories of one key, and under load. If the second put is carried, the resend gets its version.
By the code, `judge_lost_tries` wants the exact note `REPLACED`, to which a repair adds a version.

## The record

Ten runs recorded 172,306 requests, of which 46,303 went to the HTTP guard and the rest to Lorewiki. They hold 36,825 acknowledged writes, resends included.
The checker judges reads, listings, conditions, resends, deletes, reports and whether the sites end alike. It caught 1,068 of 1,069 errors planted in a record.

| Lab | Faults | Keys with an alarm |
| --- | --- | --- |
| Defaults, three shards | Three failovers. One in a rejoin. A dead shard (two runs). Node faults around switches. A restored writer. | 0 |
| The same | Both sites alone | 6 resends got 412. The three that were read are the find. |
| No witness, two shards, 100,000 records kept | A dead shard. A given-up site that returns at record 160,000. | 0 |
| The same | Both sites alone, then the loser alone again | 11 |

Of those 11, three were the checker's mistake: the rival write was kept as a conflict. Two conditions and one resend got 412 at the first writer for a version that only the other site had,
while `--confirm-down` was false. Five more refused resends were not read.

The checker was not eased. From the start it excuses conflicts and given-up keys from most checks of staleness, listed keys from the comparison of resends' versions, and the other site's writes from the checks of staleness and conditions after an incomplete report. It judges no time limits.

## The [earlier checker's](core.md) easings

- A delete in flight excuses a 404: right, but the code let any earlier delete of the key do so, even one beneath the put. This checker wants one that could have followed it.
- A racing put excuses a 201: right, since the higher version may commit first. This checker still objects if both got 201.

## Fixes

- K147 held, once, for a standby restored from snapshots: all four conflicts survived the loss of the writer.
- K150 held, once: the slowest of 489 answers to writes took 0.65 s. Two earlier runs had too few writes to tell.
- K132, K140, K141, K213 and seed 39 were read, and not tried with their own triggers. Of K134 only the page was read.

## Leads left

- With no witness, `reconcile --give-up-on` at a lone site left one finding open, since that site takes no deletes. The rejoin ended it.
- Not run: `ha` labs, malformed requests to the HTTP guard, and a restore from before the journal's start.
