-- TRUNCATE of an adopted table is a DELETE of all its rows. They are gone by the time its trigger runs, so the heads name them.

CREATE FUNCTION live_heads(of_kind text) RETURNS TABLE (key bytea, version bigint) LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN QUERY SELECT h.key, h.version FROM heads h
    WHERE h.key > key_of(of_kind, '') AND h.key < convert_to(of_kind, 'UTF8') || '\x01'::bytea AND NOT deleted;
END $$;

-- It differs if a row has come, since that has a version which no other has had.
CREATE FUNCTION digest_of_heads(of_kind text) RETURNS text LANGUAGE sql STABLE WITH SETTINGS AS $$
    SELECT md5(concat(count(*), ' ', sum(hashint8extended(version, 0)))) FROM live_heads(of_kind)
$$;

CREATE FUNCTION note_truncated(of regclass, of_kind text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    IF reads_a_snapshot() AND was_redefined(of) THEN  -- The snapshot would show the table's earlier row in the catalog too.
        RAISE serialization_failure USING
            MESSAGE = format('could not serialize access due to a concurrent change to the table %s', substr(of_kind, 7));
    ELSIF (SELECT copied AND NOT rekeyed FROM adopted JOIN changes USING (kind) WHERE kind = of_kind) IS NOT TRUE THEN
        RAISE insufficient_privilege USING
            MESSAGE = format('siteswitch refuses TRUNCATE on %s until `adopt` has copied it under its present key', substr(of_kind, 7)),
            HINT = 'Use DELETE, or run `siteswitch adopt` first.';
    END IF;
    PERFORM take_rights(of), hold(of, 'ROW EXCLUSIVE');  -- By this, `vet_commit` knows a table that was written to.
    IF reads_a_snapshot() THEN
        PERFORM keep('truncated', coalesce(kept('truncated'), '{}') || jsonb_build_object(of_kind, digest_of_heads(of_kind)));
    END IF;
    INSERT INTO pending SELECT done, of_kind, name FROM unnest('{changed,removed}'::text[]) done, (
        SELECT name_in(key) FROM live_heads(of_kind)
        UNION SELECT name FROM pending WHERE xid = pg_current_xact_id() AND what = 'changed' AND kind = of_kind) gone (name);
END $$;

-- TRUNCATE gives its table a new file. Were that left to `note_storage`, the table's row in `adopted` would change a moment
-- later, and fail the commit of a REPEATABLE READ transaction that had met no other. With no column changed, it is no rewrite.
CREATE FUNCTION note_new_files(altered regclass[]) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    UPDATE adopted a SET verified = jsonb_set(verified, '{storage}', due.storage) FROM (
        SELECT kind, present->'storage' AS storage FROM changes c JOIN adopted t USING (kind)
        WHERE c.relation = ANY (altered) AND NOT changed AND verified->'table' = present->'table'
          AND verified->'storage' <> present->'storage' AND (verified->'storage') - 'file' = (present->'storage') - 'file'
        FOR NO KEY UPDATE OF t SKIP LOCKED) due
    WHERE a.kind = due.kind;
END $$;

-- TRUNCATE also removes the rows that its transaction's snapshot does not show, and those would get no tombstones. So the
-- guard takes what that snapshot showed, and compares it with the present on a connection of its own. The lock keeps that still.
CREATE FUNCTION truncations() RETURNS text LANGUAGE sql SECURITY DEFINER WITH SETTINGS AS $$
    SELECT kept('truncated')::text
$$;

CREATE FUNCTION first_outdated(seen jsonb) RETURNS text LANGUAGE sql STABLE WITH SETTINGS AS $$
    SELECT min(substr(key, 7)) FROM jsonb_each_text(seen) WHERE value <> digest_of_heads(key)
$$;
