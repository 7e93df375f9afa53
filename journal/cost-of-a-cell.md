# Where a cell's cores go

The target is 2.4 cores for 10,000 reads and 50 edits a second, with a read p99 of 25 ms. **It is not met.** The work went instead into what [stopped forty cells](shared-content.md).

| `siteswitch bench cell`, one run each | Load average | Cores | Web | Garage | Cassandra | PostgreSQL | Read p99, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before that work | 12 | 4.21 | 1.74 | 0.84 | 0.73 | 0.53 | 27 |
| The same, under profilers and with longer phases | 46; 36 | 3.88; 3.00 | 1.74; 1.38 | 0.72; 0.54 | 0.56; 0.42 | 0.51; 0.38 | 91; 35 |
| After it, and with puts carried | 90 | 2.99 | 1.32 | 0.52 | 0.50 | 0.38 | 197 |

The machine's noise is as large as any gain, so these show none.

- **A web process has no hot spot.** The interpreter takes 56% and the kernel 24%. Of the Python samples, sending answers is 16%, calls to PostgreSQL 14%, to Valkey 10% and to Garage 5%, and parsing 3%.
- **Its roofline** is about 0.5 cores for the three: 9,500 hits at 22 µs, 500 cold files at 400 µs ([both](cheap-misses.md)), and 50 edits at about 2 ms.
- **Java's compiler** takes 0.22 of Cassandra's cores in so short a run.
- **Garage** takes over half as much at the standby, which has no reads. So uploads, watermarks and trials cost it more than cold files do.

Not tried:

| Idea | Estimated gain | Its price |
| --- | --- | --- |
| Skip the cache on a key's first read in its own cell | 0.1 cores | Its second read asks the primary. |
| Ask the cache for its evictions since the last round, not for each key's version | 0.2 | It changes a checked rule. |
| A native module from the parser to the write | 0.3 | The quick path would be written twice. |

## In alternating runs

Three runs of each commit in turn, on a quiet 32-thread machine. The third pair had a starved host. The later commit carries puts, with two round trips each.

| | `796ab58` | `a13935e` | Target |
| --- | --- | --- | --- |
| `bench cell`: cores | 2.88, 2.58, 2.66 | 2.77, 2.80, 3.18 | 2.4 |
| Its read p99 at Zipf 0.8, ms | 27, 27, 25 | 27, 25, 29 | 25 |
| `bench centre`: the scribe's cores | 0.52, 0.54, 0.50 | 0.40, 0.39, 0.51 | 0.35 |
| The busiest keeper's | 0.34, 0.35, 0.37 | 0.27, 0.27, 0.34 | 0.35 |
| A put's p50, ms | 204, 205, 364 | 247, 246, 392 | |

So the cell is no cheaper, and the centre has traded 40 ms a put for a quarter of its processor time.
