# The third climb

Each rung's question was written before its machines were started. [The second climb](second-climb.md) never reached a failover at the full size, and its remarks on the machines and the data hold here too.

## One full cell

**Question.** Does a full cell's comparison of the stores end on cold disks, in how long, and what does it wait for? What do the carried failover's report and the rejoin's catching up spend their time on?
What makes a host take time from a machine? One shared machine has warm disks and no host above it.

Two runs on one load of the data, at `4f7d6bae`, for 20 core-hours in all. **Both passed.** [The first](run-a-fourth.json) had the old benchmark, and only the emergency.
[The second](run-a-fifth.json) had the new order, with its comparison going on beside the switches and the loss of a primary's machine. Its figures for loading and filling mean nothing.
We ran profilers during both, and two trial listings at the standby during the first.

| | The first | The second |
| --- | --- | --- |
| Puts; the report | 1.8 s; 2.1 s | 1.8 s; 3.4 s |
| Rejoin and repair | 9.6 s | 9.7 s |
| The content is compared | 52 s | 124 s |
| The files are compared, and the five planted losses listed | **381 s** | 698 s: its auditor lost power after 260 s, and it began again |

- **The listing ran at 18,000 to 50,000 names a second,** the first while a host took half of one Garage node's time. At the standby the same code gave 49,000 to 75,000, partly from a warm cache, with 11 to 15 requests under way.
  A floor of 6 or 10 requests in place of 3 gained nothing there, so we left it. Reading the rows ahead takes a third of the auditor's loop, in a flat profile.
- **One file without a stamp cost a second walk through all the rows,** which took 139 s on an idle cell. The last writes before a power cut leave such files, and the walk is ordered for every cell, after the slowest has ended its names.
  The record of the forty thin cells shows it too. A comparison now reads up to 5,000 such files of a cell as it meets them.
- A single cell's report and rejoin are quick. So the 11 s and 163 s of forty thin cells come from work between cells, and one cell's profile says little about them.
- Once the old site is back, each auditor begins a gentle comparison of its own beside the failover's. In a site of one cell its first 1.5 million names are brisk, and doubled Garage's work for a minute.

## Stolen time

We had guessed that our machines crowded each other, and that a probe under full load would find the bad ones. The second climb's record says otherwise, in half-minutes of its 246 machines.

| Seconds into that run | 30 | 360 | 600 | 810 |
| --- | --- | --- | --- | --- |
| The median machine's cores at work | 90% | 7% | 27% | 37% |
| Its stolen time | 3% | 4% | 8% | 12% |
| Machines with over 30% stolen | 8 | 10 | 37 | 53 |
| Correlation with each machine's stolen time at 960 s | 0.16 | 0.42 | 0.56 | Not worked out |

- **Least was stolen while every machine was flat out at once.** So the loading was already a probe under full load, and it foresaw almost nothing.
- Only 20 machines' stolen time rose and fell with another's, each with just one. So few of ours share a host. The ten machines of one cell had up to 52% stolen too.
- A spell begins within a minute and often lasts for over fifteen. During one, a lone busy thread got 56% of a core, and a sleeper woke 1.5 ms late on average, against 0.1.
- Machines of six cores lost 14 to 17% and those of four 16 to 26%. That is too little to pay for larger ones.

So the starving comes from outside, at any moment, and the product has to bear it. The layout now gives the central roles more room: their machines were up to 80% busy, and the witnesses' 99%.
We did not try to keep idle cores spinning, which would only take the time from a host's other users.

## The benchmark's changes

| Change | Why |
| --- | --- |
| The emergency loses whichever site writes, and comes before the switches. | It had waited for a switch that never came. Its survey also has fewer keys. |
| A comparison that outlasts its 600 s goes on beside the later steps, and is judged last. | It need not hold up forty cells. It meets its target only if it ended under load. |
| Each step leaves time for the later ones and the last reads, within `--limit-s all`. | That limit had only kept new steps from beginning. |
| Every order for a switch is noted before it is given, and a try that is not done misses a target. | Those outside one phase, and one that was cut short, had gone uncounted. |
| `needs_attention` is accepted only if a whole shard was on the lost machines. | No test had reached its other two excuses. A site's only web machine is now spared. |
| The benchmark reads each cell's watermarks during a rejoin. | `status` gave none, so all cells seemed to end at once. |
| The run goes on 30 s after 90% of the web processes have filled, and not 45 s after 97%. | It would have saved 94 s of the second climb (computed), and the old site fills too. |

The loading is unchanged. A primary's machine has no idle core for its first 130 s, and the rows then take 65 s more.

## The full size

**Question.** At the product's defaults, does the brief's site keep every promise through a power cut, the comparison, the repair, switches and the loss of 1% of its machines, while a fifth of them are starved?
One full cell has now passed every step, and forty thin ones most. Neither says how long the slowest of forty full cells takes, or whether a switch gets past it.

At `7cd3e082`, on 254 machines, for 933 core-hours. **It passed:** all thirteen rules held over 1,889,091 writes, and both sites agreed with the clients on all 1,411,962 written keys.
[run-c-third.json](run-c-third.json) is the benchmark's output, less two paths. [The next page](fourth-climb.md#beside-the-third-climb) sets each figure beside its target, and nearly every one for speed is missed.

| Seconds | Starting the machines, and copying | Loading | Filling | Warm-up and steady | The emergency | Two switches | Lost machines | The comparison's end | The last reads |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Taken | 500 | 452 | 256 | 45 | 634 | 112 | 160 | 434 | 194 |

In the steady phases 119 of the sites' 250 machines had over 10% of their time stolen, and 37 over 30%. Both switches were done at the first try, where the second climb had one of four.
The logs show six replicas taking over from a starved primary, and no scribe's long turn.

**What the pass does not show.**

- **No switch was under way when the three machines were lost.** We cut the first 3.5 s early, and the benchmark was still lifting its lags when the last had gone. So it lost them under load, but between switches.
  The benchmark now begins its switches sooner, and has a row that calls this a miss. Only one full cell has lost a machine in a switch.
- **Cell 29 acknowledged no write for 111 s** after it lost its primary's machine. Its replica's machine had 41 to 48% stolen and no idle time, and its database and Garage node timed out there.
  The rule of 60 s is about the whole site, so it did not object. In 90% of the cells the longest wait was under 0.3 s.
- Puts were carried, so the stall lost hardly anything: the report had 971 keys. The repair of 60,000 lost writes has run only in thin cells.
- The comparison ended 55 s before its time limit, and with no load.

| What it showed, worst first | The evidence |
| --- | --- |
| **A cell's listing begins again from nothing** when its auditor dies. | Thirty-nine cells had compared their files after 268 to 594 s. Cell 29, with a starved Garage node, had not after 745 s, and then the lot took its auditor's machine. It ended after 1,301 s. |
| The content's comparison waits for the slowest of forty listers. | No cell ended before 535 s, and the last after 620. One cell alone takes 52 to 124 s. |
| A few cells fail most of the reads that fail. | 0.4 to 0.7% failed in the steady phases, and 3.2% while the old site filled, of which cell 30 had four fifths. Most were shed by a reader whose queue was full. Cell 29's front at east had up to 65% stolen. We did not look into cell 30. |
| A switch still waits for its slowest cell. | The two took 33 and 48 s, and accepted pauses of 2.3 and 2.1 s, since the standby came no closer than a second. |
| One cell made the report take 16 s. | Thirty-nine had ended after 6.2 s. Cell 8 ended after 6.8 s and again after 15.9, on a machine that spent 57% of that time waiting for its disk. |
| A replica's disk is nearly full. | Four had about 1 GB left while their Cassandra's folder doubled, probably in its first compaction. |

No cell needed the second walk for files without stamps.

**By hand.** We cut and restored the power, and read logs and counters. Before the start we changed the inventory, since the layout had given the two slowest machines of each site to one cell. It now makes the same choice by itself.
Nothing else was done to the run. Its record was judged with the later row for the lost machines' switches, and with the same checker.

**Three rows of its `where_the_time_goes` are wrong,** and [the account](../where-the-time-goes.md) corrects them from the same record where it can.
The two for comparing take a cell's last log line, and each retry logs them all again. The rejoin's `caught_up_seconds` compared versions in two encodings, so nearly every cell seems to have caught up at the first look.

Our wrong guesses:

- We planned 720 core-hours. Copying the tree took 110 s a second time, since it had changed, and the restarted listing took 140 core-hours. Skipping the thin rungs is what paid for it.
- We thought it unlikely that the lot would take the one cell that was still comparing. A comparison needs a cursor within its listing.
- We expected the rejoin to be the danger. It took 82 s, half of what forty thin cells had taken.
- The set-up hardly shrank: loading took 452 s against 491, and filling 256 against 307.
