# Timings of 0.6.0 and 0.6.1

0.6.0 changed the write path and the repair, and most of its figures came from a busy machine. This page has every run of its last four timings, and of three for 0.6.1, on machines that ran nothing else.
[Performance](../docs/performance.md) describes the loads.

Each timing had a fresh virtual machine with 32 AMD EPYC threads. Its two sides ran in turn, three times each, with a new lab for each benchmark and no run to warm up.
The host was shared, so the tables say how long the machine waited for it. Each cell lists the runs in order. Beside a target, misses are in bold.

## What the fixes of 0.6.1 cost

Each commit ran its own lab and checker, at 2,000 writes a second, 80 ms and 1,000 Mbit/s. All eighteen benchmarks passed. Commits after `339bcbb` were not timed, and no fix was timed apart.

| | Target | `bb02d29` (0.6.0) | `339bcbb` |
| --- | --- | --- | --- |
| `siteswitch bench pause --switches 5 --no-patroni` | | | |
| A write of any kind, between switches: p50, ms | 110 for pages | **293**, **168**, **161** | **168**, **231**, **273** |
| Its p99, ms | 200 | **2451**, **269**, **269** | **268**, **1674**, **1442** |
| Its p99 during a switch, ms | | 1977, 679, 643 | 878, 1228, 1398 |
| The median pause, s | | 0.370, 0.264, 0.247 | 0.411, 0.517, 0.495 |
| The worst pause of five, s | 0.3 | **0.540**, **0.409**, **0.426** | **0.449**, **0.653**, **0.512** |
| The worst gap with no switch, s | | 0.125, 0.071, 0.072 | 0.068, 0.071, 0.084 |
| Switches aborted | 0 | 0, 0, 0 | 0, 0, 0 |
| Writes failed in switches | 0 | **771**, 0, 0 | 0, 0, **98** |
| Writes answered 503, over the whole load | | 5406, 0, 0 | 0, 388, 384 |
| `siteswitch bench emergency` | | | |
| Until writes open, s | 1 | 0.91, 0.87, 0.99 | **2.63**, **2.70**, **2.73** |
| Until the complete report, s | 2.5 | **2.71**, **2.63**, **3.14** | **2.54**, **2.77**, **2.81** |
| Its lines | | 57336, 57307, 57335 | 57409, 57366, 57337 |
| Reading it, s | | 1.32, 1.29, 1.27 | 2.14, 2.43, 2.27 |
| The old site's stores start, s | | 11.9, 10.5, 10.7 | 11.1, 11.4, 12.7 |
| Rejoin and repair, s | 8 | **12.6**, **12.5**, **13.4** | **11.6**, **13.0**, **13.8** |
| `siteswitch bench carried`, in which every put was carried | | | |
| Lines `lost` or `dangling` | 0 | 0, 0, 0 | 0, 0, 0 |
| Lines `stale`; `resurrected`; `maybe_lost` | | 69, 52, 59; 23, 21, 22; 19, 27, 29 | 49, 55, 58; 20, 25, 22; 16, 11, 20 |
| Until writes open, s | 1 | **1.07**, **1.18**, **1.17** | **2.72**, **2.61**, **2.67** |
| Until every carried key is served, s | 3 | 1.39, 1.48, 1.46 | 1.40, 1.35, 1.38 |
| Reading the report, s | | 0.24, 0.28, 0.28 | 0.40, 0.39, 0.40 |
| The old site's stores start, s | | 10.4, 10.4, 10.3 | 8.9, 8.9, 9.1 |
| Rejoin and repair, s | | 5.2, 4.2, 4.4 | 3.8, 4.0, 3.9 |
| Over all of a run's benchmarks | | | |
| CPU-seconds used | | 6882, 6774, 6988 | 6793, 7043, 7348 |
| CPU-seconds waited for the host | | 168, 30, 47 | 19, 94, 34 |

**The median of all 15 pauses rose from 0.27 to 0.49 s,** and the ranges of the runs' medians do not meet. **Writes open 1.5 to 1.8 s later after a failover,** and reading the large report takes 1 s longer.

**Writes were slow in two of the new commit's runs, and in one of the old commit's.** Those three also answered some with 503. The new commit's third run waited less for the host than the old commit's third, which was quick, so that total does not explain it.
The ranges overlap, and three runs cannot say whether writes have become slower. We did not repeat them. The ranges also overlap for the worst pause, the time to the report and the large repair.

### The SQL gateway

Each run was `siteswitch bench gateway --files 0`. All six met the benchmark's own expectations, and each waited under a CPU-second for the host. A rate is pgbench's count over its 5 s.

| | `bb02d29` (0.6.0) | `18272c1` |
| --- | --- | --- |
| Reads a second, from 8 clients: simple | 6249, 6773, 5774 | 3159, 3292, 3237 |
| Extended | 6362, 6750, 5830 | 3065, 3422, 3150 |
| Prepared | 7044, 7442, 6250 | 3337, 3714, 3207 |
| Prepared, with no gateway | 39750, 41302, 41263 | 36151, 43951, 39985 |
| The gateway's CPU for a prepared read, µs | 138, 129, 155 | 288, 261, 299 |
| A lone client's mean read, ms | 0.62, 0.74, 0.71 | 1.20, 1.05, 1.14 |
| The same with no gateway, ms | 0.18, 0.19, 0.19 | 0.18, 0.17, 0.18 |
| One-row commits a second, from 32 clients | 147, 147, 148 | 135, 147, 140 |
| Their mean, ms | 204, 206, 204 | 217, 207, 212 |
| The gateway's CPU for each, ms | 1.86, 1.78, 1.86 | 2.58, 2.24, 2.44 |
| A lone client's mean commit, ms | 182, 180, 181 | 187, 183, 188 |
| The library's median commit, ms | 179, 180, 185 | 187, 184, 189 |

**A gateway answers half as many reads.** It has one core, and each read takes twice the CPU. That fits [the query that now follows each read](safe-reads.md). A commit takes about 8 ms longer, and a third more CPU.

No commit runs beside these reads, so they leave out the wait for one to become safe. No benchmark times that wait, or Django.

### An earlier commit

`9f1f878` lacks many of that release's fixes. Each commit ran its own lab and checker, at 2,000 writes a second, 80 ms and 1,000 Mbit/s.

Seventeen of the eighteen benchmarks passed the checker. **The last `emergency` of `9f1f878` has no verdict.** We stopped it after 103 s of about 180, when the time set for the whole timing ran out, and did not repeat it.
Its log shows a failover of 2.4 s, with a complete report of 57,315 keys.

| | Target | `bb02d29` (0.6.0) | `9f1f878` |
| --- | --- | --- | --- |
| `siteswitch bench pause --switches 5 --no-patroni` | | | |
| A write of any kind: p50, ms | 110 for pages | **224**, **175**, **153** | **154**, **167**, **152** |
| Its p99, ms | 200 | **1994**, **277**, **258** | **268**, **274**, **259** |
| Its p99 during a switch, ms | | 2358, 1454, 653 | 788, 1398, 558 |
| The median pause, s | | 0.287, 0.277, 0.230 | 0.329, 0.374, 0.356 |
| The worst pause of five, which was always the first, s | 0.3 | **0.439**, **0.499**, **0.363** | **0.450**, **0.654**, **0.431** |
| The worst gap with no switch, s | | 0.105, 0.089, 0.082 | 0.083, 0.074, 0.060 |
| Switches aborted | 0 | 0, 0, 0 | 0, 0, 0 |
| Writes failed in switches | 0 | **828**, **30**, 0 | 0, **134**, 0 |
| Writes answered 503, over the whole load | | 3419, 83, 0 | 0, 147, 0 |
| `siteswitch bench carried`, in which every put was carried | | | |
| Lines `lost` or `dangling` | 0 | 0, 0, 0 | 0, 0, 0 |
| Lines `stale`; `resurrected`; `maybe_lost` | | 66, 55, 63; 18, 24, 19; 3, 26, 4 | 55, 49, 51; 20, 20, 23; 0, 25, 0 |
| Until writes open, s | 1 | **1.06**, **1.05**, **1.02** | **2.69**, **2.78**, **2.68** |
| Until every carried key is served, s | 3 | 1.31, 1.35, 1.30 | 1.22, 1.32, 1.19 |
| Reading the report, s | | 0.20, 0.25, 0.23 | 0.41, 0.35, 0.37 |
| The old site's stores start, s | | 7.5, 8.8, 9.0 | 9.1, 9.1, 8.4 |
| Rejoin and repair, s | | 4.4, 4.1, 4.3 | 3.1, 3.6, 3.3 |
| `siteswitch bench emergency` | | | |
| Until writes open, s | 1 | 0.87, 0.99, 0.94 | **2.78**, **2.69** |
| Until the complete report, s | 2.5 | **2.62**, **2.82**, **2.57** | **2.56**, **2.60** |
| Its lines | | 57352, 57490, 57313 | 57307, 57471 |
| Reading it, s | | 1.17, 1.32, 1.40 | 1.82, 1.80 |
| The old site's stores start, s | | 10.1, 10.3, 9.7 | 10.5, 10.4 |
| Rejoin and repair, s | 8 | **12.6**, **12.5**, **12.6** | **12.3**, **13.1** |
| Over all of a run's benchmarks | | | |
| CPU-seconds used | | 6867, 6701, 6526 | 6679, 6590, 5726 (cut short) |
| CPU-seconds waited for the host | | 93, 39, 7 | 14, 36, 9 |

**Writes open about 1.7 s later after a failover.** That fits the new wait of a failover that comes within 3 s of the fault, as both of these do. The fixes were not timed apart, nor was a later failover.

**The median pause is 0.08 s longer,** and the two ranges do not meet. Reading the large report takes 0.5 s longer. We did not look for the cause of either.

The rejoin after carried puts is 1 s shorter. The ranges overlap for a write's latency, the worst pause, the time to the report and the large repair.
Both commits failed writes, in the three runs that waited longest for the host. We do not know that the host caused it.

## The main job against 0.5.0

Nothing was carried and the failover did not repair, so that both commits met the same loss. All twelve benchmarks passed the checker. No switch aborted or failed a write.

```sh
export SITESWITCH_LAB_CARRY_BYTES=0
siteswitch bench pause --switches 5 --no-patroni
siteswitch bench emergency
```

| | `35bcc30` (0.5.0) | `9e70478` |
| --- | --- | --- |
| A write: p50, ms | 177, 132, 123 | 208, 215, 213 |
| A write: p99, ms | 394, 226, 214 | 260, 270, 269 |
| A write's p99 during a switch, ms | 1533, 436, 388 | 511, 658, 487 |
| The median pause, s | 0.282, 0.263, 0.252 | 0.267, 0.264, 0.257 |
| The worst pause of five, s | 0.366, 0.311, 0.340 | 0.284, 0.312, 0.303 |
| Until writes open, s | 0.87, 0.82, 0.78 | 0.96, 0.86, 0.86 |
| Until the complete report, s | 2.70, 2.54, 2.58 | 2.81, 2.48, 2.65 |
| Its lines | 57492, 57545, 57313 | 57278, 57301, 57529 |
| Reading it, s | 1.38, 1.27, 1.00 | 1.46, 1.37, 1.34 |
| The old site's stores start, s | 10.9, 10.4, 10.5 | 9.9, 11.0, 9.2 |
| Rejoin and repair, s | 12.2, 12.2, 11.7 | 12.4, 12.2, 12.2 |
| CPU-seconds used | 4290, 4186, 4141 | 4288, 4149, 4128 |
| CPU-seconds waited for the host | 102, 12, 10 | 13, 5, 3 |

A bare write's median is 81 ms slower, which is [its second round trip](second-round-trip.md). Its p99 is 43 ms slower. The pause, the failover and the repair differ by less than the old commit's range.

## The main job against `7da473c`

These runs of `f854868` were the manual's table for 0.6.0. Every benchmark that ran passed the checker.

**The old commit's pause was not measured.** We gave it `--no-patroni`, an option that it lacks, and all three runs stopped at once. We did not repeat them.

| `siteswitch bench emergency` | `7da473c` | `f854868` |
| --- | --- | --- |
| Until writes open, s | 1.03, 1.06, 0.98 | 0.86, 0.89, 1.00 |
| Until the complete report, s | 4.35, 4.17, 3.93 | 2.69, 2.66, 2.82 |
| Its lines | 57357, 57332, 57417 | 57471, 57322, 57319 |
| Reading it, s | 1.02, 1.00, 0.95 | 1.33, 1.32, 1.38 |
| The old site's stores start, s | 9.0, 7.8, 7.8 | 10.6, 10.9, 9.7 |
| Rejoin and repair, s | 49.8, 44.1, 44.7 | 11.8, 13.0, 12.4 |
| CPU-seconds waited for the host, over all of a run's benchmarks | 17, 8, 3 | 43, 33, 25 |

The repair is 3.6 times as fast, and the report comes 1.5 s sooner. Reading the report takes 0.3 s longer, and the stores take 2.8 s longer to start.

Each run of `f854868` also had two benchmarks that carry puts, as the product does by default.

| `f854868` | Target | Runs |
| --- | --- | --- |
| `siteswitch bench pause --switches 5 --no-patroni` | | |
| A write of any kind: p50, ms | 110 for pages | **189**, **173**, **147** |
| Its p99, ms | 200 | **304**, **272**, **254** |
| Its p99 during a switch, ms | | 1263, 797, 561 |
| The first switch's pause, s | | 0.375, 0.434, 0.365 |
| The median pause, s | | 0.321, 0.299, 0.254 |
| The worst pause of five, s | 0.3 | **0.394**, **0.434**, **0.365** |
| Switches aborted, or writes failed in one | 0 | 0, 0, 0 |
| `siteswitch bench carried`, in which every put was carried | | |
| Lines `lost` or `dangling` | 0 | 0, 0, 0 |
| Lines `stale`; `resurrected`; `maybe_lost` | | 60, 65, 61; 17, 19, 22; 1, 12, 9 |
| Until writes open, s | 1 | **1.07**, **1.05**, **1.03** |
| Until every carried key is served, s | 3 | 1.34, 1.35, 1.31 |
| Rejoin and repair, s | | 4.1, 4.0, 4.0 |

**The worst pause may have regressed.** It is 0.09 s longer here than at `9e70478` with nothing carried, and 0.05 s longer than at 0.5.0. A write's median is also 41 ms above that of 0.5.0.
But those ran on another machine, which mostly waited less for its host. So these runs cannot say whether the cause is carrying, later commits or the host.

## Carried puts, and the rough and heavy loads

Both sides were `42d422c`, and each ran two benchmarks. All twelve passed the checker. **The host was busy,** and only the first side's third run was left in peace.

| The first side | Target | Runs |
| --- | --- | --- |
| CPU-seconds waited for the host | | 1398, 178, 1 |
| `siteswitch bench carried --trouble stall`, in which every put was carried | | |
| Lines `lost` or `dangling` | 0 | 0, 0, 0 |
| Lines `stale`; `resurrected`; `maybe_lost` | | 219, 55, 67; 43, 21, 20; 76, 15, 6 |
| Until writes open, s | 1 | **2.03**, **1.29**, **1.10** |
| Until every carried key is served, s | 3 | **6.76**, 1.79, 1.51 |
| Rejoin and repair, s | | 8.1, 4.4, 3.8 |
| `siteswitch bench steady --seconds 10` | | |
| A page put: p50, ms | 110 | **808**, **148**, **133** |
| Its p99, ms | 150 | **2698**, **220**, **195** |
| A file's put: p50; p99, ms | | 855, 174, 158; 2847, 258, 236 |
| A delete: p50; p99, ms | | 848, 232, 218; 2732, 295, 278 |
| Writes that failed | 0 | **5513**, 0, 0 |
| CPU of all nodes, ms a write | | 8.6, 10.3, 11.0 |
| Puts to one page at 200 a second: p50; p99, ms | | 104, 98, 97; 129, 106, 104 |

A put takes 97 ms at a tenth of the rate, of which 80 are the round trip. So we infer that the miss at the full rate is queueing: 11 ms a write is 22 of the machine's 32 threads, before the clients and the link.
The starved run had no such room, and failed about a quarter of its writes.

| The second side | Target | Runs |
| --- | --- | --- |
| CPU-seconds waited for the host | | 1810, 235, 283 |
| `siteswitch bench emergency --load rough --repair --carry-bytes 262144` | | |
| Until the first write is acknowledged, s | 1.5, for every kind | **1.81**, 1.31, **2.13** |
| Until the complete report, s | | 11.38, 2.86, 12.93 |
| The same, and reading it, s | 3 | **11.7**, **3.2**, **13.3** |
| Lines `stale`; `resurrected`; `maybe_lost`; `dangling` | | 144, 66, 214; 58, 22, 137; 573, 246, 1282; 0, 0, 11 |
| Lines restored at once; until 99% of them were, s | | 144, 66, 214; 11.8, 3.2, 13.4 |
| Keys unavailable before the rejoin | | 0, 0, 18 |
| From the old site's start until all is repaired, s | 35 | **69.1**, 30.2, **38.4** |
| `siteswitch bench pause --load heavy --switches 5 --no-patroni`, at 400 writes a second | | |
| The median pause, s | | 0.314, 0.317, 0.404 |
| The worst pause of five, s | 0.5 | 0.341, 0.333, **0.520** |
| The worst gap with no switch, s | | 0.456, 0.412, 0.409 |
| Switches aborted, or writes failed in one | 0 | 0, 0, 0 |
| A write: p50; p99, ms | | 113, 108, 117; 222, 213, 247 |

The host's total does not explain the rough load's reports: the second and third runs waited about as long, and their reports differ fourfold. We do not know when in each run the waits fell.
[Reading the listed files](carried-failover.md#the-rough-load-the-report-waits-for-the-listed-files) is the likely cost. The heavy load's pause says little, since its gaps are about as long with no switch.

## Taking carried bodies during the promotion

`94d6a59` is `9b502b8` with [two changes](carried-failover.md), which were not timed apart. They joined the main line as `1709dbb` and `ad12acc`.
Each run was `python journal/carried-failover/short.py stall`, and then `outage`. **The checker does not judge these runs.** No report had a `lost` or `dangling` line.

| | Target | `9b502b8` | `94d6a59` |
| --- | --- | --- | --- |
| After a stall: the whole failover, s | 3 | 1.67, 1.49, 1.49 | 1.34, 1.33, 2.94 |
| Its promotion, s | | 0.74, 0.62, 0.63 | 0.57, 0.57, 0.98 |
| Its report, s | | 0.47, 0.45, 0.44 | 0.34, 0.31, 1.41 |
| After an outage of the standby's stores: the whole failover, s | 15 | **18.6**, **19.5**, **20.9** | 13.8, 13.8, **22.0** |
| Its promotion, s | | 5.1, 5.5, 5.8 | 6.5, 6.3, 10.9 |
| Its report, s | | 13.1, 13.6, 14.6 | 6.9, 6.9, 10.5 |
| CPU-seconds waited for the host | | 10, 3, 7 | 3, 2, 648 |

## What these timings did not measure

- `bench carried --trouble cut`, and `--trouble outage` under the checker.
- The early repair of pages whose rows had arrived, with nothing carried (`bench emergency --repair`).
- The rough load's pause, and the pause of `7da473c`.
- Under the rough load, a failover ordered 4 s after the loss, and when writes of every kind open. The benchmark orders it at once, and times the first write of any kind.
- Carried puts in turn with bare ones, or with 0.5.0, on one machine.
- The journal in place of the stores' replication, `bench death`, the S3 gateway and Django.

No run here was profiled.

## A timing that gave nothing

An earlier alternating timing of `a13935e` against `215262ac` ran `bench emergency --stall-s 15` with all three stores stalled. All six runs were killed at its limit of 135 s, before they printed a figure.
The default emergency takes about 175 s from start to end, so allow a run several times that.
