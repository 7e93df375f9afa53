# What one failed node costs

We ran the node drills on the `ha` lab and looked at every gap over its target. The figures of today are in
[Drills](../docs/drills.md#write-gaps).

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

## A frozen Garage node: 1.1 s for uploads

The other two nodes wait for it until their `rpc_timeout_msec`; see [store endpoints](store-endpoints.md).

| `rpc_timeout_msec` | Longest gap, of three nodes frozen in turn | Writes acknowledged in `swamped-stores` |
| --- | --- | --- |
| 1000 | 1.04, 1.10 s | 6,749, 6,924, 7,159 |
| 300 | 0.70 s | 6,234, on another machine of the same kind |

The shorter timeout misses the target too, and would fail requests on any busy machine. We kept 1000.

## A web process: 3 s for deletes

Any process that reads holds a lease of 3 s, and a delete must wait it out. Pages and files go on. We built no remedy:

- A lease of 0.4 s would need two renewals in flight over an 80 ms link, and any stall of 0.3 s would stop reads.
- A closed connection does not show that its process is dead. A proxy or a firewall can close one, and the reader would
  go on serving the deleted page.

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
