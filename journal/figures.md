# The runs behind the published figures

[Performance](../docs/performance.md) gives the figures of 0.3.0. This page has what it leaves out. `figures/digest.py` printed each result.

## Method

The comparison alternated on one machine. `first-working` had one line added to its load generator, `gc.set_threshold(20_000)`, since
today's clients [no longer time their own collector](write-cost.md). The runs of `8fe30f5` took a second machine, and those of `9553136` a third, with a fresh lab for each.

| Runs of `8fe30f5`, in order | CPU-seconds that they waited for the host |
| --- | --- |
| `pause` with Patroni | 94 |
| `behind`, `reads` | 86 |
| `emergency` with rows stalled, `journal` | 43 |
| `steady`, `steady --rate 1000` | 11 |
| `report` | 205 |
| `death` | 119 |
| `death` on `ha` | 19 |
| `behind`, `reads` | 52 |
| `emergency` with rows stalled | 7 |
| `steady` | 20 |

No run failed, and none was repeated for a better figure. No run of `9553136` waited more than 4 CPU-seconds. We did not try `death` on `ha` at the standard rate.

The 20 pauses were 0.349, 0.246, 0.206, 0.226, 0.224, 0.203, 0.209, 0.236, 0.269, 0.239, 0.204, 0.248, 0.250, 0.209, 0.196, 0.238, 0.236, 0.212, 0.290 and 0.214 s.

## What differs from the figures before

**The worst pause now meets its target, but nothing was changed to that end.** At `97cef27` the median was 0.281 s and the worst 0.60 s, on another machine. Opening writes with rows behind took 2.03 and 1.76 s there,
and the report of 600,000 keys 345 MiB, before [a fix](promoting.md#what-reading-ahead-cost).

These are worse than before. Each earlier figure is of another machine, and we did not alternate the commits, so we cannot say whether the code is slower.

| Measure | Before | Now |
| --- | --- | --- |
| `behind` | 20.7 and 21.9 s | 22.9 and 24.0 s |
| Cached reads for each core | 7,400 and 7,800/s | 7,100 and 7,000/s |
| Page p99 at 1,000 writes a second | 101 ms at `83c132c` | 114 ms |
| Reads that failed in `death` with nothing killed | 0 | 8 |
| CPU for a read through the blocking guard | 202 to 217 µs at `383061e`, on a busy machine | 463 to 516 µs, on an idle one, at a like rate |
| Adopting a million rows | 115 s at `51d0620`, on an overloaded machine | 155 s |
| A commit of 10,000 rows, and the `rejoin` of 20,000 | 1.0 s and 12 s at `141d286`, with 30,000 rows adopted | 1.7 s and 19 s, with a million |
| `expect_read` | 0.29 ms at `d4c4b58`, on a busy machine | 0.82 ms, on an idle one |

At `97cef27` the first two switches paused for 0.51 and 0.60 s. [We looked for the cause](first-switch.md).

## Why deletes look slower in an emergency

Delete p99 in `emergency` was 1.4 to 1.5 s, against 1.1 to 1.3 s at `first-working`. We suspected the journal's new record that a delete committed. The record of one run shows otherwise.
All 87 deletes that took over 0.7 s were answered within 20 ms of each other, 3.1 s after the old site's kill began. That is when its readers' leases ran out.
Each had waited from when it was sent, and only deletes sent after writes open, or just before, succeed. Writes opened about 0.25 s sooner, and the p99 was about 0.25 s longer. In the final comparison it was 0.14 and 0.21 s.
The older version refused those deletes, and a refusal has no latency.

## The figures of `c633691`

They are of `c633691`, or of `089bfef`, which differs only in how the lab starts Cassandra. The comparison is of `ee67586`, a few fixes earlier. Those of `reads` are of `50b0788`,
less some unrelated changes. Those marked † are of `83c132c`. That commit served up to 18,000 cached reads a second on a quick machine, and 6,000 to 7,300 in turn with the newer code.

### Targets

| Measure | Benchmark | Target | Result | Met |
| --- | --- | --- | --- | --- |
| Planned pause, also for the worst of 16 groups of keys | `pause` | median 0.3 s, worst 0.5 s | [three runs of 7 switches](#against-the-first-working-version) | yes |
| What clients see in those switches | | no error, and 95% of the rate within 2 s | the same runs | yes |
| Patroni's `switchover`, 20 switches of each † | | 5 times the pause | median 2.39 s against 0.211 s: 11 times | yes |
| A switch that starts 30 s behind | `behind` | 20 s | 32.8 and 26.2 s, no errors | **no** |
| Its pause | | 0.5 s | 0.62 and 0.32 s | **in one of two** |
| Failover to open writes, with content and files 30 s behind | `emergency` | 2 s | [three runs](#against-the-first-working-version) | yes |
| The report of its 57,000 keys | | 5 s | the same runs | yes |
| Their repair | | 30 s, and about 2 s on the link | the same runs | yes |
| Failover to open writes, with rows behind too | `emergency --stall rows --stall content --stall blobs` | 2 s | 2.6 s | **no** |
| The report of its 60,000 keys | | 5 s | 5.5 s | **no** |
| Their repair | | 30 s, and about 2 s on the link | 32.1 s | **no**, narrowly |
| The report of 600,000 keys | `report --rate 3800` | 30 s | 17.8 s | yes |
| Finding 1,000 lagging files among a million, by the API | `blobs` | 100 times quicker than `rclone check` | [150 times](earlier-figures.md#finding-lagging-files) | yes |
| The same by the `lagging` command | | the same | 85 times | **no** |
| Their time, as the store grows | | flat | the same runs | yes |
| Steady page writes | `steady` | p99 130 ms | p99 190 and 183 ms; p50 131 and 126 ms | **no** |
| 200 writes/s to one page, and no others | | p99 130 ms | p99 110 and 108 ms | yes |
| Cached page reads through Lorewiki, for each web core | `reads` | 12,000/s | 6,700, 7,700 and 8,000/s | **no** |
| The journal alone | `journal` | 20,000 intents/s | 44,700/s, p99 143 ms | yes |
| Memory, the most in any run but † | | 300 MiB a process | keeper 76, scribe 147, auditor 209, controller 234 | yes |

Every verdict was `pass`.

### Against the first working version

`bench pause --switches 7` and then `bench emergency`, at the tag `first-working` and at `ee67586` in turn. Each cell gives the three
runs in order. We gave the older clients today's garbage collector threshold, so that neither version's latencies include the clients' own pauses.

| | `first-working` | `ee67586` |
| --- | --- | --- |
| Median pause, s | 0.337, 0.283, 0.296 | 0.229, 0.252, 0.220 |
| Worst pause, s | 0.351, 0.347, 0.316 | 0.315, 0.376, 0.276 |
| Worst pause of a group of keys, s | 0.396, 0.361, 0.338 | 0.316, 0.378, 0.330 |
| Slowest command, s | 5.3, 3.6, 3.4 | 2.9, 3.6, 3.1 |
| Failed writes in a switch or the 2 s after | 114, 0, 0 | 0, 0, 0 |
| Write p99 in that time, ms | 739, 490, 473 | 410, 500, 444 |
| Write p99.9 in that time, ms | 968, 626, 582 | 544, 773, 599 |
| Least write rate after a switch | not measured | 99%, 96%, 99% |
| Write p50 between switches, ms | 236, 150, 146 | 130, 142, 124 |
| Write p99 between switches, ms | 490, 292, 284 | 232, 245, 225 |
| Failover to open writes, s | 1.03, 1.04, 0.99 | 1.01, 1.00, 1.07 |
| The complete report of 57,000 keys, s | 4.3, 4.0, 4.0 | 3.0, 2.9, 3.1 |
| Their repair, s | 47.1, 46.5, 44.2 | 16.6, 14.6, 16.5 |
| The controller's memory, MiB | 294, 300, 297 | 151, 151, 152 |
| CPU-seconds spent waiting for the host | 328, 23, 26 | 107, 67, 27 |

The median pause and the report are about a quarter shorter, repair takes about a third of the time, and the controller half the memory.
The worst pause, the slowest writes in a switch and opening writes show no clear gain. On an overloaded machine, an earlier commit [paused for up to 1 s](#earlier-figures).

### The slowest requests

`bench death` kills one node of the writing site, and starts it again after 5 s. This is one run on the `small` lab. Each row has about
11,000 writes, deletes included, and 6,000 to 8,000 reads. Latencies are of successes, and the gap is measured like a pause.

| Killed | Write p99, p99.9, ms | Failed writes | Gap, s | Read p99, p99.9, ms | Failed reads |
| --- | --- | --- | --- | --- | --- |
| Nothing (9,000 writes) | 212, 226 | 0 | 0.05 | 41, 389 | 0 |
| The keeper | 300, 314 | 0 | 0.10 | 37, 387 | 0 |
| An auditor | 223, 244 | 0 | 0.06 | 64, 408 | 0 |
| The controller | 237, 279 | 0 | 0.09 | 62, 429 | 0 |
| The cache node | 411, 451 | 0 | 0.30 | 87, 395 | 2 |
| One of six web processes | 1,922, 3,050 | 1,747 | 2.9 | 79, 397 | 607 |
| The only scribe | 6,018, 7,353 | 7,121 | 7.3 | 68, 206 | 224 |
| The only database primary | 221, 235 | 10,571 | 9.6 | 41, 223 | 1,870 |
| The only Cassandra node | 219, 266 | 9,678 | 17.4 | 60, 396 | 1,298 |
| The only Garage node | 402, 432 | 533 | 5.5 | 131, 276 | 305 |

The clients have no load balancer, and keep calling the dead web process. Deletes wait for its lease to run out.

The `ha` lab has spares, and overloads one machine at the standard rate. This is one run of `bench death --size ha --rate 1000`. We did not keep its write latencies.

| Killed | Failed writes | Gap, s | Read p99, p99.9, ms | Failed reads |
| --- | --- | --- | --- | --- |
| Nothing | 0 of 4,500 | 0.12 | 200, 651 | 0 of 3,120 |
| The database primary, whose Patroni lease lasts 20 s | 19,993 of 25,890 | 20.2 | 66, 117 | 2,542 of 13,977 |
| A Cassandra node | 0 of 5,894 | 0.08 | 107, 389 | 0 of 4,069 |
| A Garage node | 0 of 5,629 | 0.10 | 90, 434 | 0 of 3,881 |

### Everything else

| Benchmark | Measure | Result |
| --- | --- | --- |
| `steady`, four runs | A 16 KB upload | p50 153 to 178 ms, p99 228 to 249 ms |
| | A delete | p50 218 to 231 ms, p99 258 to 277 ms |
| `steady --rate 1000` † | A page | p50 95 ms, p99 101 ms |
| `reads` | Uncached page reads, for each web core | 2,700, 3,300 and 3,200/s |

### Their runs

The comparison alternated on one machine. The other runs took two more machines, one for each commit, with a fresh lab for each run.

| Commit | Runs, in order, with the CPU-seconds that each waited for the host |
| --- | --- |
| `089bfef` | `behind` 218, `emergency` with rows stalled 315, `steady` 86, `reads` 8, `behind` 19, `steady` 34, `reads` 1, `death` on `ha` 19 |
| `c633691` | `reads` 9, `steady` 50, `steady` 57, `blobs` 4, `death` 21, `report` 4, `journal` 0, `reads` 2 |

The slower `behind` and the one `emergency` with rows stalled waited longest. We did not repeat them for a better figure.

### Failed and unfinished runs

- **`reads` failed twice at `089bfef`.** Of 100,000 cached reads, 99,345 and 98,973 gave their page, at 6,400 and 7,000 a second for each core.
  The benchmark did not print the other answers. [The web process was shedding load](refused-reads.md), as far as we can tell.
- **`blobs` gave no result within 9 minutes**, the limit that we had set. It was [probably still loading](finding-lag.md).
- **Our script dropped figures** in the runs of `089bfef`: the page latencies of `steady`, which we therefore ran twice more, and the write latencies of `death`.
- **`pause` with 20 switches and Patroni** was not run again, for lack of time.

## Earlier figures

At `83c132c`, on machines of very different speeds, `reads` gave 11,000, 18,000 and 15,400 cached reads a second for each core, and `steady` a page p99 of 223 and 125 ms.
That rate was [the machines'](web-server.md#the-fourth-look-is-it-a-regression-and-what-would-holding-answers-gain). Twenty switches paused for 0.211 s at the median and 0.303 s at worst.

`bench pause --switches 7` and then `bench emergency`, at the tag `first-working` and at `83c132c` in turn. Each cell gives the three
runs in order. The last row shows how much the host held the virtual machine back, over both benchmarks.

| | `first-working` | `83c132c` |
| --- | --- | --- |
| Median pause, s | 0.289, 0.310, 0.401 | 0.235, 0.213, 0.505 |
| Worst pause, s | 0.375, 0.320, 0.518 | 0.301, 0.319, 0.989 |
| Worst pause of a group of keys, s | 0.399, 0.342, 0.635 | 0.334, 0.304, 1.095 |
| Slowest command, s | 4.7, 3.8, 9.4 | 3.0, 3.3, 9.6 |
| Failed writes in a switch or the 2 s after | 0, 0, 28,188 | 0, 0, 20,148 |
| Write p99 in that time, ms | 567, 556, 23,593 | 613, 393, 19,157 |
| Write p99.9 in that time, ms | 751, 776, 35,070 | 928, 528, 22,282 |
| Least write rate after a switch | not measured | 93%, 98%, 79% |
| Write p50 between switches, ms | 192, 176, 680 | 122, 125, 524 |
| Write p99 between switches, ms | 1,480, 334, 8,975 | 485, 211, 7,964 |
| Failover to open writes, s | 1.16, 1.18, 1.46 | 1.26, 1.84, 1.12 |
| The complete report, s | 4.3, 4.3, 8.5 | 5.3, 9.9, 3.8 |
| Repair, s | 44.5, 45.7, 60.8 | 30.7, 46.4, 27.5 |
| The controller's memory, MiB | 298, 306, 310 | 196, 194, 197 |
| CPU-seconds spent waiting for the host | 52, 17, 1,903 | 516, 1,820, 375 |

In the third `pause` of each version the lab did not carry the load, and the newer version paused longer. Its failed writes are all
ones that the clients could not send, with too many in flight. In the other two, the median pause is about a quarter shorter and
the median write a third quicker. Repair and memory have improved. Opening writes and the report show no gain.

After the last fixes, `bench pause --switches 7` ran in turn again, on a quieter host.

| | `first-working` | `2c85448` |
| --- | --- | --- |
| Median pause, s | 0.326, 0.294, 0.290 | 0.228, 0.249, 0.213 |
| Worst pause, s | 0.533, 0.336, 0.328 | 0.333, 0.291, 0.283 |
| Worst pause of a group of keys, s | 0.538, 0.343, 0.334 | 0.300, 0.315, 0.340 |
| Errors in a switch or the 2 s after | 23, 0, 0 | 0, 0, 0 |
| Write p99 in that time, ms | 1,895, 524, 472 | 441, 450, 384 |
| Write p99 between switches, ms | 1,244, 331, 229 | 244, 265, 218 |
| CPU-seconds spent waiting for the host | 71, 18, 1 | 9, 43, 1 |
