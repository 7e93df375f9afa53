-- A draft is a row that a migration has changed at the standby, before the writer's run. The tool's later steps may need
-- it, so it stays until the writer's row arrives, `adopt` runs or this site takes over. Meanwhile it is a gap.

CREATE FUNCTION keep_drafts() RETURNS void LANGUAGE plpgsql SECURITY DEFINER WITH SETTINGS AS $$
BEGIN
    PERFORM expect_owner();
    PERFORM pg_advisory_xact_lock(21335, -20);
    IF (SELECT writable FROM fence) THEN
        RAISE 'This site has become the writer. Run the migration again.';
    END IF;
    UPDATE drafted SET filled = true WHERE initials <> '{}' AND relation IN (
        SELECT relation_of(kind) FROM pending WHERE xid = pg_current_xact_id() AND what = 'changed' GROUP BY kind);
    WITH done AS (DELETE FROM pending WHERE xid = pg_current_xact_id() AND what = 'changed' RETURNING kind, name)
    INSERT INTO unplaced
    SELECT DISTINCT kind, name, 'a migration has changed it here. Run that at the writer too, and then `adopt`', 'draft' FROM done
    ON CONFLICT (kind, name) DO UPDATE SET problem = excluded.problem, state = excluded.state WHERE unplaced.state = 'partial';
END $$;

-- How many of the table's rows this backend has lately changed.
CREATE FUNCTION rows_changed(of oid) RETURNS bigint LANGUAGE sql
RETURN pg_stat_get_xact_tuples_inserted(of) + pg_stat_get_xact_tuples_updated(of) + pg_stat_get_xact_tuples_deleted(of);

-- The tables that the transaction has made or changed, and that are not adopted. Any of their rows may be a draft.
-- A failover heeds that only if `adopt.tables` names the table. Any role gets a writer's lock by preparing a statement,
-- so that lock counts only if the role may write to the table, or has done so through a function or a view.
CREATE FUNCTION note_drafted_tables() RETURNS void LANGUAGE plpgsql SECURITY DEFINER WITH SETTINGS AS $$
BEGIN
    INSERT INTO drafted SELECT DISTINCT c.oid FROM pg_locks l JOIN pg_class c ON c.oid = l.relation
    WHERE pid = pg_backend_pid() AND mode IN ('RowExclusiveLock', 'AccessExclusiveLock') AND relkind = 'r'
      AND relnamespace::regnamespace::text !~ '^(pg_|siteswitch($|_))' AND relname !~ '^siteswitch_twins'
      AND NOT EXISTS (SELECT FROM adopted a WHERE a.relation = c.oid AND enforced)
      AND (mode = 'AccessExclusiveLock' OR rows_changed(c.oid) > 0 OR EXISTS (
          SELECT FROM pg_roles r WHERE pg_has_role(caller(), r.oid, 'SET')
          AND (has_table_privilege(r.oid, c.oid, 'DELETE') OR has_any_column_privilege(r.oid, c.oid, 'INSERT, UPDATE'))))
    ON CONFLICT (relation) DO NOTHING;
END $$;

-- For the event trigger. A head knows columns only by name, and has no value that a new column's default gave each row.
CREATE FUNCTION note_drafted_columns(of regclass) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    c record;
    image jsonb;
BEGIN
    FOR c IN
        SELECT number, was.name AS old_name, now.name AS new_name, atthasmissing AS uniform, attidentity <> ''
               OR atthasdef AND regexp_replace(pg_get_expr(adbin, adrelid), '''[^'']*''', '', 'g') ~ '\w\(|CURRENT_|LOCALTIME'
               AS computed
        FROM (SELECT * FROM columns_before() WHERE relation = of) was
        FULL JOIN (SELECT * FROM watched_columns() WHERE relation = of) now USING (number)
        JOIN pg_attribute ON (attrelid, attnum) = (of, number) LEFT JOIN pg_attrdef ON (adrelid, adnum) = (of, number)
        WHERE (was.name IS DISTINCT FROM now.name OR was.place LIKE '%s') AND attgenerated = '' ORDER BY number
    LOOP
        INSERT INTO drafted VALUES (of) ON CONFLICT (relation) DO NOTHING;
        IF c.old_name = c.new_name THEN  -- It was generated, so no head has its values.
            UPDATE drafted SET ambiguous = true WHERE relation = of;
        ELSIF c.old_name IS NOT NULL THEN
            UPDATE drafted SET dropped = dropped || c.old_name, ambiguous = ambiguous OR c.new_name IS NOT NULL,
                               renamed = jsonb_build_object(c.number, c.old_name) || renamed WHERE relation = of;
        ELSE
            UPDATE drafted SET ambiguous = true WHERE relation = of AND (c.computed OR c.new_name = ANY (dropped));
            SELECT r.image INTO image FROM read_table(format('SELECT NULL::text, %s FROM ', image_sql(of)), of, ' t LIMIT 1') r;
            UPDATE drafted SET initials = initials || jsonb_build_object(c.number, image->c.new_name)
            WHERE relation = of AND image IS NOT NULL AND (c.uniform OR NOT c.computed);
        END IF;
    END LOOP;
END $$;

-- A row whose head lacks a new column has not been changed since the writer added it, if it has. So this is its value,
-- once the migration's later steps no longer need their drafts.
CREATE FUNCTION initial_values(of regclass) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN (SELECT coalesce(jsonb_object_agg(name, initials->number::text), '{}')
            FROM drafted JOIN columns USING (relation) WHERE relation = of AND initials ? number::text AND NOT filled);
END $$;

-- The heads' images, with each value under the name that a migration has given its column here.
CREATE FUNCTION with_new_names(of regclass, images jsonb[]) RETURNS jsonb[] LANGUAGE plpgsql STABLE AS $$
DECLARE
    old_names jsonb := (SELECT jsonb_object_agg(name, renamed->number::text) FROM drafted JOIN columns USING (relation)
                        WHERE relation = of AND renamed ? number::text);
    known text[] := ARRAY(SELECT name FROM columns WHERE relation = of);
BEGIN
    RETURN CASE WHEN old_names IS NULL THEN images ELSE ARRAY(
        SELECT (SELECT image - coalesce(array_agg(value) FILTER (WHERE value <> ALL (known)), '{}')
                       || coalesce(jsonb_object_agg(key, image->value), '{}')
                FROM jsonb_each_text(old_names) WHERE image ? value AND NOT image ? key)
        FROM unnest(images) image) END;
END $$;

-- Before a failover promotes this site. It is given the kinds that the old writer had changed, and the tables that are
-- meant to be adopted and are not. A table whose true rows cannot be known here is no copy of the writer's. In the others,
-- each row that is not as its head says is a draft, so one that has lost a column is known to lack it.
CREATE FUNCTION distrust_drafts(at_the_writer text[], unadopted oid[]) RETURNS void LANGUAGE plpgsql
WITH SETTINGS SET enable_seqscan = on AS $$
DECLARE
    d record;
    has_rows boolean;
BEGIN
    PERFORM pg_advisory_xact_lock(21335, -20);
    FOR d IN SELECT t.*, kind FROM drafted t JOIN pg_class c ON c.oid = relation LEFT JOIN adopted USING (relation) LOOP
        IF d.relation::oid = ANY (unadopted) THEN
            has_rows := holds_rows(d.relation);
            INSERT INTO adopted SELECT kind_by_name(d.relation), NULL, false, false, 0
            WHERE has_rows OR at_the_writer <> '{}' ON CONFLICT ON CONSTRAINT adopted_pkey DO NOTHING;
        ELSIF d.ambiguous AND d.kind = ANY (at_the_writer) THEN
            UPDATE adopted SET whole = false WHERE kind = d.kind;
        ELSIF (SELECT enforced AND whole AND copied FROM adopted WHERE kind = d.kind) THEN
            UPDATE drafted SET filled = false, ambiguous = false WHERE relation = d.relation;
            INSERT INTO unplaced SELECT d.kind, name, 'a migration has changed it here', 'draft'
            FROM all_rows(d.relation) WHERE image <> (SELECT initial_values(d.relation)) || head_image(d.kind, name)
            ON CONFLICT ON CONSTRAINT unplaced_pkey DO NOTHING;
        END IF;
    END LOOP;
END $$;

-- Puts the drafts back as their heads say, and returns how many there were.
CREATE FUNCTION drop_drafts(most integer) RETURNS integer LANGUAGE plpgsql WITH SETTINGS AS $$
DECLARE
    due unplaced[];
BEGIN
    IF NOT EXISTS (SELECT FROM unplaced WHERE state = 'draft') THEN
        RETURN 0;
    END IF;
    PERFORM pg_advisory_xact_lock(21335, -20);
    due := ARRAY(SELECT u FROM unplaced u WHERE state = 'draft' LIMIT most);
    PERFORM place(kind, array_agg(name)) FROM unnest(due) GROUP BY kind;
    RETURN cardinality(due);
END $$;
