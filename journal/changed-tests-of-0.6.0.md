# The tests that changed for 0.6.0

A fault test may not be eased to make it pass, and a wrong one must be replaced by one as strict. This release changed many, so a model that wrote none of those changes read them.
It read each altered or removed line of tests/, contracts/, model/, the judge, the drills, the simulator and the large run, from `35bcc30` to `116ed2e`. It did not review wholly new tests. A second model read [the later changes](#the-later-changes). The verdicts are model-labelled.

## Easier, and now strict again

Each passed once in its strict form.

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

## Still easier than at `35bcc30`

| Check | What passes now | Why it stays |
| --- | --- | --- |
| A keeper whose machine reboots while only the witness is silent | Both sites' keepers used to suffice, as test_restarted_seizure showed. The operator's word is now needed, after a power cut everywhere too. A restart of the process alone needs none. | The product changed, since Spin refutes `BOTH_SITES_VOUCH`. The cost that was decided beforehand covered only a silent *site*. |
| The simulator's `writes_once` | A conditional resend above its own first try, if that was given up. It does not check which came first. | The old rule contradicted test_resent_bodies. test_excuses now tests the excuse's bounds. |
| The simulator's custody, `_was_let_go` | Dropping a write when the operator discarded a copy with the same key and data | A write and its lost replay now make one conflict. No test bounds this excuse. |
| The simulator's ambushes | They strike after `Confirm`, and no longer after `Settle`, which still carries refusals and unanswered writes. | Another moment would change the seeds' storms. |
| `bench scale`, outside test_scale | A comparison that runs out of time leaves the planted losses as a missed target, not a failure. A dead reader's answers count as failed, unchecked. Nothing waits for the web processes of machines that return. | A paid run must go on. |
| `bench scale`, in test_scale too | Edits stop while the returned site's web processes fill. With stalled stores, the old site starts only after the survey. | Neither was tried in its old form. |
| The judge's client, in cells | A request that two members refuse to connect goes to another cell, and no longer fails. | Its answer is still judged. |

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
| test_spin, `BLIND_WITHOUT_OWN_KEEPER` | Its counterexample now needs four epochs. The same search with the safeguard has none, by [four-epochs.md](four-epochs.md), but is too long for CI. |
| test_late_losses, test_owners, test_moves, test_django, test_benchmarks, test_loading, test_readers, the row contract, and shards counted from 0 | They demand as much or more. |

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

## The later changes

The second reading covers the altered and removed lines from `796ab58` to `40b9ba5`. It ran no lab.

**Easier, and now strict again.** Two new files took the names test_undecided_deletes and test_voided_requests, and so deleted 20 fault cases. No author had listed that. All 20 are back, and pass unchanged.
test_election accepted any doubt, and demands its words again. `Storage.first_try` excuses a resend of a voided write in five rules. test_excuses now shows, for two of them, that it needs both the same request and a void.

| Still easier than at `796ab58` | Why, and what it leaves open |
| --- | --- |
| No seed reboots a keeper, nor does `lab kill`. Even a simulated power cut keeps the bookmark. | Each restart used to reach the rules for a disk that may be old. Now only scripts and the model do. We erased the bookmark at each kill in seeds 0 to 14, and seed 6 failed `progress`: its rejoin left 12 lines open, and asked for `--give-up-on`. All were `maybe_lost` writes beneath a void, and none had committed. |
| 105 of the 200 standing seeds repair at once, and may draw one more ambush. | Only 95 keep the loss path unchanged. None runs both ways. |
| `LOSS_PATH` pins whole folders to `carry_bytes = 0`: adoption, api, cli, deletes, drills and readiness. | That includes tests of no loss, such as the planned drills, test_rotation and test_cells, and test_fleet is pinned too. They test what they did, but no longer the default. test_all runs the drills with and without the early repair, but only `thin-link` carries. |
| The 40 carried seeds run with `acknowledge_early`, which is now off by default. | Twenty more seeds have since been added for the default, which carries and waits. |
| With carrying and a witness, the simulator may give up on any `maybe_lost` line beneath a void. | The manual states that cost for early puts. The excuse also covers bare and conditional ones. |
| The simulator counts a put as committed if the journal says `APPLIED`, and leaves a `PRESUMED` one out of its check of conditions. | It takes the product's word. The rules on what clients were told still apply. The new `carried_puts_last` is off in any run with a restore, and for all puts before a void's end. |
| With carrying, the judge's two rules for stalled writes skip each put that is small enough to be carried. | They also skip one that fell back to bare. Nothing changes at 0. |
| The drill `stalled-replica` sets `detection_seconds` to 60, and promotes the restarted replica by hand. | The setting keeps its situation. The promotion used to need no operator, and the manual states the new cost. |
| test_patroni no longer forbids a takeover after 5 s of silence. | That takeover is now the aim. Only a unit test holds that short pauses cause none. |
| The test of `bench death` no longer demands that the kill fail a write. | Its clients resend behind HAProxy. Its `gap_seconds > 0` holds with no fault too, so nothing shows that the kill struck. |
| test_haproxy_cells spreads a hot key at 50 reads a second for each server. | The shipped 1,000 is not run. |
| test_shedding admits 500 reads beside refused writes, not 24. | Reads now have places of their own. The counts are still exact. |
| The large run ramps its edits up for 50 s, gives store machines four cores for two, and spreads a hot key by its rate. | Its workload and machines changed after runs that were saturated. It no longer tests a cold start at the full rate, and its figures do not compare with earlier ones. |
| Seed 4293 is an expected failure that is not strict. | It is new, and passes either way until it has a script. |

| As strict, or stricter | Why |
| --- | --- |
| test_old_disks, test_keepers' flipped bit, test_safeguards, model/epochs.pml | Stricter. An expected failure passes, a failover needs no force, a mutant removes one safeguard, and the model drops an assumption. `MOVE_FORGOTTEN` is now part of a sound search. |
| test_damage, test_outcomes | The bookmark replaces the file's identity. Only the case of a renamed file went. |
| test_voided_deletes | Stricter. Two expected failures pass, with no `resolve`. The one read that it drops from the record is one that `--accept-missed-deletes` allows. |
| `lose_machines`, and the survey of hung writes | Stricter. "Unknown" needs its reason, and must end after the cut. The later switch first waits for a ready standby, within a limit. The survey has more keys. |
| test_dead_readers, test_write_gaps | Their lower bounds follow the shorter lease, and they gain upper ones. |
| test_patroni_takeover, test_scrubbing, test_tables, test_transfer, test_access, test_one_home, answering.py | They keep their cases, under new names or limits. |
| Tests of loss, with nothing carried and `--no-repair` | They keep their situations. |
