-- Leaves the current schema to its owner alone, whatever an earlier release or the database's default privileges granted.
-- Row security with no policy keeps out `pg_read_all_data` and `pg_write_all_data`, which need no grant.
DO $closing$
DECLARE
    home regnamespace := current_schema();
    step text;
BEGIN
    FOR step IN
        SELECT format('REVOKE ALL ON %s FROM %s CASCADE', what, coalesce(nullif(grantee, 0)::regrole::text, 'PUBLIC'))
        FROM (SELECT 'ROUTINE ' || oid::regprocedure, proowner, coalesce(proacl, acldefault('f', proowner))
              FROM pg_proc WHERE pronamespace = home
              UNION ALL SELECT 'TABLE ' || oid::regclass, relowner, relacl FROM pg_class WHERE relnamespace = home
              UNION ALL SELECT 'SCHEMA ' || home, nspowner, nspacl FROM pg_namespace WHERE oid = home
             ) objects (what, owner, rights), aclexplode(rights)
        -- A backup's user may have been let in to read, which shows it rows only if it has BYPASSRLS.
        WHERE grantee <> owner AND privilege_type <> 'SELECT' AND (privilege_type, what) <> ('USAGE', 'SCHEMA ' || home)
        UNION
        SELECT format('ALTER TABLE %s ENABLE ROW LEVEL SECURITY', oid::regclass) FROM pg_class
        WHERE relnamespace = home AND relkind IN ('r', 'p') AND NOT relrowsecurity
        UNION
        SELECT format('ALTER VIEW %s SET (security_invoker)', oid::regclass) FROM pg_class
        WHERE relnamespace = home AND relkind = 'v'
    LOOP
        EXECUTE step;
    END LOOP;
END $closing$
