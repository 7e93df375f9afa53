# What a write still costs

The targets are 5 ms of processor time for a write of the standard load, a page put's median of 110 ms, 4,000 writes a second with a p99 under 300 ms, and 6,000 puts of 10 KB a second in the journal alone.
**None is met, and none of the attempts below was kept.** They follow [the waves](write-waves.md) and [the earlier attempts](write-cost.md).

## The profile

[attempts.py](write-cost/attempts.py) gives each change a new small lab, 14 s of the standard load at 2,000 writes a second, and 10 s that count. No checker runs. The machine had 32 threads and ran nothing else, and its host took about 0.1 cores at most.

| ms for a write, at `4214a9c0` | Three runs | What it is |
| --- | --- | --- |
| Web processes | 3.09, 3.29, 3.19 | The interpreter is 63% and the kernel 14%. The largest C function outside its main loop is the collector's, at under 3%. |
| Cassandra | 2.97, 2.96, 2.68 | The kernel is 47%, mostly switching threads: a write wakes about 20 at each site. Java's compiler is 0.3 to 1.0 ms. |
| PostgreSQL | 2.11, 2.12, 2.09 | Queries at the writer are about half, those at the standby a fifth, and replication the rest. The largest function has 5%. |
| Garage | 1.23, 1.36, 1.29 | About 13 ms for each file at each site, 46% of it in the kernel |
| Keepers and the scribe | 0.92, 0.98, 0.95 | Calls, whose number follows the beat and not the writes |
| Auditors, controllers and Valkey | 0.78, 0.83, 0.81 | |
| **All** | **11.1, 11.5, 11.0** | |
| A page put's p50; p99 | 148, 136, 133; 200, 183, 177 | |

The shares in the last column are from `perf` and from counters, at 1,000 writes a second on another machine, which was overloaded. They are rough.

**py-spy misled us again.** It puts 14% of a web process, and 19% of an auditor, inside one function of asyncpg. `perf` gives that library under 1% and 2%. We take the rest for time in which the process has lost its core to the server that it woke.

**A part of Cassandra's cost is only its youth.** After 80 s of load its compiler took 0.09 ms, Cassandra 1.57 and all nodes 9.0. But the host took 4.5 cores in that one run, and a starved lab batches more. So `bench steady` overstates a write by up to about 1 ms, and we cannot say by how much.

## Attempts

One run each, but for the partitions. Two changes that share a row concern different roles or could not be told apart. Equal runs differ by 0.5 ms.

| Change | All | The role that it concerns | p50, p99 | Verdict |
| --- | --- | --- | --- | --- |
| [Cassandra's bodies in partitions of 64 versions](variants/partitions-by-version.patch), so that a wave is one mutation | 10.8, 10.9 | Cassandra 2.21, 2.04. **Auditors 0.82, 0.84, from 0.56.** | 136, 182; 123, 183 | Not kept: see below. |
| A miss renders the page, and does not read Cassandra | 10.8 | Cassandra 2.38, web 3.06 | 124, 171 | Not kept. No read would notice a vanished body. |
| Cassandra syncs in groups of 2 ms, and Garage does not compress | 11.0 | Cassandra 2.87, Garage 1.28 | 139, 189 | No gain |
| Java's quick compiler alone, and two threads for Garage | 11.1 | Cassandra 2.63, Garage 1.24 | 140, 184 | It saves about what the other compiler costs while it warms up, and would be slower ever after. |
| A trie for the memtable, and Java told of two processors | 11.5 | Cassandra 2.99 | 138, 184 | No gain |
| Deletes confirmed every 80 ms, not 40, and outcomes sent every 25 ms, not 3 | 11.4 | Keepers 0.58, scribe 0.33, web 3.17 | 135, 183 | No gain |

**The partitions were our best hope.** A trial of the store alone had promised a quarter of the cost, with sixteen bodies to a call. A wave has about three, so Cassandra saves 0.75 ms. And the auditors give 0.27 back, presumably since each of their batches becomes a query for each partition.
That leaves 3%, for a new format and a partition that the whole site writes to at once. At the full size a wave has one write, and nothing would be saved. The patch is only a trial: it reads no older data, and its listing is wrong for large bodies.

We did not try the small savings in the web processes: one compressor for all parcels, no task for each call to the scribe, no listener for each statement. By the profile they come to about 0.15 ms together.

## Why 5 ms is out of reach

The three durable stores take 6.3 ms by themselves. Six web processes at each site share the load, so a wave has three writes and a read that misses has no company. Each step of either is a call, and each call wakes two cold processes.
Only fewer, larger calls change that, and they do: the overloaded runs below, whose batches are large, took 6.4 to 8.5 ms. They paid for it with hundreds of milliseconds.

The median follows from the same cost. A put that meets no queue [takes 96 ms](write-cost.md#the-floor), and the load keeps 22 of the machine's 32 threads busy before its clients have any.

## The most writes a second

**The highest rate that we saw with a p99 under 300 ms is 2,000.** The runs above it had a starved host, so they bound nothing.

| Writes a second, at `404f1cb5` | Cores that the host took | A page put's p50, p99 | Unserved in 10 s | ms for each write offered |
| --- | --- | --- | --- | --- |
| 2,000 | 4.5 | 219, 599 | 0 | 9.0 |
| 2,400 | 7.8; 5.5 | 696, 1,394; 420, 755 | 342; 0 | 8.2; 8.5 |
| 2,600 | 2.5 | 320, 687 | 0 | 7.9 |
| 2,800 | 7.7 | 965, 2,396 | 6,254 | 6.4 |
| 3,200 | 4.0 | 869, 2,143 | 3,279 | 6.8 |

At 11 ms a write and 1 for the clients, 32 threads are full at about 2,700 a second (computed). So 4,000 needs the cheaper write first.

## The journal alone

[at_rate.py](sending-parcels/at_rate.py), with parcels of 10.2 KB on average and links of 1,000 Mbit/s, for 8 s each at `404f1cb5`. The machine waited 338 CPU-seconds for its host in those three minutes, and the generators fell behind by up to 0.09 to 0.19 s.

| Puts a second | Carried, of those small enough | Scribe's cores | Busiest keeper's | Until safe: p50, p99, ms |
| --- | --- | --- | --- | --- |
| 4,000 | 95.0% | 0.47 | 0.58 | 123, 930 |
| 6,000 | 95.0%, 87.9% | 0.54, 0.50 | 0.61, 0.59 | 215, 649; 122, 756 |
| 8,000 | 81.0% | 0.55 | 0.63 | 132, 806 |

The scribe's half core is about met, and its cost hardly grows with the rate. **That all of 6,000 are carried is still not shown.** No put failed, and no process was near a full core. We suspect the host's stalls, after which a burst outruns a link's budget, but we have no quiet run to tell.
