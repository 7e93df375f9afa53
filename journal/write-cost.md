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
