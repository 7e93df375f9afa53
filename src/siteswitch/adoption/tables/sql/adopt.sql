-- What `siteswitch adopt` does to a table.

-- The application queues behind a wait for a lock, so the first is short. But each of its commits keeps the table locked for
-- a round trip or more, and on a busy table only a longer wait outlasts them all.
CREATE FUNCTION lock_table(of regclass, mode text) RETURNS void LANGUAGE plpgsql SET lock_timeout = 0 AS $$
DECLARE
    wait_ms integer := 200;
BEGIN
    PERFORM take_rights(of);
    LOOP
        BEGIN
            PERFORM set_config('lock_timeout', wait_ms::text, true);
            PERFORM hold_with_name(of, mode);
            RETURN;
        EXCEPTION WHEN lock_not_available THEN
            IF wait_ms > 3000 THEN
                RAISE;
            END IF;
            PERFORM pg_sleep(wait_ms / 1000.0);
            wait_ms := 2 * wait_ms;
        END;
    END LOOP;
END $$;

CREATE FUNCTION count_bypass(of_kind text, trait text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO bypasses AS b VALUES (of_kind, trait, session_user, current_setting('application_name'), pg_backend_pid(), 1, now())
    ON CONFLICT ON CONSTRAINT bypasses_pkey DO UPDATE SET statements = b.statements + 1, latest = now();
END $$;

-- For a statement on a table that is only observed, with its rows, their bytes and their names' least and most. A commit through the guard strikes it from
-- `pending`. The guard does not make up for an isolation level, so that is counted at once. `adopt` knows which it would refuse.
CREATE FUNCTION observe(of_kind text, statement text, size jsonb) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO pending VALUES ('observed', of_kind, statement), ('measured', of_kind, size::text);
    PERFORM count_bypass(of_kind, upper(current_setting('transaction_isolation'))) WHERE reads_a_snapshot();
END $$;

-- At a commit through the guard, what else it would refuse. A row that several statements have changed counts for each.
CREATE FUNCTION observe_commit(most integer, most_bytes bigint) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    WITH measured AS (DELETE FROM pending WHERE xid = pg_current_xact_id() AND what = 'measured' RETURNING kind, name::jsonb AS size)
    INSERT INTO pending SELECT 'refused', kind, trait FROM (SELECT DISTINCT kind FROM measured) kinds, (
        SELECT 'TOO LARGE' FROM measured HAVING sum((size->>0)::bigint) > most OR sum((size->>1)::bigint) > most_bytes
        UNION SELECT 'WITH HOLD' FROM pg_cursors WHERE is_holdable AND creation_time >= now()) traits (trait)
    UNION SELECT 'refused', kind, 'EMPTY KEY' FROM measured WHERE size->2 = '0'
    UNION SELECT 'refused', kind, 'LONG KEY' FROM measured WHERE (size->>3)::integer > MAX_ROW_NAME_BYTES;
    IF FOUND THEN
        PERFORM count_bypass(kind, name) FROM pending WHERE xid = pg_current_xact_id() AND what = 'refused';
    END IF;
END $$;

-- A crash would empty the table, and leave its heads. A logged table may not refer to an unlogged one, so its parents change too.
-- Two may refer to each other, so the foreign keys among them all are set aside meanwhile.
CREATE FUNCTION set_logged(of regclass) RETURNS void LANGUAGE plpgsql WITH SETTINGS AS $$
DECLARE
    unlogged oid[] := ARRAY(
        WITH RECURSIVE reached (relation) AS (
            SELECT oid FROM pg_class WHERE oid = of AND relpersistence = 'u'
            UNION SELECT p.oid FROM reached JOIN pg_constraint ON conrelid = relation JOIN pg_class p ON p.oid = confrelid
                  WHERE relpersistence = 'u')
        TABLE reached);
    step record;
BEGIN
    PERFORM lock_table(relation, 'ACCESS EXCLUSIVE') FROM unnest(unlogged) relation;
    FOR step IN
        SELECT relowner, format('ALTER TABLE %s %s', t.oid::regclass, change) AS sql FROM pg_class t, LATERAL (
            SELECT 2, 'SET LOGGED'
            UNION ALL SELECT s.* FROM pg_constraint c, LATERAL (
                VALUES (1, format('DROP CONSTRAINT %I', conname)),
                       (3, format('ADD CONSTRAINT %I %s; COMMENT ON CONSTRAINT %1$I ON %3$s IS %L',
                                  conname, pg_get_constraintdef(c.oid), t.oid::regclass, obj_description(c.oid, 'pg_constraint')))) s
            WHERE conrelid = t.oid AND confrelid = ANY (unlogged)) steps (turn, change)
        WHERE t.oid = ANY (unlogged) ORDER BY turn
    LOOP
        PERFORM alter_as(step.relowner, step.sql);
    END LOOP;
    -- A crash would set such a sequence back, and a `setval` of one does not count as a write.
    PERFORM alter_as(relowner, format('ALTER SEQUENCE %s SET LOGGED', sequence))
    FROM sequences JOIN pg_class ON oid = sequence WHERE relation = of AND relpersistence = 'u';
END $$;

-- An identity needs no grant on its sequence, so whoever could insert still can.
CREATE FUNCTION add_key(of regclass, name text) RETURNS void LANGUAGE plpgsql WITH SETTINGS AS $$
BEGIN
    PERFORM lock_table(of, 'ACCESS EXCLUSIVE');
    IF NOT EXISTS (SELECT FROM pg_constraint WHERE conrelid = of AND contype = 'p') THEN
        PERFORM alter_table(of, format('ADD %I bigint GENERATED BY DEFAULT AS IDENTITY PRIMARY KEY', name));
    END IF;
END $$;

CREATE FUNCTION empty(of regclass) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    usual text[] := swap_settings('{{session_replication_role, replica}, {siteswitch.fitting, on}}');
    enabling text;
BEGIN
    INSERT INTO pending SELECT 'fitting', kind FROM adopted WHERE relation = of UNION SELECT 'fitting', kind_by_name(of);
    enabling := silence(of);
    PERFORM change_table('DELETE FROM ', of, '', NULL, NULL);
    EXECUTE enabling;
    DELETE FROM pending WHERE xid = pg_current_xact_id() AND what = 'fitting';
    PERFORM swap_settings(usual);
END $$;

-- The lock on the table waits for its open transactions, so none runs partly under the old triggers.
CREATE FUNCTION set_triggers(of regclass, kind text, enforced boolean) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    t record;
BEGIN
    PERFORM lock_table(of, CASE WHEN enforced IS NULL THEN 'ACCESS EXCLUSIVE' ELSE 'SHARE ROW EXCLUSIVE' END);
    FOR t IN
        SELECT 'siteswitch_' || suffix AS name, * FROM (VALUES
            ('numbers', CASE WHEN enforced THEN 'BEFORE INSERT' ELSE 'BEFORE TRUNCATE' END, ''),
            ('insert', 'AFTER INSERT', 'REFERENCING NEW TABLE new_rows'),
            ('update', 'AFTER UPDATE', 'REFERENCING OLD TABLE old_rows NEW TABLE new_rows'),
            ('delete', 'AFTER DELETE', 'REFERENCING OLD TABLE old_rows'),
            ('truncate', 'AFTER TRUNCATE', '')) events (suffix, event, referencing)
    LOOP
        IF enforced IS NULL THEN
            EXECUTE format('DROP TRIGGER IF EXISTS %I ON %s', t.name, of);
        ELSE
            EXECUTE format(
                'CREATE OR REPLACE TRIGGER %I %s ON %s %s FOR EACH STATEMENT
                 EXECUTE FUNCTION siteswitch_tables.capture(%L, %L)', t.name, t.event, of, t.referencing, kind, enforced);
            EXECUTE format('ALTER TABLE %s ENABLE ALWAYS TRIGGER %I', of, t.name);
        END IF;
    END LOOP;
    -- A subscription's worker runs no statement, and so fires only triggers for rows.
    EXECUTE format(CASE WHEN enforced IS NULL THEN 'DROP TRIGGER IF EXISTS siteswitch_applied ON %s' ELSE
        'CREATE OR REPLACE TRIGGER siteswitch_applied AFTER INSERT OR UPDATE OR DELETE ON %s FOR EACH ROW
         WHEN (current_query() IS NULL) EXECUTE FUNCTION siteswitch_tables.capture(%L, %L);
         ALTER TABLE %1$s ENABLE REPLICA TRIGGER siteswitch_applied' END, of, kind, enforced);
END $$;

-- A site that is not the source starts from an empty table, which its audit fills with whatever has arrived. A table that
-- is taken already, and has its triggers, is not locked.
CREATE FUNCTION take(of regclass, of_kind text, enforce boolean, source boolean, own_parity integer) RETURNS void
LANGUAGE plpgsql WITH SETTINGS AS $$
DECLARE
    usual text[] := swap_settings('{{session_replication_role, replica}}');
    afresh boolean;
BEGIN
    PERFORM pg_advisory_xact_lock(21335, -20);
    afresh := enforce AND relation_of(of_kind) IS DISTINCT FROM of;
    IF afresh THEN
        PERFORM set_triggers(of, of_kind, true);
        IF NOT source THEN
            PERFORM empty(of);
        END IF;
        DELETE FROM adopted WHERE kind = of_kind;
        DELETE FROM bypasses WHERE kind = of_kind;
        INSERT INTO pending VALUES ('removed', of_kind);  -- Nobody saw what was deleted before.
        IF source THEN  -- A database that was restored during its first copy has got back revisions newer than its rows.
            INSERT INTO pending SELECT 'arrived', of_kind, name_in(key) FROM heads
            WHERE key > key_of(of_kind, '') AND key < convert_to(of_kind, 'UTF8') || '\x01'::bytea
              AND version > coalesce((SELECT value::bigint FROM bookmarks WHERE name = 'released ' || of_kind), 0);
        END IF;
        PERFORM watch();
    ELSIF NOT enforce OR EXISTS (SELECT FROM unwatched WHERE kind = of_kind) THEN
        PERFORM set_triggers(of, of_kind, enforce);
        UPDATE adopted SET verified = coalesce(verified, description(of)) || '{"rewritten_columns": true, "unwatched": true}'
        WHERE kind = of_kind AND enforced;
    ELSIF (SELECT count(*) < 6 FROM pg_trigger t WHERE tgrelid = of AND is_as_adopted(t, of_kind)) THEN
        PERFORM set_triggers(of, of_kind, true);  -- Earlier releases made fewer.
    END IF;
    INSERT INTO adopted VALUES (of_kind, of, enforce, enforce AND source, own_parity, description(of))
    ON CONFLICT (kind) DO UPDATE SET parity = own_parity;
    PERFORM pass_restores(of_kind, NULL) WHERE afresh;
    DELETE FROM released WHERE kind = of_kind;
    IF enforce AND EXISTS (SELECT FROM sequences WHERE relation = of AND (increment, cached) <> (2, 1)) THEN
        PERFORM lock_table(of, 'SHARE ROW EXCLUSIVE');  -- Whoever inserts keeps its sequences locked too.
    END IF;
    PERFORM tend_sequences(of_kind, own_parity);
    PERFORM swap_settings(usual);
END $$;

-- A confined statement has a later snapshot than its caller, so it shows nothing about a key whose head has moved since.
CREATE FUNCTION is_still_head(of_key bytea, seen bigint) RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
    RETURN seen IS NOT DISTINCT FROM (SELECT version FROM heads WHERE key = of_key);
END $$;

-- One page of the table, in the order of its primary key: its last name, rows and bytes, and the rows that are not as their
-- heads say. Being stable, it reads both in one snapshot. A row that is yet to take its head's values is left out, since
-- a copy of it would overwrite them. One that lacks nothing but a dropped column is not.
CREATE FUNCTION compare_page(
    of_kind text, after text, most integer,
    OUT last text, OUT rows integer, OUT bytes bigint, OUT differing text[], OUT headless text[]
) LANGUAGE plpgsql STABLE WITH SETTINGS AS $$
DECLARE
    of regclass := relation_of(of_kind);
    sql record := key_sql(of);
BEGIN
    WITH page AS MATERIALIZED (
        SELECT name, image, head_image(of_kind, name) AS head, n, pg_column_size(image) AS size
        FROM read_table(format('SELECT %s, %s FROM ', sql.naming, image_sql(of)), of, format(
            ' t WHERE %s ORDER BY %s LIMIT %s',
            CASE WHEN after IS NULL THEN 'true' ELSE format('(%s) > (%s)', sql.ordering, replace(sql.named, 's.name', '$1[1]')) END,
            sql.ordering, most), ARRAY[after]) WITH ORDINALITY r (name, image, n))
    SELECT (SELECT name FROM page ORDER BY n DESC LIMIT 1), (SELECT count(*) FROM page), (SELECT sum(size) FROM page),
           coalesce(array_agg(name) FILTER (WHERE head IS NOT NULL), '{}'),
           coalesce(array_agg(name) FILTER (WHERE head IS NULL), '{}')
    INTO last, rows, bytes, differing, headless
    FROM page p WHERE CASE WHEN image IS DISTINCT FROM head THEN is_still_head(key_of(of_kind, name), head_version(of_kind, name)) END
    AND NOT EXISTS (SELECT FROM unplaced u WHERE (u.kind, u.name) = (of_kind, p.name)
                    AND NOT (state = 'partial' AND head @> image) OFFSET 0);
END $$;

-- For a first copy: revisions for rows as they now stand. It locks no row, so the application never waits for the journal on its
-- account: a row that the application changes meanwhile is passed over, or overtaken. Returns the versions used.
CREATE FUNCTION copy_rows(of_kind text, names text[], first bigint, tombstones_floor bigint, rows_floor bigint)
RETURNS bigint[] LANGUAGE plpgsql WITH SETTINGS AS $$
DECLARE
    changes change[];
    refusal text;
BEGIN
    -- The heads are as of this statement's start, and the images no older. So a commit in between fails the condition.
    changes := ARRAY(
        SELECT ROW(of_kind, name, image, first + n - 1, head + 1, NULL, 0)::change
        FROM unnest(names, images(relation_of(of_kind), names)) WITH ORDINALITY r (name, image, n),
             coalesce((SELECT version FROM heads WHERE key = key_of(of_kind, name)), 0) head
        WHERE image IS NOT NULL AND head < first);
    IF changes <> '{}' THEN
        refusal := record(changes, tombstones_floor, rows_floor);
    END IF;
    RETURN CASE WHEN refusal IS NULL THEN ARRAY(SELECT version FROM unnest(changes)) END;
END $$;

-- Makes these rows part of the caller's transaction, as if it had changed them, unless they are as their heads say by now.
-- It waits for no lock, and so cannot deadlock the application. Returns how many it took, and how many were busy.
CREATE FUNCTION take_rows(of_kind text, names text[], OUT taken bigint, OUT busy bigint) LANGUAGE plpgsql WITH SETTINGS AS $$
DECLARE
    of regclass := relation_of(of_kind);
    locked text[];
    differing text[];
BEGIN
    locked := ARRAY(SELECT name FROM run_on(ARRAY[of], ARRAY[
        'SELECT s.name, NULL::jsonb FROM unnest($1) s (name) JOIN ',
        format(' t ON %s FOR NO KEY UPDATE OF t SKIP LOCKED', (key_sql(of)).matching)], names, NULL, NULL, reading_runs_code(of)));
    differing := ARRAY(SELECT name FROM unnest(names, images(of, names)) r (name, image)
                       WHERE image IS NOT NULL AND image IS DISTINCT FROM head_image(of_kind, name)
                       UNION SELECT undigested(of_kind, names));
    PERFORM keep('copying', 'true');
    INSERT INTO pending SELECT 'changed', of_kind, name FROM unnest(differing) name WHERE name = ANY (locked);
    GET DIAGNOSTICS taken := ROW_COUNT;
    busy := cardinality(differing) - taken;
    -- `adopt` has found the same columns at both sites, so one that only the head has is dropped for good.
    DELETE FROM unplaced u USING unnest(locked, images(of, locked)) r (name, image)
    WHERE (u.kind, u.name) = (of_kind, r.name) AND state = 'partial' AND head_image(of_kind, r.name) @> image;
    PERFORM watch();
END $$;

-- As `take_rows`, for the names that a new primary key has left with no row: the transaction deletes them. Their heads'
-- locks keep the application from committing a row of such a name first.
CREATE FUNCTION take_absent(of_kind text, names text[], OUT taken bigint, OUT busy bigint) LANGUAGE plpgsql WITH SETTINGS AS $$
DECLARE
    locked text[] := ARRAY(
        SELECT name FROM unnest(names) name JOIN heads h ON key = key_of(of_kind, name) FOR NO KEY UPDATE OF h SKIP LOCKED);
BEGIN
    INSERT INTO pending SELECT 'changed', of_kind, r.name FROM unnest(locked, images(relation_of(of_kind), locked)) r (name, image)
    WHERE image IS NULL AND head_image(of_kind, r.name) IS NOT NULL
      AND NOT EXISTS (SELECT FROM unplaced u WHERE (u.kind, u.name) = (of_kind, r.name) OFFSET 0);
    GET DIAGNOSTICS taken := ROW_COUNT;
    busy := cardinality(names) - cardinality(locked);
    PERFORM watch();
END $$;

-- At the writer, a head with no row shows that the row was removed only while the rows keep their names.
CREATE FUNCTION place_names(of_kind text, names text[]) RETURNS void LANGUAGE plpgsql WITH SETTINGS AS $$
BEGIN
    PERFORM lock_keys(ARRAY(SELECT key_of(of_kind, name) FROM unnest(names) name));
    PERFORM pg_advisory_xact_lock(21335, -20);
    PERFORM hold(relation_of(of_kind), 'ACCESS SHARE');
    IF NOT ((SELECT writable FROM fence) AND (SELECT rekeyed AND whole FROM changes JOIN adopted USING (kind) WHERE kind = of_kind))
    THEN
        PERFORM place(of_kind, names);
    END IF;
END $$;

-- For a migration at the standby: puts the rows that this transaction has changed back as their heads say, and on request
-- those that did not fit before. Its lock holds off arrivals, which would otherwise deadlock with the migration.
CREATE FUNCTION take_writers_rows(arrived_too boolean) RETURNS void LANGUAGE plpgsql SECURITY DEFINER WITH SETTINGS AS $$
BEGIN
    PERFORM expect_owner();
    IF (SELECT writable FROM fence) THEN
        RAISE 'This site has become the writer. Run the migration again.';
    END IF;
    PERFORM take_heads(arrived_too);
END $$;

-- The same, for a site that has become the writer since the other ran the migration.
CREATE FUNCTION take_heads(arrived_too boolean) RETURNS void LANGUAGE plpgsql SECURITY DEFINER WITH SETTINGS AS $$
BEGIN
    PERFORM expect_owner();
    PERFORM pg_advisory_xact_lock(21335, -20);
    PERFORM place(kind, array_agg(name)) FROM (
        SELECT kind, name FROM pending WHERE xid = pg_current_xact_id() AND what = 'changed'
        UNION SELECT kind, name FROM unplaced WHERE arrived_too) due
    GROUP BY kind;
    PERFORM place_crowded();
    -- A column that a head lacks has kept what the step wrote, and a later transaction may rename it. See `follow_columns`.
    UPDATE adopted SET verified = verified || jsonb_build_object('followed_below', latest_version() + 1)
    WHERE kind IN (SELECT kind FROM pending WHERE xid = pg_current_xact_id() AND what = 'changed');
    -- After a step they stay due, since later steps may move their values to other columns.
    DELETE FROM pending WHERE xid = pg_current_xact_id() AND what = 'changed' AND NOT arrived_too;
END $$;

-- One page of the kind's heads: its last name, and the rows that the table lacks or should have lost.
CREATE FUNCTION missing_page(of_kind text, after text, most integer, OUT last text, OUT missing text[])
LANGUAGE plpgsql STABLE WITH SETTINGS AS $$
BEGIN
    WITH page AS MATERIALIZED (
        SELECT key, name_in(key) AS name, version, deleted, row_number() OVER (ORDER BY key) AS n FROM heads
        WHERE key > key_of(of_kind, coalesce(after, '')) AND key < convert_to(of_kind, 'UTF8') || '\x01'::bytea
        ORDER BY key LIMIT most
    ), looked AS MATERIALIZED (
        SELECT array_agg(image::boolean) AS present FROM read_table(
            'SELECT s.name, to_jsonb(EXISTS (SELECT FROM ', relation_of(of_kind),
            format(' t WHERE %s OFFSET 0)) FROM unnest($1) s (name)', (key_sql(relation_of(of_kind))).matching),
            ARRAY(SELECT name FROM page ORDER BY n)))
    SELECT (SELECT name FROM page ORDER BY n DESC LIMIT 1),
           ARRAY(SELECT name FROM page WHERE CASE WHEN deleted = present[n] THEN is_still_head(key, version) END)
    INTO last, missing FROM looked;
END $$;

-- As `missing_page`, for the rows that are `undigested`. A page is small enough for one transaction to carry.
CREATE FUNCTION undigested_page(of_kind text, after text, most integer, OUT last text, OUT names text[])
LANGUAGE plpgsql STABLE WITH SETTINGS AS $$
BEGIN
    IF EXISTS (SELECT FROM computed_columns(relation_of(of_kind))) THEN
        SELECT (array_agg(name_in(key) ORDER BY key DESC))[1], array_agg(name_in(key)) FILTER (WHERE NOT deleted)
        INTO last, names FROM (
            SELECT key, deleted, sum((SELECT octet_length(data) FROM revisions r WHERE r.version = h.version LIMIT 1))
                                 OVER (ORDER BY key ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING) AS bytes_before
            FROM heads h
            WHERE key > key_of(of_kind, coalesce(after, '')) AND key < convert_to(of_kind, 'UTF8') || '\x01'::bytea
            ORDER BY key LIMIT most) page
        WHERE coalesce(bytes_before, 0) < 16 << 20;
        names := ARRAY(SELECT undigested(of_kind, names));
    END IF;
END $$;

-- For each foreign key, SQL for whether row `t` of the child refers to a parent, and whether that is row `p`.
CREATE VIEW foreign_keys AS
SELECT conname::text AS name, conrelid::regclass AS child, confrelid::regclass AS parent, sql.*
FROM pg_constraint, LATERAL (
    SELECT string_agg(format('t.%I IS NOT NULL', c.attname), ' AND ') AS refers,
           string_agg(format('p.%I OPERATOR(%s.%s) t.%I%s%s', p.attname, oprnamespace::regnamespace, oprname, c.attname,
                             ' COLLATE ' || nullif(p.attcollation, 0)::regcollation,
                             code_mark(o.oid >= 16384)), ' AND ') AS matches
    FROM unnest(conkey, confkey, conpfeqop) k (from_column, to_column, equality)
    JOIN pg_operator o ON o.oid = equality
    JOIN pg_attribute c ON (c.attrelid, c.attnum) = (conrelid, from_column)
    JOIN pg_attribute p ON (p.attrelid, p.attnum) = (confrelid, to_column)) sql
WHERE contype = 'f' AND is_enforced(pg_constraint);

CREATE FUNCTION orphans(of_kind text, OUT name text, OUT rows bigint) RETURNS SETOF record LANGUAGE plpgsql STABLE
SET search_path = siteswitch_tables, pg_temp SET enable_seqscan = on AS $$
DECLARE
    f record;
BEGIN
    FOR f IN SELECT * FROM foreign_keys WHERE child = relation_of(of_kind) LOOP
        RETURN QUERY SELECT f.name, image::bigint FROM run_on(
            ARRAY[f.child, f.parent], ARRAY['SELECT NULL::text, to_jsonb(count(*)) FROM ',
                format(' t WHERE %s AND NOT EXISTS (SELECT FROM ', f.refers), format(' p WHERE %s)', f.matches)],
            NULL, NULL, '{"enable_seqscan": "on", "enable_hashjoin": "on", "enable_mergejoin": "on"}',
            reading_runs_code(f.child) OR reading_runs_code(f.parent), only_reads => true) WHERE image::bigint > 0;
    END LOOP;
END $$;
