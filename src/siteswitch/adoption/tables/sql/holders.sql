-- All that holds the application's data. A sequence that a column owns goes with its table, and a partition with its parent.
-- Whether the other site needs the rest, such as an extension's table or a foreign one, only the operator can say.
SELECT c.oid, CASE WHEN nspname = 'public' THEN '' ELSE nspname || '.' END || relname AS name, relkind IN ('r', 'p') AS is_table
FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
WHERE relkind IN ('r', 'p', 'm', 'f', 'S') AND NOT relispartition AND nspname !~ '^(pg_|information_schema$|siteswitch($|_))'
  AND relname !~ '^siteswitch_twins'
  AND NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid) = (c.tableoid, c.oid) AND relkind = 'S' AND deptype IN ('a', 'i'))
UNION ALL
SELECT 0, 'pg_largeobject', false WHERE EXISTS (SELECT FROM pg_largeobject_metadata)
