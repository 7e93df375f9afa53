-- A problem for each transaction that has kept PostgreSQL from clearing dead rows for a quarter of an hour.
SELECT format('%s has been open for %s minutes, so dead rows pile up in every table of this database.',
              holder, floor(extract(epoch FROM now() - began) / 60)),
       format('Let it finish, or run %s.', remedy)
FROM (SELECT format('A transaction of the user %s%s', usename, ' (' || nullif(application_name, '') || ')'), xact_start,
             format('SELECT pg_terminate_backend(%s)', pid)
      FROM pg_stat_activity
      WHERE backend_type = 'client backend' AND datname = current_database() AND pid <> pg_backend_pid()
        AND coalesce(backend_xid, backend_xmin) IS NOT NULL
      UNION ALL
      SELECT format('The prepared transaction %L', gid), prepared, format('ROLLBACK PREPARED %L', gid)
      FROM pg_prepared_xacts WHERE database = current_database()) open (holder, began, remedy)
WHERE now() - began > make_interval(secs => $1)
ORDER BY began LIMIT 3
