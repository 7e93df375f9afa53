# A starved shard

In [run C](full-size/run-c.md) one machine's database gave no answer in 5 s, again and again, but answered its replica's probe and stayed the leader. It held up the repair of all forty cells.

## The other cells' repair

[An earlier change](forty-cells-emergency.md#the-rejoin) let a cell begin its second pass without the slowest, and a test showed that a shard which is down delays no other for long. We took that for enough. It was not:
a shard that fails is passed over, but **one that answers late was waited for, fourteen times in a row.** The controller counted and listed every cell's losses before it began any repair,
and each auditor asked all cells about its pages' files before it ended any page's finding.

Now the rejoin goes on as soon as one cell has an open finding, each cell lists its own losses and begins, and an auditor asks each cell about files at that cell's own pace.
A repair that gives data up still waits for every cell's list, since any row may need a loss that is not listed yet.

In the simulator, six cells lost 40 files and 200 pages that list them. These are the seconds until every key was repaired that is not in the slow shard, and lists no file there.

| One of the writer's shards answers | Before | After |
| --- | --- | --- |
| At once | 1.8 | 1.6 |
| Every 2 s | 28.2 | 1.6 |
| Every 4 s | 56.2 | 1.6 |
| Every 8 s, so that calls time out | 13.2 | 1.6 |

A slow shard at the old site makes that about 4 s, as before. The command itself still ends only with its slowest cell. If a call there times out, it may end `needs_attention`, and is run again.

## Handing its role to the replica: not built

It was [built later](sick-machines.md#handing-over-a-primarys-role).

Patroni's switchover loses no commit: the primary shuts down, and [the replica leads only on evidence](database-takeover.md) that it has them all. Deciding when is the hard part.
The replica's probe reads no table and takes no lock, so a database with a long queue still answers it.

| A sign of starvation | Why it is not enough |
| --- | --- |
| A real query is slow at the primary, and quick at the replica. | So it is at any overloaded primary, since the replica has no clients. Five of run C's were at 97 to 100%. The load would follow the flip, to a cold cache. |
| Linux's pressure figures, or the run queue | The same |
| The share of time that the host steals, in `/proc/stat` | It does tell a starved machine from a busy one. It misses a slow disk, and a container's limit. |

The design that we would build uses the last.

1. Each node publishes its stolen share over 30 s among its Patroni tags, and the replica times a small query at the primary each second.
2. The replica writes Patroni's switchover key if that query has taken over 2 s for 30 s, the primary has lost over a third of its time, and it has itself lost under a twentieth. It must be synchronous and have every commit.
3. That counts as a takeover, so after three in ten minutes the 30 s double each time.

Three things kept it out.

- An idle machine has little stolen from it, whatever its host. So the replica's figure proves little until it has the load.
- A switchover waits for the starved primary's shutdown checkpoint, with the shard closed, and the watcher leaves a switchover to Patroni. That may take longer than the trouble. The existing takeover would not wait, and is as safe.
- One machine cannot make stolen time, so no drill could check the rule that matters.

Until then, an operator who sees that cell failing in `status` can try `patronictl switchover`.
