# The second climb

Each rung's question was written before its machines were started. [The steps](README.md) are the same for all, and [one page](../where-the-time-goes.md) has the account of their time.
Each figure is one run, on virtual machines with a tunnelled network. The readers use loopback, loaded pages have 2 KB, and loaded files after the first million have 256 bytes. A machine that lost power refused connections at once, and was not silent.
Each run had the benchmark's changes on top of the commit that is named. The JSON files are the benchmark's output, less two paths.

## One full cell

**Question.** At the product's defaults, does one full cell get through every step on cold disks and a real network, with the loss of two machines? How long does its comparison take, and what does it wait for?
Do the machines' own counters give a sound account of where the time goes? One shared machine cannot say, since its disks are warm and its counters mix all the roles.

At `a80656ca`, for 21 core-hours ([run-a-third.json](run-a-third.json)). **The twelve promises held** over 41,876 writes, **and the run failed,** since the standby had not caught up 240 s after the lost machines came back.

- **The hosts took back much of some machines.** West's primary had 50 to 66% of its time stolen for eleven minutes, and both fronts 30 to 54% for one or two. The probe had found them as quick as the rest.
  We guessed that its page cache had filled the host's memory, and dropped the cache. Nothing changed.
- **The comparison of the files did not end.** 145 s after the failover we restarted that machine's auditor on the first draft of the quicker comparison. It compared the content in 255 s, and had not ended the files after 600.
  Meanwhile its copying of files fell three minutes behind. We first took the machine's other cores for idle, but only 5% of it was. The listing has since moved to child processes, and yields to the copying.
- **Web processes that had given up filling took reads,** about 30 s after their restart. Their cold reads swamped that primary, and 700,000 failed in four minutes, though the other site had just served them all.
  Such a process now fails `/serving?prompt`, and the benchmark's readers ask that, as HAProxy does.
- For 23 s the survivor shed 55% of its reads, from 20 s after that restart of the auditor. We suspect the width of its listing, which has since been narrowed.
- The rows loaded in 196 and 242 s, with two processes to make them, and the whole cell in 267 s. The earlier runs took 389 and 442.

## Forty thin cells, bare

**Question.** With nothing carried, are 60,000 lost writes among forty cells reported and repaired, and in how long? Do the puts that wait for old leases swamp the keepers, as the simulator says?
In one cell, a host kept over half of one machine's time for ten minutes. How many of ninety are starved like that, and does a run get through its phases in spite of them?

At `4e50e5cc` with that first draft, for 112 core-hours ([run-b-bare.json](run-b-bare.json)). **It passed,** over 903,206 writes. The report listed 43,218 keys with no false alarm, and the comparison found the five planted losses.
The 30 s stall lost 40,680 keys and not 60,000, since busy keys are written many times.

- **The report took 18.8 s, of which 10 were one mistake.** Thirty-seven cells had finished after 8 s. The controller took three auditors for starved while they were busy with their own reports, and gave all three cells to the same fourth,
  which began them again. Stand-ins are now spread.
- **The repair took 92 s in every cell alike,** on machines that were 72% busy, and left 18,899 conflicts. So it is work, and no straggler.
- Puts came after 3.1 s, which is the wait for the old leases. We saw no sign that the waiting puts held up the keepers, but did not count their calls.
- In one sample of the survivor's 43 machines, six had 10 to 25% of their time stolen.

## Forty thin cells, carried

**Question.** Carried puts are the default, and have never run among forty real cells. Do the scribe and the keepers take 2,000 parcels a second through a stall and a failover, and do the new write path and the moves that wait for no lease
keep every promise there? A collapse would waste the run at the full size.

At `d2874237`, for 105 core-hours ([run-b-carried.json](run-b-carried.json)). **We ended it before the last reads, so it is inconclusive.** Its machine time was used up. The other twelve rules passed over 1,235,119 writes.

- **One starved cell held up a whole switch for 44 s.** The drain's rounds took 0.3 to 0.7 s, but a switch then counted the age of the writer's longest queue as pause to come, and that cell's was always about 1.6 s. We infer that from the code and the log.
  The fence then took 0.4 s. A queue now delays a fence by 4 s at most.
- **The second switch was aborted after 90 s.** One round of its drain, toward that starved cell, took 41 s. Then the writer's spare scribe took over from a live one, and we do not know why. 1,249 writes failed in the three tries.
- **Puts came 1.6 s after the failover was ordered,** and no write at the survivor failed. Nothing was lost. The report of 485 keys still took 11.4 s, about the same in every cell, and we did not profile it.
- **The rejoin took 163 s, though it had almost nothing to repair.** 221,000 pages of content had to be copied into a Cassandra that had just started. The benchmark's survey keeps the old site away for two minutes, which is most of that backlog.

## The full size

**Question.** At the product's defaults, does the target site keep every promise through switches, a power cut, its repair and the loss of 1% of its machines, and where does the time go?
Forty thin cells got through every phase, carried and bare. One full cell did too, but for a comparison on a machine that had a third of its cores. Neither says how long the slowest of forty full cells takes.

At `cda834ff`, on 250 machines, for 635 core-hours ([run-c-second.json](run-c-second.json)). **It never reached its failover, so it is inconclusive.** Ten rules passed over 3.5 million recorded requests and none failed.
For the first time at this size the last reads were made: both sites agreed with the clients' record on all 755,784 written keys. The failover, the comparison, the repair and the lost machines were not tried.

**The machines were far worse than the thin runs'.** In the steady phases 141 of the sites' 246 had over 10% of their time stolen, and 49 over 30%, up to 70%. The probe had shown none of that.
It grew with our own load, from a median of 6% in the loading to 13%, so our machines may have crowded each other. The last run at this size did not measure it, and the two say little about which release is quicker.

| What it showed, worst first | The evidence |
| --- | --- |
| **A switch needs all forty cells well at once, and they seldom were.** | Two switches fenced, paused the writes for 1.5 and 1.0 s, and were then aborted: "west's store for blobs fell silent or went back". A drain takes a body store's silence for a restart, and eleven cells' drains began again for that reason. The third try was done in 41 s, with a pause of 1.6 s by its own account. |
| **One cell kept the switch back from draining for four minutes.** | East's cell 4 had its primary, its auditor and a Garage node on a machine with 60 to 70% stolen. It stayed the primary for nine minutes of that. When the replica took over, its own machine went from 56% idle to 2%, and the cell's Garage timed out for about seven minutes. The cell caught up 35 s after the reads stopped. Stopping the edits had not been enough. |
| A starved front fails its cell's reads, while the other site could serve them. | 0.8% of the steady reads failed, nearly all in cells 24, 25 and 33, and 2.6% during the switches. Most were shed by a reader whose queue was full. Those readers share the starved machine, and ask whether a process is prompt only after a failure, so a real balancer may do better. |
| The slowest machine sets the time of the setting up. | Half the machines had loaded after 214 s and the last after 467. Half the web processes had filled after 128 s, and six had not after 307. |

**We interfered by hand,** and the record does not show it. Nothing below made cell 4 catch up.

- We guessed that new connections were swamping its new primary, and limited them for 52 s. It was making three processes a second, so the guess was wrong.
- We killed that cell's three web processes at east, 1,218 s into the run. Reads that failed after that are partly ours.
- We ended the step `switches` after 413 s, to save time for a failover. The record says that it ran out of its 600 s. The switch that was draining is not in the record, and west stayed the writer.

Our wrong guess was that the lower rungs showed enough. Both had a starved machine that held up a switch or a catch-up, and we took each for bad luck. With three times the machines it was certain.
Our other mistake was the order of the steps: the emergency waits for a planned switch to the site that it is to lose. It should lose whichever site writes, and come first.
The thin cells' failovers are therefore the newest at forty cells, and no full cell's comparison has yet been seen to end.

## The benchmark's changes

| Change | What it gained |
| --- | --- |
| Two processes make a shard's rows. A primary has four cores. | At the full size, the median primary took 228 s and the last 440. They had taken 337 and 564. We did not time the two changes apart. |
| The edits rise while the web processes fill. | Up to 50 s (computed). |
| Two or three switches, and not ten. | About 150 s (computed). The worst pause is then of fewer. |
| A reader has 20 reads of a survey under way for each web process, and not 8. | Forty thin cells' survey took 72 s for 154,000 keys, and 73 for 238,000. It had taken about 280. |
| Both sites' last reads are made at once. | Not timed apart. In turn, thin cells took 111 s for 295,000 keys. At once, full cells took 143 s for 756,000. |
| The web processes' filling is watched beside the rejoin. | Nothing: they cannot fill until their site has rejoined. |
| Each machine is probed, and a layout leaves out the slowest. | It dropped machines at a third to two thirds of the median speed. **It does not foresee stolen time:** the carried run's starved machine had been the quickest of its site. |

A switch that is refused or aborted is given again up to three times, and counted. Before, one refusal failed the run and an aborted switch was passed over.
