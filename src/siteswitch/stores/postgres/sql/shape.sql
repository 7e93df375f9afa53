-- The parts of the harness's schema that both sites must share. Logical replication carries no change to them.
SELECT format('column %s.%s', relname, attname), format_type(atttypid, atttypmod)
FROM pg_class JOIN pg_attribute ON attrelid = pg_class.oid
WHERE relnamespace = to_regnamespace('siteswitch') AND relkind IN ('r', 'p') AND NOT relispartition
    AND attnum > 0 AND NOT attisdropped
UNION ALL
SELECT format('trigger %s on %s', tgname, relname),
       CASE tgenabled WHEN 'D' THEN 'off' WHEN 'A' THEN 'always on' WHEN 'R' THEN 'on for replicas' ELSE 'on' END
FROM pg_class JOIN pg_trigger ON tgrelid = pg_class.oid
WHERE relnamespace = to_regnamespace('siteswitch') AND NOT tgisinternal AND NOT relispartition
  AND tgname NOT IN ('siteswitch_tables', 'siteswitch_notes')  -- `adopt` installs them at one site after the other.
UNION ALL
SELECT format('publication of %s', tablename), 'on' FROM pg_publication_tables WHERE pubname = 'siteswitch'
