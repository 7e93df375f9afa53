-- Transactions that this site missed. See recovery/rejoin/deleted_rows.py. The guard commits what these functions write.

-- The rows that refer to the named ones, or with `lacking`, those of the named ones whose parent is not there.
CREATE FUNCTION referring(f foreign_keys, names text[], lacking boolean) RETURNS text[] LANGUAGE plpgsql AS $$
BEGIN
    RETURN ARRAY(SELECT name FROM run_on(
        ARRAY[f.child, f.parent], format('SELECT %s, NULL::jsonb FROM ', (key_sql(f.child)).naming) || CASE WHEN lacking THEN ARRAY[
            format(' t, unnest($1) s (name) WHERE %s AND %s AND NOT EXISTS (SELECT FROM ', (key_sql(f.child)).matching, f.refers),
            format(' p WHERE %s)', f.matches)]
        ELSE ARRAY[
            ' t, (SELECT t.* FROM ',
            format(' t, unnest($1) s (name) WHERE %s) p WHERE %s', (key_sql(f.parent)).matching, f.matches)] END,
        names, NULL, NULL, reading_runs_code(f.child) OR reading_runs_code(f.parent)));
END $$;

-- As the standby places them: their triggers and cascades have run already, and what those wrote is among the rows.
CREATE FUNCTION write_quietly(of_kind text, names text[], revisions jsonb[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    usual text[] := swap_settings('{{session_replication_role, replica}, {siteswitch.fitting, on}}');
    of regclass := relation_of(of_kind);
    wanted jsonb[];
    settings jsonb[];
    enabling text := silence(of);
BEGIN
    SELECT array_agg(coalesce(earlier, '{}') || (revision->'row')), array_agg(revision->'settings') INTO wanted, settings
    FROM unnest(images(of, names), revisions) r (earlier, revision);
    IF EXISTS (SELECT FROM unnest(wanted) image WHERE image - ARRAY(SELECT name FROM columns WHERE relation = of) <> '{}') THEN
        RAISE '% lacks a column', substr(of_kind, 7);
    END IF;
    INSERT INTO pending VALUES ('fitting', of_kind);
    -- All their older forms make way first, since the rows may have traded unique values.
    PERFORM put_rows(of, names, array_fill(NULL::jsonb, ARRAY[cardinality(names)]), NULL);
    PERFORM put_rows(of, names, wanted, settings);
    PERFORM expect_read_back(of, names, wanted);
    EXECUTE enabling;
    DELETE FROM pending WHERE xid = pg_current_xact_id() AND what = 'fitting';
    INSERT INTO pending SELECT 'changed', of_kind, unnest(names) UNION ALL SELECT 'removed', of_kind, NULL;
    INSERT INTO pending VALUES ('removed', '(repairs)');
    PERFORM watch();
    PERFORM swap_settings(usual);
END $$;

CREATE TYPE missed_row AS (kind text, name text, data bytea, version bigint, head bigint);

CREATE FUNCTION write_missed(missed missed_row[]) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    PERFORM write_quietly(kind, array_agg(name), array_agg(nullif(convert_from(data, 'UTF8'), '')::jsonb))
    FROM unnest(missed) GROUP BY kind;
    IF EXISTS (SELECT FROM unnest(missed) WHERE coalesce(head_version(kind, name), 0) <> head) THEN
        RAISE 'a row has changed meanwhile';
    END IF;
END $$;

-- The locks leave no transaction open that has written to these tables, or to those joined to them by a foreign key.
-- So each DELETE has either left its bookmark, or will see these rows. `since` is where the first void range ends.
CREATE FUNCTION replay_missed(missed missed_row[], since bigint) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    written regclass[] := ARRAY(SELECT relation_of(kind) FROM unnest(missed) GROUP BY kind);
    joined foreign_keys[] := ARRAY(
        SELECT f FROM foreign_keys f WHERE ARRAY[child, parent] && written AND child IN (SELECT relation FROM adopted));
    suspects jsonb[];
    of regclass;
BEGIN
    FOR of IN SELECT unnest(written) UNION SELECT unnest(ARRAY[child, parent]) FROM unnest(joined) LOOP
        PERFORM take_rights(of), hold(of, 'SHARE');
    END LOOP;
    IF EXISTS (SELECT FROM unnest(missed) m WHERE data <> '' AND head_image(kind, m.name) IS NULL) AND EXISTS (
        SELECT FROM bookmarks b WHERE substring(b.name FROM '^rows deleted since (\d+)$')::bigint >= since)
    THEN
        RAISE 'a later DELETE may have been meant for a row that it adds';
    ELSIF EXISTS (SELECT FROM unnest(missed) WHERE data <> '' GROUP BY kind HAVING was_rewritten_since(kind, min(version))) THEN
        RAISE 'its table has been rewritten since';
    END IF;
    suspects := ARRAY(
        SELECT to_jsonb(ARRAY(SELECT m.name FROM unnest(missed) m JOIN adopted USING (kind) WHERE relation = f.child) || referring(
            f, ARRAY(SELECT m.name FROM unnest(missed) m JOIN adopted USING (kind) WHERE relation = f.parent), false))
        FROM unnest(joined) f);
    PERFORM write_missed(missed);
    FOR n IN 1..cardinality(joined) LOOP
        IF referring(joined[n], ARRAY(SELECT jsonb_array_elements_text(suspects[n])), true) <> '{}' THEN
            RAISE 'it would violate %', (joined[n]).name;
        END IF;
    END LOOP;
END $$;

-- Returns why the rows do not fit, if so. Without `since` they are deletes, which stand whatever refers to their rows.
-- In a deadlock this transaction is the one to be rolled back.
CREATE FUNCTION apply_missed(missed missed_row[], since bigint) RETURNS text LANGUAGE plpgsql
WITH SETTINGS SET lock_timeout = '2s' AS $$
DECLARE
    usual text[] := swap_settings('{{deadlock_timeout, 50ms}}');
BEGIN
    IF since IS NULL THEN
        PERFORM write_missed(missed);
    ELSE
        PERFORM replay_missed(missed, since);
    END IF;
    PERFORM swap_settings(usual);
    RETURN NULL;
EXCEPTION
    WHEN lock_not_available OR transaction_rollback OR insufficient_resources OR operator_intervention THEN
        RAISE;
    WHEN OTHERS THEN
        PERFORM swap_settings(usual);
        RETURN SQLERRM;
END $$;

-- For the rows that still refer to a withheld one. With `cascading`, each foreign key's ON DELETE is carried out. Raises
-- if any is left. A key that refers to other columns than the primary key's cannot tell whose orphans it has.
CREATE FUNCTION release_references(of_kind text, of_name text, cascading boolean) RETURNS void LANGUAGE plpgsql
WITH SETTINGS SET lock_timeout = '5s' AS $$
DECLARE
    f record;
    orphaned text;
BEGIN
    PERFORM check_at_once();
    FOR f IN
        SELECT k.*, c.confdeltype, c.confkey <@ p.conkey AS by_name,
               (SELECT string_agg(quote_ident(attname), ', ' ORDER BY array_position(p.conkey, attnum)) FROM pg_attribute
                WHERE attrelid = parent AND attnum = ANY (p.conkey)) AS key_columns,
               (SELECT string_agg(format('%I = NULL', attname), ', ') FROM pg_attribute
                WHERE attrelid = child AND attnum = ANY (coalesce(c.confdelsetcols, c.conkey))) AS nulling
        FROM foreign_keys k JOIN pg_constraint c ON (c.conrelid, c.conname) = (child, k.name)
        JOIN pg_constraint p ON (p.conrelid, p.contype) = (parent, 'p')
        WHERE parent = relation_of(of_kind) AND child IN (SELECT relation FROM adopted)
    LOOP
        orphaned := format(' WHERE %s AND %s AND NOT EXISTS (SELECT FROM ', f.refers, CASE WHEN f.by_name THEN format(
            'EXISTS (SELECT FROM (SELECT %s FROM unnest($1) s (name)) p (%s) WHERE %s)',
            (key_sql(f.parent)).named, f.key_columns, f.matches) ELSE 'true' END);
        IF cascading AND f.by_name AND f.confdeltype IN ('c', 'n') THEN
            PERFORM FROM run_on(ARRAY[f.child, f.parent], CASE f.confdeltype
                WHEN 'c' THEN ARRAY['DELETE FROM ', ' t' || orphaned] ELSE ARRAY['UPDATE ', ' t SET ' || f.nulling || orphaned] END
                || format(' p WHERE %s) RETURNING NULL::text, NULL::jsonb', f.matches), ARRAY[of_name], NULL, '{}', true);
        ELSIF EXISTS (SELECT FROM run_on(
            ARRAY[f.child, f.parent], ARRAY['SELECT NULL::text, NULL::jsonb FROM ', ' t' || orphaned, format(' p WHERE %s) LIMIT 1', f.matches)],
            ARRAY[of_name], NULL, NULL, reading_runs_code(f.child) OR reading_runs_code(f.parent)))
        THEN
            RAISE 'rows of % still refer to the deleted row, by %. Delete or change them, or insert the row anew', f.child, f.name;
        END IF;
    END LOOP;
    PERFORM outdate_caches();
END $$;
