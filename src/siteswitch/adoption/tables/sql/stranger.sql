-- A role that could put its code in schema `n`, or has, and lacks the rights of table `t`'s owner. Null if there is none.
-- A table's or a view's type, or an array's, counts only if it could be taken for a namesake: another schema's, or a function.
-- Any other type always counts, since its owner can rename it after this snapshot with no right to create.
SELECT min(coalesce(nullif(who, 0)::regrole::text, 'PUBLIC')) FROM (
    SELECT n.nspowner
    UNION SELECT grantee FROM aclexplode(n.nspacl) WHERE privilege_type = 'CREATE'
    UNION SELECT proowner FROM pg_proc WHERE oid >= 16384 AND pronamespace = n.oid
    UNION SELECT oprowner FROM pg_operator WHERE oid >= 16384 AND oprnamespace = n.oid
    UNION SELECT typowner FROM pg_type y WHERE oid >= 16384 AND typnamespace = n.oid AND typowner <> t.relowner AND (
        typelem = 0 AND NOT EXISTS (SELECT FROM pg_class WHERE oid = y.typrelid AND relkind <> 'c' OFFSET 0)
        OR EXISTS (SELECT FROM pg_type WHERE typname = y.typname AND typnamespace <> n.oid
                AND typnamespace::regnamespace::text !~ '^(pg_|information_schema$|siteswitch($|_))' OFFSET 0)
        OR typrelid = 0 AND EXISTS (SELECT FROM pg_proc WHERE proname = y.typname OFFSET 0))
) makers (maker), LATERAL (
    SELECT CASE maker WHEN 'pg_database_owner'::regrole THEN datdba ELSE maker END FROM pg_database WHERE datname = current_database()
) roles (who)
WHERE CASE who WHEN 0 THEN true ELSE NOT (pg_has_role(who, t.relowner, 'USAGE') OR pg_has_role(who, current_user, 'USAGE')) END
