# The first working version

The tag `first-working` is commit `7da473c4f08c`. It is the first that passed the promise checker at the full rate in both
the planned and the emergency case. Later versions are measured against it; see [performance](../docs/performance.md).

One run of each, on a virtual machine with 32 AMD EPYC threads and one disk that ran nothing else. The small lab, 80 ms,
1,000 Mbit/s, 2,000 writes/s.

## `lab up --pages 100000 --media 100000`

Ready in 72 s, of which loading took 58 s. The machine's available memory fell by 5.0 GiB.

## `bench pause`, on that lab: pass

| Measure | Result |
| --- | --- |
| Pause, worst kind of write, 20 switches | median 0.324 s, worst 0.442 s |
| Pause, worst of 16 groups of keys | median 0.328 s, worst 0.509 s |
| Aborted switches | 0 |
| The command | 2.3 to 4.9 s |
| Writes answered 503 | 617 of 336,045; 541 of them during a switch or in the 2 s after it |
| Write latency in the 2 s before each switch | p50 192 ms, p99 512 ms, p99.9 643 ms |
| The generator's own lateness | p99 95 ms |
| Busy cores | web 6.8, Cassandra 5.3, PostgreSQL 4.0, Garage 2.4, auditors 1.5, keepers 0.9, scribes 0.6, link 0.4, Valkey 0.4 |

Each pause, in seconds: 0.371, 0.442, 0.326, 0.292, 0.322, 0.287, 0.288, 0.312, 0.311, 0.275, 0.333, 0.326, 0.307, 0.347,
0.327, 0.299, 0.341, 0.345, 0.319, 0.371.

## `bench emergency`, on its own lab of 110,000 pages and 7,333 files: pass

Content and blobs were stalled for 30 s, and then the writer was killed.

| Measure | Result |
| --- | --- |
| From the command to open writes | 1.05 s |
| From the command to the complete report | 4.7 s |
| The report | 57,251 dangling, 197 maybe lost, 9 resurrected |
| The old site's stores up again | 10.1 s |
| `rejoin`, with the repair | 48.5 s |
| At the end | 57,258 restored, 199 removed, none open |
| Page latency | p50 118 ms, p99 224 ms, p99.9 308 ms |
| Peak memory | keeper 64 MiB, scribe 100, auditor 164, controller 307 |

## What it missed

The median pause (0.3 s), no errors in a switch, steady p99 (130 ms), repair (30 s) and the controller's memory (300 MiB).

## The worse runs before it

Commit `de21a5d` did not carry the load. Garage's fsync stalled it altogether
([blob-store-fsync](blob-store-fsync.md)). With that out of the way, 27 to 33% of writes were still refused and pages took
520 to 660 ms at the median, while files took 140 to 180 ms. The refusals all but ended with the commits between the two,
one of which gave Cassandra a compressed commit log and 128 writer threads.
