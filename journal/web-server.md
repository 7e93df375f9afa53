# Lorewiki's web server

## The problem

400,000 reads a second is a matter of cores, and we aimed for 12,000 cached page reads a second on each. The server must
also keep promises of its own: names are compared byte for byte, and a client that is still uploading must see its 307.

## What we measured

Requests/s for a fixed 3 KB answer, with the server held to one core of a shared 32-core machine that was otherwise nearly
idle. `wrk` used 64 connections, and each figure is one run of 2 s.

| Server | Requests/s |
| --- | --- |
| granian 3.0, RSGI, embedded | 34,200, 26,500, 36,400, 39,800, 41,600 |
| aiohttp 3.14, low-level server | 18,000, 21,300, 20,400, 26,000, 27,400 |
| granian 3.0, ASGI, embedded | 15,800, 20,700, 24,600 |

We had planned on RSGI, and it is the fastest. Two tests ruled it out:

- It hands over only a decoded path, with invalid UTF-8 replaced. `%FF` and `%EF%BF%BD` become one title, so a request that
  should be refused would overwrite another page.
- When it answered a 100 MiB upload without reading it, the client got a broken pipe instead of the answer. To that client
  a refusal would look like an unknown outcome.

Its ASGI mode has the raw path, but was no faster than aiohttp, and granian calls its embedded server experimental.

## The choice

aiohttp's low-level server, which the controllers' API already depends on. It gives the raw path, and reads and drops the
rest of a refused upload.

With that choice, one process served 5,700 to 9,000 cached page reads for each second of its CPU time, in 20 runs of
`wrk -t1 -c128 -d4` over 1,000 pages of about 2 KB, on an overloaded machine.

## The second look: every server and cache client

Lorewiki served about half of the target, and a profile showed no hot spot: half was aiohttp and its socket writes, and a
fifth the guard with its cache client, valkey-glide. So we built each way out. They are patches in `web-server/`, which apply to
commit 854fbea, and `web-server/compare.py` ran them in turn on one lab, on a 32-thread virtual machine that did nothing else.
The figures are cached reads of 1,000 pages for each second of the web process's CPU time, in three runs of 2 s.

| Server | Cache client | Patches | 64 connections | 1 connection, median |
| --- | --- | --- | --- | --- |
| **aiohttp** | **glide** | none | 7,074, 7,254, 7,189 | 1,436 |
| uvicorn 0.59 with httptools, bare ASGI | glide | `own-http`, `uvicorn` | 7,514, 7,556, 5,661 | 1,379 |
| uvicorn with zttp | glide | the same, and `http="zttp"` | 7,928, 8,281, 6,555 | 1,399 |
| Our own protocol over httptools | glide | `own-http` | 10,764, 11,282, 9,996 | 1,519 |
| aiohttp | redis-py 8.2 with hiredis | `redis-py` | 6,574, 7,370, 5,285 | 2,099 |
| aiohttp | valkey-py 6.2 with hiredis | the same, renamed | 7,282, 7,199, 5,675 | 2,016 |
| aiohttp | Our own connection over hiredis | `own-valkey` | 7,062, 7,546, 7,328 | 2,429 |
| Our own | Our own | `own-http`, `own-valkey` | 13,755, 11,679, 12,286 | 2,738 |
| aiohttp | None: entries held in the process, unsafely | `held-entries` | 8,689, 7,951, 8,815 | 4,655 |

Five earlier rounds on an overloaded machine gave medians, at 64 connections, of 7,400 for the product, 7,700 for uvicorn,
8,700 for redis-py, 8,600 and 12,400 for our own connection and protocol, and 13,600 for both.

**We kept aiohttp and glide, which miss the target on that machine.** We had taken its speed for a constant. Within two hours
`bench reads` gave 6,300 there and 11,000 to 18,000 on a like machine, with the same server and client, so trust only the ratios.

- **Our own protocol** is the only large gain, and with our own connection it just reaches 12,000. But it is 280 lines of
  pipelining, flow control, upgrades and limits, facing the open internet, which libraries already keep. Cores are the
  cheaper price: 400,000 reads a second take 56 of that machine's, not 33.
- **uvicorn** gains no more than the runs differ, although it was measured with the leaner routes of `own-http`. It makes a task,
  a timer and two socket writes for each request. Its httptools server also skips the body of a request that offers an
  `Upgrade`, which we would have to guard against, or store an empty file. zttp is at version 0.0.35.
- **The cache client** was our wrong guess. A call through glide crosses threads, and costs 0.2 to 0.3 ms more than the others.
  But the guard already sends all the reads of one turn of the event loop as one `MGET`, so a busy process hardly feels it.
  redis-py and valkey-py help only a process with time to spare. They also need a connection for each call in flight, which
  a cache node would get from hundreds of processes.
- **Holding hot entries in the process** cannot be made safe for free. A read must see every write acknowledged before it
  began, and only deletes wait for readers. So each read must still ask the cache, or each write must wait for every web
  process. Even never asking gains only a fifth.

## The third look: what is left to gain

Each row is one set of processes that ran at the same moment on one busy machine, under `wrk -c128` over 20,000 pages, so compare only within a row.
The figures are medians of reads for each second of CPU time.

| Set | Reads/s |
| --- | --- |
| `web-server/floors.py`: Lorewiki's headers and size, one wait and no guard. Four runs. | aiohttp 15,700; granian 3.0 ASGI 21,400; its RSGI 25,900; **Lorewiki 7,000** |
| Parts taken out, five runs | Lorewiki 5,700; without the call to the cache 6,300; without the guard 9,100; without the garbage collector 5,000 |
| Smaller batches and fewer layers, five runs | Lorewiki 10,400; 24 keys to an `MGET` 9,700; one function that does only what a hit needs 13,000 |
| What we kept, ten runs of each | Before 7,000; **after 7,600**; the one function 8,300 (five runs) |

- **Another server would not give a margin.** ASGI would save 17 of a read's 143 µs, and RSGI 25. RSGI still hands over `/a%FFb` as
  `/a\ufffdb`, with no raw path. Either would also end `siteswitch.guard.http`, which applications build on with aiohttp.
- **Bodies held in the process** would save decoding, hashing and a copy: 2.6 µs when timed alone. The call to the cache stays, for freshness.
  Holding the benchmark's pages would take 80 MB in each process, and add a place that deleted bytes must leave. We did not build it.
- **The layers cost far more than their instructions.** Timed alone, decoding, hashing, JSON, the metrics and the response come to 9 µs. In place, our
  part takes 80. We suppose that over a hundred waiting requests outgrow the processor's caches, but the virtual machine has no counters to show it.
  A read now waits in five of our coroutines, not eight. The one function has no probes, metrics, overload control or checks of the lease, so it is only a bound.

The target is still met on a quick machine and missed on a slow one. An uncached read takes about 1.7 times a cached one's time, with no hot spot.
The cache client has since [changed](write-cost.md#the-cache-client), for the sake of processes that are not saturated.

## The fourth look: is it a regression, and what would holding answers gain?

`bench reads` alternated on one quiet machine, with a fresh lab each time. Today's code is no slower, so the 18,000 was that machine's.

| For each core | `83c132c` | With [the fixes for refused reads](refused-reads.md) |
| --- | --- | --- |
| Cached reads a second | 5,997 (failed), 6,878, 7,283 | 6,707, 7,663, 8,019 |
| Uncached | 2,736, 2,509, 2,692 | 2,714, 3,252, 3,155 |

A profile on a busy machine put about a quarter of the samples in our code and the cache client, and none of our functions over 5%. The write to the socket had 20%.
We then built the best case of each idea, as patches to `61a4e72` that are not safe to run, and `web-server/bounds.py` ran them in turn on a quiet machine.
Each figure is the median of three runs of 2 s, on each of three labs, in µs of CPU time for a read. The host held back the third lab most. The target is 83.

| Variant | Patch | µs |
| --- | --- | --- |
| **The product**, 256 connections | | 128, 139, 178 |
| 64 connections | | 131, 135, 163 |
| No task for each request in aiohttp | `no-task` | 136, 138, 172 |
| Headers made once, and a short way for a plain hit | `trimmed` | 133, 124, 138 |
| conda-forge's Python 3.13, not our own build of 3.11 | | 113, 128, 132 |
| Every answer held in the process, and the cache asked only for a tiny value | `held-answers` | 96, 110, 114 |
| No guard: a fixed answer | `no-guard` | 76, 84, 94 |

- **With no guard at all, this machine only just reaches the target.** No change to the read check can meet it there.
- **Holding answers** saves a quarter, far more than the 2.6 µs that we had timed. But that is when every read is of a held page, which takes 80 MB or more for the benchmark's 20,000.
  Among 40 million pages at Zipf 0.8, the hottest 20,000 get a fifth of the reads. That leaves a twentieth, less the cost of holding and dropping the other four fifths.
  It also needs a new call in every cache adapter, and is one more place that deleted bytes must leave. It would speed up the benchmark and hardly the site, so we left it.
- **Trimming** gave a median of 134 against 139 over all nine runs, which is within their spread, for a second copy of the read check.
- **Our guess about the processor's caches was wrong**, or at least not useful: neither fewer requests in hand nor fewer stops for each made a difference.

## Uncached reads

Each uncached page was one request to Cassandra. Now the gets of one turn share a request, 16 at most. For 9,935 pages through 64
connections, in alternating runs on a busy machine, Cassandra's CPU time fell from 1.77 and 2.04 s to 1.22 and 1.22 s. The web
process's fell only from 2.47 and 2.54 s to 2.37 and 2.35 s, where we had hoped for half. The price is that a get fails with
its neighbours when one of their partitions has lost its quorum.

## A known gap

If a chunked upload turns malformed after its first bytes have been read, aiohttp does not tell the handler. Nothing is
written, but the client waits for the 60 s stall limit unless it closes its side.
