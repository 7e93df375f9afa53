-- What a transaction's locks say of it. PostgreSQL takes them whatever the statement's text, and no setting gives them back.

-- An advisory lock or a row's lock keeps out only this site's clients, and a sequence that is set here is not set at the
-- writer. So a site that does not write grants none of them.
CREATE VIEW application_locks AS
SELECT pid FROM pg_locks
WHERE locktype = 'advisory' AND granted AND NOT (objsubid = 2 AND classid IN (21335, 21336, 21337))
  AND database = (SELECT oid FROM pg_database WHERE datname = current_database());

-- Names a sequence that the transaction has used, or its adopted table, or one that it has locked, whole or by rows, at a site
-- that does not write. Both sites alter their tables, so that is no claim. A LOCK TABLE alone is no altering.
-- A foreign key of a table that is left out locks rows too, and means only this site's.
CREATE FUNCTION claimed_table() RETURNS text LANGUAGE plpgsql AS $$
BEGIN
    RETURN (
        WITH held AS MATERIALIZED (SELECT relation, mode FROM pg_locks WHERE pid = pg_backend_pid() AND locktype = 'relation'),
             exclusive AS (SELECT relation FROM held WHERE mode IN ('ShareRowExclusiveLock', 'ExclusiveLock', 'AccessExclusiveLock')),
             altered AS (
                 SELECT relation FROM exclusive JOIN pg_class c ON c.oid = relation
                 WHERE age(c.xmin) <= 0  -- As by CLUSTER, which fires no event trigger.
                    OR EXISTS (SELECT FROM pg_locks  -- See `watch_defining`.
                               WHERE pid = pg_backend_pid() AND (locktype, classid, objid) = ('advisory', 21335, (-31)::oid)))
        SELECT name FROM loose JOIN held ON relation = sequence
        WHERE mode = 'RowExclusiveLock' AND relation NOT IN (TABLE altered) AND pg_current_xact_id_if_assigned() IS NOT NULL
        UNION ALL
        SELECT substr(kind, 7) FROM adopted a
        WHERE enforced AND a.relation NOT IN (TABLE altered) AND a.relation IN (
            SELECT refobjid FROM held JOIN pg_sequence ON seqrelid = relation
            JOIN pg_depend ON (classid, objid) = ('pg_class'::regclass, seqrelid)
            WHERE mode = 'RowExclusiveLock' AND deptype IN ('a', 'i') AND seqrelid NOT IN (TABLE altered)
              AND pg_current_xact_id_if_assigned() IS NOT NULL  -- Without one, it has at most read it or drawn from it.
            UNION ALL
            SELECT relation FROM exclusive WHERE NOT (SELECT writable FROM fence)
            UNION ALL
            SELECT relation FROM held parent WHERE mode = 'RowShareLock' AND NOT (SELECT writable FROM fence) AND NOT EXISTS (
                SELECT FROM held child JOIN pg_constraint ON conrelid = child.relation
                WHERE confrelid = parent.relation AND child.mode NOT IN ('AccessShareLock', 'RowShareLock')))
        ORDER BY 1 LIMIT 1);
END $$;

-- Whether the transaction has run a statement that writes to an adopted table, if a RESET ALL has cleared the settings that
-- say so; and whether it has a `claimed_table`. Only the writer may acknowledge either.
CREATE FUNCTION has_tried(OUT tables boolean, OUT sequences boolean) LANGUAGE plpgsql SECURITY DEFINER WITH SETTINGS AS $$
BEGIN
    tables := EXISTS (SELECT FROM pg_locks WHERE pid = pg_backend_pid() AND (locktype, classid, objid) = ('advisory', 21335, (-24)::oid));
    sequences := claimed_table() IS NOT NULL;
END $$;

-- After each statement at a site that may not write, and before its result is shown. It refuses a `claimed_table`.
-- True if the session must end, since it holds an advisory lock. It may have had that from before a move.
CREATE FUNCTION vet_locks() RETURNS boolean LANGUAGE plpgsql SECURITY DEFINER WITH SETTINGS AS $$
DECLARE
    claimed pg_catalog.text;
BEGIN
    IF (SELECT writable FROM fence) OR NOT EXISTS (SELECT FROM adopted WHERE enforced AND relation IS NOT NULL) THEN
        RETURN false;
    ELSIF pg_backend_pid() IN (TABLE application_locks) THEN
        RETURN true;
    END IF;
    claimed := claimed_table();
    IF claimed IS NOT NULL THEN
        RAISE read_only_sql_transaction USING MESSAGE = format(
            'siteswitch refuses to lock %s or its rows, or to use its sequences: this site takes no writes now', claimed);
    END IF;
    RETURN false;
END $$;

-- Once after each move from this site, it ends the sessions that hold advisory locks, and returns their users.
-- An idle holder would go on believing that it keeps the others out.
CREATE FUNCTION end_lock_holders(is_writer boolean) RETURNS text[] LANGUAGE plpgsql WITH SETTINGS AS $$
BEGIN
    IF is_writer THEN
        INSERT INTO bookmarks VALUES ('grants advisory locks', 'yes') ON CONFLICT (name) DO NOTHING;
        RETURN '{}';
    END IF;
    DELETE FROM bookmarks WHERE name = 'grants advisory locks';
    IF NOT FOUND OR NOT EXISTS (SELECT FROM adopted WHERE enforced AND relation IS NOT NULL) THEN
        RETURN '{}';
    END IF;
    RETURN ARRAY(
        WITH holders AS MATERIALIZED (
            SELECT pid, usename FROM pg_stat_activity JOIN pg_roles r ON r.oid = usesysid
            WHERE pid IN (TABLE application_locks) AND application_name <> 'siteswitch'
              AND (NOT rolsuper OR current_setting('is_superuser')::boolean)  -- Only a superuser may end another's session.
              AND pid NOT IN (SELECT pid FROM pg_locks WHERE (locktype, classid) = ('advisory', 21337)))  -- Of `--migrations`.
        SELECT usename::text FROM holders WHERE pg_terminate_backend(pid));
END $$;
