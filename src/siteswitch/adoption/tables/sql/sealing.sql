-- The last steps of an application's transaction. protocol/transactions.py has the rules.
--
-- A failover applies a transaction from the moment that it has its place. So all that could make it unfit is checked before
-- that, by `vet_rows` and `census`. The seal only keeps it from committing here once it may have been refused.

CREATE FUNCTION reads_a_snapshot() RETURNS boolean LANGUAGE sql STABLE
RETURN current_setting('transaction_isolation') <> 'read committed';

-- Whether a transaction that this snapshot cannot see has replaced a row, given the row's `xmax`.
CREATE FUNCTION was_replaced(replacer xid) RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
    own bigint := pg_current_xact_id()::text;
BEGIN
    RETURN CASE WHEN replacer <> '0' THEN
        pg_xact_status((own + ((replacer::text::bigint - own + 2147483648) & 4294967295) - 2147483648)::text::xid8) = 'committed'
        END IS TRUE;
END $$;

-- A statement sees a table's newest definition, but a query of the catalogs sees that of the snapshot.
CREATE FUNCTION was_redefined(of regclass) RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
    RETURN EXISTS (SELECT FROM pg_class WHERE oid = of AND was_replaced(xmax))
        OR EXISTS (SELECT FROM pg_attribute WHERE attrelid = of AND was_replaced(xmax))
        OR EXISTS (SELECT FROM pg_trigger WHERE tgrelid = of AND was_replaced(xmax));
END $$;

-- The harness reads its own tables in the application's snapshot too. Whatever makes that snapshot mislead it also changes
-- one of these rows, and PostgreSQL refuses to lock a row that has changed since. The locks are given up at once.
CREATE FUNCTION expect_current_state() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    PERFORM FROM fence, placings, store_states WHERE store = 'rows' FOR SHARE;
    RAISE SQLSTATE 'SW001';
EXCEPTION
    WHEN SQLSTATE 'SW001' THEN
        RETURN;
    WHEN serialization_failure THEN
        RAISE serialization_failure USING MESSAGE = 'could not serialize access due to a move or a repair by siteswitch';
END $$;

CREATE FUNCTION expect_current_snapshot() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    kinds text[] := ARRAY(SELECT DISTINCT kind FROM pending WHERE xid = pg_current_xact_id() AND what = 'changed');
    redefined text := (SELECT min(k) FROM unnest(kinds) k WHERE relation_of(k) IS NULL OR was_redefined(relation_of(k)));
BEGIN
    IF redefined IS NOT NULL THEN
        RAISE serialization_failure USING
            MESSAGE = format('could not serialize access due to a concurrent change to the table %s', substr(redefined, 7));
    END IF;
    PERFORM FROM adopted WHERE kind = ANY (kinds) FOR SHARE;
    -- A key may have come and gone since the snapshot. Its head would fail the seal, when a refusal is slow to make.
    PERFORM allow_changes(), set_config('siteswitch.committing', 'on', true);
    INSERT INTO heads SELECT DISTINCT key_of(kind, name), 0, true, 0, NULL::text, NULL::bigint, NULL::bytea, '\x90'::bytea
    FROM pending WHERE xid = pg_current_xact_id() AND what = 'changed' ON CONFLICT (key) DO NOTHING;
    RAISE SQLSTATE 'SW001';
EXCEPTION WHEN SQLSTATE 'SW001' THEN
    RETURN;
END $$;

-- For `finish`, as the transaction commits. It must not fail then, so a snapshot leaves the old rows to a later commit.
CREATE FUNCTION renew_tokens(kinds text[]) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    PERFORM pg_advisory_xact_lock(21335, -21);
    BEGIN
        DELETE FROM removals WHERE kind = ANY (kinds);
    EXCEPTION WHEN serialization_failure THEN
        NULL;
    END;
    INSERT INTO removals SELECT unnest(kinds);
END $$;

CREATE FUNCTION backend_name(pid integer, number xid) RETURNS text LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN concat_ws(' ', pid, number, life());
END $$;

CREATE FUNCTION takes_commits() RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
    RETURN NOT (EXISTS (SELECT FROM holes) OR IS OUTDATED);
END $$;

-- The fields of a `Placement`, or nulls if the transaction is not fit to commit.
CREATE FUNCTION vet_rows(OUT backend text, OUT placings text, OUT partial boolean) LANGUAGE plpgsql SECURITY DEFINER
WITH SETTINGS AS $$
DECLARE
    counted bigint := (SELECT count FROM siteswitch_tables.placings);  -- Before the checks that it stands for.
BEGIN
    IF reads_a_snapshot() THEN
        PERFORM expect_current_state();
    END IF;
    IF NOT (began_in_time() AND takes_commits() AND reached(1, 1)) OR EXISTS (SELECT FROM forgotten_changes())
        -- A table that is still being filled would let an insert take the place of a row that is yet to come.
        OR EXISTS (SELECT FROM adopted a WHERE NOT whole AND EXISTS (
            SELECT FROM pending p WHERE xid = pg_current_xact_id() AND what = 'changed' AND p.kind = a.kind))
    THEN
        RETURN;
    END IF;
    -- It may have read a row that is out of date, or would overwrite a value that the table has no column for.
    IF EXISTS (SELECT FROM unplaced) THEN
        IF EXISTS (SELECT FROM gaps) OR EXISTS (
            SELECT FROM changed() c WHERE image IS NOT NULL AND EXISTS (
                SELECT FROM unplaced u LEFT JOIN waived w USING (kind, name)
                WHERE (u.kind, u.name) = (c.kind, c.name) AND w.kind IS NULL
                  AND NOT starts_with(u.problem, 'its generated column ') OFFSET 0))
        THEN
            RETURN;
        END IF;
    END IF;
    backend := backend_name(pg_backend_pid(), pg_current_xact_id()::xid);
    placings := counted;
    partial := kept('partial') IS DISTINCT FROM 'false';  -- By `vet_commit`, after the last of the application's statements.
END $$;

-- For the scribe. A transaction leaves the list of those that run before it frees its locks, and the next statement then sees
-- what it committed. `pg_xact_status` would not do: after a crash, the server can give a number out again.
CREATE FUNCTION census(
    backends text[], versions bigint[], OUT running text[], OUT committed bigint[], OUT floor bigint, OUT placings bigint
) LANGUAGE plpgsql WITH SETTINGS AS $$
DECLARE
    began_in text := life();
BEGIN
    running := ARRAY(SELECT backend_name(pid, backend_xid) FROM pg_stat_get_activity(NULL) WHERE backend_xid IS NOT NULL
                     INTERSECT SELECT unnest(backends));
    SELECT ARRAY(SELECT version FROM revisions WHERE version = ANY (versions)),
           CASE WHEN takes_commits() AND life() = began_in THEN (SELECT rows FROM floors) ELSE 0 END, count
    INTO committed, floor, placings FROM siteswitch_tables.placings;
END $$;

-- False if a row has a higher version already. Until `seal_rows`, one note of a change keeps the fence shut.
CREATE FUNCTION add_revisions(first bigint, parts integer, proof bigint) RETURNS boolean LANGUAGE plpgsql SECURITY DEFINER
WITH SETTINGS AS $$
DECLARE
    usual pg_catalog.text[] := swap_settings('{{siteswitch.committing, on}}');
    arrivals siteswitch.revisions[];
    kinds pg_catalog.text[];
    removed pg_catalog.text[];
BEGIN
    PERFORM expect_seal(first, proof);
    SELECT array_agg(ROW(first + n - 1, key_of(kind, name), data = '', false, NULL, NULL, NULL, '\x90', data, NULL, NULL,
                         NULL, NULL, NULL)::revisions),
           array_agg(DISTINCT kind), array_agg(DISTINCT kind) FILTER (WHERE data = '')
    INTO arrivals, kinds, removed FROM numbered() WITH ORDINALITY r (kind, name, data, n);
    IF current_setting('transaction_isolation') = 'serializable' OR cardinality(arrivals) <> parts THEN
        RAISE EXCEPTION 'siteswitch cannot seal this transaction: it is SERIALIZABLE, or has changed more rows';
    END IF;
    IF NOT add_rows(arrivals) THEN
        PERFORM swap_settings(usual);
        RETURN false;
    END IF;
    WITH done AS (DELETE FROM pending WHERE xid = pg_current_xact_id() AND what = 'changed' RETURNING kind, name)
    DELETE FROM unplaced u USING done d WHERE (u.kind, u.name) = (d.kind, d.name);
    INSERT INTO pending SELECT 'removed', unnest(removed) UNION ALL SELECT 'changed', kinds[1];
    -- A client that freezes now must not keep these heads locked, or the site could never follow another writer.
    SET LOCAL idle_in_transaction_session_timeout = '15s';
    PERFORM swap_settings(usual);
    RETURN true;
END $$;

-- The proof's first use settles the version. A snapshot cannot see the proof's row, so it keeps that version in its own.
CREATE FUNCTION expect_seal(first bigint, proof bigint) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    PERFORM expect_guard('seal ' || first, proof);
    IF reads_a_snapshot() THEN
        IF kept('sealing') <> to_jsonb(first) THEN
            RAISE insufficient_privilege USING MESSAGE = 'siteswitch takes this call only from its guard';
        END IF;
        PERFORM keep('sealing', to_jsonb(first));
    END IF;
END $$;

-- From here to the commit the transaction holds the gate, so a client that freezes is cut off.
CREATE FUNCTION seal_rows(first bigint, parts integer, tombstones_floor bigint, rows_floor bigint, added boolean, proof bigint)
RETURNS boolean LANGUAGE plpgsql SECURITY DEFINER WITH SETTINGS AS $$
BEGIN
    PERFORM expect_seal(first, proof);
    IF NOT added AND NOT add_revisions(first, parts, proof) THEN
        RAISE SQLSTATE 'SW001';
    END IF;
    PERFORM pass_gate();
    IF reads_a_snapshot() THEN  -- Its marks have stood still, but the census has held the database's against the journal.
        PERFORM expect_current_state();
    ELSIF NOT reached(tombstones_floor, rows_floor) THEN
        RAISE SQLSTATE 'SW001';
    END IF;
    IF NOT EXISTS (SELECT FROM fence WHERE writable AND epoch = first >> 43) OR is_refused(first)
        OR NOT (began_in_time() AND takes_commits())
        OR EXISTS (SELECT FROM losses WHERE version >= first AND version < first + parts)
    THEN
        RAISE SQLSTATE 'SW001';
    END IF;
    DELETE FROM pending WHERE xid = pg_current_xact_id() AND what = 'changed';
    SET LOCAL idle_in_transaction_session_timeout = '2s';
    SET LOCAL synchronous_commit = on;
    SET LOCAL client_min_messages = warning;  -- Nothing else tells of a wait for the replica that is cut short.
    RETURN true;
EXCEPTION WHEN SQLSTATE 'SW001' THEN
    RETURN false;
END $$;
