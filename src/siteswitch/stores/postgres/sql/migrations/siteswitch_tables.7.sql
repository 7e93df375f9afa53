DROP FUNCTION IF EXISTS checked_rows, vet_commit, note(text, text, jsonb), note_files(jsonb), rows_to_carry(integer, bigint),
    add_revisions(bigint, integer), seal_rows(bigint, integer, bigint, bigint, boolean);
DROP FUNCTION IF EXISTS run_on(regclass, text, text[], jsonb[]), put_rows(regclass, text[], jsonb[]),
    rewrite(text, text, jsonb, bigint);
DROP VIEW IF EXISTS foreign_keys;
DROP TABLE IF EXISTS proofs;  -- It outlasts `pg_restore --clean` of an earlier dump.
CREATE UNLOGGED TABLE proofs (digest bytea PRIMARY KEY, life text NOT NULL, xid xid8 NOT NULL, used_for text);
-- The triggers lose their condition on a setting. One that has been disabled stays so, as evidence.
DO $$
DECLARE
    t record;
BEGIN
    FOR t IN SELECT tgname AS name, tgrelid::regclass AS of, tgenabled AS mode, pg_get_triggerdef(oid) AS definition
             FROM pg_trigger WHERE tgfoid = 'siteswitch_tables.capture'::regproc AND tgqual IS NOT NULL
             AND tgname <> 'siteswitch_applied'
    LOOP
        EXECUTE 'CREATE OR REPLACE' || substr(regexp_replace(t.definition, ' WHEN \(\(current_setting\(.*? EXECUTE ', ' EXECUTE '), 7);
        EXECUTE format('ALTER TABLE %s %s TRIGGER %I', t.of, CASE t.mode
                       WHEN 'A' THEN 'ENABLE ALWAYS' WHEN 'R' THEN 'ENABLE REPLICA' WHEN 'O' THEN 'ENABLE' ELSE 'DISABLE' END, t.name);
        IF t.name = 'siteswitch_insert' THEN
            EXECUTE format('CREATE OR REPLACE TRIGGER siteswitch_applied AFTER INSERT OR UPDATE OR DELETE ON %s FOR EACH ROW
                            WHEN (current_query() IS NULL) %s; ALTER TABLE %1$s ENABLE REPLICA TRIGGER siteswitch_applied',
                           t.of, substring(t.definition FROM 'EXECUTE FUNCTION .*'));
        END IF;
    END LOOP;
END $$;
DROP TABLE IF EXISTS drafted;
CREATE TABLE drafted (
    relation regclass PRIMARY KEY, dropped text[] NOT NULL DEFAULT '{}', initials jsonb NOT NULL DEFAULT '{}',
    ambiguous boolean NOT NULL DEFAULT false, filled boolean NOT NULL DEFAULT false, renamed jsonb NOT NULL DEFAULT '{}');
CREATE INDEX IF NOT EXISTS unplaced_outdated ON unplaced (kind, name) WHERE problem LIKE '%, or has it under another name';
DROP FUNCTION IF EXISTS begin_round CASCADE;
CREATE FUNCTION begin_round() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN END';
CREATE CONSTRAINT TRIGGER round AFTER INSERT ON pending INITIALLY DEFERRED
FOR EACH ROW WHEN (NEW.what = 'round') EXECUTE FUNCTION begin_round();
CREATE CONSTRAINT TRIGGER probe AFTER INSERT ON pending DEFERRABLE
FOR EACH ROW WHEN (NEW.what = 'probe') EXECUTE FUNCTION begin_round();
DROP TYPE IF EXISTS missed_row CASCADE;  -- It outlasts `pg_restore --clean` of an earlier dump.
CREATE TYPE missed_row AS (kind text, name text, data bytea, version bigint, head bigint);
