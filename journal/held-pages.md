# Holding pages in the web process

[Notices](notices.md) have since replaced what this says of a page's files, and [cheap misses](cheap-misses.md) has later figures.

## The problem

162 machines served 12,000 of the 400,000 reads a second that we need. A one-core web machine stopped at 1,700, and a miss cost the site about 9 ms.
[We had twice decided against holding answers](web-server.md), because with random routing the hottest 20,000 of 40 million pages get a fifth of the reads.
That was right about one process and wrong about the site. Routed by key, 120 processes can hold every page twice. A throw-away trial on one-core machines then
served 12,000 reads a second each with the version checked, and no more without the check.

All figures here are CPU time on a shared machine of 32 threads, at load averages of 44 to 88. There, 0.3.0 took 221 µs for a read that takes it 143 µs on a quiet one. Trust the ratios.

## The rooflines

| A hit, with a browser's 14 headers | µs |
| --- | --- |
| nginx 1.22, unchecked, from open files | 20.1, 20.9 |
| **A uvloop protocol that only looks the path up: the floor for Python** | 15.3, 15.6 |
| Our own Python with no sockets, of which parsing is 4.3 | 24 to 29 |
| **Lorewiki, with no edits** | 47.2, 50.7 |
| 0.3.0, beside edits, which hardly change its cost | 221 |

[limits.py](held-pages/limits.py) gives the first two and the fourth. The floor, the parser and Valkey's reply come to about 22 µs, so a hit is at 2.2 times its roofline and 2.4 times nginx.
The rest is spread over some twenty small Python calls, none above 2 µs. We left it, since a small machine's network stops at about 12,000 reads a second, which is 83 µs.

A miss needs one call each to the cache, PostgreSQL and Cassandra, and a fill. A cold file adds three more and a fill. Back to back, the joined row query takes 93 µs in PostgreSQL
and 116 in the client. Taking each call at about that, with 350 µs for Cassandra and 480 for Garage, gives 2.3 ms for a lone miss with a cold file. We measured 5.9.
**A call that wakes an idle process cost three to six times the same call in a loop,** so it is the number of waits that counts, and not their work.

## Against 0.3.0

`bench reads --pages 10000` ran on both at the same moment, once. Four pages in five list a 1 KB file of their own. Every answer was right and fresh. All held reads had 100 edits a second beside them.
This was **before the readers of an edited key shared one read** (below), and we have not repeated it since.

| | 0.3.0 | Now |
| --- | --- | --- |
| Held reads for each second of the web core, Zipf 0.8; 1.0 | 4,400; 4,300 | 10,700; 6,800 |
| The web process and Valkey for each, µs | 231; 232 | 99; 151 |
| At 3,300 a second: busy; p50; p99, at Zipf 0.8 | 73%; 132 ms; 294 ms | 62%; 6 ms; 69 ms |
| A miss with its cold file, whole site: one at a time; 256 at a time | 6.5 ms; 1.71 ms | 5.9 ms; 1.68 ms |
| Of that, the web process | 3.04 ms; 0.87 ms | 3.11 ms; 0.97 ms |

The misses gained almost nothing here, and the web process's part grew. This lab has one Cassandra node and no relay, so the quorum and the hop that we removed cost 0.3.0 nothing in it.
A file of 1 KB is still fetched. We have not measured a lab on which those three changes would show.

## Edits cost more than the check

We had expected an edit to cost one miss. It cost one slow read for each reader of that key, until the cache had the new pointer, and the fill waited 30 ms to gather a batch.
Now a fill leaves at once, and all who find a key edited share a read that has not begun. The quick way waits for that too, and does not fall back on aiohttp.
[edited.py](held-pages/edited.py) measures it without clients' sockets, in two alternating runs. We did not measure the three parts apart.

| µs for each read | Before | After |
| --- | --- | --- |
| No edits | 25, 24 | 26, 25 |
| 100 edits a second, Zipf 0.8 | 66, 64 | 38, 40 |
| The same, Zipf 1.0 | 86, 126 | 30, 36 |

## A page's files

[other_cells.py](held-pages/other_cells.py) asks for versions at 3,300 reads a second, with the files spread over 40 nodes.

| | Calls a second | Guard, µs a read | Valkey |
| --- | --- | --- | --- |
| The page alone | 402, 392 | 26, 37 | 13, 18 |
| The page and its file | 2,850, 2,766 | 82, 72 | 33, 30 |

Seven times the packets is too much for a small machine. So a site in cells does not ask, and any other site does, as before: with few nodes the file rides in the page's own call.
We also had to place keys on the cache by shard. The old placement ignores shards, and would have scattered even the pages' own look-ups over every node. It is an option because it needs a node for each shard.

| How a site in cells learns that a file has gone | Verdict |
| --- | --- |
| Check again after some seconds | Most pages are read less often than that, so it is the same as asking each time. |
| One counter of damage for the site | Each finding would have 40 million pages checked again. |
| Every process follows the open findings | After a failover, 120 processes would each read 60,000 of them. |
| **The page's pointer is in the cache only while its files were whole** | Whoever finds the page unavailable evicts it. The price is that a lone loss shows only when the scrubber reaches the page, or within a day. |

A failover away from the site or a restore can undo many files at once, so those begin a new *era* and every page is checked again. A switch, or a failover to the site, does not.
Our first rule for that took any jump of two epochs for a missed move, and so made the survivor of each failover cold: elections skip a number.

A listed file that was verified and has no finding is no longer hashed. We still ask its store whether it is there, except when filling. To leave that out would save a miss its dearest call,
but a page would then be served though the site knows no such file.

## What else we chose

- **The version comes from the entry's first bytes,** by a script. A key of its own would allow a plain `MGET`, but a writer of 0.3.0 would not evict it.
- **A miss keeps its ticket,** which travels with the question. The design's sketch had none, but the rule needs it, and the simulator shows a stale read without it.
- **Two parsers.** httptools reads plain requests, and follows the others only to see when aiohttp has answered them all. Reaching into aiohttp's own queue would need its private parts.
  We did not remember whole header blocks, which would flatter a benchmark and miss on every cookie.
- **Relays no longer pool database calls.** A cell's process talks to its own shard, and one batch over the frame's limit had marked every relay as failed. Each database now takes a connection from every guard.
- **Hot keys.** Rounds replace the coalescing of hot keys. At 2 ms they would let 120 processes send one node 60,000 calls a second, so a large site asks other cells' nodes every 10 ms.
- **No cold site.** A process goes round its cell for ever. Following the journal would be quicker, but 240 more readers of it cost more than a few percent of stale copies. The first pass takes 326 µs a page, so under 4 minutes for 670,000.
  It first counted itself filled while its stores were still starting, and held nothing. It also gave all its pointers one day to live, so they would have expired together.
- **HAProxy** picks a server by name, so one backend does for all cells. Version 2.6 silently ignored a name made of two variables. A cell's readers are checked by `/serving`, since `/readable` fails with a database that held pages do not need.

## Slow clients

150 clients that stopped reading a large page took a process to 3.7 GiB. Large responses now wait in files, and all else counts against one allowance. With 800 stalled clients a process grows by about 300 MiB.
Three things first made that 500 to 600: aiohttp keeps each header twice, a dropped connection was freed only in the next turn of the loop, and a broken upload stayed in a cycle with its exception.
Refusing newcomers when full would have let the stalled clients shut everyone else out.

## A guard stuck behind an upload

An open intent holds the tombstones' watermark, and a dead writer's 1 GiB was allowed nine minutes. Keepers remembered 3,000 deletes, so after 30 s no new guard could trust any store.
A watermark that passes open puts would need a second mark in every lane. We did two smaller things, each of which covers what the other misses. Keepers remember as many deletes as a reader does, and send them in pages,
which serves behind a live upload or dead auditors. And the writer of a large body tells the scribe twice a second that it lives, which frees the watermarks 3 s after its death.
