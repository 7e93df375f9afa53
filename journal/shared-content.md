# Forty cells and one Cassandra

## The problem

In a run of 40 thin cells, the standby's auditors fell 92,000 keys behind on content and never caught up, with 15% of the processors idle. Each cell has its own database, cache and bucket, but all share one ring.
Every limit on work in flight had been chosen for one cell, and was now there forty times. The logs showed three causes.

1. **Repeats.** A request went to another host once its own had been silent for 0.2 s, and then to two more. A process with one request in flight hears nothing meanwhile, so every slow request was sent four times. Some hosts had 5,500 waiting.
2. **Large looks.** Two pairs of neighbours on the ring were slow, so some keys had no quorum. One such key failed its whole page of up to 400, and every page had one. One slow node dropped 3,000 reads a second.
3. **Looks in vain.** While the link lagged, a lane looked for every late write twenty times a second.

## What was changed

These are counts in the simulator, or of the adapter on virtual time. **No change has yet run on forty machines.**

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| A budget for repeats: one for ten answers, and one each 5 s | Requests sent for 100, when every host takes a second | 400 | Under 150 |
| Beyond four cells, all share four cells' allowance. At 40 a page has 40 writes, in parts of 10 that fail by themselves. | Of 195 sound writes among 5 that always fail, those looked for only once | 52 | At least 150 |
| A lane looks for as many late writes as it last found, and doubles that while it finds them all | Looks for 300 writes under a lag of 1.5 s | 3,238 | 734 |
| A filled process gathers edited keys for 5 s before it loads them | Calls to stores for 50 edits that list two files each, among 8 shards | 137 | 20 |

- A repeat is free once another host has answered and the first has stayed silent. So 1,000 requests at a host that freezes still all move within 0.5 s.
- A switch's drain still looks for everything at once. Doubling from one would add several turns to its pause.
- Gathered keys are enough to be rendered from their rows, so the last change also takes their 50 reads off Cassandra. A key that is read meanwhile is loaded at once, as before.
- The window for copies shrinks with the allowance, from 50 to 10 at its narrowest. That was not measured by itself.

| Not built | Why |
| --- | --- |
| Group looks by replica | It needs a session with every host in every auditor, and a cell's writes give about one key a host each second. |
| Look at one replica only | A watermark would then vouch for a body that one disk has. |
| Copy without replicating back | Cassandra has no such write. It drops a write that is 2 s late, so a longer lag doubles the ring's writes: once to no purpose, and once as a copy. |

## The blob store

A small file now comes from the node whose median answer is quickest, and one read in 50 tries another. Before, each process took the nodes in turn. A cell's front has its own Garage node, and its other two machines were the full ones.
We expect that to spare them two thirds of the cold reads' HTTP work, and could not measure it on one machine.

The library's S3 client takes 7 ms to make, on the event loop, and a guard made three for each of 40 buckets. It now reads a bucket's owner, and a listed file of up to 256 KiB, with its own small client.
