# Timings of 0.7.1

Each timing had a fresh virtual machine with 32 AMD EPYC threads that ran nothing else, on a shared host. 0.7.0 (`759d12a5`) and the newer commit ran in turn, with a new lab for each benchmark and no run to warm up.
Both used conda-forge's Python 3.11. 0.7.0 had only [the surging load](real-sizes.md) added. Every run passed the checker.

## Whether the bug fixes slowed anything

About 120 fixes had gone in with no timing. This is **one run each,** to look for a large loss, and it found none.

| | 0.7.0 | `faf8fd7f` |
| --- | --- | --- |
| `bench reads --pages 4000 --rounds 15`: reads for each second of the web process's CPU | | |
| Held and unedited | 33,149 | 34,884 |
| Held, at Zipf 0.8 and 1.0 while edited | 21,818; 22,059 | 25,862; 22,989 |
| Misses, together and singly | 2,653; 455 | 2,626; 465 |
| Cold files | 800 | 860 |
| `bench pause --switches 5 --pages 10000 --no-patroni` | | |
| The median pause and the worst, s | 0.25, 0.29 | 0.28, 0.31 |
| A write's p50 and p99 between switches, ms | 134, 222 | 149, 245 |
| Cores of all nodes and the link | 22.0 | 21.9 |
| CPU-seconds waited for the host | 7 | 13 |
| `bench emergency --stall-s 6`, with about 11,800 keys | | |
| Until writes open, s | 0.72 | 0.72 |
| The report, and reading it, s | 1.18, 0.50 | 1.31, 0.61 |
| The rejoin and repair, s | 5.0 | 5.2 |
