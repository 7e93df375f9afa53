-- Each role, as `Role` in protocol/layouts.py. The harness's role serves no application.
WITH RECURSIVE showing (oid) AS (  -- The adopted tables, and the views and rules that lead to them.
    SELECT relation::oid FROM siteswitch_tables.adopted WHERE enforced
    UNION SELECT ev_class FROM showing s
    JOIN pg_depend ON (refclassid, refobjid, classid) = ('pg_class'::regclass, s.oid, 'pg_rewrite'::regclass)
    JOIN pg_rewrite w ON w.oid = objid
), granted (holder, writes) AS (
    SELECT grantee, privilege_type IN ('INSERT', 'UPDATE', 'DELETE') FROM showing JOIN pg_class c USING (oid), LATERAL (
        VALUES (relacl), (acldefault('r', relowner)) UNION ALL SELECT attacl FROM pg_attribute WHERE attrelid = c.oid
    ) lists (rights), aclexplode(rights)
    UNION VALUES ('pg_read_all_data'::regrole::oid, false), ('pg_write_all_data'::regrole::oid, true)
), holders AS MATERIALIZED (  -- Nothing says which tables a function uses with its owner's rights.
    TABLE granted
    UNION SELECT grantee, false FROM pg_proc, aclexplode(coalesce(proacl, acldefault('f', proowner)))
    WHERE oid >= 16384 AND prosecdef AND pronamespace::regnamespace::text !~ '^siteswitch($|_)'
      AND prorettype NOT IN ('trigger'::regtype, 'event_trigger'::regtype))
SELECT rolname, ARRAY(
    SELECT 'SUPERUSER' WHERE rolsuper
    UNION SELECT 'BYPASSRLS' WHERE rolbypassrls AND NOT rolsuper
    UNION SELECT format('membership of %s (INHERIT %s, SET %s)', roleid::regrole, inherit_option::text, set_option::text)
    FROM pg_auth_members WHERE member = r.oid AND NOT rolsuper AND (inherit_option OR set_option)
      AND (roleid >= 16384 OR roleid::regrole::text LIKE '%\_all\_data')),
    held.writes IS NOT NULL, held.writes IS TRUE AND NOT rolsuper,
    CASE WHEN NOT rolcanlogin THEN 'it is NOLOGIN'
         WHEN rolconnlimit = 0 AND NOT rolsuper THEN 'its CONNECTION LIMIT is 0'
         WHEN rolvaliduntil < now() THEN 'its password has expired'
         WHEN NOT has_database_privilege(r.oid, current_database(), 'CONNECT') THEN 'it lacks CONNECT on the database'
         ELSE '' END
FROM pg_roles r, LATERAL (
    SELECT bool_or(writes) FROM holders WHERE CASE holder WHEN 0 THEN true ELSE pg_has_role(r.oid, holder, 'MEMBER') END
) held (writes)
WHERE rolname <> current_user
