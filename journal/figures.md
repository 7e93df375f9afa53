# The runs behind the published figures

[Performance](../docs/performance.md) gives the figures of 0.3.0. This page has what it leaves out. `figures/digest.py` printed each result.

## Method

The comparison alternated on one machine. `first-working` had one line added to its load generator, `gc.set_threshold(20_000)`, since
today's clients [no longer time their own collector](write-cost.md). The other runs took two more machines, one for each commit, with a fresh lab for each run.

| Commit | Runs, in order, with the CPU-seconds that each waited for the host |
| --- | --- |
| `089bfef` | `behind` 218, `emergency` with rows stalled 315, `steady` 86, `reads` 8, `behind` 19, `steady` 34, `reads` 1, `death` on `ha` 19 |
| `c633691` | `reads` 9, `steady` 50, `steady` 57, `blobs` 4, `death` 21, `report` 4, `journal` 0, `reads` 2 |

The slower `behind` and the one `emergency` with rows stalled waited longest. We did not repeat them for a better figure.

## Failed and unfinished runs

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
