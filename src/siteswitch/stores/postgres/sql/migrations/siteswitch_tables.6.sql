DROP FUNCTION IF EXISTS before_commit, note_rewritten, table_files;
ALTER TYPE change DROP ATTRIBUTE first, DROP ATTRIBUTE size;
DROP FUNCTION IF EXISTS watch_altering CASCADE;  -- It outlasts `pg_restore --clean` of an earlier dump.
CREATE FUNCTION watch_altering() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN END';
CREATE EVENT TRIGGER siteswitch_altering ON ddl_command_start
WHEN TAG IN ('ALTER TABLE', 'ALTER TYPE', 'CREATE TABLE') EXECUTE FUNCTION watch_altering();
CREATE EVENT TRIGGER siteswitch_rewriting ON table_rewrite EXECUTE FUNCTION watch_altering();
CREATE EVENT TRIGGER siteswitch_altered ON ddl_command_end
WHEN TAG IN ('ALTER TABLE', 'ALTER TYPE', 'CREATE TABLE') EXECUTE FUNCTION watch_altering();
ALTER EVENT TRIGGER siteswitch_altering ENABLE ALWAYS;
ALTER EVENT TRIGGER siteswitch_rewriting ENABLE ALWAYS;
ALTER EVENT TRIGGER siteswitch_altered ENABLE ALWAYS;
