# The journal of decisions

Each page records one problem: how we knew of it, the options and their numbers, what we chose, and what we got wrong.
Pages speak of the code as it was then, and the [manual](../README.md#manual) of how it is now. The
[glossary](../docs/concepts.md#glossary) and [the internals](../docs/development/internals.md#terms) have the terms. The folders hold the scripts and patches behind the figures.

To see why the system has its shape, read the first four. [bugs/](bugs/README.md) has one page for each bug that the checks since 0.4.0 found: who found it,
how it showed, its cause, the fix, its cost and its test. Those checks numbered theirs K1 to K342, the console's C1 to C12, and failed runs L1 to L6.
[unfinished/](unfinished/README.md) says what the latest fixes leave. The checks under Evidence found later faults, which have no number.

## The protocol

| Page | What it decided |
| --- | --- |
| [research](research.md) | What to take from other systems on fencing, watermarks and tombstones |
| [one-chain](one-chain.md) | The journal is one chain, and a planned switch needs no election. |
| [loss-states](loss-states.md) | Each lost write has one typed state, and no rule reads a sentence. |
| [armed-failover](armed-failover.md) | A failover can be allowed beforehand. It counts its loss before it opens. |
| [uploads](uploads.md) | A large put is acknowledged once the standby has it. |
| [new-site](new-site.md) | A guest fills with no vote, and then trades places in two entries. |
| [rolling-upgrades](rolling-upgrades.md) | A level in the journal says which release's rules hold. |
| [findings](findings.md) | A finding has one table of transitions, and damage that comes back opens its line again. |
| [checksums](checksums.md) | A keeper checks all that it reads, and mends a damaged file from one peer. |
| [cell-by-cell](cell-by-cell.md) | Each cell is promoted, reported on and repaired by itself, and a failover answers in time whatever hangs. |
| [first-starts](first-starts.md) | The first writer has a watermark before the journal has an intent. |
| [read-leases](read-leases.md) | Deletes travel with the read leases, so none waits for a lagging store. |
| [certain-deaths](certain-deaths.md) | A killed guard's lease and a killed primary's key are given up at once, and never on silence. |
| [losses](losses.md) | A failover writes its losses into the journal, and `rejoin` does not compare the sites. |
| [each-write](each-write.md) | Each lost write has its own finding, and is dropped only on a record of how it ended. |
| [receipts](receipts.md) | A site's own keepers proved that a put was never acknowledged, until the next page replaced that. |
| [acknowledging-later](acknowledging-later.md) | A put is acknowledged only once its outcome is safe. |
| [acknowledgements](acknowledgements.md) | What an answer may claim has one home, which every way in calls. |
| [leads-on-adopted-tables](leads-on-adopted-tables.md) | Three reports that needed no change. |
| [safe-intents](safe-intents.md) | A transaction's safe intent is its decision, so whatever a database shows is safe. |
| [safe-reads](safe-reads.md) | Replaced by safe intents: a read of adopted rows waited, after its query, until the commits that it can have seen were safe. |
| [one-authority](one-authority.md) | A refused resend bars its other tries, and the scribe dates each file. |
| [fenced-calls](fenced-calls.md) | Each call that changes the other site's rows names its epoch. |
| [old-data](old-data.md) | What earlier releases left unmarked is doubted. |
| [host-names](host-names.md) | Each host name is looked up apart, so a lost site's names hold up no other. |
| [leads-on-deletes](leads-on-deletes.md) | What became of the recorded leads on deletes and takeovers. |
| [missed-transactions](missed-transactions.md) | A missed transaction is replayed whole or kept whole, and what it deleted is withheld. |
| [basis](basis.md) | Every write has a basis, and the database refuses whatever crosses a later write. |
| [releases-do-not-mix](releases-do-not-mix.md) | An upgrade stops the site. |
| [undone-writes](undone-writes.md) | Nothing rests on a write that a database's takeover has undone. |
| [abandoned-histories](abandoned-histories.md) | What becomes of a history that an operator gave up, or that two places overruled |
| [orders-that-meet](orders-that-meet.md) | Orders that overlap, are repeated or are taken over end as they say. |
| [store-states](store-states.md) | Each store of each shard has one state and an incarnation, and a restarted database's word proves no refusal. |
| [pulse](pulse.md) | Replaced by store states: the scribe wrote to each database ten times a second, to notice one that had gone backwards. |
| [trade-offs](trade-offs.md) | The handoff and Cassandra's own replication stay, each measured against its alternative. |
| [the-drain](the-drain.md) | Who copies the last files in a switch, and when to fence |
| [when-to-fence](when-to-fence.md) | A switch predicts its pause from what is left, and accepts a longer one only as its timeout nears. |
| [late-writes-in-a-drain](late-writes-in-a-drain.md) | A switch among uneven cells takes its late writes from the journal, and what adopted tables add to its pause |
| [holding-writes](holding-writes.md) | A switch makes a backlog shrink by holding back the largest writes, and not by making them wait for both sites. |
| [forty-shards](forty-shards.md) | The auditors drain their own cells, and the fence sends the last writers on, so the pause does not grow with the shards. |
| [going-alone](going-alone.md) | When one site may write with no other place, and what it must then keep |
| [long-outage](long-outage.md) | What is kept while a site is away, and what happens when the disk fills |
| [rolling-restart](rolling-restart.md) | How a scribe stops without failing a write |
| [living-with-it](living-with-it.md) | Missing files in an admin, migrations at the standby, `pg_dump`, and what a report says of each write |
| [status](status.md) | `status` asks two places, so that its zero is true. |
| [readiness](readiness.md) | One verdict on a site, who looks for it, and how a move tries its new site |
| [wire](wire.md) | The nodes speak a small protocol of their own, not gRPC. |
| [carried-puts](carried-puts.md) | Small puts travel to the keepers beside the chain. |
| [lost-keys](lost-keys.md) | A key whose newest write is lost is unavailable. |
| [repair-at-once](repair-at-once.md) | A failover starts every repair that needs no rejoin. |
| [one-home](one-home.md) | Each rule of recovery is written once. |
| [one-bad-shard](one-bad-shard.md) | A dead shard leaves the other cells their caches. |
| [quicker-detection](quicker-detection.md) | A dead or slow scribe, relay or reader is passed over sooner. |
| [slow-auditors](slow-auditors.md) | One function chooses an auditor, and passes over a slow one. |
| [journal-or-replication](journal-or-replication.md) | The journal can replace the stores' replication, which stays the default. |
| [waits](waits.md) | A marked read names its epoch, so no put waits for the old writer's leases. |
| [one-applier](one-applier.md), [what-the-standby-lacks](what-the-standby-lacks.md) | The followers, the drain and the promotion apply the journal in one way, and skip what is done. |
| [tables-of-steps](tables-of-steps.md), [the-way-back](the-way-back.md) | Each move is a table of steps, and how a switch goes back |
| [obstacles-at-the-standby](obstacles-at-the-standby.md) | A lock or a hung function at the standby is ended. |
| [failing-nodes](failing-nodes.md), [absent-cache](absent-cache.md), [starved-shard](starved-shard.md) | What one dead, frozen or slow node costs |
| [quicker-takeovers](quicker-takeovers.md) | Three older faults that they showed |
| [last-wrong-answers](last-wrong-answers.md) | Each known wrong answer of 0.7.0, with its fix or the attempt that failed |
| [one-horizon](one-horizon.md) | One rule says what may be erased, and nothing is until a repair has ended. |
| [one-rule-for-links](one-rule-for-links.md) | Reads, reports and repairs judge a link by one function. |
| [whole-guests](whole-guests.md) | A guest is ready only on its own comparison, dated after the last thing that could spoil it. |
| [slow-is-not-dead](slow-is-not-dead.md) | Work that grows with a backlog is judged by its progress, and not by a fixed timeout. |

## The stores

| Page | What it decided |
| --- | --- |
| [components](components.md) | PostgreSQL, Cassandra, S3 and Valkey, and a client library for each |
| [rows-replication](rows-replication.md) | Rows are an append-only table, carried by one subscription. |
| [rows-batches](rows-batches.md) | Each call to PostgreSQL is one statement. |
| [content-timestamps](content-timestamps.md) | Writes to Cassandra are ordered by chosen numbers, not by clocks. |
| [object-names](object-names.md) | How any key becomes a name that S3 stores accept |
| [store-endpoints](store-endpoints.md) | When to give up on a store's node and ask another |
| [store-tls](store-tls.md) | How the stores' ports are closed to strangers |
| [vetting](vetting.md) | A store is vetted again for as long as it is used. |
| [stamps](stamps.md) | A listing shows which files were replaced, without reading them. |
| [scrubber](scrubber.md) | One scrubber compares sets of hashes, and how fast |
| [vanished-bodies](vanished-bodies.md) | How the auditors notice a store that has lost some of its bodies |
| [audit](audit.md) | What an audit may judge and remove while writes go on |
| [collection](collection.md) | What had to change for disk use to level off |
| [real-stores](real-stores.md), [other-peoples-stores](other-peoples-stores.md), [assumptions](assumptions.md) | Where the adapters were wrong about real servers, and the fix for each |
| [cache-servers](cache-servers.md) | The journal names each cache node's server, so its name may move. |
| [database-takeover](database-takeover.md) | A database node leads only on evidence, and a silent one is given up in a second. |
| [overload](overload.md) | A store that is offered too much gets a narrower window. |

## Applications and operators

| Page | What it decided |
| --- | --- |
| [inventory](inventory.md) | One inventory gives each machine its settings, secrets and units. |
| [public-files](public-files.md) | A file is public only if its kind allows it. One command migrates both sites, and a move can wait for the application. |
| [older-postgresql](older-postgresql.md) | The same SQL runs on 16, 17 and 18, and rights are found by trying them. |
| [ordinary-sql](ordinary-sql.md) | TRUNCATE, unlogged tables and sequences that no column owns |
| [guard-forms](guard-forms.md) | One guard serves async code, blocking code and HTTP. |
| [exact-tables](exact-tables.md) | An adopted table is kept exactly, or a commit or a switch is refused. |
| [unverified-tables](unverified-tables.md) | A table that has changed is unverified until `adopt` has compared it. |
| [generations-of-adoptions](generations-of-adoptions.md) | What is adopted outlasts a restore of either database. |
| [django-answers](django-answers.md) | A Django request is answered by what became of its transaction. |
| [slow-clients](slow-clients.md) | How the web front bounds what slow clients take |
| [originals](originals.md) | A file copied from an adopted bucket is marked, and stands for the time before every write. |
| [cache-sources](cache-sources.md) | The Django cache believes only queries in which it knows every word. |
| [cache-lists](cache-lists.md) | Each process claims its list of cache nodes in the journal, so that a change to the list serves nothing stale. |
| [adoption](adoption.md) | Each row of an application's own table becomes a key. |
| [whole-transactions](whole-transactions.md) | Each transaction of adopted tables travels whole and sealed in the journal, and none is replayed. |
| [reaching-controllers](reaching-controllers.md) | A command races TLS handshakes, so a frozen controller is sent no order. |
| [console](console.md) | How the console signs in, and keeps users' text harmless |
| [defaults](defaults.md) | Which warnings became safe defaults, and which stayed |
| [refused-reads](refused-reads.md) | Why a busy or frozen web process answered 503, and which reads it refuses now |
| [web-server](web-server.md), [markdown](markdown.md) | Lorewiki's server, cache client and renderer |
| [newcomer](newcomer.md) | What four tries from a fresh clone tripped on |
| [short-manual](short-manual.md) | The manual is written from its readers' tasks, and leaves to an error what that error says. |
| [changes-by-release](changes-by-release.md) | The full lists of changes and fixes, which the changelog sums up |
| [rereading](rereading.md) | A limit on findings passed for all of them, and what else a last reading found |
| [balancer](balancer.md) | A client that has written reads at the writer. |
| [file-changes-as-notes](file-changes-as-notes.md) | A file's delete travels in its transaction. |
| [no-conversions](no-conversions.md) | `ALTER TABLE` may change no adopted value. |
| [gateway](gateway.md) | A gateway speaks PostgreSQL's protocol for unchanged applications. |
| [access](access.md) | Adoption gives no role more rights. |
| [confining](confining.md) | The application's code runs as its owner. |
| [proving-plain](proving-plain.md) | Only what is proved plain runs with the harness's rights. |
| [gateway-files](gateway-files.md) | S3 on the guard's files |
| [deferred-work](deferred-work.md) | Deferred triggers run before the commit, in rounds, as they would at it. |
| [failover-in-a-migration](failover-in-a-migration.md) | A failover puts a migrated table right if its rows can be known, and withholds it if not. |
| [s3-calls-at-one-instant](s3-calls-at-one-instant.md) | Copies, completions, aborts and their resends |
| [changes-that-run-twice](changes-that-run-twice.md) | Schema changes that run at both sites |
| [definitions](definitions.md) | Code, rules and the meaning of each column are watched in the transaction that defines them. |
| [what-writes](what-writes.md) | PostgreSQL says what a statement wrote and locked, and nothing is guessed from its text. |
| [twin-constraints](twin-constraints.md) | A twin shows each constraint's mode. |
| [cache-fences-itself](cache-fences-itself.md) | A restarted cache refuses the application until it has been emptied. |
| [ways-in](ways-in.md) | A switch needs the application's own way in to have been tried. |
| [actors](actors.md) | Saying whose work was lost |
| [rehearsals](rehearsals.md) | A switch without its fence |
| [jobs](jobs.md) | A job at the writer alone |
| [holding-requests](holding-requests.md) | Holding requests at the balancer |
| [cells-in-status](cells-in-status.md) | Each cell in `status`, and the action that would help |
| [deputies](deputies.md) | The separation of roles, which is built and has not shipped |

## Speed

| Page | What it decided |
| --- | --- |
| [where-the-time-goes](where-the-time-goes.md) | Each phase at the full size and in thin cells, beside the hardware's limit |
| [timings-of-0.7.1](timings-of-0.7.1.md) | Every alternating run of 0.7.0 and 0.7.1 |
| [comparing-in-five-minutes](comparing-in-five-minutes.md) | A failover's comparison has no brakes, and passes over slow machines. |
| [owed-bodies](owed-bodies.md) | A switch opens before the carried bodies are in their stores. |
| [emergency-at-size](emergency-at-size.md) | No slow cell is taken for a failed one in a report or a rejoin. |
| [starved-machines](starved-machines.md) | The scribe keeps off a starved machine, and a slow replica stays synchronous. |
| [real-sizes](real-sizes.md) | A load that surges, and what it showed of large puts and parcels |
| [timings-of-0.7.0](timings-of-0.7.0.md) | Every alternating run of 0.6.1 and 0.7.0 |
| [what-moves-still-miss](what-moves-still-miss.md) | The trace of each missed target of a move on one machine |
| [real-applications](real-applications.md) | Stock Synapse and Wagtail through the gateway, and what a commit and a read cost |
| [peak-load](peak-load.md) | A benchmark that shows the collapse |
| [collapses](collapses.md) | Commits go by sets, and a late store gets what it can answer. |
| [write-waves](write-waves.md) | A write is a state machine, whose steps a guard takes in waves. |
| [what-a-write-still-costs](what-a-write-still-costs.md) | The profile of a write, six attempts that were not kept, and the highest rates |
| [rest](rest.md) | A deployment with nothing to do rests, until any news ends that. |
| [sending-parcels](sending-parcels.md) | The scribe keeps no queue of parcels, and relays send their own. |
| [quick-comparison](quick-comparison.md) | The comparison reads the rows beside the listing. |
| [comparing-by-stretches](comparing-by-stretches.md) | A cell's comparison has a cursor, so another auditor carries on from it. |
| [flat-cells](flat-cells.md), [listing-rows](listing-rows.md) | What a cell does in a move, as the shards grow, and who counts the keys at risk |
| [unfilled-processes](unfilled-processes.md) | A balancer passes over a process that holds few of its pages. |
| [held-pages](held-pages.md) | Web processes hold their cell's pages and check only versions, and what slow clients may tie up |
| [notices](notices.md) | Held pages learn through the cache that a file which they list has gone |
| [reads-after-a-large-loss](reads-after-a-large-loss.md) | Why the survivor shed reads at the full size: a cell's two cache nodes were both emptied |
| [cheap-misses](cheap-misses.md) | Cold files, filling by rendering, and counting packets on small machines |
| [first-working](first-working.md) | The version that later ones are measured against |
| [figures](figures.md) | The runs behind the published figures, the failed ones, and earlier comparisons |
| [first-switch](first-switch.md) | Why the first switches pause longest, and why warming the guards was dropped |
| [bulk-repair](bulk-repair.md) | Missing bodies go back in bulk and cell by cell, and a failover decodes no write twice. One blob store is then the limit. |
| [transfer](transfer.md) | Every copy takes one path, under a window in bytes, and only if the store's own stream will not bring it. |
| [limiter](limiter.md) | One limiter for each store of each shard, and a download that breaks off proves nothing. |
| [catching-up](catching-up.md) | How catching up, failing over and repairing were made quicker |
| [repairing](repairing.md) | The auditors share reports and repairs, and a repair does not wait for the old site to catch up. |
| [finding-lag](finding-lag.md) | `lagging` asks the store about each file, and a million files are loaded through LMDB. |
| [promoting](promoting.md) | Where a failover with many lost rows spends its time, and what was removed or overlapped |
| [write-cost](write-cost.md) | Where a steady write's CPU time goes, why the cache client changed, and why larger batches do not halve it |
| [standby-reads](standby-reads.md) | A read at the standby waits for a body that is on its way. |
| [write-gaps](write-gaps.md) | What one failed node costs the writers, and what shortened it |
| [congestion](congestion.md) | Auditors back off from a slow store and keep their progress, and their lanes share one reader. |
| [saturated-link](saturated-link.md) | Replaced by the transfer: copies grew in number only while they were quick, and not until the journal suffered. |
| [scale](scale.md) | Relays, hot keys, and what 162 machines showed |
| [second-round-trip](second-round-trip.md) | What the fixes of 0.6.0 cost the main job |
| [earlier-figures](earlier-figures.md) | The measurements from before 0.6.0 |
| [comparison](comparison.md) | The same drill against the customary runbook |
| [soak](soak.md) | Memory over 72 minutes |
| [sick-machines](sick-machines.md) | A switch tells a slow store from a restarted one, and a starved machine gives up its roles. |
| [forty-cells-recovery](forty-cells-recovery.md) | What slowed the report and the rejoin of forty cells |
| [cost-of-a-cell](cost-of-a-cell.md) | Where a cell's cores go |
| [connections](connections.md) | What a process opens, among forty cells |
| [shared-content](shared-content.md) | Forty cells share one Cassandra without swamping it. |
| [fewer-calls](fewer-calls.md) | Fewer calls to the central roles, and fewer steps at rest |
| [carried-failover](carried-failover.md) | From a failover until every carried key is served |
| [release-timings](release-timings.md) | Every alternating run of 0.6.0 and 0.6.1 |
| [forty-cells-emergency](forty-cells-emergency.md) | Where forty cells' emergency spends its time |
| [busy-pages-at-the-standby](busy-pages-at-the-standby.md) | The standby renders a busy page whose content trails. |

## Evidence

| Page | What it decided |
| --- | --- |
| [checker](checker.md) | The promises are judged from what clients saw. |
| [independent-check](checks/independent-check.md) | A second checker, written without the source, covers the first one's blind spots. |
| [independent-check-adoption](checks/independent-check-adoption.md) | Adopted tables, buckets and schema changes, checked from the manual alone. |
| [strict-checks](strict-checks.md) | The judge and the simulator excuse only what must stop a site, and what that then showed |
| [eased-checks-of-0.6.0](checks/eased-checks-of-0.6.0.md) | Which eased checks were put back, and which were not |
| [loads](loads.md) | Loads with real sizes and lags, whose every answer is still checked |
| [drill-runs](drill-runs.md) | Every run of the long drills on the rewritten recovery, and the cause of each failure |
| [simulator](simulator.md) | The simulator replaces the event loop, and not the code. |
| [orders-found-by-seeds](orders-found-by-seeds.md), [repair-found-by-seeds](repair-found-by-seeds.md) | The simulator's finds in commands and in repairs, and the fix for each |
| [model](model.md) | What the Spin models cover, and the holes that they found |
| [customary-runbook](customary-runbook.md) | What makes the usual runbook a fair opponent |
| [the-climb](the-climb.md) | How a run over all keys is checked and lagged, and what four cells on real machines showed |
| [real-machines](real-machines.md) | What only separate machines and real power cuts showed |
| [races](races.md) | The kinds of race that make a test fail now and then, and how to make them show |
| [four-epochs](four-epochs.md) | The model with four epochs and a site that goes on alone |
| [safe-outcomes](checks/safe-outcomes.md) | An independent check of outcomes and elections |
| [the-basis](checks/the-basis.md) | An independent check of the repair |
| [bursts](bursts.md) | Disasters that meet bursts of resends |
| [0.6.0](checks/0.6.0.md) | The last independent check of the promises |
| [operations](checks/operations.md) | An independent check of restores, hooks and the upgrade to 0.6.1 |
| [six-fixes-and-spares](checks/six-fixes-and-spares.md) | An independent check of the core, of six fixes, and of sites with spares |
| [access](checks/access.md) | An independent check of roles and adopted tables |
| [core](checks/core.md) | An independent check of 0.6.1's core, from clients' records |
| [clients](checks/clients.md) | An independent check of the fixes to deletes |
| [django](checks/django.md) | An independent check of the Django package |
| [s3](checks/s3.md) | An independent check of the fixes to the S3 gateway and adopted buckets |
| [as-a-user](checks/as-a-user.md) | An independent check as a new user and an operator |
| [moves-of-0.7.0](checks/moves-of-0.7.0.md) | A recorded check of the shorter moves and of marked reads |
| [applier-copying-and-cells](checks/applier-copying-and-cells.md) | An independent check of the applier, of replicating by the journal, and of the comparison |
| [outside-scripts-of-0.7.0](checks/outside-scripts-of-0.7.0.md) | Which of the earlier bugs' scripts have run |
| [ways-in](checks/ways-in.md) | A recorded check through both gateways and Django |
| [where-the-features-meet](checks/where-the-features-meet.md) | A move to a new site by the manual, and 0.7.0's other features beside a guest |
| [reviews-of-the-last-features](checks/reviews-of-the-last-features.md) | What the reviews of 0.7.0's last features found, and which checks they eased |
| [last-reviews-of-0.7.0](checks/last-reviews-of-0.7.0.md), [promises-of-0.7.0](checks/promises-of-0.7.0.md) | The last reviews and records of 0.7.0, and what it promises |
| [long-checks](checks/long-checks.md) | How far the drills and the earlier bugs' scripts got |
| [changed-tests-of-0.6.0](checks/changed-tests-of-0.6.0.md) | Which changed tests are as strict, and which are not |
| [changed-tests-of-0.6.1](checks/changed-tests-of-0.6.1.md) | The same for 0.6.1 |
| [steady-ci](steady-ci.md) | Two pools of tests, on separate cores |
| [reserved-cores](reserved-cores.md) | Each lab waits for its cores, and prepared disks would gain nothing. |
| [layout](layout.md) | Which package each job has |
| [changed-tests-of-0.7.0](checks/changed-tests-of-0.7.0.md) | Which tests changed for 0.7.0, and which are weaker |
| [changed-tests-of-0.7.1](checks/changed-tests-of-0.7.1.md) | The same for 0.7.1 |
| [long-checks-of-0.6.1](checks/long-checks-of-0.6.1.md), [long-checks-of-0.7.0](checks/long-checks-of-0.7.0.md) | The fresh seeds and long runs of those releases |
| [what-is-not-promised](checks/what-is-not-promised.md) | Which known issues are no bugs |
| [known-losses](checks/known-losses.md) | An independent check of the redesigned commit, and of the fixes to adopted tables |
| [keys-and-moves](checks/keys-and-moves.md) | An independent check of 0.7.0's fixes to keys and moves |
| [rights](checks/rights.md) | An independent check of roles' rights in 0.7.0 |
| [gateways](checks/gateways.md), [table-fixes](checks/table-fixes.md) | Independent checks of the gateways, adopted buckets and tables |
| [links-and-own-connections](checks/links-and-own-connections.md) | An independent check of lost links, resends and a program's own connections |
| [operator-tools](checks/operator-tools.md), [the-runbook](checks/the-runbook.md) | Independent checks of the operator's tools and the runbook |
| [the-record](checks/the-record.md) | A recorded check of the core |
| [carried-puts](checks/carried-puts.md) | An independent check of carried puts |
| [lost-keys](checks/lost-keys.md) | An independent check of lost keys and missed deletes |
| [tables](checks/tables.md) | An independent check of adopted tables, migrations and restores |
| [safe-reads](checks/safe-reads.md) | An independent check of safe reads and missed transactions |
| [takeovers-and-balancers](checks/takeovers-and-balancers.md) | An independent check of clients under takeovers, and behind balancers |
| [the-last-changes](checks/the-last-changes.md) | An independent check of nine late changes, and the recorded check again |
| [structure-of-0.7.0](checks/structure-of-0.7.0.md) | Whether each change of 0.7.0 had one obvious place |
| [second-reading-of-0.7.0](checks/second-reading-of-0.7.0.md) | An independent check of 0.7.0's last changes and of the manual |
| [promises-of-0.7.0](checks/promises-of-0.7.0.md) | Every promise of 0.7.0 |
| [run-c](full-size/run-c.md) | The whole data and load |
| [second-climb](full-size/second-climb.md), [third-climb](full-size/third-climb.md), [fourth-climb](full-size/fourth-climb.md), [fifth-climb](full-size/fifth-climb.md) | The later runs toward the full size, and at it |

## The lab

| Page | What it decided |
| --- | --- |
| [link](link.md) | The link between places is a TCP relay, not `tc netem`. |
| [cassandra](cassandra.md) | The lab runs real Cassandra, with no stand-in. |
| [blob-store-fsync](blob-store-fsync.md) | One sync of Garage's index serves all the uploads that wait. |
| [patroni-last-copy](patroni-last-copy.md) | A former primary keeps its old copy until the new one is whole, and is promoted if that is the last. |
| [bulk-load](bulk-load.md) | The lab loads small data through the product's own adapters, and large data straight into the stores. |
| [full-size](full-size/README.md) | The steps and costs of the runs at full size |
| [first-runs](full-size/first-runs.md) | One full cell and forty thin ones, on real machines |
