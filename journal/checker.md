# Judging the promises from outside

## The problem

The harness writes its own report, so it cannot be the judge of that report. The checker was written from the requirements and the
public interface, before the harness first ran. It sees only what a client or an operator sees. An import rule keeps it so.

## The method

The site is not linearizable and does not claim to be: the standby trails, and a failover loses writes on purpose. A general
checker would need a model of every allowed loss, and a search. Two facts make a search unnecessary. Each body names its own
write, and each answer carries a version from one total order. So every promise becomes a floor: the least version that a
read at a given site and moment may return.

| Floor | Raised by | Lifted by |
| --- | --- | --- |
| Deletes | An acknowledged delete, at both sites | Nothing |
| Freshness | An acknowledged write, at any site that has been the writer in its epoch or a later one. Also any version that was read, once the site has moved. | A line at that version or above, in the report of a failover with no planned switch since the write |

A floor is a sorted list and a binary search. What lay between the write and the read tells which promise a miss breaks.

A repair writes an old body under a new version, which would clear any floor. So deletes are judged by the body's first
version. If a write was never answered, that version is unknown; but a body that appears under an epoch of a site that it
was never sent to must be older than that epoch.

Every key is read before the load. That makes the starting state part of the record, and lets many drills share a lab.

## Does it catch anything?

`tests/judge/test_checker.py` scripts an honest run. It plants 40 violations, one at a time, and each must fail exactly
its own promise, with its key. Sixteen odd but allowed histories must pass.

Scripted records share their author's assumptions, so I also emptied the report in four real records and counted how many
of its `lost` keys the checker then named.

| Run | By reads alone | Also knowing when a store was stalled |
| --- | --- | --- |
| `demo` | 242 of 293 | 291 |
| `returning-deletes` | 143 of 178 | 174 |
| `interrupted-rejoin` | 151 of 187 | 186 |
| `long-partition` (a lag, not a stall) | 35 of 42 | 35 |

Reads alone missed nearly a fifth, because the load overwrites hot keys before anyone can see that they were lost. A write made
during a stall cannot have arrived, so it must now be listed whatever came after. Of the demo's 203 `dangling` keys it named
177, and of the 77 `resurrected` keys in the four runs, none: a delete applied in time looks the same reported or not.

Random drills found three bugs in the harness, all about resends:

| Seed | What clients saw | Cause |
| --- | --- | --- |
| 202 | An older body written over a newer one | The resend of a lost write was not treated as conditional. |
| 204 | 412 for the resend of a write that was never lost | Behind a stalled cache, a failover took collected revisions for lost. |
| 1027, 1064, 1096 | A false `maybe_lost` | A resend in flight was reported, though its first try had arrived. |

`stranded-resends` was written to provoke these. On the harness from before the fixes, its one run failed with 33 offences,
the first of them seed 204's kind.

`hung-database` found a fourth: a switch would wait out its whole drain timeout on a frozen database.

| Commit | Seeds | Moves | Passed | The rest |
| --- | --- | --- | --- | --- |
| `763ef3a` | 240, from 1000 | About 1,560 | 234 | Three for one bug in the harness, three for mistakes of the checker |
| `daea072` | 220, from 2000 | 1,446 | 219 | Seed 2027 reported one key `lost` that was not. [Its likely cause](repair-found-by-seeds.md#false-alarms) is fixed. |
| `d1f43e8` | 208, from 3000 | 1,365 | 208 | |

## Where the checker was wrong

Seven random drills failed on the checker's own mistakes. An offending key of each was traced before a rule changed, and each was judged
again afterwards; the records of the real bugs still fail.

| Seeds | I had assumed | In fact |
| --- | --- | --- |
| 242, 254 | A key whose writes were all acknowledged cannot be `maybe_lost`. | A 307 is a refusal, and that first try may have left an intent. |
| 291, 294 | A `dangling` page that reads whole was never dangling. | A client had uploaded its missing file again. |
| 1053, 1102 | The same. | Bytes on the link can land after the report. Now this counts only if the old site is dead or the store stalled. |
| 1090 | A site that serves a page shows its files at the listed versions. | Not while it is still the standby, whose cache may trail. |

Two of those fixes went too far at first. One left listed files unchecked until the report was finished, not just until
writes opened. The other let a refusal at any time excuse a key's line; now it must be the old site's, in that epoch.
The tighter rule also found the false `maybe_lost` of seed 1027 in the record of seed 294.

The `no-witness` drill was wrong too: it expected a complete report, but a survivor cannot tell a site that died from one that
was told to go on alone.

One rule was too lax. It took a switch's pause as the gap between any two acknowledgements. In an overloaded run, deletes went
on while no page was acknowledged for 67 s, and it called that a pause of 1 s. Each kind of write is now held to the limit.

## The generator

aiohttp silently sends a PUT or DELETE again if a kept-alive connection drops. If that second try could not connect, a write of
unknown outcome would be recorded as refused. A middleware stops the resend, and a test drops a connection to show it.

Kinds of write are spread evenly rather than drawn, since a chance gap between two deletes would be measured as a pause.

| Measure, on a shared 32-core machine that was busy | Result |
| --- | --- |
| Standard load against a stub server (load average 67) | 2.1 cores, in 4 processes |
| Judging 1.08 million requests, first version (load average 14) | 20.9 s |
| With deletes indexed and the garbage collector off | 13.9 s, plus 0.8 s to read and 0.8 s to plot |

## Seven large labs on one machine

`make drills` ran as many drills at once as `make test` runs files, though most of them start the `ha` lab. With seven of those and the simulator on 32 threads,
the load average passed 350, and `orphaned-repairs` failed at `2c85448`. The writer's Garage could not reach a quorum within its timeout, clients' uploads were refused,
and `rejoin` twice ended, truthfully, with 12 findings open. None of the five promises was broken. We stopped the run after 19 other drills had passed, and ran that one
once more, unchanged, among four labs: it passed. `make drills` now runs a third as many at once. The failed run's last report was not kept, so that the 12 were files is our inference.

## Random drills in bulk

At `ca996fb`, 5 of 200 drills from seed 7000 failed, in 987 switches and 301 failovers, half of them with `--hot`. One let a resend undo a
delete, and one confirmed two deletes with the same condition: see [losses.md](losses.md). Two [crashed in Cassandra's driver](assumptions.md#a-fix-that-crashed),
and one was the drill's own fault. With those fixed, the next 108 passed.

## The long drills for 0.3.0, on one shared disk

We ran 40 of the long drills on one 32-thread machine, at `a2498a9` to `166f128`, beside other labs and at load averages of up to 260. That was a mistake: the disk stalled for
half to four fifths of the time in three stretches. 35 passed at the first try, the twelve seeds that had once failed among them. These did not:

| Drill | Runs, in order | What failed |
| --- | --- | --- |
| `full-disks` | fail, fail, pass | Uploads took 3 to 15 s or failed, for minutes. Page writes went on. |
| `killed-nodes` | fail, fail, pass | Almost no upload succeeded for a minute and more, while the node that was down was one of the standby that holds no files. |
| `orphaned-switches` | fail, pass | Uploads failed for 81 s, and a switch fell in that time, so the checker counts the promise of 60 s as broken. |
| `stranded-resends` | lab did not start, pass | A fault of the lab, below. |
| `saturated-link` | fail, pass | Without the witness, page writes had a p99 of 518 ms, and then 360. Release 0.2.0, run beside the second, had 522 and failed. **Not mended.** |

`overload`, `frozen-site` and `standby-away` then passed at `705eb8d`, on a quiet machine.

No drill was changed between runs. We put the first three down to the disk, because the uploads of unrelated labs failed and recovered in the same minutes: `full-disks` and
`killed-nodes` both from 11:58 to 12:00, for one. Each of those two passed once only two labs ran, with the disk stalled under 16% of the time. No run showed a lost write or a wrong answer.

The lab shortens Cassandra's ring delay to start quickly. That also cut to one second how long a node that is still joining may be silent. On the slow disk the nodes dropped each other
from their lists of seeds, and never met again. The lab now sets that limit by itself.

`saturated-link` has spikes of 0.2 to 0.6 s every few seconds once the witness is gone, in both releases. We found the cause [later](saturated-link.md).

## The same with three labs at a time

At `2fc9425` to `2b9787a` we ran 48 long drills, two or three at a time, at load averages of 39 to 125. All passed at the first try: every drill that `make test`
leaves out, the rolling restart with spare scribes, and the twelve seeds that had once failed. That includes the five above.

At `8fe30f5` we ran 49 long tests, five at a time, at load averages of 90 to 177. All passed at the first try. The six that press on the link, the stores or the disk had their labs on disk, and the rest in memory.

In one run of the tests, `bodies-without-rows` held every promise but was inconclusive: after one round of reads, the writer's cache had fewer than ten entries to plant at the standby.
The drill took it that a read fills the cache, which nothing promises. We did not find out whether an eviction had overtaken the fills or the node had trailed.
It now reads again until it can plant ten, for up to 20 s.
