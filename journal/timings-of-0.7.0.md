# Timings of 0.7.0

Each timing had a fresh virtual machine with 32 AMD EPYC threads that ran nothing else, on a shared host. 0.6.1 and the newer commit ran in turn, three times each, with a new lab for each benchmark and no run to warm up.
Both used conda-forge's Python 3.11. 0.6.1 had only the [new figures of `bench pause`](peak-load.md) added. Every run passed the checker. Each cell lists the runs in order.
[Performance](../docs/performance.md) describes the loads.

## Steady writes and switches

`d2874237` has the [commits by sets](collapses.md), the [waves](write-waves.md), the [shorter waits](waits.md) and the [one applier](one-applier.md). They were not timed apart, except for the first in [the peak load's page](peak-load.md).
The host starved both machines in the first round, and 0.6.1's three times as much, so that round compares nothing. It does show that 0.7.0 still fails writes when processors go missing.

| At 2,000 writes a second | 0.6.1 | `d2874237` |
| --- | --- | --- |
| CPU-seconds waited for the host | 2080, 34, 41 | 693, 9, 5 |
| `bench pause --switches 6 --pages 10000 --no-patroni` | | |
| The median pause, s | 1.09, 0.35, 0.36 | 0.33, 0.25, 0.26 |
| The worst, s | 2.18, 0.52, 0.38 | 6.32, 0.32, 0.28 |
| The longest switch, s | 12.6, 2.8, 2.7 | 29.5, 2.8, 3.1 |
| A write's p99 during switches, ms | 7549, 715, 555 | 5698, 368, 366 |
| The slowest write, s | 14.2, 1.37, 0.83 | 13.4, 0.61, 0.68 |
| Writes unserved | 85,459, 0, 0 | 10,882, 0, 0 |
| `bench steady --seconds 12 --pages 10000` | | |
| A page put's p50, ms | 1229, 147, 163 | 156, 130, 130 |
| Its p99, ms | 3406, 248, 245 | 229, 174, 171 |
| Writes refused | 8,640, 0, 0 | 0, 0, 0 |
| The mean wait for an intent, ms | 205, 113, 118 | 116, 106, 106 |
| For the rows' commit, ms | 892, 13, 15 | 10, 8, 8 |
| CPU for each write offered, ms | 7.4, 10.5, 10.6 | 10.1, 10.9, 10.8 |
| Of that, the web processes | 2.4, 3.0, 3.1 | 2.8, 3.0, 3.1 |

The put's 130 ms are mostly its intent's 106, against a round trip of 80. The waves did not save the CPU that they were meant to.
Even web processes that cost nothing would leave 7.7 ms, so the target of 5 needs less work in Cassandra and PostgreSQL too.

## The emergency

| `bench emergency`, with about 57,400 keys | 0.6.1 | `36441a22` |
| --- | --- | --- |
| CPU-seconds waited for the host | 1617, 36, 7 | 22, 2, 2 |
| Until writes open, s | 2.58, 2.65, 2.80 | 0.79, 0.74, 0.69 |
| Until the report is complete, s | 4.84, 2.44, 2.20 | 2.56, 2.42, 2.30 |
| Reading it to its end, s more | 2.87, 1.86, 1.57 | 1.85, 1.74, 1.76 |
| The rejoin and repair, s | 12.2, 12.6, 12.8 | 13.5, 11.7, 12.5 |

Writes open in under a third of the time. The report and the repair are as they were: nothing has been done for them yet.

## The peak load

| `bench pause --load peak --troubled --switches 10 --pages 5000` | 0.6.1 | `d0a7b58a` |
| --- | --- | --- |
| CPU-seconds waited for the host, for 0.7.0 with the next table's runs | 89, 6, 4 | 1287, 39, 37 |
| Writes unserved | 696, 9, 0 | 5,330, 0, 0 |
| The worst pause, s | 0.56, 0.62, 0.79 | 1.57, 0.39, 0.57 |
| The longest switch, s | 5.7, 6.8, 5.2 | 16.3, 6.8, 8.6 |
| The slowest write, s | 3.3, 2.4, 2.0 | 16.3, 1.5, 2.4 |
| A page put's p50, ms | 280, 193, 189 | 1038, 227, 206 |
| Its p99, ms | 2113, 1628, 995 | 5343, 912, 842 |

## The two ways of replicating

These are `bench pause --switches 4 --pages 5000` at `d0a7b58a`, with `--replication stores` and `journal` in turn. The first of each three is from the starved round.

| | Rough, by the stores | Rough, by the journal | Heavy, by the stores | Heavy, by the journal |
| --- | --- | --- | --- | --- |
| The median pause, s | 0.25, 0.31, 0.29 | 0.49, 0.30, 0.35 | 0.39, 0.41, 0.38 | 0.37, 0.36, 0.36 |
| The worst, s | 0.28, 0.52, 0.39 | 1.19, 0.42, 0.37 | 0.42, 0.42, 0.47 | 0.40, 0.47, 0.44 |
| Writes unserved | 0, 0, 0 | 75, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| Bytes between the sites, both ways, over each text and file once | 2.17, 2.16, 2.19 | 0.82, 0.77, 0.79 | 1.71, 1.70, 1.75 | 0.64, 0.63, 0.64 |
| Cores of all nodes | 21.9, 23.2, 23.6 | 20.5, 22.3, 22.6 | 13.7, 14.0, 14.8 | 13.1, 12.2, 13.3 |

The journal sends under two fifths of the bytes, and takes about a core less. In the quiet rounds the pauses cannot be told apart. The default stays, since the long drills have not run by the journal.

## The changes to the report and the repair, by themselves

These are `bench emergency`, before and after [the work on forty cells](forty-cells-recovery.md). The newer commit also has [the changes for sick machines](sick-machines.md).

| | `4f7d6bae` | `7cd3e082` |
| --- | --- | --- |
| CPU-seconds waited for the host | 40, 6, 3 | 2, 56, 1 |
| Until writes open, s | 0.77, 0.72, 0.89 | 0.72, 0.82, 0.74 |
| The report, s | 2.68, 2.29, 2.54 | 2.29, 2.87, 2.24 |
| Reading it to its end, s | 1.90, 1.77, 1.85 | 1.34, 1.39, 1.19 |
| The rejoin and repair, s | 12.8, 12.1, 12.1 | 11.2, 12.7, 11.9 |

Only the reading is clearly quicker. The other changes were for many cells, and this lab has one.

## With forwarded uploads, seats and the armed failover

Here 0.6.1 was unchanged. The host starved both machines in the first round. The newer commit's rounds are longer, since they include `bench armed`.

| | 0.6.1 | `ed8fcb29` |
| --- | --- | --- |
| CPU-seconds waited for the host | 658, 32, 4 | 334, 46, 10 |
| `bench pause --switches 6 --pages 10000 --no-patroni` | | |
| The median pause, s | 0.88, 0.34, 0.35 | 0.36, 0.27, 0.27 |
| The worst, s | 1.29, 0.43, 0.44 | 0.42, 0.38, 0.34 |
| `bench gateway --files 0` | | |
| Prepared reads a second | 3589, 3979, 4085 | 6411, 7093, 7223 |
| The gateway's CPU for each, us | 268, 241, 237 | 145, 132, 130 |
| A lone read, ms | 1.23, 1.12, 0.94 | 0.72, 0.64, 0.53 |
| A lone commit, ms | 188, 186, 182 | 103, 104, 101 |
| A commit among 32 clients, ms | 212, 208, 206 | 126, 124, 121 |
| `bench armed` | | |
| From the cut until it fires, s | | 3.21, 3.20, 3.16 |
| Until writes of every kind, s | | 4.26, 4.10, 3.97 |

In each quiet run the first switch was the worst. At `d2874237` the worst were 0.32 and 0.28 s, on another machine, so we cannot say whether that has grown.
Of the armed failover's time after it fires, 0.40 to 0.45 s goes to applying the tombstones.

## The last timings

0.6.1 was unchanged. **The newer commit has only two runs.** We had allowed 100 s for `bench emergency`, which takes about 170, so our time limit interrupted its third `bench pause` after 79 s, with no result.
Its third emergency and three planned runs of the peak load never started. The report's examination changed again after `fee71bfa`, and that is not timed here.

| | 0.6.1 | `fee71bfa` |
| --- | --- | --- |
| CPU-seconds waited for the host, over both benchmarks | 48, 49, 22 | 327, 36 |
| `bench pause --switches 6 --pages 10000 --no-patroni` | | |
| The median pause, s | 0.35, 0.36, 0.38 | 0.37, 0.33 |
| The worst, s | 0.48, 0.47, 0.42 | 0.42, 0.44 |
| The longest switch, s | 3.6, 3.2, 2.9 | 5.0, 3.2 |
| Switches aborted | 0, 0, 0 | 0, 0 |
| Writes | 102,045, 99,794, 99,178 | 114,905, 103,718 |
| Clients' errors during switches | 13, 0, 0 | 0, 0 |
| Writes unserved | Not counted | 0, 0 |
| The slowest write, s | Not counted | 1.00, 0.91 |
| A write's p50 between switches, ms | 153, 152, 142 | 213, 168 |
| Its p99, ms | 707, 336, 237 | 355, 280 |
| Its p50 during switches, ms | 177, 169, 160 | 245, 183 |
| Its p99, ms | 1439, 682, 675 | 590, 557 |
| The generator's p99 lateness, ms | 22, 23, 18 | 65, 40 |
| `bench emergency`, with about 57,300 keys | | |
| Until writes open, s | 2.69, 2.77, 2.80 | 0.79, 0.79 |
| Until the report is complete, s | 2.55, 2.25, 2.04 | 2.70, 2.27 |
| Reading it to its end, s more | 2.00, 1.78, 1.64 | 1.20, 1.11 |
| The rejoin and repair, s | 12.7, 12.4, 12.2 | 12.8, 11.4 |

Only the opening and the reading are clearly quicker than in 0.6.1.

**The pause is longer than the 0.27 s of `ed8fcb29`'s quiet runs, and a write between switches is slower than in 0.6.1,** even in the quieter round. There the six pauses were 0.37, 0.44, 0.41, 0.27, 0.25 and 0.29 s.
A stall of the host during the first three would explain that, and so would a change that made the code slower. We have the host's waiting only for the whole round, so these runs cannot tell which.

## The runs behind the manual's figures

Each cell lists every run, in order, and misses are in bold. The rounds at `fee71bfa` waited 327 and 36 CPU-seconds for the shared host, those at `d0a7b58a` 1,287, 39 and 37, and those at `ed8fcb29` 334, 46 and 10. A third round at `fee71bfa` was cut off by a time limit.

| At 2,000 writes a second, 80 ms apart | Target | Runs |
| --- | --- | --- |
| `python journal/write-cost/attempts.py 2000 none`, at `4214a9c0` | | |
| A page put's p50, ms | 110 | **148**, **136**, **133** |
| Its p99, ms | 200 | 200, 183, 177 |
| CPU of all nodes for a write, ms | 5 | **11.1**, **11.5**, **11.0** |
| `siteswitch bench pause --switches 6 --pages 10000 --no-patroni`, at `fee71bfa` | | |
| A switch's median pause, s | 0.2 | **0.37**, **0.33** |
| The worst of six, s | 0.3 | **0.42**, **0.44** |
| The slowest write, s | | 1.00, 0.91 |
| A write's p50 between switches, ms | | 213, 168 |
| Writes unserved, of 115,000 and 104,000 | 0 | 0, 0 |
| `siteswitch bench pause --load peak --troubled --switches 10 --pages 5000 --no-patroni`, at `d0a7b58a`, with real sizes at 600 a second | | |
| The worst pause, s | 0.5 | **1.57**, 0.39, **0.57** |
| The longest switch, s | 10 | **16.3**, 6.8, 8.6 |
| Writes unserved, of 85,000, 51,000 and 51,000 | 0 | **5,330**, 0, 0 |
| `siteswitch bench emergency`, at `fee71bfa` | | |
| Until writes open, s | 0.8 | 0.79, 0.79 |
| Until the complete report of about 57,300 keys, s | | 2.70, 2.27 |
| The same, with reading it to its end, s | 2.5 | **3.90**, **3.39** |
| Their rejoin and repair, s | 8 | **12.8**, **11.4** |
| `siteswitch bench armed`, at `ed8fcb29` | | |
| From a power cut until writes of every kind, with no operator, s | 5 | 4.26, 4.10, 3.97 |

A busy host can make these figures several times worse. On one that kept 693 CPU-seconds from the machine, a pause took 6.3 s and 6% of the writes failed.

| At `404f1cb5` | Target | Runs |
| --- | --- | --- |
| An idle lab's cores: `python journal/write-cost/attempts.py 0 none` | 0.6 | 0.59, **0.65**, **0.72** |
| The most writes a second seen with a p99 under 300 ms, by the same script | 4,000 | **2,000** |
| Carried by the journal alone, of 6,000 puts of 10 KB a second: `python journal/sending-parcels/at_rate.py 1000 6000:heavy` | All | **95%**, **88%** |
| The scribe's cores meanwhile | 0.5 | **0.54**, 0.50 |

The runs above 2,000 writes a second and those of the journal alone had a starved host, so they show no upper limit.

| Through the SQL gateway | Target | Runs |
| --- | --- | --- |
| `siteswitch bench gateway --files 0 --seconds 3`, one process, at `7eae2b5b` | | |
| Prepared one-row reads a second, from 8 clients | 10,000 | **7,597**, **7,575**, **7,588** |
| A lone read beside about 190 commits a second, ms | No round trip | 0.99, 0.89, 0.93 |
| A lone one-row commit, ms | One round trip | 102, 104, 102 |
| `siteswitch bench commits --seconds 4 --rate 2000`, on one database † | | |
| Commits a second, before any move | 2,000 | **603**, **625**, **637** |
| Their p99, ms | | 3,332, 2,195, 2,861 |
| A switch's gap, s | 0.3 | **1.06**, **1.26**, **1.32** |
| From the writer's death to the failover's first commit, s | | 1.33, 1.25, 1.15 |
| `python journal/gateway/pages.py`, median ms beside about 200 commits a second † | | |
| A public page of Wagtail (17 to 20 on plain PostgreSQL) | 1.5 times | **33**, **35**, **34** |
| A publish (125 to 141) | | 405, 423, 401 |
| Synapse's last ten messages (14 to 15) | 1.5 times | **28**, **32**, **30** |
| Sending a message (52 to 60) | | 2,215, 2,219, 2,289 |

† At `e0c9c319` with [two later changes to the commit](real-applications.md), and before a change to how a switch moves sequences.

Each writing transaction takes a round trip, and Synapse runs many in turn for one message.
A new site fills at 1,001 Mbit/s, as counted on a link of 1,000, against a target of 800 (`python journal/new-site/rate.py DIR 2500`, one run).
