# Cheap misses, quick filling and fewer packets

## The problem

With [pages held](held-pages.md), what is left decides whether a one-core machine carries its 3,300 reads a second: one read in twenty is of a cold file,
and each process must first be filled with 670,000 pages in four minutes. A lone cold file cost the web process 4.2 ms, so its 167 a second would have taken 70% of a core of the large machine.

Figures marked *real* are from four cells on one-core machines with a tunnelled network. The others are processor time on a shared machine of 32 threads, at load averages of 60 to 180,
from [measure.py](cheap-misses/measure.py), one run each. Load changes them by up to twice, and the stores' parts were lost in their own background work.

## A cold file

| The web process, µs | One at a time | 256 at once |
| --- | --- | --- |
| Before | 4,222 | 1,514 |
| Without aiohttp, with our own S3 request, and only the cache's parser | 982; 2,211 at a load of 180 and more | 334; 329 |
| And with the cache's calls in one packet | 622 | 181 |

We made the first three changes together, and did not measure them apart.

- **The S3 library** hands each request to its own threads and back, twice. For a body of at most 256 KiB we sign one `GET` ourselves, and read the answer with httptools.
  The digest vouches for it, so that client needs no retries and no errors: anything but a 200 sends the caller to the library.
- **The roofline** is four exchanges: the client's, the cache's, the primary's and the blob store's. In a loop the row query alone takes 213 µs in the client and 182 in PostgreSQL, of which 50 is the floors.
  With 60 µs for each of the others, that is about 400 µs for the web process, so a lone cold file is at 1.6 times its roofline.
- **Rejected: to skip the cache on a first read.** Most cold files are never read again, and it would save two calls. But a cell's cache holds three times as many files as its processes do,
  and once the calls share the rounds' packets they cost little.
- **Rejected: pipelining to the blob store.** A round brings one or two cold files.

## Filling

We had expected the web process to be the limit. It never was.

| Step | Web, µs a page | What stopped it (real) |
| --- | --- | --- |
| Each key by the path of a read | 439 | Cassandra, at under 1,000 pages a second a node: 3 GB of tables, read at random through 2 GB of memory. We need 8,000. |
| A page of keys at a time, and bodies rendered from their rows | | The primary, at 1,000 to 2,000 a second for each process, in reads from disk. Each of three processes read the table for itself. |
| Half of the rows from the replica, always the same half | 96 to 175, with 30 for starting | Processes said that they were ready with 55 to 85% of their pages |
| Patience for as long as a store makes progress | | Nothing: 667,000 pages in each, both sites in about 4 minutes |

- In memory a page costs PostgreSQL 1.1 µs to list, 1.5 for its head or its file's, and 6 to 10 for its data. So only the disk mattered.
- Rendering believes the records, as a held copy does. A miss still reads the store, so a page whose content is missing is still unavailable to whoever does not hold it.
- The 30 s of patience had been in all, and a store that was only busy used it up. We also suspect our own long turns of timing the cache out, and shortened them.
- Reads of many bodies go to a replica, by [the ring](../src/siteswitch/stores/cassandra/ring.py). We built that before we knew that the disk was the limit, and have not measured it on more than three nodes.
- Filling no longer puts listed files' pointers in the cache. There were 32 million, and each claimed that somebody had read the file.

[memory.py](cheap-misses/memory.py) holds 670,000 pages. Each takes 2,924 bytes, of which the response is 2,456. Real processes took 1.99 GB.

| The longest pause of a full process, ms | Before | After |
| --- | --- | --- |
| An edit, when the table had no new places left | 171 | 1.0: it takes the old copy's place |
| Collecting the young | 204 | 0.4: one key for another never reached the threshold, so it now runs every 5 s |
| A full collection | 163 | 0.1: the filled table is frozen |

The slow round asks only for versions, 200 keys at a time. An idle process used 5.5% of a core with it, and 3.0% without.

## Packets

On the small machines Python never got more than 0.4 of the core (real). The rest went to the kernel, the tunnel and the host: about 30 µs for each packet, and 150 to 200 µs for each burst to each peer.
One large machine shows none of this, which is why the earlier entry missed it.

- A cell's rounds went from 2 to 5 and then to 10 ms, and a miss's calls to the cache ride with them. A round begins early once 64 reads wait, or all who were in the last one are back. A fixed sleep had capped any closed loop of clients.
- The process sent a bare acknowledgement for 1 to 10% of the requests on loopback, and for nearly all when overloaded (real). With `TCP_QUICKACK` off at the start and after a slow answer, it sends none on loopback.
  A client that takes 256 connections in turn sends one for every answer, and with 16 busy ones none. So a load balancer should reuse few.
- **Hot deleted keys** were the worst surprise. Under the rough load about 5% of the hot keys are deleted at any moment, and each 404 was a miss and then a pass through aiohttp. Processes with 100 to 320 a second fell over (real). A tombstone is now held like any copy.
- **A lost cache node** made every read of its cell a miss, with calls to other cells for its files, for the 17 minutes of a slow round. The primary is now asked for the versions in batches.
- **Overload** collapsed (real: 16,000 of 40,000 answered, all slowly). Only eight misses now begin in a turn, and none for a client that has gone.
  We first refused any that had waited a second. A starved process then refused 286 of 3,700 reads that 0.3.0, beside it, answered slowly, so now only a flood is refused.

## Hot keys at a lagging standby

When content lags the rows by over a second, a key that is edited often is always at a version whose body is on its way. Each read waited a second for its 503, which set the 99th percentile at 1.2 s (real). Now only the first do.

| To answer 200 instead | Verdict |
| --- | --- |
| Evict the pointer only once the body is there | The next read then fetches the newest row, whose body is again on its way. It also lengthens a switch's drain. |
| Serve the older held copy | The standby may trail, but a held copy may be served only if a look-up gives exactly its version. We did not change a checked rule for this. |
| Render the body from the row | The bytes would be right, but the promise says that a row whose content is missing is unavailable. |

## Against 0.3.0

[Performance](earlier-figures.md#reads) has the one run that we got below a load of 50. We ran `bench reads`' script without its sampling thread, which a machine with 10,000 processes had made too slow.
An earlier try at a load of 240 did not finish, and showed the refusals described above.

| µs, now (0.3.0) | Web | Cache | Rows | Content | Blobs |
| --- | --- | --- | --- | --- | --- |
| A cold page with its cold file, alone | 2,926 (4,423) | 513 (412) | 467 (573) | 1,523 (1,629) | 731 (656) |
| The same, 256 at once | 382 (1,252) | 58 (54) | 59 (20) | 255 (252) | 386 (375) |
| A cold file, alone | 1,456 (2,582) | 228 (199) | 272 (1,424) | | 558 (582) |
| A hit, no edits | 38 (184) | 4 (8) | | | |
| A hit beside edits, Zipf 0.8 | 52 (238) | 5 (15) | 7 (23) | 3 (45) | |

**What stops a lone miss** is waking up. The same work costs 1.1 ms in a crowd and 6.2 ms alone, when each of its eight exchanges finds an idle process with cold caches.
The stores' part alone is 3.2 ms, half of it Cassandra's, so no change to the web process reaches 3 ms. A cell avoids that miss by filling, and has only the cold file.
That cost the web process 1,456 µs here and 622 in the run above, on a machine too busy to let its cores sleep.

## What still stops a hit

The target of 25,000 a second allows 40 µs. A hit takes 38 with no edits, against a roofline of about 22. Edits add 14 at Zipf 0.8 and 20 at 1.0, which is 2.4 to 2.9 ms for each:
about the cost of a lone miss. To meet the target with 100 edits a second in one process, an edit would have to be nearly free. At full size a process gets about 17, and those of the hot keys.

At a load of about 100, [limits.py](held-pages/limits.py) gave 70 and 61 µs for Lorewiki, 25 and 20 for nginx, and 21 and 19 for a Python server that only looks the path up.

- Half of its time is the interpreter's, and 30% the kernel's. With no sockets it takes 23 µs, of which parsing is 6.4. No other part is above 2.
- Making the date and counting the answers once a second saved about 1.5 µs, which is within the noise of single runs.
- To remember a connection's last headers would save 5 µs in the benchmark and nothing behind a load balancer, so we again left it.
- A native module would have to take the whole way from the parser to the write, since no one spot is hot. We did not try it: on the small machines, packets cost more than all of the Python.
