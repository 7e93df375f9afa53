# A deployment with nothing to do rests

## The problem

An idle small lab took 1.2 to 1.6 cores, and the target was 0.6. [An earlier try](fewer-calls.md#at-rest) had slowed the lanes, and found the rest "spread thinly".

[A probe](rest/probe/uvloop.py) charges each step of a task to the loop that began it, and [by_loop.py](rest/by_loop.py) adds that up. These are one run each on a busy machine, with the probe's own cost.

| Role | ms a second, before | After | The largest loops before, by the time in their tasks |
| --- | --- | --- | --- |
| 12 web processes | 283 | 123 | Timing the event loop 66, leases 51, trials of the stores 23 |
| 4 auditors | 219 | 104 | Reading the journal 16, trials 12, watching the database 11, and then forty more |
| 3 keepers | 204 | 114 | 176 `Renew`, 83 `Peek`, 60 `Append` and 59 `Read` a second |
| 2 controllers | 96 | 27 | Reading the journal 8, the keepers' state 6, the survey 6 |
| 2 scribes | 57 | 28 | Heartbeats 7, the keepers' state 5 |

**A wake-up that does nothing costs 0.1 ms,** and a call about 0.5 ms at its two ends. We take cold caches for the reason. So only the count matters, and nothing was made quicker.

## Options

| Option | Verdict |
| --- | --- |
| Longer sleeps | Not built. Each would slow some fault's discovery, or the first move. |
| Each loop backs off when it finds nothing | Not built. A hundred loops would each need a rule for what counts as news, and none would hear of another's. |
| Each loop waits for its own event | The ideal, but most watch a store, which sends none. |
| Slower heartbeats and renewals | No. The leader lease lasts 0.45 s, and a read lease must ride out a freeze at rest too. |
| **One decision for the whole deployment, which any news revokes** | Chosen |

The scribe already knows of every record, of each keeper and of both sites' watermarks. After 3 s in which all of that is quiet and well, it says so with each heartbeat.
The keepers then hold the calls that watch them, for up to a second, and answer them all as the rest ends. So the first intent wakes every process by the path that it takes anyway.
A process that meets work or a fault by itself sends the keepers one `Stir`. [protocol/rest.py](../src/siteswitch/protocol/rest.py) has the rules, and [Internals](../docs/development/internals.md#with-nothing-to-do) the paces.

- **Nothing rests while anything is wrong,** even a fenced site. So faults meet the code that they met before, and only its first moment is new.
- **A loop that wakes keeps its old phase.** It runs when it would have if it had never rested, so it is no later, and the loops do not all run at once beside the first write.
- **Whoever asks gets a new answer.** `status` and the health endpoints first try what is old, and wake nobody else. A scrape every 15 s would otherwise keep everything awake for a fifth of the time.
- **A held call is not silence.** A keeper's last answer counts for a second longer at rest. If it has died, the scribe ends the rest before that matters.

Three changes do not depend on that decision. A web process times its event loop only while it has clients. One timer serves all of a process's connections, where each had its own and looked at three files. And the lab's Cassandra reads its coarse clock every 25 ms, not 2.

## What it gained

An empty small lab, 20 s after its start, by [attempts.py](write-cost/attempts.py). The two commits ran in turn on a 32-thread virtual machine that ran nothing else. Its host took 0.6 and 0.5 cores in the first two runs of the older commit, and none in the others.

| Cores | `b73849ac` | `404f1cb5` |
| --- | --- | --- |
| **All** | 1.34, 1.20, 1.17 | **0.59, 0.65, 0.72** |
| Web processes | 0.25, 0.24, 0.22 | 0.09, 0.10, 0.11 |
| Keepers | 0.19, 0.17, 0.16 | 0.10, 0.09, 0.09 |
| Auditors | 0.19, 0.18, 0.17 | 0.08, 0.09, 0.10 |
| Controllers and scribes | 0.13, 0.13, 0.11 | 0.04, 0.04, 0.05 |
| PostgreSQL | 0.11, 0.10, 0.09 | 0.05, 0.07, 0.07 |
| Garage | 0.11, 0.09, 0.09 | 0.04, 0.05, 0.05 |
| Cassandra | 0.37, 0.29, 0.32 | 0.19, 0.20, 0.25 |
| Of that, Java's compiler | 0.16, 0.10, 0.12 | 0.09, 0.08, 0.12 |

**The target was met in one run of three.** Without the compiler, which is still warming up, the three are 0.51, 0.57 and 0.60. We have no run of an older lab.

On another such machine, one run with the rest switched off and Cassandra's clock as it was took 0.99 cores, and one with both took 0.66. So the rest and the clock gain about 0.33, and the two timers about 0.2.
On a busy machine the clock's thread fell from 0.040 to 0.009 cores. That a machine's lease holders renew on one beat was not measured by itself.

In the simulator, [test_rest.py](../tests/simulation/test_rest.py) counted 280 calls a second between nodes and 100 to stores, against 490 and 206 with the rest switched off. It also times what follows a rest, at four phases of the beat here:

| Seconds | After a rest | With no rest |
| --- | --- | --- |
| A put | 0.091 to 0.095 | 0.091 to 0.094 |
| A delete | 0.179 to 0.183 | 0.177 to 0.180 |
| Until both sites have verified a put | 0.49 to **0.87** | 0.54 to 0.66 |
| A switch | 1.02 to 1.03 | 1.02 to 1.03 |
| A failover, and a write | 0.91 to 0.99 | 0.89 to 0.96 |
| Until an armed failover has moved the writer | 3.34 to 3.46 | 3.32 to 3.43 |
| Until a spare replaces a frozen scribe | 0.92 to 0.99 | 0.89 to 0.96 |
| A put verified, with an auditor frozen | 1.95 to 2.83 | 1.96 to 2.83 |
| A write after the database has restarted | 0.42 to 0.44 | 0.42 to 0.45 |
| Until `status` shows a dead store | 0.18 to 0.75 | 0.28 to 1.60 |
| Until it shows a silent witness | 0.85 to 1.66 | 1.59 to 1.61 |

We did not trace the 0.87, which is one step of a lane later. None of these was timed on a lab. The usual seeds' clients never stop, so [naps.py](rest/naps.py) begins storms at rest. Its 24 seeds broke no promise.

## What we got wrong

- **The duties for adopted tables first rested unless the auditor's file named a table.** But `adopt` restarts no node, so it usually names none, and the journal would have heard of a migration 4 s late. A review found it. They now keep their pace once the journal knows of an adoption.
- **The new timing failed one scripted test of 1,594, and the fault was old.** A spare scribe confirms nothing until it has taken up the open intents. A guard that it turned away then asked the frozen scribe, and waited 3.2 s. It now gives that up after 0.4 s.
- **Holding the lease's listening call saved less than we had counted on,** since each of its answers set off a round of renewals.

## What it does not do

**A busy cell gains next to nothing.** At the full size a cell has 50 writes a second, and the deployment never rests. A second level, at which only ordinary writes happen, could slow the trials and the survey there too.
We estimate 5% of a cell, and did not build it: balancers' probes would wait for trials under load, and every drill would run in the new state.

| What is left at rest | Why |
| --- | --- |
| About 135 renewals, 30 heartbeats with a sync each, 24 calls of gossip and 25 pings a second | They are the bounds. Asking the other site's keeper a third as often would save about 0.02 cores, and leave its lease a quarter of a second to spare. |
| The watch for rollbacks, and a watermark that moves every second in each store | It is most of what the stores still do. With slower marks, a restore to a backup of a few seconds before would go unseen. |
| The duties for adopted tables | With 177 tables, one of their statements took 150 ms a round. They need a cheaper question, and not a slower one. |
| The scrubber's slow walk, in a lab that has data | It is meant to run. The figures above are of an empty lab. |
