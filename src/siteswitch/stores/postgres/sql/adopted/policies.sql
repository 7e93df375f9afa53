-- Which rows of table `t` each role may see and change, as one expression that reads the same at both sites.
ARRAY(
    SELECT 'row security' || CASE WHEN t.relforcerowsecurity THEN ' for its owner too' ELSE '' END WHERE t.relrowsecurity
    UNION ALL
    SELECT regexp_replace(concat_ws(
        ' ', CASE WHEN polpermissive THEN 'a policy for' ELSE 'a restrictive policy for' END,
        CASE polcmd WHEN 'r' THEN 'SELECT' WHEN 'a' THEN 'INSERT' WHEN 'w' THEN 'UPDATE' WHEN 'd' THEN 'DELETE' ELSE 'ALL' END,
        (SELECT 'to ' || string_agg(who, ' and ' ORDER BY who COLLATE "C")
         FROM unnest(polroles) r (id), coalesce(nullif(id, 0)::regrole::text, 'PUBLIC') who),
        'using ' || pg_get_expr(polqual, polrelid, true), 'with check ' || pg_get_expr(polwithcheck, polrelid, true)),
        '::(text|character varying)(\[\])?', '', 'g')
    FROM pg_policy WHERE polrelid = t.oid ORDER BY 1)
