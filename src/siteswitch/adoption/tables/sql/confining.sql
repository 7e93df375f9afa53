-- The application's code never runs with the harness's rights. Every statement on an application's table goes through
-- this file, and is confined, to run as the table's owner, unless three things are proved:
--
-- 1. The table is plain (plain.sql), and stays so until the transaction ends.
-- 2. Its name means that table, and goes on doing so.
-- 3. The statement's text names nothing else of the application's, or was made after 1 was proved.
--
-- A statement gets names as $1 and images as $2, and returns pairs of a name and an image.

-- An owner may revoke its own rights, and the harness has only the owner's. As a member of that role it can grant them.
CREATE FUNCTION take_rights(of regclass) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    lacking text := (SELECT string_agg(needed, ', ') FROM unnest('{SELECT,INSERT,UPDATE,DELETE,TRIGGER}'::text[]) needed
                     WHERE NOT has_table_privilege(of, needed));
BEGIN
    IF lacking IS NOT NULL THEN
        EXECUTE format('GRANT %s ON %s TO CURRENT_USER', lacking, of);
    END IF;
    IF row_security_active(of) THEN  -- A row that a policy hid from a confined statement would pass for deleted.
        RAISE insufficient_privilege USING
            MESSAGE = format('siteswitch cannot see every row of %s. Have a superuser run ALTER ROLE %I BYPASSRLS', of, current_user);
    END IF;
END $$;

-- Locks the relation itself. PostgreSQL locks by name, and after a wait takes whatever has that name by then.
-- LOCK takes no sequence. With no mode this locks one as a read does, by a query that is parsed and never planned.
CREATE FUNCTION hold(of regclass, mode text) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    name text;
BEGIN
    LOOP
        name := of;
        IF name ~ '^\d+$' AND reads_a_snapshot() THEN
            RAISE serialization_failure USING MESSAGE = 'could not serialize access due to a concurrent DROP';
        END IF;
        EXECUTE format(CASE WHEN mode IS NULL THEN 'WITH unused AS (TABLE %s) SELECT' ELSE 'LOCK ONLY %s IN %s MODE' END, name, mode);
        EXIT WHEN to_regclass(name) = of;
    END LOOP;
END $$;

-- A schema is renamed with no lock on its tables. So ALTER SCHEMA commits under this lock, as it does under `code_lock`.
CREATE TABLE name_lock ();

-- As `hold`, and its name stands still from now on.
CREATE FUNCTION hold_with_name(of regclass, mode text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    PERFORM hold(of, mode);
    LOCK name_lock IN ROW EXCLUSIVE MODE;
    PERFORM hold(of, mode);
END $$;

-- Only ever locked: in SHARE mode by a command that adds code, and in ROW EXCLUSIVE mode by a statement that relies on there
-- being none. Those modes conflict with each other, and neither with itself. See `lock_if_adding_code`.
CREATE TABLE code_lock ();

-- It never waits, since a statement that fails to get the lock can run confined.
CREATE FUNCTION holds_off_new_code() RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
    LOCK code_lock IN ROW EXCLUSIVE MODE NOWAIT;
    RETURN true;
EXCEPTION WHEN lock_not_available THEN
    RETURN false;
END $$;

CREATE FUNCTION reading_runs_code(of regclass) RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
    PERFORM take_rights(of), hold(of, 'ACCESS SHARE');
    IF NOT holds_off_new_code() THEN  -- It comes first, so that the catalog is read in a later snapshot.
        RETURN true;
    END IF;
    PERFORM hold(of, 'ACCESS SHARE');  -- Only now does its schema's name stand still.
    RETURN reads_a_snapshot() AND NOT is_known_codeless(of)  -- An older snapshot shows an older catalog.
        OR has_code_for_reads(of);
END $$;

-- For a statement that gives each column its value, with triggers and rules off.
CREATE FUNCTION writing_runs_code(of regclass) RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
    IF reading_runs_code(of) OR reads_a_snapshot() THEN
        RETURN true;
    END IF;
    RETURN has_code_for_writes(of);
END $$;

-- For one that may fire the table's triggers and rules. Nobody can add one behind its lock.
CREATE FUNCTION changing_runs_code(of regclass) RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
    IF writing_runs_code(of) OR current_setting('session_replication_role') <> 'replica' THEN
        RETURN true;
    END IF;
    PERFORM hold(of, 'ROW EXCLUSIVE');
    RETURN EXISTS (SELECT FROM replica_hooks(of));
END $$;

-- SQL may be made before its table is locked, and a name in it may mean another object by the time that it runs.
CREATE FUNCTION is_marked(statement text) RETURNS boolean LANGUAGE sql STABLE RETURN strpos(statement, code_mark(true)) > 0;

-- The replica's role keeps these from the database's own event triggers.
CREATE FUNCTION define_quietly(statements text) RETURNS void LANGUAGE plpgsql SET client_min_messages = warning AS $$
DECLARE
    usual text[] := swap_settings('{{session_replication_role, replica}}');
BEGIN
    EXECUTE statements;
    PERFORM swap_settings(usual);
END $$;

-- With only one source, that stands in both gaps.
CREATE FUNCTION joined(parts text[], sources text[]) RETURNS text LANGUAGE sql IMMUTABLE
RETURN parts[1] || coalesce(sources[1] || parts[2], '') || coalesce(coalesce(sources[2], sources[1]) || parts[3], '');

-- The statement runs in a function of the owner's, which cannot change its role. That lives in a schema which no other
-- transaction sees, so nobody can alter it. Views let it past row security on the owner's own tables.
-- The code must also leave nothing behind, such as a setting, a cursor or a prepared statement. PostgreSQL rules those
-- out while it fills a materialized view. A rollback undoes all but the last, and so is enough in an application's session.
CREATE FUNCTION run_as(owner regrole, relations regclass[], parts text[], names text[], images jsonb[], settings jsonb,
                       only_reads boolean)
RETURNS TABLE (name text, image jsonb) LANGUAGE plpgsql AS $$
DECLARE
    room text := 'siteswitch_' || replace(gen_random_uuid()::text, '-', '');
    finished text := gen_random_uuid();
    depth text := (SELECT count(*) FROM pending WHERE xid = pg_current_xact_id() AND what = 'confined');
    sources text[];
    source record;
    call text := format('SELECT * FROM %s.run(current_setting(''siteswitch.names'')::text[],
                         current_setting(''siteswitch.images'')::jsonb[]) WITH ORDINALITY r (name, image, n)', room);
BEGIN
    INSERT INTO pending VALUES ('confined', owner::oid, depth);
    PERFORM forget_codeless();
    PERFORM define_quietly(format('CREATE SCHEMA %s; GRANT USAGE ON SCHEMA %1$s TO %s', room, owner));
    FOR source IN SELECT r.*, relowner FROM unnest(relations) WITH ORDINALITY r (of, n) JOIN pg_class ON oid = of ORDER BY n LOOP
        sources := sources || CASE source.relowner WHEN owner THEN room || '.t' || source.n ELSE source.of::text END;
        PERFORM define_quietly(format('CREATE VIEW %s AS TABLE %s; GRANT SELECT, INSERT, UPDATE, DELETE ON %1$s TO %3$s',
                                      sources[source.n], source.of, owner)) WHERE source.relowner = owner;
        IF source.relowner = owner AND NOT EXISTS (  -- The view has the harness's rights on whatever had that name.
            SELECT FROM pg_rewrite w JOIN pg_depend ON (classid, objid) = (w.tableoid, w.oid)
            WHERE ev_class = sources[source.n]::regclass AND refobjid = source.of)
        THEN
            RAISE serialization_failure USING MESSAGE = format('could not serialize access due to a concurrent renaming of %s', source.of);
        END IF;
    END LOOP;
    PERFORM define_quietly(format(  -- While a schema is open, each GRANT costs a look at every table: `expect_no_exposure`.
        'CREATE FUNCTION %1$s.run(text[], jsonb[]) RETURNS TABLE (name text, image jsonb) LANGUAGE plpgsql SECURITY DEFINER
         SET search_path = pg_catalog, pg_temp SET row_security = on AS %2$L;
         GRANT EXECUTE ON FUNCTION %1$s.run TO PUBLIC;
         GRANT CREATE ON SCHEMA %1$s TO %3$s; ALTER FUNCTION %1$s.run OWNER TO %3$s; REVOKE CREATE ON SCHEMA %1$s FROM %3$s',
        room, format('BEGIN PERFORM set_config(key, value, true) FROM jsonb_each_text(%L); %s EXECUTE %L USING $1, $2; END',
                     settings, CASE WHEN relations <> '{}' THEN 'RETURN QUERY' END, joined(parts, sources)), owner));
    IF only_reads AND NOT pg_has_role(session_user, current_user, 'MEMBER') THEN
        RETURN QUERY EXECUTE format('SELECT * FROM %s.run($1, $2)', room) USING names, images;
        RAISE SQLSTATE 'SW009' USING MESSAGE = finished;
    END IF;
    -- A materialized view takes no parameters.
    PERFORM set_config('siteswitch.names', coalesce(names, '{}')::text, true),
            set_config('siteswitch.images', coalesce(images, '{}')::text, true);
    EXECUTE format('CREATE MATERIALIZED VIEW %s.result AS %s', room, call);
    PERFORM set_config('siteswitch.names', '', true), set_config('siteswitch.images', '', true);
    -- Each value is made anew, since a long one would otherwise point into the view's storage.
    RETURN QUERY EXECUTE format('SELECT name || '''', jsonb_path_query_first(image, ''strict $'') FROM %s.result ORDER BY n', room);
    PERFORM define_quietly(format('DROP SCHEMA %s CASCADE', room));
    DELETE FROM pending p WHERE xid = pg_current_xact_id() AND what = 'confined' AND p.name = depth;
EXCEPTION WHEN SQLSTATE 'SW009' THEN
    IF SQLERRM <> finished THEN  -- The application's code can raise any state, and its rows would pass for deleted.
        RAISE;
    END IF;
END $$;

-- Even to parse a definition can run code, such as the check of a domain in a constant.
CREATE FUNCTION alter_as(owner regrole, statements text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    PERFORM FROM run_as(owner, '{}', ARRAY[statements], NULL, NULL, NULL, only_reads => false);
END $$;

CREATE FUNCTION alter_table(of regclass, change text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    PERFORM hold_with_name(of, 'ACCESS EXCLUSIVE');
    IF writing_runs_code(of) THEN
        PERFORM alter_as(relowner, format('ALTER TABLE %s %s', of, change)) FROM pg_class WHERE oid = of;
    ELSE
        EXECUTE format('ALTER TABLE %s %s', of, change);
    END IF;
END $$;

-- Runs the statement that has these relations' names between its parts. `settings` are null for one that only reads values.
-- Any other gets them, and if it runs code, the application's search path.
CREATE FUNCTION run_on(relations regclass[], parts text[], names text[], images jsonb[], settings jsonb, runs_code boolean,
                       only_reads boolean DEFAULT false)
RETURNS TABLE (name text, image jsonb) LANGUAGE plpgsql WITH SETTINGS AS $$
DECLARE
    owner regrole := (SELECT relowner FROM pg_class WHERE oid = relations[1]);
    statement text;
BEGIN
    runs_code := runs_code OR is_marked(array_to_string(parts, ''));
    IF runs_code AND pg_has_role(owner::oid, current_user, 'MEMBER') THEN  -- It has the harness's rights, but the other table's may not.
        owner := coalesce((SELECT relowner FROM pg_class WHERE oid = relations[2] AND CASE
                           WHEN NOT pg_has_role(relowner, current_user, 'MEMBER') THEN reading_runs_code(oid) END), owner);
    END IF;
    IF runs_code THEN
        PERFORM expect_no_temporary_stranger(of, owner) FROM unnest(relations) of;
    END IF;
    IF runs_code AND settings IS NOT NULL THEN
        settings := settings || jsonb_build_object('search_path', search_path_of(
            relations[1], triggers_too => NOT only_reads AND current_setting('session_replication_role') <> 'replica'));
    END IF;
    IF runs_code AND NOT pg_has_role(owner::oid, current_user, 'MEMBER') THEN
        RETURN QUERY SELECT * FROM run_as(owner, relations, parts, names, images, settings, only_reads);
        RETURN;
    ELSIF runs_code THEN
        PERFORM hold_with_name(of, NULL) FROM unnest(relations) of;
    END IF;
    statement := joined(parts, relations::text[]);
    PERFORM set_config(key, value, true) FROM jsonb_each_text(settings);
    RETURN QUERY EXECUTE statement USING names, images;
END $$;

-- It reads in its caller's snapshot, unless it is confined.
CREATE FUNCTION read_table(before text, of regclass, after text, names text[] DEFAULT NULL)
RETURNS TABLE (name text, image jsonb) LANGUAGE plpgsql STABLE AS $$
BEGIN
    IF reading_runs_code(of) OR is_marked(before || after) THEN
        RETURN QUERY SELECT * FROM run_on(ARRAY[of], ARRAY[before, after], names, NULL, NULL, true, only_reads => true);
    ELSE
        RETURN QUERY EXECUTE before || of || after USING names;
    END IF;
END $$;

CREATE FUNCTION all_rows(of regclass) RETURNS TABLE (name text, image jsonb) LANGUAGE plpgsql AS $$
BEGIN
    RETURN QUERY SELECT * FROM read_table(format('SELECT %s, %s FROM ', (key_sql(of)).naming, image_sql(of)), of, ' t');
END $$;

CREATE FUNCTION holds_rows(of regclass) RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
    RETURN EXISTS (SELECT FROM read_table('SELECT NULL::text, NULL::jsonb FROM ', of, ' LIMIT 1'));
END $$;

CREATE FUNCTION change_table(before text, of regclass, after text, names text[], images jsonb[]) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    PERFORM FROM run_on(ARRAY[of], ARRAY[before, after || ' RETURNING NULL::text, NULL::jsonb'], names, images, '{}', changing_runs_code(of));
END $$;

-- It waits for no ALTER SCHEMA, since each insert reads its sequences.
CREATE FUNCTION read_sequence(sequence regclass, OUT last numeric, OUT is_called boolean) LANGUAGE plpgsql AS $$
BEGIN
    BEGIN
        LOCK name_lock IN ROW EXCLUSIVE MODE NOWAIT;
    EXCEPTION WHEN lock_not_available THEN
        SELECT name::numeric, image::boolean INTO last, is_called FROM run_on(
            ARRAY[sequence], ARRAY['SELECT last_value::text, to_jsonb(is_called) FROM ', ''], NULL, NULL, NULL, true, only_reads => true);
        RETURN;
    END;
    PERFORM hold(sequence, NULL);
    EXECUTE format('SELECT last_value, is_called FROM %s', sequence) INTO last, is_called;
END $$;
