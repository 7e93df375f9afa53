# One state for each store of each shard

## Problem

Five detectors had grown, one for each way in which a store had once been seen to go backwards: a pulse for the writer's databases, a beacon
for each body store, a floor that a new writer raised, a special mark for a store with holes, and a check of the marks before each use. Outside
checks of `ed9a5ba` got between them. Each case below is now a script in `tests/simulation/test_store_states.py` or `test_incarnations.py`.

| Do | Got | Cause |
| --- | --- | --- |
| Restore the standby's bucket 5 s into a failover, while it is down | "Complete, 0 keys", with 200 files gone | A beacon that did not answer counted as agreeing with the mark. |
| Restore the bucket while a switch drains | "None was lost" | Only the database's life was compared at the end. |
| Hold 8 puts, kill the scribe, back up the database, let them be acknowledged, restore it | 8 lost, no finding | With no scribe there was no pulse, so the backup had the last one. |
| One beacon fails, with 16 shards | Every shard went back to the slowest one's mark | One beacon held the site's minimum. |

The pulse also made the scribe call every database 22 times a second, and put a number for each shard in every heartbeat and lease.

## Decision

`protocol/trust.py` has four states and two pure functions. `replication/watch.py` alone stores them, in the shard's own database, as a mark, an
incarnation and the mark that the store *owes*. A state is derived from those three, so a store becomes `Verified` again merely by catching up.

**A body store** keeps a copy of each shard's mark inside itself, and is trusted only as far as both say. Silence gives no number at all. After a
silence the shard verifies again what came after its own last copy, a second's worth. Each such rewind is a new incarnation, and a mark is raised only in the
incarnation in which the work began. Before, a follower's step could span a restore and still be stored.

**A database** serves only in a life that has been *admitted*. The view that every read and commit already consults gives marks of 0 until then, so
no caller can forget to ask. Admission searches the journal for commits that the database must have, announces the incarnation, waits for the older intents
that may have been acknowledged, and waits until every lease holder has heard. It is the same at the standby, where the search ends at the site's last epoch as the writer.

**Readers ignore earlier incarnations** with no new field in any reply. An admitted database reports the greater of its mark and the announcing entry's version, and
holders demand that version of that shard. An old primary that still answers cannot show it. Once the site's lowest mark has passed it, the journal drops the entry.

**The journal's state** has each site's lowest marks and those exceptions. Each auditor reports its own shards, and the scribe takes the minimum in memory.

## A missing row after a restart

[The pulse](pulse.md#what-cannot-be-done) was an attempt to tell a crash from an old disk, which cannot be done in general. We now give that up. A missing row proves a refusal only in the
incarnation that the write was sent to. For an older intent:

| Known | Outcome |
| --- | --- |
| The other site has the row | The database has gone backwards. It serves nothing until it has been made whole. |
| The database has gone backwards, by any sign | Assumed committed, as before: fetched or reported. |
| A delete or a transaction | Refused. Neither is acknowledged before its outcome is safe. |
| Its guard said that the commit got no answer | Refused. That guard told its client "unknown". |
| A later write has replaced it | Set aside with no finding. |
| Otherwise | A loss, listed as `maybe_lost`. |

The fourth row is what makes this bearable. A database's crash or local failover leaves no finding, since the guards live to say so. Only a fault that also takes the guard or the scribe, such as a
site's power cut, lists the puts that were in flight. `reconcile` replays any that the other site turns out to have, and closes the rest as `removed` unless either site has since shown a rollback.

| Option not taken | Why |
| --- | --- |
| Treat every restart as a rollback, and wait for the followers | One code path. But a standby that trails, or a writer with one long upload open, would be down for as long. |
| Assume such puts committed, and let the followers fetch them | With the other site down the mark would stand, and the next restart would find a "commit" missing and stop the shard. |
| Refuse a put whose body is absent | It would spare most of those lines. But a snapshot of a whole machine takes back the body too. We use it only to avoid waiting for an upload. |
| Have the guard commit again | The retry can lose a race that the first try had won, so the hard case remains. |

## What it costs, and what is left

In the simulator, idle and at 80 ms. The restarts are medians of 20, from the restart until the shard's floors let it serve.

| | `ed9a5ba` | Now |
| --- | --- | --- |
| The scribe's database calls a second, at 1, 16 and 40 shards | 21, 339, 848 | 0, 0, 0 |
| Bytes of `State`, at the same sizes | 513, 665, 905 | 563 at each |
| A restart at the writer | 0.18 s | 0.31 s |
| A restart at the standby | 0 | 0.38 s |

On PostgreSQL, reading the floors took 9.5 to 13.1 µs, and 11.7 to 17.5 with the old view (50,000 reads in a loop, three times each in turn, at a load average of 57).

- The writer's restarted database needs a scribe in office before it serves, since only a scribe can settle the writes that were in flight. The standby's at first needed one too, so it stopped serving reads just when the writer was lost.
  It now serves them once it has been searched. Auditors and moves still wait for the announcement, which the failover makes.
- While no auditor reports a shard of the writer for 0.3 s, the scribe watches it instead, one search at a time. Our first try waited 1 s. The test of a restored old site then closed an
  acknowledged put as never committed, because the mark had stood still since before the backup.
- A body store has no sign of a restart. One that is restored within a second, to a snapshot less than a second old, is left to the scrubber.

## A put whose guard has died

The pulse had covered one case that the states did not: a site that dies within 3 s of an unreported commit, and comes back from a backup of just before it. A repair closed that put as never committed.
Rather than a pulse in every shard, the scribe looks for the row of any put that has been open for 0.25 s, and records the commit. That costs no call while guards report in time. The finding is then `lost`, and
the restore is found by the search at admission. What is left is a scribe that is lost or cut off within 0.4 s of the commit. Nothing can tell that from a crash before the commit, so the repair's note says only that no site has the write.
We considered leaving such findings open whenever the old site's database had restarted and the body was there. Every rejoin after a power cut under load would then have ended by asking the operator to give up on writes that never happened.

## A writer that is restored before the old site has rejoined

It recorded no loss, and its shard stayed down. We first suspected the other shard, which was waiting. The cause was plainer: a follower neither fetches from a fenced site nor gives up on it, so it waited for the rejoin.
A failover one second later would have listed the same rows and gone on, so the writer now does that. The old site sets those rows aside when it rejoins, and the repair replays them.
The follower first waits until the shard has its earlier losses back from the journal, or it would list those twice.

## Which site can vouch for a write

A repair left every `maybe_lost` write open if either site had been restored since, because a finding does not say which site made the write. The independent check restored the standby, failed over to it, and was left with
26 findings that only giving up could close. The journal does know when each site last stopped writing, so a site that cannot have made the write no longer counts.

Seed 10400102 had a repair read a wiped writer's losses, find none, and replay after the shard had become whole. It so lost each write's idempotency key, and made conflicts of rows that it should have put back. It now waits for the shard first.

## Three faults on a real lab

Only the simulator had shown these. `rare-faults/on_a_lab.py` ran once, on a small lab with two cells, at load averages of 90 to 330 on 32 cores.

| Fault | Seen |
| --- | --- |
| A process is killed during a 1 GiB upload, under 100 deletes a second, and then every guard is restarted | They served after 2.0 s at the writer and 3.5 s at the standby. 697 of the 2,500 deletes, or the puts before them, failed at a load of 326; we did not record why. In a second run, at 113, none failed, and the guards served after 2.7 and 3.7 s. |
| One cache node of two is dead, at each site in turn | The cache's watermark caught up in 3.9 and 3.1 s. |
| The new site's blob store runs for about one part in a hundred, with 3,000 files above its watermark | The failover answered after 271 s, listed all 3,000 as `maybe_lost`, and named the bucket. Six seconds after the store recovered, the report was complete. It also blamed the content store, which had failed once at the start, so an obstacle is now forgotten when its step succeeds. |

## Both sites from backups

With empty keepers, the first writer's scribe opened epoch 1 over data of epoch 26. The fence never moves back, so every write was refused, and reads served whatever the backup had.

We first meant to notice that afterwards, from marks that are ahead of the journal. But a backup of epoch 1 stops being ahead as the new journal grows, and then two writes share a version. So the first
epoch is now opened only over databases that hold no version of any epoch. The scribe installs the schema first, so that a database that is down is never taken for a new one.

The way out needed no new mechanism. `failover --accept-backup` is an unclean election: its epoch jumps by at least a thousand, the journal starts afresh at what the site's databases hold whole, and the other site is fenced
until it rejoins. So its report is incomplete, as it should be.

## Wrong guesses

- Copying the marks twice a second failed the test of a slow content store with four shards: 16 calls a second, of the 100 that it could serve. It is once a second.
- We gave the other site one second to say whether it had the eight puts. On a real lab a scribe that had just started needed more than that to connect, and the puts were not fetched. It now has five.
- We listed a put before its loss was safe, so that a scribe's death could not drop the line. Two seeds then had a failover list it again. The loss now carries a flag, and whoever sets it aside lists it.
- `record` read its three parts as arrays inside anonymous rows. The contract passed, since the connection had met those types already. After a restart it failed for ever.
- The first script for the restored bucket passed on the old code. All its files were new, so the report's sample of the first keys found them. It needs 128 older files that sort first.
