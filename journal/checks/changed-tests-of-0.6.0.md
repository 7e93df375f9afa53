# The tests that changed for 0.6.0

A fault test may not be eased to make it pass, and a wrong one must be replaced by one as strict. This release changed many, so four models that wrote none of those changes read them.
They read each altered or removed line of tests/, contracts/, model/, the judge, the drills, the simulator and the large run: from `35bcc30` to `116ed2e`, from `796ab58` to `40b9ba5`, from `a13935e` to `1c08e2ae`, and from there to `45456012`.
They did not review wholly new tests, and the last three judged the lab's tests by reading alone. The verdicts are model-labelled.

## Still easier

| Check | What passes now | Why it stays |
| --- | --- | --- |
| A keeper whose machine reboots while only the witness is silent | Both sites' keepers used to suffice, as test_restarted_seizure showed. The operator's word is now needed, after a power cut everywhere too. A restart of the process alone needs none. | The product changed, since Spin refutes `BOTH_SITES_VOUCH`. The cost that was decided beforehand covered only a silent *site*. |
| The simulator's `writes_once` | A conditional resend above its own first try, if that was given up. It does not check which came first. | The old rule contradicted test_resent_bodies. test_excuses now tests the excuse's bounds. |
| The simulator's custody, `_was_let_go` | Dropping a write whose line ended `removed`, if the operator discarded its later replay, or the conflict that it had chosen | A write and its lost replay now make one conflict. It once excused any copy with the same data. test_excuses now bounds it. |
| The simulator's custody, `_repeats_an_applied_try` | Dropping a stranded resend, if the failover applied another try of its request and never lost that | It followed seed 373 of `--bursts --carry all`, where the request did take effect once. The applied try must be the earlier, and six cases of test_excuses bound it. |
| The simulator's bursts | A first try counts as a resend, if its version was committed at another site that the same change was sent to. | Its own resend can overtake it, as in an earlier fuzzer's seed 72085. It holds only under `--bursts`, which is new. No test bounds it. |
| The simulator's ambushes | They strike after `Confirm`, and no longer after `Settle`, which still carries refusals and unanswered writes. | Another moment would change the seeds' storms. |
| `bench scale`, outside test_scale | A comparison that runs out of time leaves the planted losses as a missed target, not a failure. A dead reader's answers count as failed, unchecked. Nothing waits for the web processes of machines that return. | A paid run must go on. |
| `bench scale`, in test_scale too | Edits stop while the returned site's web processes fill. With stalled stores, the old site starts only after the survey. | Neither was tried in its old form. |
| The judge's client, in cells | A request that two members refuse to connect goes to another cell, and no longer fails. | Its answer is still judged. |
| The simulator's `progress` | Giving up on a `maybe_lost` put beneath a void that no site has, if it was early, or a keeper's disk that could have held its outcome was lost after it | Nothing can prove that it was never acknowledged. It is a known issue, with an expected failure. A mere reboot and a collected journal no longer excuse it, and test_excuses bounds it. |
| The simulator's `true_report` | A write that was numbered before a database's restart was announced counts as in flight at that restart. | The old rule blamed a write that came 3 s after the line. |
| The simulator's `no_wrong_data` | A page is served without a file whose lost creation has become a conflict. | The product already did that. The manual has gained a limit for it. |
| The simulator's `whole_transactions` | A row may be absent if a restore took it, and the operator discarded the very row for which its line ended. | Seed 39 failed. It once allowed any later version. test_excuses now bounds it. |
| The simulator's check of conditions | It leaves out a presumed put that no client read or was told of. | Nobody can have relied on it. |
| The judge's `writes_once` | A write may take effect again if it got no answer, and was read only before a stalled replica took over. | The manual allows that, and ten cases of test_checker bound it. |
| The judge's freshness and `true_findings` | A read of a write that got a 504 sets no floor, if the write was at that very shard while its replica was stalled, and the replica then took over. | The manual allows that. It once took any later takeover, of any shard. test_checker now bounds both rules. |
| test_production | A production install may have `psutil`. | `run` needs it to find a job's processes. The seven other packages are still forbidden. |
| `bench scale`, `lose_machines` | A switch may end `needs_attention`. | The manual states that limit. The heir must have lost a whole shard, the reason must say so, the cut must come first, and a later switch must succeed. |
| `bench scale`, its surveys | The readers make them, so each read is given the widest span in which it can have lain. | One machine took minutes. |
| The large run's workload | It ramps its edits up for 50 s, has larger machines, and spreads a hot key by its rate. | Earlier runs were saturated. It no longer tests a cold start at the full rate, and its figures do not compare with theirs. |
| `LOSS_PATH` in tests/conftest.py | Whole folders still run with `carry_bytes = 0`, and so not with the default. | They test what they did. test_planned now carries, and so does a long run of every drill, whose `scenario` alone may be inconclusive. |
| `lab kill` | It keeps a keeper's bookmark, so it is no reboot. | The seeds, scripts and the model cover reboots. |
| The drill `stalled-replica` | It stops the replica's stream, and no longer freezes and restarts the replica. | A restarted replica waits for its peer or the operator. |
| The demo | It demands a key that was deleted in the stall and answers 404, and no longer a `resurrected` line. | With carrying, the journal brings those deletes before the failover. |
| The labs of `make test` | Their disks are in memory where there is room, so no sync stalls. | They stalled each other. No limit or workload changed. |
| test_shedding | It admits 500 reads beside refused writes, not 24. | Reads now have places of their own. The counts are exact, and nothing more is admitted once they are full. |

## Easier, and now strict again

| Test | How it was eased | Now |
| --- | --- | --- |
| test_giving_up, `..._gets_back_the_revision_...`; test_long_outage, `..._uncovers_the_one_before` | The given-up site was cut off, not stopped, and the second test gained a pause. | Both ways run. The stopped one has its old timing. |
| test_rejoins, `..._holds_up_no_replay_...` | The keeper was no longer emptied. | Both ways run. |
| test_restarted_seizure, `..._seal_a_second_time` | It switched the rule for restarted keepers off. | It switches nothing off, and the bookmark has since replaced that rule. Two keepers are cut off rather than killed. |
| test_overtaken_repairs | Any outcome passed. | It demands the exact one. |
| test_reports, test_rival_histories | They accepted missed deletes where two places ran, or there was no witness. | Only a site that has lost two places accepts them. |
| test_store_states, `..._found_missing_and_copied_back` | The read could be unavailable. | It must be served. |
| test_going_alone, `..._hides_no_newer_one` | Only a sleep ordered the two outcomes. | It asserts their order. |
| stores/test_upgrade, `test_released_data_opens_whole_...` | The old process stopped before the migration. | It writes until it is refused, and each of its commits must be there. |
| test_haproxy_cells, `test_held_pages_outlive_...` | The stores had been dead for 0.5 s, not 2 s. | At least 2 s |
| test_migrations, the key `shifted` | No row took another's number any more. | Two rows move up by one again. |
| answering.py, `a_replacement_that_was_given_up_...` | An auditor could finish the change before the look. | It also looks while they are paused. |
| test_scale | `bench scale` dropped two premises: that the web processes serve, and that each reader hands over its answers. | The test demands both. |
| test_undecided_deletes, test_voided_requests | New files took their names, and so deleted 20 fault cases. Later five cases turned `follows_puts` off. | All 20 are back. The one that needs a delete above an open put, as 0.5.0 can leave, keeps that rule off. |
| test_election | It accepted any doubt. | It demands its words. |
| test_carried, a put beneath a failed delete | The fix replaced the expected failure's script. | Both scripts run, and each fails without the fix. |
| Keepers' reboots in the seeds | None rebooted. | A power cut reboots them in half of the seeds. |
| Seeds 0 to 199 | 105 repaired at once, and so left the loss path. | None does. Seeds 200 to 249 carry and repair at once, 250 to 259 repair bare losses at once, and a long test runs 0 to 199 both other ways. |
| The simulator's applied puts | It took the journal's word. Later it left every unseen one out of the check of conditions. | Each must be a client's small unconditional put, and only a presumed one is left out. |
| `carried_puts_last` | Any restore or later void turned it off. | The put's own shard must have gone back past it, or the loss must follow the void. |
| `Storage.first_try` | It excused any resend of a voided write. | Only if the site had not set that try aside |
| The judge's two rules for stalled writes | They skipped a small put that went bare. | They judge it, if the site says that it did. |
| The drill `stalled-replica` | It set `detection_seconds` to 60, and promoted by hand. | It has the default, and no operator. |
| test_patroni | Nothing forbade an early takeover. | Five seconds of silence cause none at a detection time of 15 s, nor does a stalled stream at the default. |
| The test of `bench death` | Nothing showed that the kill struck. | The node must be dead, and HAProxy must drop it. The fault lasts 3 s, not 2. |
| test_haproxy_cells | The shipped count for a hot key was not run. | A case runs it in slow motion. |
| test_dumps | A restore had three tries. | One |
| `bench centre` | It read back every write that its follower had missed. | Only those after the follower's last |
| test_workers | It ignored `Vouch`. | It demands that when nothing fails. |

## Following from a decided cost

| Decision | Tests |
| --- | --- |
| A put waits for its outcome, and receipts go. | test_old_disks, test_custody, test_late_rows and guard/test_restored_database expect "unknown". test_outcomes keeps the old assertions for earlier releases' puts. test_receipts is deleted. |
| Going alone with a witness needs `--accept-missed-deletes`. | test_going_alone, test_safeguards, test_losses and the drill `two-places-lost`. test_contact is deleted. |
| A keeper that rebooted while the other site was silent makes no report complete. | test_election. While this held for every restart, test_keepers' flipped bit and test_custody's `test_a_refused_replay_is_not_given_up` forced their failovers. Neither does now. |
| A site that may have collected too much answers 503. | test_given_up_sites |
| A resend gets 504 until its first try's fate is known. | test_resends, test_unseen_tries |
| A refusal across a restart is a loss. | test_replaced_databases, and custody's `_was_refused` |
| A file's change travels in its transaction, or is refused. | answering.py's cases of bookmarks and retries |
| A thread outside a request loses its cache. | Two cases in answering.py |
| `ALTER TABLE` changes no adopted value. | test_dumps, test_migrations, test_second_runs |
| Releases do not mix. | packaging/test_upgrade and test_upgraded_buckets. Tests of mixed releases are deleted from test_check, test_released_findings and test_django_answers. The failover amid an upgrade now has one shard, not two. |
| Four known issues become limits. | test_store_states, test_first_writes, test_exactness, and the lapsed count in answering.py |
| Labs start less Cassandra, and sleeps become conditions. | tests/adoption, tests/pools, test_keepers, test_stuck_shards. A keeper that had 1 or 5 s to catch up now has 60. |
| A large run loses 1% of its machines, with a primary and a web machine. | `bench scale`, which lost 5% by lot |

## As strict, or stricter

| Change | Why |
| --- | --- |
| `acknowledge_early` and `resend_unawares` | They make what earlier releases could leave. The assertions are unchanged. |
| test_safeguards | Three of its mutants removed a second safeguard, two still do, and the simulator must still find the broken promise. |
| test_repair_by_cell's lag of 60 s; the waits in test_excuses and test_rejoins | They keep the situation now that a put takes two round trips. |
| test_patroni | It forbids all three messages that the watcher could write before. |
| test_seeds | The seeds are the same. A quarter get a second fault, and custody has two more rules. |
| model/epochs.pml | No assertion changed, and the blind epochs now follow `quorum.blind_epoch`. The new fault `SNAPSHOT` at first left out a forgotten move, and now covers it. |
| test_spin, `BLIND_WITHOUT_OWN_KEEPER` | Its counterexample now needs four epochs. The same search with the safeguard has none, by [four-epochs.md](../four-epochs.md), but is too long for CI. |
| test_late_losses, test_owners, test_moves, test_django, test_benchmarks, test_loading, test_readers, the row contract, and shards counted from 0 | They demand as much or more. |
| test_old_disks, test_keepers' flipped bit, test_safeguards, model/epochs.pml | Stricter. An expected failure passes, a failover needs no force, a mutant removes one safeguard, and the model drops an assumption. `MOVE_FORGOTTEN` is now part of a sound search. |
| test_damage, test_outcomes | The bookmark replaces the file's identity. Only the case of a renamed file went. |
| test_voided_deletes | Stricter. Two expected failures pass, with no `resolve`. The one read that it drops from the record is one that `--accept-missed-deletes` allows. |
| `lose_machines`, and the survey of hung writes | Stricter. "Unknown" needs its reason, and must end after the cut. The later switch first waits for a ready standby, within a limit. The survey has more keys. |
| test_dead_readers, test_write_gaps | Their lower bounds follow the shorter lease, and they gain upper ones. |
| test_patroni_takeover, test_scrubbing, test_tables, test_transfer, test_access, test_one_home, answering.py | They keep their cases, under new names or limits. |
| Tests of loss, with nothing carried and `--no-repair` | They keep their situations. |
| test_safeguards, `no_fsync` | Its script broke `one_writer` only by luck. It must now break `progress`, and a new one breaks `one_writer` by design. |
| Seed 4293, test_refills | Five scripts replace an expected failure that was not strict, and another passes unchanged. |
| Spin's `DELETE_PASSES_AN_OPEN_PUT` | It replaces the mutant of a rule that is gone. |
| test_short_pauses | The refusal may come from the switch's check, with the same cause. It now asserts the outcome too. |
| test_unfit_sites | It waits until west's Cassandra shows the change, and asserts the same. |
| test_gateway, from `a13935e` on | Its fixture moved to `gateways.serving`, which still demands a readable gateway, exit code 0 and no traceback. It gains two tests. Its gateways now always have a cache to empty. |
| The gateway's conftest | It only reserves the server's port. |
| test_network | The old cases are unchanged. They call within one place, so only the one new case meets compression. |
| tests/pools and test_pools | Every test still runs once, with eight labs at a time, on 25 cores and not 26. Loaded labs lose Cassandra's optimising compiler too, which eases no limit. The disks in memory are listed above. |
| The readers' surveys in `bench scale` | More reads run at once. The keys and the judging are the same. |
| test_outcomes, `..._only_if_no_outcome_can_have_been_voided` | One expectation is reversed: a mere reboot no longer keeps the line open. The case now empties the disk, and demands `open` as before. test_rebooted_keepers demands `removed` after a reboot, and `open` where the disk really went back past an acknowledged put. |
| The simulator's rows, and repair_model | They now remember every try of a request, and test_rows_agree holds them to PostgreSQL. That mended seed 53006, and no rule changed for it. |
| The simulator's `back_up` | A move's report is taken before the findings are restored, as it was before the rows were. This followed seed 209 of `--bursts`. The same rule judges it. |
| test_postgres, `test_nor_is_an_applications_transaction`; test_placing, test_losses, test_on_lab, test_django, test_removal | They keep their assertions, and gain more. |
| test_haproxy_hold, test_pause_hooks, test_true_progress, test_config, test_client, test_console | They only gain cases. The fourth model wrote those, so another one reviewed them. |
| test_conflicts, test_voided_requests, test_refills, test_safeguards | They follow a third return value, a moved helper and a moved method. |

## Do unchanged tests still reach their situations?

A new refusal could end a script early, and leave it passing. So we logged the orders' outcomes. Among about 780 scripted cases, which leave out the slowest, none met a new refusal that it neither expects nor answers.
We compared 111 of them with their runs at `35bcc30`. Three differed then: the case of test_custody above, and two of test_collection, whose first put is no longer `maybe_lost`.

| Seeds 0 to 39, before the recovery | `35bcc30` | `b27e3b9` |
| --- | --- | --- |
| Failovers that were done, with a complete report | 50 | 55 |
| Failovers that needed attention, with an incomplete one | 7 | 11 |
| Refused failovers | 16 | 22, of which one for a restarted keeper |
| Rejoins that were done | 27 | 35 |
| Switches that were done | 32 | 31 |
