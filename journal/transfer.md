# One path for every copy

Under real traffic the standby did not catch up. Five places copied bodies, each file crossed the link in a request of its own,
and a late lane copied what its store's stream was still sending. This page is about what replaced them: `replication/transfer.py`, the
backlog that feeds it, and the rule for what not to copy. [The limiter](limiter.md) has a page of its own.

Every figure is one run on a 32-thread machine that other work kept at load averages of 40 to 100. Bytes and counts carry over to a
quiet machine, and times are upper bounds. "Before" is 0.3.0's copying, in a later tree that has the benchmarks.

## The cases

| `siteswitch bench` | Before | After | Roofline |
| --- | --- | --- | --- |
| `large-pages`: the switch | Had not ended after 250 s, when we stopped it | 4.6 s | 2.5 s |
| The same: the pause, as the scribe timed it and as clients saw it | | 0.28 and 0.47 s | 0.12 s |
| `large-files`: how far blobs trail after 21 s | 16.3 s | 0.7 s | 0.3 s |
| `lagging-rejoin`: the rejoin | 161 s | 19.9 s | About 10 s |
| `behind --load heavy`: a switch from 30 s behind | Not run | 15.4 s, with no failed write | The link was 97% full |
| `behind`: the same under the standard load | 23 s on a quiet machine, and [58 to 116 s](catching-up.md#with-lanes-that-back-off) on a starved one | **144 s, with 6,900 writes refused,** on a starved one | 8 s is the target |

With no switch, the clients' longest gap in that run was 0.28 s.

- **`large-pages`.** The stall leaves 84 MB of rows and content, which compress to 28 MB. The live writes need 6 MB/s for rows and about 3 for content, of the
  link's 18.75. That leaves 3 s, or 2 s while the live rows are copied too, and the handoff adds 0.4 s. During the command the link carried 76 MB toward the standby, which is 88% of what it could.
- **`large-files`.** A file is asked for once its outcome is known, and takes one round trip of 160 ms. Its watermark is then stored and published. The link carried 0.99 of the bytes written.
- **`lagging-rejoin`.** The lab's lag holds everything for 4 s and then opens for 1 to 5 s. The stranded files must cross in one opening, and their replays in the next.
- **`behind --load heavy`.** Sending each byte once, uncompressed, would take the spare link 45 s. It carried 654 MB during the command.

**What is still wrong.** For about 5 s of that last switch, page writes took 0.4 to 0.8 s at the median and up to 1.5 s, while uploads did not slow. So it is the writer's Cassandra, which
serves the copies, takes them back by replication (142 MB), and sends its hints. The limiter sees only the first of those. The load average was 120, and we had one run.
The next thing to try is for the sender to time a small write to its own store, as the sweeper does.

**The standard load missed its target by far,** in our one run, at a load average near 100. That load alone takes most of the machine. Rows caught up in 10 s. Content went at about 2,000 pages a second, no faster than it was written,
and took 75 s: each page is a Cassandra write of its own, at both sites, and then a hint. 3,845 writes were refused in the first seconds, by the writer's Cassandra as above. The rest of the time, no round of the drain was quick enough to fence.
So for small pages the limit is Cassandra's processor time, not the link. Writing copies in batches by replica should cut that to a third, and rendering at the standby removes the echo. Neither was tried with this load, and it needs a run on a quiet machine.

That run also found a fault. Auditors left the copying to the drain for only 18 s, and then both copied. Two files were reported dangling and restored, probably because in Garage a second upload hides the first for a moment.
The auditors now only look for as long as a drain runs.

### A full copy

[refill.py](transfer/refill.py) empties the standby's blob store of 60,000 files of 1 KiB. Two drills ran beside it, and had eased by the last rows.

| | Files a second |
| --- | --- |
| The auditors: 78 s in all, and 62 MB on the link for 61 MB of files | 770, rising from 400 to 1,500 |
| `rclone copy` over the same link for 10 s, 128 at once | 138. With 1,500 files and a quieter machine, 436. |
| The same with its default of 4 | 7, and 40 |
| The target store alone | 1,650 |

That is 47% of the store's own rate, against a target of 70%, but the two were not measured under the same load. rclone's 10 s include its listing, which flatters us. The time left that `status` gave began at three times the truth, and followed the rate.

## The path

The other site's auditor reads a batch from its own stores and sends it compressed. The receiver asks, so the sender keeps no state, and any auditor can answer.

| Choice | Other options | Why |
| --- | --- | --- |
| The receiver asks for batches | The sender pushes what the journal names | Only the receiver knows what has arrived, and a repair or a scrub wants other things than the journal names. Asking costs half a round trip, once. |
| A connection for each store | The nodes' one connection | A megabyte ahead of a ping makes a live auditor look dead. The lab must also hold each store's copies as it holds its stream. The connection names its store in the TLS greeting, where a real traffic shaper can read it too. |
| The main connection vouches for those | A timeout on each | A connection that is silent for 3.5 s is dropped, and `lag blobs 4` is silent for longer. |
| Read the stores directly if no auditor answers | Wait | A repair must need only the old site's stores. It also lets a site that is upgraded first copy from one that is not. |
| A window of 2 MiB plus what was stored in the last second | A fixed 32 MiB | That is 26 s of queue at 10 Mbit/s, all of it copied whether or not the stream brings it meanwhile. This one doubles each round trip. In the simulator it fills over 90% of a link of 10 or 200 Mbit/s within 8 s, with files of 16 KB to 3 MB. |
| Pieces of 1 MiB, in at most half the window | Whole bodies, or ranged reads | A large file then holds up no other. The sender reads it once and checks its digest, so adapters need no new method. |

[compressing.py](transfer/compressing.py) chose the compressor, on batches of 500 KB. The benchmarks' prose is synthetic.

| | 2 KB pages | 40 KB pages | Noise |
| --- | --- | --- | --- |
| zlib, level 1 | 0.46, 73 MB/s | 0.37, 86 MB/s | 42 MB/s |
| **zstd, level 1** | 0.40, 258 MB/s | 0.33, 234 MB/s | 8,060 MB/s |
| zstd, level 3 | 0.40, 161 MB/s | 0.33, 160 MB/s | 5,992 MB/s |

zlib could not fill 1,000 Mbit/s with files. zstd passes over noise so quickly that nothing needs to guess what will compress.

## What not to copy

We had copied whatever was missing after half a second of silence, or after 5 s. But a stream that is held up and one that is broken are
equally silent, and in the first case the copy is held up beside it, and then both arrive.

| A write is copied when | Because |
| --- | --- |
| The stream has brought one made a second later | It skipped this one. Cassandra sends large and small writes on separate connections, hence the second. |
| One probe came through, and the stream has still brought nothing 0.3 s later | The way is open, so the stream is broken. With rows 2 s behind for 8 s, the simulator copies at most 2 of 400. |
| It is content, and 2.5 s old | Cassandra drops a write after 2 s, and its hint comes much later. |
| It is a row, and 5 s old | With 500 such rows or 4 MiB, the subscription is also disabled, at once and without the other site. We used to drop it after the first copies, and it had sent the same rows by then. |

Three smaller things keep bytes off the link. The lab's Cassandra now compresses between sites, which its sample settings do and its built-in default
does not. A conditional edit asks the database before it stores its body, for one more query. And the files of writes that are still under way during a switch
are asked for once, and the sender waits for them, where we used to ask up to nine times and could be sent several copies.

**What still crosses twice.** Content that is copied is replicated back, since no write stays in one site of a keyspace that spans both: 18 MB during the switch above,
in the idle direction. Its hints come later too. `hinted_handoff_disabled_datacenters` would stop those, but it covers every keyspace of a node, and we did not try it.

**Skipping superseded versions** is still [not done](catching-up.md#copying-only-the-newest-body-dropped), since oldest first means that the newer one is never here yet. The exception is a body that has failed eight times.

## Rendering at the standby

With `render_at_standby`, the backlog's source waits for the cell's own row and renders it. The digest in the journal says whether the bytes are right, and what differs is copied.
[A patch to the lab](transfer/own-keyspaces.patch) gives each site its own keyspace. This is `large-pages`, one run each:

| Content by | Content on the link, both ways | All bytes, over those written | Cassandra's cores | The switch |
| --- | --- | --- | --- | --- |
| Cassandra's replication, and copies | 75 MB | 0.75 | 3.05 | 4.6 s |
| Rendering | 0.07 MB | 0.43 | 1.58 | 5.7 s |

It takes two fifths off the link, and nothing is replicated back. The switch was no quicker, since content then waits for its rows, and three other labs ran beside it.
It is off by default: with one keyspace it saves nothing.

## The backlog, in place of steps

A lane took a step, waited for all of it, and stored its mark, so each step paid a round trip or a whole lag. It now reads up to 200,000 writes ahead, and its mark
trails the oldest that is not done. That also made `_go_ahead` needless, and gave `status` the bytes that are left.

What a lane has verified above its mark is only in memory. That is safe because a mark moves only within one [incarnation](store-states.md) of its store.

Lanes that were behind each read the journal for themselves. They now share readers. In the simulator an auditor with 40 lanes decodes a backlog 3 times, where each lane and the cache node did it once.

## Wrong guesses

- We expected lanes that start together to meet after a page, and they never did: each was always a page ahead of the others at the moment that it looked. Now the oldest reader wins a near tie, and a new one waits 10 ms for company.
- Looking for 400 pages at once failed every time on a store that failed one check in 250. The number now halves twice at a failure, and doubles at a success.
- A large body's pieces widened the window when they were consumed, in bursts, and the queue overshot by half. They now do so as they arrive.
- A row below a tombstone counts as held, and would have passed for a sign that the stream was alive.

We did not measure each change by itself. The cases separate them in part: `large-files` has no stream and nothing to compress, so its gain is the window's alone.

## Departures from the design

A transfer takes pages of wanted items, and not single ones, so that it needs no timer to fill a batch. A follower is still one lane of one slice, since with one shard that is what spreads the
work over the auditors. A switch's last stretch is [apart from the followers](forty-shards.md#who-drains), because it must read entries that are not safe yet.
