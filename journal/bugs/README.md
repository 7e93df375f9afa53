# The bugs

Each page says who found one bug, how it showed, its cause, its fix and its test. It is listed by that test's folder.
`python journal/bugs/index.py` writes this page.

## tests

- [A program printed "Future exception was never retrieved" as it ended](complaint-at-exit.md)
- [The harness's own calls filled a thin link](idle-calls-fill-a-thin-link.md)
- [A write that was set aside from its row forgot its idempotency key](loss-forgot-its-idempotency-key.md)
- [A lost site's host names stalled the failover](lost-sites-names-stall-the-failover.md)
- [A name stayed silent after its server had come back](name-stayed-silent.md)
- [Taking an authority out did not end the connections under it](stolen-certificate-keeps-connections.md)
- [A stray cancellation ended a background loop for good](stray-cancellation-ends-a-loop.md)
- [A killed guard's will was sometimes not carried out](ticket-voids-a-will.md)
- [Puts failed between the replacing of a certificate and of its key](unused-channel-had-no-good-certificate.md)
- [The test of the upgrade failed now and then, with another test's settings](upgrade-test-took-another-tests-settings.md)

## tests/adoption

- [An abandoned copy or completion replaced a later put, or undid a later delete (K274)](abandoned-upload-replaced-a-later-write.md)
- [An aborted upload took effect](aborted-upload-took-effect.md)
- [Django took an absent file for a deleted one](absent-file-delete.md)
- [`adopt` and `reconcile` waited for each other after a column was dropped](adopt-and-reconcile-wait-for-each-other.md)
- [`adopt` drops an object's redirect](adopt-drops-redirects.md)
- [K163: `adopt` erased a table that was left out](adopt-erases-a-left-out-table.md)
- [`adopt` ignored an ACL that old code had withdrawn](adopt-ignored-a-withdrawn-acl.md)
- [`adopt` neither followed nor named old code's delete of a file that the gateway had written](adopt-ignored-old-codes-delete.md)
- [`adopt` dropped folder markers, and missed replaced headers](adopt-missed-markers-and-headers.md)
- [`adopt` timed out on a busy table's lock](adopt-never-gets-its-lock.md)
- [`adopt` reverted a row that a restored writer had taken](adopt-reverts-rows-written-after-a-restore.md)
- [K164: after a failover in a migration, `adopt` copied wrong values over right ones](adopt-undoes-a-migration.md)
- [A bucket that 0.3.0 adopted stayed without its headers](adopted-by-0.3.0-without-headers.md)
- [Writes through a new partitioned parent were acknowledged and never copied](adopted-table-becomes-a-partition.md)
- [A `bpchar` lost its blanks, and session settings stopped the standby or the commit](adopted-values-and-session-settings.md)
- [K157: one advisory lock stopped every write](advisory-lock-stopped-every-write.md)
- [A role that could create in a schema had its code run as a table's owner](another-roles-code-ran-as-the-owner.md)
- [K154: any user turned the fence off with one SET](any-user-turned-the-fence-off.md)
- [K162: an append-only table stopped the standby](append-only-table-stopped-the-standby.md)
- [An application remembered a user whom the other site had deleted](application-remembered-a-deleted-user.md)
- [An async view's other tasks went on after it was rolled back](async-task-outlives-rollback.md)
- [An async view deleted a file though its rows were rolled back](async-view-escapes-its-transaction.md)
- [`audit` passed while an adopted table differed](audit-skips-adopted-tables.md)
- [An auditor withdrew a table's change while it was being committed](auditor-withdrew-an-announced-change.md)
- [A query outside the guard can show a commit that a failover undoes](bare-query-is-unsafe.md)
- [A `cache.add` that followed no miss outlasted an eviction](blind-add-outlasts-an-eviction.md)
- [A busy counter voided the entries of requests that read it](busy-counter-voids-entries.md)
- [A reader's `add` outlasted an edit's `cache.set`](cache-add-beats-committed-set.md)
- [The cache served a row to the request that had deleted it](cache-after-own-delete.md)
- [Django's cache served deleted rows after a nested `reading()` or `migrate`](cache-forgets-sources.md)
- [The cache served a deleted file that its own replacement had read](cache-keeps-deleted-replacement.md)
- [The cache served a deleted file that was read with `guard().get`](cache-misses-key-reads.md)
- [The writer's Django cache served old text after an edit had evicted it](cache-outlives-its-eviction.md)
- [`adopt --remove` brought void cache entries back](cache-revives-after-remove.md)
- [Django's cache served a file's new bytes before their commit](cache-serves-uncommitted-replacement.md)
- [The cache served deleted rows that a command had stored from a thread](cache-warmed-by-threads.md)
- [Django's backend knew a call only by its usual spelling](call-was-known-by-its-spelling.md)
- [An adopted file lost its headers when its delete was called off](called-off-delete-drops-headers.md)
- [After a cancelled block, later transactions returned and committed nothing](cancelled-block-swallows-later-commits.md)
- [One conflict's cascade decided another](cascade-decides-another-conflict.md)
- [An auditor that was catching up undid a later `adopt`](catching-up-undoes-adopt.md)
- [A view that caught a database error got 201 for writes that were undone](caught-error-drops-unseen-writes.md)
- [The S3 gateway ignored a request for a file's checksum](checksum-mode-is-ignored.md)
- [A column that took another's name was served with the wrong values](columns-that-trade-names.md)
- [A commit that raced `VACUUM FULL` got 42501](commits-across-a-vacuum.md)
- [Composite types were compared by name alone](composite-types-were-not-compared.md)
- [A copy onto itself undid a racing put or delete](copy-onto-itself.md)
- [A corrected prefix counted as copied](corrected-prefix-counts-as-copied.md)
- [K175: deferred triggers ran too early](deferred-triggers-run-early.md)
- [Code that an owner adds while the harness plans a statement ran as the harness](definitions-that-race-a-plan.md)
- [A delete that followed a replacement's commit did nothing](delete-after-a-replacement-ignored.md)
- [Deleting a lost file in a request did nothing](delete-of-lost-file-ignored.md)
- [A lost Django file that was then deleted kept its name taken](deleted-lost-name-unusable.md)
- [As `pg_restore` began, the standby served rows whose deletes were acknowledged](deleted-row-served-during-pg-restore.md)
- [DISCARD SEQUENCES hid a setval from a failover](discard-hides-a-setval.md)
- [Django's `migrate` was refused at the standby that waited for it](django-checks-at-a-waiting-standby.md)
- [A counter in Django's cache outlived a delete](django-counter-outlives-delete.md)
- [The Django drill's `adopt` failed now and then](django-drill-failed-now-and-then.md)
- [Two faults of the fixes to Django's storage](django-file-fixes-regressed.md)
- [A Django file stayed when its request was rolled back](django-file-outlives-rollback.md)
- [Django guessed from a statement's text whether it wrote](django-guessed-what-writes.md)
- [Django ran a delete long after its client had given up](django-ran-abandoned-requests.md)
- [A row named the file that its transaction had replaced](django-row-names-replaced-file.md)
- [A refused Django request kept the rows of its other thread](django-thread-committed-apart.md)
- [A `DELETE` that matched nothing in a `DO` block did not wait](do-block-delete-did-not-wait.md)
- [A role with no grant could mark a table as a draft](drafts-by-any-role.md)
- [`pg_restore --clean` always failed for a dump from before an adopted table was made](dump-from-before-a-table.md)
- [A dump from before the first `adopt` left the tables unprotected](dump-from-before-adoption.md)
- [A role that could dump the database could pass for the guard](dump-gave-the-guards-secret.md)
- [An empty primary key raised `UnboundLocalError`](empty-key-raised-the-wrong-error.md)
- [An error quoted a commit that a failover then undid](error-of-a-cast-shows-an-unsafe-commit.md)
- [An eviction before a transaction's first write was not repeated at its commit](eviction-before-first-write.md)
- [An edit at the new writer evicted the entries of the era before](eviction-in-a-dead-era.md)
- [An eviction reached only the writer's Django cache](eviction-misses-the-standby.md)
- [The cache served an old row that a reader had stored with `add`](eviction-spared-an-added-entry.md)
- [An exempt view that raised left the file that it had saved](exempt-view-leaves-file.md)
- [`exists` cancelled another request's delete](exists-cancels-a-delete.md)
- [`explain` denied a row that existed, if its table was spelled otherwise](explain-denied-a-row-of-an-unknown-table.md)
- [A switch left an extension's data behind, and said that nothing was lost](extension-data-left-behind.md)
- [A failed request removed a file that another request's row named](failed-request-removes-shared-file.md)
- [A migration's step that failed at the standby was passed over](failed-step-passed-over.md)
- [A failover during the change of a primary key brought deleted rows back](failover-during-a-new-primary-key.md)
- [K165: a failover kept drafts in new tables and columns](failover-keeps-drafts.md)
- [After a failover, two clients held one advisory lock](failover-left-advisory-locks.md)
- [A failover lost an acknowledged setval](failover-lost-a-setval.md)
- [A file that was on its way read as not found while a failover ran](file-404-during-a-failover.md)
- [A file answered 404 just as it was repaired](file-404-during-repair.md)
- [A committed transaction's change of a file was never finished](file-change-left-unfinished.md)
- [`rejoin` kept half of an unanswered transaction during a table's first copy](first-copy-splits-a-transaction.md)
- [A file's URL was checked by the first storage of its kind](first-storage-of-a-kind.md)
- [K174: `adopt` called sound foreign keys broken](foreign-keys-by-a-bare-equals.md)
- [K181: a frozen large commit stopped its site from following](frozen-large-commit.md)
- [K173: a generated column differed after a switch](generated-column-differed-after-a-switch.md)
- [Generated values that a migration computed were not compared](generated-values-without-digests.md)
- [`adopt --remove` wrote over headers that old code had replaced](give-back-overwrites-newer-headers.md)
- [`adopt --remove` deleted objects whose copies had been given up](give-up-deletes-originals.md)
- [A give-up made a withdrawn file public again](give-up-made-a-file-public-again.md)
- [A given-up file's name was handed to another upload](given-up-name-reused.md)
- [A lost replacement was reported under a random name, and its old bytes came back](given-up-replacement-unreported.md)
- [A guard that ran through `adopt --remove` served stale copies](guard-runs-through-a-removal.md)
- [A failover applies only the adopted rows of an unanswered transaction (open)](half-of-a-partial-transaction.md)
- [Under ASGI, a request committed though its client had hung up](hang-up-in-a-middleware-commits.md)
- [A client that hung up had its rows undone, but not its file or its `cache.add`](hang-up-keeps-what-was-undone.md)
- [`If-Match` got 412 though the ETag still matched](if-match-failed-on-the-same-etag.md)
- [An interrupted commit was taken for refused](interrupted-commit-taken-for-refused.md)
- [A cut-off site said that a lost key was not lost](is-lost-without-lease.md)
- [The test of a jammed cache raced the gateway's check-in](jammed-cache-test-raced.md)
- [No delete voided what Django had read before `reading()` and cached inside it](job-cached-what-it-had-read-before.md)
- [A job's repeated delete was undone by a failover](job-delete-undone.md)
- [Inside `reading()`, Django's cache served rows that had been deleted since the job began](job-kept-its-first-view.md)
- [A job's `atomic` block was refused after it had committed](job-refused-after-its-commit.md)
- [A job was served a deleted row that it had cached with `add`](job-was-served-a-row-that-it-had-added.md)
- [K109. A sequence with a cache handed a number out twice](k109-cached-sequence.md)
- [K46. After a lost database, `adopt` deleted the adopted files](k46-adopt-deletes-files-after-lost-database.md)
- [K47: a transaction that began at the standby committed after a switch](k47-begun-at-the-standby.md)
- [K48. `adopt --remove` overwrote newer objects, and brought deleted ones back](k48-remove-overwrites-newer-file.md)
- [K49. `adopt` skipped an object whose name was once deleted, or that both sides wrote](k49-adopt-skips-an-object.md)
- [K50: `adopt` doubled rows, revived deleted ones or stopped both sites after a change of primary key](k50-new-primary-key.md)
- [K51: a writer restored to before a table's adoption stopped protecting it](k51-restore-unprotects-a-table.md)
- [K52: a move before a migration's `adopt` served changed values with a complete report](k52-move-before-adopt.md)
- [K53: an `ENABLE ALWAYS` trigger ran again at the standby](k53-always-trigger.md)
- [K55: renumbering a unique column stopped the standby and the failover](k55-renumbering-stops-the-standby.md)
- [K56: `adopt --remove` let go of a restored writer before it was whole](k56-removal-during-a-refill.md)
- [K57: a standby restored to before a table was released and adopted again revived deleted rows](k57-restore-after-readoption.md)
- [K58. A second adoption served a file that had been deleted since `--remove`](k58-readoption-revives-a-file.md)
- [K59: a switch passed though only the writer had a new unique index or formula](k59-half-migrated-switch.md)
- [K60: a restored standby took over with a later transaction but not an earlier one](k60-restored-standby-skips-a-transaction.md)
- [K61: after a forced failover, `rejoin` applied a transaction's delete but not its insert](k61-forced-failover-splits-a-transaction.md)
- [K62: sequences handed out numbers twice](k62-numbers-twice.md)
- [K63: a transaction of wide rows was refused far below 256 MiB](k63-wide-transaction.md)
- [K64: a standby restored to before `adopt --remove` kept a false finding](k64-false-finding-after-a-removal.md)
- [K65. `adopt` reported clashes for files that were deleted as it ran](k65-false-clash.md)
- [K66. One object named `a//b` got all of `adopt` refused](k66-odd-object-stops-adopt.md)
- [K67: an ordinary user's `pg_dump` failed on the harness's schema](k67-pg-dump.md)
- [A delete that was put off destroyed a later upload](k68-delete-then-save-destroys-upload.md)
- [Django answered 201 for a request that was rolled back](k69-caught-error-loses-request.md)
- [Django committed half of a view that raised](k70-exception-commits-half.md)
- [A nested transaction ended the outer one](k71-nested-transaction.md)
- [Closing the blocking guard refused committed transactions](k72-close-refuses-committed.md)
- [Django's cache served deleted rows](k73-cache-serves-deleted-rows.md)
- [A refused write was served from Django's cache](k74-cache-keeps-refused-write.md)
- [Django answered 503 for a request that took effect](k75-refused-but-committed.md)
- [A lone write that began with a comment was refused](k84-comment-before-write.md)
- [K94: `status` and `lagging` left out adopted transactions](k94-status-omits-transactions.md)
- [K95: `status` called the standby ready though its tables differed](k95-ready-though-tables-differ.md)
- [`--keep stranded` advised running again a command that could never work](keep-stranded-advises-in-vain.md)
- [Kept connections read deleted rows from a deposed primary](kept-connection-to-deposed-primary.md)
- [A check that no longer held stopped adopt](lapsed-check-stops-adopt.md)
- [A check that no longer held stopped the standby's tables](lapsed-checks.md)
- [A large body hid how long a request had waited](large-body-hid-a-request-s-age.md)
- [K169: `lastval()` named another row](lastval-names-another-row.md)
- [A late delete of a lost file removed its replacement](late-delete-of-a-lost-file.md)
- [A file that was saved as its request ended made every switch abort](late-save-blocks-switches.md)
- [A thread that outlasted its refused request still committed its rows](late-thread-committed-after-a-refusal.md)
- [A table that was left out of `adopt.tables` got a clean bill](left-out-table-gets-clean-bill.md)
- [An idle transaction kept a restored writer from taking writes](locked-rows-hold-up-a-restored-writer.md)
- [A lost reply to COMMIT was answered with 503](lost-commit-reply-503.md)
- [`migrate` could not be run again after it had failed at the writer](migrate-could-not-run-again.md)
- [A migration's step that called the guard took effect twice](migration-step-calls-the-guard-twice.md)
- [The rejoin took a missed delete for an edit, and split a transaction of deletes](missed-delete-taken-for-an-edit.md)
- [The rejoin took a key that had passed to another row for an edit](missed-update-reuses-a-key.md)
- [A move between the two sites' `migrate` changed the rows twice, or never let the migration run](move-between-migrates.md)
- [A named SET CONSTRAINTS did not hold for work that deferred triggers queued](named-constraints-forgotten.md)
- [A new scribe between a migration's two runs made the second undo edits](new-scribe-taken-for-a-new-writer.md)
- [A 304 lacked `Cache-Control` and `Expires`](not-modified-lacked-cache-control.md)
- [K168: no command named views, sequences and large objects that stay behind](nothing-names-what-stays-behind.md)
- [K161: `adopt --observe` stopped every write on a hardened database](observe-refused-writes-on-a-hardened-database.md)
- [`adopt --observe` was silent about writes that adoption would refuse](observing-missed-refusals.md)
- [A job that only read a file deleted it](old-bookmark-deletes-reused-file.md)
- [An old snapshot put a deleted row into Django's cache](old-snapshot-cached-a-deleted-row.md)
- [Deletes did not cascade around the restore of an older dump](older-dump-loses-a-cascade.md)
- [K180: a held cursor or a large commit stalled other clients](one-commit-stalls-the-others.md)
- [K172: one XML value, or a check on local time, stopped every table at the standby](one-value-stopped-every-table.md)
- [Two overlapping replacements left one's rows beside the other's bytes](overlapping-replacements.md)
- [Another role's overload ran as a table's owner](overload-ran-as-the-owner.md)
- [An application's own pool could read from a deposed primary](own-pool-reads-a-deposed-primary.md)
- [K153: a table owner's code ran as the harness](owners-code-ran-as-the-harness.md)
- [At REPEATABLE READ, the standby showed deleted rows](parse-took-the-snapshot-unchecked.md)
- [A completion had no `Location`, and `partNumber` was refused](parts-had-no-location.md)
- [Placing rows deadlocked a migration of several tables at the standby](placing-deadlocks-a-migration.md)
- [Plain SQL that a new writer runs after a failover converts some rows twice](plain-sql-after-a-failover.md)
- [A Django POST whose database died got 500](post-gets-500-in-an-outage.md)
- [An expired presigned URL worked with its signature in a header](presigned-signature-in-a-header.md)
- [Probes passed over an old cache that refused to be emptied](probes-pass-over-a-cache-that-refuses-the-flush.md)
- [Two puts that raced could turn a file's date back](racing-puts-turn-the-date-back.md)
- [A raw `COMMIT` returned, and nothing was committed](raw-commit-returned-without-committing.md)
- [A transaction that ended READ ONLY was refused at its commit](read-only-after-a-deferred-trigger.md)
- [After a stopped `adopt --remove`, `adopt` kept deleted rows at the standby](readoption-after-a-stopped-removal.md)
- [A rebuilt site forgot the adopted bucket](rebuilt-site-forgot-the-bucket.md)
- [A view that reconnected got 201 without its first write](reconnect-commits-half.md)
- [A request was sent to the standby before the writes had moved](redirect-before-the-writes-move.md)
- [A refill forgot an unfinished replacement](refill-forgets-a-replacement.md)
- [A refused `adopt` had fenced the tables](refused-adopt-had-fenced.md)
- [A copy took effect after its resend was refused](refused-copy-takes-effect.md)
- [A request that committed nothing and answered 409 kept its upload](refused-duplicate-kept-its-upload.md)
- [A refused replacement's bytes stayed under their staged name](refused-replacement-stays-staged.md)
- [`rejoin` brought back a replaced file](rejoin-revives-replaced-file.md)
- [A rejoin brought back a row whose `DELETE` had matched nothing](rejoin-undoes-a-delete-that-matched-nothing.md)
- [A dump from before the install was served](remade-table-is-served.md)
- [`--remove` called a deleted file missing](removal-calls-a-deleted-file-missing.md)
- [`adopt --remove` brought back a file's old bytes](removal-drops-a-replacement.md)
- [`--remove` into another bucket dropped a file's headers](removal-into-another-bucket-drops-headers.md)
- [`adopt --remove` before the first `adopt` wrote nothing back](remove-before-adopt.md)
- [`adopt --remove` changed headers that are not ASCII](remove-encodes-headers.md)
- [After a failover, a renamed column was served with its old value](renamed-column-served-an-old-value.md)
- [Opening a model's file twice read the web server's own disk](reopened-file-read-the-disk.md)
- [A rejoin deleted a file, and the application's cache went on serving it](repair-left-files-in-the-applications-cache.md)
- [A rejoin deleted a row, and the application's cache went on serving it](repair-left-rows-in-the-applications-cache.md)
- [A repair turned `Last-Modified` back](repair-turned-the-date-back.md)
- [A restored Django file could never be saved under its name again](repaired-file-name-unusable.md)
- [A DELETE that matched nothing was not acknowledged as a delete](repeated-row-delete.md)
- [Django called a replaced file absent just after a failover](replaced-file-absent-after-failover.md)
- [A file that was deleted and saved again came back](replaced-file-comes-back.md)
- [Replacing a generated column's function left the sites different](replaced-generating-function.md)
- [Two faults of the notes that transactions carry](replacement-fixes-regressed.md)
- [A replay, or a kept stranded write, left the application's cache older](replay-leaves-the-cache-older.md)
- [K156: `pg_read_all_data` read hidden rows and the sealing keys](reporting-role-read-past-row-security.md)
- [A resent copy or completion got a false answer](resent-copy-and-completion.md)
- [A Django upload that was resent after a failover was never stored](resent-upload-lost-after-failover.md)
- [Django REST framework's errors committed half of a view](rest-framework-commits-half.md)
- [Deletes stopped cascading as a restore began](restore-commits-without-cascades.md)
- [A writer that was restored during a first copy overwrote acknowledged transactions](restore-during-a-first-copy.md)
- [`adopt --remove` left out files when the writer was restored beneath it](restore-during-a-removal.md)
- [A restore that ended with errors was served](restore-that-ends-with-errors.md)
- [A restore undid a constraint unseen, or was mistaken for a migration](restore-undoes-a-constraint.md)
- [A restored blob store forgot that a bucket was given back](restored-blob-store-forgets-a-removal.md)
- [A restored database forgot that a bucket was given back](restored-database-forgets-a-removal.md)
- [After a restore, an extension's table served the rows of a fresh installation](restored-extension-served-its-first-rows.md)
- [A restored database kept an earlier release's functions for its adopted tables](restored-tables-schema-not-upgraded.md)
- [A restored writer converted a rewritten column twice](restored-writer-converts-twice.md)
- [A retry was told of a commit that a failover then undid](retry-is-told-of-an-unsafe-commit.md)
- [The standby showed a deleted row whose transaction used its key again](reused-key-hid-its-delete.md)
- [A switch went to a site where the application could not log in, and was refused for a stranger](role-cannot-log-in.md)
- [A switch went to a site where a role had other rights](roles-that-differ.md)
- [A rollback took its count back from a number that never had it](rollback-miscounts-a-cached-number.md)
- [`adopt --remove` overwrote an object that old code had rolled back](rolled-back-object-overwritten.md)
- [A standby on PostgreSQL 16 acknowledged a routine's commit](routine-committed-at-an-older-standby.md)
- [A function's `DELETE` that matched nothing passed for a read](routine-s-delete-passes-for-a-read.md)
- [A row written between two sites' migrations was wrong at the second](rows-between-two-migrations.md)
- [After an incomplete failover, no S3 client could overwrite a file](s3-first-tries-were-doubted.md)
- [`adopt --remove` dropped a file's headers and did not say so](same-bytes-hid-other-headers.md)
- [A second Django database was taken for a deposed primary](second-database-taken-for-a-deposed-primary.md)
- [A migration's second run converted twice the rows that the first had written](second-run-converts-own-rows-twice.md)
- [A migration's second run dropped the value of a request that was in flight](second-run-misses-a-row-in-flight.md)
- [A migration's second run changed files](second-run-of-a-migration-changes-files.md)
- [A migration's second run passed over the rows that were written since the first](second-run-skips-later-rows.md)
- [K170: invoice numbers and negative ids repeated after a switch](sequences-guessed-from-text.md)
- [A storage signed URLs that nothing checked](signed-url-of-a-public-kind.md)
- [K179: sound transactions were refused as bypassing the guard](sound-transactions-get-42501.md)
- [Raw SQL that began with SET counted as neither a read nor a write](sql-after-set-is-unseen.md)
- [A psycopg connection with the encoding `SQL_ASCII` could commit nothing](sql-ascii-commits-refused.md)
- [A squashed migration changed rows twice](squashed-migration-runs-twice.md)
- [A guard served its old copies between `adopt --remove` and the next `adopt`](stale-copies-after-a-removal.md)
- [A put that waited for the store keeps its old date](stalled-put-keeps-its-date.md)
- [The standby answered 404 for the file of a row that it served](standby-file-404.md)
- [The standby granted locks that the writer's clients held](standby-granted-locks.md)
- [K178: the standby handed out the writer's jobs](standby-grants-row-locks.md)
- [K182: the standby ended every try of a data migration](standby-kills-a-migration.md)
- [A migration that replaces a column was applied twice at the standby](standby-migration-runs-twice.md)
- [`--keep stranded` wrote a row in the units from before a migration](stranded-row-in-old-units.md)
- [An unsigned read showed that a lost private file had a name, and a put could forge an ACL](strangers-learned-of-lost-private-files.md)
- [A write through Django's cursor.stream was silently lost](streamed-write-was-lost.md)
- [K167: a logical subscription wrote past the fence](subscription-wrote-past-the-fence.md)
- [A planned switch cut off slow `on_commit` work](switch-cuts-off-on-commit-work.md)
- [A switch did not name a sequence that `adopt` had just let go](switch-did-not-name-what-adopt-had-let-go.md)
- [K160: a switch went to a site that lacked a policy](switch-dropped-row-security.md)
- [A switch left an acknowledged `setval` in the journal](switch-left-a-setval-in-the-journal.md)
- [K166: a switch left a rebuilt table's rows behind](switch-loses-a-rebuilt-table.md)
- [K171: a switch lost a `setval`](switch-loses-a-setval.md)
- [A switch said that a newly adopted table had stayed behind](switch-names-an-adopted-table.md)
- [A switch went to a site whose cache could not be emptied](switch-to-a-dead-cache.md)
- [Under ASGI, a task that outlived its view could not use the ORM](task-dies-with-its-view.md)
- [A Django page was served, and cached, without its lost file](template-swallowed-a-missing-file.md)
- [A check that names a tenant stalled the standby, and a failover](tenants-stall-the-standby.md)
- [A view's thread deleted files after the view had rolled back without raising](thread-deletes-after-set-rollback.md)
- [A file deleted in a thread pool outlived its request's rollback](thread-pool-file-delete.md)
- [The delete of an absent file outlived its rollback](tombstone-outlives-a-rollback.md)
- [K183: golang-migrate could not run, and an added key was in the application's way](truncate-and-added-keys.md)
- [An upgrade was taken for a conversion of a table's rows](upgrade-taken-for-a-conversion.md)
- [An upload called off a long delete](upload-calls-off-bulk-delete.md)
- [Checksums of an upload in parts, and `Content-Range`, were ignored](upload-ignored-its-checksums.md)
- [An upload was lost to a delete that had committed before it](upload-lost-to-an-earlier-delete.md)
- [K151: a database user with no grant deleted any file](user-with-no-grant-deleted-any-file.md)
- [K155: a database user with no grant froze a row](user-with-no-grant-froze-a-row.md)
- [K152: a database user with no grant read adopted rows](user-with-no-grant-read-adopted-rows.md)
- [A write by a function inside `WITH` was not noticed](write-inside-with-unseen.md)

## tests/api

- [The API answered 503 to a switch that went on](api-refuses-a-running-order.md)
- [An armed failover was said to be an operator's order (K340)](armed-failover-was-called-an-order.md)
- [C1. The console said "Writes are down" while the writer was serving](c01-writes-are-down-while-served.md)
- [C2. The console said that a site writes when its last web process was dead](c02-no-web-process.md)
- [C3. A report did not warn of an earlier report's conflict](c03-earlier-conflict-unmentioned.md)
- [C4. The standby's console labelled an old text "Current"](c04-standby-calls-old-text-current.md)
- [C5. The switch dialog went on saying "caught up"](c05-switch-dialog-goes-stale.md)
- [C6. Different keys and texts looked the same](c06-different-keys-look-alike.md)
- [C7. A search's error stayed after the database was back](c07-search-error-stays.md)
- [C8. Report kept its figures when the controller had stopped](c08-report-outlives-its-controller.md)
- [C9. History showed a dead site's audit as running](c09-dead-sites-audit-runs-for-ever.md)
- [C10. A refused failover linked to a report](c10-refused-failover-has-a-report.md)
- [C11. A stalled rejoin showed a time left, which grew](c11-stalled-step-shows-time-left.md)
- [C12. An exported CSV would be misread by a spreadsheet](c12-csv-in-a-spreadsheet.md)
- [`conflicts show` called two writes the same though their data differed](conflict-hides-its-data.md)
- [A conflict showed a delete as an empty file, and a creation as deleted](conflict-shows-absence-wrongly.md)
- [A console could freeze, and show a dead writer as healthy (K339)](console-froze-on-old-figures.md)
- [The console's confirmation to give up held in any epoch](console-gives-up-in-another-epoch.md)
- [The console hid what it did not know, and offered what would be refused](console-hid-what-it-did-not-know.md)
- [The console overlooked a retired place (K341)](console-overlooked-retired-places.md)
- [Five slips of the console](console-slips.md)
- [An empty key got 500 (K337)](empty-key-crashed-the-api.md)
- [An export to a full disk exited 120, and a log had lines that were not JSON (K338)](full-disk-and-warnings-broke-the-output.md)
- [An open Give up dialog discarded a site that had come back](give-up-dialog-misses-the-return.md)
- [`report` and `explain` gave incomplete answers that looked whole](incomplete-answers-look-whole.md)
- [The old site said that no failover had run](old-site-reports-no-failover.md)
- [One frozen shard takes the whole report away (open)](one-shard-takes-the-report-away.md)
- [Plain `report` hid damage and what was given up](plain-report-shows-the-wrong-one.md)
- [A refused arming lost its form (K342)](refused-arming-lost-its-form.md)
- [The report of a rejoin's or a give-up's id was empty and "complete"](report-of-a-rejoin-was-empty-and-complete.md)
- [One silent shard took the whole report away](silent-shard-takes-the-report-away.md)
- [A report that was stopped and continued dropped lines](stopped-report-drops-lines.md)
- [K159: a token was written to the controller's log](token-in-the-controllers-log.md)
- [A report's totals hid the writes behind a key's line](totals-count-only-keys.md)
- [A viewer could list conflicts through a report](viewer-lists-conflicts.md)

## tests/cli

- [A new authority from another tool stopped both sites (K329)](another-tools-authority-stopped-the-site.md)
- [`check` passed settings that nobody had loaded](check-overlooks-settings.md)
- [The replica method erased the old copy when told not to](clone-takes-false-for-yes.md)
- [`check`, `status` and a dry run gave wrong advice](commands-give-wrong-advice.md)
- [The daily rehearsal never passed behind a gateway (K333)](daily-rehearsal-never-passed.md)
- [A `pause` hook took effect after `resume`](hook-outlives-its-controller.md)
- [Hooks and jobs inherited their parent's secrets](hooks-inherit-secrets.md)
- [The generated Prometheus scraped no HTTP guard (K335)](http-guards-were-never-scraped.md)
- [`init` accepted inventories that cannot work (K334)](init-accepted-what-cannot-work.md)
- [A list of PostgreSQL hosts with an IPv6 address was refused](ipv6-in-a-list-of-hosts.md)
- [A job ran at both sites while its warden was frozen](job-outlives-a-frozen-warden.md)
- [A job's children ran at both sites](jobs-children-outlive-the-warden.md)
- [Restoring the new writer's database before the rejoin stopped its shard](k43-restore-while-old-site-is-away.md)
- [K96: `check` missed the standby's broken hook, and the certificate in use](k96-check-misses-hook-and-certificate.md)
- [K98: renaming a controller with an unfinished operation broke `status`](k98-renamed-controller.md)
- [K99: a password in a `rows` URL was accepted](k99-password-in-rows-url.md)
- [Replacing the authority certified the stolen key again (K328)](new-authority-certified-the-stolen-key.md)
- [No alert fired for a site that was left rejoining](no-alert-while-rejoining.md)
- [A placeholder became the operator's token](placeholder-became-the-token.md)
- [`conflicts resolve --all` discarded conflicts that its prompt had not counted](resolve-all-exceeds-its-confirmation.md)
- [`check --rolling` did not pass half-way through the auditors' upgrade](rolling-check-never-passes.md)

## tests/deletes

- [A test waited for bytes that would never reach the cache](first-read-before-the-cache.md)
- [K38: a verified report left out files that had been replaced](k38-verified-report-omits-spoiled.md)
- [K39: a page was served though its file was spoiled](k39-page-with-spoiled-file.md)

## tests/deploy

- [The shipped balancers hid a hang-up, forgot who had written, and passed `/%6detrics`](balancer-hid-a-hang-up.md)
- [The balancer failed every request if a name had an IPv6 address too (K111)](balancer-prefers-ipv6.md)
- [With the blob store down, the balancer sent page edits in a circle (K110)](bucket-outage-behind-balancer.md)
- [Behind the standby's balancer, editors could not see their own writes](editors-miss-own-writes.md)
- [One overtaken write undid the hold](overtaken-write-undid-the-hold.md)
- [Behind haproxy-gateway.cfg, the standby's cache served deleted pages](standbys-cache-served-through-the-balancer.md)

## tests/gateway

- [A cache URL with a namespace had database 0 emptied](cache-url-with-a-namespace.md)
- [A cancel that reached another gateway stopped a commit](cancel-through-another-gateway.md)
- [A Flush sent a success ahead of its commit's refusal](flush-sent-a-success-before-a-refusal.md)
- [The gateway left its clients waiting for a deposed primary](gateway-hangs-on-a-deposed-primary.md)
- [K177: a commit that was kept got 57P01](kept-commit-gets-57P01.md)
- [Go's lib/pq was told "refused" of a write that stood](lib-pq-resent-an-unknown-commit.md)
- [A new gateway session read a deleted row from a deposed primary](new-session-reaches-a-deposed-primary.md)
- [K176: a refused insert was first told that it was complete](refused-insert-told-complete.md)
- [A password that had been replaced still opened the application's cache](replaced-password-opened-the-cache.md)

## tests/guard

- [An edit was stale while the list of cache nodes was being changed](cache-list-changes.md)
- [Edits were stale after the cache's name moved to a new server (K108)](cache-name-moves.md)
- [A worker hung when it was forked just after a guard had closed](fork-as-a-thread-ends.md)
- [K40: in cells, a held page was served after its file had gone](k40-cell-page-without-file.md)
- [A condition on `None` overwrote any version](k76-bad-condition-overwrites.md)
- [A forked worker hung](k78-forked-worker-hangs.md)
- [A light load was taken for an overload](light-load-taken-for-overload.md)
- [A forked child's files all failed on conda-forge's Python](no-memfd-create.md)
- [The S3 client did not survive a fork](s3-client-after-fork.md)
- [Over TLS, slow clients were cut off, and took more memory than promised](slow-clients-over-tls.md)

## tests/journal

- [Carried pages wait on a full link (partly open)](carried-pages-wait-on-a-full-link.md)
- [Keepers never noticed a damaged parcel](damaged-parcel-unnoticed.md)
- [A failover had the witness read its parcels hundreds of times](failover-reread-every-parcel-file.md)
- [K54: one large transaction stopped the journal's collection for good](k54-journal-never-collected.md)
- [0.6.1 would have opened a journal that it cannot read rightly](old-release-opened-the-new-journal.md)

## tests/judge

- [The judge called a line false after a resend had mended its key](judge-forgot-that-a-resend-brings-a-body.md)

## tests/lab

- [A database whose disk hung was not replaced](hung-disk-was-not-replaced.md)
- [The judge called planted losses false alarms](judge-called-planted-losses-false.md)
- [A slow replica was dropped, and so could not take over (K311)](slow-replica-could-not-take-over.md)
- [`bench scale` took an honest "unknown" for a failure](switch-to-a-site-with-no-database.md)
- [A database node led from an old disk (K107)](watcher-promotes-old-disk.md)

## tests/lorewiki

- [A burst of uploads took memory that no budget counted](burst-of-uploads-takes-memory.md)
- [A download closed its connection without saying so](download-closes-unannounced.md)
- [A held response skipped the application's login](held-page-skips-a-login.md)
- [A request behind an offer to upgrade vanished](k77-pipelined-write-swallowed.md)
- [Slow uploads and dead links took several times the stated memory](k79-slow-clients-take-memory.md)
- [Stalled clients and aborted downloads were kept](k81-stalled-clients-and-files-stay.md)
- [A steady slow download was cut off](k82-steady-reader-cut-off.md)
- [SIGTERM, a full temporary directory and a malformed chunk](k86-uploads-at-the-edges.md)
- [A large upload failed, and its temporary file stayed](one-part-failed-a-large-upload.md)

## tests/packaging

- [Django processes of 0.3.0 and of a later release kept separate caches](cache-split-by-an-upgrade.md)
- [A failover loses the transactions of an application that still runs 0.3.0 (open)](commits-of-0.3.0-in-mid-upgrade.md)
- [`install FOLDER` made an image that could not start (K336)](installed-image-could-not-start.md)
- [An order that came before the schema's upgrade was refused, for a wrong reason](order-before-the-upgrade.md)
- [An audit after an upgrade found one stray body](orphan-after-an-upgrade.md)
- [Watermarks stood still between the upgrade of the auditors and that of the scribes](upgrade-freezes-watermarks.md)
- [Half-way through an upgrade, `check` said that the tables differ](upgrade-says-tables-differ.md)
- [The tests of an upgrade failed on a busy machine](upgrade-test-waits-for-an-old-process.md)

## tests/protocol

- [A file that was gone at both sites was filed where no command showed it](k16-damage-out-of-sight.md)
- [After a switch, a stranded write was dropped for the other site's](move-hides-a-rival.md)
- [Shards were counted from 1 in some messages and from 0 in others](shards-counted-two-ways.md)
- [Two holders of one seat could go on alone in the same epoch](two-holders-shared-blind-epochs.md)

## tests/readiness

- [`check` passed, or advised, what stops the site](check-advised-what-stops-the-site.md)
- [K97: replacing the authority cut running processes off from their stores](k97-new-authority-stops-stores.md)
- [Going on from a copy of the standby's backup gave the deployment a new id](one-backup-for-both-sites.md)
- [A token that was replaced by the inventory's steps went on working (K327)](replaced-token-kept-working.md)
- [A backup from between two returns to the same backups was believed](same-backups-draw-the-same-epoch.md)
- [A switch believed an earlier look at its new site](switch-believes-an-old-look.md)
- [A bucket was refused after a sync had overwritten its record of its owner](sync-overwrites-a-buckets-owner.md)
- [A switch was `done` though the application could not write](trial-misses-the-application.md)

## tests/simulation

- [A failover's stores were not compared in five minutes, and its report did not say where](a-complete-report-did-not-say-which-cells-were-unverified.md)
- [A controller that answered was trusted to know, and a silent one to have stopped](a-controller-that-answers-may-know-nothing.md)
- [A hold and a fence together outlasted the allowed pause](a-hold-and-a-fence-outlast-the-pause.md)
- [`abort` crashed on a switch to a site that had lost its seat](abort-met-a-site-with-no-seat.md)
- [`abort` said that it had ended a switch that went ahead](abort-outrun-by-its-switch.md)
- [An aborted switch understated its pause, if the old site broke as its jobs stopped](aborted-switch-understated-its-pause.md)
- [A write that never committed was listed as lost](applied-write-listed-as-lost.md)
- [An armed failover ended at one failed save](armed-failover-ended-at-a-failed-save.md)
- [An armed failover wrote before its `before` hook, or skipped it](armed-failover-wrote-before-its-hook.md)
- [The prescribed audit left the guest without a row](audit-left-the-guest-without-a-row.md)
- [The restart of one auditor made uploads bare, or had them refused](auditor-restart-made-uploads-bare.md)
- [The auditors can starve a store that is barely enough (open)](auditors-starve-a-weak-store.md)
- [`status` advised `--accept-backup` though the old site had a whole copy](backup-accepted-beside-a-whole-copy.md)
- [A bucket that was restored to before a repair passed for whole](backup-from-an-emergency-passed-for-whole.md)
- [A rejoin did not put back the body beneath a lost write that stayed open](body-beneath-an-open-loss.md)
- [A standby whose bucket refused deletes was said to take no write](bucket-that-refuses-deletes.md)
- [A burst on a thin link stopped writes for good](burst-on-a-thin-link.md)
- [A cache served a key's older version after the rejoin had listed its loss](cache-outlived-an-unseen-loss.md)
- [A commit that was cancelled during `COMMIT` stalled its site's others](cancelled-commit-stalls-the-others.md)
- [A cancelled commit held up the others](cancelled-commit-stalls.md)
- [A carried file was lost if its key's next parcel was late](carried-file-lost-beneath-a-late-parcel.md)
- [Puts counted as carried under a key that the other site lacked](carried-under-an-unshared-key.md)
- [`check` said to wait for keepers that could never vote](check-says-wait-for-two-emptied-places.md)
- [The checker wanted a line for a put that was never the head](checker-misses-an-overtaken-put.md)
- [A choice that was made while the writer's database caught up lost a write, or undid a delete](choice-during-a-restore.md)
- [A command hung at a fenced site that had restarted (K117)](command-hangs-at-fenced-site.md)
- [A key read as its older version once its lost write was a conflict](conflict-uncovers-the-older-version.md)
- [A stranded write was a conflict with its own resend](conflict-with-its-own-resend.md)
- [`status` counted fewer conflicts than the list had](conflicts-miscounted.md)
- [A site that had been copied in full listed replaced writes as lost](copied-site-listed-replaced-writes.md)
- [Resends and replays crossed the writes of a voided history](copies-crossed-a-voided-history.md)
- [`status` listed a place whose keepers were still copying](copying-keepers-count-as-answering.md)
- [A create-only put took a lost file's name](create-only-put-takes-a-lost-name.md)
- [One dead database at the new site paused every cell for 45 s](dead-database-held-the-whole-pause.md)
- [A delete got 412 for a key whose creation was lost](delete-if-it-exists-of-a-lost-key.md)
- [A delete that named a lost key's older version succeeded](delete-names-a-lost-keys-older-version.md)
- [After each site had gone on in turn, a delete stood at one site only](delete-stands-at-one-site.md)
- [Deleted keys' bodies stayed after the writer's database was wiped](deleted-bodies-after-a-wipe.md)
- [A report listed a write that its own site had deleted](deleted-write-listed-after-a-wipe.md)
- [With the writer's auditors down, 100,000 deletes stopped all its reads and writes](deletes-without-auditors-stopped-the-writer.md)
- [A deposed guard acknowledged puts that an armed failover had not counted](deposed-guard-acknowledges-past-the-consent.md)
- [`disarm` was done, and the failover was armed afterwards](disarm-left-an-arming.md)
- [A disputed key read as "not found" during a rejoin](disputed-key-read-as-not-found.md)
- [A repair's write that never committed replaced a lost edit](doomed-write-replaced-a-lost-edit.md)
- [A doubted row held up its acknowledged change](doubted-row-holds-up-its-change.md)
- [A put that no site had held up the acknowledged writes beneath it](doubtful-put-holds-up-replays.md)
- [A switch's drain dropped upheld deletes](drain-drops-upheld-deletes.md)
- [A switch opened without some bodies, after a restore and the loss of an auditor](drain-forgot-its-watermark.md)
- [A drain passed over a body store that its auditor had not been given](drain-passed-over-a-missing-store.md)
- [A rehearsal's dry run held requests](dry-rehearsal-runs-hooks.md)
- [Dry runs, a prompt and a rolling check that did not say what would happen](dry-runs-and-prompts-that-did-not-hold.md)
- [Auditors left part of their duties to each other](duties-left-to-nobody.md)
- [A rejoin served an edited row with a later upload](edited-row-served-with-a-later-upload.md)
- [A rejoin served an edited row without its file](edited-row-served-without-its-file.md)
- [Just after a failover, a client did not see its own write](editor-misses-own-write-after-a-failover.md)
- [Just after a switch, a client did not see its own write](editor-misses-own-write-after-a-switch.md)
- [Puts that never committed stayed open, since an emptied keeper did not vote yet](emptied-keeper-not-heard.md)
- [The test of the guard's eviction passed by luck](eviction-test-passed-by-luck.md)
- [A failover applied an abandoned delete to its client's later put (K275)](failover-applied-an-abandoned-delete.md)
- [Puts that never committed stay open, since a failover asks only once for their parcels](failover-asks-once-for-a-parcel.md)
- [A failover whose controller had died took effect in the middle of a rejoin](failover-back-waits-for-the-rejoin.md)
- [A failover whose scribe restarted as it sealed was taken up by nobody](failover-dropped-by-its-scribe.md)
- [A failover dropped a write that a restore had lost, as replaced](failover-moots-a-restored-write.md)
- [A failover took no write until every carried body had crossed twice](failover-waited-for-every-body.md)
- [A failover lost carried puts whose key the old site could have given it](failover-without-the-sealing-key.md)
- [`status` said that a failover to a fenced site would lose nothing](fenced-site-is-said-to-risk-nothing.md)
- [A starting process put its cache entries on the spare node](filling-chose-the-spare-cache-node.md)
- [`upgrade --finish` shut out a guard that was running](finish-shut-out-a-running-guard.md)
- [A report listed a write as lost that a later one had replaced](follower-lists-a-loss-too-early.md)
- [A copied keeper that had been forced to vote was believed from then on](forced-copy-of-a-keeper-is-believed.md)
- [A short freeze of the witness stopped an armed failover for good](frozen-witness-stopped-an-armed-failover.md)
- [A full copy chased a growing table for ever](full-copy-chases-a-growing-table.md)
- [A full copy dropped a stranded write before it had brought the replay](full-copy-drops-a-replayed-write-early.md)
- [A full copy revived a loss that had ended](full-copy-revived-an-ended-loss.md)
- [A full copy of rows began again at every restart](full-copy-starts-again.md)
- [A full copy took a write that a takeover then undid](full-copy-takes-an-undone-write.md)
- [A give-up at a rebuilt site removed a file whose earlier revision the standby had](give-up-at-a-rebuilt-site-removed-a-file.md)
- [A give-up removed a key whose newer write was about to be replayed](give-up-beats-a-replay.md)
- [A give-up while one of the writer's stores was down discarded what would refill it](give-up-discarded-what-would-refill-a-store.md)
- [Words about a give-up were untrue](give-up-names-no-loss.md)
- [A give-up that was taken over could abandon a standby, at any later time](give-up-never-lapses.md)
- [A key that was given up with nothing left had no tombstone](given-up-key-has-no-tombstone.md)
- [A key that `--give-up-on` removed was reported as deleted by a user](given-up-key-reported-as-deleted.md)
- [A site that took over after it was given up on lacked a key for good](given-up-site-lacks-an-earlier-revision.md)
- [The simulator took a given-up write for one that was kept](given-up-write-counted-as-kept.md)
- [A removal that could never commit deleted an acknowledged upload](guessed-removal-deleted-an-upload.md)
- [A guest took a seat without the bodies that a lost write had covered](guest-lacked-an-uncovered-body.md)
- [A guest was never ready after a failover that listed a dangling file](guest-never-ready-after-a-failover.md)
- [A database without the sealing key served half a transaction](half-a-transaction-without-the-key.md)
- [A held page was served without its file, until the report came to it](held-page-outlived-its-file.md)
- [A switch's hold locked the limiter shut](held-writes-locked-the-limiter.md)
- [Keepers that filled during a hold could never be freed](hold-filled-the-keepers-for-good.md)
- [A failover was done, and its `after` hook was never told the writer](hook-was-never-told-the-writer.md)
- [A failover's hooks took it past five minutes](hooks-outlast-a-failover.md)
- [An incomplete failover let a failed delete remove an acknowledged put](incomplete-failover-deletes-an-early-put.md)
- [An incomplete failover dropped puts whose parcels it held](incomplete-failover-drops-parcels.md)
- [A job kept rows in memory that a rejoin had deleted](jobs-kept-rows-that-a-repair-deleted.md)
- [Jobs stayed stopped after an abort, or restarted during a switch](jobs-out-of-step-with-their-switch.md)
- [The journal was collected on the marks of a restored database](journal-collected-on-stale-marks.md)
- [A closed line hid an acknowledged write from the next failover's report](k01-closed-line-hides-lost-write.md)
- [A restore between a failover and its rejoin erased the report](k02-restore-erases-report.md)
- [Failing back to a site that wrote alone omitted its writes](k03-failing-back-omits-lone-writes.md)
- [A short refusal of writes made `--give-up-on` destroy stranded writes](k05-refused-replay-given-up.md)
- [`--give-up-on` dropped a write whose replay was cut off](k06-lost-replay-given-up.md)
- [Restoring the writer's database destroyed a conflict at the standby](k07-restore-releases-conflict.md)
- [Two overlapping choices on one conflict both ended `done`](k08-overlapping-choices.md)
- [`--give-up-on` fenced a healthy standby](k09-live-standby-abandoned.md)
- [A put in flight replaced the only line of a lost write](k10-damage-line-overwritten.md)
- [K100: `status` gave no cause when an auditor had no room for a temporary file](k100-full-temp-folder-unexplained.md)
- [`rejoin` closed an acknowledged write as never committed](k11-acknowledged-put-closed.md)
- [`rejoin` closed acknowledged writes when the old site was seeded from the new one](k12-seeded-old-site.md)
- [A restored backup made a controller run an old order again](k13-restored-order-runs-again.md)
- [A conflict's body was lost when the two buckets were replaced in turn](k14-conflict-not-refilled.md)
- [After an incomplete report, a resend overwrote a later edit](k15-resend-overwrites-edit.md)
- [A stranded write became a conflict with no rival](k17-conflict-without-rival.md)
- [A line said `restored` for bytes that were gone for good](k18-restored-but-gone.md)
- [After giving up, a line named a revision that the key was not left at](k19-wrong-revision-named.md)
- [`--keep stranded` exited 0 for a conflict that was settled the other way](k20-other-choice-claimed.md)
- [A writer whose database went back could not give up on a site that was gone](k21-cannot-give-up.md)
- [One row that `render` raised on stopped the repair of other keys](k22-render-error-stops-repair.md)
- [One dead shard at the old site held up the repair of the others](k23-dead-shard-blocks-repair.md)
- [A `rejoin` whose full copy was stuck never ended](k24-rejoin-never-ends.md)
- [No command could settle the lost write of a key with 6 GB of history](k25-busy-key-never-repaired.md)
- [A site that had written alone took the writes back from two places](k27-lone-site-overrules-two-places.md)
- [The cache went on serving writes that a takeover had undone](k28-undone-write-stays-served.md)
- [K31: a file that had rotted at the new site was in no report](k31-verified-report-omits-rotten.md)
- [A page stayed unavailable because it listed a version that a takeover undid](k32-page-lists-undone-file.md)
- [A standby that was seeded from the writer kept its stale cache](k33-seeded-standby-keeps-stale-cache.md)
- [A backup of a history that had been given up was believed](k34-backup-from-abandoned-history.md)
- [A page that the later of two backups had deleted came back](k35-later-backup-undoes-its-delete.md)
- [K36: after a kind's `body` was changed, its older bodies were never checked](k36-kind-moved-to-another-store.md)
- [K37: changing the standby's bucket by a rolling restart left files out](k37-bucket-split-loses-files.md)
- [K41: one rotten only copy stopped every switch, while `audit` said that the stores agreed](k41-rotten-file-blocks-switch.md)
- [K42: an audit forgot unreadable bodies when its controller restarted](k42-audit-forgets-unreadable.md)
- [Two databases that were older than the journal waited for each other](k44-both-restored-wait-for-ever.md)
- [An empty first writer opened epoch 1 beside a database that was late](k45-empty-first-writer.md)
- [Reads queued without bound behind a frozen database](k80-frozen-database-queues-reads.md)
- [A process that started beside a silent database never became ready](k83-filling-waits-for-database.md)
- [A held page that listed a deleted file went down with the database](k85-deleted-file-downs-held-page.md)
- [K87: `abort` exited 0, and a second switch moved the writes](k87-abort-leaves-second-switch.md)
- [K88: the way back from a failed switch ran the `before` hooks while no site wrote](k88-hooks-hold-up-the-way-back.md)
- [K89: with a fast clock at the old site, `report` showed an older audit](k89-report-shows-older-audit.md)
- [K90: a restarted controller forgot that its site's guards had died](k90-controller-forgets-dead-guards.md)
- [K91: a switch whose id ended in `-back` had no way back](k91-no-way-back-for-some-ids.md)
- [K92: a failover whose controller restarted in a `before` hook never happened](k92-failover-dropped-in-before-hook.md)
- [K93: a repeated failover exited 0, though the site took no write](k93-repeated-failover-says-done.md)
- [A keeper that went back with its database was believed](keeper-and-database-go-back.md)
- [A replaced keeper voted, and `check` passed, before it had any parcel](keeper-voted-without-its-parcels.md)
- [The keys at risk left out pages that were copied long ago](keys-at-risk-omit-old-pages.md)
- [The keys at risk left out the pages that list one](keys-at-risk-omit-pages.md)
- [The check of a restarted database took minutes under load](l1-check-of-restarted-database-takes-minutes.md)
- [A key read as absent after a failover to an abandoned site and back](l2-abandoned-site-uncovers-nothing.md)
- [L3: a transaction was kept without a row of an earlier one](l3-transaction-kept-without-an-earlier-row.md)
- [A missing body's line was closed as deleted during a full copy](l4-missing-body-closed-as-deleted.md)
- [A rejoin never ended after the writer's database had restarted twice](l5-rejoin-waits-for-a-second-restart.md)
- [A carried page of over 1 MiB hung a failover, and blocked every switch](large-carried-page-stops-every-move.md)
- [Large puts waited at every turn of a lag](large-puts-waited-at-every-turn-of-a-lag.md)
- [One large transaction made a database's takeover last minutes](large-transaction-keeps-a-new-primary-out.md)
- [A new deployment never took a write if its auditors started late](late-auditors-stop-a-new-deployment.md)
- [A rejoin's late call stopped the new writer](late-call-rewinds-the-writer.md)
- [A follower that woke late copied parts of later transactions](late-follower-splits-transactions.md)
- [A write was listed twice on the old writer's late word](late-loss-from-the-old-writer.md)
- [A put whose parcel was late said neither carried nor bare](late-parcel-is-unmarked.md)
- [A transaction that was left out replaced an acknowledged row](left-out-transaction-replaces-a-row.md)
- [A key's line hid its other lost writes](line-hides-a-write.md)
- [A line of a voided failover stayed open for a write that was there](line-of-a-voided-failover-stayed-open.md)
- [A page that listed a lost file was in no report](listing-row-in-no-report.md)
- [A lone primary that lost its disk took its last bare puts with it](lone-primary-loses-its-last-bare-puts.md)
- [A site that went on alone missed a delete](lone-site-trusts-a-refusal.md)
- [A lone site's write was not listed if its database was restored before the rejoin](lone-write-unlisted-after-a-restore.md)
- [No fix: what a site writes alone has one copy](lone-writes-have-one-copy.md)
- [A lost write was hidden by the finding of its mended body](loss-hidden-by-a-mended-body.md)
- [A failover's loss was listed again as damage](loss-listed-again-after-a-restore.md)
- [A row that the new writer held was listed as lost, or set aside](lost-before-the-journal-said-so.md)
- [A `--keep stranded` that a failover had lost could not be made again](lost-choice-cannot-be-repeated.md)
- [A lost guest blocked a switch, and made an armed failover decline](lost-guest-blocked-every-move.md)
- [With no witness, a lost guest stopped both sites and became their witness](lost-guest-stopped-two-sites.md)
- [A lost key was served as its older version](lost-key-served-as-older.md)
- [A lost put that an earlier release had acknowledged read as its older version](lost-put-of-an-earlier-release-reads-as-older.md)
- [A lost replay undid deletes and overwrote edits](lost-replay-undid-deletes.md)
- [A lost rollback was replayed over a whole file](lost-rollback-overwrote-a-whole-file.md)
- [A restored writer never finished listing 110,000 lost rows](many-absent-rows-never-listed.md)
- [A marked read got an old version from a deposed writer](marked-read-lagged-at-the-old-writer.md)
- [A named put that was given up ended as replaced](named-put-ended-as-replaced.md)
- [A switch to a new site left an adopted bucket behind](new-site-left-an-adopted-bucket-behind.md)
- [After an upgrade from 0.3.0 in an emergency, no transaction committed](no-first-key-beside-a-fenced-site.md)
- [A switch with a short pause stayed at a site that cannot write](no-way-back-after-a-short-pause.md)
- [While a site wrote alone, `status` called no transaction at risk](nothing-at-risk-while-alone.md)
- [`status` said that a failover to a dead site would lose nothing](nothing-at-risk-with-no-standby.md)
- [A repair at the old site closed a failover's finding, and the stranded write was dropped](old-site-ends-the-failovers-findings.md)
- [The old site's unfinished puts stopped the new writer](old-sites-puts-swamp-the-keepers.md)
- [A failover to an old standby made conflicts of ordinary history](old-standby-invents-conflicts.md)
- [One auditor's full disk stopped the copying of large files, and `check` passed](one-auditors-full-disk-stopped-the-copying.md)
- [One parcel that no keeper had stopped the refill of all the others](one-missing-parcel-stops-a-refill.md)
- [One timeout of one database failed a rejoin](one-timeout-failed-a-rejoin.md)
- [An overruled choice left a page unavailable](overruled-choice-left-a-page-down.md)
- [An overtaken switch was done without its bodies](overtaken-switch-done-without-its-bodies.md)
- [What a resend had overwritten was left out, or was a conflict for nothing](overwritten-write-misreported.md)
- [After an incomplete failover, Django could not finish a file's delete](own-delete-taken-for-resend.md)
- [A page saved after a failover was served without its lost file](page-lists-lost-file.md)
- [A page was served while its file was lost](page-outlives-the-notice-of-its-file.md)
- [A page that was saved before its file was served while that file was lost](page-saved-before-its-file-was-never-checked.md)
- [A page was served while its file's newest write was lost](page-served-while-its-file-is-lost.md)
- [A page was served while its replaced file had lost its body](page-served-while-its-replaced-file-lacked-its-body.md)
- [A standby fetched the same parcels again and again](parcels-fetched-again-and-again.md)
- [The reported pause left out part of a hold](pause-left-out-part-of-a-hold.md)
- [The finding of a presumed write that had been replayed never ended](presumed-replay-never-ends.md)
- [A replay that never committed was taken for done](presumed-replay-taken-for-done.md)
- [Behind a proxy that hides a hang-up, an abandoned put replaced a later one (K276)](proxy-hides-a-hang-up.md)
- [A put that was abandoned during a refill was listed as maybe lost](put-abandoned-during-a-refill.md)
- [Reads of one lost, much-edited page swamped the survivor](reads-of-a-lost-busy-page-swamped-the-survivor.md)
- [After a power cut, puts that never committed needed `--give-up-on`](rebooted-keepers-need-a-give-up.md)
- [A rebuilt site was ready before it had the conflicts](rebuilt-site-lacks-conflicts.md)
- [`reconcile` turned a lost edit into a conflict with no rival](reconcile-makes-a-rival.md)
- [A rejoin in the middle of a refill left a needless conflict](refill-leaves-a-needless-conflict.md)
- [A refill listed a put as lost, though a carried one had replaced it](refill-lists-a-replaced-put.md)
- [A second restore split the sites over a refused delete, or undid one that a rival history had kept](refused-delete-and-a-second-restore.md)
- [A failover was called refused, and then took effect](refused-failover-begun-by-a-frozen-controller.md)
- [A refused move named the fenced site as the writer](refused-move-names-the-fenced-site.md)
- [Puts that no keeper had stored were not marked bare](refused-parcels-not-marked-bare.md)
- [A resend got 412, and the rejoin then made that write current](refused-resend-is-replayed.md)
- [A resend got 412, and its write was served later](refused-resend-was-served-later.md)
- [A switch hid half a minute of refused writes](refused-writes-hidden-in-the-last-copy.md)
- [`rejoin` was `done` before the old site had the replays](rejoin-done-before-the-replays.md)
- [A rejoin gave one user's row another user's file](rejoin-gave-a-row-another-users-file.md)
- [A rejoin replayed a transaction's files and left out its rows](rejoin-parted-rows-from-their-files.md)
- [The rejoin put a deleted row back at both sites](rejoin-puts-a-deleted-row-back.md)
- [A rejoined site answered 404 for old keys until they were replayed](rejoin-sets-aside-a-whole-history.md)
- [A rejoin tried each missed row that could not be added](rejoin-tried-each-row-that-could-not-be-added.md)
- [A standby that renders waited for a row that would never come](rendering-waits-for-ever.md)
- [The repair's own puts went bare](repairs-went-bare.md)
- [Django's replacement of a small file was not carried](replaced-small-file-goes-bare.md)
- [`rejoin` overruled the last choice on a conflict](replay-overrules-a-choice.md)
- [A report that was asked for too early said that nothing was lost](report-asked-too-early.md)
- [The report called a page repaired while both sites answered 503](report-called-a-waiting-page-repaired.md)
- [A failover's report waited for an opening that had been voided](report-waits-for-a-void-opening.md)
- [No fix: without a second place, a report cannot be complete](report-without-two-places.md)
- [After a failover, a resent upload was acknowledged and stored nothing](resend-acknowledged-without-its-body.md)
- [A resend undid a delete after a give-up, or after going on from backups](resend-after-a-give-up.md)
- [After the rejoin, a resend of a lone site's put undid later writes](resend-after-the-rejoin.md)
- [The resend of an upload that a give-up had passed over was acknowledged](resend-beneath-a-given-up-write.md)
- [After a failover that lost a give-up, a resend of an earlier upload was acknowledged](resend-beneath-a-lost-give-up.md)
- [The resend of a put beneath a replayed one got 412](resend-beneath-a-replay-is-refused.md)
- [After `--accept-backup` for old databases, a resend undid an acknowledged delete](resend-from-a-backups-gap.md)
- [The resend of a bare put said that it was not bare, and every delete said that it was](resend-of-a-bare-put-was-not-bare.md)
- [The resend of a put that took effect got 412](resend-of-a-replaced-put-gets-412.md)
- [The resend of a given-up upload overwrote a later edit that a failover had lost](resend-overwrites-lost-edit.md)
- [A resend was acknowledged, and then given up](resend-races-a-give-up.md)
- [A body that a resend had put back was missing from `at_risk_keys`](resent-body-was-not-at-risk.md)
- [A lost put was called given up, though its resend had succeeded](resent-put-is-given-up.md)
- [A restart that was announced twice gave a false alarm](restart-announced-twice.md)
- [A switch was `done` to a crashing job, once its controller had restarted](restarted-controller-forgot-the-jobs.md)
- [Two restarted keepers and a frozen one held up a switch's abort (not fixed)](restarted-keepers-hold-up-an-abort.md)
- [A restore forgot the deletes and the requests of a voided history](restore-forgot-a-voided-history.md)
- [A switch fenced a database that had gone backwards while it waited](restore-while-a-switch-waits.md)
- [A report stayed complete after a restore had taken one shard's lines](restored-shard-shortens-a-report.md)
- [A restored standby retired the live revision beneath writes that had been lost](restored-standby-retires-live-revision.md)
- [A standby that was just restored showed a transaction without an earlier one](restored-standby-serves-a-gap.md)
- [A restored writer listed a failover's loss again as damage](restored-writer-listed-a-loss-twice.md)
- [Requests stayed held](resume-never-runs.md)
- [A `place replace` that had shared the seat ended as `refused`](resumed-trade-says-nothing-changed.md)
- [A cell's comparison could stand still while the others were being retried](retried-comparison-stood-still.md)
- [The retry of a refused put with no condition got 412](retry-of-a-refused-put-gets-412.md)
- [A retry that matched no row was acknowledged, and the row came back](retry-that-matches-no-row.md)
- [A witness that returned after a lone failover erased the only copy of carried puts](returning-witness-erased-the-only-copy.md)
- [An idempotency key that was used again for other bytes spoiled an older revision](reused-idempotency-key-spoils-a-revision.md)
- [A rival site's database was taken for restored at its rejoin](rewound-rival-looked-restored.md)
- [A rejoined rival lacked writes that the journal had collected](rival-misses-collected-writes.md)
- [A site that had gone on alone never got a transaction of the other's](rival-never-gets-a-transaction.md)
- [A stranded write was dropped for a later one that had never seen it](rival-write-taken-for-a-replacement.md)
- [A give-up left a key at a revision that could not be served](rollback-lists-a-lost-write.md)
- [A failover counted a rotted row as here](rotted-row-decided-an-open-write.md)
- [A restored standby served one row of a transaction without the others](row-copied-ahead-of-its-transaction.md)
- [A rejoin served a row with another write's file](row-served-with-a-missed-file.md)
- [S3 acknowledged a delete that the guard had refused](s3-acknowledged-a-refused-delete.md)
- [A scribe that could not reach its database kept office](scribe-without-its-database-kept-office.md)
- [A body that only the keepers had waited for `reconcile`](scrubber-reads-no-parcels.md)
- [At a round trip of 1 s, the writer's gateway refused every connection](second-of-round-trip-closes-the-gateway.md)
- [A writer that was seeded from the standby never took writes again](seeded-writer-stays-closed.md)
- [A shard that was backed up before the others stayed behind for good](shards-backed-up-in-turn.md)
- [One slow auditor made a sound store go backwards](slow-auditor-made-a-store-go-backwards.md)
- [A slow cell kept a switch from going back for a dead one](slow-cell-excused-a-dead-one.md)
- [Under a slow clock, `If-Modified-Since` got 304 for replaced and deleted bytes](slow-clock-kept-old-bytes-in-caches.md)
- [A slow store made a failover write its report again, and a slow database ended a rejoin](slow-look-repeated-the-report.md)
- [A slow write that listed a file was refused](slow-write-with-links-refused.md)
- [A sound database was taken to have gone backwards](sound-database-distrusted-after-a-switch.md)
- [A first start with a spare place listed never opened an epoch, and nothing said why](spares-stop-the-first-start-unexplained.md)
- [The standby called rows lost on a deposed primary's word](standby-believed-deposed-primary.md)
- [The standby kept the row of an unanswered write that the writer had refused](standby-keeps-a-refused-write.md)
- [Restoring the standby's database destroyed conflicts' bodies at both sites](standby-restore-sweeps-conflicts.md)
- [`status` called a standby ready that no switch could have reached](status-called-a-stuck-standby-ready.md)
- [A body store went back unnoticed while its watermark was being written](store-goes-back-under-its-watermark.md)
- [One stray body made a report read most of a stall's lost bodies](stray-body-defeats-a-sample.md)
- [A failover was dropped if its scribe and controller both restarted](successor-drops-a-failover.md)
- [A switch whose new site loses its database cannot go back (no fix is possible)](switch-cannot-hand-back.md)
- [A switch opened on a body store that had been restored during a short outage](switch-opens-after-a-short-outage.md)
- [A switch stopped a website under `run` for its whole drain](switch-stopped-the-website-for-its-drain.md)
- [A move was done to a site that could not serve](switch-went-to-a-site-with-no-application.md)
- [A third failover listed a write that the first had found moot](third-failover-lists-a-moot-loss.md)
- [New transactions kept a restarted shard closed](transactions-keep-a-restarted-shard-closed.md)
- [A switch went back because a slow store let the watermark pass its trial write](trial-write-outrun-by-the-watermark.md)
- [Two cache nodes that were emptied in turn made a cell check every held page singly](two-emptied-caches-made-a-cell-shed-reads.md)
- [A rebuilt site and a new witness never voted](two-empty-keepers-never-vote.md)
- [A delete with no outcome let a page be served while its file was lost](undecided-delete-excused-a-lost-file.md)
- [The line of an interrupted rollback said that a later write had replaced it](unrecorded-rollback-ends-as-replaced.md)
- [A failover applied a refused delete](untried-delete-refused-early.md)
- [On a full link, uploads timed out and never went bare](uploads-timed-out-on-a-full-link.md)
- [A voided failover's doubts came back as damage](voided-doubts-return-as-damage.md)
- [Puts to a waiting shard stalled the other shards' writes](waiting-shard-stalls-the-others.md)
- [An older switch undid the newest](waiting-switches-lose-their-order.md)
- [A switch that had to go back left writes down until an operator acted](way-back-needed-an-operator.md)
- [A wiped writer and a site that had written alone waited for each other](wiped-writer-and-lone-site-wait-for-each-other.md)
- [A write whose client had hung up replaced that client's next one](write-outlasted-its-client.md)
- [After a restore, `rejoin` dropped a stranded write for one that had never seen it](write-replaced-across-a-restore.md)
- [`place replace` missed a wrong password for the guest's stores](writer-could-not-log-in-to-its-new-standby.md)
- [The writer's repair of its own file made a guest ready without it](writers-repair-made-a-guest-ready.md)

## tests/stores

- [A bucket's replaced key was only half loaded](bucket-key-was-half-loaded.md)
- [A cache node that was saved by hand came back with evicted entries](cache-saved-by-hand.md)
- [A cancelled listing broke an auditor's S3 client for good](cancelled-listing-poisons-the-client.md)
- [Any table's owner ran code as the harness, through `capture`](capture-read-a-callers-view.md)
- [Only the first address of a Cassandra host's name was tried](cassandra-first-address-only.md)
- [`check` failed for good after a move was taken back](check-failed-after-going-back.md)
- [`check` passed a cache node that could not be reset](check-passed-a-cache-that-denies-a-reset.md)
- [`check` passed a cache that saves deleted bytes to disk](check-passed-a-cache-that-saves.md)
- [`check` passed while a schema's upgrade kept failing](check-passes-a-failed-upgrade.md)
- [Four kinds of an owner's code were not seen as code](code-that-was-not-seen.md)
- [A database that was rolled back with its memory could go unnoticed](database-rolled-back-with-its-memory.md)
- [With the triggers disabled, a `TRUNCATE` or an old snapshot's delete came back](deletes-past-disabled-triggers.md)
- [`check` did not name a dropped publication](dropped-publication-unnamed.md)
- [A dump from before an upgrade left a site that looked ready, and could not take over](dump-from-before-an-upgrade.md)
- [Leaving a deposed primary could raise an error that nothing retried](ended-connection-raises-a-bug.md)
- [Each repair read every finding that had ever ended](ended-findings-slow-repairs.md)
- [Equal tables were refused between PostgreSQL 16 and 18](equal-tables-between-versions.md)
- [A process never exited if Cassandra's driver was connecting](exit-while-cassandra-connects.md)
- [Over a long link, the other site's database never answered a first call](far-database-never-answers.md)
- [Adoption's first install could deadlock with the harness](first-install-deadlocked.md)
- [A folder marker made a scan endless (K116)](folder-marker-endless-scan.md)
- [Three tries that a frozen standby outlasted listed sound rows as not fitting](frozen-standby-listed-sound-rows.md)
- [Writes got 504 after a firewall had dropped idle connections (K112)](idle-connections-dropped.md)
- [A sequence's increment was silently set back to 2](increment-silently-undone.md)
- [A rolling upgrade with several shards destroyed conflicts](k04-upgrade-destroys-conflicts.md)
- [`pg_restore` at the standby brought deleted keys back](k26-pg-restore-at-standby.md)
- [A refused write committed after its process had been frozen for two hours](k29-refused-write-commits-after-freeze.md)
- [Running processes accepted the wrong shard's backup](k30-wrong-shards-backup.md)
- [A site that had lost large rows could never rejoin](large-lost-rows-never-set-aside.md)
- [A sequence that was adopted late counted from 1 at the other site](late-sequence-counts-from-one.md)
- [A URL with other libpq options passed `check --offline`, and then no write worked](libpq-options-fail-every-write.md)
- [An application's `PGPORT` kept its guard from the database](list-of-ports-keeps-the-guard-out.md)
- [A view took a sequence's name while the harness waited](name-swapped-behind-a-lock.md)
- [A new primary on a starved machine drowned in logins](new-primary-drowned-in-logins.md)
- [One row that a `NOT VALID` check refused stopped the standby's tables](not-valid-check-stopped-the-standby.md)
- [Numbers were handed out again after a takeover, a restore or a restart of their sequence](numbers-handed-out-again.md)
- [`adopt --observe` did not list a migration that adoption would refuse](observing-missed-a-migration.md)
- [A foreign object named `a//b` hid others from `audit`](odd-name-hides-objects.md)
- [In mid-upgrade, a controller of 0.3.0 did not show other shards' new findings](old-controller-hides-findings.md)
- [PostgreSQL 15 got advice to start it or make room in it](old-postgresql-unnamed.md)
- [Losing either database node of a shard stopped its writes](one-database-node-stops-writes.md)
- [One slow eviction emptied a cache node](one-slow-eviction-emptied-a-cache.md)
- [A transaction that was left open slowed every write](open-transaction-slows-writes.md)
- [An owner that called itself `pg_restore` wrote past the guard](owner-passed-for-a-restore.md)
- [A process could go back to a deposed primary](process-returns-to-a-deposed-primary.md)
- [The application's `HTTP_PROXY` took some of the blob store's calls (K113)](proxy-takes-blob-calls.md)
- [Puts were acknowledged beside a restore that was held up, and then lost](puts-beside-a-held-up-restore.md)
- [A range type's function ran as the harness](range-function-ran-as-the-harness.md)
- [A refused HEAD passed for unchanged headers](refused-head.md)
- [A replaced trigger went unnoticed, and a switch lost a row](replaced-trigger-unnoticed.md)
- [Emptying a cache node removed another program's keys](reset-removes-foreign-keys.md)
- [A restarted sequence still repeated numbers, in three ways](restart-still-repeated-numbers.md)
- [A restore from a dump can fail beside the auditors](restore-races-auditors.md)
- [A scratch table stopped a site](scratch-table-stops-a-site.md)
- [A second `TRUNCATE` at REPEATABLE READ got 21000](second-truncate-internal-error.md)
- [One setting turned off every check of an `ALTER TABLE`](setting-turned-the-watch-off.md)
- [A resend committed twice, because the simulator's rows forgot its request](simulated-rows-forgot-a-request.md)
- [One starved node of a bucket stopped its cell's copying](starved-bucket-node-stopped-copying.md)
- [A schema that another role made first was taken for the harness's](strangers-schema-taken-for-ours.md)
- [A switch went to a site whose sequence was used up](switch-to-a-used-up-sequence.md)
- [A table that was set unlogged was served empty after a crash](table-set-unlogged.md)
- [A takeover ended a call with an `AttributeError`](takeover-gives-an-attribute-error.md)
- [Confined code left a type behind for the harness](temporary-type-outlived-confinement.md)
- [A writer's temporary type ran as the table's owner](temporary-type-ran-as-the-owner.md)
- [A throttled request failed at once (K114)](throttling-has-many-names.md)
- [A request that timed out at a busy Cassandra raised ValueError](timed-out-request-raised-valueerror.md)
- [A trial write that was cut short left its object for good](trial-object-stays.md)
- [Two spaces in a file's header stopped `adopt --remove` (K115)](two-spaces-in-a-header.md)
- [An unlogged sequence was adopted, and lost its `setval`](unlogged-sequence-adopted.md)
- [On PostgreSQL 16 and 17, a takeover soon after `adopt` stopped the standby's tables](unlogged-sequence-unreadable.md)
- [Writes were acknowledged under settings that lose them](unsafe-store-settings.md)
- [A schema's upgrade kept giving way to the harness's own calls](upgrade-gives-way-without-end.md)
- [Under steady commits, an upgrade of the schema never got its lock](upgrade-never-gets-its-lock.md)
- [After an upgrade in an emergency, lost keys were served from the cache](upgrade-serves-cached-lost-keys.md)
- [Any login could have the harness's function compiled with its own types](validator-compiled-the-harness-s-function.md)
- [Between PostgreSQL 16 and 18, one value stopped the standby's tables](values-between-versions.md)
- [PostgreSQL 16 went on sending rows that its replica might lack](version-16-went-on-sending.md)
- [Any login had its view read as the harness](view-with-a-triggers-name.md)
- [Only Patroni's log said why a shard had no primary](waiting-replica-was-not-explained.md)
- [Writes were refused after `pg_restore`, though `check` had passed](write-refused-after-pg-restore.md)
- [Any login ran code as the harness, by a key that never yielded](yielded-key-ran-any-logins-code.md)

## With no test named

- [No fix in the harness: a blob store that acknowledges before it syncs](blob-store-does-not-sync.md)
- [No fix in the harness: a blob store that answers from one stale copy](blob-store-reads-one-copy.md)
- [No fix: a report is complete before the stores are compared](complete-before-stores-are-compared.md)
- [Not reproduced: two healthy files were reported dangling during a switch](healthy-files-reported-dangling.md)
- [No fix: a database's last copy lacks what the lost primary took alone](last-copy-lacks-lone-writes.md)
- [Listed faults that break no promise](limits-that-break-no-promise.md)
- [A walk that left a starved auditor made another cell's comparison late](moved-walk-swamped-a-sound-cell.md)
- [The resend of a lost write was acknowledged, and nothing was written](resend-acknowledged-for-lost-write.md)
- [A switch said that a blob store had restarted, though none had](silent-store-called-restarted.md)
- [No fix: a machine whose clocks were stopped may serve a deleted key](suspended-machine-serves-a-deleted-key.md)
- [The steps of the upgrade to 0.7.0, and of restoring an earlier dump, were incomplete (K331, K332)](upgrade-steps-were-incomplete.md)
