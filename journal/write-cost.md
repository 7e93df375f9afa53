# Where a steady write's time goes

## The problem

The p99 of page writes was 125 to 223 ms against a target of 130. At half the rate it is 101 ms, so the rest is queueing for
processors. We looked for the largest costs that could be avoided.

## Who spends the time

The standard load on the `small` lab, with a fresh lab for each run: 12 s to warm up, then 20 s measured. The machine was a 32-thread
virtual machine that did nothing else, and a slow one: it served 6,200 cached reads a second for each core. One core is 0.5 ms for each write.

| Cores, in two runs | Writing site | Standby |
| --- | --- | --- |
| Six web processes, with glide | 4.98, 4.98 | 2.11, 2.17 |
| The same, with redis-py | 4.51, 4.59 | 1.77, 1.81 |
| Cassandra | 2.67, 2.56 | 2.64, 2.37 |
| PostgreSQL and its replica | 2.43, 2.25 | 1.54, 1.57 |
| Garage and its front | 1.48, 1.54 | 1.24, 1.28 |
| Auditors | 0.47, 0.47 | 0.80, 0.83 |
| Scribe | 0.41, 0.40 | |
| Keeper | 0.29, 0.29 | 0.28, 0.29 |
| Valkey | 0.21, 0.21 | 0.14, 0.15 |

The witness took 0.2, the link 0.4 and the clients 2.0, which makes 24. A page's median write took 137 and 140 ms. The medians of its
stages were 100 for the intent, 9 for the content, 9 for the row and 3 for the cache.

No process has a hot spot. A web process gets 333 writes a second, so nearly every batch holds one item, and its cost is the number
of calls: five for a write, and six for a read that misses the cache.

## What we tried

| Change | Page p50, ms | Page p99, ms | Kept |
| --- | --- | --- | --- |
| None | 137, 140 | 195, 206 | |
| redis-py for the cache | 133, 139 | 215, 206 | yes, for its CPU time |
| That, and Cassandra on `-XX:+UseShenandoahGC -Xms1g` | 133, 139 | 233, 220 | no |
| That, and Cassandra on `-XX:+UseParallelGC -Xms1g -Xmn500m` | 143 | 1,367 | no |
| That, and four web processes for six | 161 | 358, and 2,340 refusals | no |

**Cassandra's collector was our wrong guess.** G1 stops for about 20 ms every 1.3 to 3 s, which looks just like a p99. Shenandoah
stops for about 1 ms, but the content stage's p99 did not fall (32 and 56 ms, against 34 and 54), and Cassandra took up to a core more.
The web processes' own collector did not run once in 20 s.

**The clients were timing their own collector.** In those runs, one request in a hundred left the load generator 28 to 42 ms late, and latency
counts from when a request is due. On a busy machine the collector took 3 of a client's roughly 12 s of CPU time, in pauses of up to 72 ms that freed
nothing. The clients now use the product's threshold. This is a gain in the measuring and not in the product, so it flatters any
comparison with an earlier commit's figures. The table above is from before it, and its effect on the p99 has not been measured on a quiet machine.

### The cache client

`write-cost/cache_clients.py` makes one call every 2 ms. Its medians of five rounds, on a busy machine, less the 78 µs of the wait itself:

| Client | µs of CPU time for a call |
| --- | --- |
| valkey-glide | 301 |
| redis-py | 150 |
| Its pool and connections, without its client | 200 |
| One of its connections | 121 |

[Earlier](web-server.md) we kept glide, since a saturated process batches its calls and hardly feels the difference. But the standard
load does not batch. With redis-py the web processes take 11% less, and uncached reads went from 2,180 to 2,630 a second for each core, in one run each.

We use the library's connection, for the protocol, the login and TLS, and share it among all calls. Its own client would take a connection
for each call in flight and close it after a timeout. In an overloaded process, logging in again takes several turns of the event
loop and can itself time out, and a failed eviction empties the whole cache node. Sharing costs about 50 lines that glide had for us.

### Left alone

| Cost | Why it stays |
| --- | --- |
| Lanes store about 200 watermarks a second at each site, at any rate. At 400 writes a second that was 16% of the writer's time in statements. | It is a fixed cost, and a switch drains from those marks. |
| Garage takes 12 to 15 ms for each file, two fifths of it in the kernel. | It is Garage's own work. |
| A new Cassandra spends 0.3 of a core compiling. | It ends after some minutes. |
| A miss asks the primary for the head and the replica for the data. | One call would save a sixth of a miss, and move the data to the primary. |

## The rate after a switch

The worst of 20 switches once had 91% of the earlier rate. That share compares the acknowledgements of two single seconds. The clients
offer a constant rate, so it falls only if latency differs at the edges of those seconds: 91% is one stall of 90 ms, at either second's edge.
`bench pause` now also takes the same share of two seconds with no switch between them.

In seven switches the shares were 102, 100, 97, 98, 102, 99 and 101%, and the least with no switch was 97.5%. The p90 of each quarter
second's writes was 130 to 170 ms before a switch, and back there when the command ended. Only after the first switch was it
slower, by up to 30 ms in the second that counts. So we found no lasting dip. We did not reproduce the 91%. Its stall may have been the clients' collector, whose pauses were about that long. The count is unchanged.

## Trying for 5 ms and 130 ms

The targets are 5 ms of CPU time for each standard write, and a page p99 of 130 ms. **Neither was met, and under the standard load neither moved.**

### The floor

`bench steady`, on a virtual machine with 32 threads that ran nothing else. Its host had other tenants, and the last column is how long its processors waited for the host's.
The first run was on another such machine. CPU time is in ms for each write, and includes the load's reads.

| Commit and load | All | Web | Cassandra | PostgreSQL | Garage | Valkey | Auditors | Journal | Page p50, p99 | One hot page | Waited, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `ed9a5ba`, standard | 10.07 | 2.93 | 2.46 | 1.96 | 1.34 | 0.16 | 0.58 | 0.59 | 119, 158 | 101, 109 | 7 |
| This code, standard | 9.70 | 2.86 | 2.41 | 1.75 | 1.31 | 0.16 | 0.54 | 0.60 | 135, 186 | 96, 104 | 55 |
| `ed9a5ba`, standard | 9.68 | 2.84 | 2.42 | 1.79 | 1.31 | 0.16 | 0.56 | 0.55 | 121, 164 | 101, 108 | 31 |
| This code, rough | 10.47 | 3.53 | 2.29 | 1.76 | 1.37 | 0.19 | 0.66 | 0.59 | 143, 281 | 96, 106 | 24 |
| This code, heavy | 25.48 | 6.62 | 8.11 | 4.17 | 1.92 | 0.41 | 1.96 | 2.04 | 100, 149 | 99, 140 | 2 |

**The four stores alone take 5.6 ms,** so the target would be missed if the harness and Lorewiki cost nothing. The stores' time is mostly not in what we send them.
A third of Cassandra's and over two fifths of Garage's is in the kernel, waking threads. Cassandra's idle workers poll, which makes 50,000 to 65,000 wake-ups a second
for 2,000 writes. Garage takes 26 ms for each file, at both sites together. The web processes' profile is flat: the largest entry, at 13%, is the driver's call to PostgreSQL.

With nothing queued, a write takes 96 ms, which is 5 ms less than it did. The rest of the p99 is queueing for processors: the load keeps 20 of the 32 threads busy, before its clients.
Our one run of the standard load was slower than both of 0.3.0's. Its host was also the busiest, and one run cannot tell the two apart. A little earlier, on another machine,
the same code with batched puts had medians of 125 and 135 ms, and p99s of 176 and 188.

### Each change by itself

[variants.py](write-cost/variants.py) changes one setting at a time under an unbroken standard load, for 8 s each. One run, in this order, each row keeping the changes above it.
Live puts were still batched. The host stalled now and then, so differences under a core, and most of the p99s, say nothing.

| Change | Cores | Of which | Page p50, p99 |
| --- | --- | --- | --- |
| None | 20.0 | | 129, 186 |
| The standby leaves superseded bodies to the writer | 20.0 | Cassandra 3.4 to 4.0, and then 3.5 | 140, 319 |
| Followers step five times a second | 19.2 | PostgreSQL 3.8 to 3.6, auditors 1.39 to 1.29 | 125, 176 |
| 16 ms between the journal's entries, for 8 | 20.1 | | 184, 320 |
| Cassandra's timer slack 2 ms, for 0.4 | 18.2 | Cassandra 3.3 to 2.8, with 38,000 wake-ups | 155, 724 |
| The slack as it was, and 24 ms between entries | 18.3 | Web 6.0 to 5.7, PostgreSQL 3.6 to 3.1, keepers 0.77 to 0.56 | 145, 191 |
| 4 ms between entries | 19.8 | | 214, 1,389 |
| 8 ms again | 19.3 | | 135, 188 |
| Another lab: huge pages and 32 writers for Cassandra, 4 threads for Garage | 17.2 to 17.7 | Cassandra 2.8 to 3.5, Garage 2.4 to 2.8 | 136 to 184, 261 to 623 |

**Larger batches were our wrong guess.** We expected waves three times as large to save a quarter of the CPU time. They saved 5%, for about 15 ms more at the median, so entries stay 8 ms apart.
We recommend none of those settings for Cassandra or Garage, since none showed a gain without a worse tail.

| Kept | Gain by itself |
| --- | --- |
| Followers that have caught up step five times a second | An idle shard stores 49 watermarks a second, not 160, counted in the simulator. Each is a synced commit. The standby's cache is evicted up to 0.15 s later. |
| The standby removes a superseded body only if it still finds it | By count, each site's Cassandra gets one removal for each such body and not two. **No gain showed in its CPU time.** Deleted bodies are still removed by both. |
| No lingering before an intent or a commit, only a least time between calls | Most of the 5 ms above |
| A write's key and links are looked up in shared calls, the links while the body is stored | One round trip to the database less for a page that lists files. Not timed alone. |
| Cassandra's driver does not [poll after each request](write-cost/driver_timer.py) | A lone put sleeps 4 times, not 10, and takes 1,040 to 1,200 µs, not 1,220 to 1,490, on a busy machine. |
| Relays gather intents and outcomes | The scribe gets at most 270 calls a second from each relay, whatever the number of guards. Checked in the simulator. |
| Watermarks ride the heartbeat, and an auditor watches only one keeper closely | For a site with many auditors. Not measured. |
| The bucket's check loads the system's authorities once | That was 7% of an auditor's time on a one-core machine. |

Relays pass on only puts, which may be sent twice. So a guard that gets anything but a version simply asks the scribe itself, and a relay needs no rules of its own.

### Batches in Cassandra

An unlogged batch takes the client from 115 to 42 µs for each body, with 200 in flight. Cassandra's own time stayed at about 400 µs at each site, with one node in each.
We first batched live puts too, and the content stage went from 7 ms to between 13 and 16. [A batch's time grows with its size](write-cost/batch_latency.py), as if the node synced its bodies one after another:

| Bodies | 1 | 3 | 8 | 16 |
| --- | --- | --- | --- | --- |
| One batch, ms, two runs | 3.8, 2.8 | 4.1, 4.4 | 8.0, 5.9 | 13.8, 8.9 |
| A request each | 3.7, 2.7 | 3.9, 3.8 | 4.9, 4.0 | 7.0, 3.8 |

So only copies are batched. At full size a web process has 17 writes a second, and would have had nothing to batch.

A copy still replicates back, because CQL has no write that stays in one datacenter. A second keyspace for each site would do that, but operators would have to make it,
and every absent body, every removal and every miss after a refill would cost a second read. We did not build it.

### The blocking guard's read

Its CPU time had gone from about 210 to 500 µs between two measurements, the first on a busy machine and the second on an idle one. The same code varies by more than that
with [where its threads run](write-cost/pinned_guard.sh). Sixteen callers, two runs each, on an idle machine:

| µs of CPU time for a read | Async, free | Async, one core | Blocking, free | Blocking, one core |
| --- | --- | --- | --- | --- |
| `ed9a5ba` | 35, 45 | 32, 31 | 208, 205 | 49, 53 |
| This code | 60, 55 | 28, 25 | 209, 221 | 89, 117 |

Three quarters of a blocking read in 0.3.0 is the price of handing Python's lock between cores, each of which has to be woken. On a busy machine they are awake already. We take that for the cause,
since the async read had also become four times dearer in the second measurement. We did not get 500 µs again. On one core this code is twice as dear as 0.3.0, and we did not trace that.
