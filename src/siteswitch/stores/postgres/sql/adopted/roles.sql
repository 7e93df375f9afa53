-- What gives each role rights beyond its own grants and policies. The harness's role serves no application.
SELECT rolname, ARRAY(
    SELECT 'SUPERUSER' WHERE rolsuper
    UNION SELECT 'BYPASSRLS' WHERE rolbypassrls AND NOT rolsuper
    UNION SELECT format('membership of %s (INHERIT %s, SET %s)', roleid::regrole, inherit_option::text, set_option::text)
    FROM pg_auth_members WHERE member = r.oid AND NOT rolsuper AND (inherit_option OR set_option)
      AND (roleid >= 16384 OR roleid::regrole::text LIKE '%\_all\_data'))
FROM pg_roles r WHERE rolname <> current_user
