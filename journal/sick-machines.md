# Switches and reads among sick machines

In [the second run at the full size](full-size/second-climb.md#the-full-size), a fifth of the machines had 30 to 70% of their time stolen, and one switch of four was done. This page starts from that run's logs and counters.
Nothing here has yet run on such machines. A lab cannot have its time stolen, so its parts were stopped and woken by signals.

## Why two switches aborted

We had blamed the drain, which took a store's silence for a restart. But its own looks wait for 20 s, and both aborts came 0.1 s into the last drain. The cause was one step earlier.

A write to Garage is given up as `NodeSilent` when its node answers nothing for 0.2 s **while another node does.** That happened to the watch's write of the watermark 237 times during the switches, in 40 of the 80 cells.
The watch took it for a silence of the store, and began a new incarnation. That restarted the cell's follower, and the drain then found that its proof was for the old incarnation. No watermark ever fell.

| Change | What it gains by itself |
| --- | --- |
| The watch treats `NodeSilent` as it does `Busy`: the store is running. | It removes all 23 restarted drains and both aborts of that run, by our reading. A failover's report compares incarnations in the same way. |
| After the fence, only evidence ends a switch: a database in a new life, or a watermark that has fallen. A store that was out of sight is checked again, and has 3 s to answer. | In the simulator, a store that is down for 0.5 s at the fence, or an auditor that freezes there, no longer aborts it. |
| A final proof stands for 1.5 s while it is checked again. | Before, a look of over 0.25 s took back a cell's answer, so all forty had to be quick at once. In the simulator, eight cells whose looks take 0.3 to 1.35 s now pause for under 1.7 s, and the old switch never opened. A proof could already be as old when its auditor was slow to answer. |
| The check, and the first writes after the move, do not try again a store that has passed. The check goes on for up to 30 s while nothing fails twice. | With a third of the databases failing at any moment, in turns, the switch is done. With only the check changed, it was aborted. |
| A trial write tries five times after `NodeSilent`, and not twice. | It was nearly every problem that `status` showed before the third switch. Not measured. |
| The wait before the rounds allows more for more cells: five times the versions and bytes, and 256 KiB of files for each further cell. | All three drains took 23 s or more. We infer that they sat out the 20 s for which a switch waits until the files are under a second behind, which the load's lags never allowed. Not measured at forty cells. |

We first gave a single cell that allowance too. Three tests of growing backlogs failed, since the switch then began its rounds before it had held back any write.

### Checking again

| Option | Verdict |
| --- | --- |
| Keep each body that the drain has checked, and look for those above the watermark again | It keeps the most work. But a look that was in flight across the restore could finish a body for the new incarnation. Not built. |
| The share that noticed begins again from the watermarks | Our first draft. An independent check [broke it](bugs/switch-opens-after-a-short-outage.md), and found an older fault of the same kind. |
| Whoever notices begins a new incarnation | Every other share would see that, begin again and do the same. Not built. |
| **The scribe numbers the attempts, and has every share that uses the store begin again** | Chosen. The followers raise the watermarks throughout a drain, and the copies stay, so a few seconds of looking are repeated. |

Two limits remain. Where all cells share one store, as they do Cassandra, a silence in any has all look again. An answer of `Busy` is no silence, and that run's logs show no other from Cassandra.
And a share that moves to another auditor forgets which watermark it had seen 2 s earlier.

These rules are tested in tests/simulation/test_sick_cells.py, and [a model came later](late-writes-in-a-drain.md#the-model).

## Why one cell never caught up

East's cell 4 lost its primary while the switch back was draining. Its replica's machine then computed 2.2 to 2.5 cores for five minutes, against 0.6 before, until the reads stopped.
We infer that its cache was not believed while it trailed, so all its reads went to the database, which then had no time to catch up. The former primary's return may have added to it.

| When should a standby's cell send its reads to the writer? | Verdict |
| --- | --- |
| Whenever it trails | A stalled link would put every read on the writer, and cure nothing. |
| Whenever its database is slow | It is quick again as soon as the reads leave, so they would come back before it had caught up. |
| **From when it is 10 s behind a live writer and its database is slow, until it is within 5 s** | Chosen. It also ends once the database has been quick for 30 s. |

The process then fails `?prompt`, and stops its own slow pass. It refuses no read. It asks its database nothing while the whole site is caught up.

## Handing over a primary's role

[We had left this out](starved-shard.md#handing-its-role-to-the-replica-not-built), and that run supplied the figures. Replayed over its counters until the switch back, with a window of 30 s and a replica that has lost under 15% and has twice the primary's cores to spare:

| Stolen from the primary | Primaries that would have been relieved, of 80 |
| --- | --- |
| Over 40% | 17 |
| Over 50% | 11, of which one during the loading |
| **Over 60%** | 3. The first is east's cell 4, ten minutes before its primary failed. |

Each takeover costs the cell about 2 s of writes, and leaves it with one copy until the old primary has been rewound. So we chose the highest. That run's replicas also held Cassandra, which the rule for room allows for.

It is the existing takeover, whose safety does not rest on the suspicion being right. A switchover would keep both copies. But by our reading its shutdown waits for the other site's subscription, with the shard closed, and that may be stalled.
A primary does not ask while a transaction has been open for 10 s, since a bulk load would be lost. A replica must have run for two minutes, so two nodes cannot change places more often.
An idle machine still has little stolen, so the replica may prove no better. The test replaces the kernel's counters, and is on real Patroni.

An auditor leaves its duties by the same measure, to a neighbour that has lost under 30%. It stays away for ten minutes, since each move begins a comparison again, and returns at once if no neighbour answers.
One that only declined calls, as a crawling one does, would have gone on with its duties, and two watches would have written one watermark.

## Reads

A read at the standby waited up to a second for a body that was on its way. [We had kept that](unfilled-processes.md#two-faults-of-reads-that-remain), because HAProxy retried among one site's servers.
But a rule can choose a server that has no weight, and a retry cannot. So a second backend gives weight only to the other site's servers, and tells its own site in a header not to wait. The read goes on for other clients, and fills the held copy.

[on_a_lab.py](sick-machines/on_a_lab.py) reads west through the large benchmark's balancer, at about 85 reads a second and load averages of 48 to 58. It reaches east with no delay, so add 80 ms to the reads that went there.

| | Seen |
| --- | --- |
| Files are edited, and trail by up to 1 s; the balancer waits | p99 0.60 and 0.74 s |
| The same, with the header | p99 0.067 and 0.058 s, and 4% went to east |
| A web process is frozen | New reads passed over it after 1.0 s. **The 28 that it had been sent by then failed after 3 s.** HAProxy's old checks would take 2.3 to 3.3 s (computed). |
| The rows' link is stalled for 18 s | No read went to east. |
| And one database is stopped for 0.38 s in every 0.43 | After 4.2 s that cell's reads went to east, and they came back 2.0 s after both were mended. None failed. |
| The same with 0.45 s in every 0.5 | **They stayed.** We infer that each look came a second after an answer, and so fell just where the database ran. |
| A switch, while west's first database, its Garage and an auditor run a third of the time | Done in 6.5 s, with a pause of 0.29 s. |

A frozen process still keeps the reads that it has. HAProxy's only remedies would end slow pages or large downloads, and we gave the benchmark's balancer nothing that HAProxy lacks.

## The spare scribe

In the run of forty thin cells, a spare took over during a drain. No time was stolen from the three machines then. For about 0.7 s the traffic of two of them fell by half, and one of those computed 0.8 cores less. The scribe's machine computed as much as ever, though its relays must have been as idle.
So we infer that the scribe itself computed for that long without a break, and a full collection of garbage is our first suspect. The code does not show it. A scribe now logs any such turn, with the collector's part.

## Not done

- Filling takes 190 µs for each of a process's 667,000 pages, on one core. Serving once it holds the half for which it is first would save a minute. But the other half would then be loaded beside the reads, and a neighbour's death would meet a cold process.
- Held pages still share their process with cold files and edits.
- A rejoin still admits the whole site at once, so it ends with its slowest cell. The other cells' repairs [do not wait](starved-shard.md).
