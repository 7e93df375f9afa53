DROP FUNCTION IF EXISTS watch_defining CASCADE;  -- It outlasts `pg_restore --clean` of an earlier dump, as the tables do.
DROP TABLE IF EXISTS code_lock, rules, rules_watch;
DROP FUNCTION IF EXISTS hosts_a_restore, watch_restore, is_stripped;
CREATE TABLE code_lock ();
CREATE TABLE rules (relation regclass, type text, name text, PRIMARY KEY (relation, type, name));
CREATE TABLE rules_watch AS SELECT '' AS token;
-- What a restore had dropped under 0.6.1 is still missed.
INSERT INTO rules SELECT DISTINCT relation, 'table constraint', name
FROM adopted, jsonb_array_elements_text(verified->'stripped') name WHERE relation IS NOT NULL;
UPDATE adopted SET verified = verified - 'stripped' - 'rules';
CREATE FUNCTION watch_defining() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN END';
DO $$
BEGIN
    CREATE EVENT TRIGGER siteswitch_defining ON ddl_command_start
    WHEN TAG IN ('CREATE FUNCTION', 'CREATE INDEX') EXECUTE FUNCTION watch_defining();
    CREATE EVENT TRIGGER siteswitch_defined ON ddl_command_end EXECUTE FUNCTION watch_defining();
    CREATE EVENT TRIGGER siteswitch_dropped ON sql_drop EXECUTE FUNCTION watch_defining();
    ALTER EVENT TRIGGER siteswitch_defined ENABLE ALWAYS;
    ALTER EVENT TRIGGER siteswitch_dropped ENABLE ALWAYS;
EXCEPTION WHEN insufficient_privilege THEN
    RAISE insufficient_privilege USING MESSAGE = format(
        'the upgrade of its adopted tables makes event triggers. Have a superuser run `ALTER ROLE %I SUPERUSER`, '
        'and undo that once `check` passes', current_user);
END $$;
