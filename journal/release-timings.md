# Timings of 0.6.0

This release changed the write path and the repair, and most of its figures came from a busy machine. This page has every run that timed it on a quiet one.
[Performance](../docs/performance.md) describes the loads.

Each timing had a fresh virtual machine with 32 AMD EPYC threads, which ran nothing else. Its two sides ran in turn, three times each, with a new lab for each benchmark and no run to warm up.
The host was shared, so the tables say how long the machine waited for it. Each cell lists the runs in order.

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

A bare write's median is 81 ms slower, which is [its second round trip](second-round-trip.md). No other median differs by more than the old commit's range.

## A timing that gave nothing

An earlier alternating timing of `a13935e` against `215262ac` ran `bench emergency --stall-s 15` with all three stores stalled. All six runs were killed at its limit of 135 s, before they printed a figure.
The default emergency takes about 175 s from start to end, so allow a run several times that.
