# Bodies that vanish below a watermark

## The problem

`wiped-nodes` once wiped three Garage nodes 7 s apart, and left a file unavailable with no finding. The store's beacon had survived, since it
is rewritten every second and so is always on the nodes that are up. The watermark went on saying that the files were there. Release 0.2.0
stated the limit and pointed to `audit`. But a failover to such a site would have called its report complete.

A store of one node that returns on an old disk is a different case, and was noticed already: its beacon goes back with it.

## Options

| Option | Verdict |
| --- | --- |
| Watch each node's identity | Cassandra's host id shows a wipe, but not an old disk. S3 has no call for it. And one wiped node in three has lost nothing, so it would void for no reason. |
| Canaries that are written once | Reading one at quorum repairs it in Cassandra, so a watched canary outlives the data, as the beacon did. Garage places a bucket's index by the bucket and its blocks by their hash, and keeps objects under 3 KB in the index, so they would have to be large, and many. Each adapter would need its own. |
| Let the patrol check that bodies exist | It starts an hour late, and walks the store's names, where a lost body is just not listed. |
| A failed read starts a repair | Kept as a net. Alone it misses a standby that nobody reads, and small files are served from the cache. |
| **Read a sample of the real bodies, all the time** | Chosen. It needs nothing from an adapter and no stored format. Each is read seldom, so read repair does not flatter the sample. |

The sample is just the next 32 keys in order. The stores place by hash, so that is fair to every node, and unlike a random draw it ends by
covering everything. It is no fair sample of *time*: nodes that all return on a recent copy lose only new bodies, and those are found mostly by reads.

## One body, or a node's worth

A void watermark refuses a switch until the whole store is checked, which for 400 million files takes days. One rotten object must not
do that, so single bodies are copied back, and only 25 in an hour void it. The number is a judgement, not a measurement. At 32 a second it means a
loss of about 2 in 10,000, or fewer that are being read.

At first it refused a failover too, as an empty store does. With the writer gone the check can never end, so 25 lost files would have
kept the whole site down for good. The mark is therefore set to 2, not 0, which older releases take for void as well. A failover
accepts that one value once the writer is silent.

A failover cannot rely on the auditors. A standby confirms a loss by the writer's rows, because Cassandra can bring a removal ahead of its
delete, and the writer is what has gone. So the report samples for itself, after the promotion has applied every delete, beside its
other work. We did not put that sample before the seal, where a false alarm would have refused the failover.

Single bodies wait 20 s, or a minute if nobody has asked for them. The store may bring them back. And someone who has just found damage
and runs `audit` should see it listed: the auditors' own repairs leave a log line and a metric, but no finding. A `restored` finding would
outrank an `open` one of the same version, and so hide a second loss.

## What it showed

On the `ha` lab, on a shared machine of 32 threads at load averages of 85 to 140. One run each.

| Wiped in turn | Void | Whole again |
| --- | --- | --- |
| The writer's Garage nodes, 6 s apart, 100 files (`hasty-wipes`) | 3 s after the second was back | 2.6 s later |
| The standby's, in the same run | 6 s after the second was back | 2.1 s later |
| The standby's Cassandra nodes, 20,000 pages, no reads (`storage/hasty_wipes.py`) | About 5 s after the second was back | 42 s later, though the third was wiped meanwhile. An audit then found nothing. |

Two wipes of three are enough, since the two empty nodes make a quorum that says "absent".

The drill saw the files only 20 s later, and we first suspected the 20 s of patience. It was the drill's own client, which asks the
first node only, and that node was not yet connected to its restarted peers.

A storm in the simulator has 18 keys and 25 seconds, and never reaches the thresholds. A script, which went with the spot checks when [the scrubber](scrubber.md) replaced them, lowered them
to 3 bodies and 0.3 s. A store was harmed in 58 of the 300 seeds, the spot checks noticed in 26 and voided in 8. They raised no alarm in
the other 242, and no promise broke. Seeds 2000 to 2300, on later code, gave 68, 31 and 11, and again no false alarm or broken promise.

In `stores-go-back`, the spot checks saw 11 losses before the beacon did. A few more would have turned a check of some seconds' writes into a
check of everything. They now leave alone what the beacon accounts for.

The full check had a hole of its own. Its plain copy loses to a tombstone that someone typed into Cassandra, so the watermark came back with
the bodies still missing, and would now have been voided again and again. It ends each page by overwriting what is still missing.

## What a review found

Each has a test in `test_vanished_bodies.py` that failed before.

- A run of keys is a fair sample of the nodes only if it has bodies. Tombstones stay for good, and names that begin with a date put them
  first. 640 of them hid a lost third from a report that called itself complete. Over 10,000 still would, until the walk has passed them.
- The walk retried a failing body for an hour and then began again, so it never got past one. Those failures also told the throttle that
  the store was swamped, and removals fell to 16 a minute.
- A report listed a new page for its vanished file, but not the file. The repair trusted the file's watermark, and called the page restored.
