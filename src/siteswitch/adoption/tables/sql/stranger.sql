-- A role that could put its code in schema `n`, or has, and lacks the rights of table `t`'s owner. Null if there is none.
-- Each table and view has a type, so the types' owners are theirs too.
SELECT min(coalesce(nullif(who, 0)::regrole::text, 'PUBLIC')) FROM (
    SELECT n.nspowner
    UNION SELECT grantee FROM aclexplode(n.nspacl) WHERE privilege_type = 'CREATE'
    UNION SELECT proowner FROM pg_proc WHERE oid >= 16384 AND pronamespace = n.oid
    UNION SELECT oprowner FROM pg_operator WHERE oid >= 16384 AND oprnamespace = n.oid
    UNION SELECT typowner FROM pg_type WHERE oid >= 16384 AND typnamespace = n.oid
) makers (maker), LATERAL (
    SELECT CASE maker WHEN 'pg_database_owner'::regrole THEN datdba ELSE maker END FROM pg_database WHERE datname = current_database()
) roles (who)
WHERE CASE who WHEN 0 THEN true ELSE NOT (pg_has_role(who, t.relowner, 'USAGE') OR pg_has_role(who, current_user, 'USAGE')) END
