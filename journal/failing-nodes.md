# The matrix of failing nodes

[The manual](../docs/failures.md) has the table and the method. This page has what the first runs showed, and what each change gained.

## The misses

These explain the bold figures of that table.

- **A primary.** Detection takes 0.7 s and promotion 0.15 s. The shard then waits some five round trips, until the writes that were in flight are settled and every reader knows. The two longer runs were not traced.
- **The scribe.** After up to 0.7 s of detection, the election and the next write take four round trips. Quicker detection would replace a scribe for a short pause.
- **A slow web process or relay** renews its lease between stops, so each delete can wait for one stop.
- **A frozen web process** keeps the requests that it has in hand, since its kernel still answers the balancer. Give clients a timeout. Those of a dead machine fail after 3 s.
- **A slow web process** needs a second to know it, and the balancer two checks more. The run of 2.1 s was not traced.
- **The other cell's** 0.6 s was a gap between deletes, which are sparse. Its page writes never paused for over 0.2 s.
- **A switch** aborts if the old site's scribe is replaced meanwhile. Run it again.

## A primary's takeover took 3 s

Single runs had given 1.9 s. At 80 writes a second and a load average of 70, a killed primary gave 3.2 s and a frozen one 3.0 s, and a log line at each step showed where they went.

| Step, for the frozen one | Seconds | Change |
| --- | --- | --- |
| Detection | 0.75 | None |
| From winning `/sync` to the order to promote | 0.22 before, 0.06 in this run | Patroni's etcd client drops urllib3's `TCP_NODELAY`, so each request waited 40 ms for a delayed acknowledgement. The script sets it again. |
| Promotion, and announcing the incarnation | 0.35 | None |
| Settling the writes that were in flight | 1.5 | See below. |
| Telling the readers, and the first write | 0.3 | None |

The scribe asks the other site's database whether it has those writes. It had no connection there, and a login takes some eight round trips. It now logs in as soon as a small write is 0.3 s old, which is during the detection.
It also settles as soon as a guard gives a write up, where it polled four times a second, and tells the readers while it asks the other site. We did not time these three apart. With them, the gap in page writes is 1.6 to 1.7 s on a quiet machine.

We had blamed the 0.22 s on the number of writes to etcd, and had removed one for no gain.
One settling pass is still thrown away if a guard reports a write during it and an early put is among them, which may be the run of 2.2 s.

## The scribe

A frozen scribe left single writes at 3.9 s, though the gap was 1.3 s. The new scribe does not know a put that the old one numbered, so its guard went on to ask the old one, for 3.2 s.
It no longer asks a scribe that has been replaced since the write's epoch. The slowest write is now 1.7 to 2.4 s.

A slow scribe was still in office after 4 s in two runs of three. Its rhythm of 0.5 s is five of the spare's ticks. If a tick falls in the 50 ms for which it runs, it answers twice, which made up for the three silent ticks.
Now the first two answers after three silent ticks earn nothing. It was then replaced in three runs of three, and the longest gap fell from 1.0, 1.5 and 1.4 s to 1.0, 0.6 and 1.0. In the earlier runs, on a quieter host, a killed scribe gave 0.83 to 0.85 s and a frozen one 1.3 to 1.5.
Giving no late answer any credit would also have replaced a scribe that is only busy.

## The balancer

Whoever has written reads through `writers_site`, whose check passed a crawling process. In `bench death` that is every client. Their reads now follow `writers`, unless a whole cell has dropped out of that, which means a store and not a process.

| For the requests that a silent web machine has in hand | Verdict |
| --- | --- |
| `on-marked-down shutdown-sessions` | Every switch marks the old site down, and would cut its writes. |
| A short `timeout server` for reads | It would fail an application's slow pages, and multiply an overload. |
| **TCP keepalive, and `tcp-ut` for reads in cells** | 3 s in place of 90, and only for a machine that is gone. A stopped process is not noticed. |

`tcp-ut` would also cut an upload of which the server reads nothing for 3 s, so writes go without it. A write that is sent after the death still waits for its client's timeout. HAProxy 2.6 ignores `tcp-ut` in `default-server`.

## Not fixed: a machine that is short of processor

In the run at the full size, one machine held a primary, its auditor and a Garage node. It had three times its neighbour's stolen time, and calls to that database timed out for two minutes.
Patroni's loop there never missed a second, and neither node was given up. We infer that the scheduler serves a process that mostly sleeps at once, as a probe does, and starves only those with work.
Pressure (`/proc/pressure/cpu`) would show it. But it would also show a shard that is simply overloaded, whose takeover helps nobody, so we built nothing. It is a known issue.

## The first runs were too crowded

To cover more rows we ran two `ha` labs at once, at `a13935e` and 150 writes a second each. They took 22 of 32 threads, and gaps reached 1.1 s with nothing wrong. So these single runs are only upper bounds.

| The longest gap in page writes, and in any kind | Killed | Frozen | Slow |
| --- | --- | --- | --- |
| Keeper | 0.2, 0.6 | 0.2, 0.5 | 0.2, 1.3 |
| Auditor | 0.1, 0.5 | 0.1, 0.6 | 0.1, 0.4 |
| Garage | 0.4, 0.7 | 0.3, 0.9 | 0.8, 0.9 |
| Cache | 0.3, 0.6 | 0.6, 1.0 | 0.4, 0.6 |

Two later runs of these rows, with the controller, etcd and the witness, outlasted our own time limit while they were being judged, and left no figures.

| A switch's pause, seconds | Frozen at the new site | At the old | Slow at the new site | At the old |
| --- | --- | --- | --- | --- |
| Primary | 2.1 | 2.2 | 0.7 | 0.7 |
| Scribe | 2.8 | 1.0 | 0.5 | Aborted |
| Keeper | 0.5 | 0.5 | 0.5 | 0.4 |
| Web process | 1.4 | 0.6 | 0.5 | 1.0 |
| Auditor | 0.4 | 0.6 | 0.3 | 0.6 |
| Cache | 0.5 | 0.4 | 0.6 | 0.4 |
| Controller | 0.6 | 0.7 | 0.4 | 0.4 |
| Garage | 0.6 | 0.4 | 0.4 | 0.3 |
| Cassandra | 0.3, in a command of 19 s | 0.3 | 0.6 | 0.3 |

The three above 2 s came first in their labs, while Cassandra was still compiling, so the benchmark now warms up. On a lab with no Cassandra they were 0.5 to 0.7 s. There, at load averages of up to 150, a frozen auditor at the new site held uploads for 4 s,
and later Garage fell behind: two switches were refused, 481 writes failed, and reads got a 500 that has since been fixed.
Alone on the machine and warm, a frozen primary, replica, scribe, web process and auditor at the new site gave 0.48, 0.39, 0.38, 0.26 and 0.36 s.
The aborted switch most likely met the slow scribe's replacement, since a switch holds only for the epoch that it was checked in.

A failover opened in 1.8 s with a scribe frozen at the new site, and 1.9 s with an auditor. On the lab with no Cassandra it took 1.9 s with the primary and 2.8 s with the replica. Each report was complete.

## What the tests found

The drill `stalled-replica` now lets the replica take over by itself. In two runs of four a client read a write that had got a 504, which the takeover then undid. The guarantees allow that, and the checker did not, so it now does behind a stalled replica.
The write becomes readable because we cancel its wait for the replica after 5 s.

These changes moved the simulator's timing, and so showed [three older faults](quicker-takeovers.md).

## The runs behind the manual's figures

Each figure is one run, in seconds, and misses are in bold. Four failovers beside a frozen node had complete reports, and reopened writes in 1.8 to 2.8 s.

| The node, and where clients see the gap | Target | Killed | Frozen | Slow |
| --- | --- | --- | --- | --- |
| A primary: in its shard's writes | 2 | 1.6, **2.2**, 1.6 | 1.7, 1.7, 1.7 | **2.1**, 1.4, 1.3 |
| Its synchronous replica | 1.5 | 0.4, 0.4, 0.6 | 0.9, 0.8, 0.8 | 0.5, 0.5, 0.5 |
| The scribe: in all writes | 1 | **1.1**, 1.0, 0.8 | **1.5, 1.3, 1.5** | 1.0, 0.6, **1.04** |
| A web process: in deletes | 1.5, once | 0.3, 0.2, 0.3 | 1.3, 1.3, 1.4 | 0.5, 0.6, 0.5, **recurring** |
| A relay: in deletes | 1.5, once | 1.2, 1.3, 1.4 | 1.4, 1.3, 1.4 | 0.5, 0.5, 0.5, **recurring** |
| The other cell, while a database node fails: the worst run | 0.5 | 0.3 | **0.6** | 0.4 |
| A Cassandra node | 0.5 | 0.4 | 0.4 | 0.3 |
| The reads' p99, from 2 s after a web process fails | 0.1 | 0.08, 0.06, 0.06 | **2.8, 2.9, 2.7** | **2.1, 0.14, 0.15** |
| A switch's pause, by which of five roles is frozen at the new site | 1 | | 0.3 to 0.5 | |
