# Timings of 0.7.1

Each timing had a fresh virtual machine with 32 AMD EPYC threads that ran nothing else, on a shared host. 0.7.0 (`759d12a5`) and the newer commit ran in turn, with a new lab for each benchmark and no run to warm up.
Both used conda-forge's Python 3.11. 0.7.0 had only [the surging load](real-sizes.md) added. Every run that ended passed the checker. Each cell lists the runs in order.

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

## Switches

The host starved both machines in the first round, which compares nothing. It does show that 0.7.1 still fails writes when half of its processors go missing.
The time limit then cut off that round's surging runs. The third surging run of each was made later, on the next section's machine and commit.

| | 0.7.0 | `88f16974` |
| --- | --- | --- |
| `bench pause --switches 6 --pages 10000 --no-patroni` | | |
| CPU-seconds waited for the host, with the surging run | 2930, 212, 4 | 2160, 12, 5 |
| The median pause, s | 8.6, 0.28, 0.27 | 8.3, 0.26, 0.25 |
| The worst, s | 12.4, 2.0, 0.30 | 13.4, 0.38, 0.30 |
| The longest switch, s | 31, 10, 3.1 | 37, 3.3, 3.0 |
| Writes unserved | 122,301 of 276,355; 1,757 of 115,793; 0 | 51,785 of 344,891; 0; 0 |
| A write's p50 between switches, ms | 291, 183, 134 | 968, 148, 139 |
| Its p99, ms | 9239, 1244, 227 | 2364, 297, 232 |
| `bench pause --load surging --rate 480 --scheduled --troubled --switches 8 --apart-s 9 --pages 5000 --no-patroni` | | |
| CPU-seconds waited for the host, over the round | 212, 4, 5 | 12, 5, 10 |
| Writes unserved, of about 50,000 | 14, 82, 0 | 0, 0, 0 |
| The worst pause, s | 1.17, 2.26, 1.00 | 1.06, 1.05, 0.98 |
| The worst gap of any kind, s | 2.20, 2.21, 1.75 | 1.39, 1.59, 1.47 |
| The slowest write, s | 14.5, 6.1, 7.9 | 4.7, 6.9, 3.7 |
| The longest hold, s | Not reported | 3.5, 9.6, 2.6 |
| The longest command, s | 23, 11, 14 | 16, 22, 15 |
| A write's p50 between switches, ms | 309, 179, 158 | 274, 196, 191 |
| Puts of over 256 KiB that took over 1.5 s | 27%, 19%, 17% | 15%, 15%, 12% |
| Those that were bare | 32%, 26%, 30% | 38%, 43%, 37% |
| Smaller puts that were bare | 3.7%, 0.9%, 0.6% | 0.9%, 6.7%, 0% |

Under the standard load the quiet runs cannot be told apart. Under the surging load no write went unserved, and the worst gap is shorter in every run. The worst pause overlaps with 0.7.0's.
More large puts are bare, as [the change to the lanes](real-sizes.md#a-lane-that-comes-and-goes) would have it. The 6.7% of small ones was on a quiet host, and three runs do not say whether the parcels' new limit caused it.

## The emergency

| `bench emergency`, with about 57,300 keys | 0.7.0 | `4a4b7d81` |
| --- | --- | --- |
| CPU-seconds waited for the host | 44, 3, 5 | 9, 1, 10 |
| Until writes open, s | 0.78, 0.72, 0.76 | 0.93, 0.89, 0.89 |
| Until the report is complete, s | 2.68, 2.18, 2.26 | 3.03, 2.77, 2.85 |
| Reading it to its end, s more | 1.19, 1.15, 1.21 | 1.21, 1.10, 1.16 |
| The rejoin and repair, s | 12.5, 11.6, 12.0 | 13.0, 12.0, 12.6 |

**Writes open 0.15 s later than in 0.7.0, and the report takes 0.5 s longer,** in every round. We have not found the cause. The one run at `faf8fd7f` opened as soon as 0.7.0 did, but it lost a fifth as many keys.
