# A benchmark that shows the collapse

## The problem

Outside loads with real sizes left 5 to 7% of the writes of 0.6.1 unserved, and paused for up to 7.5 s. `bench pause --load heavy` said 0.5 s and refused nothing.
It offers 400 writes a second and few reads, so the machine has room. Its clients wait 15 s. It ends before the disk is busy, and its orders never overlap.
Its pause is the longest gap between acknowledgements, which any late answer ends, so it says nothing of the writes that fail meanwhile.

## What was added

The three older loads are as they were, so that their figures can still be compared.

- **The `peak` load** has the heavy load's sizes at 600 writes a second, with four reads for each. Clients give up after 5 s. Half of the writes have an idempotency key and are resent twice.
- **`--troubled`** makes the lab's disk sync 256 MiB at a time for 8 s after every 20 s, and gives every fifth order during the switch before it.
- **Three figures** count a write and its resends as one: those unserved, the slowest, and the worst gap of each kind.

A gap between acknowledgements cannot be taken for a rare kind. Conditional uploads come four times a second at random, so chance alone leaves gaps of over a second.
The new gap therefore runs only while a write of that kind is waiting.

## A wrong first try

The first `peak` load kept the heavy load's share of file reads, 40%. That asks five client processes to check about 670 MB a second, and they fell 3 s behind.
It showed 19,584 to 33,801 of about 50,000 writes unserved at 0.6.1, and 20,411 to 30,306 at the next commit, which looked like the collapse that we wanted to see.
The generator had itself shed 14,339 to 27,037 of the writes. With 2% of the reads for files, and eight processes, its p99 lateness is 15 to 134 ms.
Read `generator_p99_lateness_ms` before any other figure.

## What it shows

Each commit ran three times, in turn, on a machine with 32 AMD EPYC threads that ran nothing else. 0.6.1 had only this benchmark added. Every run passed the checker.
The newer commit has the commit by sets and the new limiter, and all of 0.7.0 that came before them.

| `bench pause --load peak --troubled --switches 10 --pages 5000` | 0.6.1 | With commits by sets |
| --- | --- | --- |
| Writes unserved, of about 51,000 | 38, 299, 0 | 0, 0, 0 |
| The slowest write, s | 2.7, 4.7, 2.0 | 1.2, 1.9, 2.4 |
| The worst pause, s | 0.69, 1.04, 0.61 | 0.52, 0.54, 0.48 |
| The worst gap of any kind, s | 0.95, 1.53, 0.90 | 0.79, 1.22, 0.86 |
| A page put's p50, ms | 311, 215, 198 | 200, 233, 194 |
| Its p99, ms | 1372, 2025, 952 | 636, 1067, 1171 |
| CPU-seconds waited for the host, with the next table's run | 157, 40, 4 | 30, 41, 24 |

| `bench pause --switches 4 --pages 10000` | 0.6.1 | With commits by sets |
| --- | --- | --- |
| Writes unserved | 0, 0, 0 | 0, 0, 0 |
| The worst pause, s | 0.40, 0.38, 0.40 | 0.39, 0.46, 0.51 |
| The longest switch, s | 2.6, 2.6, 2.5 | 3.1, 3.3, 3.8 |
| A page put's p50, ms | 151, 141, 129 | 150, 174, 163 |

So the benchmark shows the collapse in two runs of three, and far more mildly than the outside loads did: 0.6% of the writes at most, and a pause of 1 s.
Those ran twenty switches on a disk that others shared. Under the standard load the newer commit was the slower.
