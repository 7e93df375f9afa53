# The promises of 0.7.0

This is what the requirements and the manual promise, as listed by a checker who wrote neither. Each promise of 0.6.0 keeps its id, and was looked for in today's manual. A promise may not be weakened to make a test pass.

## What has narrowed since 0.6.0

None has lapsed silently. Each of these is in the manual or the changelog.

| Id | Now |
| --- | --- |
| W8 | A resend whose condition fails gets 504, not 412, while its first try is open. |
| W12 | A write whose client has hung up may be withdrawn. |
| C3, C9 | An incomplete failover may list a conditional put that was acknowledged in the last round trip. |
| M2 | `--max-pause-s` does not cover a way back whose controllers are lost. |
| F4 | The first report reads only a sample of the bodies below a watermark. A single one that has vanished is listed once the stores are verified. |
| F6 | `at_risk_keys` may be null. |
| A4 | A commit that got no answer may take effect at a failover or a restart, and then only its adopted rows do. |
| A22 | A transaction may be replayed, so that its delete stands. |
| GS1 | The standby grants no advisory or row lock. |
| GF7 | A kind can make files public. |

## New since 0.6.0

- **W17** A put or a delete ends within 20 s, and a second more for each MB. Past a store's capacity, the rest are refused at once.
- **W18** A put whose client has hung up replaces none of that client's later writes, at the HTTP guard, Lorewiki and the S3 gateway, and in Django under gunicorn.
- **R15** A marked read that names the epoch of its client's last write, or names none, shows that write after any move.
- **C10** While the standby keeps up, a put that is too large to carry is acknowledged only once the standby has it.
- **C11** With `at_risk_seconds`, a put that would go bare is refused while the standby trails by more, and from a failover until the rejoin. With 0, none is acknowledged before another place has it.
- **M24** An armed failover fires once, on two places' evidence, and opens only with a ready standby, a complete report and a loss within its consent. If it declines, the old site resumes by itself.
- **M25** Firing, declining, a new writer, a change of seats or an upgrade disarms it. Its `before` hooks run only once the new epoch is open, so they are no fence.
- **M26** A failover opens writes once half of its cells are ready, and the others' requests wait.
- **M27** A `health` hook makes a move wait for the application, or end `needs_attention`.
- **P1** A guest has no vote and serves nothing. Its copy is throttled, and goes on after any crash or move.
- **P2** A place is replaced with no failed write and no restart. The five promises hold throughout, with two whole copies, adopted tables and buckets included.
- **P3** A retired place gets no vote, lease or data, and its name is never used again.
- **P4** Once `rekey` or the removal of a site has ended, nothing is sealed with an earlier key.
- **P5** `migrate` is refused while a site is the guest.
- **A24** No result shows a commit that a failover can still undo, and no read waits for a commit.
- **A25** `REPEATABLE READ` may write. Unlogged tables and sequences that no column owns can be adopted, and no move loses a committed `setval`.
- **A26** `migrate` runs a tool at the standby, then at the writer, and then adopts. If the standby's run fails, the writer is left alone.
- **T8** A healthy replica takes over from a primary whose host keeps over 60% of its time.
- **O17** `init --hosts` writes a whole deployment. Running it again keeps the secrets, and each machine gets only its own.
- **O18** Rows and content can replicate by the journal alone, and that can be changed under load. The sites may have different versions of PostgreSQL.
- **V4** From 0.7.0 on, a release runs beside the level before it, through moves, and can be rolled back until `upgrade --finish`.

## The requirements

- **B1** At most one data center accepts writes per epoch. Writes reaching the old side after the fence are refused, never silently kept.
- **B2** A planned switchover loses no acknowledged write. Writes are refused for at most 60 seconds; otherwise the switch aborts cleanly.
- **B3** An emergency switchover reports every possibly lost or divergent key, with no omissions, within 5 minutes.
- **B4** An acknowledged delete never reappears in either data center, including after the old side rejoins.
- **B5** A row whose referenced content or blob is missing is served as unavailable, never as wrong data, until reconciliation restores or removes it.
- **B6** Operators can move a whole website, on purpose or in an emergency. The harness tells them exactly what data might be lost, stale or resurrected, then repairs it.
- **B7** All of this holds at 40 million pages, 400 million files, 2,000 edits and 400,000 reads a second, over a throttled 80 ms link.
- **B8** The system is written in Python, apart from small native modules for measured hot spots.

## Writes

- **W1** A put answers 201 if new and otherwise 200, and a delete 204. Each success gives its version as the `ETag`.
- **W2** A refused write (307, any 4xx, 503, or `Refused`) is never seen at either site. Only 500, 504, silence and `OutcomeUnknown` leave the outcome open.
- **W3** At the standby, Lorewiki answers a write with 307 to the same path at the writer. The HTTP guard answers 421, naming `writer` and `url`.
- **W4** A failed condition gives 412, a lost race 409, and deleting nothing 404. Errors are `application/problem+json`, with the cause in `detail`.
- **W5** A conditional write commits only if the key is absent, present or at a named version, as it asked. Two writes conditional on one version never both succeed.
- **W6** Of two racing unconditional writes, both are acknowledged and the higher version is read.
- **W7** A resend with the same idempotency key takes effect at most once and returns the first success's version, for two hours and across moves.
- **W8** (changed) If a failover lost the first try, a resend commits only if the key is unchanged since. Otherwise it gets 412, or 504 while the first try is open or may yet be replayed. If only the body was lost, the resend puts it back.
- **W9** A name is 1 to 255 bytes of UTF-8, percent-decoded once and compared byte for byte; `..` is an ordinary name.
- **W10** A delete never waits for a lagging store. After a reader freezes it waits 1.5 s, once, or up to 4 s with no witness or a site away; a guard that closes or is killed gives its lease back.
- **W11** Lorewiki refuses an upload before reading it if it is declared too large or the site does not write.
- **W12** Threads and forked workers may share the blocking guard. Closing it waits up to 60 s for commits, and a write goes on if its caller is interrupted.
- **W13** Under overload or full disks, every write is answered, and after the first 2.5 s nine refusals in ten come within 1 s. A light load is not refused over a few late answers or a busy machine.
- **W14** After an incomplete report, and until the rejoin or give-up, a write with an idempotency key gets 504 if it is a delete, would be refused, or its key has changed since the failover. A resent put that commits yields at the rejoin to whatever followed its first try.
- **W15** A write or transaction may name an actor of up to 255 bytes. Reports and conflicts show it, and `--search` finds it.
- **W16** Writes are refused while PostgreSQL's `fsync` is off, or Cassandra's `commitlog_sync` is `periodic` or cannot be read.

## Reads

- **R1** A read returns the data, links and body of one committed write to that key, never torn or another version's. A digest is checked before any byte is sent.
- **R2** The writer shows every write that it has acknowledged, unless it was reported lost. A new writer never shows less than it showed as the standby.
- **R3** A read that begins after a delete was acknowledged returns no older data at either site, whatever a store, cache or held page contains.
- **R4** A key whose body or listed file is lost or missing answers 503, never 404 or an older version. Listing a deleted or nonexistent key does no harm.
- **R5** A site cut off from both other places stops serving reads within 3 s.
- **R6** A fenced site serves nothing until `rejoin`, and a site being rebuilt never says "not found" of a key that exists.
- **R7** A standby's read waits up to 1 s for a body in transit, and renders a busy page itself. A read that misses a verified body has it fetched at once, waiting up to 1.5 s.
- **R8** `If-None-Match` gives 304 only for the current version, and `HEAD` works wherever `GET` does.
- **R9** Held keys are served while their database or body store is down, if the cache has their entries. A process holds no more than its budget.
- **R10** A site serves without its cache. Its cache nodes can be changed by a rolling restart, or a node's name moved with none, and no stale or deleted key is served.
- **R11** Any process answers any key rightly, whatever its cell. It fills itself before `/readable` or `/serving` answers 200, and serves anyway after 30 s without progress.
- **R12** Paging through `keys` lists a kind's keys, with none that is deleted or whose creation is lost. `is_lost` says whether a key's newest write is lost and not yet repaired.
- **R13** Behind the supplied balancer, a client that has written sees its own writes. A read marked `Siteswitch-Site: writer` gets 503 at any other site.
- **R14** (changed) A key whose newest write is lost and may have been acknowledged answers 503, as do its conditional puts, the pages that list it and a listing that comes to it. An incomplete failover withholds only what it knows of.

## Carried puts

- **C1** A put within `carry_bytes` (256 KiB by default, for row and body each, and eight times that for a rendered body) is carried while there is room. With 0, none is.
- **C2** (changed) A put acknowledged as carried or forwarded is never lost, however far the stores lag, unless a later report was incomplete or its database went backwards.
- **C3** (changed) With a witness, a carried put is acknowledged after one round trip, unless it has a condition and a rival. Any other put is acknowledged only once its outcome is safe.
- **C4** With `acknowledge_early = false`, an unanswered put takes effect only if its database had committed it.
- **C5** When the link or the keepers lack room, or a site writes alone, puts go bare. A thin link fails no put.
- **C6** (changed) `carried_share` and its metric give the share of puts that were not bare. Lorewiki marks each answer as bare, carried or forwarded.
- **C7** (changed) Only the two sites' databases have the keys that seal parcels. The witness learns names, sizes and digests.
- **C8** Keepers erase a parcel once both sites have its put. They hold at most `retention.carried_bytes`, and leave half of the disk's room free.
- **C9** Under an incomplete report, a carried put acknowledged in the last round trip is listed. The rejoin replays it or keeps it as a conflict.

## Moves

- **M1** When a switch is `done`, the new site holds every acknowledged write with its body, and the old site is the standby.
- **M2** A switch pauses or holds back writes for no longer than `--max-pause-s`, which ranges from 4.5 round trips to 60 s, and reports its true pause.
- **M3** Writes go on during the drain, which `abort` or `--drain-timeout-s` ends; the largest may be held, and are redirected or refused within 10 s. After `aborted`, or an `abort` that is done, the old site writes, nothing is lost, and the switch cannot go on.
- **M4** (changed) A switch is refused unless the new site is ready, and runs each way in that the writer does. If that site then takes no trial write in 3 to 10 s, writes go back within 60 s in all, unless its database is silent or controllers are lost.
- **M5** If the new scribe is silent for 2 s before it takes over, or the old one is replaced, the old site writes again and the switch ends `aborted`.
- **M6** An operation goes on if its command or controller dies, though a successor begins a move or continues a give-up only within five minutes. Every command is safe to run again.
- **M7** A dry run runs the real checks and changes nothing; nor does a refused order. `--expect-epoch` and a confirmed prompt refuse in any other epoch.
- **M8** A switch to the writer waits for one that is moving the writes away, then moves them back. A second `switch` or `rejoin` ends with the first.
- **M9** With a witness, a failover needs no `--confirm-down` and its report is complete. The old writer accepts no further write, though nobody stopped it.
- **M10** A failover answers within five minutes. A shard that is down or hung makes it `needs_attention`, with that shard's recent keys `maybe_lost`; exact lines replace them once it is back.
- **M11** A dead or slow shard holds up no other in a failover or a repair. A rejoin with a shard down repairs the others and ends `needs_attention`.
- **M12** A failover ends `needs_attention` if its new site takes no trial write of each kind within 10 s. It is not refused for a silent store.
- **M13** A repeated failover gives the first one's report, until the old site has rejoined.
- **M14** `rejoin` replays each stranded write whose key is unchanged, keeps the others as conflicts that no reader sees, and puts missing bodies back. The old site serves only once all its shards have caught up.
- **M15** A repair never overwrites a newer write, undoes a delete or drops a stranded write, even after a second fault, and nothing is given up without an operator's word. Afterwards both sites read alike.
- **M16** `conflicts resolve` keeps the chosen write, and with `--version` settles only that conflict. It refuses `--keep stranded` on a key deleted since, an outdated `--expect-version`, and one of two overlapping choices.
- **M17** `reconcile --give-up-on` waits for verified stores, leaves each lost key at an earlier revision or removed, and the report says which. It abandons no standby that partly answers, and gives nothing up because of a failure.
- **M18** With too few places, a failover is refused without `--confirm-down`, and its report is marked incomplete. `rejoin` adds what the old site wrote unseen.
- **M19** With a witness, a site cannot go on alone without `--accept-missed-deletes`. `--yes` accepts no extra risk.
- **M20** A site that is alone returns to two places by itself; if it restarts first, it serves nothing. If both sites went on alone, the higher epoch wins and `rejoin` lists and replays the other's writes.
- **M21** A failover repairs, unasked and in the background, whatever needs no rejoin, and gives nothing up. With `--no-repair` or `SITESWITCH_NO_REPAIR=1`, findings stay open until `reconcile` or `rejoin`.
- **M22** A conflict's row and body are kept at both sites, and copied back into a store that loses them. If a failover loses a choice, the later choice stands; lost replays are repeated only on unchanged keys.
- **M23** With no witness, losing either site stops reads and writes until `failover --confirm-down`, and deletes are refused while a site is away.

## Reports and truthfulness

- **F1** A report has one line for each key: its newest open finding, else its newest conflict, else its newest that has ended. Totals count the whole report whatever the filter, and `other_reports` names any other that is unsettled.
- **F2** Each finding is true: a `lost` write committed and is absent, a conflict has a rival, and no acknowledged write is closed as never committed. At most 2% of lines are false alarms.
- **F3** Lines change state only as documented, and `restored` means that the data is back. A body that is lost again is reported again.
- **F4** A report that cannot know everything is marked incomplete, with exit code 5. Once `stores_verified` is true, it also lists the bodies that the new site lost by itself.
- **F5** JSON Lines gives keys exactly, and a report into a pipe drops no line.
- **F6** (changed) `at_risk_keys` and `behind_keys` cover every write acknowledged before `status` began, so 0 can be relied on. An unknown figure is null, as `at_risk_keys` is while the standby is silent.
- **F7** `lagging` lists every acknowledged write that a site lacks, without scanning the stores, or says that it is incomplete and exits 5.
- **F8** `explain` shows a key's versions in every store of both sites, and all its findings. `history` lists every operation and `adopt`, oldest first, with who and why.
- **F9** `status`, `check` and moves share one verdict, in which nothing unchecked passes. `status` is at most 2 s old and shows a hung store after about 7 s; a switch and `check` wait for fresh answers.
- **F10** `check` fails, printing a fix, for a dead node, an unloaded configuration, a documented unsafe store setting, a broken hook, a certificate with under 30 days left or a transaction open for 15 minutes. `--rolling` excuses only processes yet to load a changed file.
- **F11** `/readable` and `/writable` answer 503 with the cause when there is no lease or a store fails its trials, and depend on no controller. `/writable` also needs the site to be the writer.
- **F12** Trial writes leave nothing behind.
- **F13** `audit` finds and repairs dangling, stale, resurrected and orphaned data at both sites while writes go on. It finds foreign objects but leaves them.
- **F14** An audit removes no orphan unless both sites are caught up, and is incomplete if a site is fenced or a body unreadable.
- **F15** With no operator, the scrubber finds every body that a store no longer lists, or lists with another size or ETag, after each move and at least daily. It copies it back and lists it under `damage`.
- **F16** A watermark that stands still for 5 s is explained in `status`, and a running step names what it waits for.
- **F17** `status` shows each site's state, whether writes are up, each cell, each problem's fix and the one action that would help. An outcome's `reason` gives what happened, the state now and the next step.
- **F18** A line's `time`, `action` and `actor` are those of its write, or null where unknown. `conflicts show` gives both sides of a conflict, and the stranded bytes with `--raw`.

## Node faults

- **N1** On a site with spares, writes go on when any one node is killed, frozen, wiped, restored or out of disk.
- **N2** No kind of write is refused for over 60 s while the writer has its primary, a scribe, a web process, most of each store's nodes and two places' keepers.
- **N3** With a witness, the writer carries on, deletes included, when the standby is lost, and the standby later catches up by itself. Losing only the witness stops no writes.
- **N4** After a power cut everywhere, writes reopen by themselves once every place's keepers run, in any order, and nothing acknowledged is lost. Puts in flight are listed under `damage`.
- **N5** A keeper with an empty, old or copied disk refills before it takes part. One with a damaged file notices, stops voting and mends it from a peer.
- **N6** No journal record is dropped for want of space. When two places lack room, writes are refused while reads and commands go on.
- **N7** A restarted database serves nothing until checked. If it went backwards, that shard alone stays unavailable until made whole from the other site.
- **N8** After the writer's database goes backwards, every acknowledged write is fetched back or listed under `damage`. No delete is undone, and no resend takes effect twice.
- **N9** Any standby store, and the writer's Cassandra or bucket, may come back empty or old, and is refilled with no operator.
- **N10** `rejoin` rebuilds a site from empty disks while the other serves.
- **N11** With both sites restored and keepers empty, no epoch opens and `status` says why. `failover --accept-backup` then opens writes and ends `needs_attention`.
- **N12** A process refuses a store of another deployment, history, site or shard, and reordered shards. `check` names a cache database with foreign keys.
- **N13** A file whose download keeps breaking off is never given up for that: its line stays open.
- **N14** Wall clocks may be anything without breaking a promise.
- **N15** A key keeps three revisions, and its newest tombstone for good. A deleted body is removed within seconds, and again if a late copy lands.
- **N16** A dead or slow auditor's duties and a dead relay's guards pass to the others. A command passes over a dead controller, and gives `unknown` after 30 s with none.
- **N17** A keeper whose machine has restarted counts for nothing until its peers have checked it, or the silent place is named in `--confirm-down`. Restarting only its process costs nothing.
- **N18** Each of the runbook's ways to restore a database ends with `check` passing. If both sites' databases are older than the journal, `status` says so.

## Takeovers of failing machines

- **T1** A spare replaces a scribe that is silent for `detection_seconds` (0.7 by default), or that crawls.
- **T2** Under `patroni_takeover.py`, a database node that is silent or crawling for `detection_seconds` is given up: its replica takes over, or its primary goes on alone. No acknowledged write is lost.
- **T3** No node is promoted on an old disk. One that has restarted leads only after it has caught up or compared logs with its peer, so a shard waits if only one of two returns.
- **T4** Brief hiccups replace no primary or scribe. A database node that has taken over three times in ten minutes waits twice as long each further time.
- **T5** The supplied replica method keeps the old copy until the new one is whole.
- **T6** While one node is killed, frozen or slow, the five promises hold and a client that resends sees no failure. A slow auditor holds up no move, and a dead shard leaves other cells their caches.
- **T7** The supplied balancer ends a dead machine's requests after 3 s, and passes over a starved web process.

## Jobs, hooks and rehearsals

- **J1** `run` keeps its command running only while its site is the writer, and starts it again a second after it exits. `status` counts each site's jobs.
- **J2** A switch sends the job's process group SIGTERM before the drain, waits, and kills it after `--grace-s`. The new site's starts once writes open, and an abort restarts the old one.
- **J3** In a failover, the old job and every process that it started are killed once its site hears or loses its lease. The new one starts only after that, within 4 s.
- **J4** A job is killed if its `run` dies, or is frozen or cut off for 1 to 3 s.
- **J5** `rehearse` makes a switch's checks, trial writes and drain, and compares up to about 50 keys a cell. It pauses no write, opens no epoch, and goes into `history`.
- **J6** A rehearsal is `refused` or `aborted` where a switch would be. It needs attention if a key differs, a later hook fails or the hooks outlast `--max-pause-s`; a week with none passed raises an alert.
- **J7** A rehearsal runs only hooks that opted in, for every `when`, with `rehearse` as the `order.type`.
- **J8** Hooks of one `when` run by rising `order`, equal ones together. `pause` runs after the drain, `resume` once writes are open at either site, and `after` whatever the outcome, with the true `writer`.
- **J9** A switch aborts if a `pause` hook fails or they take half of `--max-pause-s`. The time from `pause` to `resume` counts as its write pause.
- **J10** A failover or an abort waits at most 60 s for all its `before` hooks. A controller that takes over reruns any hook that had not ended, and history keeps each result.
- **J11** The supplied hooks hold writes at HAProxy in a switch, so only those under way get 307. A hold ends by itself after `--max-pause-s`, and a rehearsal holds nothing.

## Adopted tables, buckets and Django

- **A1** `adopt` runs while the application serves, changes nothing until every table passes its checks, and can be run again if stopped. It deletes standby rows only with `--overwrite-standby`.
- **A2** `adopt --observe` refuses no write, copies nothing, and lists the statements that bypass the guard.
- **A3** (changed) After adoption, both sites refuse any commit that bypasses the guard. `TRUNCATE` counts as a `DELETE` of every row. Unsupported tables are refused, and an adopted one cannot become a partition.
- **A4** (changed) After a failover with a complete report, the tables hold every transaction that was acknowledged or that any query has shown, and no refused one. An unanswered one is whole or absent.
- **A5** The standby applies transactions in order, shows no part of one, and does not run triggers or cascades again.
- **A6** No sequence number is handed out twice, across sites and moves, and a sequence that is set back is put right.
- **A7** A transaction may change 250,000 rows or 256 MiB, and holds up no writer of other rows. A dead committer delays others by at most 3 s.
- **A8** If the standby's table cannot take a row, that transaction and later ones wait, and the site serves no tables. If it only lacks a column, the rest is placed; either way a failover lists the row as `dangling`.
- **A9** A switch is refused while the first copy is unchecked, and from any change of an adopted table's definition until `adopt` ends. A failover after such a change is incomplete and names the table.
- **A10** Once `expect_read` returns, the tables lack every row whose delete was acknowledged. Its `era` and tokens change on a move, a restore or a delete.
- **A11** Running `adopt` again makes the standby's rows equal the writer's, and takes in schema changes and new matching tables. `audit` names rows changed with the triggers off.
- **A12** Each object of an adopted bucket becomes a key with its `Content-*` headers. `adopt` follows what old code replaced or deleted, and names a file that both wrote.
- **A13** `adopt --remove` leaves the rows at both sites, writes changed files back and removes deleted ones. It is refused while the writer lacks rows, writes are stranded, or a table that stays refers to one that goes.
- **A14** Each Django request is one transaction. It gets 307 if it writes at the standby, 409 or 503 only if nothing was committed, and 504 if that is uncertain or the work after the commit failed.
- **A15** Django's storage never overwrites a file, deletes or replaces one only with the commit, and answers 503 for a missing one. Its signed URLs last an hour by default.
- **A16** Neither site's Django cache serves an entry once a row of a table that it read is deleted, or one that an uncommitted write stored. Both start empty after a move.
- **A17** (changed) `status`, `check` and each report name every table that is neither adopted nor in `adopt.leave_out`, and it refuses a switch.
- **A18** An `ALTER TABLE` that changes an adopted value is refused. A change of type that keeps every value passes.
- **A19** A primary key may be of integers, UUIDs, text, `char(n)`, `bytea` or dates, up to 1,024 bytes. `--add-keys` gives one at both sites to a table that has none.
- **A20** A writing transaction that began at the standby, or before a move or a restore, is refused. A nested `transaction` is a savepoint and commits nothing.
- **A21** A write that matches no row is acknowledged only once all that it saw is safe. So no failover undoes a repeated `DELETE` or `ON CONFLICT DO NOTHING`.
- **A22** (changed) Rows that a site wrote alone become conflicts. If they include a delete, the rejoin replays each transaction that still fits, whole, and withholds the deleted rows of the others.
- **A23** Django's `migrate`, run at both sites, changes no row twice, even across a move or a restore.

## The SQL gateway

- **GS1** An unchanged PostgreSQL client, in any language, works through the gateway. The five promises hold for each of its transactions on adopted tables.
- **GS2** (changed) A change at the standby, or a commit that a switch overtakes, gets 25006. A commit that cannot be made safe gets 40001 or 57P03, and one that is too large or `SERIALIZABLE` 0A000. None takes effect.
- **GS3** Each statement is checked. A site that cannot be sure of its data answers FATAL 57P03 and rolls back.
- **GS4** Only FATAL 08007 or silence leaves a commit's outcome open, and it is then whole or absent.
- **GS5** A cancel or a hang-up does not stop a commit under way. On SIGTERM the gateway finishes its commits, and gives other statements 5 s.
- **GS6** The database checks each password. The gateway refuses `trust`, `peer`, `cert` and other methods, any other database, and replication.
- **GS7** Off loopback, or with `--cert-file` and `--key-file`, the gateway requires TLS, for SQL and S3 alike.
- **GS8** A procedure, `DO` block or `PREPARE TRANSACTION` that would itself commit adopted rows gets 42501.
- **GS9** A query may have 32 MiB and 50,000 statements. Parameters, `COPY` and results stream, with only the server's limits.
- **GS10** Rows changed through `--migrations` at the standby are drafts, which the writer's replace and a failover drops. Until `adopt` ends, a switch is refused and a standby with drafts serves no tables.
- **GS11** The cache in `gateway.caches` holds nothing from before the last move, or before its database last went back. Until it is emptied, no query passes and `/writable` answers 503.
- **GS12** The documented steps take an existing site to its first switch. Stock Gitea and MediaWiki go through each move.

## The S3 gateway

- **GF1** Each kind with a `body` and no `render` is a bucket, addressed by path in any region. The five promises hold for each call.
- **GF2** Put, get, head, copy and delete work as in S3, with ranges, conditions, checksums and metadata. So do both listings, uploads in parts and presigned URLs.
- **GF3** (changed) Versions, tags, ACLs other than `private` and `public-read`, encryption, locks, lists of unfinished uploads and bucket settings get 501, and change nothing.
- **GF4** (changed) A change gets 503 at the standby, and 504 if its outcome is unknown. A file may have `gateway.max_file_bytes`, up to 5 GiB, and its name 255 bytes.
- **GF5** A file whose creation a failover lost gets 503 until repaired, and so does a listing that would omit it. An adopted bucket is listed only once `adopt` has ended.
- **GF6** No damaged byte is sent: the connection is dropped before a damaged MiB.
- **GF7** (changed) Every request needs a valid signature by the gateway's keys, but for a get or a head of a public file. A private file and an absent one both give 403.
- **GF8** A restart of the gateway, or an idle hour, ends an upload in parts.

## Operating it

- **O1** Commands exit 0 when done, 2 for usage or configuration errors, 3 refused, 4 aborted, 5 needs attention and 6 unknown. `--json` prints exactly one object whatever happens.
- **O2** With no terminal and no `--yes`, a command that would ask is refused.
- **O3** An API order answers 200 if done, 504 if unknown and otherwise 409, or 202 when asynchronous. One `Idempotency-Key` runs once; reusing it for another order gives 422.
- **O4** Each configuration mistake is reported with its key. `check --offline` needs no secrets, and `check` works before any node runs.
- **O5** A rolling restart fails no write, unless there is no witness and each site has one keeper.
- **O7** Certificates, the authority and tokens can be rotated with no restart and no failed request, unless the secret is given as `env:NAME`.
- **O8** Keepers and a witness can be replaced or added by the documented steps while the site serves.
- **O9** Hooks never run in a dry run, and are killed with their process group at their timeout. A failed `before` hook refuses any operation but a failover or an abort; other failures, `pause` apart, are named and leave the outcome alone.
- **O10** Every node serves `/metrics`, with no sample for an unknown figure, and logs one JSON object a line. Each alert fires under its documented condition, and none starts a failover.
- **O11** The supplied HAProxy configuration sends writes to the writer and reads to the nearest site that serves, without being told of a move.
- **O12** The console needs nothing from the other site or the internet. It dry-runs each move or giving up, and refuses a confirmation if the epoch or a conflict's key has changed.
- **O13** `make demo`, `make test` and the README's lab commands work on Linux with Python 3.11 or later, as root or not. The install steps give a working deployment.
- **O14** `lab up` returns once everything serves and `check` is clean, and leaves no process if it fails. Labs run side by side, and a fault is in force when its command returns.
- **O15** A drill exits 0 for a pass, 1 for a broken promise and 7 for too little evidence. A simulator seed replays exactly on one commit.
- **O16** Another package can add a store adapter through entry points, and test it with the contract suite.

## Upgrade

- **O6** (changed) An upgrade straight from 0.3.0 or any later release works by the documented steps, with the site stopped. An unknown format is refused, never misread.
- **V1** A process of an earlier release that is left running gets no lease, and refuses every request.
- **V2** An upgrade in an emergency keeps open findings, stranded writes and conflicts. With a place down, writes reopen after `failover --to WRITER --confirm-down PLACE`.
- **V3** A dump from before an upgrade can be restored by the runbook's steps. Restored over the newer tables, it is refused.

## Bad input

- **I1** A malformed request or an argument of the wrong type gets 400 or `InvalidRequest`. A stalled, oversized or compressed upload gets 408, 413 or 415, and none has any effect.
- **I2** The API answers bad input with 400 and a body over 16 KiB with 413, as `application/problem+json`. `--why` takes up to 1,000 characters, and `--` allows keys that begin with a dash.
- **I3** The configuration may have a byte-order mark and either line ending, and the order of its nodes means nothing. A PostgreSQL URL with an option that the harness cannot obey is refused.

## Security

- **S1** Controllers answer 401 without a valid token, and 403 when a viewer acts or asks for conflicts. With no tokens configured, nobody gets in.
- **S2** The HTTP guard does not start without a client token, answers 401 without a valid one, and allows `--plain` only on loopback.
- **S3** Harness processes always use mutual TLS. They refuse a store without TLS unless its address is private or `private_network` is set, and reach none through `HTTP_PROXY`.
- **S4** A process reads only the secrets that it uses, and a `rows` URL may hold none. The lab's secrets appear in no log or argument list.
- **S5** Metrics name no key. No keeper can read adopted values or actors, and keepers erase the values once both sites have them.
- **S6** Lorewiki shows raw HTML as text, empties script addresses, serves SVG and HTML as downloads, and forbids script by policy.
- **S7** The console sends its token in a header, never a cookie, and forgets it when the tab closes. A viewer sees no buttons and no conflicts.
- **S8** CSV puts an apostrophe before a key or actor that a spreadsheet would run or convert, and terminal output spells out control characters. Hooks run with no shell.
- **S9** Sizes are accepted up to their limits and refused beyond: 4 MiB of data, 32 MiB of content, 1 GiB files, 1,000 links, 2 MiB of Lorewiki text, 16 KiB API bodies.
- **S10** Slow clients tie up at most 288 MiB in a process, and one that stalls for 60 s is dropped.
- **S11** Once an authority is out of a process's `ca_file`, its earlier connections to other harness processes end within 11 s.
- **S12** (changed) The harness runs with only the documented PostgreSQL grants, except for a first `adopt`, the upgrade to 0.7.0 and the restore of adopted tables. No other role can read its revisions or sealing keys, or run code as it.

## Stated assumptions

- **U1** All writes go through the guard, and no superuser turns triggers off.
- **U2** `fsync` is honest, and the stores are set up as documented, including what `check` cannot test.
- **U3** A database that goes backwards also restarts, or has its tables made anew.
- **U4** Monotonic clocks run within 6% of each other. Cassandra's wall clocks agree within a second, unless its internode timeout is off.
- **U5** The journal loses one place's disks at a time, and a lone site keeps its disk. No two keepers share a name, and none is rolled back with its memory.
- **U6** Stores are reached over TLS or a private network. Whoever the authority signs for is trusted, and any guard client may touch every key.
- **U7** A store that exits is started again.
- **U8** `--confirm-down` is true, and nothing forges the orderly close of a guard's connection to its keepers.
- **U9** (changed) PostgreSQL is 16 or later, with no transaction pooler. Shards and slices never change in number.
- **U10** (changed) An adopting application uses one shard, and writes at `READ COMMITTED` or `REPEATABLE READ`. It reads the primary after asking the guard, or through the gateway. Behind the gateway, the standby gets no traffic.
