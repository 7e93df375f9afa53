# The bugs' scripts on 0.7.0

**All 275 scripts have run on some commit of 0.7.0.** None showed a loss or a wrong answer. One found [a gateway that refused everything on a slow link](../bugs/second-of-round-trip-closes-the-gateway.md), which is fixed. The first 154 ran before forwarded uploads, armed failovers and seats, and all but two of them have not run since.

| Commit | Ran | Hold | The rest |
| --- | --- | --- | --- |
| 185e0232, before the applier, the waves and the leader lease | 9 | 9 | |
| d2874237, with those | 15 | 13 | Two are defeated. |
| 4f7d6bae, all others than those | 130 | 120 | Seven are defeated, one shows a documented limit, and two had no verdict. |
| Nine commits from e0c9c319 to 7eae2b5b: the other 121, and those two | 123 | 116 | Six are defeated, and one shows a documented limit. Eleven of the 116 [had no verdict at first](#scripts-that-had-no-verdict-at-first). |

The first nine were K222, K231, both of K135, K122, K137, K138, K141 and K150. The next were K17, K101 to K106, K117, K125, K126, K131, K132, K145, K219, and K143's lost edit.
`job_killed_without_warning_in_a_planned_switch` holds only in that no run of its job began in the drain.

## Scripts that a right change has defeated

| Script | What it now meets | What covers its bug |
| --- | --- | --- |
| K1, `closed_line_hides_lost_write` | It waits for `reconcile` to close a line while the standby trails. By reading, a repair first needs the standby to have set the put aside. Two copies that did not wait ran with carried puts by mistake, and showed nothing. | `test_a_closed_line_of_a_later_put_hides_no_lost_write`, in tests/simulation/test_custody.py |
| K3, `failover_back_drops_lone_writes` | It waits for each of 150 withheld pages to stop answering 503, so we stopped it after 14 minutes. The complete report had listed 150 keys. Its rejoin did not run. | `test_failing_back_lists_what_the_site_wrote_alone`, in the same file |
| K4, `upgrade_hides_report_lines` | It needs 0.3.0 and this release to run side by side, and they [refuse each other](../releases-do-not-mix.md). | `test_a_caller_with_no_certificate_or_another_wire_gets_nothing`, in tests/test_network.py |
| K11, `repair_closes_acknowledged` | The put that was to be acknowledged with no safe outcome gets 504. | `test_no_put_is_acknowledged_that_could_be_taken_for_one_that_never_committed`, in tests/simulation/test_custody.py |
| K12, `seeded_old_site` | No acknowledged put is listed as `maybe_lost`, for the same reason. | The same test |
| K28, `undone_write_stays_served` | A frozen replica is dropped within a second, so the write succeeds where it was to get 504. | `test_a_write_that_a_takeover_undid_leaves_the_cache`, in tests/simulation/test_replaced_databases.py |
| K32, `page_lists_undone_file` | The same. | `test_a_row_lists_no_version_that_a_takeover_may_undo`, in the same file |
| K44, `both_restored_wait_for_ever` | It says BUG unless the site serves unasked. `status` names `failover --accept-backup`, which ends the wait. | `test_two_databases_that_are_older_than_the_journal_go_on_with_what_either_has_on_the_operators_word`, in tests/simulation/test_backups.py |
| K50, `primary_key_rewritten` | An `ALTER TABLE` that changes a value is refused. | `test_no_alter_table_changes_an_adopted_value` and `test_the_three_steps_work_for_a_new_primary_key`, in tests/adoption/test_migrations.py |
| K52, `column_narrowed_and_widened` | The same. | `test_a_column_that_was_narrowed_and_widened_holds_back_a_switch`, in the same file |
| K52, `migration_then_failover` | The same. | `test_a_failover_s_report_names_a_table_that_has_changed_at_either_site`, in the same file |
| K60, `restored_standby_skips_transaction` | The tables serve nothing until the rejoin. | `test_tables_that_a_restore_has_left_without_a_transaction_serve_nothing_until_it_is_back`, in tests/adoption/test_losses.py |
| K104, `resend_of_set_aside_edit` | The resend that was to overwrite an edit gets 504, as the guarantees say. | `test_an_edit_that_is_set_aside_from_its_row_keeps_its_idempotency_key`, in tests/simulation/test_voided_requests.py |
| K105, `lost_rollback_overwrites_whole_file` | The key's newest write is lost, so it is [withheld](../lost-keys.md) with 503. A copy that accepts the 503 held. | `test_a_lost_rollback_is_a_conflict_if_any_version_that_it_gave_up_is_back`, in tests/simulation/test_second_faults.py |
| K107, `patroni_watcher` | It prints "holds", but starts a watcher that has been removed, so it shows nothing. | `test_an_old_disk_that_lacks_one_row_leads_only_once_it_has_caught_up`, in tests/lab/test_patroni_takeover.py |

## Documented limits

| Script | Result |
| --- | --- |
| K67, `pg_dump_by_owner` | It says BUG. The manual says that only a superuser can dump the whole database. `test_that_user_s_dump_fails_aloud_unless_it_names_its_schemas` is in tests/adoption/test_exactness.py. |
| K183, `added_key_breaks_the_applications_sql` | It says BUG, and the manual lists that under what is not promised. `test_an_added_key_shows_and_tells_equal_rows_apart_as_the_command_says` is in tests/adoption/test_drafts.py. |

## Scripts that had no verdict at first

Each held after the change that is named.

| Script | What it met | Change |
| --- | --- | --- |
| K128, `read_shows_a_commit_that_a_failover_undoes` | The gateway refused its first connection, at a round trip of 1 s. | The product's fix |
| K142, `create_only_put_takes_a_lost_files_name`; K188, `repair_turns_last_modified_back`; K204, `report_hides_open_damage` | Their large puts are no longer lost at the defaults. | A lab with `carry_bytes=0` |
| K10, `damage_line_overwritten`; K89, `report_shows_older_failover` | They expect 404 of a lost key, which is withheld. | Accept 503 |
| K27, `lone_site_overrules_two_places` | Its failover was refused. | `--accept-missed-deletes` |
| K29, both scripts | They freeze in functions that have been renamed. | Freeze at the rows store's `commit`, and at any `seal` |
| K113, `proxy` | `checks.problems` has a second argument. | Pass a `SizeLimit` |
| K134, `refused_replacement_stays_stored` | It waited for a statement that is no longer the last. In a second run its request got 504, not 503. | Wait for `vet_rows` too, and accept 504 |

K143's `lost_overwrite_makes_sync_spoil_the_backup` held at the defaults, where its put is not lost, and again with `carry_bytes=0`. K183's `golang_migrate_cannot_run` held with golang-migrate 4.18.3.

## Edits that the scripts need

We made these in a copy.

- Call `view()` in place of a bare `expect_read()`.
- Add `--accept-untried` to a switch behind a gateway, and `--accept-missed-deletes` where the witness is confirmed down.
- Run `SET siteswitch.migration = on` before dropping a constraint by hand.
- `assumed/proxy.py` and `assumed/folder_marker.py` import from `stores/s3/` now.
- Rename K235's script, whose folder has "shard" in its name and so passes its own check.
- Start K229's Keycloak through `siteswitch run`, as the manual now says. It ran only so, with Keycloak 26.4.7.

A few also need rclone, golang-migrate, Keycloak, postgres.js or release 0.3.0.

## By folder

The last column's 121 ran last. Begin the next run with the others, whose results are older.

| Folder | Ran earlier | Ran on 4f7d6bae | Of those, hold | Ran last |
| --- | --- | --- | --- | --- |
| adoption | 0 | 14 | 13 | cache_keeps_refused_write, cache_misses_delete, exception_commits_half, key_migration_outage, number_twice, restore_after_remove, wide_transaction |
| assumed | 0 | 0 | 0 | cached_sequence, folder_marker, haproxy_dual_stack, patroni_watcher, proxy, two_spaces |
| carried | 7 | 0 | 0 |  |
| clients | 0 | 10 | 10 | deleted_file_downs_held_page, fork_during_first_call, full_tmp_read_500, slow_small_uploads_over_room, steady_reader_cut_off |
| commands | 0 | 5 | 5 | abort_leaves_the_jobs_stopped, api_answers_503_to_a_switch_that_goes_on, check_passes_settings_that_nobody_loaded, editor_misses_own_write_after_a_failover, given_up_list_is_empty_after_an_audit, operator_token_lands_in_the_log, refused_move_tells_hooks_the_wrong_writer, rehearsal_pauses_and_never_resumes, report_hides_open_damage, resume_never_runs_when_the_new_site_dies |
| doors | 0 | 7 | 7 | cancelled_commit_stalls_the_site, file_delete_leaves_no_tombstone, lone_site_acknowledges_repeated_sql_delete, refused_replacement_stays_stored, repeated_delete_beside_a_write_skips_readers, replaced_file_is_absent_in_a_failover, s3_overwrites_fail_after_failover |
| field | 0 | 9 | 8 | both_wrote_not_named, half_migrated_switch |
| files | 0 | 5 | 5 | aborted_upload_takes_effect, adopt_drops_folder_markers, adopt_misses_replaced_headers, copy_onto_itself_undoes_a_put_or_delete, create_only_put_takes_a_lost_files_name, lost_overwrite_makes_sync_spoil_the_backup, remove_before_adopt_writes_nothing_back, repair_turns_last_modified_back, upload_in_parts_ignores_its_checksum |
| history | 3 | 0 | 0 |  |
| incidents | 0 | 0 | 0 | any_standby_is_synchronous, balancer_reload, lost_sites_names_stall_the_failover, placeholder_becomes_the_token |
| known | 0 | 12 | 9 | comment_before_write, controller_forgets_dead_guards, dead_shard_blocks_repair, malformed_chunk_hangs, odd_object_stops_adopt, page_with_spoiled_file, pg_dump_by_owner, ready_though_tables_differ, renamed_controller, repair_closes_acknowledged, rotten_file_blocks_switch, status_level_while_behind |
| leads | 0 | 8 | 8 | audit_forgets_unreadable, full_temp_folder_unexplained, journal_never_collected, transaction_commits_after_long_freeze, write_commits_after_long_freeze |
| limits | 1 | 9 | 8 | deleted_row_returns_at_both_sites_after_the_rejoin, failover_is_dropped_when_scribe_and_controller_restart, file_deleted_in_a_thread_pool_outlives_the_rollback, new_deployment_never_writes_if_auditors_start_late, report_hides_a_given_up_write |
| load | 2 | 0 | 0 |  |
| moves | 1 | 6 | 6 | closed_line_hides_lost_write, failover_back_drops_lone_writes, give_up_during_hiccup, lone_site_overrules_two_places, repeated_failover_says_done, report_shows_older_failover, restored_but_gone |
| operator | 0 | 9 | 9 | failover_dropped_in_before_hook, hooks_hold_up_the_way_back, password_in_rows_url, restore_forgets_failover, upgrade_hides_report_lines, wrong_backup |
| outside | 0 | 1 | 1 | bucket_outage_behind_haproxy, idle_connections_dropped, slow_down_codes |
| record | 0 | 2 | 0 | damage_line_overwritten |
| repair | 7 | 0 | 0 |  |
| reports | 0 | 5 | 3 | failover_keeps_the_drafts_of_a_new_table, standby_hands_out_the_writers_jobs, standby_kills_a_data_migration, switch_before_step_3_loses_a_rebuilt_tables_rows |
| restores | 0 | 4 | 4 | later_backups_deletes_do_not_stand, rebuilt_site_and_new_witness_never_vote, refilled_site_forgets_adopted_bucket |
| services | 1 | 0 | 0 | call_runs_twice, extension_table, metrics_past_haproxy, tenants_stall_standby |
| sites | 0 | 0 | 0 | deleted_keycloak_user_logs_in_after_failback, k235, new_site_name_stops_the_writer, observe_misses_repeatable_read, refused_adopt_leaves_tables_fenced, rolling_check_waits_for_ever_after_a_keeper_moves, status_says_nothing_at_risk_with_no_standby |
| spares | 0 | 4 | 4 | frozen_database_queues_reads, old_failover_runs_again, seeded_old_site |
| specs | 0 | 12 | 12 | parts_have_no_location_and_cannot_be_fetched, switch_drops_row_security, user_with_no_grant_reads_adopted_rows |
| sql | 0 | 8 | 8 | any_user_can_turn_the_fence_off, frozen_large_commit_stops_the_standby, generated_column_differs_after_a_switch, kept_commit_gets_57P01, local_time_check_stops_every_table, negative_ids_are_issued_twice, nothing_names_what_is_left_behind, refused_insert_is_told_complete |
| takeovers | 2 | 0 | 0 |  |
