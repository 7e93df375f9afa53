-- What an audit asks of a shard. The stable functions read everything in their caller's snapshot.

CREATE FUNCTION damaged(low bytea, high bytea, most integer) RETURNS SETOF bytea LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN QUERY
    SELECT k FROM (SELECT key FROM heads WHERE key > low AND key <= high
                   UNION SELECT key FROM history WHERE key > low AND key <= high OFFSET 0) keys (k)
    WHERE (SELECT count(*) > count(DISTINCT version) FILTER (WHERE intact(r)) FROM revisions r WHERE key = k)
       OR (SELECT h FROM heads h WHERE key = k) IS DISTINCT FROM (SELECT h FROM rightful_head(k) h)
    ORDER BY k LIMIT most;
END $$;

CREATE FUNCTION mend(keys bytea[], good revisions[]) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    PERFORM lock_housekeeping();
    PERFORM lock_keys(keys);
    DELETE FROM revisions r WHERE key = ANY (keys) AND NOT intact(r);
    DELETE FROM revisions r
    WHERE key = ANY (keys) AND ctid > (SELECT min(ctid) FROM revisions WHERE version = r.version);
    PERFORM rebuild_heads(keys);
    PERFORM copy_in(good);
END $$;

CREATE FUNCTION claim(v bigint, k bytea, s text) RETURNS text LANGUAGE plpgsql STABLE AS $$
DECLARE
    head heads := (SELECT h FROM heads h WHERE key = k);
BEGIN
    IF (head.version, head.store) = (v, s)
        OR (SELECT (key, store) = (k, s) FROM stranded WHERE version = v)
        OR (SELECT (key, store) = (k, s) AND NOT released FROM losses WHERE version = v)
    THEN
        RETURN 'named';
    ELSIF (SELECT bool_or((key, store) = (k, s)) FROM revisions WHERE version = v) THEN
        RETURN CASE WHEN v < head.last_delete THEN 'leaving' ELSE 'named' END;
    END IF;
    RETURN (SELECT CASE WHEN due <= now() THEN 'leaving' END FROM garbage WHERE (version, key, store) = (v, k, s));
END $$;
