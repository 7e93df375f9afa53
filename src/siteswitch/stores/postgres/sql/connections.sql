-- A problem if only the reserved connections are left, which names whoever holds the most.
WITH clients AS (SELECT * FROM pg_stat_activity WHERE backend_type = 'client backend')
SELECT format('The database has no free connections: %s of %s are in use, %s of them by the user %s from %s%s.',
              (SELECT count(*) FROM clients), current_setting('max_connections'), count(*), usename,
              coalesce(host(client_addr), 'its own machine'), ' (' || nullif(application_name, '') || ')'),
       'End the connections that are not needed, or raise max_connections.',
       'blocker'
FROM clients
WHERE (SELECT count(*) FROM clients) >= current_setting('max_connections')::integer
      - current_setting('superuser_reserved_connections')::integer - current_setting('reserved_connections')::integer
GROUP BY usename, client_addr, application_name
ORDER BY count(*) DESC
LIMIT 1
