-- What the application's sessions may call. The installer revokes all the rest. No role gains anything by these: each
-- tells only of the caller's own transaction, or checks who calls. Anyone can SET a setting, so none is taken as evidence.
--
-- Whoever may call a function can also have it compiled under a search path of their own, by `plpgsql_validator`, and the
-- session keeps the types that were found then. So each of these names its variables' types with their schemas.

GRANT USAGE ON SCHEMA siteswitch_tables TO PUBLIC;
-- For the caller's own transaction. An owner needs `capture` to restore a table from a dump.
GRANT EXECUTE ON FUNCTION challenge, hand_over, offer_settings, began_in_time, vet_commit, vet_rows, note_changes, capture TO PUBLIC;
-- It has only its caller's rights. Rows are placed through it as their table's owner.
GRANT EXECUTE ON FUNCTION under_settings TO PUBLIC;
-- With the guard's proof.
GRANT EXECUTE ON FUNCTION note, note_files, tables_held_still, note_codeless, rows_to_carry, add_revisions, seal_rows TO PUBLIC;
-- For a table's owner, or one who sees every row.
GRANT EXECUTE ON FUNCTION keep_drafts, note_drafted_tables, take_heads, take_writers_rows, latest_note, other_changes, used_tables, written_since,
    head_version TO PUBLIC;
-- These too concern only the caller's own transaction.
GRANT EXECUTE ON FUNCTION prepare_round, take_round, probe_twins, queue_first, has_tried, vet_locks, truncations TO PUBLIC;
