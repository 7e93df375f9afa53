-- Stores a row and takes it back, then waits for the disk and the synchronous replica as a commit does.
DO $$
DECLARE
    key bytea := 'siteswitch trial\000'::bytea || textsend(pg_backend_pid()::text);
    r revisions := (-1, key, false, false, NULL, NULL, NULL, '', '', 'copy', 0, NULL, NULL, NULL);
BEGIN
    -- Every commit to an adopted table calls vet_rows, which releases before 0.7.0 did not make.
    IF EXISTS (SELECT FROM pg_namespace n
               WHERE nspname = 'siteswitch_tables' AND pg_get_userbyid(nspowner) = current_user
                 AND NOT EXISTS (SELECT FROM pg_proc WHERE pronamespace = n.oid AND proname = 'vet_rows')) THEN
        RAISE 'the schema siteswitch_tables is too old for any commit, and `check` says how to upgrade it';
    END IF;
    BEGIN
        PERFORM expect_lasting_commits(), allow_changes();
        PERFORM raise_head(r, NULL);
        INSERT INTO revisions SELECT (r).*;
        SET CONSTRAINTS ALL IMMEDIATE;  -- Or a deferred trigger would fail only a real commit.
        RAISE SQLSTATE 'SSTRY';
    EXCEPTION WHEN SQLSTATE 'SSTRY' THEN
        PERFORM make_durable();
    END;
END $$
