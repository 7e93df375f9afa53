-- Which rows of table `t` each role may see and change, as one expression that reads the same at both sites.
ARRAY(
    SELECT 'row security' || CASE WHEN t.relforcerowsecurity THEN ' for its owner too' ELSE ' for all but ' || t.relowner::regrole END
    WHERE t.relrowsecurity
    UNION ALL
    SELECT regexp_replace(concat_ws(
        ' ', CASE WHEN polpermissive THEN 'a policy for' ELSE 'a restrictive policy for' END,
        CASE polcmd WHEN 'r' THEN 'SELECT' WHEN 'a' THEN 'INSERT' WHEN 'w' THEN 'UPDATE' WHEN 'd' THEN 'DELETE' ELSE 'ALL' END,
        (SELECT 'to ' || string_agg(who, ' and ' ORDER BY who COLLATE "C")
         FROM unnest(polroles) r (id), coalesce(nullif(id, 0)::regrole::text, 'PUBLIC') who),
        'using ' || pg_get_expr(polqual, polrelid, true), 'with check ' || pg_get_expr(polwithcheck, polrelid, true),
        (SELECT '(code ' || string_agg(code, ' ' ORDER BY code COLLATE "C") || ')'
         FROM pg_depend, LATERAL (SELECT left(md5(prosecdef || coalesce(pg_get_function_sqlbody(oid), prosrc)), 8) COLLATE "default"
                                  FROM pg_proc WHERE oid = refobjid) called (code)
         WHERE (classid, objid, refclassid) = (pg_policy.tableoid, pg_policy.oid, 'pg_proc'::regclass))),
        '::(text|character varying)(\[\])?', '', 'g')
    FROM pg_policy WHERE polrelid = t.oid ORDER BY 1)
