-- All that holds the application's data. A sequence that a column owns goes with its table, and a partition with its parent.
-- An extension's tables are not the application's.
SELECT c.oid, CASE WHEN nspname = 'public' THEN '' ELSE nspname || '.' END || relname AS name, relkind IN ('r', 'p') AS is_table
FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
WHERE relkind IN ('r', 'p', 'm', 'S') AND NOT relispartition AND nspname !~ '^(pg_|information_schema$|siteswitch($|_))'
  AND relname <> 'siteswitch_twins'
  AND NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid) = (c.tableoid, c.oid)
                  AND (deptype = 'e' OR relkind = 'S' AND deptype IN ('a', 'i')))
UNION ALL
SELECT 0, 'pg_largeobject', false WHERE EXISTS (SELECT FROM pg_largeobject_metadata)
