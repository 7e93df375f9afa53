# Auditors on a store that cannot keep up

On 162 machines the auditors' checks swamped a recovering Cassandra, and later a rejoin stalled ([scale.md](scale.md)). We had no logs of the
stall, and no second run at that size. Everything here is from one shared 32-thread machine, at load averages of 40 to 180.

## Making it happen on one machine

Holding Cassandra to one core was not enough. It also had to be stopped for most of every tenth of a second. [swamp.py](scale/swamp.py) does that,
sends the content lanes back over 20,000 writes, and keeps 10 writes a second going. With the old code (`6bd4188`), on 4 shards:

| Share of a core | Keys behind, as time went on | Writes that failed before the lanes began | Beside them |
| --- | --- | --- | --- |
| 12% | 19,994, 11,268, 11,294, done after 16 s | 0 of 70 | 35 of 160 |
| 6% | 19,998 for 24 s, 11,149 for 24 s, then **19,998 again** | 1 of 70 | 604 of 604 |
| 6% | 19,999 for all 80 s | 39 of 70 | 804 of 804 |

We had blamed the checks alone. There were three causes.

1. **A lane redid its whole batch** after one timeout, a fifth of a second later and at full force.
2. **Sweeping had no limit at all.** Each shard sent 2,000 removals at a time, and these timed out more often than the checks. The last run above was
   swamped before any lane had gone back.
3. **A beacon that timed out took every lane back** to the last beacon, in case the store had been restored. That is the backlog which grew again.

## Keeping what was checked

| Option | Outcome |
| --- | --- |
| Retry each request in place, and keep the answers in memory | Not built. A store that is restored during the retries loses what was checked, and its beacon shows nothing if it equals the lane's mark. |
| The same, with a rising number written into the store after each part | Not built. It is sound, but adds writes to a store whose writes time out. |
| **Small steps, with the mark stored after each** | The stored mark stays the lane's only memory. A failure costs one step, of about 3 s. |

A step shrinks to a quarter after a failure, so the mark comes right up to a write that always fails, and `status` can name it. Files have no replication
of their own, so a second task then copies the later writes. The lane checks those again when the write is mended.

Our first steps ended at any version. That let the rows' mark divide an adopted transaction, and a failover then kept part of it. A review found this, and no seed could have.

Cassandra's own answer that it has timed out or is overloaded now takes no lane back: a store that answers has not been restored. Silence still does,
so a store too slow to answer anything in 10 s still undoes the work since its last beacon.

## Backing off

| Option | Outcome |
| --- | --- |
| A fixed 800 bodies for each process | This is the old code above. No one number suits both 21 nodes and one. |
| Back off on timeouts only | Not built. Guards refuse writes at 1.5 s, long before a read times out. |
| A window that narrows when an answer is 0.5 s late, down to 50 bodies | At 6%, 394 of 603 writes failed and the mark never moved. Removals still timed out. |
| And rests between requests, and one part of removals in 5 s | At 6%, 229 of 805 failed, and 3,700 keys were passed in 80 s. |
| And no removals for 10 s after trouble, and no going back on a busy beacon | The drill at 35%: 28 of 335 failed, all in the 8 s when sweeping began. |
| **And a removal counts as eight checks** | None of 134 failed, and the lanes caught up in 13 s. A second run, at a load average of 175: 22 s, and **19 of 227 failed**, over the drill's limit. |

The old code, in one run of the drill at 35%, caught up in 23 s and failed 85 of 229 writes.

Last, the window was made to grow only on answers under 0.25 s late. In the simulator it had overshot, and held a write for 2.1 s. After its first seconds, the worst is now 1.0 s.

At 6% the live writes alone took 0.4 to 5 s at the median, from run to run, so those rows show a direction and no more. We did not run the last two forms there.

The drill `starved-content` first gave a new Cassandra 12%. It failed three times with the new code and once with the old. In two of the three, writes were
failing before the auditors had been started, so the drill was not testing them. It now gives 35%. The first of those runs showed lanes going back again and again, which is how we came to mend the third cause.

**The other site's sweeping.** In both runs that failed at 35%, the failures began with the sweeping. The other site's Cassandra is quick, so its auditors
swept at full speed, and each removal was replicated to the slow one. No window saw that. A third run failed 162 of 483 writes, at a load average of 170 to 240. All but two
came after the mark had first moved, which is what lets both sites retire revisions.

| Option | Outcome |
| --- | --- |
| Retire nothing while either site is far behind | Not built. It would pass the drill, by moving the flood to just after it. |
| Remove at `EACH_QUORUM` | Not built. Deleted bytes would stay for as long as the other site is away. |
| Send a few of the removals through the other site's window too | Not built. With a content store that does not replicate, that site may still need them. |
| **Between parts, time a write to the other site's store, and rest if it is late** | No write failed in two runs, at load averages of 120 to 160. The slowest took 1.5 s, and the lanes caught up in about 20 s. |

An independent review rejected the move from 12% to 35% as a replacement, since it eased a failing drill. So we ran the final code once at 12%. **It fails:** 98 of 104
writes failed before the auditors had started, 2,321 of 2,405 after, and the lanes had not caught up in 240 s. The drill at 35% is a weaker test, and no more is claimed.

The cost is a slower start. With no other load, [copying.py](catching-up/copying.py) caught up with 20,000 pages in 6.3 s, against 4.2 s before (one run each).

### Two rules, or one

The sweeper's rule stands beside the window's, and both mean "slow down when the store is late". We looked at making them one, and did not.

| Option | Outcome |
| --- | --- |
| Send the timed write through the other store's window, and let removals wait while that is swamped | Not built. A window bounds what is unanswered, and a replicated removal is never answered. So a first part of 2,000 would all be sent before any sign came back. |
| Take the size of a part from that window's limit | Not built. The limit grows only while requests wait, and a sweep's single write never does. It also reacts at 0.5 s and not 0.2 s, and a sweep would narrow the window of a switch's copies. The exception for a store that is away would stay. |

Only `starved-content` could judge such a change, and it was marginal before this rule and is sensitive to the machine's load.

## The two stalls

Neither is explained. The three causes above can each hold a mark still, and a fourth was found by reading. The pacer halves the copies in flight whenever
the site's keeper trails by 60 ms, and grows by 5%. A busy machine causes such delays with the link idle, and a few in a hundred pin it at four copies.
Four auditors would then copy about 160 pages a second, and move no mark until a batch was done: 7,683 keys would take 48 s. That fits, but we never saw it.
The pacer now counts a small page as an eighth of a copy, so its floor is 32 pages. We also let it allow 300 ms while a witness answered, and took that back:
in `saturated-link`, page writes then had a p99 of 1.6 s once the witness died. The [runs of `bench behind`](catching-up.md#with-lanes-that-back-off) had that allowance.
After taking it back, our one run of that drill was at a load average of 170. It did not fill the link, and missed its limit of 0.4 s with 0.40 and 0.47 s.

We also guessed that an idle journal's sparse entries look like trailing. They cannot, with a heartbeat every 100 ms.

We have since [seen the pacer pinned](catching-up.md#what-held-the-copies-back) in just that way, on one busy machine: a step of 311 pages took 6.6 s.
It is the likeliest cause. Reading the auditor again found two more, each of which would stop a lane for good with nothing in its log. Both now have a test, and neither has been seen on a lab.

- A dead auditor's duties were dealt out among those that each thought alive. Two with different lists could each leave a lane to the other. Each duty now has a fixed order of heirs.
- A duty is retried after any error, but a cancellation is no error. If a driver let one out, the duty's task ended and still counted as running.

Next time there will be a reason on record: a lane that stands still for 5 s says what it is doing and how it last failed.

## One reader for a process's lanes

With 16 shards an auditor has 80 lanes. [shared_reader.py](scale/shared_reader.py) counts its work over 4,000 writes in the simulator, one run each:

| | Reads of the journal | Intents decoded | Processor time of the whole simulated deployment |
| --- | --- | --- | --- |
| Each lane reads | 2,889 | 310,860 | 4.7 s |
| **Lanes at the head share a reader** | 44 | 7,340 | 2.2 s |

It was not measured on real servers, where each lane's statements to its database cost more. A ledger for each shard, fed with that shard's records alone, would be simpler. But a mark would then no longer mean
that every intent below it has a fate. So the lanes share one ledger, and one that is behind keeps its own until it has caught up.

A lane whose mark is older than the journal used to ask every keeper for a full page ten times a second, only to learn that again. It now asks every 10 s.
