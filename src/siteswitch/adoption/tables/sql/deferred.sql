-- The application's deferred triggers must run before the guard reads its rows, and only SET CONSTRAINTS ALL IMMEDIATE can
-- run them. But at a real commit, whatever they queue is still deferred, and runs in a later round. So a trigger of ours
-- stands first in the queue, and defers the constraints again once the round's work has been chosen.

-- A transaction can become so after it has queued our triggers. They then leave their rows in `pending` to an auditor.
CREATE FUNCTION is_read_only() RETURNS boolean LANGUAGE sql STABLE RETURN current_setting('transaction_read_only')::boolean;

-- As in `capture`, a bare name could be that of a transition table.
CREATE FUNCTION queue_first() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER WITH SETTINGS AS $$
BEGIN
    IF NOT EXISTS (SELECT FROM siteswitch_tables.pending WHERE xid = pg_current_xact_id() AND what = 'round') THEN
        SET CONSTRAINTS siteswitch_tables.round DEFERRED;
        INSERT INTO siteswitch_tables.pending VALUES ('round');
    END IF;
    PERFORM watch();  -- The trigger of a table that is left out may change an adopted one.
    RETURN NULL;
END $$;

-- Whether deferred triggers may be waiting. If so, the next SET CONSTRAINTS ALL IMMEDIATE runs one round of them.
CREATE FUNCTION prepare_round() RETURNS boolean LANGUAGE plpgsql SECURITY DEFINER WITH SETTINGS AS $$
BEGIN
    IF is_read_only() OR NOT EXISTS (SELECT FROM pending WHERE xid = pg_current_xact_id() AND what = 'round') THEN
        RETURN false;
    END IF;
    INSERT INTO pending VALUES ('probe');  -- It is gone at once, unless the application has deferred all constraints.
    PERFORM FROM pending WHERE xid = pg_current_xact_id() AND what = 'probe';
    UPDATE pending SET name = CASE WHEN FOUND THEN 'all' ELSE 'as declared' END
    WHERE xid = pg_current_xact_id() AND what = 'round';
    RETURN true;
END $$;

-- SET CONSTRAINTS ALL forgets what the application has set by name, and the server shows those modes to nobody. But a name
-- stands for every constraint of that name in its schema. So each has a twin there, a trigger on a table of ours, and an
-- insert into that table fires just the twins that are immediate.
--
-- A constraint can be set as soon as it is made, so a migration makes its twins at once. It puts them in a table of its own,
-- since its lock on the schema's lasting one would stop other commits. That table is named after its time, stays for a
-- day, and overrides those whose names sort before it.
CREATE VIEW twin_tables AS
SELECT c.oid::regclass AS relation, relnamespace AS home, relname::text COLLATE "C" AS name FROM pg_class c
WHERE relname >= 'siteswitch_twins' AND relname < 'siteswitch_twint' AND relname ~ '^siteswitch_twins(_\d+_\d+)?$'
  AND relowner = (SELECT nspowner FROM pg_namespace WHERE nspname = 'siteswitch_tables');

CREATE VIEW twins AS SELECT home, conname, condeferred, relation, name FROM twin_tables JOIN pg_constraint ON conrelid = relation;

-- Only deferrable triggers can queue work for a later round, so a database that has none gets no twins.
CREATE VIEW due_twins AS
WITH own AS MATERIALIZED (
    SELECT connamespace AS home, conname, contype, condeferred FROM pg_constraint JOIN pg_namespace n ON n.oid = connamespace
    WHERE condeferrable AND nspname !~ '^(pg_|siteswitch($|_))' AND conrelid NOT IN (SELECT relation FROM twin_tables))
SELECT home, conname, bool_or(condeferred) AS condeferred FROM own
WHERE EXISTS (SELECT FROM own WHERE contype = 't') AND has_schema_privilege(home, 'USAGE') AND has_schema_privilege(home, 'CREATE')
  AND NOT EXISTS (SELECT FROM pg_class WHERE (relname, relnamespace) = ('siteswitch_twins', home)
                  AND oid NOT IN (SELECT relation FROM twin_tables))
GROUP BY home, conname;

CREATE FUNCTION note_twin() RETURNS trigger LANGUAGE plpgsql WITH SETTINGS AS $$
BEGIN
    PERFORM set_config('siteswitch.immediate', concat(current_setting('siteswitch.immediate'), ',', to_json(TG_NAME)), true);
    RETURN NULL;
END $$;

-- Leaves the modes in a setting, for `begin_round`. A schema's owner could put another table in place of ours, so this has
-- only the caller's rights, and the harness's own sessions, which set no constraint by name, do without it.
CREATE FUNCTION probe_twins() RETURNS void LANGUAGE plpgsql WITH SETTINGS AS $$
DECLARE
    twins pg_catalog.record;
    modes pg_catalog.jsonb := '{}';
    fired pg_catalog.jsonb;
BEGIN
    FOR twins IN
        SELECT c.oid, nspname, relname FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
        WHERE relname >= 'siteswitch_twins' AND relname < 'siteswitch_twint' AND relkind = 'r'
          AND relowner = (SELECT nspowner FROM pg_namespace WHERE nspname = 'siteswitch_tables')
          AND has_schema_privilege(n.oid, 'USAGE') AND current_setting('application_name') <> 'siteswitch'
        ORDER BY relname
    LOOP
        BEGIN
            PERFORM set_config('siteswitch.immediate', 'null', true);
            EXECUTE format('INSERT INTO %I.%I DEFAULT VALUES', twins.nspname, twins.relname);
            fired := format('[%s]', current_setting('siteswitch.immediate'));
            SELECT modes || coalesce(jsonb_object_agg(format('%I.%I', twins.nspname, conname), fired ? conname), '{}')
            INTO modes FROM pg_constraint WHERE conrelid = twins.oid;
            RAISE SQLSTATE 'SW003';  -- The rollback takes the row and the deferred twins away, and leaves the variables.
        EXCEPTION WHEN SQLSTATE 'SW003' OR undefined_table OR insufficient_privilege THEN  -- `keep_twins` mends those.
        END;
    END LOOP;
    PERFORM set_config('siteswitch.modes', modes::text, true);
END $$;

CREATE FUNCTION make_twin(in_table text, in_schema oid, of_name name, deferred boolean) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    host text;
BEGIN
    -- The schema's owner could put a table of its own in the place of ours.
    LOCK name_lock IN ROW EXCLUSIVE MODE;
    PERFORM hold(relation, 'SHARE ROW EXCLUSIVE') FROM twin_tables WHERE (home, name) = (in_schema, in_table);
    host := format('%s.%I', in_schema::regnamespace, in_table);
    IF NOT EXISTS (SELECT FROM twin_tables WHERE (home, name) = (in_schema, in_table)) THEN
        EXECUTE format('CREATE UNLOGGED TABLE %1$s (); GRANT SELECT, INSERT ON %1$s TO PUBLIC; ALTER TABLE %1$s OWNER TO %2$s',
                       host, (SELECT nspowner::regrole FROM pg_namespace WHERE nspname = 'siteswitch_tables'));
    ELSIF EXISTS (SELECT FROM twins WHERE (home, name, conname) = (in_schema, in_table, of_name)) THEN
        EXECUTE format('DROP TRIGGER %I ON %s', of_name, host);
    END IF;
    EXECUTE format('CREATE CONSTRAINT TRIGGER %I AFTER INSERT ON %s DEFERRABLE INITIALLY %s
                    FOR EACH ROW EXECUTE FUNCTION siteswitch_tables.note_twin()',
                   of_name, host, CASE WHEN deferred THEN 'DEFERRED' ELSE 'IMMEDIATE' END);
END $$;

CREATE FUNCTION keep_twins(wanted boolean) RETURNS void LANGUAGE plpgsql WITH SETTINGS SET lock_timeout = '200ms' AS $$
DECLARE
    step text;
BEGIN
    PERFORM pg_advisory_xact_lock(21335, -26);  -- `adopt` and each auditor call this, and would take the same steps.
    FOR step IN  -- What an administrator does to all of a schema's tables reaches ours too, which is then made anew.
        SELECT format('DROP TABLE %s', c.oid::regclass) FROM pg_class c
        WHERE relname >= 'siteswitch_twins' AND relname < 'siteswitch_twint' AND relkind = 'r' AND relnatts = 0
          AND relpersistence <> 't' AND pg_has_role(relowner, 'USAGE') AND has_schema_privilege(relnamespace, 'USAGE')
          AND (c.oid NOT IN (SELECT relation FROM twin_tables) OR relrowsecurity OR NOT has_table_privilege('public', c.oid, 'INSERT')
               OR EXISTS (SELECT FROM pg_trigger WHERE tgrelid = c.oid AND tgenabled IN ('D', 'R')))
    LOOP
        EXIT WHEN wanted AND is_half_restored();
        EXECUTE step;
    END LOOP;
    FOR step IN
        WITH due AS MATERIALIZED (SELECT * FROM due_twins WHERE wanted), made AS MATERIALIZED (TABLE twins)
        SELECT sql FROM (
            SELECT 1, format('DROP TRIGGER %I ON %s', conname, relation) FROM made WHERE (home, conname, condeferred) NOT IN (TABLE due)
            UNION ALL
            SELECT 2, format('DROP TABLE %s', relation) FROM twin_tables
            WHERE relation NOT IN (SELECT relation FROM made JOIN due USING (home, conname, condeferred))
               OR substring(name FROM '\d+')::numeric < extract(epoch FROM now() - interval '1 day')
            UNION ALL
            SELECT 3, format('SELECT make_twin(''siteswitch_twins'', %s, %L, %L)', home, conname, condeferred)
            FROM (TABLE due EXCEPT SELECT home, conname, condeferred FROM made WHERE name = 'siteswitch_twins') lacking
        ) steps (turn, sql)
        ORDER BY turn
    LOOP
        EXIT WHEN wanted AND is_half_restored();  -- The dump may have the twins.
        EXECUTE step;
    END LOOP;
END $$;

-- If the guard has prepared this round, it defers every constraint, and returns what `prepare_round` found.
CREATE FUNCTION take_round(which text) RETURNS text LANGUAGE plpgsql SECURITY DEFINER WITH SETTINGS AS $$
DECLARE
    deferring pg_catalog.text;
BEGIN
    IF is_read_only() OR which NOT IN ('round', 'probe') THEN
        RETURN NULL;
    END IF;
    WITH done AS (DELETE FROM pending WHERE xid = pg_current_xact_id() AND what = which RETURNING name)
    SELECT min(name) INTO deferring FROM done;
    IF deferring IS NOT NULL THEN
        SET CONSTRAINTS ALL DEFERRED;
        INSERT INTO pending VALUES ('early');
    END IF;
    RETURN deferring;
END $$;

-- Before PostgreSQL 18, a deferred trigger runs as whoever fires it. So no function with the harness's rights may make a
-- constraint immediate in an application's session, and this one has none.
CREATE FUNCTION begin_round() RETURNS trigger LANGUAGE plpgsql WITH SETTINGS AS $$
DECLARE
    deferring text := take_round(NEW.what);
    prompt text;
    modes jsonb := nullif(current_setting('siteswitch.modes', true), '');
BEGIN
    IF deferring IS NULL THEN
        RETURN NULL;
    END IF;
    SELECT string_agg(name, ', ') INTO prompt FROM (
        SELECT format('%s.%I', connamespace::regnamespace, conname) AS name, bool_or(condeferred) AS is_late
        FROM pg_constraint WHERE condeferrable AND has_schema_privilege(connamespace, 'USAGE') AND NOT pg_is_other_temp_schema(connamespace)
        GROUP BY connamespace, conname) c
    WHERE coalesce((modes->>name)::boolean, deferring = 'as declared' AND NOT is_late);
    IF prompt IS NOT NULL THEN
        EXECUTE format('SET CONSTRAINTS %s IMMEDIATE', prompt);
    END IF;
    RETURN NULL;
END $$;

CREATE CONSTRAINT TRIGGER round AFTER INSERT ON pending INITIALLY DEFERRED
FOR EACH ROW WHEN (NEW.what = 'round') EXECUTE FUNCTION begin_round();
CREATE CONSTRAINT TRIGGER probe AFTER INSERT ON pending DEFERRABLE
FOR EACH ROW WHEN (NEW.what = 'probe') EXECUTE FUNCTION begin_round();

-- For `finish`. Outside those rounds, only a commit runs a trigger that is deferred.
CREATE FUNCTION is_committing() RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
    DELETE FROM pending WHERE xid = pg_current_xact_id() AND what = 'early';
    IF FOUND THEN
        RETURN false;
    END IF;
    INSERT INTO pending VALUES ('watch', 'probe');
    RETURN EXISTS (SELECT FROM pending WHERE xid = pg_current_xact_id() AND what = 'watch' AND kind = 'probe');
END $$;

-- Gives `queue_first` to each of these tables that has a deferrable trigger, whether or not it is adopted. Null is for all.
CREATE FUNCTION give_queue_first(among oid[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    of regclass;
BEGIN
    FOR of IN
        SELECT DISTINCT c.oid FROM pg_constraint JOIN pg_class c ON c.oid = conrelid
        WHERE contype = 't' AND condeferrable AND relpersistence <> 't' AND pg_has_role(relowner, 'USAGE')
          AND relnamespace::regnamespace::text !~ '^siteswitch($|_)' AND relname !~ '^siteswitch_twins'
          AND (c.oid = ANY (among)) IS NOT FALSE
          AND NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = c.oid AND tgname = 'siteswitch_deferred')
    LOOP
        EXIT WHEN is_half_restored();  -- The dump may have the trigger.
        PERFORM lock_table(of, 'SHARE ROW EXCLUSIVE');
        EXECUTE format('CREATE OR REPLACE TRIGGER siteswitch_deferred BEFORE INSERT OR UPDATE OR DELETE ON %s
                        EXECUTE FUNCTION siteswitch_tables.queue_first()', of);
    END LOOP;
END $$;

CREATE FUNCTION watch_deferred_triggers() RETURNS void LANGUAGE plpgsql WITH SETTINGS AS $$
BEGIN
    DELETE FROM pending WHERE what IN ('watch', 'round', 'altering');
    PERFORM keep_twins(wanted => true);
    PERFORM give_queue_first(NULL);
END $$;

-- At the end of a command that may have made, changed or renamed a deferrable constraint. A dump brings its own.
CREATE FUNCTION watch_defined_constraints() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    hosts oid[] := ARRAY(
        SELECT conrelid FROM pg_constraint k JOIN pg_class c ON c.oid = conrelid
        WHERE condeferrable AND age(k.xmin) <= 0 AND relname !~ '^siteswitch_twins' AND conrelid = ANY (ARRAY(
            SELECT CASE classid WHEN 'pg_trigger'::regclass THEN (SELECT tgrelid FROM pg_trigger WHERE oid = objid)
                                WHEN 'pg_constraint'::regclass THEN (SELECT conrelid FROM pg_constraint WHERE oid = objid)
                                ELSE objid END
            FROM pg_event_trigger_ddl_commands())));
    own text := format('siteswitch_twins_%s_%s', floor(extract(epoch FROM now())), pg_current_xact_id());
BEGIN
    IF hosts <> '{}' AND NOT is_running_a_dump() THEN
        PERFORM make_twin(own, home, conname, condeferred) FROM unnest(ARRAY(
            SELECT ROW(lacking.*)::due_twins FROM (
                TABLE due_twins EXCEPT (SELECT DISTINCT ON (home, conname) home, conname, condeferred FROM twins
                                        ORDER BY home, conname, name DESC)) lacking));
        PERFORM give_queue_first(hosts);
    END IF;
END $$;
