DROP TABLE IF EXISTS name_lock;  -- It outlasts `pg_restore --clean` of an earlier dump.
CREATE TABLE name_lock ();
DO $$
BEGIN
    ALTER SEQUENCE trailed_at SET LOGGED;
EXCEPTION WHEN internal_error THEN  -- A takeover has left it unreadable.
    DROP SEQUENCE trailed_at CASCADE;
    CREATE SEQUENCE trailed_at;
    PERFORM setval('trailed_at', (1e6 * extract(epoch FROM clock_timestamp()))::bigint);
END $$;
