-- Raises unless the harness may use this database. It needs none of the harness's functions, which may be missing or old.
-- A restore from a dump makes the tables first, then fills them, and makes their indexes and triggers last.
-- Only the harness's own tables count: its role's `CREATE TABLE` puts anybody's in this schema.
DO $$
DECLARE
    home oid := to_regnamespace('siteswitch');
    lacking text;
    placed record;
    admitted boolean := false;
    newest record;
    applied integer;
BEGIN
    IF EXISTS (SELECT FROM pg_stat_activity WHERE application_name = 'pg_restore' AND datname = current_database()) THEN
        -- It may be restoring only a table of the application's.
        BEGIN
            SELECT abs(life) = siteswitch.life_number() INTO admitted FROM siteswitch.store_states WHERE store = 'rows';
        EXCEPTION WHEN invalid_schema_name OR undefined_table OR undefined_function THEN
        END;
        -- A restore makes the event triggers last. So if they are newer than the heads, the one that made those has ended.
        IF admitted IS NOT TRUE AND NOT EXISTS (
            SELECT FROM pg_event_trigger WHERE evtname = 'siteswitch_altered' AND oid > to_regclass('siteswitch.heads')::oid)
        THEN
            RAISE 'pg_restore is at work in it';
        END IF;
    END IF;
    IF home IS NULL THEN
        RETURN;
    END IF;

    SELECT part INTO lacking FROM (
        SELECT format('the trigger %s on %s', name, target)
        FROM (VALUES ('admit', 'revisions'), ('guard', 'revisions'), ('guard', 'heads')) needed (name, target)
        WHERE NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = to_regclass('siteswitch.' || target) AND tgname = name)
        UNION ALL
        SELECT format('the indexes of %s', relname) FROM pg_class c
        WHERE c.oid IN (SELECT objid FROM pg_depend WHERE refclassid = 'pg_namespace'::regclass
                          AND refobjid IN (home, to_regnamespace('siteswitch_casebook')))
          AND relkind = 'r' AND relname IN ({tables}) AND relname <> 'fence'
          AND NOT EXISTS (SELECT FROM pg_index WHERE indrelid = c.oid)) parts (part);
    IF FOUND THEN
        RAISE 'its schema lacks %, as when a restore is under way or broke off. Finish the restore, or repeat it', lacking;
    END IF;
    IF (SELECT count(*) FROM siteswitch.fence) <> 1 THEN
        RAISE 'it was restored without its data, or over tables that were there. Repeat the restore with --clean';
    END IF;

    -- `pg_restore --clean` drops only what its dump has, so a later release's tables outlast it.
    FOR newest IN
        SELECT schema, max(migration) AS migration FROM (VALUES {added}) added (schema, migration, name)
        WHERE to_regclass(format('%I.%I', schema, name)) IS NOT NULL AND to_regclass(schema || '.format') IS NOT NULL
        GROUP BY schema
    LOOP
        EXECUTE format('SELECT min((to_jsonb(f) ->> ''migrations'')::integer) FROM %I.format f', newest.schema) INTO applied;
        IF coalesce(applied, 0) < newest.migration THEN
            RAISE 'a backup from before an upgrade was restored over the upgraded tables. The runbook says how to restore it';
        END IF;
    END LOOP;

    IF to_regclass('siteswitch_tables.adopted') IS NOT NULL AND NOT EXISTS (
        SELECT FROM pg_trigger WHERE tgrelid = to_regclass('siteswitch.heads') AND tgname = 'siteswitch_tables')
    THEN
        RAISE 'a backup from before `adopt` was restored over the record of adopted tables. When the restore has ended, run `DROP SCHEMA siteswitch_tables CASCADE` in it, and then `adopt`';
    END IF;

    IF to_regclass('siteswitch.placement') IS NOT NULL THEN
        SELECT * INTO placed FROM siteswitch.placement WHERE (shard, shards) <> ({shard}, {shards});
        IF FOUND THEN
            RAISE 'it holds shard % of %, but is listed as % of %. Restore its own backup, or put the `rows` tables back as they were.',
                placed.shard - 1, placed.shards, {shard} - 1, {shards};  -- The table counts from 1, and messages from 0.
        END IF;
    END IF;
END $$
