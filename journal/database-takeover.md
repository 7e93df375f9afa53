# A database node that is silent, slow or on an old disk

## The problem

A frozen primary stopped its shard's writes for 24 s, and a frozen synchronous replica for 21 s. Patroni takes no `ttl` under 20 s, and [our watcher](certain-deaths.md) acted only on refused connections.
Patroni also [let an old disk lead](bugs/watcher-promotes-old-disk.md), which lost acknowledged rows.

## Where the rules run

| Option | Verdict |
| --- | --- |
| `maximum_lag_on_failover: 0` | The position that it compares with is up to a second old, and a node that has the leader key skips the check. |
| A `pre_promote` script that refuses | Patroni has by then written its own name alone into `/sync`, so the node with the whole log can no longer lead. |
| A watcher that names a candidate | The order outlives a restart of that candidate on another disk. Nor can a watcher drop a replica: Patroni keeps `synchronous_standby_names` in memory, and rewrites it. |
| An entry in our journal as the arbiter | Patroni would still act by its own, so there would be two. |
| **A subclass of Patroni's control loop** | Chosen. Users keep their Patroni, its configuration and `patronictl`, and change the command that starts it. It relies on Patroni's inner methods, so it refuses any release but 4.1. |

All but the last were judged by reading Patroni's source, and not built.

## The rules

[The model](../model/takeover.pml) came first. It has no clock and no leader key, so that safety cannot rest on either. It holds in 67 million states with `-DLARGE`, and fails without each of nine safeguards.
Three of those close gaps in Patroni that its 20 s had hidden.

- A primary that finds another's name in `/sync` writes its own back, and goes on alone.
- A replica reads `/sync` again between deciding to lead and writing it, and does not look whether it has been dropped meanwhile.
- A primary whose view of `/sync` names no replica stops waiting for one without writing the key. That view may be stale.

Two more came from the source, and are outside the model. Patroni's crash recovery in single-user mode adds to the log, so an old disk could seem to have the longest. And an old disk that
still has the leader key publishes its own position, over the one that shows it to be old.

A node that `/sync` names alone may restart and lead by itself, if it has the position that it last published. A snapshot from its last second passes that, and what it took alone in that second is lost with the only disk that surely had it.

## Detection

Each node asks the other's server `IDENTIFY_SYSTEM` ten times a second. A tick with no answer adds one to a count, a tick with one takes two off, and a refused connection adds three. At seven the peer is given up.
So one rule catches a frozen node and one that is stopped for 450 ms in every 500, and passes pauses of 0.3 s. It counts ticks and not seconds, so a node that was itself frozen accuses nobody.

We first meant to judge the replica by the progress of its flushes. A slow `fsync` on a busy machine would then drop it, which costs a copy just when the disk is in doubt.
The price is that a node whose disk hangs, and whose processor does not, is still left to Patroni.

## Leaving the old primary

A dead machine closes no connection, so each call to it lasted 5 s however soon the replica was promoted.

| Option | Verdict |
| --- | --- |
| A shorter timeout | It would fail calls to a database that is only busy, and leave their outcomes unknown. |
| The journal tells everyone | Not enough alone: the auditor that would announce it is itself waiting for the old primary. |
| Watch etcd | The harness would need its keys. |
| **A call that is 0.3 s overdue has the other nodes asked whether they lead** | Chosen. It costs nothing at rest, and serves every process at both sites. A guard also asks when the journal announces an incarnation, since the old primary may still answer. |

No reader believes the old primary after a write to the new one, by [the rule for incarnations](../docs/development/internals.md#a-database-that-restarts), which did not change.

## Results

`bench death` on `ha` with two cells, two relays and no Cassandra, at 80 writes and 230 reads a second, with a round trip of 80 ms. Each figure is one run: the longest gap in the shard's page writes, in seconds.
With nothing wrong that gap was 0.1 to 0.2 s. No request failed for good, and the checker passed.

| | Before | First build, at a load average of 44 | With the last three mistakes below mended, at 90 |
| --- | --- | --- | --- |
| Primary killed | 1.8 to 4.1 | 2.3 | 1.6 |
| Primary frozen | 24 | 2.3 | 1.9 |
| Primary slow | 1.7, and it stayed | 2.2, once | |
| Replica killed | 1.5 | 0.7 | 0.5 |
| Replica frozen | 21 | 2.4 | 0.9 |
| Replica slow | 1.0, and it stayed | 0.7, once | |

The first column is from another client, at `35bcc30`. The floor for a frozen primary is about 1.3 s: 0.7 to detect it, 0.15 for three writes to etcd and the promotion,
three round trips to announce the incarnation, settle the open intents and clear the readers, and two for the first write.
A later run with `pg_rewind`, at 61, gave 2.4 s for a killed primary, 1.9 frozen and 1.6 slow. Those 0.15 s are in fact about 0.25, of which 0.2 pass between winning `/sync` and the order to promote.
[Later work](failing-nodes.md) found why. No node was given up wrongly in any run, though the load average reached 220 on 32 cores.

## What we got wrong

- Psycopg 3 prepares a statement at its sixth use, which a replication connection refuses. The probe reconnected twice a second, and every test passed.
- A replica could be called synchronous before it had its own evidence, so that one death would have needed an operator. It now carries Patroni's `nosync` tag until it has.
- We hid a suspect from Patroni by leaving it out of the list of members. The detector read the same list, and forgot its suspicion. So a frozen replica was dropped, made synchronous again, and dropped again 2 s later.
- The connection that asks a replica whether it leads itself demanded a primary, and tried again only after a second.
- After taking the leader key, the replica renewed it and published its position before it promoted. Leaving that out gained nothing that we could measure.
- The benchmark listed a node's processes while it was stopped, which took up to 0.5 s. So pauses of 0.3 s replaced a primary and a scribe, and every slow node above was stopped for too long.
  With exact stops, 12 s of such pauses replaced neither, a slow primary gave 1.5 s and a slow replica 0.5 s (one run each, at load averages near 100).
