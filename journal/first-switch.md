# Why the first switches pause longest

## Problem

In one run of 20 switches, the first in each direction paused for 0.51 and 0.60 s, and the rest for 0.21 to 0.40. The target is 0.5 s. An operator only ever
makes a first switch, so we suspected the product: connections, prepared statements and pools that are cold at the new writer.

## What is cold

We timed each stage of each write, each new connection to PostgreSQL and each statement's first use. This is `bench pause --switches 4` at `be96a6c`, with the lab in memory, on a
shared 32-thread machine at a load average of 20 to 50.

| In the 0.3 s after the epoch opened | First | Second | Third | Fourth |
| --- | --- | --- | --- | --- |
| New connections to PostgreSQL | 23 | 5 | 0 | 1 |
| First uses of the statement that commits | 25 | 4 | 1 | 1 |
| The first row was committed after, ms | 123 | 107 | 98 | 101 |
| The first delete was answered after, ms | 248 | 207 | 202 | 194 |
| The pause, s | 0.285 | 0.244 | 0.237 | 0.233 |

An untraced run gave 0.242, 0.196, 0.201 and 0.242 s. So cold guards cost the first switch about 0.05 s. The held deletes are all previewed at once, each on a connection
of its own. **They cannot explain the 0.60 s:** that switch went back to the first writer, whose guards were warm.

Cassandra is colder. The benchmark's first switch comes 5 s after the first load that its JVM has ever had. In a run at 1,000 writes a second on an overloaded machine, the JVM's compiler threads
took half or more of each Cassandra's processor time in the first three switches, and under 0.1 of a core in the fourth. The heir's scribe has no hot spot.

## Warming the guards: dropped

[The experiment](first-switch/warm-connections.patch) opens all six connections at a guard's first write, and runs a preview, a refused commit and a read on each. It alternated with the unchanged code, on a machine that ran nothing
else but whose host was starving it. The candidate also had [whole steps](catching-up.md#whole-steps-dropped), which act only on a backlog. Each row is a fresh lab, and every verdict was `pass`.

| | CPU-seconds waiting for the host, with a `behind` | Four pauses, s | Their drains, s |
| --- | --- | --- | --- |
| Unchanged | 326 | 0.28, 1.34, 0.47, 0.27 | 1.6, 5.0, 4.7, 2.2 |
| Warmed | 452 | 1.08, 0.69, 0.55, 0.28 | 5.0, 7.3, 5.3, 1.1 |
| Unchanged | 409 | 0.34, 0.73, 0.57, 0.52 | 1.5, 3.6, 5.5, 3.1 |
| Warmed | 472 | 0.73, 1.74, 0.67, 0.23 | 4.1, 8.9, 5.3, 1.6 |
| Unchanged | 431 | 0.43, 0.26, 0.69, 0.42 | 2.0, 1.2, 4.1, 6.1 |
| Warmed | 244 | 0.82, 0.64, 0.30, 0.21 | 3.1, 5.3, 3.0, 0.9 |

The warmed first switch was slower in all three pairs, and we do not know why. It would also hold six connections for each process and shard, however idle. We dropped it.

## What the long pauses share

Every pause above 0.5 s followed a drain of over 3 s, and none followed a shorter one. In the run of 20 too, the two slow commands took twice the usual time.
The machine was then too busy to finish a round quickly, so the heir [fenced once its rounds stopped shrinking](the-drain.md#when-to-fence), with up to 0.9 s still to copy.

So the likely cause is a machine at its limit, and a lab's young JVMs bring it nearer to that limit. We did not show that by removing the compilers' work, and did not lengthen the benchmark's warm-up.

What to try next is a heir that waits a few more rounds for a quick one. It trades a longer command for a shorter pause. It also moves the fence in every drill that aims a fault at it, so it needs a full run of those.
