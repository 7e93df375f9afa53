# Runs A and B, and what they showed

[The plan](README.md) has their questions and steps. The machines were virtual AMD EPYCs, whose speeds differ by up to a factor of two, on a tunnelled network that uses their own cores. Each figure is one run.
The readers use loopback, loaded files after the first million have 256 bytes, and a machine holds several roles.

## Run A

At `796ab58`, with two-core store machines and nothing carried. It took 15 core-hours, and [run-a.json](run-a.json) has it all.

- **No write was acknowledged in the first seconds.** The first readers of the loaded rows set their hint bits, which wrote every page to the log again, and commits waited behind that for the replica. We had expected autovacuum to cost only processor time. The loader now copies the rows frozen.
- **The store machines were at 1.6 to 1.8 of their 2 cores,** with no other cell to serve. Run C would have been saturated, so they now have four.
- **The comparison did not end in 600 s.** A file took two of the 14 million hashes that fit in memory, so ten million were to be listed twice. One listing at a time gave 65 us a name, and four 21 to 30. Four passes then decode every head. A file now takes one entry, the passes read outlines, and three listings run at once.
- **The verdict was inconclusive.** Six writes hung in the power cut, and their clients had not given up when the survey chose its keys. It now waits for them. Every other promise passed.

## Run B

At `15214e8`, with a cell on two cores. **The machines were saturated before any write,** took 145 writes a second, and every switch was refused. We stopped it after 35 core-hours, and it was not judged.
The tunnel took over a third of each machine, which our estimate, made on loopback, had left out. What a cell costs follows the messages that it sends.

## Run B again

At `23945ff`, on four cores, for 66 core-hours. It took 600 to 1,300 writes a second for 80 s, while Cassandra compiled its code, and then about 1,950 at a median of 0.5 s. One switch moved the writes, and ended `needs_attention`. The next never drained, so we stopped it unjudged.

| What we found | How | The change |
| --- | --- | --- |
| Every auditor installed all forty casebooks every 2 s. | 18 installs a second at one primary | It installs its own. |
| A primary was vetted 43 times a second, at 7 to 20 ms each. | PostgreSQL's log of durations | A cheap look at its makeup stands in for a minute. |
| 32% of an auditor went on hashing open intents again, and 28% of the scribe on one quadratic loop. | py-spy | Both are gone. |
| The standby's copying of content collapsed, with 92,000 keys behind and no progress for 95 s. Slow requests were sent to three more nodes, and one slow replica failed a whole page. | `status`, and the logs | [Smaller windows and a budget for repeats](../shared-content.md) |
| A cold Cassandra could not take the full rate. | Its threads' times | The run ramps up over 50 s. **That eases the test:** a cold start at the full rate has not been shown to work. |

## Run A again

**Question.** With frozen rows, four-core store machines and the new comparison, does a full cell take writes from its first second, and compare its stores in five minutes? Does the quick takeover raise false alarms on real machines,
and do carried puts outlast a real power cut?

At `c360479`, with carried puts acknowledged early, and the early repair, for 17 core-hours. **Every promise held** over 193,873 requests ([run-a-again.json](run-a-again.json)). No database was replaced by a false alarm.

| | First | Again |
| --- | --- | --- |
| Loading; filling, s | 442; 116 | 389; 154 |
| Writes that failed before the switches | Most, for half a minute | 0 |
| Read p99 at Zipf 0.8: pages; files, ms | 23; 152 | 99; 215 |
| The pages' longest gap in ten switches, s | 0.63 | 0.38 |
| Puts open; the report, s | 2.7; 3.9 | 1.7; 3.4 |
| Keys lost in the power cut | 1,644 | 0. It applied 1,212, and listed 5 as maybe lost. |
| Rejoin and repair, s | 37.5 | 15.6 |
| The comparison | Not in 600 s | Not in 600 s |

The writer's front used 3.5 cores where the first run's had used 2.2, and the standby's less than before. A slower machine would explain the worse p99, but we did not rule out carrying.
An unconditional page put took 155 ms at the quicker site and a conditional one 255, at the median. With 2.5 files and deletes a second, their gaps say nothing of a pause.

**The comparison waits for Garage.** A page of 1,000 names takes 140 to 270 ms however many are asked for. Beside the running comparison, 3 listings gave 15,000 names a second, 4 gave 21,000, 8 gave 32,000 and 16 gave 46,000, at 13 to 15 us of the client's processor each.
So five minutes need about 16 at once, with the pass over the rows beside them. We have not measured what that costs readers. We guessed at Nagle's algorithm, which Garage leaves on. Turning it off in the running nodes, during the comparison's last minutes, left the listing as it was, and took 1 to 2.6 ms off a read of 6.

## Run B a third time

**Question.** With those fixes and a ramp, do forty cells take 2,000 edits a second, ten switches, and a power cut that loses 60,000 keys?

At `3a21a09`, with nothing carried and the early repair, for 113 core-hours. **Every promise held** over 3.2 million requests, and no write failed in the steady phases.
[run-b.json](run-b.json) has the figures against their targets. The fixes landed together, so this does not say what each gained.

| Cores at the writer, at Zipf 1.0 | Second run, 1,300 writes/s | Third, 1,940 |
| --- | --- | --- |
| A cell's whole machine | 3.82 | 3.26 |
| Its web processes; PostgreSQL; Cassandra; auditor | 0.74; 0.58; 0.82; 0.21 | 0.71; 0.34; 0.65; 0.20 |
| The scribe; the busiest keeper; relay | 0.70; 0.50; 0.35 | 0.40; 0.34; 0.29 |

What to follow next, worst first. None has been profiled.

1. **The rejoin's repair took 183 of its 188 s.** The pages are few, so 21,477 lost writes had been edited over and became conflicts.
2. **The failover's report took 11.9 of its 15.6 s.** Applying the tombstones took 1.8.
3. **Writes failed:** 147 during the ten switches ([since traced](../bugs/light-load-taken-for-overload.md)), 411 in the stall, and about 70 a second while the old site was away. Some of those last are edits that name a lost file or version.
4. **The pages' read p99 is 0.6 to 1.1 s.** We guess that it is the standby waiting for lagging content, since each page is edited a hundred times as often as at the full size.
5. The comparison found the five planted losses, but had not ended at its limit of 120 s.
6. Each auditor still has a session with all forty Cassandra nodes. The record took 36 MiB for 12 minutes of edits.

## Run B a fourth time

**Question.** Do the changes that followed [run C](run-c.md) shorten the report and the repair among forty real cells? Do the readers' surveys work there, and which half of the fence is slow?

It ran with [those changes](../forty-cells-emergency.md), as in `215262ac`, for 133 core-hours. **Its record was lost, so it was never judged:** the machine time ran out before we had copied it. These figures come from its log.

| | Third run | Fourth |
| --- | --- | --- |
| Read p99 at Zipf 1.0 and 0.8, ms | 1,117 and 609 | 939 and 470 |
| Writes that failed in ten switches | 147 | 114 |
| The failover, with its report, s | 15.6, for 38,627 keys | 11.1, for 38,184 |
| The survey, s | 82 | About 280 |

**The readers' survey was slower than the single machine's.** We had blamed that machine's processor, but a read of an unheld page takes 0.18 s here, and forty readers had only 240 under way where it had 720. The slowest cell then needed two minutes more than the rest.
A reader now has eight under way for each web process that it reads, which is untried at this size. We also started the old site by mistake before the survey had ended.
The rejoin ended with no finding open and the writes were switched back, but we did not read its time, nor the fence's.
