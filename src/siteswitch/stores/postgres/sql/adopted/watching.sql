-- What a table's owner can change behind the triggers' back.

-- The adopted tables whose triggers are not as `adopt` left them. ENABLE TRIGGER does not put them back as they were,
-- so a table stays here until `adopt` has compared its rows. `blind` says that a change made now would go unseen.
CREATE VIEW unwatched AS
SELECT kind, relation,
       count(*) FILTER (WHERE tgenabled = 'A' OR tgenabled = 'O' AND current_setting('session_replication_role') <> 'replica') < 4
           AS blind
FROM adopted LEFT JOIN pg_trigger ON tgrelid = relation AND tgname = ANY (
    '{siteswitch_insert,siteswitch_update,siteswitch_delete,siteswitch_truncate}')
WHERE enforced AND relation IS NOT NULL
GROUP BY kind, relation HAVING count(*) FILTER (WHERE tgenabled = 'A') < 4;

-- The guard calls this in each transaction that has written. Its locks say which tables and sequences it has touched.
-- Returns why it must not commit, if so.
CREATE FUNCTION before_commit() RETURNS text LANGUAGE plpgsql SECURITY DEFINER WITH SETTINGS AS $$
DECLARE
    written regclass[];
    altered regclass[];
    unseen text;
BEGIN
    SELECT array_agg(relation) FILTER (WHERE mode = 'RowExclusiveLock'),
           array_agg(relation) FILTER (WHERE mode IN ('ShareRowExclusiveLock', 'AccessExclusiveLock'))
    INTO written, altered FROM pg_locks WHERE pid = pg_backend_pid() AND locktype = 'relation';
    SELECT substr(kind, 7) INTO unseen FROM unwatched WHERE relation = ANY (written) AND (blind OR relation = ANY (altered));
    IF FOUND THEN
        RETURN format('The triggers that copy %s to the other site have been disabled. Run `siteswitch adopt`.', unseen);
    END IF;
    PERFORM mend_sequences(a, altered) FROM adopted a WHERE enforced AND relation IN (
        SELECT refobjid FROM pg_depend JOIN pg_sequence ON seqrelid = objid
        WHERE classid = 'pg_class'::regclass AND objid = ANY ((written || altered)::oid[])
        AND refclassid = 'pg_class'::regclass AND deptype IN ('a', 'i'));
    RETURN NULL;
END $$;
