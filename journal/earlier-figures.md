# Figures from before 0.6.0

The manual once held all of these. Each names its commit and its method, and none has been measured since puts took a second round trip.
[Performance](../docs/performance.md) has the current ones.

`siteswitch bench NAME` starts a lab, measures it under the standard load and checks every answer. Add `--json` for one
object, or `--dir` to use a lab that is running. A figure counts only if the verdict is `pass`.

The figures are of commit `8fe30f5`, unless another is named. `000aadd` and `9553136` precede it by a few fixes to repair, `rejoin`, `status` and `lagging`. The machines' speed varies by a factor of two or more, so every run is given.
Every verdict was `pass`.

## Targets

| Measure | Benchmark | Target | Result | Met |
| --- | --- | --- | --- | --- |
| Patroni's `switchover`, 20 times beside as many switches | | 5 times the pause | median 2.45 s, worst 2.48 s: 10.6 and 7.1 times | yes |
| The write rate 2 s after each of those switches | | 95% | 94% after one, and at least 96% after the rest | **in 19 of 20** |
| A failover, its repair, and catching up | `emergency`, `away` | Below | | **in part** |
| The report of 600,000 keys | `report --rate 3800` | 30 s | 17.1 s | yes |
| Finding 1,000 lagging files among a million, by the API | `blobs` | 100 times quicker than `rclone check` | 156 times | yes |
| The same by the `lagging` command | | the same | 95 times | **no** |
| Their time, as the store grows | | flat | the same runs | yes |
| Steady page writes | `steady` | p99 130 ms | 175 ms; 281 ms under the rough load | **no** |
| CPU time for each of them | | 5 ms | 10.6 ms, at `1e53ed1` | **no** |
| 200 writes/s to one page, and no others | | p99 130 ms | 104 ms | yes |
| Held page reads through Lorewiki, for each web core | `reads` | 25,000/s | 18,600 and 16,700/s beside edits | **no** |
| The journal alone | `journal` | 20,000 intents/s | 46,300/s, p99 126 ms | yes |
| The controller's memory in the report of 600,000 keys | `report --rate 3800` | 300 MiB | 238 MiB | yes |
| Memory otherwise, the most in any run | | 300 MiB a process | keeper 78, scribe 151, auditor 215, controller 191 MiB | yes |

## Against the last release

`bench steady` and then `bench emergency`, under the standard load, three times on each commit in turn. The machine had 32 threads and ran nothing else.
Writes were slower than those of 0.4.0 in two pairs of the three, and the ranges overlap.

| | `994e3bc` (0.4.0) | `1e53ed1` |
| --- | --- | --- |
| A page write: p50, ms | 145, 120, 129 | 163, 132, 123 |
| Its p99, ms | 210, 155, 184 | 244, 175, 169 |
| An upload: p50, ms | 175, 146, 157 | 203, 161, 148 |
| A delete: p50, ms | 237, 210, 223 | 243, 216, 207 |
| To open writes after a failover, s | 1.01, 1.06, 1.07 | 0.79, 0.86, 0.85 |
| To the report, s | 2.89, 2.82, 2.97 | 2.58, 2.69, 2.58 |
| To repair, s | 20.7, 19.3, 19.5 | 12.5, 12.6, 11.9 |
| CPU-seconds of both benchmarks | 4,553, 4,392, 4,542 | 4,116, 4,114, 4,042 |
| CPU-seconds spent waiting for the host | 81, 12, 56 | 62, 91, 5 |

## Planned switches

The pause is the longest gap for pages, uploads or deletes. Its floor is about 0.15 s. The heavy load has only 8 uploads a second, and gaps of up to 0.47 s with no switch.
Runs marked "busy" shared their machine with other work, at load averages of 75 to 220.

| Benchmark | Run | Target | Result | Met |
| --- | --- | --- | --- | --- |
| `pause` | 21 switches at `3c9ff1e`, in three runs | worst 0.3 s | median 0.25 s, worst 0.45 s; four were over 0.3 s. Pages alone: 0.18 and 0.35 s. | **no** |
| | 14 at `ed9a5ba`, in runs between those. A third run timed out on a starved host. | | median 0.24 s, worst 0.58 s. Pages alone: 0.20 and 0.47 s. | |
| `pause --load rough` | 7, just before `84ba601` | worst 0.3 s | median 0.28 s, worst 0.56 s. Pages alone: 0.16 and 0.37 s. | **no** |
| `pause --load heavy` | 7, just before `84ba601`; 13 at `c511407`, busy | worst 0.5 s | median 0.41 s, worst 0.66 s. Pages alone: 0.20 and 0.37 s. | **no** |
| The whole command | the same 20 | 5 s | 1.4 to 4.2 s | yes |
| Failed requests | the same | none | No write. In the 13, 44 reads at the standby while it still trailed. | writes only |
| `behind` | one at `2858043`, busy | 8 s | 23.5 s, with 3,476 writes refused | **no** |
| `behind --load heavy` | one at `ddc2895`, busy | about 60 s | 17.4 s, with no failed write | yes |
| `large-pages` | one at `b122794`, busy | | 5.7 s, and pages paused for 0.19 s | |
| `crowded-link` | one at `ddc2895`, busy | | 14.9 s. Pages paused for 0.29 s, and uploads were held for 7.9 s. | |
| 40 shards against one | [in the simulator](forty-shards.md) | 1.5 times | 0.20 s against 0.19 s | there |

No write failed in any of this code's runs of `pause`. [The journal](forty-shards.md#on-real-stores) says what stops the targets that are missed.

## Steady writes

`bench steady`, at `d94cca6`, on a machine with 32 threads that ran nothing else. Each figure is one run, and the standard ones alternated. The CPU time is that of
every node at every place, the load's reads included. Commit `ed9a5ba` was [patched to count it](write-cost/count_cpu.py).

| | Standard | Rough | Heavy | Standard, 0.3.0 (`ed9a5ba`), two runs |
| --- | --- | --- | --- | --- |
| A page: p50, p99, ms | 135, 186 | 143, 281 | 100, 149 | 119, 158; 121, 164 |
| An upload | 165, 225 | 177, 370 | 113, 187 | 143, 216; 147, 215 |
| A delete | 229, 276 | 240, 342 | 185, 227 | 209, 249; 212, 252 |
| One page, 200 times a second | 96, 104 | 96, 106 | 99, 140 | 101, 109; 101, 108 |
| CPU for each write, ms | 9.7 | 10.5 | 25.5 | 10.1; 9.7 |
| CPU-seconds spent waiting for the host | 55 | 24 | 2 | 7; 31 |

That standard run had the busiest host.

## An emergency

`bench emergency` stalls content and files for 30 s, kills the writer, fails over and rejoins. Each column is one run.

| Seconds | Target | Standard, `0e82401` | Rough, `0e82401` | Heavy, `2858043` | Standard, 0.3.0 (`ed9a5ba`), three runs |
| --- | --- | --- | --- | --- | --- |
| Keys reported | | 57,443 | 57,389 | 11,656 | About 57,400 |
| To open writes | 1 | 0.69 to the promotion's end | 0.73, the same | 0.94 | 0.82, 0.90, 0.97 |
| To the report | 2.5 | **2.63** | **2.93** | 2.11 | 2.40, 2.50, 2.58 |
| To repair and rejoin | 8; rough 20 | **11.3** | **49.0** | 11.9 | 16.1, 17.4, 16.4 |
| Of which the pages took | | 7.5 | 15.5 | | |

The standard and rough runs had [every call timed](bulk-repair.md), on a quiet machine, and checked no answer. The first write is acknowledged about 0.1 s after the promotion ends. The heavy run passed the
checker, at a load average of about 130. The runs of 0.3.0 were made earlier on the same kind of machine, and did not alternate with these. With rows stalled too, 0.3.0 took 1.8, 3.7 and 23 s; that has not been measured since.

| Measure | Target | Result | Met |
| --- | --- | --- | --- |
| Bytes of files on the link, over those that must cross: the heavy repair; a refill | 1.15 | 1.00; 1.00 | yes |
| The same for pages | 1.15 | The repair renders them and sends none. Cassandra still sent 68 MB of hints for 321 MB of text, and replicated the repairs back. | **no** |
| [Refilling](transfer/refill.py) 40,000 files of 1 KiB, with no live writes | 70% of the store's write rate, and twice `rclone copy` | 1,455 a second: 93%, and 2.7 times | yes |
| `away --away-s 600 --rate 200 --pages 100000`, on a busy machine | The same | 120,000 writes in 30 s, the site's start included | Not compared |

## Against the first working version

`bench pause --switches 7 --no-patroni` and then `bench emergency`, at the tag `first-working` and at `000aadd` in turn. Each cell gives the three
runs in order. The older version has no Patroni to leave out. Its clients have today's garbage collector threshold, so that neither version's latencies include the clients' own pauses.

| | `first-working` | `000aadd` |
| --- | --- | --- |
| Median pause, s | 0.301, 0.301, 0.288 | 0.226, 0.242, 0.228 |
| Worst pause, s | 0.398, 0.318, 0.357 | 0.315, 0.294, 0.334 |
| Worst pause of a group of keys, s | 0.373, 0.336, 0.401 | 0.305, 0.340, 0.323 |
| Slowest command, s | 5.0, 4.0, 4.2 | 2.7, 2.4, 2.6 |
| Failed writes in a switch or the 2 s after | 0, 1, 39 | 0, 0, 0 |
| Write p99 in that time, ms | 594, 528, 599 | 419, 388, 410 |
| Write p99.9 in that time, ms | 932, 711, 862 | 518, 501, 528 |
| Least write rate after a switch | not measured | 97.5%, 99.1%, 97.5% |
| Write p50 between switches, ms | 175, 159, 176 | 124, 111, 124 |
| Write p99 between switches, ms | 362, 266, 317 | 223, 204, 222 |
| Failover to open writes, s | 1.08, 1.04, 0.98 | 0.90, 0.90, 0.89 |
| The complete report of 57,000 keys, s | 5.3, 4.3, 3.9 | 2.6, 2.7, 2.6 |
| Their repair, s | 45.5, 47.8, 48.6 | 15.4, 18.3, 18.4 |
| Delete p99 in `emergency`, ms | 1,241, 1,306, 1,430 | 1,512, 1,488, 1,529 |
| The controller's memory, MiB | 298, 305, 299 | 151, 146, 149 |
| CPU-seconds spent waiting for the host | 163, 11, 145 | 13, 80, 73 |

The median pause is a quarter shorter, opening writes a seventh, and the report 40%. Repair takes under two fifths of the time, and the controller half the memory.
The worst pause gains little: in each run of the newer version it was the first.

The slowest deletes in an emergency wait until the dead site's read leases run out, 3 s after its death. Writes now open sooner, so deletes that used to fail
[wait and succeed](figures.md#why-deletes-look-slower-in-an-emergency).

## Finding lagging files

`bench blobs --files N` loads N files of 1 KiB into both sites' Garage, stalls the blob link, and uploads 1,000 more with names spread among the
others. It then runs the command, the API and `rclone check --fast-list --size-only` in turn, three times, and fails over. Each must name exactly those 1,000.
This is one run for each size, on one machine, at `9553136`. Times are in seconds, and the ratios are of medians.

| Files | `siteswitch lagging` | `GET /api/lagging` | A failover and its report | `rclone check` |
| --- | --- | --- | --- | --- |
| 10,000 | 0.70, 0.44, 0.40 | 0.27, 0.26, 0.28 | 1.6 | 0.72, 0.75, 0.64 |
| 100,000 | 0.70, 0.40, 0.44 | 0.26, 0.27, 0.25 | 1.6 | 5.3, 4.6, 4.5 |
| 1,000,000 | 0.60, 0.41, 0.42 | 0.25, 0.24, 0.25 | 1.4 | 44.9, 39.5, 36.9 |

The first command finds the controller with few connections to its stores, and the later calls do not. As a controller's first call, the API took
[0.33 to 0.42 s](finding-lag.md#where-the-time-goes). The run with a million takes 9 minutes, most of it loading.

## The slowest requests

Latencies are of successes, in milliseconds. A switch's include the 2 s after its command.

| Writes of every kind | p50 | p99 | p99.9 |
| --- | --- | --- | --- |
| Between the 20 switches of `pause` | 125 | 231 | 272 |
| During them | 127 | 436 | 659 |
| During the switch of `behind`, two runs | 137, 131 | 328, 418 | 559, 567 |

`bench death` kills one node of the writing site, and starts it again after 5 s. This is one run on the `small` lab. Each row has about
11,000 writes, deletes included, and 6,000 to 8,000 reads. The gap is measured like a pause.

| Killed | Write p99, p99.9 | Failed writes | Gap, s | Read p99, p99.9 | Failed reads |
| --- | --- | --- | --- | --- | --- |
| Nothing (9,000 writes) | 287, 335 | 0 | 0.07 | 104, 660 | 8 |
| The keeper | 332, 358 | 0 | 0.10 | 69, 431 | 7 |
| An auditor | 222, 249 | 0 | 0.06 | 65, 387 | 1 |
| The controller | 226, 262 | 0 | 0.10 | 53, 398 | 0 |
| The cache node | 409, 448 | 0 | 0.28 | 61, 380 | 7 |
| One of six web processes | 2,006, 3,048 | 1,763 | 2.9 | 87, 375 | 623 |
| The only scribe | 5,624, 6,836 | 6,305 | 6.6 | 59, 127 | 164 |
| The only database primary | 209, 234 | 10,569 | 9.7 | 39, 194 | 1,690 |
| The only Cassandra node | 251, 291 | 9,655 | 17.9 | 94, 536 | 1,360 |
| The only Garage node | 372, 405 | 525 | 5.4 | 103, 732 | 345 |

The clients have no load balancer, and keep calling the dead web process. Deletes wait for its lease to run out. We did not trace the 8 reads that failed with nothing killed.

The `ha` lab has spares. It overloads one machine at the standard rate, so this is half the peak load: one run of
`bench death --size ha --rate 1000 --role rows --role content --role blobs`.

| Killed | Write p99, p99.9 | Failed writes | Gap, s | Read p99, p99.9 | Failed reads |
| --- | --- | --- | --- | --- | --- |
| Nothing | 303, 346 | 0 of 4,502 | 0.14 | 114, 502 | 0 of 3,138 |
| The database primary, whose Patroni lease lasts 20 s | 592, 708 | 19,470 of 25,752 | 19.9 | 62, 105 | 2,511 of 13,980 |
| A Cassandra node | 288, 455 | 0 of 5,810 | 0.09 | 108, 427 | 0 of 4,032 |
| A Garage node | 240, 275 | 0 of 5,757 | 0.10 | 146, 604 | 0 of 4,000 |

## Reads

`bench reads` reads through one web process, with a browser's headers, and checks every answer. Four pages in five list a file, and 5% of the held reads are of files.
This is one run of 3,000 pages, on both releases at once, at load averages of 27 to 41. [The journal](cheap-misses.md) has the rooflines, and what stops each target that is missed.

| | Target | 0.3.0 | Now |
| --- | --- | --- | --- |
| Held reads for each web core, with no edits | | 5,300/s | 25,800/s. In another run nginx served 40,000 to 50,000/s unchecked. |
| Beside 100 edits a second, at Zipf 0.8 and 1.0 | 25,000/s | 4,100 and 4,700/s | 18,600 and 16,700/s: **missed** |
| The whole site's CPU for each of those | a third | 319 and 298 µs | 68 and 79 µs |
| At 3,300 reads a second, Zipf 0.8 and 1.0: busy; p99 | 60%; 25 ms | 93 and 98%; 25 and 37 ms | 58 and 61%; 11 and 15 ms |
| The site's CPU for a cold file, alone | 3 ms | 4.7 ms | 2.5 ms |
| For a cold page with its cold file: alone; 256 at once | 3 ms | 7.7; 2.0 ms | 6.2: **missed**; 1.1 ms |

On one-core machines, each web process was filled with 667,000 pages, in 1.99 GB, in about 4 minutes. Scale has what such machines serve.

## Everything else

| Benchmark | Measure | Result |
| --- | --- | --- |
| `steady --rate 1000` | A page | p50 102 ms, p99 114 ms |
| `sizes`, at `9553136` | 30 KB pages, from 256 clients | 1,610/s, p99 290 ms |
| | A 2 MiB page, median of 5 | 0.28 s to write, 0.13 s to read |
| | A 1 GiB file | 4.2 s to write, 5.3 s to read, 14.8 s more until the standby serves it |

| `commands` at `9553136`, on an idle lab, median of 3 | 100 pages | 20,000 pages |
| --- | --- | --- |
| `status`, `history`, `report`, `conflicts list`, dry runs | 0.25 to 0.40 s | 0.24 to 0.39 s |
| `check` | 0.7 s | 0.7 s |
| `switch`, `failover` | 0.8, 0.9 s | 0.8, 0.9 s |
| `audit` | 1.4 s | 3.7 s |

With nothing to repair, `reconcile` takes 0.5 s and `rejoin` 2.1 s, on a busy machine at `3716030`.

The guard has the figures of `bench guard`, Adoption those of `bench adopt`, and
Scale those of many machines.

## Why targets are missed

- **The rate after a switch** is nearly as uneven with no switch: the same measure then fell to 96% in that run, and to 93% in `behind`.
- **Steady writes.** A page write takes 96 ms when nothing queues. The standard load keeps about 20 of the 32 threads busy, before the clients, so every stage queues.
  The four stores alone take 5.6 ms of CPU time for each write, and [nothing has a hot spot](write-cost.md#trying-for-5-ms-and-130-ms).
- **Finding lagging files.** The command spends 0.13 s starting Python, most of it importing libraries, and 0.17 s on one request to the blob store for
  each lagging file. [The journal](finding-lag.md) has what we tried.
- **The report** keeps the auditors' cores busy, at about 35 µs of Python for each key, beside the live writes that they follow. More auditors share it, up to four for a shard.
- **The repair** waits for 3,000 files. The lab's one Garage node takes 415 to 493 such files a second with nothing else to do, which is 6 to 7 s. Under the rough load it also has the live uploads
  and reads, on a machine that is full, and the repair gives way: about 70 a second were left. With rows behind, the old site first sets its stranded rows aside, and each replay is an ordinary write.

## What the gains cost

| Gain | Cost |
| --- | --- |
| A shorter pause, by fetching the last files ahead | The old site's auditor looks for each small file until it is stored, while a switch drains |
| A switch that ends on a full link, and that no large upload lengthens | The largest writes wait, and are refused after 10 s. |
| Catching up by copying | Reads at the writer's stores, a write at its Cassandra for each page, and a new subscription. |
| Losses set aside in four parts at once | About a third more of the database's processor time, if their rows are there |
| Promotions, reports and repairs run in the auditors | Their processors and memory, and more load on the stores meanwhile. One that freezes costs up to 4 s, and its share is begun again. |
| A repair that starts while the old site catches up | That site shares its stores with the repair, and may serve a little later. |
| The controller's memory | About 3.5 s on the report of 600,000 keys |
| Uncached reads that share a request to Cassandra | Up to 16 fail together |
| No failed reads at a healthy standby | A read whose body is on its way waits for it, up to 1 s. |

## Method

- **Machines.** One virtual machine with 32 AMD EPYC threads and one disk ran both sites, the witness and the clients, and nothing else. Its host was
  shared: [the journal](figures.md) says how long each run waited for it.
- **The lab** is `small`, and new for each run. Its stores are tuned for one machine, and the comparison includes that tuning.
- **The load** edits 20,000 pages, but `emergency` and `report` write distinct keys. The round trip is 80 ms, and the link carries 1,000 Mbit/s.
- **The pause** is the longest gap between acknowledged writes as clients see it, for the worst of pages, files and deletes.
- **The rate after a switch** compares the second that ends 2 s after the command with the second before it. [One stall of 50 ms](write-cost.md#the-rate-after-a-switch) at the edge of either
  misses the target.
- **Reads for each core** are counted for each second of the web process's CPU time.
- **Patroni** moves one PostgreSQL cluster, with a node at each site, under as many 2 KB inserts a second. Only its
  replication crosses the link; etcd answers with no delay. `rclone` also reaches both buckets with no delay.
- **Memory** is resident size, sampled each second.
- **Checks.** `pause`, `behind`, `steady`, `death` and `emergency` run under the promise checker of the drills. The others
  compare what they read with what they wrote. With `--dir`, `report` leaves the old site dead, and `journal` the auditors.

## Deletes, false alarms and the cache

On the small lab, at `000aadd`, with the lab's files in memory, on a shared machine with 32 threads (load average 24 to 85). The false alarms are from
`siteswitch drill random --seed 7000 --count 8`, and the rest from one run of `python journal/storage/deletes.py DIR`.

| Measure | Target | Result |
| --- | --- | --- |
| A delete on an idle lab, 100 each at 80 and 250 ms | 3 round trips | Medians of 2.3 and 2.1, and at most 2.5 |
| From a reader's kill or freeze until a delete is answered, 8 times | 4 s | 2.9 to 3.2 s. Later deletes took up to 0.20 s, and edits meanwhile 0.12 s. |
| False alarms: keys in a report that were in fact whole | 2% | None in 2,327 keys, over 15 failovers |
| Fall in the cache's hit ratio after a switch, 4 times | 1 point | At most 0.08, from 99% |
| The same after a failover, with rows 5 s behind, twice | 1 point | **1.11**, and 0.91 |

The hit ratio is that of the site which becomes the writer, for 5 s before and after, under 2,000 reads and 20 edits a second over 5,000 pages. A failover
must evict each key that it lost: here up to 100, against 10,000 reads.

## Commands

Performance times every command. These are the harder cases. They ran on the small lab, with 32 cores of an AMD EPYC shared with other work (load average 79 to 108):

| Command | Time | Peak memory |
| --- | --- | --- |
| `status` with the writer's controller frozen, median of 20 | 0.51 s, or 0.18 s more than usual | |
| `report --format jsonl`, 600,000 lines | 6.0 s | 26 MiB |
| `report --format csv`, 600,000 lines | 4.1 s | 25 MiB |

## The guard

`siteswitch bench guard` gives these, on the small lab with 80 ms between the sites. Each cell is the range of three runs, at
`9553136`, on a virtual machine with 32 AMD EPYC threads that ran nothing else. Times are medians for one caller.

| | Async | Blocking | HTTP, without TLS |
| --- | --- | --- | --- |
| Write a 2 KB page, ms | 101 to 103 | 101 to 102 | 102 |
| Read it from the cache, ms | 0.32 to 0.37 | 0.54 to 0.63 | 0.86 to 1.1 |
| Those reads a second, with 16 callers | 19,500 to 22,700 | 4,700 to 5,200 | 4,300 to 5,000 |
| CPU for each, in the guard's process, µs | 102 to 124 | 463 to 516 | 196 to 231 |
| Write a 64 MiB file, ms | 354 to 369 | 333 to 359 | 480 to 495 |
| Read it, ms | 269 to 327 | 293 to 310 | 324 to 341 |

The callers all read one key, and the async guard sends their reads to the cache as one, which flatters it.

## Adoption

`siteswitch bench adopt` gives the tables' figures, and `python journal/adoption/buckets.py LAB` the buckets'. Each is one run
on the small lab, with 80 ms between the sites and 32 threads. The tables' are with `--rows 400000`, of `c3035c3`, at load averages of 42 to 82. The buckets' are of `000aadd`,
on one that other work overloaded (load average 120 to 150). At a load of 20 to 33, the older `3551270` took 16 s for the 5,000 files.

| `adopt` on | Takes |
| --- | --- |
| 100 rows of 250 bytes | 2.5 s |
| 400,000 such rows | 52 s. Live commits meanwhile: p50 189 ms, p99 224 ms, p99.9 565 ms |
| The same again, as an audit; and `--remove` | 17 s; 24 s |
| 10 files of 16 KiB | 4.1 s |
| 5,000 such files | 42 s, and 3.2 s to run it again |
| 4 files of 128 MiB | 15.5 s |

Small files go as fast as the blob store takes uploads. [The profile](adoption.md#where-a-bucket-of-small-files-spends-its-time)
has each stage.

| Afterwards | Takes |
| --- | --- |
| A commit of 0, 1, 100 or 10,000 rows, median of 9 | 1.9 ms, 186 ms, 193 ms, 1.2 s |
| A commit that deletes | 314 ms |
| `expect_read` | 0.46 ms |
| Commits from 64 threads, or from 64 tasks | 166 a second, or 286 |
| One transaction that updates 200,000 rows, or deletes as many | 18 s, or 12 s. The slowest commit of four other writers meanwhile took 438 ms, or 487 ms |
| Until the standby shows it | 24 s more, or 18 s. Once this or a later transaction has deleted, the standby serves no reads until then |
| A failover that must first apply 20,000 rows, and its `rejoin` | 5.7 s, 4.9 s |

## The scrubber

On a small lab with 600,000 pages and 400,000 files, sharing a busy 32-core machine, ten removed bodies were in the report 22 to 23 s after the
`failover` command, and the stores were verified after 28 to 31 s (two runs of `python journal/scrubber/after_a_move.py DIR`). With a million files, it was 29 and 36 s (one run).
An idle site's auditors
download 43 KiB/s from its bucket (`at_rest.py`, beside it).

## Disk use under steady edits

The writing site of a small lab, at 700 writes a second to 2,100 keys: 92% page edits, 3% files of 16 KB and 5% deletes, each
with an idempotency key. One run at `11fbd77`, on a virtual machine with 8 AMD EPYC cores
(`python journal/storage/levelling.py DIR 30 700 0.03`). At most 6,300 revisions are kept on purpose, and each deleted key's tombstone.

| MiB | Minute 10 | Minute 20 | Minute 30 | Level within 30 minutes |
| --- | --- | --- | --- | --- |
| The journal, at a keeper | 63 | 121 | 123 | Yes |
| Revisions | 141 | 141 | 136 | Yes, at about 8,200 rows |
| PostgreSQL's log | 1,025 | 1,025 | 1,025 | Yes |
| Removal queue | 36 | 49 | 50 | Yes |
| Cassandra's data | 53 | 28 | 36 | Yes. Its commit log stayed under 530. |
| Garage's blocks | 246 | 254 | 256 | Yes |
| Idempotency keys | 63 | 126 | 186 | **No**: they are kept for 2 hours |
| Repeats of removals, due in hours | 1 | 2 | 4 | **No**: they are kept for a day |
| Garage's index | 44 | 77 | 113 | **No**: it keeps a marker of each removed object for a day |
| Garage's folders | 45 | 82 | 112 | **No**: they stop at 65,536, or 256 MiB |

The last four have bounds that the run did not reach. With several replicas in a site, Cassandra's tombstones take a day to level
off too. One Garage node frees blocks as fast as they come at these 21 uploads a second, and not at 100.

## On many machines

One run of `siteswitch bench scale`, with the harness at `2f80a28` and the benchmark at `67770ee`. The targets are those of 40 cells, at this size's share of the load.

| Step | Target | Result | Met |
| --- | --- | --- | --- |
| Loading, and filling the web processes | 10 minutes | 8 minutes, and 4 to 7 more | **no** |
| Steady: edits and reads a second | 200 and 40,000 | 199 and 39,995 | yes |
| Read p99, at Zipf 1.0 and 0.8 | 50 ms | 558 and 304 ms; p50 21 ms | **no** |
| Page put p99, the same | 200 ms | 409 and 385 ms | **no** |
| The pause in 10 switches: median, worst | 0.4 and 0.8 s | 0.55 and 1.00 s; pages alone 0.23 and 0.53 s | **no** |
| Failed writes and reads meanwhile | none | No write; 1,620 of 4.5 million reads | writes only |
| The stores' load meanwhile | 1.2 times | Cassandra 1.0, PostgreSQL 1.0 to 1.2, Garage 1.3 | but for Garage |
| A power cut after about 43 s of stall: puts open, the report of 8,097 keys | 2 and 5 s | 2.8 and 9.5 s | **no** |
| The survivor takes every read | 40,000/s | 39,998/s with no failure, p99 181 ms | yes |
| Its stores are compared with its rows, and five planted losses found | 5 minutes | Neither, after 10 minutes | **no** |
| Rejoin and repair, after 2.5 minutes away | 30 s | 107 s, and the sites agreed | **no** |
| Five machines lose power in a switch | no promise broken | None. 0.4% of reads and 0.3% of writes failed in that minute. No database was among them. | yes |
| The ceiling of reads at a p99 of 50 ms | twice the load | Below the load. 50,000/s were answered, at a p99 of 609 ms. | **no** |

The checker judged 1.3 million requests. Its twelve promises passed, and the run failed for the planted losses.

With no lags and every read sent to the site whose web machines had two cores (`--no-lags --reads-at east`, one run at `bff09ca`), it served 39,998 a second through five switches,
and no read or write failed in them. The p99 was 76 ms when steady and 83 ms in the switches, **against a target of 50**. The pause was 0.50 s at the median and 0.70 s at worst. In the first two seconds of load, 683 reads failed.

What limits them, as far as it is known:

- **The network.** It is tunnelled, and a web process gets under half of a one-core machine. Such a machine serves about 2,500 reads a second, and a slow one 1,500.
- **Lag.** At the standby, a hot key's row often arrives before its body. Such a read waits or gets 503, and is then asked of the other site.
- **Cold files.** Each costs a query and a request to Garage, both from disk. The slowest primary was 96% busy.
- **The comparison** yields to live traffic. Three one-core Garage nodes listed about 14,000 names a second even when it did not (estimated from the bytes received), and five minutes need 37,000.
- **Uploads and deletes** come only ten a second at this size, so their longest gap is about 0.4 s with no switch.

[The journal](the-climb.md) has the earlier tries.

### Method

Start a lab over many machines. `lab layout` writes its inventory from the machines that have come up. The first of the clients runs the benchmark; give it
four cores or more, and one more client for each web machine of a site.

```sh
siteswitch lab layout --cells 4 --east "$(cat east)" --west "$(cat west)" --witness "w1 w2 w3" --clients "$(cat clients)" > hosts.toml
siteswitch bench scale --dir /data/lab --hook ./power --rate 200 --reads 40000 --lose west
```

`--step` picks among `steady`, `switches`, `emergency`, `machines` and `ceiling`. You write the hook. It is given `off` or `on` and hosts' addresses, and returns once it has cut their power or
run `lab join` on them again. Each phase's figures and the nodes' warnings go into `phases.jsonl` and `warnings.jsonl` as it ends. Keep a lab's earlier records, since they say which keys have been written.

- **Machines.** Virtual AMD EPYC machines with 4 GiB a core, whose speeds differed by a factor of two. Cassandra and east's web processes had two cores, and the rest one.
- **Link.** 80 ms between places, and 1,000 Mbit/s between the sites.
- **Data.** Loaded pages are about 2 KB and loaded files 1 KiB or less, so as to fit the disks. Four pages in five list a file.
- **Edits** are the rough load over all keys, with its lags lifted as each switch is ordered.
- **Reads** are open-loop, 5% of files, half at each site, and as skewed to the same keys as the edits. Each reader calls one web process a site, in bursts 5 ms apart, and that wait counts as latency.
  A read fails after 3 s. Percentiles are up to 9% too high. The readers' machines were at most 65% busy when steady, and the edits left 3 ms late at p99.
- **Checks.** Each reader hears of every acknowledged write after the record's next flush, which we estimate at two seconds. An answer that is not the whole of the newest one goes to the checker. Every written key is read at both sites in the end.
- **Power cuts** dropped unsynced writes, except on the machines of PostgreSQL, Cassandra and Garage, where they only killed the processes.

## On one machine

### More keys

Five switches and one emergency at each size, at 250 writes a second, with about 3,600 keys lost. The lab has 10,000 whole pages; the other
keys are rows with no body. The machine's 32 threads were shared, at load averages of 23 to 95. Run it with
[journal/scale/keys.py](scale/keys.py); this was `a04d884`.

| Keys | Pause: median, worst | Writes open | Report | Repair |
| --- | --- | --- | --- | --- |
| 10,000 | 0.25, 0.26 s | 0.88 s | 1.30 s | 10.0 s |
| 100,000 | 0.27, 0.35 s | 0.98 s | 1.31 s | 9.2 s |
| 1 million | 0.26, 0.29 s | 0.72 s | 1.08 s | 9.3 s |
| 10 million | 0.30, 0.41 s | 0.86 s | 1.22 s | 11.1 s |

### More lease holders

`siteswitch bench holders --holders N --relays R`: 100 deletes a second for 20 s. Each holder has its own connections, and 125 share a process.
One run each at `7c41b8d`, on the same machine, at load averages of 61 to 94.

| Extra holders | Relays in a site | Holders that lapsed | Delete p50, p99 | Busiest keeper | Busiest relay |
| --- | --- | --- | --- | --- | --- |
| 0 | 4 | 0 | 226, 340 ms | 0.20 cores | 0.21 cores |
| 100 | 0 | 0 | 194, 586 ms | 0.69 | |
| 1,000 | 0 | **462** | 2,080, 2,899 ms | 1.01 | |
| 1,000 | 4 | 0 | 443, 1,413 ms | 0.26 | 0.30 |

The simulator switches over 1,000 nodes while 50 are killed, in `tests/simulation/test_relays.py`.

## Sizing

What the writing site used in that run when steady, for a cell's 50 edits and 5,000 reads a second. "Busiest machine" includes the kernel and the tunnel, which take about a fifth of a core when idle. Memory leaves out shared pages.

| Role | Machines | Cores for each process | Busiest machine, cores | Most MiB | Advice |
| --- | --- | --- | --- | --- | --- |
| Web | 3 a cell | 0.46 | 1.31 of 2 | 2,015 | Two cores, if one site must take every read. |
| Cassandra | 1 a cell | 0.47 | 1.02 of 2 | 965 | Two cores, and no hints for the other site. With one core and hints, a rejoin was still falling behind after four minutes. Set the disk's read-ahead to 16 KB. |
| PostgreSQL | 2 a cell | 0.22 | 0.96 | 764 | 8 GB of disk. The primary is nearly full, so give it the next core. Choose the shards for the final size. |
| Garage | 3 a cell | 0.18 | 0.65 | 159 | 15 GB of disk each. |
| Valkey | 1 a cell | 0.13 | 0.61 | 407 | A machine of its own. In 512 MB it evicted the pages' pointers. |
| Auditor | 1 a cell | 0.15 | 0.46 | 192 | A comparison took it to 620 MiB. With several shards, set `slices = 1`. |
| Relay | 2 | 0.16 | 0.69 | 48 | One for every four cells, and at least two. |
| Keeper | 3 | 0.15 | 0.47 | 47 | On the quickest cores. |
| Scribe | 2 | 0.17 | 0.78 | 51 | The one in office used 0.29 for a tenth of the writes. Give it two cores. |
| Controller | 2 | 0.10 | 0.39 | 52 | A report takes more memory. |

**Extrapolated, not measured:** 40 cells laid out so are 917 machines before the clients, with about 1,240 cores.

## What breaks first at ten times the size

For 400 cells and 20,000 writes a second. This is reasoning, in the order that we expect.

1. **One scribe orders every write,** and fences every shard. At 40 shards it already handles [3,353 calls a second](forty-shards.md) in the simulator.
2. **Each auditor reads the whole journal.** That work is auditors times writes, so it grows 100-fold, over three keepers a site.
3. **Each guard connects to every shard,** since a page's files are in other cells. A database would have 7,200 connections from its own site's 1,200 guards.
4. **Keepers and readers remember 100,000 deletes,** which would be 100 s of them. A site whose tombstones trail by more serves no reads.
5. **Shards cannot be added.** There is no resharding.

## Write gaps

`write_gaps` in a drill's result gives the longest gap between acknowledgements, for each kind of write, from each fault until a
second after its end. It is measured, not judged. These are the worst, in seconds, over the kinds and the places, in one run each of
`killed-nodes`, `frozen-nodes` and `wiped-nodes` at `e059838`. Misses are in bold.

| One node of the `ha` lab | Target | Killed | Frozen | Wiped |
| --- | --- | --- | --- | --- |
| Keeper | 0.5 | 0.49 | 0.32 | **0.82** |
| Auditor | 0.5 | 0.31 | 0.26 | **0.52** |
| Controller | 0.5 | 0.34 | 0.26 | **0.76** |
| Web process: pages and files | 0.5 | **0.58** | 0.40 | **0.56** |
| Web process: deletes | 0.5 | **0.66** | **3.13** | **0.56** |
| Content node | 0.5 | **0.60** | 0.26 | **0.62** |
| Blob node | 0.5 | 0.39 | **1.11** | **0.78** |
| Scribe | 3 | 2.62 | 2.43 | 2.88 |
| Cache node | 3 | 0.34 | 0.45 | 0.51 |
| The writer's database | Patroni's time + 1 | 9.7 | 26.1 | 10.6 |
| The standby's database | | 0.23 | 0.21 | 0.53 |

- Each run had a virtual machine with 8 cores, which the lab saturated at 100 writes a second. Uploads and deletes were 15% each, so about 0.2 s is
  the least that can show.
- A delete waits out the read lease of any web process that has frozen, at either site, since
  nothing can show that it has stopped serving. One that gets SIGTERM gives its lease back: on the small lab, deletes then paused for 0.28 to 0.35 s.
- Uploads do not wait for a dead web process. The clients have no load balancer and go on sending it half their writes, so the gap is a run of
  uploads that all went there.
- Garage's other nodes wait 1 s for a frozen one. When both prefer it, no endpoint is quicker, so resending does not help.
  Four nodes avoid it. The [journal](write-gaps.md) has what was tried.

## Under pressure

| Run | Result |
| --- | --- |
| `overload`, at `e41e1ed` on a shared 32-thread machine | At least 161 writes were taken in each second. Nine refusals in ten came within 0.12 s. It fails on slow cores, where the clients cannot keep up either. |
| `saturated-link`, at `e059838` on 8 cores | It passed: page writes kept a p99 under 400 ms, with the witness and without. |

These ran at about `75ffcfa`, on 8 AMD EPYC cores.

| Run | Result |
| --- | --- |
| Any of the node drills | The machine's memory in use peaked at 10.7 GiB, clients included. |
| `full-disks` | Nine refusals in ten came within 0.13 s. |
| `bench away --rate 600` | The standby was dead for 15 minutes. Deletes paused for 2.9 s, and other writes for 0.2 s. Under load, rows and files caught up in 112 s, and content in 153 s. No harness process passed 213 MiB. |

Eight cores cannot carry 2,000 writes a second. The [journal](real-machines.md) has a run at that rate, on ten machines.

## Starting a lab

One run each, on a 32-core AMD EPYC shared with other work, at load averages of up to 125. Memory is the sum of proportional set sizes when ready.

| `siteswitch lab up` with | Ready in | Memory |
| --- | --- | --- |
| `--pages 100 --media 100` | 21 to 36 s (4 runs) | |
| `--pages 100000 --media 100000` | 63 s | 4.4 GiB |
| `--size ha --pages 1000 --media 1000` | 52 s | 7.9 GiB |
| An empty cache, extra | 35 s | |

The link's accuracy is in [journal/link.md](link.md).

## Seeds

Of 1,725 fresh seeds, 9 failed. Each was traced.

| Commit | Ordinary seeds | With `--lose-data` | Failed |
| --- | --- | --- | --- |
| `2be51c3` | 375 from 400000 | 350 from 410000 | 5, all faults of the system. Three are fixed, and two remain in part as known issues. |
| `5f725f2` | 300 from 400375 | 300 from 410350 | 2, both faults of the system, which are fixed. |
| `23c849a` | 150 from 400675 | 150 from 410650 | 2. One was a fault of the system, which is fixed. The other is a gap in the simulator's operator, which remains. |
| `28baf00` | 50 from 400825 | 50 from 410800 | 0 |

No run of 2,000 seeds has been finished on this release. About one fresh seed in 200 found a fault of the system, so more seeds are likely to find more.
The [journal](simulator.md#the-fifth-run) has each failure, and the runs that came before.
