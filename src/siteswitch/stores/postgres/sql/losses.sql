-- Lost writes: taking them out of the live rows, and letting go of them.

-- Needs the locks of the revisions' keys.
CREATE FUNCTION set_aside(versions bigint[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    keys bytea[];
BEGIN
    WITH moved AS (DELETE FROM revisions WHERE version = ANY (versions) RETURNING *),
         kept AS (INSERT INTO stranded SELECT * FROM moved)
    SELECT array_agg(DISTINCT key) INTO keys FROM moved;

    MERGE INTO heads h
    USING (
        SELECT k, top.* FROM unnest(keys) k LEFT JOIN LATERAL (
            SELECT version, deleted, store, size, digest, links FROM revisions WHERE key = k
            ORDER BY version DESC LIMIT 1) top ON true
    ) top ON h.key = top.k
    WHEN MATCHED AND top.version IS NULL THEN DELETE
    WHEN MATCHED THEN UPDATE SET
        version = top.version, deleted = top.deleted,
        store = top.store, size = top.size, digest = top.digest, links = top.links,
        last_delete = CASE WHEN h.last_delete = 0 THEN 0 ELSE
            (SELECT coalesce(max(version + 0), 0) FROM revisions WHERE key = top.k AND deleted) END;
    PERFORM make_durable();
END $$;

-- No two of the losses may have one version.
CREATE FUNCTION strand(lost losses[]) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    PERFORM lock_housekeeping();
    PERFORM close_gate();
    PERFORM lock_keys(ARRAY(SELECT key FROM unnest(lost)));
    MERGE INTO losses old_loss USING unnest(lost) l ON old_loss.version = l.version
    WHEN NOT MATCHED THEN INSERT VALUES (l.*)
    WHEN MATCHED AND l.certain AND NOT old_loss.certain THEN UPDATE SET certain = true;
    PERFORM set_aside(ARRAY(SELECT version FROM unnest(lost)));
END $$;

CREATE FUNCTION void_range(low bigint, high bigint) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    IF EXISTS (SELECT FROM voids WHERE above = low AND below = high) THEN
        PERFORM make_durable();
        RETURN;
    END IF;
    PERFORM lock_housekeeping();
    PERFORM close_gate();
    PERFORM allow_changes(), lock_stripe(s) FROM generate_series(0, 1023) s;
    INSERT INTO voids VALUES (low, high) ON CONFLICT DO NOTHING;
    INSERT INTO losses
    SELECT version, key, deleted, store, size, digest, NULL, 0, 0, true, false
    FROM revisions WHERE low < version AND version < high;
    PERFORM set_aside(ARRAY(SELECT version FROM revisions WHERE low < version AND version < high));
END $$;

CREATE FUNCTION release_losses(versions bigint[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    bodies body_name[];
BEGIN
    PERFORM lock_housekeeping();
    PERFORM lock_keys(ARRAY(SELECT key FROM losses WHERE version = ANY (versions)));
    WITH settled AS (UPDATE losses SET released = true WHERE version = ANY (versions) RETURNING version, key, store),
         dropped AS (DELETE FROM stranded WHERE version = ANY (versions) RETURNING version, key, store)
    SELECT array_agg((version, key, store)::body_name) INTO bodies FROM (TABLE settled UNION TABLE dropped) named;
    PERFORM discard(bodies, true);
END $$;
