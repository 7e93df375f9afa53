# What one failed node costs

We ran the node drills on the `ha` lab and looked at every gap over its target. The figures of today are in
[Drills](../docs/development/drills.md#write-gaps).

## The scribe: 3.2 s

A takeover usually took 1.7 to 2.2 s, and sometimes over 3. We first guessed at a cold spare, which must open its
connections. The record said otherwise: the epoch itself opened late, and only when a keeper had been wiped a few
seconds before. A spare waits until *no* keeper has heard from the scribe for 1.5 s, and a keeper counted the end of its
own start-up check as hearing from it. A wiped keeper ends that check 3 s after it starts, so the wait began again.

| Option | Verdict |
| --- | --- |
| Take over once a quorum has heard nothing | Not built. When a cut heals, the far keepers have heard nothing for long, and the spare would seal a healthy scribe. |
| A starting keeper takes the time from its voting peers, and the spare ignores keepers that do not vote | Chosen |

## A frozen keeper: 0.59 s for deletes

A reader hears of deletes by waiting on one near keeper. With that one frozen, it heard by the renewal that it sends every
0.3 s, and confirmed only with the next. It now confirms at once, whoever told it: 0.38 and 0.22 s in the next two runs.

Its test in the simulator allows 0.45 s, and passed only by the phase of the renewals: at other phases the worst was 0.47 s. They now come
every 0.25 s, and the worst of 60 deletes is 0.42 s.

## A frozen Garage node: 1.1 s for uploads

The other two nodes wait for it until their `rpc_timeout_msec`; see [store endpoints](store-endpoints.md).

| `rpc_timeout_msec` | Longest gap, of three nodes frozen in turn | Writes acknowledged in `swamped-stores` |
| --- | --- | --- |
| 1000 | 1.04, 1.10 s | 6,749, 6,924, 7,159 |
| 300 | 0.70 s | 6,234, on another machine of the same kind |

The shorter timeout misses the target too, and would fail requests on any busy machine. We kept 1000.

We came back to it with Garage's source. A PUT begins by reading the name's old entry at quorum. A node asks itself and one more: of its own
zone if it can, and else the one with the lowest ping. It turns to the third only after a timeout. Writes go to all at once and never
wait. Pings are alike both ways, so of three nodes two prefer each other, and one of those is preferred by both others. When it freezes,
no endpoint is any use.

`storage/frozen_garage.py` freezes each node in turn for 3 s, and uploads through the adapter as a guard does. One run each, on a shared machine
of 32 threads at load averages of 51 to 115. Arrivals are random, so at 15 a second gaps of 0.2 to 0.45 s show with nothing wrong.

| Set-up | Gaps at 15 uploads/s | At 100/s | 1,500 of 16 KB, 200 at once | 12 of 24 MiB, 6 at once |
| --- | --- | --- | --- | --- |
| Timeouts of 1000 ms | 0.29, **1.00**, 0.26 | **0.99**, 0.08, **1.03** | 5.6 s | 4.4 s |
| 300 ms | 0.25, 0.22, **0.56** | 0.14, 0.27, 0.34 | 6.8 s | 62 s |
| 150 ms | 0.39, 0.43, 0.44 | 0.08, 0.08, 0.14 | 16.2 s, and 291 failed | Stopped after minutes |
| One node at 1000 and two at 150 | 0.31, 0.41, 0.47 | 0.08, 0.20, 0.08 | 5.1 s | 61 s, and over 70 in a second run |
| `consistency_mode = "degraded"` | 0.46, 0.29, 0.26 | 0.11, 0.10, 0.08 | 5.6 s | 2.4 s |
| Four nodes and four copies, as two zones of two | 0.33, 0.20, 0.33, 0.37 | 0.25, 0.11, 0.11, 0.08 | 9.2 s | 7.0 s |

- With a short timeout, a part of a large upload gets no answer at all, until the client gives up after 60 s. We did not find out why. We had
  hoped that one patient node would cover for the hasty ones, and it does so only for small files.
- `degraded` reads from one node. A node that was away would call a stored file absent, and go on serving a removed one.
- With four copies a read needs two and a write three. Each node reads with its partner, so one pair is always unharmed, and nothing is
  weakened. It costs a fourth node and a third more disk.

We then asked whether a hedge could close the gap. [hedged_garage.py](storage/hedged_garage.py) makes the best one possible: with a node frozen, an
upload goes to all three at once. Four tries for each node, at a load average of 189:

| Frozen | The quicker of the other two, s | The slower, s |
| --- | --- | --- |
| Node 0 | 0.08 to 0.15 | 0.12 to 1.12 |
| Node 1, which both others prefer | **1.03 to 1.11** | 1.04 to 1.17 |
| Node 2 | 0.12 | 1.04 to 1.12 |

A hedge would help only where one endpoint is still quick, and there the gap is short already. For node 1 nothing that a client sends, however early, is
answered within a second. So we built none.

The manual now recommends the pairs to those who need the 0.5 s. The `ha` lab is specified with three nodes, keeps 1000 ms, and misses it.

## A web process: 3 s for deletes

Any process that reads holds a lease of 3 s, and a delete must wait it out. Pages and files go on. We built no remedy:

- A lease of 0.4 s would need two renewals in flight over an 80 ms link, and any stall of 0.3 s would stop reads.
- A closed connection does not show that its process is dead. A proxy or a firewall can close one, and the reader would
  go on serving the deleted page.

Most stops are no failure, though: a deploy, or a server that recycles its workers. Each of those held deletes for 3 s as well. A guard that is
closing knows that it will begin no more reads, and can say so.

| Option | Verdict |
| --- | --- |
| A new call that removes the holder's grants | Not built. A renewal that is still on its way would bring one back, and released keepers would not know the call. |
| **Stop reading for good, and then renew as having seen every version** | A keeper remembers the highest version that a holder has seen, so the order of arrival does not matter. The wire is unchanged, and a relay passes it on. |

[web_gaps.py](storage/web_gaps.py) stops one of two web processes, four times in each way. The small lab, in memory, at a load average of 81:

| Longest gap, s | Deletes | Uploads |
| --- | --- | --- |
| SIGKILL | 2.94 to 3.10 | 0.36 to 0.55 |
| SIGTERM | 0.28 to 0.35 | 0.26 to 0.39 |

## A web process: 0.6 s for uploads

Nothing holds them. In the gap of 0.55 s above, seven uploads in a row had gone to the dead process's port and been refused at once, and the slowest
answer of that whole episode took 0.33 s. The clients take the two processes in turn for all their requests, so whether an upload meets the live one is a
matter of chance, 15 times a second. The other gaps were runs of three to five such uploads. Any load balancer would resend them. We left the clients
alone, and the figure stands as a miss.

## The old primary that never came back

`restored-nodes` once waited 300 s in vain for a replica. The restored disk had been a primary's, so Patroni ran crash
recovery on it in single-user mode, which wrote a checkpoint at 0/5000028 of timeline 1. The real timeline 1 had other
records there, and had ended at 0/500AD58. `pg_rewind` saw a log that ended before the fork and did nothing, and the
replica then failed for good on "invalid resource manager ID".

The drill's copy is only 3 s old, so it mostly lies in the same 16 MB segment as the fork, and that checkpoint lands beyond it.
`restored-primary` ages the copy by three segments. It also restores the primary while its lease still runs, when Patroni
would start the old disk as the primary again.

The lab now has Patroni fail over after any crash and copy the old primary afresh. That costs a full copy where a rewind
would often have done.

## Three wipes that were one

`wiped-nodes` once ended with a file unavailable at one site and no finding. It had wiped the three Garage nodes 7 s apart, and we had
assumed that a node refills as it starts. Garage compares tables only every ten minutes, so the last copy went with the third
node. The beacon is rewritten every second and survived, so the auditors saw nothing. Earlier runs passed because the load had overwritten
nearly all of the 100 files by their end.

| Option | Verdict |
| --- | --- |
| A read that finds a verified body missing has it copied from the other site | Not built. It would heal what is read, without an operator. It needs a new call, and must keep clear of a failover's open findings. |
| Such a read takes the store's watermark back | Not built. One damaged object would block switches for a whole re-check. |
| The drill refills each node before the next, and `hasty-wipes` shows that `audit` repairs the other case | Chosen for 0.2.0 |

That left a report with omissions. [Vanished bodies](vanished-bodies.md) has what replaced it.

## Before 0.2.0

The worst of two or three runs at about `04ed870`, on 8 AMD EPYC cores that the lab did not saturate, in seconds. A client that committed straight to
PostgreSQL in the same runs saw gaps at most 0.3 s shorter.

| One node | Killed | Frozen | Wiped | Old disk |
| --- | --- | --- | --- | --- |
| Keeper, auditor or controller | 0.30 | 0.37 | 0.38 | 0.31 |
| Web process: pages and files; deletes | 0.36; 3.00 | 0.36; 3.12 | 0.61; 3.02 | 0.57; 2.98 |
| Content node; blob node | 0.27; 0.27 | 0.34; 1.13 | 0.29; 0.33 | 0.43; 0.33 |
| Scribe; cache node | 2.37; 0.60 | 2.20; 0.56 | 2.46; 0.41 | 2.33; 0.41 |
| The writer's database; the standby's | 20.9; 0.21 | 22.8; 0.29 | 20.9; 0.41 | 20.9; 0.34 |
