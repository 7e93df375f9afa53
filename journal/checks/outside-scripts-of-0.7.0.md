# The bugs' scripts and the long drills on 0.7.0

**Neither has run whole. Of the 275 scripts 24 ran, and no long drill did.** One lab ran at a time, and a script began only at a load average under 56, a drill under 50. The machine was above that for most of the 100 minutes that there were.

No script showed its bug. 23 hold, one of them only in a changed form, and one can no longer set its case up.

| Commit | Scripts | Result |
| --- | --- | --- |
| 185e0232, before the applier, the waves and the leader lease | K222, K231, both of K135, K122, K137, K138, K141, K150 | All nine hold. |
| d2874237, with those | K17, K101, K102, K103, K106, K117, K125, K126, K131, K132, K145, K219, and K143's lost edit | All thirteen hold. |
| d2874237 | K104, K105 | See below. |

## Scripts that a right change has defeated

| Script | Why it cannot tell | What covers its bug |
| --- | --- | --- |
| K105, `lost_rollback_overwrites_whole_file` | It expects the second upload to be served before the rejoin. That key's newest write is lost, so it is [withheld](../lost-keys.md) with 503. A copy that accepts the 503 holds. | `test_a_lost_rollback_is_a_conflict_if_any_version_that_it_gave_up_is_back`, in tests/simulation/test_second_faults.py |
| K104, `resend_of_set_aside_edit` | Going on alone now needs `--accept-missed-deletes`. With that added, the resend that was to overwrite an edit gets 504, as the guarantees say. | `test_an_edit_that_is_set_aside_from_its_row_keeps_its_idempotency_key`, in tests/simulation/test_voided_requests.py |

Both failures came from the product's own answers, which their logs quote, and not from the load.

## Edits that the scripts need

We made these in a copy. Few of the scripts that need them ran, so the list may be short.

- Call `view()` in place of a bare `expect_read()`.
- Add `--accept-untried` to a switch behind a gateway, and `--accept-missed-deletes` where the witness is confirmed down.
- Run `SET siteswitch.migration = on` before dropping a constraint by hand.
- `assumed/proxy.py` and `assumed/folder_marker.py` import from `stores/s3/` now.
- Rename K235's script, whose folder has "shard" in its name and so passes its own check.
- We also cut each script's time limit from 1,200 s to 420 s. None reached it.

## Not run

All the other scripts, among them every one of adopted tables, Django, the S3 gateway, restores, rights, hooks and upgrades. All of `make drills`, also with replication by the journal. The nearest to the moves are `cuts-during-switches`, `dangling-rows`, `power-cuts`, `aborted-switches` and `second-failover`, so begin with those.
