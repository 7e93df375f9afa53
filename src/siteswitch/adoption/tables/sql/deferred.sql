-- The application's deferred triggers must run before the guard reads its rows, and only SET CONSTRAINTS ALL IMMEDIATE can
-- run them. But at a real commit, whatever they queue is still deferred, and runs in a later round. So a trigger of ours
-- stands first in the queue, and defers the constraints again once the round's work has been chosen.

-- A transaction can become so after it has queued our triggers. They then leave their rows in `pending` to an auditor.
CREATE FUNCTION is_read_only() RETURNS boolean LANGUAGE sql STABLE RETURN current_setting('transaction_read_only')::boolean;

CREATE FUNCTION queue_first() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER WITH SETTINGS AS $$
BEGIN
    IF NOT EXISTS (SELECT FROM pending WHERE xid = pg_current_xact_id() AND what = 'round') THEN
        SET CONSTRAINTS siteswitch_tables.round DEFERRED;
        INSERT INTO pending VALUES ('round');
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

-- SET CONSTRAINTS ALL forgets what the application has set by name. The gateway and Django note those statements, and this
-- repeats them. Anyone can write the note, so it only picks names from the catalog.
CREATE FUNCTION repeat_named_constraints() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    said record;
    again text := '';
BEGIN
    FOR said IN
        SELECT path, words[1] AS names, upper(words[2]) AS mode
        FROM json_to_recordset(format('[{}%s]', current_setting('siteswitch.constraints', true))::json) n (sql text, path text[]),
             regexp_matches(regexp_replace(sql, '("[^"]*")|--[^\n]*|/\*(?:[^*]|\*(?!/))*\*/', '\1 ', 'g'),
                            '(?:^|;)\s*SET\s+CONSTRAINTS([^;]+)\m(DEFERRED|IMMEDIATE)\M', 'gi') words
    LOOP
        again := CASE WHEN said.names ~* '^\s*ALL\s*$' THEN '' ELSE concat(again, (
            SELECT string_agg(format('SET CONSTRAINTS %s %s;', name, said.mode), '')
            FROM regexp_matches(said.names, '(?:"[^"]*"|[^,"])+', 'g') given, parse_ident(given[1], false) parts, LATERAL (
                SELECT format('%I.%I', nspname, conname) AS name FROM pg_constraint JOIN pg_namespace n ON n.oid = connamespace
                WHERE conname = parts[cardinality(parts)]::name AND has_schema_privilege(n.oid, 'USAGE')
                  AND nspname <> 'siteswitch_tables' AND nspname = ANY (CASE WHEN parts[2] IS NULL THEN said.path ELSE parts[:1] END)
                ORDER BY array_position(said.path, nspname::text) LIMIT 1) c)) END;
    END LOOP;
    EXECUTE again;
END $$;

CREATE FUNCTION begin_round() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER WITH SETTINGS AS $$
DECLARE
    deferring text;
    prompt text;
BEGIN
    IF is_read_only() THEN
        RETURN NULL;
    END IF;
    WITH done AS (DELETE FROM pending WHERE xid = NEW.xid AND what = NEW.what RETURNING name)
    SELECT min(name) INTO deferring FROM done;
    IF deferring IS NULL THEN
        RETURN NULL;
    END IF;
    SET CONSTRAINTS ALL DEFERRED;
    INSERT INTO pending VALUES ('early');
    SELECT string_agg(name, ', ') INTO prompt FROM (
        SELECT format('%s.%I', connamespace::regnamespace, conname) AS name FROM pg_constraint
        WHERE condeferrable AND has_schema_privilege(connamespace, 'USAGE') AND NOT pg_is_other_temp_schema(connamespace)
        GROUP BY connamespace, conname HAVING NOT bool_or(condeferred)) c;
    IF deferring = 'as declared' THEN
        EXECUTE format('SET CONSTRAINTS %s IMMEDIATE', prompt);
    END IF;
    PERFORM repeat_named_constraints();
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

-- Gives `queue_first` to each table that has a deferrable trigger, whether or not it is adopted.
CREATE FUNCTION watch_deferred_triggers() RETURNS void LANGUAGE plpgsql WITH SETTINGS AS $$
DECLARE
    of regclass;
BEGIN
    DELETE FROM pending WHERE what IN ('watch', 'round');
    FOR of IN
        SELECT DISTINCT c.oid FROM pg_constraint JOIN pg_class c ON c.oid = conrelid
        WHERE contype = 't' AND condeferrable AND relpersistence <> 't' AND pg_has_role(relowner, 'USAGE')
          AND relnamespace::regnamespace::text !~ '^siteswitch($|_)'
          AND NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = c.oid AND tgname = 'siteswitch_deferred')
    LOOP
        EXIT WHEN is_half_restored();  -- The dump may have the trigger.
        PERFORM lock_table(of, 'SHARE ROW EXCLUSIVE');
        EXECUTE format('CREATE OR REPLACE TRIGGER siteswitch_deferred BEFORE INSERT OR UPDATE OR DELETE ON %s
                        EXECUTE FUNCTION siteswitch_tables.queue_first()', of);
    END LOOP;
END $$;
