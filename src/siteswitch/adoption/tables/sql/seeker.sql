-- A function that seeks names by its caller's search path, and that the columns, indexes or constraints of table `t` reach.
-- Null if there is none. With a schema left out it might not fail, but find another function or operator of the same name.
WITH RECURSIVE reached (catalog, object) AS (
    SELECT 'pg_class'::regclass::oid, t.oid
    UNION SELECT 'pg_class'::regclass, indexrelid FROM pg_index WHERE indrelid = t.oid
    UNION SELECT tableoid, oid FROM pg_constraint WHERE conrelid = t.oid
    UNION SELECT tableoid, oid FROM pg_attrdef WHERE adrelid = t.oid
    UNION SELECT further.* FROM reached, LATERAL (
        SELECT refclassid, refobjid FROM pg_depend WHERE (classid, objid) = (catalog, object)
          AND refclassid IN ('pg_proc'::regclass, 'pg_type'::regclass, 'pg_operator'::regclass)
          AND NOT EXISTS (SELECT FROM pg_proc p, unnest(proconfig) setting
                          WHERE (p.tableoid, p.oid) = (refclassid, refobjid) AND starts_with(setting, 'search_path=') OFFSET 0)
        UNION ALL SELECT tableoid, oid FROM pg_constraint WHERE catalog = 'pg_type'::regclass AND contypid = object
        UNION ALL SELECT 'pg_class'::regclass, typrelid FROM pg_type WHERE (tableoid, oid) = (catalog, object) AND typrelid <> 0) further)
SELECT min(p.oid::regprocedure::text) FROM reached, LATERAL (SELECT * FROM pg_proc WHERE oid = object OFFSET 0) p
WHERE catalog = 'pg_proc'::regclass AND prosqlbody IS NULL
  AND prolang NOT IN (SELECT oid FROM pg_language WHERE lanname IN ('c', 'internal'))
  AND EXISTS (  -- Asked once for all tables, and as a rule false.
      SELECT FROM pg_depend, LATERAL (SELECT * FROM pg_proc WHERE oid = refobjid OFFSET 0) used
      WHERE refclassid = 'pg_proc'::regclass AND refobjid >= 16384 AND classid <> 'pg_trigger'::regclass
        AND used.prosqlbody IS NULL AND used.pronamespace::regnamespace::text !~ '^siteswitch($|_)'
        AND used.prolang NOT IN (SELECT oid FROM pg_language WHERE lanname IN ('c', 'internal')))
