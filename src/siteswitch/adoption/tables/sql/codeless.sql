-- A REPEATABLE READ transaction cannot see an index that is newer than its snapshot, but its planner can. To confine every
-- read instead takes a dozen definitions for each table, which also drop the session's plans. So at the commit the guard looks
-- at the catalog for it, on a connection of its own. See confining.sql.
--
-- The invariant: a table is known to be codeless only while its catalog is as that connection saw it. The transaction's locks
-- keep out the definitions of others from before that look, and it has made none of its own.

-- The adopted tables that this transaction has written, and whose definitions stand still from now on. Null if it changed no row.
CREATE FUNCTION tables_held_still(proof bigint) RETURNS text LANGUAGE plpgsql SECURITY DEFINER WITH SETTINGS AS $$
BEGIN
    PERFORM expect_guard('read', proof);
    IF NOT EXISTS (SELECT FROM pending WHERE xid = pg_current_xact_id() AND what = 'changed') THEN
        RETURN NULL;
    ELSIF NOT holds_off_new_code() THEN
        RETURN '';
    END IF;
    RETURN (
        WITH held AS MATERIALIZED (SELECT * FROM pg_locks WHERE pid = pg_backend_pid())
        SELECT coalesce(string_agg(relation::text, ' '), '') FROM held
        WHERE mode = 'RowExclusiveLock' AND relation IN (SELECT a.relation FROM adopted a) AND NOT EXISTS (
            SELECT FROM held WHERE (locktype, classid, objid) = ('advisory', 21335, (-31)::oid)  -- See `watch_defining`.
                                OR (relation, mode) = ('code_lock'::regclass, 'ShareLock')));
END $$;

-- For the guard's own connection. None is, if the challenge is another server's, or if definitions can go unwatched.
CREATE FUNCTION codeless_among(tables bigint[], challenge text) RETURNS bigint[] LANGUAGE plpgsql WITH SETTINGS AS $$
BEGIN
    RETURN ARRAY(SELECT of FROM unnest(tables) of
                 WHERE is_own_challenge(challenge) AND has_event_triggers() AND NOT has_code_for_reads(of::oid));
END $$;

-- Confined code may come to see the proof, so it cannot call this, and nobody can do so twice.
CREATE FUNCTION note_codeless(tables bigint[], proof bigint) RETURNS void LANGUAGE plpgsql SECURITY DEFINER WITH SETTINGS AS $$
BEGIN
    PERFORM expect_guard('read', proof);
    IF EXISTS (SELECT FROM pending WHERE xid = pg_current_xact_id() AND what IN ('confined', 'codeless')) THEN
        RAISE insufficient_privilege USING MESSAGE = 'siteswitch takes this call only from its guard';
    END IF;
    PERFORM keep('codeless', to_jsonb(tables));
END $$;

CREATE FUNCTION is_known_codeless(of regclass) RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
    RETURN EXISTS (SELECT FROM pending WHERE xid = pg_current_xact_id_if_assigned() AND what = 'codeless'
                   AND CASE what WHEN 'codeless' THEN name::jsonb @> to_jsonb(of::oid::bigint) END);
END $$;

-- Before any confined call, since its code may define something. If the call is rolled back, so is this.
CREATE FUNCTION forget_codeless() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    UPDATE pending SET name = '[]' WHERE xid = pg_current_xact_id() AND what = 'codeless';
END $$;
