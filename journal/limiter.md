# One limiter, one breaker, and a read that fails

## What there was

| Mechanism | Watched | Now |
| --- | --- | --- |
| The pacer | How far this site's keeper trailed | Gone. It was needed because each file took a connection, and a link is shared by connection. A [transfer](transfer.md) takes one. |
| The auditors' throttle | A store's delay, and for the other site's stores the link's too | The limiter's window. It now runs beside the store, in the sending auditor, so a lagging link no longer looks like an overloaded store. |
| The guard's queues | Late writes to each kind of store, over all shards | The limiter's test for a jam, for each shard. One frozen shard of four used to get the others' writes refused. |
| `shunned_until`, and the replica's own probe | A node that had just failed | `Breaker` |
| The web process's overload | Its own event loop | Two limiters, for reads and for writes, whose sign of a jam is long turns of the loop |
| The sweeper's rest | The other site's Cassandra | That store's limiter. A part's turn lasts until a write behind it there is answered, and the first part goes alone, which meets [our earlier objections](congestion.md#two-rules-or-one). |

Live requests and recovery run in different processes, so no queue can order them. We considered leases of capacity from one process for each shard,
and dropped that: it adds a round trip, or a part that can fail, to every write. Instead both watch the same delay. Recovery backs off at 0.5 s, and live requests are refused at 1.5 s.
Within a process, recovery goes ahead of scrubbing. Fences, watermarks and probes never wait.

Without the pacer, `saturated-link` gave page writes a p99 of 0.34 s with the witness and 0.24 s without it, against a limit of 0.4 s. In `starved-content` the auditors caught up in 15 s, and 1 write of 152 failed.
That is at 35% of a core, where the drill stays. At 25% the store bore the writes alone, but 34 of 221 failed beside the auditors, over the limit of one in twenty. At 18% they had not caught up when we stopped it, after about 80 s.
So the limiter does not yet protect a store that is barely enough. Those two runs were at a load average of 100.

Later, on machines with 8 slow cores and no other work, the store bore the writes alone at 25% and at 18%. The auditors caught up in 20 and 42 s, but 34 of 207 and 182 of 432 writes failed.
At 25% the writes' median rose to 1 s while the auditors checked, and they failed once sweeping had begun. **So the drill stays at 35%, which is not the lowest share that bears the writes.**

**One frozen shard of four,** on a real lab at 40 writes a second, got none of the other shards' 361 writes refused. At 60 a second the starved machine's one web process was itself overloaded, and refused a fifth to a quarter of them.
There we saw the frozen shard's stuck writes filling its 64 places. A request that is overdue now takes no place. That process then still refused 16 and 25% in two runs, so the gain is shown only by a unit test.

`Cell.at` takes no deadline, though the sketch had one. Every store call has its own, and `asyncio.timeout` bounds a whole piece of work.

## A download that breaks off

Garage answers 200 before it reads a block, so damage on its disk shows as a download that breaks off. We took three in a row for corruption. A bad link does the same, and then
a good file was passed by the drain, and could be given up.

| Option | Outcome |
| --- | --- |
| Resume from the offset, and call it corrupt if no try gets further | Not built. A proxy that cuts each answer after its headers looks the same. |
| An ordinary failure | A rotted file would never be replaced, and would fail every batch that it is in. |
| **A failure of its own kind** | A good copy may be written over it, which is harmless if it was whole. Nothing is given up on its account. |

The price: if the only copy has rotted, the watermark waits, and `status` names the file. Deleting or writing the key frees it.

## Cassandra

[test_outages.py](../tests/stores/test_outages.py) has each case. The other three stores leaked nothing.

| Fault | Before | Cause, and the fix |
| --- | --- | --- |
| Stopped for 7 s under load | 2,553 more descriptors and threads | The driver's cluster object holds four descriptors until `destroy`, and we made one for each try. Now there is one for each address. |
| A node that hangs up, for 3 s | 220 connections | No backoff. Now at most 10. |
| 20 adapters opened and closed | 327 more | Closed sessions were kept, because the driver aborts if one is freed too early. Now for 5 s. Our first fix freed nothing, since prepared statements hold their session. |
| Removing 50 bodies of 24 MiB | The request timed out | `writetime(bytes)` loads the bytes, and one query covered every part. Now it covers the first part of 50 bodies, or 8 parts of one. `writetime(parts)` would be cheaper, but misses a change made by hand. |

S3's `SlowDown` was given up on after 40 ms, because the library's retries also hold up the turn to another node and so must be brief. It now gets five more tries, within about 3 s, and is then `Busy`.

## Failures on the wire

A callee's failure was always `Unreachable`. It now keeps its kind, as a subclass, so a caller that only needs "it may have happened" is unchanged. "It had no effect" never crosses: that was true only of the callee's last step.
