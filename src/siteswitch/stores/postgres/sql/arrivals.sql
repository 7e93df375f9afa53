-- How a revision enters a shard. Whatever changes a head needs the key's lock.

-- For a revision that arrives below its head. The key's first arrival was not queued, since it had nothing below it.
CREATE FUNCTION queued_above(of_key bytea, v bigint) RETURNS SETOF retirements LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN QUERY
    SELECT kind, above.version, of_key
    FROM (SELECT version, deleted FROM history WHERE key = of_key AND version > v ORDER BY version LIMIT 1) AS above,
         unnest(ARRAY[false, true]) kind
    WHERE above.deleted OR NOT kind;
END $$;

CREATE FUNCTION raise_head(r revisions, head heads) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    IF head.key IS NULL THEN
        INSERT INTO heads VALUES (
            r.key, r.version, r.deleted, CASE WHEN r.deleted THEN r.version ELSE 0 END,
            r.store, r.size, r.digest, r.links);
        RETURN;
    END IF;

    INSERT INTO retirements VALUES (false, r.version, r.key);
    IF r.deleted OR r.version < head.last_delete THEN
        INSERT INTO retirements VALUES (true, r.version, r.key);
    END IF;

    IF r.version > head.version THEN
        UPDATE heads
        SET version = r.version, deleted = r.deleted,
            last_delete = CASE WHEN r.deleted THEN r.version ELSE last_delete END,
            store = r.store, size = r.size, digest = r.digest, links = r.links
        WHERE key = r.key AND version = head.version;
        IF NOT FOUND THEN  -- `add_rows` takes no key's lock.
            RAISE serialization_failure;
        END IF;
        RETURN;
    END IF;

    INSERT INTO retirements SELECT * FROM queued_above(r.key, r.version);
    IF r.deleted AND r.version > head.last_delete THEN
        UPDATE heads SET last_delete = r.version WHERE key = r.key;
    END IF;
END $$;

CREATE FUNCTION confirm_early(r revisions) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    IF r.deleted AND r.source <> 'early' THEN
        UPDATE revisions SET source = r.source, conditional = r.conditional, data = r.data, checksum = r.checksum,
                             request = r.request, origin = r.origin, basis = r.basis
        WHERE version = r.version AND source = 'early';
    END IF;
END $$;

-- Takes in a revision that committed elsewhere, and says whether it belongs in `revisions`. The caller has put
-- `own_copies` of it there already.
CREATE FUNCTION admit(r revisions, own_copies integer) RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
    seen record;
BEGIN
    SELECT (SELECT count(*) FROM revisions WHERE version = r.version) > own_copies AS duplicate,
           (SELECT released FROM losses WHERE version = r.version) AS released,
           NOT r.deleted AND EXISTS (SELECT FROM voids WHERE above < r.version AND r.version < below) AS voided,
           (SELECT h FROM heads h WHERE key = r.key) AS head
    INTO seen;
    IF seen.duplicate THEN
        PERFORM confirm_early(r);
        -- The first copy may have come while a restore had taken the trigger away.
        IF seen.released IS NULL AND NOT seen.voided
            AND r.version > coalesce(CASE WHEN r.deleted THEN (seen.head).last_delete ELSE (seen.head).version END, 0)
        THEN
            PERFORM raise_head(r, seen.head);
        END IF;
        RETURN false;
    ELSIF seen.released OR (r.source = 'early' AND seen.released IS NOT NULL) THEN
        RETURN false;
    ELSIF seen.released IS NULL AND NOT seen.voided THEN
        PERFORM raise_head(r, seen.head);
        RETURN true;
    ELSIF seen.released IS NULL THEN
        INSERT INTO losses SELECT * FROM loss_of(r);
    END IF;
    INSERT INTO stranded SELECT (r).* ON CONFLICT (version) DO NOTHING;
    RETURN false;
END $$;

-- Stores revisions in the order given, and does for all at once what `raise_head` would do for each. It needs the keys'
-- locks, and the head that each one's key had. Only puts may share a key, side by side and the lowest first.
CREATE FUNCTION add_revisions(arrivals revisions[], earlier heads[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    as_found boolean;
BEGIN
    WITH stored AS (
        INSERT INTO revisions
        SELECT version, key, deleted, conditional, store, size, digest, links, data, source, checksum(r),
               request, origin, basis
        FROM unnest(arrivals) r),
    placed AS MATERIALIZED (
        SELECT key, version, deleted, store, size, digest, links, earlier[ordinality] AS head,
               key IS DISTINCT FROM lag(key) OVER () AS lowest, key IS DISTINCT FROM lead(key) OVER () AS highest
        FROM unnest(arrivals) WITH ORDINALITY),
    queued AS (
        INSERT INTO retirements
        SELECT for_delete, version, key FROM placed, unnest(ARRAY[false, true]) for_delete
        WHERE ((head).key IS NOT NULL OR NOT lowest) AND (NOT for_delete OR deleted OR version < (head).last_delete)
        UNION ALL
        SELECT DISTINCT above.* FROM placed p, queued_above(p.key, p.version) above WHERE p.version < (head).version),
    rising AS MATERIALIZED (
        SELECT (CASE WHEN version <= (head).version
                     THEN ROW(key, (head).version, (head).deleted, version,
                              (head).store, (head).size, (head).digest, (head).links)::heads
                     ELSE ROW(key, version, deleted, CASE WHEN deleted THEN version ELSE 0 END,
                              store, size, digest, links)::heads END) AS head, (head).version AS was
        FROM placed
        WHERE highest AND (version > coalesce((head).version, -1) OR (deleted AND version > (head).last_delete))),
    raised AS (
        INSERT INTO heads AS h SELECT (head).* FROM rising
        ON CONFLICT (key) DO UPDATE SET (version, deleted, last_delete, store, size, digest, links) =
            (excluded.version, excluded.deleted, greatest(h.last_delete, excluded.last_delete),
             excluded.store, excluded.size, excluded.digest, excluded.links)
        WHERE h.version IN (SELECT was FROM rising)
        RETURNING true)
    SELECT (SELECT count(*) FROM raised) = (SELECT count(*) FROM rising) INTO as_found;
    IF NOT as_found THEN  -- `add_rows` takes no key's lock.
        RAISE serialization_failure;
    END IF;
END $$;

-- What `admit` would do one by one, for the puts that have a body and are neither here nor lost.
-- It needs the keys' locks, and returns the versions that it has added.
CREATE FUNCTION add_plain_puts(arrivals revisions[]) RETURNS bigint[] LANGUAGE plpgsql AS $$
DECLARE
    plain revisions[];
    earlier heads[];
    added bigint[];
BEGIN
    SELECT array_agg(r), array_agg(head), array_agg((r).version) INTO plain, earlier, added
    FROM (
        SELECT DISTINCT ON (key, version) (a.*)::revisions AS r, (SELECT h FROM heads h WHERE h.key = a.key) AS head
        FROM unnest(arrivals) a
        WHERE store IS NOT NULL AND NOT deleted
          AND (SELECT true FROM revisions WHERE version = a.version LIMIT 1) IS NULL
          AND (SELECT true FROM losses WHERE version = a.version) IS NULL
          AND (SELECT true FROM voids WHERE above < a.version AND a.version < below LIMIT 1) IS NULL
        ORDER BY key, version) sorted;
    PERFORM add_revisions(plain, earlier);
    RETURN coalesce(added, '{}');
END $$;

CREATE FUNCTION copy_in(arrivals revisions[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    r revisions;
    added bigint[] := '{}';
BEGIN
    PERFORM lock_keys(ARRAY(SELECT key FROM unnest(arrivals)));
    IF cardinality(arrivals) > 4 THEN
        added := add_plain_puts(arrivals);
    END IF;
    FOREACH r IN ARRAY arrivals LOOP
        CONTINUE WHEN r.version = ANY (added);
        r.checksum := checksum(r);
        IF admit(r, 0) THEN
            INSERT INTO revisions SELECT (r).*;
        END IF;
    END LOOP;
    PERFORM make_durable();
END $$;

-- Replication takes its locks only as it commits, when the whole transaction has arrived. Had it taken them row by
-- row, a link cut in the middle of a transaction would block those keys here, just when a failover needs them.
-- The rows come in the order of their locks, because `commit_writes` inserted them so.
CREATE FUNCTION admit_replicated() RETURNS trigger LANGUAGE plpgsql
SET search_path = siteswitch, pg_temp SET enable_seqscan = off SET enable_bitmapscan = off SET jit = off
SET plan_cache_mode = force_generic_plan AS $$
BEGIN
    -- The worker takes the database's default. With an older snapshot it would miss a loss, or a copy of the row.
    IF current_setting('transaction_isolation') <> 'read committed' THEN
        RAISE 'siteswitch cannot replicate rows at the isolation level %', current_setting('transaction_isolation')
        USING HINT = format('Run ALTER ROLE %I SET default_transaction_isolation = ''read committed''.', current_user);
    END IF;
    PERFORM allow_changes(), lock_stripe(stripe(NEW.key));
    IF NOT (CASE WHEN intact(NEW) THEN admit(NEW, 1) ELSE false END) THEN
        DELETE FROM revisions WHERE ctid = NEW.ctid;
    END IF;
    RETURN NULL;
END $$;

CREATE CONSTRAINT TRIGGER admit AFTER INSERT ON revisions INITIALLY DEFERRED
FOR EACH ROW EXECUTE FUNCTION admit_replicated();
ALTER TABLE revisions ENABLE REPLICA TRIGGER admit;
