# Changes by release, in full

The [changelog](../CHANGELOG.md) gives each release's upgrade steps and what users will notice. These are the longer lists, as they were written
at the time. [bugs/](bugs/README.md) has a page for each fix.

## 0.7.0

### Upgrade steps

- **This upgrade stops the site,** and later ones need not. [Deployment](../docs/deployment.md#upgrade) has the steps. The wire is now `siteswitch/4`, and the caches start cold. Earlier releases refuse the keepers' files afterwards.
- Copy the new `alerts.yml` and `patroni_takeover.py`. Copy the new HAProxy files, or add `option abortonclose` to your own. Two balancers on one machine need different peer ports. Change all that share a host name before the next move, since they keep a new cookie.
- Write a secret as `env:NAME` or `file:PATH`. A placeholder such as `${NAME}` was taken literally and is now refused, so replace any token that was one.
- If the application runs only at the writer, log in once through the standby's gateway before a switch, as a `before` hook can, or add `--accept-untried`.
- Have scripts accept a null `at_risk_keys`, which `status` gives while the standby or one of its stores is silent.
- An adapter of your own for rows must add `linking`, accept `commit(..., patient=)`, and keep `End.reason`. It should add `act_for`, and needs `copy_in_life` to carry adopted tables.
  In one for bodies, `list_stamps` becomes `list_tokens`, or else it is compared by names only. A cache's `reset` must leave a notice.
- Have clients keep their connection open until a write is answered. One that hangs up, or closes its sending half, may now have its write withdrawn.

With adopted tables:

- First finish any migration, with its `adopt`. Make the harness's role a superuser at both sites until `check` passes.
- **Before it,** see whether another role may create in `public` or an adopted table's schema, or owns a function or an operator there. PUBLIC may, in a database first made on PostgreSQL 14 or earlier.
  Revoke that, or `ALTER FUNCTION ... SET search_path` on each function that the tables' checks, indexes, domains, defaults or generated columns call. Otherwise such rows do not reach the standby, and `check` names the function.
- The next `adopt` takes each sequence that no column owns and that `adopt.tables` matches. It then counts by 2. Put any other in `adopt.leave_out`.
- Put extensions' tables, such as `spatial_ref_sys`, and foreign tables in `adopt.tables` or `adopt.leave_out`. Run `adopt` once if a table has a stored generated column. A switch is refused until then.
- Pass `expect_read` the connection that will read, or use `view()` for the cache's tokens alone. Give `guard.transaction` its `isolation` and `locks`, in place of beginning the block with those statements.
- Have a migration on a direct connection `SET siteswitch.migration = on` before it drops a constraint, unique index, trigger, policy or rule.
- Run `adopt` between migrations that reuse an enum's label or a composite's attribute.
- To change a generated column's function, make another and use `SET EXPRESSION`.
- Add `siteswitch_twins` to the filter for dumps, as in [Adoption](../docs/adoption.md).
- **Before it,** allow the login in `gateway.caches` to run `INFO` and `CLIENT`, or the gateway passes no query, and `ACL SETUSER` too.
  Then log the application in to its cache as `siteswitch-dbN`, as [the gateway](../docs/gateway.md#the-cache) describes. `check` fails until then.
- Start an application through `siteswitch run` if it keeps rows in its own memory, or takes an advisory lock as it starts.
- Keep table locks at the standby under 30 s. A transaction that keeps arriving rows out is ended once it is 30 s old, or 5 s in a failover. Outside a failover, a change of schema at work is waited for.
- In Django, open psycopg's pipeline inside `atomic`. The query of a `WITH HOLD` cursor may write nothing.

### New

- [A new site or witness](../docs/new-site.md) takes an old one's place under load, with `place add`, `place replace` and `place remove`. `rekey` replaces the sealing keys, and `upgrade --finish` ends a rolling upgrade.
- `arm` allows one failover with no operator, within a loss that is agreed beforehand. It is off until then.
- `init --hosts` writes [a whole deployment](../docs/deployment.md#install) from one inventory.
- A power cut loses no acknowledged upload while the standby keeps up. With `at_risk_seconds`, uploads are refused while it does not.
- PostgreSQL 16 and 17 work, and the sites may differ. The harness's role needs fewer rights.
- `TRUNCATE`, unlogged tables and sequences that no column owns can be adopted. `migrate` runs a migration tool at both sites, and a hook's `health` makes a move wait for the application.
- The gateway has `--workers`, serves [public files](../docs/gateway.md#public-files), and can take files of 5 GiB.
- Rows and content can [replicate by the journal](../docs/stores.md#replicating-by-the-journal), with no subscription and a Cassandra for each site. The default is unchanged.
- A write's answer gives `Siteswitch-Epoch`, and a marked read may name it, as may `guard.expect_writer`. Callers that name none stay safe.
- `bench pause` has `--load peak` and `--troubled`, and counts unserved writes. `bench fleet` runs at the product's defaults, so `--repair` has become `--no-repair`, and it shows where the time went.

### Changed behaviour

- A put over `carry_bytes` takes a third round trip, and waits about 1.5 s before it goes bare if the standby has just begun to trail. The standby's auditors hold up to 8 GiB each of such uploads in temporary files.
- A conditional put with no rival takes one round trip. While its first try is open, a resend whose condition fails gets 504, not 412.
- A switch aborts after its fence only on evidence of a loss, or if a store stays silent for 3 s. A slow standby cell that trails by 10 s fails `?prompt`.
- A healthy replica takes over from a primary whose host keeps over 60% of its time, and a starved auditor leaves its work to a neighbour.
- A report reads only a sample of the bodies that a watermark vouches for, and all if one fails. So a single body that has since vanished is listed only once the stores have been compared.
- `rejoin` ends once the old site holds the repairs, and does not wait for later writes.
- After a move, puts and commits no longer wait for the old writer's read leases. Deletes still do. The gateways of a writer that is cut off hold their reads after about 0.4 s.
- A switch lets admitted writes finish before its fence, and `write_pause_seconds` includes that. A failover opens writes once half of its cells are ready, and the others' requests wait.
- Only writes of the same key queue for each other's locks. Past a store's capacity, a guard admits what that store has lately answered and refuses the rest at once. A put or delete ends within 20 s, and 1 s more for each MB.
- An auditor reads only its own cells' records. A failover's comparison reads the rows beside the listing. Ten million files take about 430 MiB, up from 140.
- `/serving?prompt` fails while a slow store has left a process mostly unfilled.
- A commit takes one round trip, or two if it deletes or changes a schema or a left-out table. No read waits for a commit, and a failover keeps whatever any query has shown.
- A commit that got no answer may take effect at a failover or a restart. Only its adopted rows do. An error after it was journaled is an unknown outcome, unless both sites hold its refusal.
- REPEATABLE READ may write. `guard.transaction` keeps its connection's level, so a write is refused where that is SERIALIZABLE.
- The standby grants no advisory or row lock, nor a table's lock above `SHARE`, except to a migration. A move ends the sessions that hold advisory locks. A transaction that writes there cannot read `pg_sequences`.
- A `DELETE` that bypasses the guard is refused even if it matches nothing. Django's raw `COMMIT` goes through the guard.
- A site that lacks a rule of a table, a migration that reused a column's name, or the writer's generated value serves no tables, and says why.
- A switch needs the new site to run each kind of guard that the writer does. Its hold and its fence get 45 s at most, which leaves time for its way back, and it always goes back from a site that fails its trial writes.
- A row that an earlier release wrote, and that a failover missed, is treated as if it followed a delete.
- gunicorn's queue is shed only while it stays long. `SITESWITCH_SHED_BACKLOG = False` turns that off.
- `adopt` ends `refused` only if it changed nothing. `--observe` also lists refused isolation levels, oversized transactions and `WITH HOLD` cursors.
- `check` advises no restart that would stop the site. It names `synchronous_standby_names = '*'`, a cache that saves to disk, a bucket that refuses large uploads, and more wrong addresses.
- A failover's comparison of a cell's own bucket stores its place every 15 s, so another auditor carries on from there. Other auditors share a slow one's part of the content.
- A deployment with nothing to do polls less, and wakes at the first write, order or fault. A put no longer waits 3 s for a frozen scribe while a spare is taking over.
- A switch takes late writes from the journal, its check calls again only the guards that have failed it, and adopted tables no longer add round trips to its pause.
- `lab add-witness` is now `lab add witness --witness`.
- `bench scale` and `bench fleet` lose whichever site writes, before their switches, so `--lose` is gone. `--limit-s all` bounds the whole run.
- The loggers `siteswitch.guard.http` and `siteswitch.gateway` are now under `siteswitch.frontends`.

### Lost data and wrong answers, now fixed

- Django's `cursor.stream` lost its write in autocommit, and a failover could lose a routine's `setval`.
- `guard.transaction` lowered REPEATABLE READ to READ COMMITTED, which could lose an update. Django could cache a deleted row from an old snapshot.
- A program's own connection could read a deposed primary, or a commit that a failover then undid.
- A table's owner could run code as the harness's role, and a role that may create functions could run them as a table's owner.
- A switch left an extension's tables behind unnamed, and could pass without deletes that a rejoin had upheld.
- Behind HAProxy, an abandoned delete could remove a later save, a reload hid clients' own writes, and `/metrics` could be reached by another spelling.
- An edited page could be served while its file was lost, and a restarted cache could serve the application old entries.
- A refused S3 copy could take effect, and a file's date could go back.
- After both sites had gone on alone, the one that rejoined could lack an acknowledged put or transaction.
- Giving up a site just after the writer's database was restored could lose acknowledged transactions and deletes.
- A put whose client had hung up could replace that client's next one, and a switch could pass over a store that one auditor lacked.
- A site that had rejoined by a full copy could list replaced writes as lost.
- A switch could open on a store that had been restored during a very short outage.
- A switch could lose a `setval` whose transaction committed just after the fence.
- After a restore from `pg_dump`, an extension's adopted table could serve a fresh installation's rows.
- `report --search` missed all but the last actor whose put of a key had lost its body, and a file's date could go back when a put raced its repair.
- `status` understated the keys at risk, and the console hid what it did not know.

### Faults that stopped the work, now fixed

- A lost site's host names could stall a failover, and its unfinished puts or a late call of its rejoin could stop the new writer.
- Rows of many tenants stalled the standby, and a thin link kept it from catching up on carried puts.
- Recent patch releases of Python made a PostgreSQL URL fail if it listed several hosts and one was an IPv6 address.
- A switch that had to go back could stop writes for over a minute, if its hooks were slow or its controller was lost. A client's lock at the standby held up a failover.
- The first `adopt` could deadlock with a commit.
- Switches that waited for each other lost their order, and hooks could hold a failover past five minutes.

## 0.6.1

### What the fixes cost

A switch's median pause is 0.49 s, where 0.6.0's was 0.27 s, and a SQL gateway answers half as many reads a second. [Performance](../docs/performance.md) has the figures.

### Deletes and resends

- A transaction that runs a `DELETE` on an adopted table waits for the readers, and is refused at a site that writes alone, though it matched nothing.
- A delete is called refused only once that is safe, which can take 4 s. A cancelled commit holds up no other.
- The rejoin replays each missed transaction that still fits, whole, and locks its tables meanwhile. Any other stays whole as conflicts, and the rows that it deleted are withheld. That includes a row that it inserted again with other values. So one changed row makes a conflict of each row of a large delete. `conflicts resolve` refuses a choice whose cascade would decide another conflict.
- A resend undoes no later change after a give-up or `--accept-backup`. It can get 504 for two hours instead. A resend of a put that was replaced, or that never committed, gets no false 412.
- A client sees its own write just after a move. A failover that comes within 3 s of the fault acknowledges its first writes up to 3 s later.
- Django's kept connections and the gateway's sessions end once the primary has changed, and no process goes back to a deposed one or logs in there. `expect_read` ends its process's connections to one. A large transaction prolongs no takeover.
- The gateway, Django and `guard.transaction` show no commit that a failover can undo. Each read takes one more query, and just after anybody's commit it waits about a round trip between the sites.

### Lost keys and carried puts

- A key whose newest write is lost is unavailable, whichever release acknowledged it, until it is repaired, replaced, deleted or given up. So are a listing that comes to it, a page that lists it, and a key whose newest write is a conflict. Another upload does not stand in for a lost one.
- A key that is given up with nothing left gets a tombstone, and a delete removes the bodies of its key's lost writes. A lost put whose resend succeeded is not given up.
- Repairs are carried too. The scrubber and the full copy take bodies from parcels. A report counts its writes as well as its keys.
- A put is acknowledged early only while all three places answer, and otherwise takes two round trips. One that an incomplete failover left out becomes a conflict.
- A carried page of over 1 MiB hangs no failover and blocks no switch. Recovery tries every parcel before it gives a body up. Keepers check their parcel files, and a process waits while its parcels are still arriving over a thin link.
- A put whose parcel is late, or cannot become safe, is marked bare. Puts go bare until the other site has held the sealing key.
- A transaction that a failover left out no longer counts as replacing an acknowledged row.
- The keys at risk include pages that list one. A report's search finds a write behind its key's line. A rebuilt site gets the conflicts, and a shard that a failover left behind stalls no other.

### Adopted tables and the SQL gateway

- The application's functions run as the table's owner. In one measurement on a busy machine, that took a commit from 52 to 97 ms where an index has such a function. Every commit makes two more queries, and no role that can dump the database can pass for the guard.
- A generated value that differs between the sites is named, and refuses a switch. A CHECK that no longer holds keeps out no committed row: the standby locks the table briefly, and makes it `NOT VALID`. Only a role that can change a table makes it a draft.
- Rows are placed under the settings that wrote them, and one that the other site could not store gets 22000. No setting or subscription gets past the fence.
- A failover in a migration serves no draft, and `adopt` spreads none. After a rename, a computed default or a new table, the new writer serves no tables until the rejoin and a switch back.
- `adopt` honours `leave_out`, and checks foreign keys by their own operators. Whatever holds data and is not carried is named.
- A switch is refused if the application's role cannot log in at the standby. A rejoin withholds a row whose key a missed `UPDATE` gave to another row.
- `adopt` copies rows whose CHECK has stopped holding, and compares generated values that a migration computed or an earlier release wrote. `DISCARD SEQUENCES` hides no `setval` from a failover.
- Sequences travel as their own values, which adds a round trip to a switch's pause. So does a commit that moves a sequence and writes no row of its table. `lastval()` is left alone, and the standby refuses `setval` and row locks.
- Deferred triggers run in PostgreSQL's order. No success precedes a refusal, and a commit that may be kept gets only success or 08007.
- A session that keeps one of the harness's locks from others is ended after 3 s, and a large commit whose client freezes after 15 s. The standby waits for a migration's transaction. `ADD PRIMARY KEY` works on a table with an added key.

### Django

- A `QuerySet.delete` that finds nothing is a write, and deleting an absent file leaves a tombstone. Both wait for the journal, and are refused at the standby.
- Files can be deleted after an incomplete failover. A small replacement is carried, so its bytes go to the keepers twice. A refused one is removed, and a lost one is never called absent.
- Under gunicorn, no request runs once its client has given up, since it could replace a later write. Once clients give up in the queue, its older half gets 503.
- In autocommit, a call commits through the guard after a comment, anywhere in a query, as `pg_catalog.setval`, and by `cursor.callproc`. A raw `COMMIT` that the database refuses raises its error.
- Raw SQL after a `SET`, or in a `DO` block, is noticed. The cache keeps no stale entry from `add`, a repair voids what it outdates, and a rollback miscounts nothing. Under ASGI a hang-up undoes the request, and a task may outlive its view.

### The S3 gateway and adopted buckets

- A copy onto itself undoes no racing change, and an abort waits for a completion. A resend gets its first answer, and a first try goes through after an incomplete failover.
- A completion's checksums are checked, and it has a `Location`. `partNumber` works. `Content-Range` on a write, and a presigned signature in a header, are refused. A repair dates a file anew, and a put reads its key once more, so that it is dated no earlier than the file that it replaces. Checksums and redirects are kept.
- `adopt` copies folder markers and replaced headers, at one more request for each file. `--remove` works before any `adopt`, and writes over no headers that old code has replaced, and a rebuilt site remembers the bucket.
- `adopt` and `--remove` name a file whose same bytes the gateway and old code put under different headers. `--remove` also names one whose headers the store has altered. It then ends `needs_attention`, but lets go of the kind.
- A site whose application's cache cannot be emptied is not ready. While the cache refuses the gateway, no query passes.

### Operations

- A half-restored database, or one whose adopted table was made anew, serves and commits nothing. A new deployment takes writes however late its auditors start.
- An adopted table that a failed `COPY` of `pg_restore` left empty gets its rows back. A standby that has just been restored shows no transaction without an earlier one.
- No process deadlocks as it exits while connecting to Cassandra, and a cancelled listing no longer breaks a process's S3 client. A command whose order comes before the auditors have upgraded the database waits up to 120 s for that.
- Without the writer's records, `report` and `conflicts list` end `unknown`, `history` is marked incomplete, and `status` has no counts. The API does not refuse an order that goes on. `check` covers every setting, and an alert fires for a site that is left rejoining.
- `resume` hooks run after a controller restarts or the new site dies, no hook or job outlives what began it, and a dry run runs none. A successor goes on with a failover, and an abort restarts jobs.
- A give-up says what it may lose and what it lost, and is refused if its site has come back since the operator was asked.
- A database that is restored to before a change of a table's constraints, types, defaults, triggers or policies serves nothing until that is run again.
- With one shard silent, the console and `report` give the others' part, marked incomplete. `explain` names a page's missing file, and says when it lacks the writer's records. A viewer's report lists no conflicts, and an export that would omit some gets 403.
- `at_risk_keys` is null while the other site is fenced or rejoining. `check` names a schema that is not upgraded, and the way out when two places have lost their keepers' disks. A job ends on time though its warden is frozen.
- A successor goes on with `--accept-backup`. A switch's pause counts a hold whose controller died, and `check` names a hook that can never run.
- Empty keepers at both other places vote again beside a site that writes alone. After an upgrade from 0.3.0 in an emergency, transactions commit while the old site is down. That site cannot open them if the writer is lost for good before it answers.

## 0.6.0

### Changed behaviour

- A switch and `check` wait for slow stores and guards, and no longer go by their earlier answers. A process that is forked just after a blocking guard has closed no longer hangs.
- With `PYTHONUNBUFFERED` set, a `report` into a pipe no longer drops lines when it is stopped and continued.
- Writes resume sooner after a [primary or a scribe fails](../docs/failures.md), and are hardly slower while a cache node is away. The new HAProxy files end a dead machine's requests, and take editors' reads off a slow process.
- A slow auditor no longer holds up a switch or a failover. `bench death` needs HAProxy, also freezes and slows nodes, and names each row by role and fault.
- A slow shard no longer delays the other cells' repair. A light load of writes is no longer refused over a few late answers or a busy machine.
- A failover restores carried bodies while it promotes their rows. After an outage of the standby's stores, keys are served sooner, and writes open a little later.
- A write may name its [actor](../docs/guard.md#actors). Reports and conflicts show it, in CSV as a new last column.
- [`siteswitch rehearse`](../docs/commands.md#a-rehearsal) does all of a switch but the fence.
- [`siteswitch run`](../docs/deployment.md#jobs) keeps a job running at the writer alone.
- `status` and the console show each cell, each problem's fix, and the one action that would help. A switch's dry run is refused if the writer could not fence.
- A running step names what it waits for, and a repair counts only the findings that it has ended. The console offers a rejoin before a giving up.
- `history` lists each `adopt`, which takes `--why`.
- Hooks have an `order`, may take over 60 s, and can [hold requests at HAProxy](../docs/monitoring.md#holding-requests) during a switch.
- [`siteswitch gateway`](../docs/gateway.md) serves adopted tables and files to an unchanged application, as PostgreSQL and S3 would. It also runs its migrations at the standby, and empties its cache after a move.
- PostgreSQL's role [need not be a superuser](../docs/stores.md#postgresql), except for the first `adopt`.
- An adopted primary key may be of `char(n)` or `bytea`, and have 1,024 bytes. `adopt --add-keys` gives one to a table that has none.
- Among many cells, a failover, its repair and its comparison do far less work. In a report of very many lost rows, `stores` may name a store that has the body.
- A failover repairs whatever needs no rejoin, unasked. A script that expects every line to stay open must pass `--no-repair`.
- Puts of up to 256 KiB are [carried in the journal](../docs/concepts.md#carried-puts), and a failover loses none of them. Keepers, the witness's too, hold up to 4 GiB of their sealed data. `carry_bytes = 0` turns it off.
- Calls between places are compressed, so an idle site needs a tenth of the bandwidth, and a thin link no longer stops writes.
- A put that has a condition, is not carried or has no witness is acknowledged only once its outcome is safe, which takes a second round trip. A put that is in flight as its site is cut off gets 504.
- A keeper whose machine restarted while another place was silent counts for nothing until that place answers, or is named in `--confirm-down`. The upgrade counts as such a restart.
- A rejoin closes the puts that never committed, though keepers have rebooted, if every place answers. A restart or a restore raises fewer false alarms. A full copy ends though a table keeps growing.
- After an incomplete report, a write with an idempotency key [may get 504](../docs/guarantees.md#going-on-alone) until the rejoin.
- A lost key whose earlier revision neither site has any more answers 503, not 404, until it is repaired.
- A second restore no longer splits the sites over a refused delete, and neither a refill nor a later failover leaves a finding open for a write that had been replaced.
- The standby renders a busy page whose content is still on its way, where it waited or answered 503.
- A resend gets 504, not 412, while its lost first try may still be replayed.
- An adopted table cannot be attached as a partition, and its sequences get `CACHE 1`.
- A Django transaction that only deletes a file takes two more round trips. A request whose database dies gets 503 or 504, not 500.
- A process keeps to three Cassandra hosts, and among many shards to one connection for each that it seldom calls. An overloaded store goes on storing, and the balancer passes over a starved web process.
- The harness's cache is emptied at the first start. `check --rolling` allows only processes that have yet to load a changed file.
- A killed or slow scribe is replaced in about a second (`detection_seconds`), and a frozen reader or relay holds deletes for 1.5 s. A dead shard leaves the other cells their caches. `check` names a transaction that has been open for 15 minutes.
- New: `unprotected_tables`, `guard.expect_writer`, `bench fleet`, `bench cell`, `bench centre`, `lab pack`, `lab layout --run` and `lab join --wal-dir`.

### Lost data and wrong answers, now fixed

- A site that went on alone could apply a conditional delete that had lost a race with an acknowledged put.
- A replay that a restore interrupted could be taken for done, and its stranded write dropped.
- After a second fault, a repair could undo acknowledged deletes, overwrite newer edits or discard a lost one. `--give-up-on` could delete a newer upload, and `--keep stranded` could cross a delete.
- After a snapshot of a keeper and its database was restored, an acknowledged put could go unreported, and an old writer could go on as if there had been no move. After an incomplete report, a resend could overwrite a later write.
- A restore from before a rejoin could undo the deletes, and forget the idempotency keys, that only the rejoining site had known.
- A page could be served without a lost file that it lists, while a delete of that file was undecided.
- A site could answer 404 for a revision that it had collected, keep a write that the writer had refused, or serve half of an adopted transaction after a restore.
- An adopted column could be converted twice, a cached sequence could repeat a number, and a bucket that was adopted again could serve deleted files.
- `abort` could say that it had ended a switch that went ahead.
- A repeated `DELETE` or `ON CONFLICT DO NOTHING` could be acknowledged, and then undone by a failover. A write that matches no row now waits one to three round trips.
- Django could leave a file's delete or replacement undone, and its cache could serve a deleted row.
- Patroni's watcher could promote an old disk. Edits were stale after a cache node's name moved. Behind the standby's balancer, editors did not see their own writes.

[journal/bugs](bugs/) has these and the lesser fixes.

## 0.5.0

### Changed behaviour

- `guard.transaction` inside another block, or after `BEGIN`, is a savepoint and does not commit.
- A transaction that began at the standby is refused, unless it called `expect_write` first. Every migration of adopted tables needs its `adopt` before a switch.
- A Django view that has written and then catches a database error outside `atomic` gets 500. One that returns 500 without raising is committed.
- In Django, a kind that has both a public and a signed storage needs signed URLs. Of two overlapping replacements of a file, one gets 409.
- A switch holds back the largest writes until the standby has caught up, and waits for Django's `on_commit` work.
- `--give-up-on` abandons no standby that still partly answers.
- The order in which a file lists nodes means nothing. A new deployment opens its first epoch only once both sites' databases answer.
- A report's lines end with `time` and `action`, in CSV too. On a terminal `conflicts show` prints a diff. `status` has `writes`, and `history` gives `unknown` for an unfinished operation whose site is silent.
- New: a watcher beside Patroni, the guard's listing of keys, and `lab layout`.

It also fixed many ways to lose data or give a wrong answer. [journal/bugs](bugs/) has a page for each.

## 0.4.0

### Changed behaviour

- Each adopted transaction travels whole in the journal, for a second round trip. Lost ones are not replayed: rows that 0.3.0 left stranded become conflicts.
- A database that restarts serves nothing until it has been checked.
- A switch is refused unless the new site is ready. A failover is not refused for a silent store.
- A keeper's file has checksums, and 0.3.0 refuses it.
- New: held reads, cells, a bucket for each shard, rendering at the standby, and changing certificates and tokens with no restart.
