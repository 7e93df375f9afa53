-- Lost writes: taking them out of the live rows, and letting go of them.

-- Losses are kept for good, and reports and releases read only those that are not settled yet.
CREATE INDEX ON losses (version) WHERE NOT released;

-- How each released loss ended: a finding's state, note and reason. The state is null if a release up to 0.4.0 let it go.
CREATE TABLE endings (version bigint PRIMARY KEY, state text, note text NOT NULL, reason text);

-- Writes that the journal refused, though an earlier life may have committed them. Only a full copy reads these.
CREATE TABLE undone (version bigint PRIMARY KEY);

-- The rows of adopted tables that are missing beneath later transactions. See protocol/holes.py.
CREATE INDEX ON losses (key) WHERE origin = version AND NOT released;
CREATE VIEW holes AS
SELECT key FROM losses l
WHERE origin = version AND NOT released AND coalesce((SELECT h.version FROM heads h WHERE h.key = l.key), 0) < l.version;

CREATE FUNCTION loss_of(r revisions) RETURNS losses LANGUAGE sql IMMUTABLE AS $$
    SELECT r.version, r.key, r.deleted, r.store, r.size, r.digest, r.request, 0::bigint, coalesce(r.origin, 0), true, false,
           coalesce(r.basis, 0)
$$;

-- Without its request, a resend of a lost write would pass for a new write. The revisions of releases up to 0.5.0 have
-- none, and a damaged revision may be gone, so it also looks among those that are remembered.
CREATE FUNCTION recall_requests(versions bigint[]) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    UPDATE losses l SET (request, origin, basis) = (sent.request, sent.origin, sent.basis)
    FROM unnest(versions) v, LATERAL (
        SELECT request, coalesce(origin, 0) AS origin, coalesce(basis, 0) AS basis
        FROM stranded WHERE version = v AND request IS NOT NULL
        UNION ALL
        SELECT request, CASE WHEN answer < v THEN answer ELSE 0 END, 0 FROM requests WHERE version + 0 = v
        LIMIT 1) sent
    WHERE l.version = v AND l.request IS NULL;
END $$;

-- This and `set_aside` need the keys' locks.
CREATE FUNCTION rebuild_heads(keys bytea[]) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    DELETE FROM heads WHERE key = ANY (keys);
    INSERT INTO heads SELECT head.* FROM (SELECT DISTINCT unnest(keys) AS k) asked, rightful_head(k) head;
END $$;

CREATE FUNCTION set_aside(versions bigint[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    keys bytea[];
BEGIN
    WITH moved AS (DELETE FROM revisions WHERE version = ANY (versions) RETURNING *),
         kept AS (INSERT INTO stranded SELECT * FROM moved ON CONFLICT (version) DO NOTHING)
    SELECT array_agg(key) INTO keys FROM moved;
    PERFORM rebuild_heads(keys), make_durable();
END $$;

-- No two of the losses may have one version. Behind a closed fence no commit can hang on to a key's lock, so the gate
-- stays open, and calls that share no lock go side by side.
CREATE FUNCTION strand(lost losses[]) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    PERFORM defer_housekeeping();
    PERFORM close_gate() FROM fence WHERE writable;
    PERFORM lock_keys(ARRAY(SELECT key FROM unnest(lost)));
    INSERT INTO losses SELECT * FROM unnest(lost)
    ON CONFLICT (version) DO UPDATE
    SET certain = losses.certain OR excluded.certain, request = coalesce(losses.request, excluded.request),
        origin = CASE WHEN losses.request IS NULL AND excluded.request IS NOT NULL THEN excluded.origin ELSE losses.origin END,
        basis = coalesce(nullif(losses.basis, 0), excluded.basis)
    WHERE (excluded.certain AND NOT losses.certain) OR (excluded.request IS NOT NULL AND losses.request IS NULL);
    PERFORM set_aside(ARRAY(SELECT version FROM unnest(lost)));
    PERFORM recall_requests(ARRAY(SELECT version FROM unnest(lost) WHERE request IS NULL));
END $$;

CREATE FUNCTION void_range(low bigint, high bigint) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    lost bigint[];
BEGIN
    IF EXISTS (SELECT FROM voids WHERE above = low AND below = high) THEN
        PERFORM make_durable();
        RETURN;
    END IF;
    PERFORM lock_housekeeping();
    PERFORM close_gate();
    PERFORM allow_changes(), lock_stripe(s) FROM generate_series(0, 1023) s;
    INSERT INTO voids VALUES (low, high) ON CONFLICT (above, below) DO NOTHING;
    -- A lone delete stands. That of an adopted row goes with the rest of its transaction.
    WITH voided AS (
        INSERT INTO losses
        SELECT l.* FROM revisions r, loss_of(r) l
        WHERE low < r.version AND r.version < high AND (NOT r.deleted OR substr(r.key, 1, 6) = 'table:')
        RETURNING version)
    SELECT array_agg(version) INTO lost FROM voided;
    PERFORM set_aside(lost);
    PERFORM recall_requests(lost);
END $$;

CREATE FUNCTION end_losses(ends endings[]) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    PERFORM lock_housekeeping();
    INSERT INTO endings SELECT * FROM unnest(ends) e WHERE (SELECT true FROM losses WHERE version = e.version)
    ON CONFLICT (version) DO NOTHING;
    PERFORM release_losses(ARRAY(SELECT version FROM unnest(ends)));
END $$;

-- It skips those that have no end, since releases up to 0.4.0 ask for every loss of which they see no open finding.
CREATE FUNCTION release_losses(versions bigint[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    bodies body_name[];
BEGIN
    PERFORM lock_housekeeping();
    versions := ARRAY(SELECT version FROM endings WHERE version = ANY (versions));
    PERFORM lock_keys(ARRAY(SELECT key FROM losses WHERE version = ANY (versions)));
    WITH settled AS (UPDATE losses SET released = true WHERE version = ANY (versions) RETURNING version, key, store),
         dropped AS (DELETE FROM stranded WHERE version = ANY (versions) RETURNING version, key, store)
    SELECT array_agg((version, key, store)::body_name) INTO bodies FROM (TABLE settled UNION TABLE dropped) named;
    PERFORM discard(bodies, true);
END $$;
