-- The event triggers for definitions other than a table's columns, which altering.sql watches.
--
-- They fire for every object of the database, and do nothing amid a restore that has dropped any of the event triggers.

-- These commands can give a table code, and take no lock on it that conflicts with a read's. So each commits under a lock
-- that `reading_runs_code` must get as well: a statement that is not confined finds the catalog as its planner will.
CREATE FUNCTION lock_if_adding_code(tag text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    IF tag = 'ALTER SCHEMA' THEN
        LOCK code_lock, name_lock IN SHARE MODE;
    ELSIF tag IN ('CREATE STATISTICS', 'CREATE CAST', 'ALTER DOMAIN', 'ALTER TYPE')
        OR EXISTS (SELECT FROM pg_event_trigger_ddl_commands() JOIN pg_inherits ON inhrelid = objid
                   JOIN pg_class p ON p.oid = inhparent WHERE classid = p.tableoid AND relkind = 'r')
        OR tag <> 'ALTER TABLE' AND EXISTS (
            SELECT FROM pg_event_trigger_ddl_commands() JOIN pg_index ON indexrelid = objid JOIN pg_class t ON t.oid = indrelid
            WHERE relpersistence <> 't' AND (is_code(indexprs) OR is_code(indpred)))
    THEN
        LOCK code_lock IN SHARE MODE;
    END IF;
END $$;

CREATE FUNCTION watch_defining() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER WITH SETTINGS AS $$
BEGIN
    -- For `vet_commit`. No lock on a relation would show it that a function was made, or that a table was dropped.
    IF TG_EVENT = 'sql_drop' THEN
        PERFORM pg_advisory_xact_lock_shared(21335, -31) FROM pg_event_trigger_dropped_objects() WHERE original AND NOT is_temporary;
    ELSIF TG_EVENT = 'ddl_command_end' THEN
        PERFORM pg_advisory_xact_lock_shared(21335, -31) FROM pg_event_trigger_ddl_commands() WHERE schema_name IS DISTINCT FROM 'pg_temp';
        PERFORM expect_no_exposure(TG_TAG) WHERE TG_TAG IN ('GRANT', 'ALTER SCHEMA');
        IF TG_TAG NOT IN (
            'ALTER TABLE', 'CREATE INDEX', 'ALTER INDEX', 'CREATE TRIGGER', 'ALTER TRIGGER', 'CREATE POLICY', 'ALTER POLICY',
            'CREATE RULE', 'ALTER RULE', 'CREATE FUNCTION', 'CREATE STATISTICS', 'CREATE CAST', 'ALTER DOMAIN', 'ALTER TYPE',
            'CREATE TABLE', 'CREATE SCHEMA', 'CREATE FOREIGN TABLE', 'ALTER FOREIGN TABLE', 'ALTER SCHEMA', 'CREATE SEQUENCE', 'ALTER SEQUENCE')
        THEN
            RETURN;
        END IF;
    END IF;
    IF NOT has_event_triggers() THEN
        RETURN;
    ELSIF TG_EVENT = 'ddl_command_start' AND TG_TAG = 'CREATE INDEX' THEN
        -- Such a command commits its index before it ends, and merely to open an index evaluates what is constant in it.
        IF current_query() ~* '\mCONCURRENTLY\M' THEN
            LOCK code_lock IN SHARE MODE;
        END IF;
    ELSIF TG_EVENT = 'ddl_command_start' THEN
        PERFORM note_generating_functions();
    ELSIF TG_EVENT = 'sql_drop' THEN
        PERFORM expect_triggers_kept(), unlist_dropped_rules() WHERE EXISTS (
            SELECT FROM pg_event_trigger_dropped_objects()
            WHERE object_type IN ('table constraint', 'index', 'trigger', 'policy', 'rule') AND NOT is_temporary);
    ELSIF TG_TAG = 'CREATE FUNCTION' THEN
        PERFORM expect_same_generating_functions();
    ELSE
        PERFORM expect_kept(defined) FROM defined_relations() defined WHERE defined <> '{}';
        PERFORM lock_if_adding_code(TG_TAG);
        PERFORM list_defined_rules();
        PERFORM watch_defined_constraints() WHERE TG_TAG IN ('CREATE TRIGGER', 'ALTER TABLE', 'CREATE TABLE', 'CREATE SCHEMA');
    END IF;
END $$;

-- The first is not enabled always, so that a confined statement, which makes a function of its own, does not pay for it.
CREATE EVENT TRIGGER siteswitch_defining ON ddl_command_start
WHEN TAG IN ('CREATE FUNCTION', 'CREATE INDEX') EXECUTE FUNCTION watch_defining();
CREATE EVENT TRIGGER siteswitch_defined ON ddl_command_end EXECUTE FUNCTION watch_defining();
CREATE EVENT TRIGGER siteswitch_dropped ON sql_drop EXECUTE FUNCTION watch_defining();
ALTER EVENT TRIGGER siteswitch_defined ENABLE ALWAYS;
ALTER EVENT TRIGGER siteswitch_dropped ENABLE ALWAYS;
