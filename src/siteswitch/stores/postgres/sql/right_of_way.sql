-- Ends each of the harness's own sessions that is deadlocked with an upgrade, whichever process began that.
-- An application's session is never ended: the upgrade gives way to it.
WITH own AS (
    SELECT pid FROM pg_stat_activity WHERE application_name = 'siteswitch' AND usename = session_user
      AND datname = current_database() AND backend_type = 'client backend'
), deadlocked AS MATERIALIZED (
    SELECT blocker FROM pg_locks upgrade JOIN own USING (pid), unnest(pg_blocking_pids(upgrade.pid)) blocker
    WHERE (locktype, classid, objid, objsubid, granted) = ('advisory', 21335, (-6)::oid, 2, true)
      AND blocker IN (TABLE own) AND upgrade.pid = ANY (pg_blocking_pids(blocker)))
SELECT pg_terminate_backend(blocker) FROM deadlocked
