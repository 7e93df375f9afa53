# What other systems teach about fencing, watermarks and tombstones

This reading came before the design. None of these systems was run for it, so each statement is what the named source
says, as recorded in our design notes. The sentences that begin with "So" are our own conclusions.

## The problem

Two of the promises cannot be kept by asynchronous copying alone. A site that has vanished cannot say which keys it
wrote, and cannot say which it deleted. Every system below that survives such a loss exactly has put something durable
outside the failing part before it answered the client. The open question was how small that something could be.

- **Oracle Far Sync** sends the whole redo log, synchronously, to a nearby instance that stores no data.
- **DRBD** notes which 4 MiB extents are about to change, and after a crash compares only those. A kernel bug once let
  the data write go ahead after the note had failed (`UG9/en/internals.adoc`; Linux commit 6719fb036cea).

So siteswitch sends only a write's name ahead of it, about the size of a DRBD note but exact to the key, and refuses the
write if the name cannot be made safe. The witness plays the part of Far Sync without ever seeing a body.

## Fencing

| Source | What it shows | What we do |
| --- | --- | --- |
| BookKeeper, `development/protocol.md` | A writer is stopped by sealing its log on enough nodes. No clock is needed, and nobody has to reach the writer. | The fence is a promise of a higher epoch at two places. |
| The same | A writer that is told "fenced" may still see recovery adopt its entry. | A write has three endings: acknowledged, refused and unknown. |
| BookKeeper issue 2614 | Model checking found a node that said "no such entry" to recovery and then accepted that entry. | A keeper promises and reads its records in one step. We check a model too. |
| BookKeeper BP-46; HDFS `Journal.java` | A node with an empty disk has forgotten its promise, and denies records that it once acknowledged. | Such a keeper catches up before it votes. |
| LogDevice, `docs/Recovery.md` | Sealing is one-way, and a record marks where each epoch ends. | An aborted switch opens a new epoch. Its opening record fixes which earlier records count. |
| Neon, `safekeeper-protocol.md` | Recovery must compare logs by epoch first. The longest log may be the wrong one. | A version is an epoch and a sequence, compared in that order. |
| Neon, RFC 025 | S3 cannot check a token, so the generation goes into the object's name. | A body's name holds its version, and a late write lands where no row points. |
| Patroni, `docs/watchdog.rst` | A process paused at the wrong moment outlives its lease. | Writes rest on the seal and on the database's own check. Leases only bound what a reader may show. |
| Vitess, `planned_reparenter.go` | The target catches up before the source stops, and the undo has a deadline of its own. | A switch drains first, and keeps part of its pause in reserve for the abort. |

## Watermarks

| Source | What it shows | What we do |
| --- | --- | --- |
| PostgreSQL manual | After a promotion both sides reuse log positions for different data. A standby that is cut off has replayed all that it received. | Progress is counted in our own versions. Silence never counts as zero lag. |
| Cassandra 5.0, `dynamo.adoc`, `hints.adoc` | There is no ordered stream between data centers. Hints sit on the coordinator, so they are lost with its site, and are dropped after three hours. | Neither a heartbeat row nor an empty hint queue proves anything. Each key is checked where it should have arrived. |
| Swift, `overview_container_sync.rst` | A leading cursor copies, and a trailing one checks everything again. Copies keep their timestamps. | Only the gapless, verified prefix is the watermark. Copies keep their versions. |
| Ceph RGW multisite | A shard can be at the head of its log and still have retries open. | Caught up means no gap, no open intent and no unfinished first copy. |
| CockroachDB's range feed RFC | One unresolved intent holds back the resolved timestamp for good. | An abandoned intent is settled against the database, in a way that blocks its late commit. |
| MediaWiki, `syncFileBackend.php` | A journal of dirty paths makes the cost of syncing follow the changes. It makes the target match the source. | The journal drives blob copying. So that a stale source cannot destroy new files, absence never means delete. |

## Tombstones

| Source | What it shows | What we do |
| --- | --- | --- |
| Cassandra, `PurgeFunction.java` | A tombstone is purged by age, whether or not every replica saw it. A late replica then brings the value back. | The tombstone that counts is a row, and it stays for good. |
| Swift, `reclaim_age` and `dark_data.py` | The same fault in an object store. Finding the revived objects takes a costly scan. | The journal is collected when both sites have verified it, never by age. |
| Amazon S3's guide to replication | Several kinds of delete are not replicated at all. | The harness carries deletes itself. |
| Memcache leases | A delete voids the fills in progress. It does not stop a later fill from a lagging replica. | A fill never lowers a cached version. |
| MediaWiki, `WANObjectCache.php` | A delete blocks fills for 11 s, which is right only while lag stays below that. | Our case has 30 s of lag, so no rule depends on a bound on lag. Bodies are cached by digest. |

## Procedures in use

- **Wikimedia** (`cookbooks/sre/switchdc/`) runs numbered steps by hand. Its read-only time fell from 46 minutes in 2016
  to two or three. The steps have no epoch, overall deadline or loss report, need the old primaries to answer, and do not
  check files or Cassandra. We took its dry run.
- **GitLab Geo** (`planned_failover.md`) waits, without a bound, until everything is replicated and verified. Whatever
  did not replicate is lost. We took its distinction between copied and verified.
- **Patroni** (`docs/ha_multi_dc.rst`) needs three sites to fail over by itself. With two, fencing the old site and saving
  its stranded writes are left to the operator, and `pg_rewind` erases those writes. So a rejoin saves them before it
  undoes anything.
