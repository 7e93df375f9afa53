-- The guard's calls as it commits an application's transaction. See adoption/connections/carrying.py.

CREATE FUNCTION kept(which text) RETURNS jsonb LANGUAGE plpgsql AS $$
BEGIN
    RETURN (SELECT name FROM pending WHERE xid = pg_current_xact_id() AND what = which)::jsonb;
END $$;

CREATE FUNCTION keep(which text, value jsonb) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    DELETE FROM pending WHERE xid = pg_current_xact_id() AND what = which;
    INSERT INTO pending VALUES (which, NULL, value::text);
    PERFORM watch();
END $$;

-- A row whose own transaction had deleted its key has no tombstone, so its data says that. See `follows_a_delete` in
-- protocol/transactions.py.
CREATE FUNCTION with_delete(data bytea, deleted boolean) RETURNS bytea LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN
    RETURN CASE WHEN deleted AND data <> '' THEN substr(data, 1, length(data) - 1) || ', "anew": true}'::bytea ELSE data END;
END $$;

-- Its rows, in the order of their versions. The last one carries its notes, and the numbers of loose.sql.
CREATE FUNCTION numbered(OUT kind text, OUT name text, OUT data bytea) RETURNS SETOF record LANGUAGE plpgsql AS $$
DECLARE
    numbers jsonb := kept('numbers');
    noted jsonb := kept('notes');
    settings jsonb := kept('settings');
    loose jsonb := CASE WHEN numbers ? '' THEN jsonb_build_object('', numbers->'') END;
BEGIN
    RETURN QUERY SELECT c.kind, c.name, with_delete(with_settings(
                        CASE WHEN image IS NULL OR lead(n) OVER rows IS NOT NULL THEN data_of(image, numbers->c.kind)
                        ELSE convert_to('{' || coalesce('"notes": ' || noted::text || ', ', ''), 'UTF8') || substr(data_of(
                            image, coalesce(coalesce(numbers->c.kind, '{}') || loose, numbers->c.kind)), 2) END,
                        settings #> ARRAY[c.kind, c.name]),
                        (c.kind, c.name) IN (SELECT p.kind, p.name FROM pending p
                                             WHERE xid = pg_current_xact_id() AND what = 'removed' AND p.name IS NOT NULL))
                 FROM changed() WITH ORDINALITY c (kind, name, image, n)
                 WINDOW rows AS (ORDER BY image IS NOT NULL, n) ORDER BY image IS NOT NULL, n;
END $$;

-- A note says what else a transaction has done, such as replacing a file. It travels in one of the rows, so each site has
-- the note exactly when it has those. A transaction that leaves no row to carry it writes any one again, unchanged.
-- False if there is none.
CREATE FUNCTION carry_notes(noted jsonb) RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
    a record;
    carrier text;
BEGIN
    PERFORM keep('notes', coalesce(kept('notes'), '[]') || noted);
    IF EXISTS (SELECT FROM changed() WHERE image IS NOT NULL) THEN
        RETURN true;
    ELSIF EXISTS (SELECT FROM gaps) OR current_setting('transaction_isolation') = 'serializable' THEN
        RETURN false;
    END IF;
    FOR a IN
        SELECT t.kind, relation FROM adopted t JOIN pg_class ON oid = relation WHERE enforced AND whole
        ORDER BY t.kind <> 'table:django_content_type', t.kind  -- Nobody waits for a row of that one.
    LOOP
        SELECT name INTO carrier FROM run_on(ARRAY[a.relation], ARRAY[
            format('SELECT %s, NULL::jsonb FROM ', (key_sql(a.relation)).naming), ' t LIMIT 1 FOR NO KEY UPDATE SKIP LOCKED'],
            NULL, NULL, NULL, reading_runs_code(a.relation));
        IF carrier IS NOT NULL AND (images(a.relation, ARRAY[carrier]))[1] = head_image(a.kind, carrier) THEN
            INSERT INTO pending VALUES ('changed', a.kind, carrier);
            PERFORM watch();
            RETURN true;
        END IF;
    END LOOP;
    RETURN false;
END $$;

CREATE FUNCTION note(kind text, name text, body jsonb, proof bigint) RETURNS void LANGUAGE plpgsql SECURITY DEFINER
WITH SETTINGS AS $$
BEGIN
    PERFORM expect_guard('note', proof);
    PERFORM carry_notes(jsonb_build_array(jsonb_build_object('kind', kind, 'name', name, 'body', body)));
END $$;

-- See protocol/file_notes.py. Notes that no row can carry stay in this database, and count only for as long as it is
-- the writer's. The other site knows nothing of them, and may go on using those files.
CREATE FUNCTION note_files(noted jsonb, proof bigint) RETURNS boolean LANGUAGE plpgsql SECURITY DEFINER WITH SETTINGS AS $$
BEGIN
    PERFORM expect_guard('note', proof);
    IF carry_notes(noted) THEN
        RETURN true;
    END IF;
    INSERT INTO notes AS n SELECT key_of(kind, name), (SELECT latest_version()), body || jsonb_build_object('epoch', epoch), false
    FROM jsonb_to_recordset(noted) given (kind text, name text, body jsonb), fence
    ON CONFLICT (key, version) DO UPDATE SET body = excluded.body WHERE n.body ? 'epoch';
    RETURN false;
END $$;

CREATE FUNCTION keep_notes() RETURNS trigger LANGUAGE plpgsql WITH SETTINGS AS $$
BEGIN
    INSERT INTO notes SELECT key_of(kind, name), NEW.version, body,
                             current_setting('siteswitch.committing', true) IS DISTINCT FROM 'on'
    FROM jsonb_to_recordset(convert_from(NEW.data, 'UTF8')::jsonb->'notes') n (kind text, name text, body jsonb)
    ON CONFLICT (key, version) DO NOTHING;
    RETURN NULL;
END $$;

CREATE TRIGGER siteswitch_notes AFTER INSERT ON siteswitch.revisions FOR EACH ROW
WHEN (substr(NEW.key, 1, 6) = 'table:' AND substr(NEW.data, 1, 8) = '{"notes"') EXECUTE FUNCTION keep_notes();
ALTER TABLE siteswitch.revisions ENABLE ALWAYS TRIGGER siteswitch_notes;

-- A view that named these tables would keep `pg_restore --clean` from dropping them.
CREATE FUNCTION was_undone(write bigint) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN EXISTS (SELECT FROM siteswitch.losses WHERE version = write)
        OR EXISTS (SELECT FROM siteswitch.voids WHERE above < write AND write < below);
END $$;

-- Whether this site has been the writer ever since that epoch.
CREATE FUNCTION writes_in(of_epoch bigint) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN EXISTS (SELECT FROM siteswitch.fence, siteswitch_tables.own_epochs() stretch
                   WHERE writable AND stretch @> epoch AND stretch @> of_epoch);
END $$;

CREATE VIEW true_notes AS
SELECT * FROM notes WHERE NOT was_undone(version) AND (NOT body ? 'epoch' OR writes_in((body->>'epoch')::bigint));

CREATE FUNCTION latest_note(kind text, name text) RETURNS text LANGUAGE plpgsql STABLE SECURITY DEFINER WITH SETTINGS AS $$
BEGIN
    PERFORM expect_owner();
    RETURN (SELECT body || jsonb_build_object('arrived', arrived, 'version', version)
            FROM true_notes WHERE key = key_of(kind, name) ORDER BY version DESC LIMIT 1);
END $$;

-- The note of a replaced file has `over`, the version of its old bytes, and `staged`, the name of a file with the new.
CREATE FUNCTION staged_key(key bytea, body jsonb) RETURNS bytea LANGUAGE sql STABLE
RETURN substr(key, 1, position('\x00'::bytea IN key)) || convert_to(body->>'staged', 'UTF8');

-- Of a transaction that has too many rows or bytes, it returns only that: one row with no kind.
CREATE FUNCTION rows_to_carry(most integer, most_bytes bigint, proof bigint, OUT kind text, OUT name text, OUT data bytea)
RETURNS SETOF record LANGUAGE plpgsql SECURITY DEFINER WITH SETTINGS AS $$
BEGIN
    PERFORM expect_guard('read', proof);
    IF reads_a_snapshot() THEN
        PERFORM expect_current_snapshot();
    END IF;
    IF EXISTS (SELECT FROM pending WHERE xid = pg_current_xact_id() AND what = 'measured') THEN
        PERFORM observe_commit(most, most_bytes);
    END IF;
    DELETE FROM pending WHERE xid = pg_current_xact_id() AND what IN ('observed', 'tried', 'refused');
    IF (SELECT count(*) > most FROM (SELECT DISTINCT p.kind, p.name FROM pending p
                                     WHERE xid = pg_current_xact_id() AND what = 'changed') names) THEN
        RETURN NEXT;
        RETURN;
    END IF;
    -- Kept, since the rows must read the same when their revisions are added.
    PERFORM keep('numbers', jsonb_strip_nulls(jsonb_object_agg(k, numbers_of(relation_of(k))) || jsonb_build_object('', loose_numbers())))
    FROM (SELECT DISTINCT p.kind FROM pending p WHERE xid = pg_current_xact_id() AND what = 'changed') kinds (k);
    PERFORM keep('settings', jsonb_object_agg(k, settings))
    FROM (SELECT p.kind, array_agg(DISTINCT p.name) FROM pending p WHERE xid = pg_current_xact_id() AND what = 'changed'
          GROUP BY p.kind) kinds (k, names),
         LATERAL (SELECT CASE WHEN kept('copying') IS NULL THEN settings_for(relation_of(k), names)
                         ELSE settings_for_copy(relation_of(k), names, held => true) END) found (settings)
    HAVING count(settings) > 0;
    RETURN QUERY WITH r AS MATERIALIZED (SELECT * FROM numbered()),
                      size AS MATERIALIZED (SELECT sum(octet_length(r.data)) <= most_bytes AS fits FROM r)
                 SELECT * FROM r WHERE (SELECT fits FROM size)
                 UNION ALL SELECT NULL, NULL, NULL FROM size WHERE NOT fits;
END $$;

-- The application's deferred checks and triggers run now, with its own rights and settings, so that their changes are
-- counted and a doomed commit leaves no intent. They have ended before the guard sends any proof.
CREATE FUNCTION hand_over() RETURNS text LANGUAGE plpgsql AS $$
BEGIN
    WHILE siteswitch_tables.prepare_round() LOOP
        PERFORM siteswitch_tables.probe_twins();
        SET CONSTRAINTS ALL IMMEDIATE;
    END LOOP;
    SET CONSTRAINTS ALL IMMEDIATE;
    PERFORM siteswitch_tables.offer_settings();
    RETURN siteswitch_tables.challenge();
END $$;

-- Writes a conflict's stranded row, or deletes it, in a transaction that the guard then commits like any other.
CREATE FUNCTION rewrite(of_kind text, of_name text, data bytea, expected bigint) RETURNS void LANGUAGE plpgsql
WITH SETTINGS SET lock_timeout = '5s' AS $$
DECLARE
    of regclass := relation_of(of_kind);
    revision jsonb := nullif(convert_from(data, 'UTF8'), '');
    image jsonb := revision->'row';
    lacking text := (
        SELECT min(c) FROM jsonb_object_keys(image) c WHERE c NOT IN (SELECT name FROM columns WHERE relation = of));
BEGIN
    IF lacking IS NOT NULL THEN
        RAISE '% lacks the column %', substr(of_kind, 7), lacking;
    END IF;
    PERFORM put_rows(of, ARRAY[of_name], ARRAY[image], ARRAY[revision->'settings']);
    PERFORM expect_read_back(of, ARRAY[of_name], ARRAY[image]);
    IF coalesce(head_version(of_kind, of_name), 0) <> expected THEN
        RAISE 'the row has changed meanwhile';
    END IF;
END $$;

-- With no foreign key or trigger of the application's. Returns the row as it was, as a revision's data.
CREATE FUNCTION swap_quietly(of_kind text, of_name text, data bytea) RETURNS bytea LANGUAGE plpgsql AS $$
DECLARE
    usual text[] := swap_settings('{{session_replication_role, replica}}');
    of regclass := relation_of(of_kind);
    revision jsonb := nullif(convert_from(data, 'UTF8'), '');
    earlier bytea := with_settings(data_of((images(of, ARRAY[of_name]))[1]), (head_settings(of_kind, ARRAY[of_name]))[1]);
    enabling text := silence(of);
BEGIN
    PERFORM put_rows(of, ARRAY[of_name], ARRAY[revision->'row'], ARRAY[revision->'settings']);
    EXECUTE enabling;
    PERFORM swap_settings(usual);
    RETURN earlier;
END $$;

-- The application has not made this transaction's changes, so it has evicted nothing from its cache for them.
-- The token of '(repairs)' stands for all such changes, for a cache that cannot tell its entries apart.
CREATE FUNCTION outdate_caches() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO pending SELECT DISTINCT 'removed', kind FROM pending WHERE xid = pg_current_xact_id() AND what = 'changed'
    UNION ALL VALUES ('removed', '(repairs)');
END $$;

CREATE FUNCTION check_at_once() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    SET CONSTRAINTS ALL IMMEDIATE;
    SET CONSTRAINTS siteswitch_tables.round, siteswitch_tables.finish DEFERRED;  -- The harness's own are queued beforehand.
    INSERT INTO pending VALUES ('round');
    PERFORM watch();
END $$;

-- A confined statement can leave no check for the commit. So if the rows do not pass one by one, each is written while
-- all the others are in place, which is what a deferred check would have seen.
CREATE FUNCTION rewrite_all(kinds text[], names text[], data bytea[], expected bigint[]) RETURNS void LANGUAGE plpgsql
WITH SETTINGS SET lock_timeout = '5s' AS $$
DECLARE
    earlier bytea[];
BEGIN
    PERFORM check_at_once();
    BEGIN
        PERFORM rewrite(kinds[n], names[n], data[n], expected[n]) FROM generate_subscripts(kinds, 1) n;
    EXCEPTION WHEN integrity_constraint_violation OR plpgsql_error THEN
        earlier := ARRAY(SELECT swap_quietly(kinds[n], names[n], data[n]) FROM generate_subscripts(kinds, 1) n);
        FOR n IN 1..cardinality(kinds) LOOP
            PERFORM swap_quietly(kinds[n], names[n], earlier[n]);
            PERFORM rewrite(kinds[n], names[n], data[n], expected[n]);
        END LOOP;
    END;
    PERFORM outdate_caches();
END $$;
