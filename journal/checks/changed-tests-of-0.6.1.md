# Changed tests of 0.6.1

An independent check read every removed or changed line of `git diff 3391a074..a796507e -- tests src/siteswitch_lab`. It ran no lab. A verdict comes from reading, unless its row gives a run.

## Weaker

| File | What could pass unseen | To make it as strict |
| --- | --- | --- |
| Judge: `awaits_a_choice`, in repair.py | A page stays 503 for a file's conflict, though it was last edited before that upload, and the file has been written again. Planted: it passes, and fails `sites_agree` without the excuse. | Excuse such a page only while its file awaits a choice. |
| Judge: conflicts.py | After a 503 and `--keep current`, a 404 or a stale version. Planted: both get the verdict of the right answer. | Demand the newest acknowledged write that was not lost, or a later one. |
| test_held | A holder that never turns its era: the loss's notice stands in. Run with `_turns_era` broken: the case passes. | Take the notice out of both halves. That passes. |
| test_early_repair, `pass` | A repair that takes 3.5 s, not 3. | Sleep only in `read`. Without the sleep, `pass` passes. |

## The earlier easings

| Test | As strict as before? |
| --- | --- |
| test_lost_keys, two deletes | Yes: one transaction again. The file is newer than bb02d296. It expects one delete to stand and the other to be a conflict, so it does not demand that such a transaction stays whole. |
| test_rebooted_keepers, the early put | Yes. With its parcel it must be a conflict. With no parcel and an emptied witness it must stay open. Either way the page must be served. |
| test_early_repair, `read` | Yes, for a key that must now answer 503. The body has 0.5 s to arrive, which the read used to wait for. Without that sleep the case fails. |
| test_buckets, the archived object | **No.** The second `adopt` still goes through the proxy, so none meets a header that has vanished. test_bucket_changes covers one that is replaced. Since 0.7.0 it has a direct `adopt`, and a second test has the vanished header. |

## The rest

| File | Verdict | Why |
| --- | --- | --- |
| Simulator: `_is_built_on` | As strict | It excuses one more case, which was a false alarm: a put that was never the head, if a surviving write is, or is built on, the one that overtook it. |
| Simulator: `_lost_is_unavailable`, clients.py, storage.py | Stricter | New. It binds only a promoted writer, and only to losses that it has listed. |
| Simulator: application.py, transaction.py, servers.py, casebook.py | As strict | Moved or added. |
| Judge: `lost_keys.check`, checker.py | Stricter | New. The first give-up or choice ends it for every key. |
| Judge: client.py | As strict | A late put counted as not bare before, too. |
| The drills, test_all | Stricter | Two new drills, two seeds that must pass, and fewer excuses. |
| tests/judge | Stricter | Each planted case keeps its offences. None tests the two excuses above. |
| test_parcels_in_recovery | As strict | Only the scrubber's new mending is off, and it has its own test. |
| test_pause_hooks | As strict | `rel=0.02` matters above 25 s, and the old case holds for 10.1 s. The new one reports 359.4 s of 362.9 s. With no drift it is within 0.13 s, so it could keep the 0.5 s. |
| test_http, api/conftest, test_console | Stricter | An expected failure of a bare 200 now demands the count, the mark and the shard. test_controllers_knowledge tries the real desk. |
| test_drafts | Stricter | Two expected failures must pass. A third demanded a `TRUNCATE` that is promised to be refused, and that refusal is asserted. |
| test_dumps | Stricter | The migration runs beside the restore and drops a constraint. An update must be refused too. An expected failure must pass. |
| test_access, test_full_copies, test_transactions, test_gateway_files, test_like_postgres, test_losses, test_django_answers, answering.py, test_connections | Stricter | Expected failures must pass. |
| test_lost_keys | Stricter | A conflict above the head must answer 503, and 404 after `--keep current`. |
| test_first_starts | As strict | Only the new case expects an offence. |
| test_placing, test_tables | As strict | They leave out tables that would now refuse a switch. test_left_out asserts that refusal. |
| adoption/conftest, test_stuck_shards | As strict | Exit 5 exactly when the report says that it is incomplete. |
| test_safeguards, test_interrupted_giving_up, test_postgres, gateway/conftest | As strict | They follow renamed or moved code. |
| Every other file | Stricter | Only new cases or assertions. |

Six strict expected failures are new: in test_drafts, test_dumps, test_like_postgres, test_losses, test_django_answers and test_deposed. None replaces a passing case.

## From 18272c12 to bc301c21

A second independent check read these changes in the same way, with no lab. Nothing in contracts changed.

### Weaker, and mended

| Change | What passed unseen | Mend |
| --- | --- | --- |
| Judge: `_was_replaced` | It took any carried put for the replacement. Planted: an unanswered put from 30 s before the stall is served over the acknowledged one, with no line. Every promise passed. An acknowledged or refused put still broke another. | The put must be unanswered, and recent enough to have that version, as a delete must. No drill has run with that. |
| Simulator: `_is_an_untold_parcel` | It also excused a put whose outcome was safe, and whose answer was lost. Planted: dropping that parcel gave no offence, even after a read had shown the put. | No keeper may hold its commit. Seed 710242 is still excused on 3391a074. The other seeds have not run with that. |
| test_gateway, `..._nor_its_old_cache` | Stricter about the failover. But the jam now stops reads before it, so the refusal no longer shows that a new era stops them. | test_cache_eras.py, which fails with that fault planted. |
| test_like_postgres, the two expected failures of `setval` | They accepted any assertion of their fixture's, such as a refused failover. The three other cases would have shown that, and the two old ones keep their bound. | They accept only the low id. That has not been run. |
| Every expected failure of `pytest.fail.Exception` | A hang, since pytest-timeout raises that too. Planted: it counted as expected. | A timeout always fails. |

### Weaker still

Planting these faults takes a lab.

| Change | What could pass unseen | To make it as strict |
| --- | --- | --- |
| packaging/test_upgrade, the wait for the casebook | A failover that is refused for up to 120 s after an upgrade in an emergency. The manual names no such wait. | Drop it, now that the upgrade no longer gives way. Or have the manual and the test both wait for `check`. |
| packaging/test_upgrade, the kill | An old web process that ignores SIGTERM once it has no lease. That hang is untraced, so today's code may have it too. | Send SIGTERM to one of today's, under load and with no lease. |
| test_dumps and test_buckets, `DROP SCHEMA` | Any number of deadlocks, for up to 1,200 s. The runbook allows for one with the application, but these tests have none connected, so theirs is with the harness. | Bound the tries, and have the runbook name the harness. |

### The others

| Change | Verdict | Why |
| --- | --- | --- |
| packaging/test_upgrade, the questions and the status | As strict | The same answers and limit. Less of the outage is the test's own, which leaves the system more of the 60 s. |
| api/conftest | As strict | The lines are frozen, and are counted again at any change. A real casebook keeps its counts too. |
| test_lost_keys | Stricter | The same rows, and the transaction must now stay whole. |
| test_carried, test_incarnations, test_losses | Stricter | Expected failures must pass. |
| test_access, generated values | Stricter | The expected failure must pass, and three commands must name the column. |
| test_unsafe_reads | Stricter | A new way. Each must still show a safe row, so the errors that it now catches hide no broken one. |
| test_pause_hooks, test_rival_orders, test_hook_processes, times.json | As strict | A new argument, and the tests' order. |
| Every other file | Stricter | Only new cases or assertions. |

Six more expected failures are new: the raced plan, the committing routine, the dropped index, the row lock, the advisory lock and the temporary table. Each is strict, replaces no passing case, and accepts only its own offence, but for the hang above.

### What a slow machine could fail

None of these was seen to fail.

- `test_no_probe_passes_over_an_old_snapshot_that_cannot_be_emptied` probes once. A probe that the cache does not answer in 0.25 s passes.
- `test_a_delete_that_was_given_up_in_gunicorn_s_queue_is_not_run` relies on `MSG_MORE`, which holds the request for about 0.2 s. If the test stalls for longer before its `shutdown`, the delete runs.
- The fixture of `test_a_failover_loses_no_setval` now makes five commits across a cut link, not two, with one try each.

### In the source

The wait for the old writer's readers [began before the switch was safe](../bugs/editor-misses-own-write-after-a-switch.md). That is fixed, and its test fails without the fix.

## From bc301c21 to e23ac5b8

A third independent check read these changes.

| Change | Verdict | Why |
| --- | --- | --- |
| test_gateway, `..._that_cannot_be_emptied` | **Weaker**, and mended below | It waited for a failed probe, so the gateway's watcher could stand in for the probe's own refusal. |
| test_like_postgres, `setval` | Stricter | The same bound. Its expected failures accept only the low id. |
| test_losses, the open delete | As strict | One more row, and the same assertions. |
| test_acknowledgements, test_django_backlog | As strict | Moved or renamed code. |
| answering.py, pools/failures.py and every other file | Stricter | Only new cases, and a hang is no expected failure. |

### Tests that were made steady or stricter

| Test | What was wrong | Change |
| --- | --- | --- |
| test_dumps, `..._after_only_a_unique_index_...` | This expected failure could pass. The server's process outlasts its connection, and still bore the name `pg_restore`. With that process frozen, the commit was refused. | The session gives up the name before it ends. With the same freeze, the commit goes through. |
| test_django, the delete in gunicorn's queue | `MSG_MORE` held the request for only 0.2 s. | gunicorn is frozen until the client has hung up. |
| test_gateway, both probes of an old snapshot | By design, a probe passes if the cache takes over 0.25 s. One test did not allow for that, and the other allowed for any first probe. | Both excuse only a probe that took that long. test_cache_eras.py shows the probe's own refusal with no limit. A longer limit was not tried: the manual's balancer probes every 200 ms. |
| packaging/test_upgrade | It waited for the casebook. | The wait is gone, since [the command waits](../bugs/order-before-the-upgrade.md). |
| test_dumps and test_buckets, `DROP SCHEMA` | Any number of tries. | Four tries, and the runbook names the harness. |

One try of `DROP SCHEMA` would not be steady, since PostgreSQL rolls back whichever side looks for the deadlock first. On one core, none of 120 drops failed, and four took the second that a deadlock costs. With a `deadlock_timeout` of 45 s it was none and four of 130, which shows no gain.

Two suspects were left as they are. On one core, all 77 commits across the cut link of the `setval` fixture succeeded, and pauses of 25 s and 12 s changed none of its five results. The swap of columns in test_drafts failed as expected with pauses between its steps, and with lagging rows.

## The last changes

An independent review, by reading alone, covered e23ac5b8 to 5fc519a8. Of the three tests that stayed weaker above, the wait for the casebook is gone, `DROP SCHEMA` has four tries where it once had one, and the hang [is traced](../bugs/exit-while-cassandra-connects.md).

| Change | Verdict |
| --- | --- |
| tests/earlier.py kills a process of an earlier release 30 s after SIGTERM | Weaker only for released code, whose deadlock cannot be mended. |
| `test_no_probe_passes_over_a_cache_from_an_old_snapshot` | Weaker. It excuses a probe that takes 0.25 s, so under load it may check nothing. |
| The expected failure of seed 830355 | Replaced by a scripted test of three cases. |
| test_losses, test_like_postgres, and the probe of a cache that cannot be emptied | Stricter. |
| The rest | As strict. |

After that review, test_buckets' archived object failed, because `adopt --remove` now names the header that this test has always seen altered. The test now demands that it be named.
