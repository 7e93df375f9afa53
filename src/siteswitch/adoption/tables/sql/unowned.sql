-- Each sequence that no column owns, as `Counter` in protocol/layouts.py.
SELECT CASE WHEN nspname = 'public' THEN '' ELSE nspname || '.' END || relname AS name, c.oid,
       CASE WHEN seqincrement NOT IN (1, 2) OR seqcycle
            THEN 'cycles or does not count up by 1. Change it, since each site takes every other number, or leave it out.'
            WHEN relpersistence = 'u' THEN 'is unlogged, so a crash sets it back. Set it LOGGED, or leave it out.' ELSE '' END,
       format('of %s from %s to %s', seqtypid::regtype, seqmin, seqmax)
FROM pg_sequence JOIN pg_class c ON c.oid = seqrelid JOIN pg_namespace n ON n.oid = relnamespace
WHERE nspname !~ '^(pg_|information_schema$|siteswitch($|_))'
  AND NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid) = (c.tableoid, c.oid) AND deptype IN ('a', 'i'))
