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
