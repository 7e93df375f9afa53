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
| test_buckets, the archived object | **No.** The second `adopt` still goes through the proxy, so none meets a header that has vanished. test_bucket_changes covers one that is replaced. Add a direct `adopt`, with its count and headers. |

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
