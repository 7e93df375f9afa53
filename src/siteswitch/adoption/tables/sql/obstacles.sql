-- At a site that takes no writes, ends the transactions that keep the harness from its tables, and returns their users.
-- None of them can commit a change to an adopted row, so only a reader's or a migration's work is undone.
--
-- While the site follows, a transaction may be 30 s old, as at PostgreSQL's own standbys, and a change of schema is
-- waited for as long as it is at work, and not itself kept waiting.
-- A failover ($1) allows any transaction 5 s. It also ends the harness's own retry of rows that did not fit, whose
-- table's function may never return.
WITH sessions AS MATERIALIZED (
    SELECT *, application_name = 'siteswitch' AND usename = session_user AS own
    FROM pg_stat_activity WHERE datname = current_database() AND backend_type = 'client backend'
), waiting AS MATERIALIZED (
    SELECT pid FROM sessions
    WHERE own AND wait_event_type = 'Lock' AND NOT (SELECT writable FROM fence) AND ($1 OR pid IN (
        SELECT pid FROM pg_locks WHERE (locktype, classid, objid, objsubid) = ('advisory', 21335, (-20)::oid, 2)))
), obstacles AS MATERIALIZED (
    SELECT s.pid, s.usename FROM sessions s JOIN pg_roles r ON r.oid = s.usesysid
    WHERE s.pid IN (SELECT unnest(pg_blocking_pids(pid)) FROM waiting)
      AND (NOT r.rolsuper OR current_setting('is_superuser')::boolean)  -- Only a superuser may end another's session.
      AND s.application_name <> 'pg_restore'  -- Ending it would leave half a restore.
      AND s.xact_start < clock_timestamp() - CASE WHEN $1 THEN interval '5s' ELSE interval '30s' END
      AND CASE WHEN s.own THEN $1 AND s.query LIKE 'SELECT siteswitch_tables.place_again(%'
               WHEN $1 THEN true
               WHEN s.pid IN (SELECT pid FROM pg_locks WHERE waitstart < clock_timestamp() - interval '30s') THEN true
               WHEN s.state <> 'active' THEN s.state_change < clock_timestamp() - interval '30s'
               ELSE s.query !~* '\m(alter|cluster|create|drop|refresh|reindex|truncate|vacuum)\M' AND s.pid NOT IN (
                   SELECT pid FROM pg_locks  -- Of `--migrations`, or of an earlier statement that has changed a schema.
                   WHERE locktype = 'advisory' AND (classid = 21337 OR (classid, objid) = (21335, (-31)::oid)))
          END)
SELECT usename FROM obstacles WHERE pg_terminate_backend(pid)
