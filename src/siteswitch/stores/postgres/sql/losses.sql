-- Lost writes: taking them out of the live rows, and letting go of them.

-- Needs the locks of the revisions' keys.
CREATE FUNCTION set_aside(versions bigint[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    keys bytea[];
BEGIN
    WITH moved AS (DELETE FROM revisions WHERE version = ANY (versions) RETURNING *),
         kept AS (INSERT INTO stranded SELECT * FROM moved)
    SELECT array_agg(DISTINCT key) INTO keys FROM moved;

    DELETE FROM heads WHERE key = ANY (keys);
    INSERT INTO heads
    SELECT k, top.version, top.deleted, (SELECT coalesce(max(version), 0) FROM history WHERE key = k AND deleted),
           top.store, top.size, top.digest, top.links
    FROM unnest(keys) k, LATERAL (SELECT * FROM history WHERE key = k ORDER BY version DESC LIMIT 1) top;
    PERFORM make_durable();
END $$;

-- No two of the losses may have one version.
CREATE FUNCTION strand(lost losses[]) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    PERFORM lock_housekeeping();
    PERFORM close_gate();
    PERFORM lock_keys(ARRAY(SELECT key FROM unnest(lost)));
    INSERT INTO losses SELECT * FROM unnest(lost)
    ON CONFLICT (version) DO UPDATE SET certain = true WHERE excluded.certain AND NOT losses.certain;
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
